//! When a gateway's change of provider reaches the schedule.
//!
//! It moves seats between gateways, and could give so many to dead ones that no slot runs. Nothing would settle, so the dead
//! would never be dropped. So it waits for a trial draw, as a newcomer does.

use std::{borrow::Cow, collections::BTreeSet};

use tidewater_rules::{Epoch, Member, PROVIDER_RULES, Slot};

use crate::{
    registry::Registry,
    trial::{RUNNABLE_SHARE, Trial},
};

/// `member` with the provider that it has in the `last` epoch, if it has named another since.
pub(crate) fn before_change(rules: u32, last: &Epoch, member: &Member) -> Option<Member> {
    let published = last.member(member.id)?.provider();
    (rules >= PROVIDER_RULES && published != member.provider()).then(|| member.with_provider(published))
}

/// The registry without the changes that the `last` epoch lacks. The next set is chosen by that, since they may have to wait.
pub(crate) fn unchanged<'a>(rules: u32, registry: &'a Registry, last: &Epoch) -> Cow<'a, Registry> {
    let mut unchanged = Cow::Borrowed(registry);
    for member in registry.gateways.values().filter_map(|gateway| before_change(rules, last, &gateway.member)) {
        unchanged.to_mut().gateways.entry(member.id).and_modify(|gateway| gateway.member = member);
    }
    unchanged
}

/// The `members` of the epoch after `last`. A change of provider is among them only if the gateways that have signed since it
/// was asked for can run enough slots with it.
pub(crate) fn as_tried(rules: u32, registry: &Registry, last: &Epoch, members: Vec<Member>) -> Vec<Member> {
    let Registry { gateways, doubt, .. } = registry;
    let changed = members.iter().filter(|member| before_change(rules, last, member).is_some());
    let dates = BTreeSet::from_iter(changed.filter_map(|member| doubt.asked_at(member.id)));
    let with_changes_through = |date: Option<Slot>| {
        let waits = |member: &Member| doubt.asked_at(member.id).is_none_or(|asked| Some(asked) > date);
        let published = |now: &Member| before_change(rules, last, now).filter(|_| waits(now)).unwrap_or(now.clone());
        Vec::from_iter(members.iter().map(published))
    };
    let runs_often = |date: &Slot| {
        let trial = Trial::of(rules, with_changes_through(Some(*date)));
        let is_up = |id| gateways[&id].is_live() && doubt.has_signed_after(id, *date);
        RUNNABLE_SHARE * trial.runs(is_up) >= trial.slots()
    };
    // Failing all of them it tries the oldest, or a gateway that kept changing its mind would hold up the rest.
    with_changes_through([dates.last(), dates.first()].into_iter().flatten().copied().find(runs_often))
}
