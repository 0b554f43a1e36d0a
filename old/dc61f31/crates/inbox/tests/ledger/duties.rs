use std::collections::BTreeSet;

use tidewater_inbox::{Outcome, State};
use tidewater_rules::{ArmVote, Duty, Genesis, Offence, Schedule, Slot};

use crate::world::{REPORTER, World, key};

fn duties(schedule: &Schedule, slots: u64) -> Vec<Duty> {
    (0..slots).map(|slot| *schedule.duty(Slot(slot)).unwrap()).collect()
}

/// The pairs of slots at most four apart in which the leader of one has a duty in the other.
fn clashes(duties: &[Duty]) -> usize {
    let clash = |a: &Duty, b: &Duty| a.involves(b.leader) || b.involves(a.leader);
    duties.windows(5).map(|run| run[1..].iter().filter(|later| clash(&run[0], later)).count()).sum()
}

fn long_epoch(version: u32, gateways: u32) -> Schedule {
    Schedule::new(Genesis { version, lookahead_slots: 2_000, ..World::new(gateways).state.genesis().clone() })
}

#[test]
fn nearby_leaders_are_not_witnesses_even_across_epochs() {
    let mut world = World::new(64);
    world.idle(400);
    assert!(world.schedule().epochs().count() > 12);
    assert_eq!(clashes(&duties(world.schedule(), 400)), 0);
    assert!(clashes(&duties(&long_epoch(1, 64), 400)) > 100);
}

#[test]
fn no_zone_of_four_has_three_witnesses_whatever_the_size_of_the_set() {
    for gateways in (8..=40).chain([64, 256]) {
        for Duty { leader, witnesses, .. } in duties(&long_epoch(2, gateways), 300) {
            assert!(!witnesses.contains(&leader) && BTreeSet::from_iter(witnesses).len() == 7);
            assert!((0..4).all(|zone| witnesses.iter().filter(|id| *id % 4 == zone).count() <= 2), "{gateways}");
        }
    }
}

#[test]
fn a_new_chain_saves_and_takes_over_without_any_one_zone_of_four() {
    for gateways in (8..=40).chain([64, 256]) {
        for Duty { leader, witnesses, rule } in duties(&long_epoch(3, gateways), 300) {
            assert_eq!(rule.witnesses, if gateways < 11 { 7 } else { 10 });
            assert!(!witnesses.contains(&leader) && BTreeSet::from_iter(witnesses).len() == rule.witnesses);
            let left_without = |zone| witnesses.iter().filter(|id| *id % 4 != zone).count();
            assert!((0..4).all(|zone| left_without(zone) >= rule.receipts.max(rule.seals)), "{gateways}");
        }
    }
}

#[test]
fn any_15_of_24_gateways_have_slots_that_they_can_run() {
    let stranded = |version| {
        let duties = duties(&long_epoch(version, 24), 96);
        let sets = (0..1u32 << 24).filter(|set| set.count_ones() == 15);
        let runs = |set: u32, duty: &Duty| {
            let up = |id: &u32| set >> id & 1 == 1;
            up(&duty.leader) && duty.witnesses.into_iter().filter(up).count() >= duty.rule.receipts
        };
        sets.filter(|set| !duties.iter().any(|duty| runs(*set, duty))).count()
    };
    assert!(stranded(1) > 0);
    assert_eq!(stranded(2), 0);
    assert_eq!(stranded(3), 0);
}

#[test]
fn a_short_schedule_never_ends_on_a_slashed_leader() {
    let world = World::new(8);
    let genesis = Genesis { block_ms: 1_000, epoch_slots: 3, lookahead_slots: 2, ..world.state.genesis().clone() };
    let mut world = World { chain: genesis.chain(), state: State::new(genesis), ..world };
    let last_leader = |world: &World| world.leader(world.schedule().end_slot() - 1);
    let mut slashed = Vec::new();
    world.idle(1);
    for _ in 0..6 {
        let (liar, slot) = (last_leader(&world), world.now);
        let vote = |slot, previous| ArmVote::sign(&world.chain, &key(liar), liar, slot, previous);
        let proof = Offence::ConflictingArms { armed: vote(slot, Slot(0)), denial: vote(slot + 1, Slot(0)) };
        assert_eq!(world.report(&proof, REPORTER), Ok(Outcome::Slashed(liar)));
        slashed.push(liar);
        for _ in 0..10 {
            world.idle(1);
            assert!(!slashed.contains(&last_leader(&world)));
        }
    }
}
