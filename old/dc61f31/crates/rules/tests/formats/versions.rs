//! What version 5 of the rules adds to signed data, and where that is valid.

use std::sync::Arc;

use tidewater_rules::{
    ArmVote, Basis, Block, Epoch, Fragment, Genesis, Hash, Header, Invalid, LATEST_RULES, LedgerSigned,
    LedgerStatement, Member, Opening, Queue, Replica, Schedule, SecretKey, SignedBlock, SignedHeader, Slot, Terms,
    Verify, WitnessRule, encode,
};

const REPLICA: u32 = 99;
const START_MS: u64 = 1_000_000;

fn key(n: u32) -> SecretKey {
    SecretKey::from_seed([n as u8; 32])
}

/// Slots 0 to 9 run under version 2, the next ten under version 5, and ten more under one that is yet to come.
fn schedule() -> Schedule {
    let text = String::new;
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(REPLICA).public(), address: text() }];
    let genesis = Genesis::new("versions", START_MS, ledger, (0..12).map(member).collect());
    let genesis = Genesis { version: 2, lookahead_slots: 8, epoch_slots: 2, ..genesis };
    let mut schedule = Schedule::new(genesis.clone());
    for (number, rules) in [(1, 5), (2, LATEST_RULES + 1)] {
        let (first_slot, terms) = (Slot(10 * number), Some(Terms { rules, ..genesis.terms() }));
        schedule.insert(Epoch { number, first_slot, end_slot: first_slot + 10, terms, ..genesis.first_epoch() });
    }
    schedule
}

fn header(schedule: &Schedule, slot: u64, time_ms: u64) -> Header {
    Header { slot: Slot(slot), sequence: 1, closing: false, time_ms, ..Header::genesis(schedule.chain()) }
}

fn check(schedule: &Schedule, header: Header) -> Result<(), Invalid> {
    let leader = schedule.duty(header.slot).map_or(0, |duty| duty.leader);
    SignedHeader::sign(schedule.chain(), &key(leader), header).verify(schedule)
}

fn block(schedule: &Schedule, height: u64, signer: u32) -> Arc<SignedBlock> {
    let (zero, tip) = (Hash::ZERO, Header::genesis(schedule.chain()).id());
    let value = Block {
        height,
        time_ms: 1,
        parent: zero,
        tip,
        settled: 0,
        fragment_count: 0,
        fragments_root: zero,
        state_root: zero,
        queue: None,
    };
    Arc::new(LedgerSigned { value, signatures: vec![(0, value.sign(schedule.chain(), &key(signer)))] })
}

#[test]
fn each_slot_has_the_rules_of_its_epoch() {
    let schedule = schedule();
    assert_eq!([9, 10, 19].map(|slot| schedule.rules(Slot(slot))), [Ok(2), Ok(5), Ok(5)]);
    let rules = [9, 10].map(|slot| schedule.duty(Slot(slot)).unwrap().rule);
    assert_eq!(rules, [WitnessRule::SMALL, WitnessRule::LARGE]);
}

#[test]
fn a_version_that_the_program_lacks_is_named_and_blamed_on_nobody() {
    let schedule = schedule();
    let refusal = check(&schedule, header(&schedule, 21, 0)).unwrap_err();
    assert_eq!(refusal, Invalid::UnknownRules { slot: Slot(21), version: LATEST_RULES + 1 });
    assert!(!refusal.is_senders_fault());
    assert_eq!(schedule.lacked_rules(), Some((Slot(20), LATEST_RULES + 1)));
    assert_eq!(schedule.clone().knowing(4).lacked_rules(), Some((Slot(10), 5)));

    let mut value = schedule.epoch(Slot(20)).unwrap().clone();
    value.terms.as_mut().unwrap().extension = vec![1, 2, 3];
    let signed = LedgerSigned { signatures: vec![(0, value.sign(schedule.chain(), &key(REPLICA)))], value };
    assert_eq!(signed.verify(&schedule), Ok(()), "its epoch verifies, whatever settings it has");
}

#[test]
fn a_time_is_valid_from_version_5_on_and_up_to_its_slots_end() {
    let schedule = schedule();
    let end_ms = START_MS + 11 * 2_000;
    for (slot, time_ms, is_valid) in
        [(9, 0, true), (9, 1, false), (10, 1, true), (10, end_ms, true), (10, end_ms + 1, false)]
    {
        assert_eq!(check(&schedule, header(&schedule, slot, time_ms)).is_ok(), is_valid, "{time_ms} in slot {slot}");
    }
    assert!(check(&schedule, Header { ledger_height: 1, ..header(&schedule, 9, 0) }).is_err());
}

#[test]
fn a_leader_gives_the_agreed_time_as_far_as_that_is_valid() {
    let schedule = schedule();
    let (parent, end_ms) = (header(&schedule, 10, START_MS + 500), START_MS + 11 * 2_000);
    let times = [0, START_MS + 700, u64::MAX].map(|clock_ms| schedule.fragment_time_ms(Slot(10), &parent, clock_ms));
    assert_eq!(times, [parent.time_ms, START_MS + 700, end_ms]);
    assert_eq!(schedule.fragment_time_ms(Slot(9), &header(&schedule, 9, 0), START_MS), 0);
}

#[test]
fn time_and_height_never_fall_and_only_an_opening_raises_the_height() {
    let parent = Header { ledger_height: 7, ..header(&schedule(), 10, 50) };
    let next = Header { sequence: 2, parent: parent.hash(), ..parent };
    let first = Header { slot: Slot(11), sequence: 0, ..next };
    for (child, time_ms, ledger_height, follows) in [
        (next, 50, 7, true),
        (next, 51, 7, true),
        (next, 49, 7, false),
        (next, 50, 8, false),
        (next, 50, 6, false),
        (first, 50, 8, true),
        (first, 49, 7, false),
        (first, 0, 0, false),
        (first, 50, 6, false),
    ] {
        let child = Header { time_ms, ledger_height, ..child };
        assert_eq!(child.follows(&parent), follows, "{child:?}");
        assert_eq!(child.conflicts_with(&parent), !follows && child.slot == parent.slot);
    }
}

#[test]
fn an_opening_raises_the_height_only_with_the_ledgers_block() {
    let schedule = schedule();
    let (chain, slot) = (schedule.chain(), Slot(11));
    let parent = Header { closing: true, ledger_height: 7, ..header(&schedule, 10, 50) };
    let leader = key(schedule.duty(slot).unwrap().leader);
    let is_valid = |ledger_height, block| {
        let votes = (0..12).map(|id| ArmVote::sign(chain, &key(id), id, slot, parent.slot)).collect();
        let opening = Opening { block, ..Opening::new(votes, Basis::Closing(parent)) };
        let honest = Fragment::sign(chain, &leader, &parent, Some((slot, opening.clone())), Default::default(), false);
        let header = SignedHeader::sign(chain, &leader, Header { ledger_height, ..honest.header().header });
        let fragment = Fragment::assemble(header, Some(opening), Default::default()).unwrap();
        fragment.follows(&parent) && fragment.check_contents(&schedule).is_ok()
    };
    assert!(is_valid(7, None));
    assert!(is_valid(9, Some(block(&schedule, 9, REPLICA))));
    assert!(!is_valid(9, None));
    assert!(!is_valid(9, Some(block(&schedule, 8, REPLICA))));
    assert!(!is_valid(9, Some(block(&schedule, 9, 0))));
    assert!(!is_valid(6, Some(block(&schedule, 6, REPLICA))));
}

#[test]
fn values_without_the_new_fields_keep_their_bytes_and_the_others_read_back() {
    fn check_layouts<T: borsh::BorshSerialize + borsh::BorshDeserialize + PartialEq>(
        old: T,
        old_bytes: Vec<u8>,
        new: T,
    ) {
        assert_eq!(encode(&old), old_bytes);
        let values = vec![new, old];
        assert!(borsh::from_slice::<Vec<T>>(&encode(&values)).unwrap() == values);
    }
    let schedule = schedule();
    let h = header(&schedule, 10, 0);
    let bytes = encode(&(h.slot, h.sequence, h.first_index, h.count, h.parent, h.entries_root, h.closing, h.opening));
    check_layouts(h, bytes.clone(), Header { time_ms: 5, closing: true, ..h });
    let mut padded = [bytes, vec![0; 16]].concat();
    padded[88] = 2;
    assert!(borsh::from_slice::<Header>(&padded).is_err(), "a header has one encoding");

    let e = schedule.genesis().first_epoch();
    let bytes = encode(&(e.number, e.first_slot, e.end_slot, e.seed, &e.members));
    check_layouts(e, bytes, schedule.epoch(Slot(10)).unwrap().clone());

    let signed = block(&schedule, 3, REPLICA);
    let b = signed.value;
    let bytes =
        encode(&(b.height, b.time_ms, b.parent, b.tip, b.settled, b.fragment_count, b.fragments_root, b.state_root));
    check_layouts(b, bytes, Block { queue: Some(Queue { count: 1, hash: Hash::ZERO }), ..b });

    let o = Opening::new(Vec::new(), Basis::Closing(h));
    check_layouts(o.clone(), encode(&(&o.votes, &o.basis)), Opening { block: Some(signed), ..o });
}
