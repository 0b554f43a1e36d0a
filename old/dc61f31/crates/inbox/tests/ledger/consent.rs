//! An owner can name any key, and gets only one that agrees.

use tidewater_inbox::{Action, Command, Consent, DEPOSITS, Outcome, OwnerAction, Rejection, Request, Standing};
use tidewater_rules::{LATEST_RULES, Slot};

use crate::{
    membership::newest_set,
    owners::{TWO_EPOCHS, replacement, says},
    world::{REPORTER, STAKE, TREASURY, World, key, public, registration},
};

const NEWCOMER: u32 = 10;

impl World {
    pub fn consent(&mut self, node: u32, name: &str) -> Result<Outcome, Rejection> {
        self.request(Request::consent(&self.chain, &key(node), name, LATEST_RULES, self.state.height()))
    }
}

#[test]
fn a_key_that_a_stranger_has_named_can_join_and_is_not_slashed_with_the_stranger() {
    for lies_first in [false, true] {
        let mut world = World::owned(LATEST_RULES, 9);
        world.order(TREASURY, Action::Transfer { to: public(NEWCOMER), amount: STAKE }).unwrap();
        world.decide(3, replacement(NEWCOMER)).unwrap();
        world.run(2);
        let proof = world.false_arms(3, Slot(1));
        if lies_first {
            world.report(&proof, REPORTER).unwrap();
        }
        assert_eq!(world.state.gateway_of(&public(NEWCOMER)), None);
        assert_eq!(world.order(NEWCOMER, registration(NEWCOMER)), Ok(Outcome::Done { gateway: Some(10) }));
        assert_eq!(world.consent(NEWCOMER, "g3"), Err(Rejection::Taken("key".into())));
        assert_eq!(world.report(&proof, REPORTER).is_err(), lies_first);
        world.run(TWO_EPOCHS);
        assert_eq!(world.state.gateway_of(&public(NEWCOMER)).unwrap().standing, Standing::Active);
        assert!(newest_set(&world).contains(&10));
    }
}

#[test]
fn of_two_gateways_that_name_a_key_the_one_that_it_signs_for_gets_it() {
    let mut world = World::owned(LATEST_RULES, 8);
    assert_eq!([3, 4].map(|old| world.decide(old, replacement(9))), [Ok(8), Ok(9)]);
    world.restart();
    let (chain, height) = (world.chain, world.state.height());
    assert_eq!(world.request(Request::readiness(&chain, &key(9), LATEST_RULES, height)), Err(Rejection::NotRegistered));
    assert_eq!([world.consent(9, "g5"), world.consent(10, "g4")], [const { Err(Rejection::NotRegistered) }; 2]);
    let Request::Consent { consent, signature } = Request::consent(&chain, &key(9), "g4", LATEST_RULES, height) else {
        panic!()
    };
    let diverted = Request::Consent { consent: Consent { name: "g3".into(), ..consent }, signature };
    assert!(says(world.request(diverted), "signature"));
    assert_eq!(world.consent(9, "g4"), Ok(Outcome::Done { gateway: Some(9) }));
    world.run(TWO_EPOCHS);
    assert_eq!(newest_set(&world), [0, 1, 2, 3, 5, 6, 7, 9]);
}

#[test]
fn a_named_key_that_has_become_the_owner_cannot_be_the_nodes_too() {
    let mut world = World::owned(LATEST_RULES, 8);
    world.decide(3, replacement(8)).unwrap();
    world.decide(8, OwnerAction::HandOver { owner: public(8) }).unwrap();
    assert!(says(world.consent(8, "g3"), "cannot be a node's"));
}

#[test]
fn under_version_5_no_payment_to_the_new_key_blocks_a_replacement_and_no_consent_is_taken() {
    let mut world = World::owned(5, 8);
    let order = Command::OwnerOrder(world.draft(3, replacement(NEWCOMER)));
    assert_eq!(world.state.screen_outdated(&order), Ok(()));
    world.order(TREASURY, Action::Transfer { to: public(NEWCOMER), amount: STAKE }).unwrap();
    assert_eq!(world.state.screen_outdated(&order), Ok(()));
    assert!(says(world.consent(NEWCOMER, "g3"), "needs version 6"));
}

/// Expected to fail: the registered key is part of what replicas of version 5 agree on.
#[test]
#[should_panic(expected = "the key is taken")]
fn under_version_5_nobody_takes_a_newcomers_key() {
    let mut world = World::owned(5, 8);
    _ = world.decide(3, replacement(NEWCOMER));
    assert!(world.state.gateways().all(|gateway| gateway.member.key != public(NEWCOMER)), "the key is taken");
}

#[test]
fn no_reward_goes_to_the_deposits() {
    let mut world = World::of_version(5, 8);
    let report = Request::Report { offence: world.false_arms(3, Slot(1)).into(), reporter: DEPOSITS };
    assert!(says(world.request(report), "small order"));
}
