//! Having Raft commit the pieces that a scheduled leader has posted.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_inbox::{BatchCheck, Posting};
use tidewater_ledger_client::{turn_shift_slots, wire::Response};
use tidewater_rules::{Certificate, GatewayId, SLOT_MS, Slot};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{SETTLING_TIME, stage::Part};
use crate::{
    answer::Failure,
    files::{Key, blocking},
    replica::Shared,
    state::Command,
};

/// More than can be in turn at once. An earlier one still counts for the pieces that were offered in its turn.
const KEPT_POSTINGS: usize = 8;
const RETRY: Duration = Duration::from_millis(100);
const SLOWEST_COMMIT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Postings {
    /// The highest of each slot.
    by_slot: Mutex<BTreeMap<Slot, Arc<Admitted>>>,
    /// There may be a new batch.
    pub changed: Notify,
}

/// A posting that came in its turn.
struct Admitted {
    posting: Posting,
    /// The time by which its turn is judged.
    time_ms: u64,
    signers: BTreeSet<GatewayId>,
}

pub async fn commit_batches(shared: Arc<Shared>) {
    loop {
        match shared.commit_next().await {
            Ok(true) => {}
            // A replica that comes to lead again gets no signal.
            Ok(false) => _ = timeout(SETTLING_TIME, shared.uploads.postings.changed.notified()).await,
            Err(error) => {
                tracing::warn!(%error, "a batch is delayed");
                sleep(RETRY).await;
            }
        }
    }
}

impl Shared {
    pub async fn admit_posting(&self, posting: &Posting) -> Result<(), Failure> {
        let (genesis, now_ms) = (self.base.genesis(), self.leading()?);
        // Before the genesis time the clock stays with one leader, which may be down. So the chain's own slot counts too.
        let is_early = now_ms < genesis.time_ms && posting.slot > Slot(1);
        let reached = posting.checkpoint.position().slot;
        let plain_ms = if is_early { genesis.slot_start_ms(reached) } else { now_ms };
        let shifted_ms = now_ms.saturating_add(turn_shift_slots(genesis, now_ms, reached).saturating_mul(SLOT_MS));
        let (schedule, copy, time_ms) = {
            let state = self.views.state.borrow();
            let wants = |time_ms| state.inbox.wants(posting, time_ms).map(|()| time_ms);
            let time_ms = wants(shifted_ms).or_else(|_| wants(plain_ms))?;
            (state.inbox.schedule().clone(), posting.clone(), time_ms)
        };
        let signers = blocking(move || BatchCheck::new(&schedule, &copy)).await?.so_far().signers;
        let (postings, end) = (&self.uploads.postings, posting.checkpoint.position());
        let tip = self.views.state.borrow().inbox.tip().position();
        let mut by_slot = postings.by_slot.lock();
        // Spent ones from before the genesis time have later slots than the clock's, and would push out every new one.
        by_slot.retain(|_, earlier| earlier.posting.checkpoint.position() > tip);
        if by_slot.get(&posting.slot).is_none_or(|earlier| earlier.posting.checkpoint.position() < end) {
            by_slot.insert(posting.slot, Arc::new(Admitted { posting: posting.clone(), time_ms, signers }));
        }
        if by_slot.len() > KEPT_POSTINGS {
            by_slot.pop_first();
        }
        postings.changed.notify_one();
        Ok(())
    }

    /// Waits a little for the inbox to accept what has been posted.
    pub async fn await_posted(&self) {
        let end = self.uploads.postings.by_slot.lock().values().map(|it| it.posting.checkpoint.position()).max();
        timeout(SETTLING_TIME, self.tip_reaches(end.unwrap_or_default())).await.ok();
    }

    fn next_batch(&self, now_ms: u64) -> Option<(Arc<Admitted>, Vec<Arc<Part>>)> {
        let postings = Vec::from_iter(self.uploads.postings.by_slot.lock().values().cloned());
        postings.into_iter().rev().find_map(|admitted| {
            let Admitted { posting, time_ms, .. } = &*admitted;
            // All checkpoints lie on one log, so the posting stands for those before its own.
            let is_wanted = |checkpoint: &Arc<Certificate>| {
                let earlier = Posting { checkpoint: checkpoint.clone(), ..posting.clone() };
                checkpoint.position() <= posting.checkpoint.position()
                    && self.views.state.borrow().inbox.wants(&earlier, *time_ms).is_ok()
            };
            // The time may have gone back since the offer.
            let is_timely = |offered_ms: u64| {
                self.views.state.borrow().inbox.wants(posting, offered_ms.min(now_ms).max(*time_ms)).is_ok()
            };
            let is_pending = self.views.state.borrow().inbox.tip().position() < posting.checkpoint.position();
            let parts = is_pending.then(|| self.stage(|stage, tip| stage.batch(tip, is_timely, is_wanted)))??;
            Some((admitted, parts))
        })
    }

    /// Says whether there was anything to do.
    async fn commit_next(self: &Arc<Self>) -> io::Result<bool> {
        let Some((admitted, parts)) = self.leading().ok().and_then(|now_ms| self.next_batch(now_ms)) else {
            return Ok(false);
        };
        let (turn, majority) = (self.uploads.copies.committing.lock().await, self.base.genesis().ledger_majority());
        let short: Vec<_> = parts.iter().filter(|part| self.holders(part).len() < majority).collect();
        if !short.is_empty() {
            drop(turn);
            for part in short {
                self.store_part(part, self.file(Key::Piece(part.piece.id)).await).await?;
            }
            return Ok(true);
        }
        let (term, outcome) = (self.status().term, self.propose(&batch(&admitted, &parts)).await);
        drop(turn);
        match outcome {
            Ok(Response::Rejected(why)) => return Err(io::Error::other(format!("another batch came between: {why}"))),
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                // Each further try would keep slow disks from the next block.
                let (end, deadline) = (parts[0].span.first, Instant::now() + SLOWEST_COMMIT);
                while timeout(RETRY, self.tip_reaches(end)).await.is_err() {
                    if self.status().term != term || Instant::now() >= deadline {
                        return Err(error);
                    }
                }
                return Ok(true);
            }
            outcome => drop(outcome?),
        }
        self.stage(|stage, _| parts.iter().for_each(|part| stage.remove(&part.piece.id)));
        Ok(true)
    }
}

fn batch(admitted: &Admitted, parts: &[Arc<Part>]) -> Command {
    let mut summary = parts[0].summary.clone();
    parts[1..].iter().for_each(|part| summary.append(&part.summary));
    summary.slot = admitted.posting.slot;
    summary.signers.extend(&admitted.signers);
    let (time_ms, pieces) = (admitted.time_ms, parts.iter().map(|part| part.piece).collect());
    Command::Inbox { command: tidewater_inbox::Command::Batch(summary).into(), time_ms, pieces }
}
