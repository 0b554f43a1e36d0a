//! What no honest peer sends on a link.

use super::links::linked;
use crate::{
    Effort, MAX_MESSAGE_BYTES, MS, SECOND,
    links::format::{Acknowledgement, Content, Frame, Header, Place, decode_holes, encode_holes},
    wire::{Kind, Stamp},
};

#[test]
fn the_format_is_as_documented() {
    let acknowledgement = Acknowledgement { known: 1, seen: 2, held: 5, queueing: 6, bytes: 3, counts: [7, 8, 9, 10] };
    let (stamp, content) = (Stamp::at(0x80), Content::Parity(15..27));
    let header = Header {
        ask: true,
        follows: false,
        calls_for_lull: true,
        is_throttled: false,
        stamp,
        acknowledgement,
        floor: 4,
        content,
    };
    let place = Some(Place { first_symbol: 13, message_bytes: 300, offset: 14 });
    let mut out = Vec::new();
    header.encode(&mut out);
    [None, place].into_iter().for_each(|place| Frame { place, data: b"a" }.encode(&mut out));
    encode_holes(10, [12, 13, 20].into_iter(), &mut out);
    let expected: [&[u8]; 4] = [
        &[0x25, 8, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 4, 0, 0, 0],
        &[5, 0, 6, 0, 7, 0, 8, 0, 9, 0, 10, 0, 11, 0, 12],
        &[1, 1, 0, b'a', 2, 1, 0, 13, 0, 0, 0, 44, 1, 0, 14, 0, 0, b'a'],
        &[2, 0, 2, 0, 6, 0, 1, 0],
    ];
    assert_eq!(out, expected.concat());
    let input = &mut &out[..];
    assert_eq!(Header::decode(input), Some(header));
    assert_eq!([(); 2].map(|()| Frame::decode(input).unwrap().place), [None, place]);
    assert!(decode_holes(10, input).eq([12..14, 20..21]));
}

#[test]
fn damaged_and_replayed_datagrams_deliver_nothing() {
    let mut world = linked(2);
    world.tape = Some(Vec::new());
    for effort in [Effort::Sure, Effort::Once] {
        world.post_stamped(0, &[1], effort, 100);
        world.run(100 * MS);
    }
    assert_eq!(world.latencies(1).len(), 2);
    let (before, mut count) = (world.stats(1).datagrams_rejected, 0);
    for (_, _, datagram) in world.tape.take().unwrap().into_iter().filter(|(from, ..)| *from == 0) {
        for at in 5..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[at] ^= 0x10;
            for bad in [damaged, datagram[..=at].to_vec()] {
                world.arrive(0, 1, bad);
                count += 1;
            }
        }
    }
    assert!(count > 500 && world.nodes[1].inbox.is_empty());
    assert_eq!(world.stats(1).datagrams_rejected - before, count);
}

#[test]
fn a_lying_peer_breaks_nothing_and_delays_no_other_link() {
    for seed in 0..8 {
        let (mut world, mut random, mut lease) = (linked(3), fastrand::Rng::with_seed(seed), None);
        let victim = world.key(0);
        world.step(1, |endpoint, now, out| endpoint.configure(now, victim, out, |peer| lease = peer.leases().last()));
        let lease = lease.unwrap();
        // Its session goes on answering pings, and its link is replaced.
        world.nodes[1].mesh = None;
        for round in 0..3000 {
            // Mostly plausible values, and extreme ones near the end.
            let mut near = |value: u32| match random.u16(..3000) {
                0..100 if round > 2500 => u32::MAX - random.u32(..300),
                100..200 if round > 2500 => random.u32(..),
                _ => (value + random.u32(..8)).saturating_sub(4),
            };
            let (known, seen, bytes) = (near(round / 16), near(round / 6), near(round * 999));
            let [held, queueing, counts @ ..] =
                [0, 300, round, round / 2, round / 9, round / 20].map(|value| near(value) as u16);
            let floor = near(round / 4).min(u32::MAX - 200);
            let index = floor + near(20) % 100;
            let content = match near(4) % 4 {
                0 => Content::Holes,
                1 => Content::Symbol(index),
                2 => Content::Parity(index..index + near(3) % 100),
                _ => Content::Loose { copy: near(0) as u8, copies: near(8) as u8 },
            };
            let place =
                Place { first_symbol: near(floor), message_bytes: near(900) as usize, offset: near(300) as usize };
            let acknowledgement = Acknowledgement { known, seen, held, queueing, bytes, counts };
            let [ask, follows, calls_for_lull, is_throttled] = [5, 3, 7, 2].map(|every| round % every == 0);
            let stamp = Stamp::at(u64::from(near(round)) * MS);
            let header = Header { ask, follows, calls_for_lull, is_throttled, stamp, acknowledgement, floor, content };
            let mut datagram = Vec::new();
            lease.cipher.seal(Kind::Prompt, lease.id, near(round * 9), &mut datagram, |body| {
                header.encode(body);
                match header.content {
                    Content::Holes => encode_holes(0, near(2) % 9..near(9) % 5000, body),
                    _ => Frame { place: Some(place), data: &vec![1; near(450) as usize % 999] }.encode(body),
                }
            });
            world.arrive(1, 0, datagram);
            world.post_stamped(0, &[1, 2], Effort::Sure, 2000);
            world.run(MS);
        }
        world.run(SECOND / 10);
        assert!(world.stats(0).datagrams_rejected < 1500 && world.stats(0).repairs > 0, "{:?}", world.stats(0));
        assert!(world.nodes[0].inbox.iter().all(|(.., message)| (1..=MAX_MESSAGE_BYTES).contains(&message.len())));
        assert_eq!(world.latencies(2), [super::ONE_WAY; 3000]);
    }
}
