//! Tells the engine what was offered to the blocks that it made under release 0.4.0, which noted nothing that they skipped.

use std::{convert::Infallible, future::pending};

use alloy_primitives::keccak256;
use anyhow::Result;
use tokio::time::sleep;
use tracing::warn;

use super::Driver;
use crate::{chain::Draft, engine::NO_PARAMS, reader::PATIENCE};

const BLOCKS_AT_ONCE: u64 = 16;

impl Driver {
    pub(super) async fn note_earlier_blocks(&self) -> Infallible {
        while let Err(error) = self.note_newest_first().await {
            warn!("cannot tell yet what earlier blocks have skipped: {error:#}");
            sleep(PATIENCE).await;
        }
        pending().await
    }

    async fn note_newest_first(&self) -> Result<()> {
        let mut last: u64 = self.engine.call("tw_unnotedThrough", NO_PARAMS).await?;
        while last > 0 {
            let (parent, mut offered) = (last.saturating_sub(BLOCKS_AT_ONCE), Vec::new());
            let hashes = |draft: &Draft| Vec::from_iter(draft.offers.iter().map(|offer| keccak256(&offer.raw)));
            self.read_again(parent, last, |draft| offered.push(hashes(draft))).await?;
            last = self.engine.call("tw_noteEarlier", (parent, offered)).await?;
        }
        Ok(())
    }
}
