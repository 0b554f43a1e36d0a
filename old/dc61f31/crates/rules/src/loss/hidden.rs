//! A slot that saved a promise, and that a later opening took for one that was never armed.
//!
//! Gateways that armed it have then denied that, but only the slot's own opening shows which. The promise's signers had that
//! opening, so they answer for it until it is shown. Those who made the later opening possible do not: witnesses that forge a
//! certificate for a slot that never ran could rob them.
//!
//! It is the same if the opening took some of the signers for benched. They have signed against the rules, or gateways have denied
//! admitting them. Only they answer for it, or three benched liars could rob the other signers at no risk.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{FinalOpening, Harm, Loss};
use crate::{
    ArmVote, Basis, Batch, Bench, GatewayId, Invalid, Offence, Position, Promise, Schedule, SignedBlock, Statement,
    Verify, error::require,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HiddenSlot {
    pub saved: Promise,
    pub unkept: Unkept,
    /// The opening that follows a fragment from before the promise's slot or, with `benched`, from before the promise.
    pub next: FinalOpening,
    /// The signers that it took for benched, in the order of the draw.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub benched: Vec<GatewayId>,
}

/// What shows that a promise was not kept.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unkept {
    /// The final or settled entry that has its index.
    Displaced(Box<Promise>),
    /// A block that has left its slot without reaching that index.
    Vacant(Arc<SignedBlock>),
}

fn benched(loss: Loss, next: &FinalOpening, schedule: &Schedule) -> Result<Vec<GatewayId>, Invalid> {
    Ok(Bench::witnesses(loss.benched_signers(next, schedule)?, schedule.duty(loss.saved.fragment.slot)?).collect())
}

impl HiddenSlot {
    pub(super) fn new(loss: Loss, next: &FinalOpening, schedule: &Schedule) -> Result<HiddenSlot, Invalid> {
        let unkept = match loss.harm {
            Harm::Displaced(winner) => Unkept::Displaced(Box::new(winner.clone())),
            Harm::Vacant(block) => Unkept::Vacant(block.clone()),
        };
        Ok(HiddenSlot {
            saved: loss.saved.clone(),
            unkept,
            next: next.clone(),
            benched: benched(loss, next, schedule)?,
        })
    }

    pub(crate) fn loss(&self) -> Loss<'_> {
        let harm = match &self.unkept {
            Unkept::Displaced(winner) => Harm::Displaced(winner),
            Unkept::Vacant(block) => Harm::Vacant(block),
        };
        Loss { saved: &self.saved, harm }
    }

    /// Whether a saved promise has lost, and the log has nothing of its slot or, with benched signers, nothing from it on.
    pub(crate) fn is_left_out(&self) -> bool {
        let lost = self.saved.fragment.position();
        let first = if self.benched.is_empty() { Position { sequence: 0, ..lost } } else { lost };
        let goes_round = self.next.header.slot > lost.slot && self.next.parent().is_some_and(|parent| parent < first);
        goes_round && self.loss().certificate().is_some()
    }

    /// The proofs against those who hid the slot, given the votes in its opening.
    pub fn culprits(&self, schedule: &Schedule, arms: &[ArmVote]) -> Result<Vec<Offence>, Invalid> {
        self.loss().denials_of_arming(schedule, &self.next, arms)
    }
}

impl Verify for HiddenSlot {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let (FinalOpening { header, opening, .. }, slot) = (&self.next, self.saved.fragment.slot);
        // At once, since the walk has its caller fetch every epoch that the opening spans.
        self.next.verify(schedule)?;
        let names_them = self.benched.is_empty() || self.benched == benched(self.loss(), &self.next, schedule)?;
        require(names_them, "those are not the signers that the takeover took for benched")?;
        // A clean handoff has a quorum's word that they armed nothing in between.
        if self.benched.is_empty() && !matches!(opening.basis, Basis::Closing(_)) {
            let (_, counting) = opening.justify(header, schedule)?;
            let counted = counting.count(schedule.epoch(slot)?, slot, &self.next.seals());
            require(counted.unarmed, "the takeover did not take the slot for unarmed")?;
        }
        self.loss().collect(schedule, batch)
    }
}

impl Loss<'_> {
    /// The proofs against the signers of `arms` whose seals or votes in `next` made the promise's slot pass for unarmed.
    pub(super) fn denials_of_arming(
        &self,
        schedule: &Schedule,
        next: &FinalOpening,
        arms: &[ArmVote],
    ) -> Result<Vec<Offence>, Invalid> {
        let accuse = |armed: &ArmVote| match next.opening.basis {
            Basis::Closing(_) => {
                let denial = *next.opening.votes.iter().find(|vote| vote.signer == armed.signer)?;
                Some(Offence::ConflictingArms { armed: *armed, denial })
            }
            _ => Some(self.denial(Statement::Arm(*armed), next)),
        };
        super::valid_among(schedule, arms.iter().filter_map(accuse))
    }
}
