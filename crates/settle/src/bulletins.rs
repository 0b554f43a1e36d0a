//! Bulletins, by which followers hear of the ledger without calling it. Gateways make them, and the relay carries and verifies them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tidewater_inbox::Query;
use tidewater_ledger_client::{Error, Head};
use tidewater_relay::Bulletin;
use tidewater_rules::{Block, Genesis, SignedBlock};
use tokio::time::timeout;

use crate::{Settler, Tasks, Update, follow::OVERDUE};

/// How long a follower waits for the bulletin after `held`, before it calls the ledger. `share` is random, from 0 to 1, and
/// spreads the calls over a block's time. A block that came late leaves less, so that parents cannot lead it ever further behind.
pub fn bulletin_patience(genesis: &Genesis, held: &Block, ledger_ms: u64, share: f64) -> Duration {
    let (block, age) = (Duration::from_millis(genesis.block_ms), ledger_ms.saturating_sub(held.time_ms));
    (block.mul_f64(1.0 + share) + OVERDUE).saturating_sub(Duration::from_millis(age))
}

impl Settler {
    /// Takes a bulletin that the relay has verified.
    pub fn hear(&self, bulletin: Arc<Bulletin>) {
        self.0.bulletin.send_replace(Some(bulletin));
    }
}

impl Tasks<'_> {
    /// As a follower, the block after `held` from a bulletin, or else the ledger's latest. A bulletin's block
    /// counts only if it names `held` as its parent, so no peer can lead the node to a second ledger.
    ///
    /// The node has dealt with the blocks up to `done`, which is below `held` after a restart or a failure.
    pub async fn next_head_of_follower(&self, held: Block, done: u64) -> Result<(Head, Option<Arc<Bulletin>>), Error> {
        let mut bulletins = self.shared.bulletin.subscribe();
        let mut height_reaches = async |height: u64| {
            let reached = bulletins.wait_for(|latest| latest.as_ref().is_some_and(|latest| latest.height() >= height));
            reached.await.ok().and_then(|latest| latest.clone()).expect("the settler holds the sender")
        };
        let call = async || self.next_head(done).await.map(|head| (head, None));
        // Until the relay is seen to deliver, the ledger is asked at once.
        tokio::select! {
            biased;
            _ = height_reaches(held.height) => {}
            head = call() => return head,
        }
        let patience = bulletin_patience(self.shared.client.genesis(), &held, self.ledger_ms(), rand::random());
        let patience = if done == held.height { patience } else { Duration::ZERO };
        let told = async {
            let bulletin = height_reaches(held.height + 1).await;
            let block = bulletin.block_after(&held)?.clone();
            let (epoch, slashed) = (bulletin.epochs.last().map_or(0, |epoch| epoch.value.number), bulletin.slashed()?);
            Some((Head { block, epoch, slashed: Vec::from_iter(slashed) }, Some(bulletin)))
        };
        let mut told = std::pin::pin!(told);
        match timeout(patience, told.as_mut()).await {
            Ok(Some(told)) => Ok(told),
            Ok(None) => call().await,
            Err(_) => tokio::select! {
                Some(told) = told => Ok(told),
                head = call() => head,
            },
        }
    }

    /// As a gateway, makes a bulletin after each block. One that fails is made up for by the next.
    pub async fn announce(&self) {
        let (mut followed, mut blocks, mut told_epoch) = (self.shared.tip.subscribe(), VecDeque::new(), None);
        while followed.changed().await.is_ok() {
            match self.make_bulletin(&mut blocks, &mut told_epoch).await {
                Ok(Some(bulletin)) => self.send(Update::Bulletin(Arc::new(bulletin))).await,
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "cannot tell the followers of a block"),
            }
        }
    }

    /// `blocks` are those of the last bulletin, and `told_epoch` is the number of its newest epoch.
    async fn make_bulletin(
        &self,
        blocks: &mut VecDeque<Arc<SignedBlock>>,
        told_epoch: &mut Option<u64>,
    ) -> Result<Option<Bulletin>, Error> {
        let client = &self.shared.client;
        let Some((latest, slashings)) = client.answer(Query::SLASHINGS).await? else { return Ok(None) };
        let height = latest.value.height;
        let first = (height + 1).saturating_sub(Bulletin::MAX_BLOCKS as u64);
        blocks.retain(|block| (first..height).contains(&block.value.height));
        for missed in blocks.back().map_or(height, |last| last.value.height + 1)..height {
            let Some(block) = client.block(missed).await? else { return Ok(None) };
            blocks.push_back(block);
        }
        blocks.push_back(latest);

        let held = self.shared.epochs.lock();
        let newest_first = held.schedule.epochs().rev().filter_map(|epoch| held.signed(epoch.first_slot));
        let mut epochs = Vec::from_iter(newest_first.take(Bulletin::MAX_EPOCHS));
        let untold = epochs.iter().filter(|epoch| told_epoch.is_some_and(|told| epoch.value.number > told)).count();
        epochs.truncate(untold.max(1));
        epochs.reverse();
        *told_epoch = Some(epochs.last().map_or(0, |epoch| epoch.value.number));
        Ok(Some(Bulletin { blocks: blocks.iter().cloned().collect(), epochs, slashings }))
    }
}
