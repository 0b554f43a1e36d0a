//! An order takes a quorum of every set that it bears on.

use tidewater_inbox::{Action, EVERY_SET_RULES};
use tidewater_rules::{Terms, quorum};

use super::*;

const RUNNING: u32 = 20;
const COMING: u32 = 12;

/// The gateways from `COMING` on have asked to leave. Gives the first slot without them, which the log has yet to reach.
fn shrinking(version: u32) -> (World, Slot) {
    let mut world = World::of_version(version, RUNNING);
    world.run(30);
    (COMING..RUNNING).for_each(|leaver| _ = world.order(leaver, Action::Leave).unwrap());
    for _ in 0..1_000 {
        let coming = world.schedule().epochs().find(|set| set.members.len() == COMING as usize);
        if let Some(slot) = coming.map(|set| set.first_slot) {
            assert_eq!(world.schedule().epoch(world.state.tip().slot).unwrap().members.len(), RUNNING as usize);
            return (world, slot);
        }
        world.run(1);
    }
    panic!("the set never shrinks");
}

fn most(set: u32) -> u32 {
    quorum(set as usize) as u32
}

#[test]
fn a_sign_off_takes_a_quorum_of_each_set_up_to_its_slot() {
    let (mut world, slot) = shrinking(EVERY_SET_RULES);
    (0..most(COMING)).for_each(|stayer| world.order_sign_off(stayer, slot).unwrap());
    let mut leavers = COMING..COMING + most(RUNNING) - most(COMING);
    let last = leavers.next_back().unwrap();
    leavers.for_each(|leaver| world.order_sign_off(leaver, slot).unwrap());
    assert_eq!(world.board().ordered, None);
    assert!(world.order_sign_off(RUNNING, slot).is_err(), "it is in neither set");
    world.order_sign_off(last, slot).unwrap();
    assert_eq!(world.board().ordered, Some(slot));

    // Nor can the running set decide for the coming one.
    let (mut world, slot) = shrinking(EVERY_SET_RULES);
    (RUNNING - most(RUNNING)..RUNNING).for_each(|operator| world.order_sign_off(operator, slot).unwrap());
    assert_eq!(world.board().ordered, Some(slot - 1));
}

#[test]
fn orders_count_once_a_late_batch_has_left_the_larger_set_behind() {
    let (mut world, slot) = shrinking(EVERY_SET_RULES);
    world.idle(slot - world.now);
    let late = [world.extend(&[])];
    world.idle(1);
    (0..most(COMING)).for_each(|stayer| world.order_sign_off(stayer, slot).unwrap());
    assert_eq!(world.board().ordered, None);
    world.post(&late).unwrap();
    assert_eq!(world.board().ordered, Some(slot));
}

#[test]
fn giving_up_takes_a_quorum_of_each_set_too() {
    let (mut world, slot) = shrinking(EVERY_SET_RULES);
    let lost = world.extend(&[world.transaction(100, 0)]);
    (0..COMING).for_each(|operator| world.order_sign_off(operator, slot).unwrap());
    (0..COMING).for_each(|gateway| world.halt(gateway, slot).unwrap());
    world.give_notice(VoteKind::Receipt, &lost).unwrap();
    (0..most(RUNNING) - 1).for_each(|stayer| world.give_up(stayer, lost.id().position).unwrap());
    world.tick(20);
    assert_eq!(world.floor(), None);
    world.give_up(RUNNING - 1, lost.id().position).unwrap();
    world.tick(1);
    assert!(world.floor().is_some());
}

/// Other attesters would have their mandate at once.
#[test]
fn other_terms_take_a_quorum_of_each_set_from_the_running_one_on() {
    let (mut world, _) = shrinking(EVERY_SET_RULES);
    let terms = Terms { claim_blocks: 3, ..world.schedule().newest_terms() };
    let vote = |world: &mut World, voters: std::ops::Range<u32>| {
        voters.for_each(|voter| _ = world.order(voter, Action::Adopt(terms.clone())).unwrap());
        world.idle(2);
    };
    vote(&mut world, 0..most(RUNNING) - 1);
    let status = world.state.adoption();
    assert_eq!((status.quorum, status.coming_terms() == &terms), (most(RUNNING), false));
    vote(&mut world, RUNNING - 1..RUNNING);
    assert_eq!(world.state.adoption().coming_terms(), &terms);
}

/// Replicas replay their logs with today's code.
#[test]
fn earlier_rules_count_only_the_last_set() {
    let (mut world, slot) = shrinking(EVERY_SET_RULES - 1);
    assert!(world.order_sign_off(COMING, slot).is_err());
    (0..most(COMING)).for_each(|stayer| world.order_sign_off(stayer, slot).unwrap());
    assert_eq!(world.board().ordered, Some(slot));
}
