//! Takeovers after a sign-off, and seals that were given for other slots.

use tidewater_rules::{FragmentId, GatewayId, LATEST_RULES, Seal, SignedHeader, Slot, walk::walk};

use crate::{Cluster, LIARS, child, reports};

impl Cluster {
    fn quorum(&self) -> usize {
        self.schedule.epoch(Slot(1)).unwrap().quorum()
    }

    /// The gateways that are no witnesses of slot 1 come first.
    fn bystanders_first(&self) -> impl Iterator<Item = GatewayId> {
        self.order.iter().rev().copied()
    }

    fn walk_to(&self, slot: Slot, seals: &[Seal]) -> Option<FragmentId> {
        walk(&self.schedule, slot, &self.genesis().header, &Vec::from_iter(seals)).ok().map(|outcome| outcome.parent)
    }

    /// Three fragments of slot 1 in a row, and a rival of the second and third.
    fn forked(&self) -> [Vec<SignedHeader>; 2] {
        let first = child(&self.genesis().header, Slot(1), 0);
        [0, 1].map(|branch| {
            let second = child(&first, Slot(1), branch);
            vec![first, second, child(&second, Slot(1), branch)]
        })
    }
}

/// Slot 2 has saved a fragment, and none of these seals can know of it.
#[test]
fn the_seals_that_opened_a_slot_do_not_show_it_to_be_empty() {
    for version in 1..=LATEST_RULES {
        let cluster = Cluster::new(version, 22);
        for signed_off_below in [Slot(0), Slot(3)] {
            let seals = Vec::from_iter(cluster.order.iter().map(|id| Seal { signed_off_below, ..cluster.seal(*id) }));
            assert!(cluster.walk_to(Slot(2), &seals).is_some());
            assert_eq!(cluster.walk_to(Slot(3), &seals), None);
            assert!(!cluster.accepts(Slot(3), seals, &cluster.genesis().header));
        }
    }
}

/// Honest gateways name a sign-off only with its floor. The leader picks the sealers, and two of them say anything.
#[test]
fn every_opening_that_uses_a_sign_off_keeps_its_floor() {
    for (version, size) in (1..=LATEST_RULES).flat_map(|version| [8, 11, 22].map(|size| (version, size))) {
        let cluster = Cluster::new(version, size);
        let [kept, rival] = cluster.forked();
        let floor = cluster.saved(kept[1]);
        let lies = [&[][..], &kept[..1], &kept, &rival[..2], &rival];
        for (signers, liars_are_witnesses, lie) in
            (0..=size - LIARS).flat_map(|n| [false, true].into_iter().flat_map(move |is| lies.map(|lie| (n, is, lie))))
        {
            let mut ids = Vec::from_iter(cluster.bystanders_first());
            let liars =
                Vec::from_iter(if liars_are_witnesses { ids.drain(size - LIARS..) } else { ids.drain(..LIARS) });
            let signed_off = |id| Seal { signed_off_below: Slot(2), covers_from: Slot(2), ..cluster.seal(id) };
            let honest = ids[..signers].iter().map(|id| Seal { floor: floor.clone(), ..signed_off(*id) });
            let lying = liars.iter().map(|id| Seal { reports: reports(lie), covers_from: Slot(0), ..signed_off(*id) });
            let seals = Vec::from_iter(honest.chain(lying).map(|seal| cluster.checked(seal)));
            let is_enough = signers + LIARS >= cluster.quorum();
            assert_eq!(
                kept[1..].iter().any(|tip| cluster.accepts(Slot(2), seals.clone(), tip)),
                is_enough,
                "{seals:?}"
            );
            let dropping = [&cluster.genesis().header, &kept[0], &rival[1], &rival[2]];
            assert!(!dropping.iter().any(|parent| cluster.accepts(Slot(2), seals.clone(), parent)), "{seals:?}");
        }
    }
}

/// A witness on a copied folder cannot say that it signed nothing more, but what it holds may have been saved.
#[test]
fn one_witnesss_seal_keeps_its_tail_and_under_the_latest_rules_it_needs_no_record() {
    for (version, has_record) in (1..=LATEST_RULES).flat_map(|version| [(version, true), (version, false)]) {
        let cluster = Cluster::new(version, 22);
        let [tail, _] = cluster.forked();
        let signed_off = |id| Seal { signed_off_below: Slot(2), ..cluster.seal(id) };
        let mut seals = Vec::from_iter(cluster.bystanders_first().take(cluster.quorum()).map(signed_off));
        let covers_from = Slot(if has_record { 0 } else { 2 });
        seals.push(cluster.checked(Seal { covers_from, reports: reports(&tail), ..signed_off(cluster.order[0]) }));
        let is_kept = has_record || version >= 5;
        assert_eq!(cluster.walk_to(Slot(2), &seals) == Some(tail[2].id()), is_kept, "version {version}");
    }
}

/// Whoever passes on whatever chain, with or without a sign-off.
#[test]
fn only_the_leader_passes_a_tail_on_and_only_on_top_of_a_sign_offs_floor() {
    for (version, size) in (3..=LATEST_RULES).flat_map(|version| [8, 11, 22].map(|size| (version, size))) {
        let cluster = Cluster::new(version, size);
        let ([kept, rival], leader) = (cluster.forked(), cluster.schedule.duty(Slot(2)).unwrap().leader);
        let floor = cluster.saved(kept[1]);
        for (passer, chain) in cluster.order.iter().flat_map(|id| [(*id, &kept), (*id, &rival)]) {
            for (signed_off_below, covers_from) in [(0, 0), (2, 0), (2, 2)].map(|(a, b)| (Slot(a), Slot(b))) {
                let seal = |&id: &GatewayId| {
                    let passed_on = reports(if id == passer { chain } else { &[] });
                    Seal { floor: floor.clone(), signed_off_below, covers_from, passed_on, ..cluster.seal(id) }
                };
                let counts = version >= 5 && passer == leader && covers_from == Slot(2) && *chain == kept;
                let parent = cluster.walk_to(Slot(2), &Vec::from_iter(cluster.order.iter().map(seal)));
                assert_eq!(parent, Some(kept[1 + usize::from(counts)].id()));
            }
        }
    }
}
