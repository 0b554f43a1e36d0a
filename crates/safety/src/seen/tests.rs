use tidewater_rules::{ChainId, Header, Opening, SecretKey};

use super::*;

/// How many of 300 new transactions a leader orders if repeats are known by `key_bytes` of an id, and whether a witness agrees.
fn ordered_with_keys_of(key_bytes: usize) -> (u32, bool) {
    KEY_BYTES.set(key_bytes);
    let (chain, key, seen) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]), Seen::default());
    let mut draft = Draft { seen: &seen, chain, slot: Slot(1), expiries: HashMap::new(), entries: Vec::new() };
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

#[test]
fn a_fragment_that_lost_before_a_gap_of_slots_does_not_count_while_its_entries_can_be_ordered_again() {
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let first_of = |slot, parent: &Header| {
        let opening = Some((Slot(slot), Opening::new(Vec::new(), Basis::Closing(*parent))));
        Arc::new(Fragment::sign(&chain, &key, parent, opening, Entries::default(), false))
    };
    let kept = first_of(1, &Header::genesis(&chain));
    let lost = first_of(5, kept.header());
    for (slot, is_too_old) in [(5 + VALIDITY_SLOTS, false), (6 + VALIDITY_SLOTS, true)] {
        let mut seen = Seen::default();
        seen.finalize(&[kept.clone(), first_of(slot, kept.header())]);
        assert_eq!((seen.includes(&kept.id()), seen.includes(&lost.id())), (true, is_too_old));
    }
}
