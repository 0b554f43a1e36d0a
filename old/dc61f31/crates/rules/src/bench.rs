//! Witnesses that are known to be dead when their slot is armed do not count in its takeover.
//!
//! An arming vote may *bench* witnesses, and *admits* the rest. A witness signs only if a quorum of the opening's votes admit it.
//! So one that a quorum of seals did not admit has signed nothing, as in a slot that a quorum did not arm.

use std::num::NonZeroU16;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ArmVote, Duty, Epoch, GatewayId, Invalid, Opening, Schedule, Seal, Slot};

/// The first version of the rules under which a vote may bench a witness.
pub const BENCH_RULES: u32 = 5;

/// A bit for each benched witness, from the lowest up in the order of the draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Bench(pub NonZeroU16);

impl Bench {
    /// `None` if that is nobody.
    pub fn of(duty: &Duty, is_benched: impl Fn(GatewayId) -> bool) -> Option<Bench> {
        let bits = duty.witnesses.iter().enumerate().map(|(place, id)| u16::from(is_benched(*id)) << place);
        NonZeroU16::new(bits.sum()).map(Bench)
    }

    pub fn witnesses(bench: Option<Bench>, duty: &Duty) -> impl Iterator<Item = GatewayId> + use<> {
        let admitted = Bench::admitted(bench);
        duty.witnesses.into_iter().zip(0..).filter(move |(_, place)| admitted >> place & 1 == 0).map(|(id, _)| id)
    }

    /// All but those with these bits.
    pub(crate) fn admitting(bits: u16) -> Option<Bench> {
        NonZeroU16::new(!bits).map(Bench)
    }

    /// The bits of all the others.
    pub(crate) fn admitted(bench: Option<Bench>) -> u16 {
        !bench.map_or(0, |Bench(bits)| bits.get())
    }
}

/// How many of the sets of bits have that of witness `id`.
fn count(duty: &Duty, id: GatewayId, sets: &[u16]) -> usize {
    let place = duty.witnesses.iter().position(|witness| *witness == id);
    place.map_or(0, |place| sets.iter().filter(|bits| *bits >> place & 1 == 1).count())
}

impl Seal {
    /// The bits of the witnesses of `slot` that its signer may have admitted.
    pub(crate) fn admitted(&self, slot: Slot) -> u16 {
        let bench = self.benched.iter().flatten().find(|(of, _)| *of == slot).map(|(_, bench)| *bench);
        if self.armed.contains(&slot) { Bench::admitted(bench) } else { 0 }
    }
}

impl Opening {
    /// The witnesses that may not sign for this opening of `slot`, or for anything on top of it.
    pub fn bench(&self, slot: Slot, schedule: &Schedule) -> Result<Option<Bench>, Invalid> {
        if self.votes.iter().all(|vote| vote.benched.is_none()) {
            return Ok(None);
        }
        by_votes(schedule, slot, &self.votes, Epoch::quorum)
    }
}

/// The witnesses that fewer of the `votes` for `slot` admit than are `needed` in its set.
pub(crate) fn by_votes(
    schedule: &Schedule,
    slot: Slot,
    votes: &[ArmVote],
    needed: impl Fn(&Epoch) -> usize,
) -> Result<Option<Bench>, Invalid> {
    let (epoch, duty) = (schedule.epoch(slot)?, schedule.duty(slot)?);
    let votes = votes.iter().filter(|vote| epoch.member(vote.signer).is_some());
    let admitted = Vec::from_iter(votes.map(|vote| Bench::admitted(vote.benched)));
    Ok(Bench::of(duty, |id| count(duty, id, &admitted) < needed(epoch)))
}

/// The witnesses that a quorum of `seals` did not admit. Those must all count for `slot`.
pub(crate) fn by_seals(schedule: &Schedule, slot: Slot, seals: &[&Seal]) -> Result<Option<Bench>, Invalid> {
    if seals.iter().all(|seal| seal.benched.is_none()) || schedule.rules(slot)? < BENCH_RULES {
        return Ok(None);
    }
    let (epoch, duty) = (schedule.epoch(slot)?, schedule.duty(slot)?);
    let left_out = Vec::from_iter(seals.iter().map(|seal| !seal.admitted(slot)));
    let bench = Bench::of(duty, |id| count(duty, id, &left_out) >= epoch.quorum());
    // No slot opens with more, so seals that say so of one that has run are false.
    Ok(bench.filter(|_| Bench::witnesses(bench, duty).count() <= duty.rule.spare()))
}
