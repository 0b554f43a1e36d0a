//! The folder on which each gateway has last begun to vote.

use tidewater_inbox::{IncarnationRequest, Outcome, Rejection, Request};
use tidewater_rules::{Hash, Incarnation, LATEST_RULES};

use crate::world::*;

fn folder(number: u64, name: u8) -> Incarnation {
    Incarnation { number, folder: Hash([name; 32]), ..Incarnation::default() }
}

fn ask(world: &mut World, gateway: u32, raise: Option<Incarnation>) -> Result<Outcome, Rejection> {
    world.request(Request::incarnation(world.schedule().chain(), &key(gateway), raise))
}

#[test]
fn each_number_goes_to_the_first_folder_that_asks_on_a_chain_of_any_version() {
    for version in 1..=LATEST_RULES {
        let mut world = World::of_version(version, 8);
        for (raise, current) in [
            (None, Incarnation::default()),
            (Some(folder(2, 1)), Incarnation::default()),
            (Some(folder(1, 1)), folder(1, 1)),
            (Some(folder(1, 2)), folder(1, 1)),
            (Some(folder(2, 3)), folder(2, 3)),
            (Some(folder(1, 1)), folder(2, 3)),
        ] {
            assert_eq!(ask(&mut world, 0, raise), Ok(Outcome::Incarnation(current)));
            world.restart();
        }
        assert_eq!(ask(&mut world, 1, None), Ok(Outcome::Incarnation(Incarnation::default())));
    }
}

#[test]
fn only_a_registered_gateways_own_key_raises_its_number() {
    let mut world = World::new(8);
    assert_eq!(ask(&mut world, 20, Some(folder(1, 1))), Err(Rejection::NotRegistered));
    let Request::Incarnation(signed) = Request::incarnation(world.schedule().chain(), &key(1), Some(folder(1, 1)))
    else {
        unreachable!()
    };
    assert!(world.request(Request::Incarnation(IncarnationRequest { key: public(0), ..signed })).is_err());
}
