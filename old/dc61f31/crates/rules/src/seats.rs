//! How many of a slot's witnesses each zone may give.

use std::collections::BTreeMap;

use crate::{Member, WitnessRule, quorum};

/// The most witnesses that each zone may have after one pass through the drawn order.
pub(crate) type Pass<'a> = BTreeMap<&'a str, usize>;

/// The passes that seat a slot's witnesses. `order` has every member of the set, as drawn for that slot.
pub(crate) fn passes<'a>(genesis_version: u32, rule: WitnessRule, order: &[&'a Member]) -> Vec<Pass<'a>> {
    let mut zones = zones(order);
    if genesis_version < 4 {
        // Zones get the same number of seats whatever their size, so the members of a small one sit in every slot.
        return (2..=rule.witnesses).map(|cap| zones.iter().map(|zone| (zone.name, cap)).collect()).collect();
    }
    limit(&mut zones, rule, order.len());
    let due = |zone: &Zone| (rule.witnesses * zone.size / order.len()).min(zone.cap);
    vec![
        zones.iter().map(|zone| (zone.name, due(zone))).collect(),
        zones.iter().map(|zone| (zone.name, zone.cap)).collect(),
    ]
}

struct Zone<'a> {
    name: &'a str,
    size: usize,
    cap: usize,
}

/// In the order of their first members.
fn zones<'a>(order: &[&'a Member]) -> Vec<Zone<'a>> {
    let mut zones: Vec<Zone> = Vec::new();
    for member in order {
        match zones.iter_mut().find(|zone| zone.name == member.zone) {
            Some(zone) => zone.size += 1,
            None => zones.push(Zone { name: &member.zone, size: 1, cap: 0 }),
        }
    }
    zones
}

/// Keeps each zone whose loss leaves a quorum to the seats that a slot can spare, as far as the others can fill the rest.
///
/// They can while no gateway has to sit in more slots than halfway from its even share to all of them. Beyond that, caps
/// rise. One zone keeps its cap in each slot, so whichever is lost, some slots still run.
fn limit(zones: &mut [Zone], rule: WitnessRule, members: usize) {
    // Both count seats in parts of `2 * members`, which makes that halfway share a whole number.
    let offer = |zone: &Zone| zone.size * (members + rule.witnesses);
    let room = |zone: &Zone| zone.cap * 2 * members;
    for zone in &mut *zones {
        zone.cap = if members - zone.size >= quorum(members) { rule.spare() } else { rule.witnesses };
    }
    let is_held_back = |zone: &Zone| zone.cap < rule.witnesses && offer(zone) > room(zone);
    let Some(spared) = zones.iter().position(is_held_back) else { return };
    while zones.iter().map(|zone| offer(zone).min(room(zone))).sum::<usize>() < rule.witnesses * 2 * members {
        let others = zones[spared + 1..].iter_mut().filter(|zone| is_held_back(zone));
        others.min_by_key(|zone| zone.cap).expect("a quorum can fill the seats that one zone leaves").cap += 1;
    }
}
