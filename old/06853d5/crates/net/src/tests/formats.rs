//! The wire format, the code and the redundancy tables.

use crate::{
    Class, MAX_MESSAGE_BYTES, code,
    message::Outgoing,
    redundancy::Loss,
    wire::{Body, LossCounts, Progress, Report, ShardHeader},
};

fn encode(body: &Body) -> Vec<u8> {
    let mut out = Vec::new();
    let report = body.report.as_ref().map(Report::encode).unwrap_or_default();
    Body::encode_head(&mut out, body.ask, &report, body.shard.as_ref().map(|shard| &shard.header));
    out.extend(body.shard.iter().flat_map(|shard| shard.data));
    out
}

fn sample() -> Vec<u8> {
    let progress = [Progress { next: 9, holes: vec![(7, 2)] }, Progress::default()];
    let report = Report { seen: 1, held: 2, counts: LossCounts { datagrams: 3, lost: 4, bursts: 5 }, progress };
    let header =
        ShardHeader { class: Class::Bulk, sequence: 6, behind: 1, message: 6, message_bytes: 2, block: 0, index: 0 };
    let mut out = Vec::new();
    Body::encode_head(&mut out, true, &report.encode(), Some(&header));
    out.extend(b"hi");
    out
}

#[test]
fn the_body_format_is_pinned() {
    let hex: String = sample().iter().map(|byte| format!("{byte:02x}")).collect();
    let expected = "0e 01000000 02000000 03000000 04000000 05000000 09000000 01 020002 00000000 00 \
                    06000000 0100 06000000 02000000 0000 00 6869";
    assert_eq!(hex, expected.replace(' ', ""));
}

#[test]
fn whatever_decodes_encodes_to_the_same_bytes() {
    let (mut random, mut decoded) = (fastrand::Rng::with_seed(4), 0);
    for _ in 0..200_000 {
        let mut input = sample();
        for _ in 0..random.usize(..4) {
            let at = random.usize(..input.len());
            input[at] = random.u8(..) >> random.u8(..8);
        }
        if random.bool() {
            input.resize(random.usize(..400), 0);
        }
        if let Some(body) = Body::decode(&input) {
            assert_eq!(encode(&body), input);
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
    assert_eq!(Loss::default().shards(Class::Urgent, 14), 14);
    // The estimate rounds up to a rate of 0.25, and 0.25^6 is the first power below 1/3000.
    assert_eq!(Loss { rate: 0.24, stay: 0.24 }.shards(Class::Urgent, 1), 6);
    // 0.25 * 0.5^(n - 1) is below 1/3000 from n = 11.
    assert_eq!(Loss { rate: 0.24, stay: 0.49 }.shards(Class::Urgent, 1), 11);
    for class in Class::ALL {
        for needed in 1..=code::MAX_DATA_SHARDS {
            assert!((needed..=code::MAX_SHARDS).contains(&Loss { rate: 1.0, stay: 1.0 }.shards(class, needed)));
        }
    }
}
