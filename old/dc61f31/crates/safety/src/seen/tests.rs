use tidewater_rules::{ChainId, Header, Opening, SecretKey};

use super::*;

/// How many of 300 new transactions a leader orders if repeats are known by `key_bytes` of an id, and whether a witness agrees.
fn ordered_with_keys_of(key_bytes: usize) -> (u32, bool) {
    KEY_BYTES.set(key_bytes);
    let (chain, key, seen) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]), Seen::default());
    let mut draft =
        Draft { seen: &seen, chain, slot: Slot(1), rules: 5, expiries: HashMap::new(), entries: Vec::new() };
    for nonce in 0..300 {
        draft.add(Transaction::sign(&chain, &key, nonce, Slot(9), &[]).unwrap());
    }
    let parent = Header::genesis(&chain);
    let opening = Some((Slot(1), Opening::new(Vec::new(), Basis::Closing(parent))));
    let fragment = Fragment::sign(&chain, &key, &parent, opening, draft.entries().iter().collect(), false);
    (fragment.header().count, Seen::default().push(Arc::new(fragment)).is_none())
}

#[test]
fn a_user_whose_transactions_collide_cannot_part_a_leader_from_its_witnesses() {
    let id = |last| Hash(std::array::from_fn(|at| if at == 31 { last } else { 7 }));
    assert!(key(&id(0)) != key(&id(1)), "the key is the whole id");
    assert_eq!(ordered_with_keys_of(32), (300, true));
    // Among 300 ids, some begin with the same byte.
    assert!(matches!(ordered_with_keys_of(1), (1..=256, true)));
}
