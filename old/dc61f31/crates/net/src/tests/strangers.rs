//! What strangers cannot take from the peers that a node depends on.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use super::{ELSEWHERE, ONE_WAY, World, address, config};
use crate::{
    Class, Config, MAX_MESSAGE_BYTES, MS, SECOND,
    handshake::HANDSHAKE_BYTES,
    inbound::Inbound,
    limits::{Account, Pool},
    message::{Outgoing, Shape},
    output::Output,
    wire::{self, Kind, Shard, ShardHeader},
};

/// A hello in form only.
fn junk_hello(id: u32) -> Vec<u8> {
    let mut hello = wire::prefix(Kind::Hello, id).to_vec();
    hello.resize(HANDSHAKE_BYTES, 9);
    hello
}

#[test]
fn a_message_is_charged_for_what_has_arrived_and_not_for_what_it_claims() {
    let pool = Pool::default();
    let (mut inbound, shape) = (Inbound::new(&pool), Shape::new(MAX_MESSAGE_BYTES, 1024).unwrap());
    for sequence in 0..1000 {
        let (class, message_bytes) = (Class::Bulk, MAX_MESSAGE_BYTES as u32);
        let header = ShardHeader { class, sequence, behind: 0, message: sequence, message_bytes, block: 0, index: 0 };
        assert_eq!(inbound.accept(0, &Shard { header, shape, data: &[0; 1024] }, false), None);
    }
    assert!((1000 * 1024..6 * 1000 * 1024).contains(&pool.load(Relaxed)), "{pool:?}");
}

#[test]
fn a_follower_whose_pool_is_used_up_still_assembles_what_its_feeders_send() {
    let mut world = World::new((0..3).map(config));
    let mut hoard = Account::new(usize::MAX, &world.nodes[0].endpoint.shared.pool);
    while hoard.take(1024, false) {}
    world.nodes[0].endpoint.shared.feeders.write().insert(world.key(1));
    for sender in [1, 2] {
        world.introduce(sender, 0, false);
        world.send_stamped(sender, 0, Class::Bulk, 1 << 20);
    }
    world.run(SECOND);
    assert_eq!(world.nodes[0].inbox.iter().map(|(_, from, _)| *from).collect::<Vec<_>>(), [world.key(1)]);
}

#[test]
fn hellos_forged_in_a_gateways_name_do_not_keep_it_out() {
    let mut world = World::new((0..2).map(config));
    let key = world.key(1);
    world.step(0, |endpoint, now, out| {
        endpoint.configure(now, key, out, |peer| {
            peer.set_addresses(&[address(1)]);
            peer.path.priority = true;
        });
    });
    let mut ids = 0..;
    let mut flood_for = |world: &mut World, span| {
        for _ in 0..span / MS {
            // The hellos of node 0 would open a session from the other side, so they are lost.
            world.in_flight.retain(|_, (from, _, datagram)| *from != 0 || datagram[0] != Kind::Hello as u8);
            world.run(MS / 2);
            ids.by_ref().take(5).for_each(|id| world.arrive(1, 0, junk_hello(id)));
            world.run(MS / 2);
        }
    };
    flood_for(&mut world, 100 * MS);
    world.introduce(1, 0, true);
    world.send_stamped(1, 0, Class::Urgent, 8);
    flood_for(&mut world, 200 * MS);
    assert_eq!(world.latencies(0), [5 * ONE_WAY], "it costs one more round trip");
}

#[test]
fn a_gateway_does_no_key_exchange_for_a_hello_on_the_receiving_thread() {
    let mut world = World::new([Config { ration_bytes_per_s: Some(1 << 20), ..config(0) }, config(1)]);
    world.introduce(0, 1, true);
    let mut out = Output::default();
    for id in 0..1000 {
        let from = address(1 + id as usize % 2);
        world.nodes[0].endpoint.receive(0, from.into(), &mut junk_hello(id), HANDSHAKE_BYTES, &mut out);
    }
    assert_eq!(world.stats(0).handshakes_refused, 0, "junk is found out only by a key exchange");
    let reserved = out.hellos.iter().filter(|hello| hello.reserved).count();
    assert_eq!((reserved, out.hellos.len()), (2, 502), "a forger gets little into the gateways' queue");
}

#[test]
fn a_cookie_holds_for_one_address_one_process_and_a_while() {
    let (identity, restarted) = (config(0).identity, config(0).identity);
    let cookie = identity.cookie(0, address(1));
    assert_eq!(identity.cookie(SECOND, address(1)), cookie);
    let others = [
        identity.cookie(0, address(2)),
        identity.cookie(0, ([127, 0, 0, 2], 1).into()),
        identity.cookie(300 * SECOND, address(1)),
        restarted.cookie(0, address(1)),
    ];
    assert!(!others.contains(&cookie));
}

/// Each send looks at all blocks that wait, with the peer's lock held.
#[test]
fn a_burst_of_answers_to_a_stranger_leaves_few_blocks_waiting() {
    let mut world = World::new((0..2).map(config));
    world.introduce(1, 0, false);
    world.send(1, 0, Class::Urgent, vec![1]);
    world.run(SECOND);
    let (stranger, answer) = (world.key(1), Arc::new(Outgoing::new(Class::Gossip, vec![2].into(), 1_200).unwrap()));
    world.step(0, |endpoint, now, out| endpoint.send(now, &stranger, &vec![&answer; 10_000], out));
    let stats = world.stats(0);
    assert_eq!((stats.messages_sent, stats.messages_dropped), (512, 9_488));
    world.run(SECOND);
    world.send(0, 1, Class::Gossip, vec![3]);
    world.run(SECOND);
    assert_eq!(world.nodes[1].inbox.last().unwrap().2, vec![3]);
}

#[test]
fn an_address_that_holds_all_places_makes_way_for_another() {
    let mut world = World::new((0..=ELSEWHERE as u8).map(config));
    world.nodes[0].endpoint.shared.config.max_strangers = 10;
    for second in 0..3 {
        // Some of these are refused again and again, just before the newcomer.
        for node in (1..20).chain((second == 2).then_some(ELSEWHERE)) {
            world.introduce(node, 0, false);
            world.send_stamped(node, 0, Class::Urgent, 8);
        }
        world.run(SECOND);
    }
    assert!(world.nodes[0].inbox.iter().any(|(_, from, _)| *from == world.key(ELSEWHERE)));
}

#[test]
fn an_address_that_uses_up_all_handshakes_delays_no_other() {
    let mut world = World::new((0..=ELSEWHERE as u8).map(config));
    world.introduce(ELSEWHERE, 0, false);
    world.send_stamped(ELSEWHERE, 0, Class::Urgent, 8);
    for ms in 0..20 {
        (0..200).for_each(|n| world.arrive(1, 0, junk_hello(ms * 200 + n)));
        // What has accrued since is used up again before the newcomer's hello is read.
        world.now += MS;
        (0..5).for_each(|n| world.arrive(1, 0, junk_hello(u32::MAX - ms * 5 - n)));
        world.run(0);
    }
    assert_eq!(world.latencies(0), [3 * ONE_WAY]);
}

/// How long a newcomer's first message takes, if it arrives in 100 ms. Half of the flood's hellos come from these addresses.
fn newcomers_latency(true_addresses: u32) -> Vec<u64> {
    let mut world = World::new((0..=ELSEWHERE as u8).map(config));
    world.nodes.iter_mut().take(ELSEWHERE).skip(1).for_each(|node| node.running = false);
    let mut ids = 0u32..;
    let mut flood_for = |world: &mut World, span| {
        for id in ids.by_ref().take(span as usize / 100) {
            let is_true = id % 2 == 0 && true_addresses > 0;
            let host = if is_true { id / 2 % true_addresses } else { true_addresses + id };
            let from = (((10 << 24) + host).to_be_bytes(), 1).into();
            let mut hello = junk_hello(id);
            if is_true {
                let cookie = world.nodes[0].endpoint.shared.config.identity.cookie(world.now, from);
                hello[HANDSHAKE_BYTES - cookie.len()..].copy_from_slice(&cookie);
            }
            // The flood is read first, and takes whatever has accrued.
            world.now += 100;
            world.step(0, |endpoint, now, out| endpoint.receive(now, from.into(), &mut hello, HANDSHAKE_BYTES, out));
            world.run(0);
        }
    };
    flood_for(&mut world, 5 * SECOND);
    world.introduce(ELSEWHERE, 0, false);
    world.send_stamped(ELSEWHERE, 0, Class::Urgent, 8);
    flood_for(&mut world, 100 * MS);
    world.latencies(0)
}

#[test]
fn hellos_from_forged_addresses_and_from_many_true_ones_cost_a_newcomer_one_round_trip() {
    assert_eq!([0, 200].map(newcomers_latency), [[5 * ONE_WAY]; 2]);
}

#[test]
fn hellos_from_thousands_of_true_addresses_cost_a_newcomer_one_round_trip() {
    assert_eq!(newcomers_latency(4_000), [5 * ONE_WAY], "the newcomer is delayed");
}

/// Expected to fail: nothing tells those addresses from the newcomer's.
#[test]
#[should_panic(expected = "the newcomer is delayed")]
fn hellos_from_ever_new_true_addresses_cost_a_newcomer_one_round_trip() {
    assert_eq!(newcomers_latency(1_000_000), [5 * ONE_WAY], "the newcomer is delayed");
}
