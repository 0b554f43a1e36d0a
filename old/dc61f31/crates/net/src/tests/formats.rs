//! The wire format, the code and the redundancy tables.

use crate::{
    Class, MAX_MESSAGE_BYTES, code,
    message::{Outgoing, Shape},
    redundancy::{Aim, Loss},
    wire::{Body, LossCounts, Progress, Report, Shard, ShardHeader, Stamp},
};

fn encode(body: &Body) -> Vec<u8> {
    let mut out = Vec::new();
    Body::encode_header(&mut out, [body.ask, body.follows, body.offers_link], body.stamp);
    out.extend(body.report.iter().flat_map(Report::encode));
    body.shards.iter().for_each(|shard| shard.header.encode(shard.shape, shard.data, &mut out));
    if !body.plain.is_empty() {
        out.push(crate::wire::PLAIN);
        out.extend_from_slice(body.plain);
    }
    out
}

fn sample() -> Vec<u8> {
    let progress = [Progress { next: 9, holes: vec![(7, 2)] }, Progress::default()];
    let counts = LossCounts { datagrams: 5, lost: 6, bursts: 7, ended_inside: 8 };
    let report = Report { seen: 1, held: 2, queueing: 3, bytes: 4, counts, progress };
    let whole =
        ShardHeader { class: Class::Bulk, sequence: 6, behind: 1, message: 6, message_bytes: 2, block: 0, index: 0 };
    let part = ShardHeader { class: Class::Gossip, message: 5, message_bytes: 400, index: 3, ..whole };
    let shards = vec![
        Shard { header: whole, shape: Shape::new(2, 2).unwrap(), data: b"hi" },
        Shard { header: part, shape: Shape::new(400, 224).unwrap(), data: &[0xaa; 224] },
    ];
    encode(&Body {
        ask: true,
        follows: true,
        offers_link: false,
        stamp: Stamp::at(0x80),
        report: Some(report),
        shards,
        plain: &[],
    })
}

#[test]
fn the_body_format_is_pinned() {
    let hex: String = sample().iter().map(|byte| format!("{byte:02x}")).collect();
    let expected = "03 080000 \
                    01 01000000 02000000 03000000 04000000 05000000 06000000 07000000 08000000 09000000 01 020002 00000000 00 \
                    05 06000000 0100 0200 6869 \
                    0a 06000000 0100 e000 050000 900100 0000 03";
    assert_eq!(hex, expected.replace(' ', "") + &"aa".repeat(224));
}

#[test]
fn whatever_decodes_encodes_to_the_same_bytes() {
    let (mut random, mut decoded) = (fastrand::Rng::with_seed(4), 0);
    for _ in 0..200_000 {
        let mut input = sample();
        for _ in 0..random.usize(..4) {
            let at = random.usize(..input.len() - 224);
            input[at] = random.u8(..) >> random.u8(..8);
        }
        if random.bool() {
            input.resize(random.usize(..400), 0);
        }
        if let Some(body) = Body::decode(&input) {
            let encoded = encode(&body);
            assert_eq!(encoded, input[..encoded.len()]);
            assert!(input.get(encoded.len()).is_none_or(|next| *next == 0), "only padding may follow");
            decoded += 1;
        }
    }
    assert!(decoded > 10_000);
}

#[test]
fn every_size_has_a_shape_that_fits() {
    let zeros = bytes::Bytes::from(vec![0; MAX_MESSAGE_BYTES]);
    for datagram_bytes in [512, 1200, 1472, 9000, 60_000] {
        for bytes in (1..130_000).chain((0..=MAX_MESSAGE_BYTES).rev().step_by(9973)) {
            let shape = Outgoing::new(Class::Bulk, zeros.slice(..bytes), datagram_bytes).unwrap().shape;
            assert!(shape.datagram_bytes() <= datagram_bytes);
            assert_eq!(shape.span(shape.blocks() - 1).end, bytes.next_multiple_of(shape.shard_bytes));
        }
    }
}

/// The library picks its vector instructions by CPU, and the two ends of a link may differ.
#[test]
fn parity_is_the_same_on_every_cpu() {
    let double = |a: u8| (a << 1) ^ if a >= 0x80 { 0x1d } else { 0 };
    let times = |a: u8, b: u8| (0..8).rev().fold(0, |sum, bit| double(sum) ^ (a * (b >> bit & 1)));
    let data: Vec<u8> = (0..=255).chain(0..23).collect();
    for index in 1..=255 {
        let mut parity = vec![0; data.len()];
        code::encode(&data, index, &mut parity);
        assert_eq!(Vec::from_iter(parity.iter().map(|byte| times(*byte, index))), data);
    }
}

#[test]
fn any_shards_of_the_right_number_rebuild_a_block() {
    let mut random = fastrand::Rng::with_seed(5);
    for _ in 0..1000 {
        let (shards, size) = (random.usize(1..=code::MAX_DATA_SHARDS), random.usize(1..100));
        let mut data = vec![0; shards * size];
        random.fill(&mut data);
        let range = random.usize(shards..=code::MAX_SHARDS);
        let (mut rebuilt, mut present, mut parity) = (vec![0; data.len()], 0, Vec::new());
        for index in random.choose_multiple(0..range, shards) {
            if index < shards {
                rebuilt[index * size..][..size].copy_from_slice(&data[index * size..][..size]);
                present |= 1 << index;
            } else {
                let mut shard = vec![0; size];
                code::encode(&data, index as u8, &mut shard);
                parity.push((index as u8, shard));
            }
        }
        code::rebuild(&mut rebuilt, present, &mut parity);
        assert_eq!(rebuilt, data);
    }
}

#[test]
fn shard_counts_match_the_closed_forms() {
    assert_eq!(Loss::default().shards(Aim::Sure, 14), 14);
    let chain = |rate, stay| Loss { rate, stay, send_stay: stay, is_by_datagram: false };
    // The estimate rounds up to a rate of 0.25. A fifth copy would gain 0.75 * 0.25^4, which is under 0.003.
    assert_eq!(chain(0.24, 0.24).shards(Aim::Sure, 1), 4);
    // Copy n gains 0.25 * 0.5^(n - 1), which is under 0.003 from n = 8.
    assert_eq!(chain(0.24, 0.49).shards(Aim::Sure, 1), 7);
    // 0.25^3 is the first power below 1/50.
    assert_eq!(chain(0.24, 0.24).shards(Aim::Likely, 1), 3);
    for aim in [Aim::Sure, Aim::Likely, Aim::Cheap] {
        for needed in 1..=code::MAX_DATA_SHARDS {
            assert!((needed..=code::MAX_SHARDS).contains(&chain(1.0, 1.0).shards(aim, needed)));
        }
    }
}
