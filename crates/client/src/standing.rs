//! Holds a promise against what all nodes can prove, since one that is cut off keeps a promise that has lost.

use std::time::Duration;

use futures_util::StreamExt;
use tidewater_rules::{Level, Promise};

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
        if !checkpoint.is_checkpoint() || !outruns(&checkpoint.header.header, &held.fragment.header) {
            return Err(node.no_answer("its final log has not come that far"));
        }
        self.verify(&*checkpoint).await.map(|()| None)
    }
}
