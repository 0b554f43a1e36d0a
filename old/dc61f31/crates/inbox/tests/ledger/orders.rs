//! Each order with an id gets one verdict.

use tidewater_inbox::{Action, Command, MAX_VERDICTS, NamedOrder, Order, OrderId, Outcome, Rejection, Request};

use crate::world::{STAKE, TREASURY, World, key, public, registration};

const DONE: Result<Outcome, Rejection> = Ok(Outcome::Done { gateway: None });
const PAYER: u32 = 50;
const PAYEE: u32 = 51;

fn pay(to: u32, amount: u64) -> Action {
    Action::Transfer { to: public(to), amount }
}

/// With `PAYER` funded.
fn funded(amount: u64) -> World {
    let mut world = World::new(8);
    world.order(TREASURY, pay(PAYER, amount)).unwrap();
    world
}

fn nonce(world: &World, signer: u32) -> u64 {
    world.state.account(&public(signer)).unwrap().nonce
}

fn send(world: &mut World, id: OrderId, nonce: u64, action: Action) -> Result<Outcome, Rejection> {
    world.request(Request::named_order(&world.chain, &key(PAYER), id, nonce, action))
}

#[test]
fn equal_orders_each_run_and_neither_runs_twice_under_any_nonce() {
    let mut world = funded(3 * STAKE);
    let since = nonce(&world, PAYER);
    let [one, other] = [1, 2].map(|random| OrderId { since, random });
    assert_eq!(send(&mut world, one, since, pay(PAYEE, STAKE)), DONE);
    assert_eq!(send(&mut world, other, since, pay(PAYEE, STAKE)), Err(Rejection::WrongNonce { expected: since + 1 }));
    assert_eq!(send(&mut world, other, since + 1, pay(PAYEE, STAKE)), DONE);
    world.restart();
    for (id, nonce) in [(one, since), (other, since), (one, since + 2), (other, since + 2)] {
        assert_eq!(send(&mut world, id, nonce, pay(PAYEE, STAKE)), DONE);
    }
    assert!(matches!(send(&mut world, one, since + 2, pay(PAYEE, STAKE - 1)), Err(Rejection::Invalid(_))));
    assert_eq!(world.state.balance(&public(PAYEE)), 2 * STAKE);
    assert_eq!(one.to_string().parse(), Ok(one));
}

#[test]
fn a_verdict_outlasts_its_account() {
    let mut world = funded(STAKE);
    let id = OrderId { since: nonce(&world, PAYER), random: 1 };
    assert_eq!(send(&mut world, id, id.since, pay(PAYEE, STAKE)), DONE);
    world.idle(4);
    assert!(world.state.account(&public(PAYER)).is_none());
    assert_eq!(send(&mut world, id, id.since, pay(PAYEE, STAKE)), DONE);

    world.order(TREASURY, pay(PAYER, STAKE)).unwrap();
    let since = nonce(&world, PAYER);
    assert_eq!(send(&mut world, id, since, pay(PAYEE, STAKE)), DONE);
    for _copy in 0..2 {
        let registered = send(&mut world, OrderId { since, random: 1 }, since, registration(PAYER));
        assert_eq!(registered, Ok(Outcome::Done { gateway: Some(8) }));
    }
    assert_eq!(world.state.balance(&public(PAYEE)), STAKE);
}

#[test]
fn a_late_copy_of_a_refused_order_is_refused_too() {
    let mut world = funded(STAKE);
    let id = OrderId { since: nonce(&world, PAYER), random: 1 };
    let refused = Ok(Outcome::Refused(Rejection::Funds { have: STAKE, need: 2 * STAKE }));
    assert_eq!(send(&mut world, id, id.since, pay(PAYEE, 2 * STAKE)), refused);
    world.order(TREASURY, pay(PAYER, STAKE)).unwrap();
    assert_eq!(send(&mut world, id, id.since, pay(PAYEE, 2 * STAKE)), refused);
    assert_eq!((nonce(&world, PAYER), world.state.balance(&public(PAYEE))), (id.since, 0));
}

#[test]
fn an_order_that_was_refused_for_want_of_an_account_stays_refused_once_there_is_one() {
    let mut world = funded(STAKE);
    world.order(PAYER, pay(TREASURY, STAKE)).unwrap();
    let emptied = OrderId { since: nonce(&world, PAYER), random: 1 };
    let without_id = world.sign_order(PAYER, pay(PAYEE, STAKE));
    world.idle(2);
    let first = send(&mut world, emptied, emptied.since, pay(PAYEE, STAKE));
    world.order(TREASURY, pay(PAYER, STAKE)).unwrap();
    world.idle(2);
    world.restart();
    let since = nonce(&world, PAYER);
    let copies = [emptied.since, since].map(|nonce| send(&mut world, emptied, nonce, pay(PAYEE, STAKE)));
    assert!(world.request(without_id).is_err());
    assert_eq!(world.state.balance(&public(PAYEE)), 0);
    assert!(copies.iter().chain([&first]).all(|answer| *answer == Ok(Outcome::Refused(Rejection::NoAccount))));
    assert_eq!(send(&mut world, OrderId { since, random: 2 }, since, pay(PAYEE, STAKE)), DONE);
}

fn add_verdicts(world: &mut World, count: usize) {
    for random in 0..count as u64 {
        let since = nonce(world, TREASURY);
        let order = Order { signer: public(TREASURY), nonce: since, action: pay(TREASURY, 1) };
        let named = Command::NamedOrder(NamedOrder { id: OrderId { since, random }, order });
        assert_eq!(world.state.apply(named, 0), DONE);
    }
}

#[test]
fn a_refused_order_does_not_run_once_its_verdict_is_dropped() {
    let mut world = funded(STAKE);
    world.idle(2);
    let id = OrderId { since: nonce(&world, PAYER), random: 1 };
    for id in [id, OrderId { random: 2, ..id }] {
        assert!(matches!(send(&mut world, id, id.since, pay(PAYEE, 2 * STAKE)), Ok(Outcome::Refused(_))));
    }
    world.order(TREASURY, pay(PAYER, STAKE)).unwrap();
    add_verdicts(&mut world, MAX_VERDICTS - 1);
    world.restart();
    let since = nonce(&world, PAYER);
    for nonce in [id.since, since] {
        assert_eq!(send(&mut world, id, nonce, pay(PAYEE, 2 * STAKE)), Err(Rejection::Forgotten));
    }
    assert_eq!(send(&mut world, OrderId { since, random: 3 }, since, pay(PAYEE, 2 * STAKE)), DONE);
}

#[test]
fn a_dropped_verdict_never_lets_its_order_run_again_and_holds_up_no_new_one() {
    let mut world = funded(5 * STAKE);
    let old = OrderId { since: nonce(&world, PAYER), random: 1 };
    assert_eq!(send(&mut world, old, old.since, pay(PAYEE, STAKE)), DONE);
    add_verdicts(&mut world, MAX_VERDICTS + 100);
    let since = nonce(&world, PAYER);
    for nonce in [old.since, since] {
        assert_eq!(send(&mut world, old, nonce, pay(PAYEE, STAKE)), Err(Rejection::Forgotten));
    }
    // Two that race, far below the nonces that have been dropped.
    for (random, nonce) in [(2, since), (3, since + 1)] {
        assert_eq!(send(&mut world, OrderId { since, random }, nonce, pay(PAYEE, STAKE)), DONE);
    }
    assert_eq!(world.state.balance(&public(PAYEE)), 3 * STAKE);
}

#[test]
fn the_signature_covers_the_id() {
    let mut world = funded(STAKE);
    let id = OrderId { since: nonce(&world, PAYER), random: 1 };
    let mut request = Request::named_order(&world.chain, &key(PAYER), id, id.since, pay(PAYEE, STAKE));
    if let Request::NamedOrder { order, .. } = &mut request {
        order.id.random = 2;
    }
    assert!(matches!(world.request(request), Err(Rejection::Invalid(_))));
}
