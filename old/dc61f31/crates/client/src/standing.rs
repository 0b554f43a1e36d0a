//! Holds a promise against what all nodes can prove, since one that is cut off keeps a promise that has lost.

use std::time::Duration;

use futures_util::StreamExt;
use tidewater_rules::{Header, Level, Promise};

use crate::{
    Client, Error, Rpc,
    audit::outruns,
    wire::{Finding, OutcomeOf, Progress},
};

impl Client {
    /// The transaction's best promise. `None` if this one has lost, and the node that proves it shows no other.
    pub(crate) async fn standing(&self, mut held: Promise) -> Option<Promise> {
        while held.level() < Level::Final {
            let verdicts = self.ask_all(|node| self.verdict(node, held.clone()));
            let Some(better) = verdicts.filter_map(|verdict| std::future::ready(verdict.ok())).next().await else {
                break;
            };
            held = better?;
        }
        Some(held)
    }

    /// A final promise, one of a later slot, or `None` if `held` has lost. It fails if the node proves none of these.
    async fn verdict(&self, node: Rpc, held: Promise) -> Result<Option<Promise>, Error> {
        let Progress { finding, checkpoint, .. } =
            self.progress_at(&node, OutcomeOf { id: held.id, expiry: None }).await?;
        if let Finding::Ordered { promise } = finding
            && (promise.level() >= Level::Final || promise.fragment.slot > held.fragment.slot)
        {
            return Ok(Some(*promise));
        }
        if checkpoint.position() >= held.fragment.position()
            && let Some(winner) = self.promise_from(&node, held.index, Level::Final, Duration::ZERO).await?
        {
            return Ok((winner.id == held.id).then_some(winner));
        }
        if !checkpoint.is_checkpoint() || !vacates(&checkpoint.header.header, &held.fragment.header, held.index) {
            return Err(node.no_answer("its final log has not come that far"));
        }
        self.verify(&*checkpoint).await.map(|()| None)
    }
}

/// Whether a checkpoint alone shows that a promise of `index` in `fragment` has lost. Below its end the final log has an entry,
/// which may be the same transaction's, so the node must show that.
fn vacates(checkpoint: &Header, fragment: &Header, index: u64) -> bool {
    outruns(checkpoint, fragment) && index >= checkpoint.end_index()
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{ChainId, Hash, Slot};

    use super::*;

    #[test]
    fn a_shorter_final_log_says_nothing_of_the_indexes_that_it_has() {
        let header = |slot, count| Header { slot: Slot(slot), count, ..Header::genesis(&ChainId::new(Hash::ZERO)) };
        assert_eq!([0, 1].map(|index| vacates(&header(2, 1), &header(1, 2), index)), [false, true]);
    }
}
