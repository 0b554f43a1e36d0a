//! The takeover rule: which fragment a set of seals obliges a new leader to build on.

use std::{cmp::Reverse, collections::BTreeSet};

use crate::{FragmentId, Header, Invalid, RECEIPTS, Report, Schedule, Seal, Slot, WITNESSES};

/// After the grace period, this many witnesses that have not restarted are enough: one of them holds whatever was saved.
const LATE_WITNESSES: usize = WITNESSES - RECEIPTS + 1;

/// What a takeover is still waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unresolved {
    #[error("no quorum of seals speaks for slot {0}")]
    Quorum(Slot),
    #[error("too few witnesses of slot {0} have been heard")]
    Witnesses(Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub parent: FragmentId,
    /// The parent lies above the floor, so it is not known to be saved.
    pub adopted: bool,
    /// Some slot was resolved only by late seals or a sign-off.
    pub late: bool,
    /// The reports of the parent's slot disagree, and not all of its witnesses have been heard.
    pub contested: bool,
}

/// The parent of the opening of `slot`. The seals are verified, are for `slot`, and have distinct signers; `floor` is a
/// saved fragment below `slot`, which counts beside the seals' own floors.
pub fn walk(schedule: &Schedule, slot: Slot, floor: &Header, seals: &[&Seal]) -> Result<Outcome, Invalid> {
    let floors = seals.iter().map(|seal| &seal.floor.header.header);
    let floor = floors.fold(floor, |best, other| if other.position() > best.position() { other } else { best });
    let mut outcome = Outcome { parent: floor.id(), adopted: false, late: false, contested: false };
    for looked_at in turning_points(schedule, slot, floor.slot, seals)?.into_iter().rev() {
        let floor = (looked_at == floor.slot).then_some(floor);
        if floor.is_some_and(|floor| floor.closing) {
            break;
        }
        let Some(heard) = hear(schedule, looked_at, floor.is_some(), seals)? else { continue };
        outcome.late |= heard.late;
        if let Some(tip) = heard.longest(floor.map(Header::id)) {
            outcome.contested = heard.witnesses < WITNESSES && heard.disagree();
            outcome.adopted = tip != outcome.parent;
            outcome.parent = tip;
            break;
        }
    }
    Ok(outcome)
}

/// The slots from `lowest` up to `slot` that the walk must look at. Any other is empty if the one above it was passed,
/// since the same seals count for both and none of them armed it. This keeps a walk short after a long outage.
fn turning_points(schedule: &Schedule, slot: Slot, lowest: Slot, seals: &[&Seal]) -> Result<BTreeSet<Slot>, Invalid> {
    let mut points: BTreeSet<Slot> = seals.iter().flat_map(|seal| seal.armed.iter().copied()).collect();
    let bounds = seals.iter().flat_map(|s| [s.covers_from, s.restarted_below, s.late_below, s.signed_off_below]);
    let epoch_ends = schedule.epochs_over(lowest, slot)?.into_iter().map(|epoch| epoch.end_slot);
    points.extend(bounds.chain(epoch_ends).chain([slot]).filter_map(|bound| bound.checked_sub(1)));
    points.extend(seals.iter().flat_map(|seal| seal.all_reports()).map(|report| report.tip.slot));
    points.insert(lowest);
    points.retain(|point| (lowest..slot).contains(point));
    Ok(points)
}

/// What the seals say about a slot that may have run.
struct Heard<'a> {
    witnesses: usize,
    late: bool,
    /// The witnesses' own reports.
    held: Vec<&'a Report>,
    passed_on: Vec<&'a Report>,
}

/// Gathers the reports about `slot`, or gives `None` if a quorum did not arm it.
fn hear<'a>(
    schedule: &Schedule,
    slot: Slot,
    has_floor: bool,
    seals: &[&'a Seal],
) -> Result<Option<Heard<'a>>, Invalid> {
    let (epoch, duty) = (schedule.epoch(slot)?, schedule.duty(slot)?);
    let members = || seals.iter().copied().filter(|seal| epoch.member(seal.signer).is_some());
    let signed_off = members().filter(|seal| slot < seal.signed_off_below).count() >= epoch.quorum();
    let speaking = || members().filter(|seal| slot >= seal.covers_from);
    let late = signed_off || speaking().filter(|seal| slot < seal.late_below).count() >= epoch.quorum();
    let counted: Vec<&Seal> = speaking().filter(|seal| late || slot >= seal.restarted_below).collect();
    if counted.len() < epoch.quorum() && !signed_off {
        return Err(Unresolved::Quorum(slot).into());
    }
    if !has_floor && counted.iter().filter(|seal| !seal.armed.contains(&slot)).count() >= epoch.quorum() {
        return Ok(None);
    }
    let witnesses: Vec<&Seal> = counted.iter().copied().filter(|seal| duty.witnesses.contains(&seal.signer)).collect();
    let not_restarted = witnesses.iter().filter(|seal| slot >= seal.restarted_below).count();
    let prompt = not_restarted >= RECEIPTS;
    if !(prompt || signed_off || (late && (not_restarted >= LATE_WITNESSES || witnesses.len() >= RECEIPTS))) {
        return Err(Unresolved::Witnesses(slot).into());
    }
    let passed_on = members().filter(|_| !prompt).flat_map(|seal| &seal.passed_on);
    Ok(Some(Heard {
        witnesses: witnesses.len(),
        late: !prompt,
        held: witnesses.iter().filter_map(|seal| seal.report(slot)).collect(),
        passed_on: passed_on.filter(|report| report.tip.slot == slot).collect(),
    }))
}

impl Heard<'_> {
    fn holders(&self, header: &Header) -> usize {
        self.held.iter().filter(|report| report.at(header.sequence) == Some(header)).count()
    }

    /// The tip of the longest chain that extends the floor, if the slot has the floor or any report.
    fn longest(&self, floor: Option<FragmentId>) -> Option<FragmentId> {
        // Five seals that hold a fragment are as good as its receipts.
        let held_by_five = |report: &&Report| report.headers().rfind(|h| self.holders(h) >= RECEIPTS).map(Header::id);
        let raised = self.held.iter().filter_map(held_by_five).max();
        let floor = match (floor, raised) {
            (Some(floor), Some(raised)) if raised.position <= floor.position => Some(floor),
            (floor, raised) => raised.or(floor),
        };
        let reports = self.held.iter().chain(&self.passed_on);
        let candidates = reports.filter(|report| floor.is_none_or(|floor| report.extends(&floor)));
        let best = candidates.max_by_key(|r| (r.tip.sequence, self.holders(&r.tip), Reverse(r.tip.hash())));
        best.map(|report| report.tip.id()).or(floor)
    }

    fn disagree(&self) -> bool {
        let differs = |a: &Report, b: &Report| b.at(a.tip.sequence).is_some_and(|header| *header != a.tip.header);
        self.held.iter().any(|a| self.held.iter().any(|b| differs(a, b)))
    }
}
