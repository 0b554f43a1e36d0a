//! Where to go back to from a cursor whose fragment has lost while its reader was away.
//!
//! No node need have the lost branch, so nothing shows where it left the log. But the cursor names the end of the block before its own.

use std::time::Duration;

use tidewater_rules::{Header, Level, Position, Slot};
use tokio::time::timeout;

use super::{
    Cursor,
    track::{Mark, after},
};
use crate::{Client, Error, Rpc, error::require, wire::FeedRead};

/// A node slows a reader at its limit down if it may wait. A refusal would make the search begin again.
const WAIT_MS: u64 = 15_000;
/// How long a node that denies a final fragment may keep a reader from the others.
const PROOF_TIME: Duration = Duration::from_secs(5);

impl Client {
    /// Whether `node` proves that the final log has passed by a fragment that was final. Only a sign-off does that.
    pub(super) async fn is_replaced(&self, node: &Rpc, base: Cursor) -> bool {
        base.position() > Position::default()
            && matches!(timeout(PROOF_TIME, self.block_before(node, base)).await, Ok(Ok(_) | Err(Error::LostCursor)))
    }

    /// Proves that the final log has passed `lost` by, and gives the last fragment before its slot.
    pub(super) async fn block_before(&self, node: &Rpc, lost: Cursor) -> Result<Mark, Error> {
        let slot = lost.position().slot;
        let mut last = self.opening_before(node, slot).await?;
        let (mut end, mut before) = (last, last.parent);
        while last.position() < lost.position() {
            for header in self.final_headers(node, after(last.position())).await? {
                require(header.follows(&last) && header.id() != lost.fragment, "the node has left fragments out")?;
                last = header;
                if header.slot < slot {
                    (end, before) = (header, if header.sequence == 0 { header.parent } else { before });
                }
            }
        }
        if end.hash() != lost.before {
            return Err(Error::LostCursor);
        }
        let mut messages = 0;
        if end.ledger_height > 0 {
            let block = self.block(Some(end.ledger_height)).await?;
            let queue = block.ok_or_else(|| node.no_answer("it withholds a block of the ledger"))?.value.queue;
            messages = queue.map_or(0, |queue| queue.count);
        }
        Ok(Mark { header: end, cursor: Cursor::last_of(end.id(), messages, before) })
    }

    /// The first fragment of the last slot before `slot`, or of an earlier one if the node lies.
    async fn opening_before(&self, node: &Rpc, slot: Slot) -> Result<Header, Error> {
        let (mut found, mut empty_from, mut stride) = (Header::genesis(self.verifier().chain()), slot.0, 1u64);
        while found.slot.0 + 1 < empty_from {
            let tried = empty_from.saturating_sub(stride).max(found.slot.0.midpoint(empty_from));
            let first = self.final_headers(node, Position { slot: Slot(tried), sequence: 0 }).await?[0];
            require(first.sequence == 0, "the node has left fragments out")?;
            match first.slot < slot {
                true => found = first,
                false => (empty_from, stride) = (tried, stride.saturating_mul(2)),
            }
        }
        Ok(found)
    }

    async fn final_headers(&self, node: &Rpc, from: Position) -> Result<Vec<Header>, Error> {
        let page =
            self.feed_page(node, FeedRead { timeout_ms: WAIT_MS, ..FeedRead::at(from, Level::Final) }).await?.page;
        let page = page.ok_or_else(|| node.no_answer("it withholds final fragments"))?;
        Ok(page.fragments.iter().map(|part| part.fragment.header).collect())
    }
}
