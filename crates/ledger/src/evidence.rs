//! Checking a request against the schedule, which for a late proof or claim includes epochs from the archive.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_inbox::{Command, Rejection, Request};
use tidewater_rules::Slot;
use tokio::time::timeout;

use crate::{
    answer::{Failure, QUEUE_TIMEOUT, unavailable},
    archive::blocking,
    replica::Shared,
};

/// A check stops at the first epoch that it lacks, and one proof can need those of a promise, a floor and a takeover.
const MAX_CHECKS: usize = 6;
/// The most epochs that are read for one request.
const MAX_EPOCHS: usize = 16;

fn unknown_slots(verdict: &Result<Command, Rejection>) -> BTreeSet<Slot> {
    let slot = |rejection: &Rejection| if let Rejection::UnknownSlot(slot) = rejection { Some(*slot) } else { None };
    match verdict {
        Ok(Command::Claims(losses)) => losses.iter().filter_map(|loss| slot(loss.as_ref().err()?)).collect(),
        Ok(_) => BTreeSet::new(),
        Err(rejection) => slot(rejection).into_iter().collect(),
    }
}

impl Shared {
    pub async fn check_request(&self, body: Bytes) -> Result<Command, Failure> {
        let (mut schedule, oldest) = {
            let inbox = &self.views.state.borrow().inbox;
            (inbox.schedule().clone(), inbox.oldest_evidence_slot())
        };
        let mut checks = 0;
        let mut epochs_read = 0;
        loop {
            let turn = timeout(QUEUE_TIMEOUT, self.limits.checks.clone().acquire_owned()).await;
            let turn = turn.map_err(|_| unavailable("it is busy"))?;
            let (body, known) = (body.clone(), schedule.clone());
            let check = move || {
                // The check goes on if the client hangs up, so it is the check that holds the turn.
                let _turn = turn;
                let malformed = |error| Rejection::Invalid(format!("the request is malformed: {error}"));
                Request::try_from_slice(&body).map_err(malformed)?.check(&known)
            };
            let verdict = blocking(check).await;
            checks += 1;
            let read_before = epochs_read;
            for &slot in unknown_slots(&verdict).range(oldest..schedule.end_slot()) {
                if checks < MAX_CHECKS && epochs_read < MAX_EPOCHS && schedule.epoch(slot).is_err() {
                    let archived = self.epoch_at(slot).await?;
                    schedule.insert(archived.map_or_else(|| schedule.genesis().first_epoch(), |epoch| epoch.value));
                    epochs_read += 1;
                }
            }
            if epochs_read == read_before {
                return Ok(verdict?);
            }
        }
    }
}
