//! The zones under which gateways are published while a chain has version 1 to 3 of the rules.
//!
//! Their draw gives every zone the same number of seats. With uneven zones, the loss of one of them, or of the few gateways
//! that sit everywhere, can then leave no slot that runs. Until the chain adopts other rules, a large zone that is published in
//! parts gets seats for each.
//!
//! Those seats make its own loss worse, so only a zone without which there is no quorum anyway is split. Its members then
//! come no later in any slot's draw than they did, and so no other zone gains a seat, whatever the seed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tidewater_rules::{GatewayId, Member, quorum};

use crate::trial::Trial;

/// Zones stay whole while one slot in this many runs after any loss that the set should bear.
const RUNNABLE_SHARE: usize = 8;

type Ids = BTreeSet<GatewayId>;

/// `members`, with their zones in parts where the draw needs that.
pub(crate) fn balanced(rules: u32, members: Vec<Member>) -> Vec<Member> {
    if rules >= 4 {
        return members;
    }
    // Version 1 seats zones as version 2 does, but repeats too few duties to judge by.
    let rules = rules.max(2);
    let mut zones = BTreeMap::<&str, Ids>::new();
    members.iter().for_each(|member| _ = zones.entry(&member.zone).or_default().insert(member.id));
    let is_bearable = |lost: &Ids| members.len() - lost.len() >= quorum(members.len());
    if zones.values().all(is_bearable) {
        return members;
    }
    let bears_losses = |published: &Vec<Member>| {
        let trial = Trial::of(rules, published.clone());
        let busiest = busiest(&trial, &members);
        let mut losses = zones.values().chain([&busiest]).filter(|lost| is_bearable(lost));
        losses.all(|lost| RUNNABLE_SHARE * trial.runs(|id| !lost.contains(&id)) >= trial.slots())
    };
    let in_parts_of = |size: usize| {
        let place = |member: &Member| {
            let ids = &zones[&*member.zone];
            let parts = if is_bearable(ids) { 1 } else { ids.len().div_ceil(size) };
            if parts > 1 { member.in_zone_part(1 + ids.range(..member.id).count() % parts) } else { member.clone() }
        };
        Vec::from_iter(members.iter().map(place))
    };
    // The fewest parts that will do. Parts of one leave the other zones as few seats as any split can.
    let largest = zones.values().map(Ids::len).max().unwrap_or(1);
    (1..=4).map(|parts| in_parts_of(largest.div_ceil(parts))).find(bears_losses).unwrap_or_else(|| in_parts_of(1))
}

/// Those with most duties, one more than a slot can spare.
fn busiest(trial: &Trial, members: &[Member]) -> Ids {
    let mut ids = Vec::from_iter(members.iter().map(|member| member.id));
    ids.sort_by_cached_key(|id| Reverse(trial.duties_of(*id)));
    ids.into_iter().take(trial.rule().spare() + 1).collect()
}
