//! Checking a request against the schedule, which for a late proof or claim includes epochs from their files.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_inbox::{Command, Rejection, Request, short_evidence_blocks};
use tidewater_rules::{MAX_PROOF_EPOCHS, Slot};
use tokio::time::timeout;

use crate::{
    answer::{Failure, QUEUE_TIMEOUT, unavailable},
    files::blocking,
    replica::Shared,
};

/// The most epochs that are read for one request of claims, whose sender chooses their slots freely.
const MAX_CLAIM_EPOCHS: usize = 16;

fn unknown_slots(verdict: &Result<Command, Rejection>) -> BTreeSet<Slot> {
    let slot = |rejection: &Rejection| if let Rejection::UnknownSlot(slot) = rejection { Some(*slot) } else { None };
    match verdict {
        Ok(Command::Claims(losses) | Command::GatewayClaims { losses, .. }) => {
            losses.iter().filter_map(|loss| slot(loss.as_ref().err()?)).collect()
        }
        Ok(_) => BTreeSet::new(),
        Err(rejection) => slot(rejection).into_iter().collect(),
    }
}

impl Shared {
    /// The state of a chain without late windows forgets epochs by their slots, so the block that settles a takeover after a
    /// long wait forgets the slot that it has lost. An old block says where the log ended while that evidence is still taken.
    async fn recently_settled_from(&self) -> Result<Slot, Failure> {
        let Some(blocks) = short_evidence_blocks(self.base.genesis()) else { return Ok(Slot::MAX) };
        let then = self.block(self.height().saturating_sub(blocks)).await?;
        Ok(then.map_or(Slot(0), |record| record.block().tip.position.slot))
    }

    pub async fn check_request(&self, body: Bytes) -> Result<Command, Failure> {
        let (mut schedule, oldest) = {
            let inbox = &self.views.state.borrow().inbox;
            (inbox.schedule().clone(), inbox.oldest_evidence_slot())
        };
        let (mut oldest, mut is_exact) = (oldest, false);
        let mut epochs_read = 0;
        loop {
            let turn = timeout(QUEUE_TIMEOUT, self.limits.checks.clone().acquire_owned()).await;
            let turn = turn.map_err(|_| unavailable("it is busy"))?;
            let (body, known) = (body.clone(), schedule.clone());
            let check = move || {
                // The check goes on if the client hangs up, so it is the check that holds the turn.
                let _turn = turn;
                let malformed = |error| Rejection::Invalid(format!("the request is malformed: {error}"));
                match Request::try_from_slice(&body).map_err(malformed)? {
                    // Of two equal ones, both would succeed and one be carried out.
                    Request::Order(_) => {
                        Err(Rejection::Invalid("the order has no id; upgrade the program that sent it".into()))
                    }
                    request => request.check(&known),
                }
            };
            let verdict = blocking(check).await;
            let unknown = unknown_slots(&verdict);
            if !is_exact && unknown.first().is_some_and(|slot| *slot < oldest) {
                (oldest, is_exact) = (oldest.min(self.recently_settled_from().await?), true);
            }
            // A check of a proof stops at the first epoch that it lacks.
            let most = if verdict.is_err() { MAX_PROOF_EPOCHS } else { MAX_CLAIM_EPOCHS };
            let read_before = epochs_read;
            for &slot in unknown.range(oldest..schedule.end_slot()) {
                if epochs_read < most && schedule.epoch(slot).is_err() {
                    let filed = self.epoch_at(slot).await?;
                    schedule.insert(filed.map_or_else(|| schedule.genesis().first_epoch(), |epoch| epoch.value));
                    epochs_read += 1;
                }
            }
            if epochs_read == read_before {
                return Ok(verdict?);
            }
        }
    }
}
