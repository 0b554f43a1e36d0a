//! A replaced key goes in time, though its thief keeps it at work and other gateways are down.

use tidewater_inbox::{Action, OrderKind, OwnerAction, Rejection, Request};
use tidewater_rules::{GatewayId, LATEST_RULES, Slot, Terms, quorum};

use crate::{
    charges::SignOff,
    membership::{join, newest_set},
    owners::{OWNER, THIEF, TWO_EPOCHS, replacement},
    world::{REPLICA, STAKE, World, key, public},
    zones::{founded, share_that_runs},
};

impl World {
    /// Runs while these nodes tell the ledger what it asks of them.
    fn run_answering(&mut self, nodes: &[GatewayId], slots: u64) {
        for _ in 0..slots {
            self.run(1);
            let status = self.state.adoption();
            for node in nodes.iter().filter(|node| status.awaits_word(&public(**node), LATEST_RULES)) {
                self.request(Request::readiness(&self.chain, &key(*node), LATEST_RULES, status.height)).unwrap();
            }
        }
    }

    /// The last `down` of its gateways have just died.
    fn short_of(gateways: u32, down: u32) -> World {
        let mut world = World::owned(LATEST_RULES, gateways);
        world.down.extend(gateways - down..gateways);
        world
    }
}

#[test]
fn a_replaced_key_gives_up_its_seat_however_many_are_down_while_the_chain_runs() {
    for size in [8, 9, 10, 12] {
        for down in 0..=size - quorum(size as usize) as u32 {
            let mut world = World::short_of(size, down);
            world.replace(3, size);
            world.run_answering(&[size], TWO_EPOCHS);
            let set = newest_set(&world);
            assert!(set.contains(&size) && !set.contains(&3), "{down} of {size} are down: {set:?}");
            let proof = world.false_arms(3, world.entry(3).unwrap().end_slot - 2);
            world.run_until(|world| world.entry(3).is_none());
            assert_eq!(world.report(&proof, THIEF), Err(Rejection::NotRegistered));
            assert_eq!(world.entry(size).unwrap().stake, STAKE);
        }
    }
}

#[test]
fn two_stolen_keys_go_together_from_a_bare_quorum() {
    let mut world = World::short_of(8, 2);
    world.replace(2, 8);
    world.replace(3, 9);
    while newest_set(&world).contains(&2) && world.state.height() < 100 {
        world.run_answering(&[8, 9], 1);
        world.restart();
    }
    assert_eq!(newest_set(&world), [0, 1, 4, 5, 6, 7, 8, 9]);
}

#[test]
fn no_more_than_two_new_keys_are_counted_on_before_the_log_shows_one() {
    let (mut world, new) = (World::short_of(8, 0), Vec::from_iter(8..16));
    (0..8).for_each(|old| world.replace(old, 8 + old));
    for _ in 0..6 * TWO_EPOCHS {
        world.run_answering(&new, 1);
        assert!(newest_set(&world).iter().filter(|id| !world.entry(**id).unwrap().seen).count() <= 2);
    }
    assert_eq!(newest_set(&world), new);
}

#[test]
fn a_leaver_that_the_set_cannot_spare_still_gets_rid_of_its_key() {
    let mut world = World::short_of(8, 0);
    world.decide(3, OwnerAction::Leave).unwrap();
    world.replace(3, 8);
    world.run_answering(&[8], 4 * TWO_EPOCHS);
    assert_eq!((newest_set(&world), world.entry(3)), (vec![0, 1, 2, 4, 5, 6, 7, 8], None));
    let withdrawal = OwnerAction::Withdraw { to: public(8) };
    assert_eq!(world.decide(8, withdrawal.clone()), Err(Rejection::Locked));
    join(&mut world, 9);
    world.run_until(|world| world.clone().decide(8, withdrawal.clone()).is_ok());
}

#[test]
fn a_replaced_key_needs_no_successor_to_go_if_the_rest_are_a_quorum() {
    let mut world = World::short_of(9, 2);
    world.run_until(|world| world.now.0 % 16 == 10);
    world.decide(3, replacement(777)).unwrap();
    world.run(TWO_EPOCHS);
    assert_eq!(newest_set(&world), [0, 1, 2, 4, 5, 6, 7, 8]);
}

/// In zones of 6, 4, 3 and 3, the first two never have enough of a slot's witnesses.
#[test]
fn a_replaced_key_waits_for_its_successor_if_the_rest_could_run_no_slot() {
    for (dead_slots, has_agreed) in [0, 10, 20, 30].into_iter().flat_map(|slots| [(slots, false), (slots, true)]) {
        let mut world = founded(LATEST_RULES, &[7, 4, 3, 3]);
        world.order(3, Action::NameOwner(Some(public(OWNER)))).unwrap();
        world.run(2 * TWO_EPOCHS);
        world.down.extend(11..18);
        world.run(dead_slots);
        world.decide(3, replacement(17)).unwrap();
        if has_agreed {
            world.start(17);
        }
        for _ in 0..TWO_EPOCHS {
            world.run(1);
            assert!(share_that_runs(&world) > 0.0, "{:?}", newest_set(&world));
        }
        world.down.remove(&17);
        if !has_agreed {
            world.start(17);
        }
        world.run_answering(&[17], TWO_EPOCHS);
        assert!(!newest_set(&world).contains(&3));
    }
}

#[test]
fn a_stopped_leaver_keeps_its_seat_if_the_rest_could_run_no_slot_without_that() {
    let mut world = founded(LATEST_RULES, &[8, 5, 3, 3]);
    world.run(TWO_EPOCHS);
    world.down.insert(3);
    world.run_until(|world| world.entry(3).unwrap().missed_turns > 0);
    world.down.extend(13..19);
    world.order(3, Action::Leave).unwrap();
    for _ in 0..2 * TWO_EPOCHS {
        world.run(1);
        assert!(share_that_runs(&world) > 0.0, "{:?}", newest_set(&world));
    }
    world.down.retain(|id| *id == 3);
    world.run(2 * TWO_EPOCHS);
    assert!(!newest_set(&world).contains(&3));
}

/// Every batch then follows a wait, so the ledger is in doubt about everybody at each block.
#[test]
fn a_replaced_key_goes_while_batches_come_seldom() {
    let mut world = World::short_of(8, 0);
    world.run_until(|world| world.now.0 % 16 == 7);
    world.replace(3, 8);
    for _ in 0..4 {
        let posted = world.log.len();
        for _ in 0..8 {
            world.idle(1);
            world.extend(&[]);
            world.request(Request::readiness(&world.chain, &key(8), LATEST_RULES, world.state.height())).unwrap();
        }
        let unposted = world.log[posted..].to_vec();
        world.post(&unposted).unwrap();
    }
    assert_eq!(newest_set(&world), [0, 1, 2, 4, 5, 6, 7, 8]);
}

#[test]
fn a_charge_holds_the_stake_and_does_not_keep_a_replaced_key_dangerous() {
    for has_left in [false, true] {
        let mut case = SignOff::in_world(World::owned(LATEST_RULES, 24), 7).claimed(7);
        let (old, world) = (case.absent[0], &mut case.world);
        world.decide(old, OwnerAction::Leave).unwrap();
        world.run(if has_left { 2 * TWO_EPOCHS } else { 0 });
        world.replace(old, 24);
        world.run(4);
        let proof = world.false_arms(old, Slot(1));
        world.clone().report(&proof, THIEF).unwrap();
        world.run(3 * TWO_EPOCHS);
        assert_eq!(world.report(&proof, THIEF), Err(Rejection::NotRegistered));
        assert_eq!(world.decide(24, OwnerAction::Withdraw { to: public(24) }), Err(Rejection::Locked));
        assert_eq!(case.world.entry(24).unwrap().unlock_height, Some(case.late_end()));
    }
}

/// Replicas of 0.4.0 seal the same blocks.
#[test]
fn under_version_5_the_old_key_waits_for_a_spare_member() {
    let mut world = World::owned(5, 8);
    world.down.insert(7);
    world.run(TWO_EPOCHS);
    world.replace(3, 8);
    world.run_answering(&[8], 2 * TWO_EPOCHS);
    assert_eq!(newest_set(&world), Vec::from_iter(0..8));
}

#[test]
fn a_replaced_key_does_not_hide_the_owners_last_order() {
    let mut world = World::owned(5, 8);
    world.replace(3, 8);
    let moved = Action::ChangeAddress { address: "moved.invalid:1".into(), api: "http://moved.invalid".into() };
    for (signer, shown) in [(3, OrderKind::ReplaceKey), (8, OrderKind::ChangeAddress)] {
        world.order(signer, moved.clone()).unwrap();
        assert_eq!(world.state.ownership(8).1.last_order.unwrap().kind, shown);
    }
}

#[test]
fn a_replaced_key_is_listed_among_the_nodes_only_while_it_has_duties() {
    let mut world = World::owned(5, 8);
    let is_listed = |world: &World| world.state.adoption().nodes.iter().any(|node| node.key == public(3));
    world.replace(3, 8);
    while world.entry(3).unwrap().unlock_height.is_none() {
        assert!(is_listed(&world));
        world.run(1);
    }
    assert!(!is_listed(&world));
}

#[test]
fn a_lock_that_a_charge_has_lengthened_under_version_5_ends_soon_after_the_adoption() {
    let mut case = SignOff::in_world(World::owned(5, 24), 7).claimed(7);
    let (old, world) = (case.absent[0], &mut case.world);
    let proof = world.false_arms(old, Slot(1));
    world.replace(old, 24);
    world.run_until(|world| world.entry(old).unwrap().unlock_height.is_some());
    let terms = Terms { rules: LATEST_RULES, ..world.schedule().newest_terms() };
    let members = newest_set(world);
    members.iter().for_each(|id| _ = world.decide(*id, OwnerAction::Adopt(terms.clone())).unwrap());
    world.clone().report(&proof, THIEF).unwrap();
    world.run_answering(&[&members[..], &[REPLICA]].concat(), 4 * TWO_EPOCHS);
    assert_eq!(world.schedule().newest_terms(), terms);
    assert_eq!(world.report(&proof, THIEF), Err(Rejection::NotRegistered));
}

#[test]
fn a_new_key_whose_node_has_died_takes_no_seat_that_later_deaths_have_made_needed() {
    let mut shown = 0;
    for dead in [[0, 1], [2, 4], [5, 6], [1, 7], [0, 5], [6, 7]] {
        let mut world = World::short_of(8, 0);
        let end = world.schedule().end_slot();
        world.run_until(|world| world.schedule().end_slot() > end);
        let end = world.schedule().end_slot();
        world.replace(3, 8);
        world.run(6);
        world.down.extend(dead);
        let mut are_known = false;
        while world.schedule().end_slot() == end {
            are_known = dead.iter().all(|id| world.entry(*id).unwrap().missed_turns > 0);
            world.run(1);
        }
        if are_known {
            assert_eq!(newest_set(&world), Vec::from_iter(0..8));
            shown += 1;
        }
    }
    assert!(shown > 0);
}
