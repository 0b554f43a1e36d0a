//! A vote is about one change, and ends with it.

use std::ops::Range;

use tidewater_inbox::{Action, Command, OwnerAction, Vote};
use tidewater_rules::{LATEST_RULES, Terms};

use crate::{
    charges::SignOff,
    membership::newest_set,
    owners::{TWO_EPOCHS, says},
    slashing::VICTIMS,
    world::{STAKE, World, public},
};

impl World {
    fn vote_to(&self, change: impl FnOnce(&mut Terms)) -> Vote {
        let status = self.state.adoption();
        let mut terms = status.coming_terms().clone();
        change(&mut terms);
        status.vote_for(terms)
    }

    fn vote_to_keep(&self) -> Vote {
        self.state.adoption().vote_for(self.schedule().newest_terms())
    }

    fn cast(&mut self, voters: Range<u32>, vote: &Vote) {
        voters.for_each(|voter| _ = self.order(voter, Action::Vote(vote.clone())).unwrap());
        self.run(2);
    }

    /// Seven of its nine gateways, a quorum, have ordered twice the stake. No epoch is published for six more blocks.
    fn with_order() -> World {
        let mut world = World::new(9);
        let end = world.schedule().end_slot();
        world.run_until(|world| world.schedule().end_slot() > end);
        world.cast(0..7, &world.vote_to(|terms| terms.stake *= 2));
        assert!(world.state.adoption().ordered.is_some());
        world
    }

    fn stake_in_the_end(&mut self) -> u64 {
        self.run(2 * TWO_EPOCHS);
        self.schedule().newest_terms().stake
    }
}

#[test]
fn votes_against_an_order_do_not_undo_it_once_the_set_has_shrunk() {
    let mut world = World::with_order();
    world.cast(0..6, &world.vote_to_keep());
    world.run(TWO_EPOCHS);
    world.order(8, Action::Leave).unwrap();
    assert_eq!((world.stake_in_the_end(), newest_set(&world).len()), (2 * STAKE, 8));
}

#[test]
fn a_vote_to_keep_counts_against_the_order_that_its_signer_saw_and_no_other() {
    let mut world = World::with_order();
    let keep = world.vote_to_keep();
    let mut late = world.clone();
    late.run(TWO_EPOCHS);
    assert!(says(late.order(0, Action::Vote(keep.clone())), "in the schedule already"));

    world.cast(0..7, &keep);
    world.cast(7..9, &keep);
    assert_eq!(world.clone().stake_in_the_end(), STAKE);
    let take_back = world.vote_to_keep();
    world.cast(0..7, &world.vote_to(|terms| terms.stake *= 2));
    assert!(says(world.order(0, Action::Vote(keep)), "has been replaced"));
    assert!(says(world.order(0, Action::Vote(take_back)), "other terms have been ordered"));
}

#[test]
fn a_vote_from_before_an_order_does_not_undo_it_and_one_that_builds_on_it_outlasts_its_scheduling() {
    let early = World::new(9).vote_to(|terms| terms.claim_blocks = 3);
    let mut world = World::with_order();
    let on_top = world.vote_to(|terms| terms.claim_blocks = 3);
    for voters in [0..3, 3..7] {
        assert!(says(world.order(8, Action::Vote(early.clone())), "other terms have been ordered"));
        world.cast(voters, &on_top);
        assert_eq!(world.stake_in_the_end(), 2 * STAKE);
    }
    assert_eq!(world.schedule().newest_terms().claim_blocks, 3);
}

#[test]
fn a_quorum_can_still_change_a_setting_back() {
    let mut world = World::with_order();
    world.run(TWO_EPOCHS);
    world.cast(0..7, &world.vote_to(|terms| terms.stake = STAKE));
    assert_eq!(world.stake_in_the_end(), STAKE);
}

#[test]
fn the_leader_takes_each_form_of_a_vote_only_under_its_own_rules() {
    for version in [5, LATEST_RULES] {
        let mut world = World::owned(version, 8);
        let vote = world.vote_to(|terms| terms.stake *= 2);
        let bare = Command::OwnerOrder(world.draft(0, OwnerAction::Adopt(vote.to.clone())));
        assert_eq!(world.state.screen_outdated(&bare).is_ok(), version == 5);
        assert_eq!(says(world.order(0, Action::Vote(vote.clone())), "needs version 6"), version == 5);
        assert_eq!(world.decide(0, OwnerAction::Vote(vote)).is_err(), version == 5);
    }
}

/// What a sign-off's one victim gets after the stake for newcomers has been raised tenfold.
fn paid_after_a_raise(version: u32) -> u64 {
    let mut world = World::of_version(version, 24);
    world.adopt(24, &Terms { stake: 10 * STAKE, ..world.schedule().newest_terms() });
    let mut world = SignOff::in_world(world, 1).claimed(1).world;
    world.run(12);
    world.state.balance(&public(VICTIMS))
}

#[test]
fn a_higher_stake_does_not_raise_what_older_gateways_are_charged() {
    assert_eq!(paid_after_a_raise(LATEST_RULES), STAKE / 100);
}

#[test]
fn under_version_5_a_higher_stake_raises_what_older_gateways_are_charged() {
    assert_eq!(paid_after_a_raise(5), STAKE / 10);
}
