//! Keeps a sign-off from giving up a tail that a witness has brought to the ledger.
//!
//! Every seal that names a sign-off carries its floor. The tails above it stay on the board: the next leader passes them on in
//! its own seal, and nobody builds on an opening that would come out higher with them.

use std::collections::BTreeSet;

use tidewater_rules::{Basis, Fragment, Hash, MAX_LIARS, MAX_REPORT_HEADERS, Opening, Report, Seal, Slot, walk::walk};

use crate::{Chain, Core, Seen, Validity, voter::report};

/// A seal has room for this many headers beside its own reports: one whole tail, and the openings of failed takeovers on top.
const MAX_PASSED_ON_HEADERS: usize = MAX_REPORT_HEADERS + 32;

/// What stands in the way of an opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// Its seals name a sign-off that this node has not read.
    Unread,
    DropsTail,
}

impl Objection {
    /// What a leader waits for.
    pub fn awaited(self) -> &'static str {
        match self {
            Objection::Unread => "the ledger to show the sign-off that the seals name",
            Objection::DropsTail => "the tails that witnesses have brought to the ledger",
        }
    }
}

impl Core {
    /// Takes them from the board. A liar can give a receipt for anything, so only valid ones count.
    pub fn weigh_tails(&mut self, chain: &mut Chain, seen: &mut Seen) {
        self.tails = self.kept_tails(chain, seen);
    }

    fn kept_tails(&self, chain: &mut Chain, seen: &mut Seen) -> Option<Vec<Report>> {
        let Some(sign_off) = self.board.sign_offs.last().filter(|_| !self.board.kept.is_empty()) else {
            return Some(Vec::new());
        };
        let floor = sign_off.floor.position.max(chain.root().position);
        let mut needed = self.board.fragments.iter().filter(|id| id.position > floor && sign_off.drops(id.position));
        if chain.held().position() < floor || needed.any(|id| chain.link(&id.hash).is_none()) {
            return None;
        }
        let mut tips = BTreeSet::new();
        for tail in &self.board.kept {
            if matches!(seen.validate(self, chain, &tail.hash), Validity::Valid) {
                // A walk may find the tail's last slot empty, and then needs the part in the slot before.
                let ids = chain.ancestry(&tail.hash).map(|link| link.fragment.id());
                let mut ends = Vec::from_iter(ids.take_while(|id| id.position > floor));
                ends.dedup_by_key(|id| id.position.slot);
                tips.extend(ends);
            }
        }
        let mut reports = Vec::from_iter(tips.iter().rev().filter_map(|tip| report(chain, &tip.hash, floor)));
        reports.dedup_by_key(|report| report.tip.slot);
        let mut room = MAX_PASSED_ON_HEADERS;
        reports.retain(|report| room.checked_sub(report.ancestors.len() + 2).map(|rest| room = rest).is_some());
        reports.reverse();
        Some(reports)
    }

    /// Adds the tails that the board has kept to its seal for a slot that it leads.
    pub(crate) fn pass_tails_on(&self, seal: &mut Seal) {
        if self.leads(seal.slot) && seal.signed_off_below >= self.board.signed_off_below() {
            let is_open = |tail: &&Report| tail.tip.position() > seal.floor.position() && tail.tip.slot < seal.slot;
            seal.passed_on = self.tails.iter().flatten().filter(is_open).cloned().collect();
        }
    }

    /// The first objection to an opening among the unsaved fragments up to `tip`.
    pub fn objection_below(&self, chain: &Chain, tip: &Hash) -> Option<Objection> {
        let fragments = chain.ancestry(tip).map(|link| &*link.fragment);
        let mut unsaved = fragments.take_while(|fragment| fragment.id().position > chain.best.position());
        unsaved.find_map(|first: &Fragment| self.objection_to(first.header().slot, first.opening()?))
    }

    pub fn objection_to(&self, slot: Slot, opening: &Opening) -> Option<Objection> {
        let Basis::Takeover { floor, seals } = &opening.basis else { return None };
        let mut seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
        let mut named = Vec::from_iter(seals.iter().map(|seal| seal.signed_off_below));
        named.sort_unstable();
        let below = named.into_iter().nth_back(MAX_LIARS)?;
        if seals.iter().map(|seal| &seal.floor).chain([floor]).any(|floor| floor.header.slot >= below) {
            return None;
        }
        if self.board.signed_off_below() < below {
            return Some(Objection::Unread);
        }
        let outcome = walk(&self.schedule, slot, &floor.header, &seals).ok().filter(|outcome| outcome.signed_off)?;
        self.board.kept.iter().find(|tail| tail.position.slot < below && tail.position > outcome.parent.position)?;
        let Some(passed_on) = self.tails.clone() else { return Some(Objection::DropsTail) };
        // It speaks for no slot, so it only adds what the leader could have passed on.
        let ideal = Seal { passed_on, covers_from: slot, ..Seal::blank(slot, self.leader(slot)?, floor.clone()) };
        seals.push(&ideal);
        let best = walk(&self.schedule, slot, &floor.header, &seals).ok()?;
        (best.parent.position > outcome.parent.position).then_some(Objection::DropsTail)
    }
}
