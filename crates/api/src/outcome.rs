//! What has become of a transaction: `tw_lookup`, `tw_outcome`, and the answer to one that is sent again.

use std::sync::Arc;

use tidewater_client::wire::{At, Cause, Finding, OutcomeOf, Progress, RpcError, Stage};
use tidewater_rules::{Certificate, Hash, Header, Level, Predecessor, Promise, Refusal, Slot, first_valid_slot};

use crate::{
    listener::Peer,
    quota::HEAVY_CALL_BYTES,
    submit::{not_caught_up, unknown},
};

/// How long the evidence for a repeat may take to reach the store.
pub(crate) const REPEAT_WAIT_MS: u64 = 10_000;

/// What a search of the node's own log and answers has found.
struct Search {
    /// The end of the final log when the search began.
    checkpoint: Arc<Certificate>,
    found: Result<Promise, Miss>,
}

enum Miss {
    /// The log after this fragment was searched whole.
    After(Box<Header>),
    Unreadable,
}

/// Why a miss does not show that a transaction can never be ordered.
#[derive(Debug, thiserror::Error)]
enum Doubt {
    #[error("it is not in this node's part of the log, and without its expiry the node cannot rule out the rest")]
    NoExpiry,
    #[error("it can be ordered up to slot {expiry}, and this node's final log is only at slot {final_slot}")]
    NotExpired { expiry: Slot, final_slot: Slot },
    #[error("this node does not hold all of slots {first} to {expiry}, in which it may have been ordered")]
    NotHeld { first: Slot, expiry: Slot },
}

impl Miss {
    /// Passes only if the transaction is not in the log, and never can be.
    fn rule_out(&self, expiry: Option<Slot>, checkpoint: &Certificate) -> Result<(), Doubt> {
        let expiry = expiry.ok_or(Doubt::NoExpiry)?;
        let final_slot = checkpoint.header.slot;
        if final_slot <= expiry {
            return Err(Doubt::NotExpired { expiry, final_slot });
        }
        let first = first_valid_slot(expiry);
        match self {
            Miss::After(unheld) if unheld.slot < first || unheld.end_index() == 0 => Ok(()),
            Miss::After(_) | Miss::Unreadable => Err(Doubt::NotHeld { first, expiry }),
        }
    }
}

impl Peer {
    async fn search(&self, id: Hash) -> Result<Search, RpcError> {
        let recent = self.answers.recent.clone();
        let (checkpoint, found, answered) = self
            .read_store(move |log| {
                // In this order, an answer that becomes final meanwhile, and so is forgotten, is found in the log.
                let answered = recent.answers().find(id);
                let checkpoint = log.checkpoint();
                let found = match log.find(&id) {
                    Ok(Some(index)) => Ok(index),
                    // Read after the search, during which old segments may have been deleted.
                    Ok(None) => Err(Miss::After(log.last_unheld().into())),
                    Err(_) => Err(Miss::Unreadable),
                };
                (checkpoint, found, answered)
            })
            .await;
        let stored = match found {
            Ok(index) => {
                self.strongest_promise(index).await?.filter(|promise| promise.id == id).ok_or(Miss::Unreadable)
            }
            Err(miss) => Err(miss),
        };
        // A gateway answers before its log has the fragment. The answer stands until the final log has passed it.
        let answered = answered.filter(|promise| promise.fragment.position() > checkpoint.position());
        Ok(Search { checkpoint, found: stored.or_else(|miss| answered.ok_or(miss)) })
    }

    async fn strongest_promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        let lengths = self.lengths();
        let level = [Level::Settled, Level::Final].into_iter().find(|level| index < lengths.at(*level));
        match self.await_promise(At { index, level: level.unwrap_or(Level::Saved), timeout_ms: 0 }).await {
            // Only the ledger can back an entry whose block is partly pruned, but the node still has a checkpoint.
            failure @ (Ok(None) | Err(_)) if level == Some(Level::Settled) => {
                let held = self.read_store(move |log| log.promise(index, Level::Final)).await;
                held.map(Some).or(failure)
            }
            promise => promise,
        }
    }

    /// The strongest promise for a transaction that the node holds.
    pub async fn lookup(&self, id: Hash) -> Result<Option<Promise>, RpcError> {
        let has_gap = self.answers.recent.gap.is_still_open(&*self.backend);
        match self.search(id).await?.found {
            Ok(promise) => Ok(Some(promise)),
            Err(Miss::After(_)) if has_gap => Err(not_caught_up()),
            Err(Miss::After(_)) => Ok(None),
            Err(Miss::Unreadable) => Err(RpcError::new(
                Cause::Unknown,
                "outcome unknown: this node cannot read a part of its log; try another",
            )),
        }
    }

    pub async fn outcome(&self, OutcomeOf { id, expiry }: OutcomeOf) -> Result<Progress, RpcError> {
        let recent = self.answers.recent.clone();
        let submission = self.blocking(move |_| recent.submission(&id)).await;
        // Asked before the search, which finds one that is saved meanwhile.
        let is_held = submission.expiry.is_some_and(|expiry| self.backend.holds(Predecessor { id, expiry }));
        let Search { checkpoint, found } = self.search(id).await?;
        let mut stages = submission.stages;
        let finding = match found {
            Ok(promise) => {
                if let Some(saved) = stages.last().filter(|last| last.stage == Stage::Saved) {
                    stages.extend(self.answers.recent.later_stages(promise.index, saved.unix_us));
                }
                Finding::Ordered { promise: promise.into() }
            }
            Err(miss) => match miss.rule_out(submission.expiry.or(expiry), &checkpoint) {
                Ok(()) => Finding::NeverOrdered,
                Err(Doubt::NotExpired { .. }) if is_held => Finding::Pending,
                Err(doubt) => Finding::Unknown { why: doubt.to_string() },
            },
        };
        Ok(Progress { finding, checkpoint, stages })
    }

    /// The evidence for a repeated submission, which the protocol has found at `index`.
    pub async fn find_repeat(&self, id: Hash, index: u64) -> Result<Promise, RpcError> {
        let found = self.await_promise(At { index, level: Level::Saved, timeout_ms: REPEAT_WAIT_MS }).await;
        found.ok().flatten().filter(|promise| promise.id == id).ok_or_else(|| unknown("the evidence is not at hand"))
    }

    /// The answer to a submission that came after its expiry. The protocol forgets an id by then, so only the log can
    /// say whether it was ordered in time. It is refused as expired only if it certainly was not.
    pub async fn find_expired(&self, id: Hash, expiry: Slot) -> Result<Promise, RpcError> {
        self.quota.await_read(HEAVY_CALL_BYTES).await.map_err(|_| unknown("this client is over its read limit"))?;
        let Search { checkpoint, found } = self.search(id).await.map_err(|_| unknown("the evidence is not at hand"))?;
        found.map_err(|miss| match miss.rule_out(Some(expiry), &checkpoint) {
            Ok(()) => Refusal::Expired.into(),
            Err(doubt @ Doubt::NotHeld { .. }) => {
                let message = format!("outcome unknown: {doubt}; ask for its outcome, and do not sign it again yet");
                let mut error = RpcError::new(Cause::Unknown, message);
                error.data.retry_after_ms = None;
                error
            }
            Err(doubt) => unknown(doubt),
        })
    }
}
