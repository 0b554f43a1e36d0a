//! Who must have sealed, in sets of every size and across a change of the set.
//!
//! An honest leader saved one fragment, and as few of the sealers own up to it as the faults allow.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tidewater_rules::{
    GatewayId, LATEST_RULES, MAX_GATEWAYS, MIN_GATEWAYS, Seal, SignedHeader, Slot, Verify, walk::walk,
};

use crate::{COPIES, Cluster, LIARS, VERSIONS, child, reports};

impl Cluster {
    /// The seals for `slot` of gateways that armed every slot before it. Of the witnesses among them, those report
    /// `fragment` that must if it is saved, or if five honest witnesses hold it, whichever takes fewer.
    fn least_telling(&self, slot: Slot, sealers: &[GatewayId], fragment: SignedHeader) -> Vec<Seal> {
        let duty = self.schedule.duty(fragment.slot).unwrap();
        let unheard = duty.witnesses.iter().filter(|id| !sealers.contains(id)).count();
        let honest_holders = (duty.rule.receipts - LIARS).min(COPIES);
        let telling = sealers.iter().filter(|id| duty.witnesses.contains(id));
        let telling: Vec<_> = telling.take(honest_holders.saturating_sub(unheard)).collect();
        let seal = |signer: &GatewayId| Seal {
            armed: Slot(1).until(slot).collect(),
            reports: if telling.contains(&signer) { reports(&[fragment]) } else { Vec::new() },
            ..Seal::blank(slot, *signer, self.genesis())
        };
        sealers.iter().map(seal).collect()
    }

    /// Whether these gateways are a quorum for `slot`, with enough of its witnesses.
    fn speak_for(&self, slot: Slot, sealers: &[GatewayId]) -> bool {
        let (epoch, duty) = (self.schedule.epoch(slot).unwrap(), self.schedule.duty(slot).unwrap());
        sealers.iter().filter(|id| epoch.member(**id).is_some()).count() >= epoch.quorum()
            && sealers.iter().filter(|id| duty.witnesses.contains(id)).count() >= duty.rule.seals
    }

    fn parent(&self, slot: Slot, seals: &[Seal]) -> Option<tidewater_rules::FragmentId> {
        let seals: Vec<&Seal> = seals.iter().collect();
        walk(&self.schedule, slot, &self.genesis().header, &seals).ok().map(|outcome| outcome.parent)
    }

    /// For each number of slot 1's witnesses: the sets of sealers with that many that are one short of a quorum, a bare
    /// quorum, and as large as can be.
    fn sealers_at_the_thresholds(&self) -> Vec<Vec<GatewayId>> {
        let (witnesses, others) = self.order.split_at(self.duty.witnesses.len());
        let quorum = self.schedule.epoch(Slot(1)).unwrap().quorum();
        let with = |heard: usize| {
            let rest = [quorum - 1, quorum, usize::MAX].map(|all| all.saturating_sub(heard).min(others.len()));
            rest.map(|rest| [&witnesses[..heard], &others[..rest]].concat())
        };
        (0..=witnesses.len()).flat_map(with).collect()
    }
}

#[test]
fn in_a_set_of_any_size_a_quorum_with_enough_witnesses_finds_what_was_saved_and_no_fewer_take_over() {
    let sizes = VERSIONS.into_iter().flat_map(|version| (MIN_GATEWAYS..=MAX_GATEWAYS).map(move |size| (version, size)));
    sizes.par_bridge().for_each(|(version, size)| {
        let cluster = Cluster::new(version, size);
        let saved = child(&cluster.genesis().header, Slot(1), 0);
        let receipts = cluster.duty.rule.receipts;
        assert!(cluster.certificate(saved, receipts).verify(&cluster.schedule).is_ok());
        assert!(cluster.certificate(saved, receipts - 1).verify(&cluster.schedule).is_err());
        assert!(2 * receipts > cluster.duty.witnesses.len() + LIARS, "two branches can be saved among {size}");
        for sealers in cluster.sealers_at_the_thresholds() {
            let expected = cluster.speak_for(Slot(1), &sealers).then_some(saved.id());
            let parent = cluster.parent(Slot(2), &cluster.least_telling(Slot(2), &sealers, saved));
            assert_eq!(parent, expected, "version {version}, {size} gateways, seals of {sealers:?}");
        }
    });
}

/// Openings that earlier versions stored are judged by the rule of their day. Liars must not be able to invoke that.
#[test]
fn no_mark_on_the_liars_seals_gets_an_opening_accepted_that_drops_what_was_saved() {
    let cases = VERSIONS.into_iter().flat_map(|version| [8, 11, 22].map(|size| (version, size)));
    let clusters = cases.flat_map(|(version, size)| {
        [None, Some(LATEST_RULES)].map(|rules| Cluster::adopting(version, size, 0..size, rules))
    });
    for cluster in clusters {
        let (genesis, saved) = (cluster.genesis().header, child(&cluster.genesis().header, Slot(1), 0));
        for (sealers, restarted_below) in cluster.sealers_at_the_thresholds().iter().flat_map(|s| [(s, 0), (s, 2)]) {
            let mut seals = cluster.least_telling(Slot(2), sealers, saved);
            seals.iter_mut().for_each(|seal| seal.restarted_below = Slot(restarted_below));
            for liar in seals.iter_mut().filter(|seal| seal.reports.is_empty()).take(LIARS) {
                *liar = Seal {
                    late_below: Slot(2),
                    signed_off_below: Slot(2),
                    ..Seal::blank(Slot(2), liar.signer, cluster.genesis())
                };
            }
            assert!(!cluster.accepts(Slot(2), seals.clone(), &genesis), "{seals:?}");
            assert_eq!(
                cluster.accepts(Slot(2), seals.clone(), &saved),
                cluster.speak_for(Slot(1), sealers),
                "{seals:?}"
            );
        }
    }
}

/// Every set of sealers, but for the order among gateways whose duties in slots 1 and 2 are the same.
fn each_set_of_sealers(cluster: &Cluster) -> Vec<Vec<GatewayId>> {
    let mut alike: BTreeMap<_, Vec<GatewayId>> = BTreeMap::new();
    for id in (0..).take_while(|id| cluster.schedule.member(*id).is_some()) {
        let part = |slot| {
            let is_member = cluster.schedule.epoch(slot).unwrap().member(id).is_some();
            (is_member, cluster.schedule.duty(slot).unwrap().witnesses.contains(&id))
        };
        alike.entry([Slot(1), Slot(2)].map(part)).or_default().push(id);
    }
    alike.values().fold(vec![Vec::new()], |sets, ids| {
        let with_some = |set: &Vec<GatewayId>| Vec::from_iter((0..=ids.len()).map(|n| [set, &ids[..n]].concat()));
        sets.iter().flat_map(with_some).collect()
    })
}

#[test]
fn across_a_change_of_size_each_slot_is_judged_by_its_own_numbers() {
    let changes = [(10, 0..11), (11, 0..10), (11, 1..11), (10, 1..12), (8, 0..20), (20, 0..10), (20, 6..26)];
    changes.into_par_iter().for_each(|(size, later)| {
        each_slot_is_judged_by_its_own_numbers(&Cluster::changing(3, size, later.clone()), size, later);
    });
}

/// Under versions 1 and 2 a slot has seven witnesses in any set, and the next has ten.
#[test]
fn across_a_change_of_rules_each_slot_is_judged_by_its_own_numbers() {
    let changes = [(8, 0..8), (11, 0..11), (12, 0..12), (20, 0..20), (20, 0..10), (16, 3..16), (10, 0..11)];
    let cases = Vec::from_iter((1..LATEST_RULES).flat_map(|version| changes.clone().map(|change| (version, change))));
    cases.into_par_iter().for_each(|(version, (size, later))| {
        let cluster = Cluster::adopting(version, size, later.clone(), Some(LATEST_RULES));
        let witnesses = [Slot(1), Slot(2)].map(|slot| cluster.schedule.duty(slot).unwrap().witnesses.len());
        assert_eq!(witnesses, [version >= 3 && size > 10, later.len() > 10].map(|large| if large { 10 } else { 7 }));
        each_slot_is_judged_by_its_own_numbers(&cluster, size, later);
    });
}

fn each_slot_is_judged_by_its_own_numbers(cluster: &Cluster, size: usize, later: std::ops::Range<usize>) {
    let first = child(&cluster.genesis().header, Slot(1), 0);
    let second = child(&first, Slot(2), 0);
    for sealers in each_set_of_sealers(cluster) {
        let case = format_args!("from {size} gateways to {later:?}, seals of {sealers:?}");
        let [speak_for_first, speak_for_second] = [Slot(1), Slot(2)].map(|slot| cluster.speak_for(slot, &sealers));
        let parent = |slot, saved| cluster.parent(slot, &cluster.least_telling(slot, &sealers, saved));
        assert_eq!(parent(Slot(2), first), speak_for_first.then_some(first.id()), "at the boundary: {case}");
        assert_eq!(parent(Slot(3), second), speak_for_second.then_some(second.id()), "after it: {case}");
        let expected = (speak_for_first && speak_for_second).then_some(first.id());
        assert_eq!(parent(Slot(3), first), expected, "past a slot that was armed and never ran: {case}");
    }
}
