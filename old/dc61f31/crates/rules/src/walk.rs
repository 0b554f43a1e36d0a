//! The takeover rule: which fragment a set of seals obliges a new leader to build on.
//!
//! The walk goes down from the slot being opened to the highest fragment known to be saved, the *floor*. A slot that a
//! quorum did not arm is empty. In any other, enough witnesses must have sealed that an honest one holds whatever was
//! saved, and the longest chain that they report is the parent.

mod late;

use std::{cmp::Reverse, collections::BTreeSet};

use crate::{
    Bench, EVIDENCE_RULES, Epoch, FragmentId, Header, Invalid, Report, Schedule, Seal, Slot, WitnessRule, bench,
};

/// What a takeover is still waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unresolved {
    #[error("seals from a quorum of gateways, for slot {0}")]
    Quorum(Slot),
    #[error("seals from more witnesses of slot {0}")]
    Witnesses(Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub parent: FragmentId,
    /// The parent lies above the floor, so it is not known to be saved.
    pub adopted: bool,
    /// Only a sign-off let it past some slot.
    pub signed_off: bool,
    /// The reports of the parent's slot disagree, and not all of its witnesses have been heard.
    pub contested: bool,
    /// The lowest slot that it got past only since witnesses were benched.
    pub short_handed: Option<Slot>,
}

/// Which seals count. See [`late`] for the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Counting {
    Current,
    WithLateSeals,
    /// Like the first, with all that the leader passes on, whatever the rules of its slot.
    PassingOn,
}

/// The parent of the opening of `slot`. The seals are verified and have distinct signers; `floor` is a
/// saved fragment below `slot`, which counts beside the seals' own floors.
pub fn walk(schedule: &Schedule, slot: Slot, floor: &Header, seals: &[&Seal]) -> Result<Outcome, Invalid> {
    Counting::Current.walk(schedule, slot, floor, seals)
}

/// What [`walk`] would give if the leader of `slot` [could pass on](leader_passes_on) any tail. No opening is judged by this.
pub fn walk_passing_on(schedule: &Schedule, slot: Slot, floor: &Header, seals: &[&Seal]) -> Result<Outcome, Invalid> {
    Counting::PassingOn.walk(schedule, slot, floor, seals)
}

/// The first version of the rules under which a sign-off can keep a tail with no witness's record of it.
const PASSING_ON_RULES: u32 = 5;

/// Whether a sign-off of `slot` keeps what the next leader passes on, and what a witness on a copied folder reports.
pub fn passes_tails_on(schedule: &Schedule, slot: Slot) -> Result<bool, Invalid> {
    Ok(schedule.rules(slot)? >= PASSING_ON_RULES)
}

/// Whether the leader of `opened` can pass on a tail of `slot`. So a chain that is stuck under older rules can adopt new ones, and keep its tail.
pub fn leader_passes_on(schedule: &Schedule, slot: Slot, opened: Slot) -> Result<bool, Invalid> {
    Ok(passes_tails_on(schedule, slot)? || schedule.rules(opened)? >= EVIDENCE_RULES)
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

/// The seals that count for one slot.
pub(crate) struct Counted<'a> {
    pub seals: Vec<&'a Seal>,
    pub signed_off: bool,
    /// A quorum of them did not arm it.
    pub unarmed: bool,
}

impl Counting {
    pub(crate) fn walk(
        self,
        schedule: &Schedule,
        slot: Slot,
        floor: &Header,
        seals: &[&Seal],
    ) -> Result<Outcome, Invalid> {
        let floors = seals.iter().map(|seal| &seal.floor.header.header);
        let floor = floors.fold(floor, |best, other| if other.position() > best.position() { other } else { best });
        let mut outcome =
            Outcome { parent: floor.id(), adopted: false, signed_off: false, contested: false, short_handed: None };
        for looked_at in turning_points(schedule, slot, floor.slot, seals)?.into_iter().rev() {
            let floor = (looked_at == floor.slot).then_some(floor);
            if floor.is_some_and(|floor| floor.closing) {
                break;
            }
            let Some(heard) = self.hear(schedule, slot, looked_at, floor.is_some(), seals)? else { continue };
            outcome.signed_off |= heard.signed_off;
            if !heard.signed_off && heard.witnesses.len() < heard.rule.seals {
                outcome.short_handed = Some(looked_at);
            }
            if let Some(tip) = heard.longest(floor.map(Header::id)) {
                outcome.contested = heard.witnesses.len() < heard.rule.witnesses && heard.disagree();
                outcome.adopted = tip != outcome.parent;
                outcome.parent = tip;
                break;
            }
        }
        Ok(outcome)
    }

    pub(crate) fn count<'a>(self, epoch: &Epoch, slot: Slot, seals: &[&'a Seal]) -> Counted<'a> {
        // A seal promises nothing about its own slot or a later one.
        let members = || seals.iter().copied().filter(|seal| slot < seal.slot && epoch.member(seal.signer).is_some());
        let mut counted = Counted {
            seals: members().filter(|seal| slot >= seal.covers_from).collect(),
            signed_off: members().filter(|seal| slot < seal.signed_off_below).count() >= epoch.quorum(),
            unarmed: false,
        };
        if self == Counting::WithLateSeals {
            late::narrow(epoch, slot, &mut counted);
        }
        counted.unarmed = counted.seals.iter().filter(|seal| !seal.armed.contains(&slot)).count() >= epoch.quorum();
        counted
    }

    /// Gathers the witnesses' seals for `slot`, or gives `None` if a quorum did not arm it.
    fn hear<'a>(
        self,
        schedule: &Schedule,
        opened: Slot,
        slot: Slot,
        has_floor: bool,
        seals: &[&'a Seal],
    ) -> Result<Option<Heard<'a>>, Invalid> {
        let (epoch, duty) = (schedule.epoch(slot)?, schedule.duty(slot)?);
        let counted = self.count(epoch, slot, seals);
        let has_quorum = counted.seals.len() >= epoch.quorum();
        if !has_quorum && !counted.signed_off {
            return Err(Unresolved::Quorum(slot).into());
        }
        if !has_floor && counted.unarmed {
            return Ok(None);
        }
        let witnesses = counted.seals.iter().copied().filter(|seal| duty.witnesses.contains(&seal.signer)).collect();
        let mut heard = Heard { slot, rule: duty.rule, witnesses, passed_on: Vec::new(), signed_off: false };
        // A benched witness holds nothing, whether or not it can say so.
        let benched = Bench::witnesses(bench::by_seals(schedule, slot, &counted.seals)?, duty);
        let benched = benched.filter(|id| heard.witnesses.iter().all(|seal| seal.signer != *id)).count();
        let mut has_witnesses = benched + heard.witnesses.len() >= duty.rule.seals;
        if self == Counting::WithLateSeals {
            has_witnesses |= late::widen(epoch, duty, &counted, seals, &mut heard);
        }
        if !has_witnesses && !counted.signed_off {
            return Err(Unresolved::Witnesses(slot).into());
        }
        heard.signed_off = !(has_quorum && has_witnesses);
        if counted.signed_off && passes_tails_on(schedule, slot)? {
            let uncounted =
                seals.iter().filter(|seal| duty.witnesses.contains(&seal.signer) && slot < seal.covers_from);
            heard.passed_on.extend(uncounted.filter_map(|seal| seal.report(slot)));
        }
        if heard.signed_off && (self == Counting::PassingOn || leader_passes_on(schedule, slot, opened)?) {
            let leads = |seal: &Seal| schedule.duty(seal.slot).is_ok_and(|next| next.leader == seal.signer);
            let passed_on = seals.iter().filter(|seal| leads(seal)).flat_map(|seal| &seal.passed_on);
            heard.passed_on.extend(passed_on.filter(|report| report.tip.slot == slot));
        }
        Ok(Some(heard))
    }
}

/// What the seals say about a slot that may have run.
struct Heard<'a> {
    slot: Slot,
    rule: WitnessRule,
    witnesses: Vec<&'a Seal>,
    /// Chains that may be adopted, though no seal that counts vouches for them.
    passed_on: Vec<&'a Report>,
    signed_off: bool,
}

impl Heard<'_> {
    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.witnesses.iter().filter_map(|seal| seal.report(self.slot))
    }

    fn holders(&self, header: &Header) -> usize {
        self.reports().filter(|report| report.at(header.sequence) == Some(header)).count()
    }

    /// The tip of the longest chain that extends the floor, if the slot has the floor or any report.
    fn longest(&self, floor: Option<FragmentId>) -> Option<FragmentId> {
        // So many holders leave too few honest witnesses for a rival to have been saved.
        let has_no_saved_rival = |header: &&Header| self.holders(header) >= self.rule.seals;
        let raised = self.reports().filter_map(|report| report.headers().rfind(has_no_saved_rival));
        let floor = match (floor, raised.map(Header::id).max()) {
            (Some(floor), Some(raised)) if raised.position <= floor.position => Some(floor),
            (floor, raised) => raised.or(floor),
        };
        let reports = self.reports().chain(self.passed_on.iter().copied());
        let candidates = reports.filter(|report| floor.is_none_or(|floor| report.extends(&floor)));
        let best = candidates.max_by_key(|r| (r.tip.sequence, self.holders(&r.tip), Reverse(r.tip.hash())));
        best.map(|report| report.tip.id()).or(floor)
    }

    fn disagree(&self) -> bool {
        let differs = |a: &Report, b: &Report| b.at(a.tip.sequence).is_some_and(|header| *header != a.tip.header);
        self.reports().any(|a| self.reports().any(|b| differs(a, b)))
    }
}
