//! Slot 1 may or may not have been armed. When may the opening of slot 2 pass over it as empty?
//!
//! The shipped rule itself says how many votes let slot 1 run. Its leader and two others may lie.

use tidewater_rules::{Basis, GatewayId, MIN_GATEWAYS, Seal, SignedSeal, Slot, Verify, walk::walk};

use crate::{Cluster, UNCHECKED, VERSIONS, child, reports};

impl Cluster {
    /// Whether witnesses would give receipts in slot 1 on these votes, after a handoff of either kind.
    fn may_run(&self, voters: &[GatewayId]) -> bool {
        let votes: Vec<_> = voters.iter().map(|id| (*id, Slot(0))).collect();
        let seals = self.order.iter().map(|id| Seal { slot: Slot(1), armed: Vec::new(), ..self.seal(*id) }).collect();
        let bases = [Basis::Closing(self.genesis().header.header), self.takeover(seals)];
        bases.into_iter().any(|basis| self.open(Slot(1), &votes, basis).is_ok())
    }
}

/// What an honest gateway that armed slot 1 says when it seals.
#[derive(Clone, Copy, Debug)]
enum Memory {
    Whole,
    Restarted,
    Lost,
}

/// Each size of set, number of liars, and number of gateways that voted for slot 1. The voters come first, and the liars
/// first among them: the leader and then witnesses that do not hold its fragment.
fn each_armed_case(check: impl Fn(&Cluster, &[GatewayId], usize, usize)) {
    let sizes = || (MIN_GATEWAYS..=22).chain([64]);
    for cluster in VERSIONS.into_iter().flat_map(|version| sizes().map(move |size| Cluster::new(version, size))) {
        let mut order = cluster.order.clone();
        order[..=cluster.duty.witnesses.len()].reverse();
        for voters in (0..=order.len()).filter(|voters| cluster.may_run(&order[..*voters])) {
            (0..=voters.min(3)).for_each(|liars| check(&cluster, &order, liars, voters));
        }
    }
}

#[test]
fn no_takeover_passes_over_a_slot_that_may_have_run() {
    each_armed_case(|cluster, order, liars, voters| {
        let saved = child(&cluster.genesis().header, Slot(1), 0);
        let ways = [Memory::Whole, Memory::Restarted, Memory::Lost].into_iter();
        // The honest voters that are heard are the last ones, so the holders are the hardest to hear.
        for (memory, first_heard) in ways.flat_map(|way| (liars..=voters).map(move |n| (way, n))) {
            let seal = |place: usize| {
                let holds = cluster.order[..cluster.duty.rule.receipts].contains(&order[place]);
                let reports = if holds { reports(&[saved]) } else { Vec::new() };
                let honest = Seal { reports, ..cluster.seal(order[place]) };
                match memory {
                    _ if place < liars || place >= voters => Seal { armed: Vec::new(), ..honest },
                    Memory::Whole => honest,
                    Memory::Restarted => Seal { restarted_below: Slot(2), ..honest },
                    Memory::Lost => Seal { covers_from: Slot(2), armed: Vec::new(), reports: Vec::new(), ..honest },
                }
            };
            let seals = (0..liars).chain(first_heard..order.len()).map(seal).collect();
            let votes: Vec<_> = order.iter().map(|id| (*id, Slot(1))).collect();
            let parent = cluster.open(Slot(2), &votes, cluster.takeover(seals));
            let case = (order.len(), liars, voters, memory, first_heard);
            assert!(parent.is_err() || parent == Ok(saved.id()), "a saved fragment was dropped: {case:?}");
            if !matches!(memory, Memory::Lost) && first_heard == liars {
                assert!(parent.is_ok(), "no progress with every seal: {case:?}");
            }
        }
    });
}

#[test]
fn no_clean_handoff_passes_over_a_slot_that_may_have_run() {
    each_armed_case(|cluster, order, liars, voters| {
        let votes: Vec<_> =
            order.iter().zip(0..).map(|(id, n)| (*id, Slot(u64::from((liars..voters).contains(&n))))).collect();
        let parent = cluster.open(Slot(2), &votes, Basis::Closing(cluster.genesis().header.header));
        assert!(parent.is_err(), "a slot was skipped: {:?}", (order.len(), liars, voters));
    });
}

#[test]
fn a_slot_that_a_quorum_did_not_arm_is_passed_without_its_witnesses() {
    let cluster = Cluster::new(3, 26);
    let others = &cluster.order[cluster.duty.witnesses.len()..];
    let seals: Vec<_> = others.iter().map(|id| Seal { armed: vec![], ..cluster.seal(*id) }).collect();
    let outcome = walk(&cluster.schedule, Slot(2), &cluster.genesis().header, &seals.iter().collect::<Vec<_>>());
    assert_eq!(outcome.map(|outcome| outcome.parent), Ok(cluster.genesis().header.id()));
}

/// Such a floor would hide the checkpoints of slot 1 from a second opening of slot 2.
#[test]
fn a_floor_in_the_slot_being_opened_is_refused() {
    let cluster = Cluster::new(3, MIN_GATEWAYS);
    let floor = cluster.saved(child(&cluster.genesis().header, Slot(2), 0));
    let votes: Vec<_> = cluster.order.iter().map(|id| (*id, Slot(1))).collect();
    let Basis::Takeover { seals, .. } = cluster.takeover(cluster.order.iter().map(|id| cluster.seal(*id)).collect())
    else {
        unreachable!()
    };
    assert!(cluster.open(Slot(2), &votes, Basis::Takeover { floor: cluster.genesis(), seals: seals.clone() }).is_ok());
    assert!(cluster.open(Slot(2), &votes, Basis::Takeover { floor: floor.clone(), seals }).is_err());
    let seal = Seal { floor, armed: Vec::new(), ..cluster.seal(0) };
    assert!(SignedSeal { seal, signature: UNCHECKED }.verify(&cluster.schedule).is_err());
}
