//! Gateways that name their providers on a running chain.

use tidewater_inbox::{Action, OrderKind, Rejection};
use tidewater_rules::{GatewayId, PROVIDER_RULES, Terms};

use crate::{
    world::{STAKE, TREASURY, World, public, registration},
    zones::{founded, share_that_runs},
};

const TWO_EPOCHS: u64 = 32;

fn name(world: &mut World, id: GatewayId, provider: Option<&str>) -> Result<(), Rejection> {
    world.order(id, Action::NameProvider(provider.map(Into::into))).map(drop)
}

fn published_zone(world: &World, id: GatewayId) -> &str {
    &world.schedule().epochs().next_back().unwrap().member(id).unwrap().zone
}

fn register_in(world: &mut World, n: u32, zone: &str) -> Result<(), Rejection> {
    let Action::Register { stake, name, address, api, .. } = registration(n) else { unreachable!() };
    world.order(TREASURY, Action::Transfer { to: public(n), amount: STAKE }).unwrap();
    world.order(n, Action::Register { stake, name, zone: zone.into(), address, api }).map(drop)
}

#[test]
fn a_change_of_provider_is_an_order_from_version_8_on() {
    for (version, noted) in [(7, None), (8, Some(OrderKind::NameProvider))] {
        let mut world = World::of_version(version, 12);
        name(&mut world, 1, Some("a")).unwrap();
        assert_eq!(world.state.ownership(1).1.last_order.map(|last| last.kind), noted);
    }
}

#[test]
fn a_provider_is_named_changed_and_dropped_once_the_chain_has_the_rules() {
    let mut world = World::of_version(PROVIDER_RULES - 1, 12);
    for refusal in [name(&mut world, 1, Some("a")), register_in(&mut world, 12, "z0@a")] {
        assert!(refusal.unwrap_err().to_string().contains("needs version 7"));
    }
    world.adopt(12, &Terms { rules: PROVIDER_RULES, ..world.schedule().newest_terms() });
    register_in(&mut world, 12, "z0@a").unwrap();
    for (provider, zone) in [(Some("a"), "z1@a"), (Some("b"), "z1@b"), (None, "z1")] {
        name(&mut world, 1, provider).unwrap();
        world.run(TWO_EPOCHS);
        assert_eq!(published_zone(&world, 1), zone);
    }
    assert_eq!(world.state.gateway_of(&public(12)).unwrap().member.provider(), Some("a"));
}

#[test]
fn a_provider_is_a_plain_name_that_only_a_gateway_gives() {
    let mut world = World::new(8);
    for bad in ["", "a@b", "a b", &"a".repeat(65)] {
        assert!(name(&mut world, 1, Some(bad)).is_err() && register_in(&mut world, 8, &format!("z0@{bad}")).is_err());
    }
    assert!(register_in(&mut world, 8, "@a").is_err());
    assert_eq!(name(&mut world, TREASURY, Some("a")), Err(Rejection::NotRegistered));
}

/// Fourteen live gateways of 32 would share three seats, and the dead would get too many of the others.
#[test]
fn providers_that_would_give_too_many_seats_to_the_dead_wait() {
    let mut world = founded(PROVIDER_RULES, &[32]);
    world.down.extend(22..32);
    (0..14).for_each(|id| name(&mut world, id, Some("a")).unwrap());
    world.run(TWO_EPOCHS / 2);
    assert_eq!(world.schedule().epochs().count(), 2);
    assert!(share_that_runs(&world) > 0.33);
    assert_eq!(published_zone(&world, 0), "z0");
    world.run(4 * TWO_EPOCHS);
    assert_eq!(published_zone(&world, 0), "z0@a", "they take effect once the dead are dropped");
}
