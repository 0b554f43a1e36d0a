//! The zones under which a chain of genesis 1 to 3 publishes its gateways.
//!
//! Its draw gives every zone the same number of seats. With uneven zones, the loss of one of them, or of the few gateways
//! that sit everywhere, can then leave no slot that runs. The draw cannot change, but a large zone that is published in
//! parts gets seats for each.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tidewater_rules::{GatewayId, Genesis, Member, quorum};

use crate::trial::Trial;

/// Zones stay whole while one slot in this many runs after any loss that the set should bear.
const RUNNABLE_SHARE: usize = 8;

type Ids = BTreeSet<GatewayId>;

/// `members`, with their zones in parts where the draw needs that.
pub(crate) fn balanced(genesis: &Genesis, members: Vec<Member>) -> Vec<Member> {
    if genesis.version >= 4 {
        return members;
    }
    // Version 1 seats zones as version 2 does, but repeats too few duties to judge by.
    let genesis = &Genesis { version: genesis.version.max(2), ..genesis.clone() };
    let mut zones = BTreeMap::<&str, Ids>::new();
    members.iter().for_each(|member| _ = zones.entry(&member.zone).or_default().insert(member.id));
    let is_bearable = |lost: &Ids| members.len() - lost.len() >= quorum(members.len());
    let worst_runs = |trial: &Trial| {
        let busiest = busiest(trial, &members);
        let losses = zones.values().chain([&busiest]).filter(|lost| is_bearable(lost));
        losses.map(|lost| trial.runs(|id| !lost.contains(&id))).min().unwrap_or(trial.slots())
    };
    let whole = Trial::of(genesis, members.clone());
    if RUNNABLE_SHARE * worst_runs(&whole) >= whole.slots() {
        return members;
    }
    // A zone that stays whole keeps to its few seats. With parts of one, the draw ignores zones, and any quorum has slots to run.
    let largest = zones.values().map(Ids::len).max().unwrap_or(1);
    let sizes = [largest.div_ceil(2), largest.div_ceil(3), largest.div_ceil(4), 1];
    let in_parts = |(size, all): (usize, bool)| {
        let place = |member: &Member| {
            let ids = &zones[&*member.zone];
            let parts = if all || !is_bearable(ids) { ids.len().div_ceil(size) } else { 1 };
            if parts > 1 { member.in_zone_part(1 + ids.range(..member.id).count() % parts) } else { member.clone() }
        };
        Vec::from_iter(members.iter().map(place))
    };
    let splits = [false, true].into_iter().flat_map(|all| sizes.map(|size| (size, all))).map(in_parts);
    splits.min_by_key(|split| Reverse(worst_runs(&Trial::of(genesis, split.clone())))).expect("there are splits")
}

/// Those with most duties, one more than a slot can spare.
fn busiest(trial: &Trial, members: &[Member]) -> Ids {
    let mut ids = Vec::from_iter(members.iter().map(|member| member.id));
    ids.sort_by_cached_key(|id| Reverse(trial.duties_of(*id)));
    ids.into_iter().take(trial.rule().spare() + 1).collect()
}
