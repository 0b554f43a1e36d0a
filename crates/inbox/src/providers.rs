//! When a gateway's change of provider reaches the schedule.
//!
//! It moves seats between gateways, and could give so many to dead ones that no slot runs. Nothing would settle, so the dead
//! would never be dropped. So it waits for a trial draw, as a newcomer does.

use std::borrow::Cow;

use tidewater_rules::{Epoch, Member, PROVIDER_RULES};

use crate::{
    registry::Registry,
    trial::{RUNNABLE_SHARE, Trial},
};

/// `member` with the provider that it has in the `last` epoch, if it has named another since.
fn before_change(rules: u32, last: &Epoch, member: &Member) -> Option<Member> {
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

/// The `members` of the epoch after `last`. They keep the providers that they have there, unless the live ones can do with the new.
pub(crate) fn as_tried(rules: u32, registry: &Registry, last: &Epoch, members: Vec<Member>) -> Vec<Member> {
    let before =
        Vec::from_iter(members.iter().map(|now| before_change(rules, last, now).unwrap_or_else(|| now.clone())));
    let runs_often = || {
        let is_up = |id| registry.gateways[&id].is_live() && !registry.doubt.covers(id);
        let trial = Trial::of(rules, members.clone());
        RUNNABLE_SHARE * trial.runs(is_up) >= trial.slots()
    };
    if before == members || runs_often() { members } else { before }
}
