//! Limits, and input that no honest peer sends.

use super::{ONE_WAY, World, config, config_with_boundless_line};
use crate::{
    Class, Config, MAX_MESSAGE_BYTES, MS, SECOND,
    endpoint::Shared,
    inbound::Inbound,
    limits::{Account, Pool},
    message::{Outgoing, Shape},
    outbound::Block,
    output::Output,
    path::Path,
    session::{Session, Step},
    wire::{self, Body, LossCounts, MAX_HOLES, Progress, Report, Shard, ShardHeader, Stamp},
};

#[test]
fn damaged_and_replayed_datagrams_change_nothing_and_are_never_amplified() {
    const OUTSIDER: usize = 9;
    let mut world = World::new([config(0), config(1)]);
    world.tape = Some(Vec::new());
    world.introduce(0, 1, false);
    world.send_stamped(0, 1, Class::Urgent, 5000);
    world.run(SECOND);
    let (tape, mut random) = (world.tape.replace(Vec::new()).unwrap(), fastrand::Rng::with_seed(3));
    for _ in 0..20_000 {
        let (_, to, mut datagram) = tape[random.usize(..tape.len())].clone();
        let at = random.usize(..datagram.len());
        match random.u8(..4) {
            0 => datagram[at] ^= 1 << random.u8(..8),
            1 => datagram.truncate(at + 1),
            2 => random.fill(&mut datagram[at..]),
            _ => datagram[at % 9] = random.u8(..),
        }
        let received = datagram.len();
        world.arrive(OUTSIDER, to, datagram);
        world.run(MS / 4);
        let answers = world.tape.replace(Vec::new()).unwrap().into_iter().filter(|(_, to, _)| *to == OUTSIDER);
        assert!(answers.map(|(_, _, answer)| answer.len()).sum::<usize>() <= received);
    }
    world.send_stamped(0, 1, Class::Urgent, 5000);
    world.run(SECOND);
    assert_eq!(world.latencies(1), [3 * ONE_WAY, ONE_WAY]);
    assert_eq!(world.stats(1).handshakes, 1);
}

#[test]
fn strangers_are_bounded_and_never_keep_a_gateway_out() {
    let mut small = config(0);
    small.max_strangers = 10;
    let mut world = World::new([small].into_iter().chain((1..200).map(config)));
    world.introduce(0, 1, true);
    world.nodes[1].running = false;
    world.run(SECOND);
    for node in (2..199).chain([1]) {
        world.introduce(node, 0, false);
        world.send_stamped(node, 0, Class::Urgent, 8);
    }
    world.nodes[1].running = true;
    world.run(3 * ONE_WAY);
    assert!(world.nodes[0].inbox.iter().any(|(_, from, _)| *from == world.key(1)));
    world.run(2 * SECOND);
    assert_eq!(world.latencies(0).len(), 11);
    assert!(world.stats(2).handshakes < 20 && world.stats(198).handshakes < 20, "those turned away back off");

    (2..199).for_each(|node| world.nodes[node].running = false);
    world.run(10 * SECOND);
    world.introduce(199, 0, false);
    world.send_stamped(199, 0, Class::Urgent, 8);
    world.run(SECOND);
    assert_eq!(world.latencies(0), [3 * ONE_WAY], "a quiet stranger makes way");
}

#[test]
fn peers_without_priority_share_one_ration_however_much_they_lose() {
    const RATE: usize = 4_000_000;
    let mut world = World::new([Config { ration_bytes_per_s: Some(RATE as u64), ..config_with_boundless_line(0) }]);
    world.nodes.extend(World::new((1..22).map(config)).nodes);
    (1..22).for_each(|peer| world.introduce(0, peer, peer == 1));
    world.set_loss(0.45, 2.0);
    for _ in 0..5 {
        (2..22).for_each(|peer| world.send_stamped(0, peer, Class::Bulk, 1 << 20));
        world.run(SECOND);
    }
    let sent = world.bytes[&0];
    assert!((4 * RATE..5 * RATE + (3 << 19)).contains(&sent), "{sent}");

    // While long messages still wait, a short one passes them, and so does anything to a peer with priority.
    world.set_loss(0.0, 1.0);
    (2..22).for_each(|peer| world.send_stamped(0, peer, Class::Bulk, 1 << 20));
    world.run(100 * MS);
    world.send_stamped(0, 1, Class::Bulk, 100_000);
    world.send_stamped(0, 2, Class::Bulk, 100);
    world.send_stamped(0, 3, Class::Gossip, 60_000);
    world.run(ONE_WAY);
    assert!((1..4).all(|peer| world.latencies(peer).contains(&ONE_WAY)));
}

#[test]
fn unfinished_messages_are_bounded_and_freed() {
    let pool = Pool::default();
    let taken = || pool.load(std::sync::atomic::Ordering::Relaxed);
    let mut inbounds: Vec<_> = (0..20).map(|_| Inbound::new(&pool)).collect();
    for inbound in &mut inbounds {
        for sequence in 0..200 {
            let message_bytes = MAX_MESSAGE_BYTES as u32;
            let header = ShardHeader {
                class: Class::Bulk,
                sequence,
                behind: 0,
                message: sequence,
                message_bytes,
                block: 0,
                index: 0,
            };
            let shard = Shard { header, shape: Shape::new(MAX_MESSAGE_BYTES, 32_768).unwrap(), data: &[0; 32_768] };
            assert_eq!(inbound.accept(0, &shard, false), None);
        }
    }
    assert!((200 << 20..=256 << 20).contains(&taken()));
    let mut account = Account::new(usize::MAX, &pool);
    assert!(!account.take(8 << 20, false) && account.take(16_000, false) && account.take(8 << 20, true));
    inbounds.iter_mut().for_each(|inbound| inbound.sweep(5 * SECOND));
    assert_eq!(taken(), 0);
}

/// A peer with valid keys sends well-formed nonsense, while we keep sending to it.
#[test]
fn a_lying_peer_cannot_break_a_session() {
    for seed in 0..20 {
        let (shared, liar, mut random) = (Shared::new(config(0)), config(1).identity, fastrand::Rng::with_seed(seed));
        let (mut state, hello) = liar.hello(1, &shared.config.identity.key, false).unwrap();
        let (keys, welcome) = shared.config.identity.welcome(1, &hello).unwrap();
        let liar = liar.finish(&mut state, &welcome).unwrap();
        let (mut session, mut path) =
            (Session::new(0, &shared, 1, super::address(1).into(), keys), Path::new(&shared.config));
        let mut accepted = 0;
        for round in 0..3000 {
            // Mostly plausible values, and extreme ones near the end.
            let mut near = |value: u32| match random.u16(..3000) {
                0..100 if round > 2500 => u32::MAX - random.u32(..3),
                100..200 if round > 2500 => random.u32(..),
                _ => (value + random.u32(..8)).saturating_sub(4),
            };
            let mut progress = || {
                let next = near(round / 3);
                Progress {
                    next,
                    holes: (0..near(0) as usize % MAX_HOLES)
                        .map(|_| (next.saturating_sub(near(4) % 9), near(3) as u8))
                        .collect(),
                }
            };
            let progress = [progress(), progress()];
            let counts = LossCounts {
                datagrams: near(round),
                lost: near(round / 2),
                bursts: near(round / 9),
                ended_inside: near(round / 20),
            };
            let report = Report {
                seen: near(round * 2),
                held: near(0),
                queueing: near(5) << 11,
                bytes: near(round * 999),
                counts,
                progress,
            };
            let (sequence, number) = (near(round / 8), near(round * 3));
            let header = ShardHeader {
                class: Class::ALL[near(0) as usize % 3],
                sequence,
                behind: near(20) as u16,
                message: near(round / 200),
                message_bytes: [1000, 256, 20_000, near(600)][near(0) as usize % 4],
                block: near(0) as u16,
                index: (near(3) as u8).wrapping_sub(2),
            };
            let mut body = Vec::new();
            Body::encode_header(
                &mut body,
                [round % 5 == 0, round % 3 == 0, round % 7 == 0],
                Stamp::at(u64::from(near(round)) * 3 * MS),
            );
            body.extend(report.encode());
            header.encode(Shape::new(header.message_bytes.max(256) as usize, 256).unwrap(), &[1; 256], &mut body);
            let mut datagram = Vec::new();
            liar.cipher.seal(wire::Kind::Sealed, 1, number, &mut datagram, |sealed| sealed.extend(body));

            let mut out = Output::default();
            let mut step = Step { now: u64::from(round) * 3 * MS, shared: &shared, path: &mut path, out: &mut out };
            let class = Class::ALL[round as usize % 3];
            let message = Outgoing::new(class, vec![0; 3000].into(), 1200).unwrap().into();
            session.add_block(&mut step, Block { message, id: session.next_sequence(class), at: 0 });
            accepted += usize::from(session.receive(&mut step, &mut datagram, 0));
            session.after_receiving(&mut step);
            session.on_timer(&mut step);
            assert!(session.deadline() > step.now);
        }
        assert!(accepted > 1000, "only {accepted} got past the decoder");
    }
}
