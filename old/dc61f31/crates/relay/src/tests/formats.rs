//! The messages between relays.

use super::*;

#[test]
fn the_wire_format_is_pinned() {
    assert_eq!(subscribe(3).encode(&[]), [0x52, 3, 3, 3, 1][..]);
    let (shard, leaf) = (&cut(0, Slot(1), &Bytes::from_static(b"tide"))[0], blake3::hash(b"tide"));
    let shape = [4, 0, 0, 0, 1, 1, 0, 0, 0, 0, 1, 0, 0, 0];
    let head = [&[0x52, 3, 0][..], &1u64.to_le_bytes(), &shape, &leaf.as_bytes()[..16]].concat();
    assert_eq!((&shard[..41], &shard[41 + 64..]), (&head[..], &b"\x01\0\0\0\0\0tide"[..]));
}

#[test]
fn mangled_messages_are_canonical_or_refused_and_deliver_nothing_false() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(5);
    let published = [payload(1, 40), payload(2, 3_001)];
    let mut valid: Vec<Bytes> = published.iter().flat_map(|bytes| cut(leader(SLOT), SLOT, bytes)).collect();
    let mut leader = Bench::new(leader(SLOT));
    leader.relay.publish(leader.now, SLOT, published[1].clone(), &[]).unwrap();
    while let Some(Output::Parcel(parcel)) = leader.relay.poll() {
        valid.extend([parcel.code().remove(0).contents, parcel.message]);
    }
    let contacts = vec![Contact { key: key(9).public(), address: ADDRESS }];
    let control = [
        Message::Want { bundle: Hash::ZERO, indices: vec![1] },
        subscribe(4),
        Message::Accept { stripe: 0, path: vec![key(9).public()] },
        Message::Refuse { stripe: 2, leads: contacts.clone() },
        Message::Hello { introduce: true },
        Message::Peers { contacts },
    ];
    valid.extend(control.map(|message| message.encode(&[])));
    let mut delivered = 0;
    for _ in 0..300 {
        let (mut bench, parents) = Bench::follower();
        for _ in 0..30 {
            let mut bytes = valid[rng.random_range(0..valid.len())].to_vec();
            let at = rng.random_range(0..bytes.len().min(300));
            match rng.random_range(0..8) {
                0 => bytes.truncate(at),
                1 => bytes[at] = rng.random(),
                2 => bytes.insert(at, rng.random()),
                _ => {}
            }
            let bytes = Bytes::from(bytes);
            if let Some((message, tail)) = Message::decode(&bytes) {
                assert_eq!(message.encode(&tail), bytes);
            }
            let seen = bench.give(parents[rng.random_range(0..5)], [&bytes]);
            assert!(seen.delivered.iter().all(|bytes| published.contains(bytes)));
            delivered += seen.delivered.len();
            bench.wait(10);
        }
    }
    assert!(delivered > 0);
}
