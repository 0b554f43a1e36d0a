//! Messages that are queued for the chain.

use tidewater_inbox::{Action, DEPOSITS, OrderId, Outcome, Rejection, Request, Sealed};
use tidewater_rules::{LATEST_RULES, MAX_BLOCK_MESSAGES, MAX_MESSAGE_BYTES, Queue, QueuedMessage, Terms, encode};

use crate::world::{STAKE, TREASURY, World, key, public};

const FEE: u64 = STAKE / 10_000;

fn request(world: &World, random: u64, amount: u64, payload: &[u8]) -> Request {
    let nonce = world.state.account(&public(TREASURY)).unwrap().nonce;
    let action = Action::Enqueue { amount, payload: payload.to_vec() };
    Request::named_order(&world.chain, &key(TREASURY), OrderId { since: nonce, random }, nonce, action)
}

fn enqueue(world: &mut World, amount: u64, payload: &[u8]) -> Result<u64, Rejection> {
    // A refusal uses no nonce, so the id must differ by something else.
    let random = amount ^ payload.len() as u64 ^ world.now.0 << 32;
    match world.request(request(world, random, amount, payload))? {
        Outcome::Queued(number) => Ok(number),
        Outcome::Refused(rejection) => Err(rejection),
        other => panic!("{other:?}"),
    }
}

#[test]
fn blocks_commit_to_each_message_once_and_in_order_with_no_gateway_up() {
    let mut world = World::new(8);
    world.idle(2);
    let first = request(&world, 1, 500, b"deposit");
    assert_eq!(world.request(first.clone()), Ok(Outcome::Queued(0)));
    assert_eq!(enqueue(&mut world, 0, b"forced"), Ok(1));
    world.restart();
    world.idle(4);
    assert_eq!(world.request(first), Ok(Outcome::Queued(0)), "a retry learns the number, and queues nothing");
    assert_eq!(enqueue(&mut world, 7, b""), Ok(2));
    world.idle(2);

    let mut queue = None;
    for sealed in &world.blocks {
        queue = Queue::extended(queue, &sealed.messages);
        assert_eq!(sealed.block.queue, queue);
        assert_eq!(&borsh::from_slice::<Sealed>(&encode(sealed)).unwrap(), sealed);
    }
    assert_eq!(Vec::from_iter(world.blocks.iter().map(|sealed| sealed.messages.len())), [0, 2, 0, 1]);
    let sent = [(0, 500, &b"deposit"[..]), (1, 0, b"forced"), (2, 7, b"")];
    let mut sent = sent.map(|(number, amount, payload)| QueuedMessage {
        number,
        sender: public(TREASURY),
        amount,
        payload: payload.to_vec(),
    });
    assert_eq!(Queue::extended(None, &sent), queue);
    sent[0].amount += 1;
    assert_ne!(Queue::extended(None, &sent), queue);
    assert_eq!((world.state.balance(&DEPOSITS), world.state.totals().burnt), (507, 3 * FEE));
    assert_eq!(world.state.balance(&public(TREASURY)), 100 * STAKE - 507 - 3 * FEE);
}

#[test]
fn what_is_too_long_too_dear_or_one_too_many_is_refused_and_costs_nothing() {
    let mut world = World::new(8);
    assert!(enqueue(&mut world, 0, &[0; MAX_MESSAGE_BYTES + 1]).unwrap_err().to_string().contains("at most 1024"));
    for amount in [100 * STAKE, u64::MAX] {
        assert!(matches!(enqueue(&mut world, amount, b""), Err(Rejection::Funds { .. })));
    }
    assert!(world.order(TREASURY, Action::Transfer { to: DEPOSITS, amount: STAKE }).is_err());
    assert_eq!(world.state.balance(&public(TREASURY)), 100 * STAKE);
    for number in 0..MAX_BLOCK_MESSAGES as u64 {
        assert_eq!(enqueue(&mut world, 0, &[0; MAX_MESSAGE_BYTES]), Ok(number));
    }
    assert!(matches!(enqueue(&mut world, 0, b""), Err(Rejection::TooMany(_))));
    assert_eq!(world.state.totals().burnt, MAX_BLOCK_MESSAGES as u64 * FEE);
    world.idle(2);
    assert_eq!(enqueue(&mut world, 0, b""), Ok(MAX_BLOCK_MESSAGES as u64));
}

#[test]
fn an_order_that_meets_a_full_block_is_undecided_and_runs_once_in_a_later_one() {
    for version in [7, 8] {
        let mut world = World::of_version(version, 8);
        (0..MAX_BLOCK_MESSAGES as u64).for_each(|number| assert_eq!(enqueue(&mut world, 0, b""), Ok(number)));
        let deposit = request(&world, 1, 500, b"deposit");
        let Request::NamedOrder { order, .. } = &deposit else { unreachable!() };
        assert!(matches!(world.state.screen_order(order), Err(Rejection::TooMany(_))));
        // Orders that race for the last place all pass the leader's screen.
        let raced = world.request(deposit.clone());
        world.idle(2);
        if version == 7 {
            assert!(matches!(raced, Ok(Outcome::Refused(Rejection::TooMany(_)))), "stored logs replay as they ran");
            continue;
        }
        assert!(matches!(raced, Err(Rejection::TooMany(_))));
        for _ in 0..2 {
            assert_eq!(world.request(deposit.clone()), Ok(Outcome::Queued(MAX_BLOCK_MESSAGES as u64)));
        }
        assert_eq!(world.state.balance(&DEPOSITS), 500);
    }
}

#[test]
fn an_older_chain_takes_messages_only_once_its_log_has_reached_the_new_rules() {
    let mut world = World::of_version(4, 8);
    world.adopt(8, &Terms { rules: LATEST_RULES, ..world.schedule().newest_terms() });
    assert!(enqueue(&mut world, 0, b"").unwrap_err().to_string().contains("version 5"));
    world.run(1);
    assert_eq!(enqueue(&mut world, 0, b""), Ok(0));
}
