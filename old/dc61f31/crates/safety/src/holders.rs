//! Keeps a sign-off from giving up a tail that a witness has brought to the ledger.
//!
//! Every seal that names a sign-off carries its floor. The tails above it stay on the board: the next leader passes them on in
//! its own seal, and nobody builds on an opening that would come out higher with them. Older rules hear only a slot's witnesses. There
//! each of those reports the tail as its own, and no opening that drops it may leave out one that the board lists.
//! If no such witness is left, the chain waits for newer rules.

use std::collections::BTreeSet;

use tidewater_rules::{
    Basis, Fragment, GatewayId, Hash, MAX_LIARS, MAX_REPORT_HEADERS, Opening, Position, Report, Seal, Slot, Vote,
    walk::{leader_passes_on, passes_tails_on, walk, walk_passing_on},
};

use crate::{Chain, Core, MAX_REPORTS, Seen, Validity, voter::report};

/// A seal has room for this many headers beside its own reports: one whole tail, and the openings of failed takeovers on top.
const MAX_PASSED_ON_HEADERS: usize = MAX_REPORT_HEADERS + 32;

/// What stands in the way of an opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// Its seals name a sign-off that this node has not read.
    Unread,
    LeavesOutHolder,
    DropsTail,
    /// It drops entries that a leader under newer rules would keep.
    NeedsRules,
}

impl Objection {
    /// What a leader waits for.
    pub fn awaited(self) -> &'static str {
        match self {
            Objection::Unread => "the ledger to show the sign-off that the seals name",
            Objection::LeavesOutHolder => "the seal of a witness that can report a tail on the ledger's board",
            Objection::DropsTail => "the tails that witnesses have brought to the ledger",
            Objection::NeedsRules => {
                "version 6 of the rules to be adopted and to begin, since only that can keep the last entries"
            }
        }
    }
}

impl Core {
    /// The witnesses whose seals an opening must have if it drops a tail.
    pub fn holders(&self) -> impl Iterator<Item = GatewayId> {
        self.holders.iter().map(|receipt| receipt.signer).chain(self.reporters.iter().map(|(witness, _)| *witness))
    }

    /// Takes them from the board. A liar can give a receipt for anything, so one whose tail is invalid does not count.
    pub fn weigh_holders(&mut self, chain: &mut Chain, seen: &mut Seen) {
        let may_be_valid = |tail: &&Vote| {
            chain.connected(&tail.fragment.hash).is_none()
                || matches!(seen.validate(self, chain, &tail.fragment.hash), Validity::Valid)
        };
        self.holders = self.board.holders().filter(may_be_valid).copied().collect();
        self.tails = self.kept_tails(chain, seen);
        let pairs = self.tails.iter().flatten().flat_map(|tail| self.board.reporters.iter().map(move |id| (*id, tail)));
        let able = pairs.filter(|(witness, tail)| self.may_report(chain, seen, *witness, tail));
        self.reporters = able.map(|(witness, tail)| (witness, tail.tip.position())).collect();
    }

    /// Whether a seal that it signed now would lack a tail that it is listed to report.
    pub fn awaits_tails(&self) -> bool {
        self.tails.is_none() && self.me.is_some_and(|me| self.board.reporters.contains(&me))
    }

    /// The fragments with entries in those of the board's tails whose rules pass none on.
    fn entries_under_old_rules(&self) -> impl Iterator<Item = Position> {
        let tails =
            self.tails.iter().flatten().filter(|tail| passes_tails_on(&self.schedule, tail.tip.slot) == Ok(false));
        let with_entries = tails.flat_map(Report::headers).filter(|header| header.count > 0);
        with_entries.map(|header| header.position())
    }

    /// Whether the board has entries above the log that no witness is left to report. See [`Objection::NeedsRules`].
    pub fn needs_rules_for_tail(&self, chain: &Chain) -> bool {
        self.holders().next().is_none() && self.entries_under_old_rules().any(|at| at > chain.best.position())
    }

    /// Whether each seal that a witness has posted since the sign-off keeps `tail`, and is one that any leader can use.
    fn may_report(&self, chain: &mut Chain, seen: &mut Seen, witness: GatewayId, tail: &Report) -> bool {
        let (board, slot, end) = (&self.board, tail.tip.slot, tail.tip.id());
        let is_posted = |hash| board.fragments.iter().any(|id| id.hash == hash);
        let mut is_usable = |report: &Report| {
            let tip = report.tip.id();
            match chain.missing(&tip.hash) {
                _ if tip.position <= end.position => chain.descends(&end.hash, &tip),
                Some(missing) => is_posted(missing),
                None => {
                    is_posted(tip.hash)
                        && chain.descends(&tip.hash, &end)
                        && matches!(seen.validate(self, chain, &tip.hash), Validity::Valid)
                }
            }
        };
        let mut keeps = |seal: &Seal| {
            seal.covers_from <= slot
                && seal.report(slot).is_some_and(|report| report.tip.id() == end)
                && !board.drops(seal.floor.position())
                && seal.reports.iter().all(&mut is_usable)
        };
        let mut seals = board.seals.iter().filter(|seal| seal.signer == witness);
        self.schedule.duty(slot).is_ok_and(|duty| duty.witnesses.contains(&witness))
            && seals.all(|seal| seal.signed_off_below < board.signed_off_below() || keeps(seal))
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

    /// Adds the tails that the board has kept to a seal of its own, where a walk will hear of them.
    pub(crate) fn add_tails(&self, chain: &Chain, seal: &mut Seal) {
        let below = self.board.signed_off_below();
        let is_open = |tail: &&Report| tail.tip.position() > seal.floor.position() && tail.tip.slot < seal.slot;
        for tail in self.tails.iter().flatten().filter(|_| seal.signed_off_below >= below).filter(is_open) {
            let (slot, reports) = (tail.tip.slot, &mut seal.reports);
            if leader_passes_on(&self.schedule, slot, seal.slot) == Ok(true) {
                seal.passed_on.extend(self.leads(seal.slot).then(|| tail.clone()));
            }
            if passes_tails_on(&self.schedule, slot) != Ok(true) && self.witnesses(slot) && slot >= seal.covers_from {
                // It denies no receipt that it has given, and so has given none for a rival.
                match reports.binary_search_by_key(&slot, |own| own.tip.slot) {
                    Ok(own) if chain.descends(&tail.tip.hash(), &reports[own].tip.id()) => reports[own] = tail.clone(),
                    Err(place) if reports.len() < MAX_REPORTS => reports.insert(place, tail.clone()),
                    _ => {}
                }
            }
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
        let mut tails = self.holders.iter().filter(|holder| seals.iter().all(|seal| seal.signer != holder.signer));
        let is_dropped = |tail: Position| tail.slot < below && tail > outcome.parent.position;
        // A seal from before the sign-off has none of the board's tails.
        let is_heard = |witness| seals.iter().any(|seal| seal.signer == witness && seal.signed_off_below >= below);
        let lacks_reporter = self.reporters.iter().any(|(witness, tail)| is_dropped(*tail) && !is_heard(*witness));
        if lacks_reporter || tails.any(|holder| is_dropped(holder.fragment.position)) {
            return Some(Objection::LeavesOutHolder);
        }
        self.board.kept.iter().find(|tail| is_dropped(tail.position))?;
        let Some(passed_on) = self.tails.clone() else { return Some(Objection::DropsTail) };
        // It speaks for no slot, so it only adds what the leader could have passed on.
        let ideal = Seal { passed_on, covers_from: slot, ..Seal::blank(slot, self.leader(slot)?, floor.clone()) };
        seals.push(&ideal);
        let best = walk(&self.schedule, slot, &floor.header, &seals).ok()?;
        if best.parent.position > outcome.parent.position {
            return Some(Objection::DropsTail);
        }
        let kept = walk_passing_on(&self.schedule, slot, &floor.header, &seals).ok()?.parent.position;
        self.entries_under_old_rules().any(|at| is_dropped(at) && at <= kept).then_some(Objection::NeedsRules)
    }
}
