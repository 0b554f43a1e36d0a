//! Which gateways witness a slot. No zone and no provider gets more seats than the slot can spare, as far as the set allows.
//!
//! [`losses`] has the rule of today's large sets. The caps in this file seat small sets, and the slots of earlier versions.
//! `journal/providers.md` has their figures.

pub(crate) mod losses;

use std::collections::BTreeMap;

use crate::{GatewayId, Member, WitnessRule, Witnesses, quorum};

/// The first version of the rules in which a gateway can name its provider, and small zones keep to their share.
pub const PROVIDER_RULES: u32 = 7;

/// A zone or a provider. `None` stands for the gateways that name no provider, which have no cap.
type Name<'a> = Option<&'a str>;

/// Seats a slot's witnesses in the `order` of its draw, which has every member of the set.
pub(crate) fn fill(version: u32, rule: WitnessRule, order: &[&Member], leader: GatewayId) -> Witnesses {
    let has_losses = version >= losses::LOSS_RULES && rule == WitnessRule::LARGE;
    has_losses.then(|| losses::fill(order, leader)).flatten().unwrap_or_else(|| by_caps(version, rule, order, leader))
}

/// Goes through the members in passes, which each allow more seats. The last allows a provider any number, so it fills them all.
fn by_caps(version: u32, rule: WitnessRule, order: &[&Member], leader: GatewayId) -> Witnesses {
    let (seats, members, has_providers) = (rule.witnesses, order.len(), version >= PROVIDER_RULES);
    let mut zones = Domains::of(order, |member| Some(if has_providers { member.whole_zone() } else { &member.zone }));
    let mut providers = Domains::of(order, |member| member.provider().filter(|_| has_providers));
    // Two zones that each keep to their share, rounded up, have four seats at most if they are 30% of the set.
    zones.limit(rule, |size| if has_providers { (seats * size).div_ceil(members) } else { seats });
    providers.limit(rule, |_| seats);

    let mut witnesses = Witnesses::default();
    let mut pass = |zone_allows: &dyn Fn(&Domain) -> usize, beyond_providers_cap: usize| {
        let mut end = members;
        for (place, member) in order.iter().enumerate() {
            let (zone, provider) = (zones.of_member(place), providers.of_member(place));
            if place >= end || witnesses.len() == seats {
                break;
            } else if member.id == leader || witnesses.contains(&member.id) || zone.seated >= zone_allows(zone) {
                continue;
            } else if provider.seated >= provider.cap + beyond_providers_cap {
                // Otherwise the one gateway that fits both caps would sit in every slot, which would suit a liar.
                end = (members + seats) / 2;
            } else {
                witnesses.push(member.id);
                zone.seated += 1;
                provider.seated += 1;
            }
        }
    };
    if version < 4 {
        // Zones get the same number of seats whatever their size, so the members of a small one sit in every slot.
        (2..=seats).for_each(|cap| pass(&|_| cap, 0));
    } else {
        pass(&|zone| (seats * zone.size / members).min(zone.cap), 0);
        [0, 1, seats].into_iter().for_each(|beyond| pass(&|zone| zone.cap, beyond));
    }
    witnesses
}

/// Gateways that may fail together.
struct Domain {
    /// Whether it has a name, and its loss leaves a quorum.
    is_bearable: bool,
    size: usize,
    cap: usize,
    seated: usize,
}

/// A set, divided into zones or into providers.
struct Domains {
    /// In the order of their first members.
    all: Vec<Domain>,
    /// For each place in the drawn order, that of its member's domain in `all`.
    by_member: Vec<usize>,
}

impl Domains {
    fn of<'a>(order: &[&'a Member], name_of: impl Fn(&'a Member) -> Name<'a>) -> Domains {
        let (mut places, mut all, mut by_member) = (BTreeMap::new(), Vec::new(), Vec::new());
        for name in order.iter().map(|member| name_of(member)) {
            let place = *places.entry(name).or_insert_with(|| {
                all.push(Domain { is_bearable: name.is_some(), size: 0, cap: 0, seated: 0 });
                all.len() - 1
            });
            all[place].size += 1;
            by_member.push(place);
        }
        for domain in &mut all {
            domain.is_bearable &= order.len() - domain.size >= quorum(order.len());
        }
        Domains { all, by_member }
    }

    fn of_member(&mut self, place: usize) -> &mut Domain {
        &mut self.all[self.by_member[place]]
    }

    /// Keeps each domain whose loss leaves a quorum to the seats that a slot can spare, and to the `most` for its size, as far
    /// as the others can fill the rest.
    ///
    /// They can while no gateway has to sit in more slots than halfway from its even share to all of them. Beyond that, caps
    /// rise. One domain keeps its cap in each slot, so whichever is lost, some slots still run.
    fn limit(&mut self, rule: WitnessRule, most: impl Fn(usize) -> usize) {
        let (domains, members) = (&mut self.all, self.by_member.len());
        // Both count seats in parts of `2 * members`, which makes that halfway share a whole number.
        let offer = |domain: &Domain| domain.size * (members + rule.witnesses);
        let room = |domain: &Domain| domain.cap * 2 * members;
        for domain in &mut *domains {
            domain.cap = if domain.is_bearable { rule.spare().min(most(domain.size)) } else { rule.witnesses };
        }
        let is_held_back = |domain: &Domain| domain.cap < rule.witnesses && offer(domain) > room(domain);
        let Some(spared) = domains.iter().position(is_held_back) else { return };
        let supply = |domain: &Domain| offer(domain).min(room(domain));
        while domains.iter().map(supply).sum::<usize>() < rule.witnesses * 2 * members {
            let others = domains[spared + 1..].iter_mut().filter(|domain| is_held_back(domain));
            others.min_by_key(|domain| domain.cap).expect("a quorum can fill the seats that one leaves").cap += 1;
        }
    }
}

#[cfg(test)]
mod tests;
