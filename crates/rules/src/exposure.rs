//! Which zones and providers a set of gateways could not bear to lose at once.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Draw, Duty, Epoch, GatewayId, Genesis, Member, Slot, WitnessRule, seats::losses::is_small};

/// The set is judged by a draw of this many slots, in which the largest leads twice.
const SLOTS: u64 = 512;

type Ids = BTreeSet<GatewayId>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureDomain {
    Provider(String),
    Zone(String),
    /// Two zones with up to 30% of the set.
    Zones(String, String),
}

/// What the sudden loss of a domain's gateways does to the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    NoQuorum,
    /// No slot is left with its leader and enough witnesses.
    NoSlotRuns,
    /// In this share of the slots, rounded up, a takeover would lack the seals of enough witnesses.
    Waits {
        percent: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exposure {
    pub domain: FailureDomain,
    pub gateways: usize,
    pub damage: Damage,
}

impl Exposure {
    /// The domains of `epoch`'s set whose loss could cost more than a takeover.
    pub fn of(genesis: &Genesis, epoch: &Epoch) -> Vec<Exposure> {
        let draw = Draw::new(genesis, Epoch { first_slot: Slot(0), end_slot: Slot(SLOTS), ..epoch.clone() });
        let duties = Vec::from_iter((0..SLOTS).map(|slot| *draw.duty(Slot(slot))));
        let mut domains = BTreeMap::<_, Ids>::new();
        for member in &epoch.members {
            domains_of(member).for_each(|domain| _ = domains.entry(domain).or_default().insert(member.id));
        }
        // Seven witnesses leave no room to keep two zones apart, and nothing is promised for those.
        let pairs = if duties[0].rule == WitnessRule::LARGE { small_pairs(epoch, &domains) } else { Vec::new() };
        let judge = |(domain, lost): (FailureDomain, Ids)| {
            Some(Exposure { domain, gateways: lost.len(), damage: damage(epoch, &duties, &lost)? })
        };
        domains.into_iter().chain(pairs).filter_map(judge).collect()
    }
}

fn small_pairs(epoch: &Epoch, domains: &BTreeMap<FailureDomain, Ids>) -> Vec<(FailureDomain, Ids)> {
    let mut pairs = Vec::new();
    for (one, other) in domains.iter().flat_map(|one| domains.iter().map(move |other| (one, other))) {
        if let ((FailureDomain::Zone(first), some), (FailureDomain::Zone(second), more)) = (one, other)
            && first < second
            && is_small(some.len() + more.len(), epoch.members.len())
        {
            pairs.push((FailureDomain::Zones(first.clone(), second.clone()), some | more));
        }
    }
    pairs
}

fn domains_of(member: &Member) -> impl Iterator<Item = FailureDomain> {
    let provider = member.provider().map(|name| FailureDomain::Provider(name.into()));
    provider.into_iter().chain([FailureDomain::Zone(member.whole_zone().into())])
}

fn damage(epoch: &Epoch, duties: &[Duty], lost: &Ids) -> Option<Damage> {
    let left = |duty: &Duty| duty.witnesses.iter().filter(|id| !lost.contains(id)).count();
    let waits = duties.iter().filter(|duty| left(duty) < duty.rule.seals).count();
    if epoch.members.len() - lost.len() < epoch.quorum() {
        Some(Damage::NoQuorum)
    } else if duties.iter().all(|duty| lost.contains(&duty.leader) || left(duty) < duty.rule.receipts) {
        Some(Damage::NoSlotRuns)
    } else {
        (waits > 0).then_some(Damage::Waits { percent: (100 * waits).div_ceil(duties.len()) })
    }
}
