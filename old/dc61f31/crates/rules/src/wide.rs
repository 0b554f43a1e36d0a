//! Wide quorums, and the ledger's list of armed slots that stands in for them.
//!
//! Two quorums share only four gateways. If those lie, one side of a split can run a slot while the other passes over it. So a
//! witness signs only if a *wide* quorum admits it, and an opening does without a witness only if a wide quorum left it out.
//! A mere quorum will do for the first once the ledger lists that witness, and for the second once the ledger never will.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ArmVote, Basis, Bench, Epoch, FragmentId, GatewayId, Genesis, Invalid, Opening, Schedule, Seal, Slot, bench,
};

/// The first version of the rules that asks for more than a quorum.
pub const WIDE_RULES: u32 = 6;
/// The list grows only while nothing settles. This lasts for over two hours of that.
pub const MAX_LISTED_SLOTS: usize = 4_096;

const ALL_WITNESSES: u16 = u16::MAX;

impl Epoch {
    /// How many gateways can do without the ledger. Two thirds leave some to spare beside a lost zone of four.
    pub fn wide_quorum(&self, genesis: &Genesis) -> usize {
        let two_thirds = if self.rules(genesis) >= WIDE_RULES { (2 * self.members.len()).div_ceil(3) } else { 0 };
        self.quorum().max(two_thirds)
    }
}

/// The ledger's list of the slots that may run without a wide quorum. It grows only at its end, so an old copy is as safe as a new one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArmedSlots {
    /// It has forgotten the slots below this one.
    from: Slot,
    /// The bits of the witnesses that may sign in each, as in a [`Bench`].
    admitted: BTreeMap<Slot, u16>,
}

/// Why nobody may build on a valid opening yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Narrow {
    /// It lacks a wide quorum, and the ledger's list does not make up for that.
    Unlisted,
    /// It does without witnesses that the ledger lists for this slot.
    Hides(Slot),
}

impl From<Invalid> for Narrow {
    /// The opening is valid, so the schedule has yet to reach it.
    fn from(_: Invalid) -> Narrow {
        Narrow::Unlisted
    }
}

impl ArmedSlots {
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = Slot> {
        self.admitted.keys().copied()
    }

    /// Whether nothing more can be listed below `slot`.
    pub fn reaches(&self, slot: Slot) -> bool {
        self.slots().next_back() >= Some(slot)
    }

    /// The witnesses of `slot` that it does not list.
    pub fn bench(&self, slot: Slot) -> Option<Bench> {
        Bench::admitting(self.listed(slot))
    }

    fn listed(&self, slot: Slot) -> u16 {
        self.admitted.get(&slot).copied().unwrap_or(0)
    }

    pub fn is_newer_than(&self, other: &ArmedSlots) -> bool {
        (self.from, self.admitted.last_key_value()) > (other.from, other.admitted.last_key_value())
    }

    /// What these votes of one slot would add: the witnesses that a quorum of them admit.
    pub fn lacks(&self, votes: &[ArmVote], schedule: &Schedule) -> Option<(Slot, u16)> {
        let slot = votes.first()?.slot;
        let admitted = Bench::admitted(bench::by_votes(schedule, slot, votes, Epoch::quorum).ok()?);
        let is_open = slot >= self.from && !self.reaches(slot + 1);
        (is_open && admitted & !self.listed(slot) != 0).then_some((slot, admitted))
    }

    /// Takes verified votes, and says whether they have added anything.
    pub fn add(&mut self, votes: &[ArmVote], schedule: &Schedule) -> bool {
        let Some((slot, admitted)) = self.lacks(votes, schedule) else { return false };
        *self.admitted.entry(slot).or_default() |= admitted;
        let excess = self.slots().nth_back(MAX_LISTED_SLOTS);
        self.forget_before(excess.map_or(Slot(0), |oldest| oldest + 1));
        true
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.from = self.from.max(slot);
        self.admitted = self.admitted.split_off(&slot);
    }

    /// The witnesses that may sign for an opening of `slot` with these votes.
    pub fn signers(&self, slot: Slot, votes: &[ArmVote], schedule: &Schedule) -> Result<Vec<GatewayId>, Invalid> {
        let by_quorum = Bench::admitted(bench::by_votes(schedule, slot, votes, Epoch::quorum)?);
        let by_wide =
            Bench::admitted(bench::by_votes(schedule, slot, votes, |set| set.wide_quorum(schedule.genesis()))?);
        let signers = by_quorum & (by_wide | self.listed(slot));
        let places = schedule.duty(slot)?.witnesses.into_iter().zip(0..);
        Ok(places.filter(|(_, place)| signers >> place & 1 == 1).map(|(id, _)| id).collect())
    }

    /// Checks each slot that a valid opening of `slot` leaves behind, from that of its `parent` on.
    pub fn allows(&self, opening: &Opening, slot: Slot, parent: FragmentId, schedule: &Schedule) -> Result<(), Narrow> {
        let last_run = parent.position.slot;
        let lowest = last_run + u64::from(opening.follows_saved_closing(parent));
        for epoch in schedule.epochs_over(lowest, slot - 1)? {
            let passage = Passage { opening, last_run, schedule, epoch, wide: epoch.wide_quorum(schedule.genesis()) };
            if passage.wide == epoch.quorum() {
                continue;
            }
            let end = slot.min(epoch.end_slot);
            let first = lowest.max(epoch.first_slot).max(passage.signed_off_below()).min(end);
            let listed_from = if self.reaches(slot) { self.from.clamp(first, end) } else { end };
            if !passage.passes_unaided(first, listed_from)? {
                return Err(Narrow::Unlisted);
            }
            for (&passed, &listed) in self.admitted.range(listed_from..end).rev() {
                if !passage.passes(passed, listed)? {
                    return Err(Narrow::Hides(passed));
                }
            }
        }
        Ok(())
    }
}

impl Opening {
    fn follows_saved_closing(&self, parent: FragmentId) -> bool {
        let Basis::Takeover { floor, seals } = &self.basis else { return true };
        let mut floors = seals.iter().map(|seal| &seal.floor).chain([floor]);
        floors.any(|floor| floor.header.closing && floor.header.id() == parent)
    }
}

/// An opening's way over the slots of one epoch.
struct Passage<'a> {
    opening: &'a Opening,
    /// The slot of its parent.
    last_run: Slot,
    schedule: &'a Schedule,
    epoch: &'a Epoch,
    wide: usize,
}

impl Passage<'_> {
    fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.opening.seals().map(|signed| &signed.seal).filter(|seal| self.epoch.member(seal.signer).is_some())
    }

    fn seals_covering(&self, slot: Slot) -> impl Iterator<Item = &Seal> {
        self.seals().filter(move |seal| seal.covers_from <= slot)
    }

    /// A false sign-off would take a whole quorum of liars.
    fn signed_off_below(&self) -> Slot {
        let mut named = Vec::from_iter(self.seals().map(|seal| seal.signed_off_below));
        named.sort_unstable();
        named.into_iter().nth_back(self.epoch.quorum() - 1).unwrap_or(Slot(0))
    }

    /// Whether a wide quorum speaks for `slot`, and so for all later ones. Votes do so by saying that they did not arm it.
    fn is_wide_from(&self, slot: Slot) -> bool {
        let denies = |vote: &&ArmVote| vote.previous < slot && self.epoch.member(vote.signer).is_some();
        let speakers = match self.opening.basis {
            Basis::Closing(_) => self.opening.votes.iter().filter(denies).count(),
            Basis::Takeover { .. } => self.seals_covering(slot).count(),
        };
        speakers >= self.wide
    }

    /// Whether it passes the slots from `first` until `end` whatever the ledger may list.
    fn passes_unaided(&self, first: Slot, end: Slot) -> Result<bool, Invalid> {
        let first_skipped = first.max(self.last_run + 1);
        let armed: BTreeSet<Slot> =
            self.seals().flat_map(|seal| &seal.armed).chain([&self.last_run]).copied().collect();
        let passes_unarmed = first_skipped >= end || self.is_wide_from(first_skipped);
        armed
            .range(first..end)
            .try_fold(passes_unarmed, |passes, slot| Ok(passes && self.passes(*slot, ALL_WITNESSES)?))
    }

    /// Whether enough witnesses of `slot` are heard or have signed nothing, if those that are `listed` needed no wide quorum.
    fn passes(&self, slot: Slot, listed: u16) -> Result<bool, Invalid> {
        if let Basis::Closing(_) = self.opening.basis {
            return Ok(self.is_wide_from(slot));
        }
        let duty = self.schedule.duty(slot)?;
        let is_accounted_for = |&(id, place): &(GatewayId, u32)| {
            let left_out = self.seals_covering(slot).filter(|seal| seal.admitted(slot) >> place & 1 == 0).count();
            // A walk ignores the reports of a slot that it takes for unarmed.
            let is_heard = |seal: &Seal| seal.signer == id && (slot == self.last_run || seal.report(slot).is_none());
            left_out >= if listed >> place & 1 == 1 { self.wide } else { self.epoch.quorum() }
                || self.seals_covering(slot).any(is_heard)
        };
        Ok(duty.witnesses.into_iter().zip(0..).filter(is_accounted_for).count() >= duty.rule.seals)
    }
}
