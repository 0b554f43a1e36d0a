//! Damaged bytes are refused, or decode to a value with that very encoding. None of them passes for signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fastrand::Rng;
use tidewater_rules::{
    ArmVote, Backing, Basis, Board, Certificate, Entries, Fragment, Genesis, Header, Member, Offence, Opening, Promise,
    PublicKey, Record, Replica, Report, Schedule, Seal, SecretKey, Segment, SignedHeader, Slot, Transaction, Verify,
    Vote, VoteKind, Votes, encode,
};

const ROUNDS: u64 = 4_000;

fn key(id: u32) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

/// Slot 1 opened by a takeover, with two fragments and receipts for the second.
struct Sample {
    schedule: Schedule,
    transactions: Vec<Transaction>,
    segment: Segment,
}

fn sample() -> Sample {
    let member = |id| Member {
        id,
        name: "g".into(),
        key: key(id).public(),
        zone: "z".into(),
        address: "a".into(),
        api: "u".into(),
    };
    let ledger = vec![Replica { name: "l".into(), key: key(99).public(), address: "a".into() }];
    let schedule = Schedule::new(Genesis::new("sample", 0, ledger, (0..8).map(member).collect()));
    let (chain, duty) = (schedule.chain(), *schedule.duty(Slot(1)).unwrap());
    let sign = |nonce| Transaction::sign(chain, &key(50), nonce, Slot(9), &[7; 20][..nonce as usize * 5]).unwrap();
    let transactions: Vec<_> = (0..5).map(sign).collect();
    let floor = Arc::new(Certificate::genesis(chain));
    let votes = (0..6).map(|id| ArmVote::sign(chain, &key(id), id, Slot(1), Slot(0))).collect();
    let seals = (0..2).map(|id| Arc::new(seal(&schedule, Slot(1), id).sign(chain, &key(id)))).collect();
    let opening = Some((Slot(1), Opening::new(votes, Basis::Takeover { floor: floor.clone(), seals })));
    let first =
        Fragment::sign(chain, &key(duty.leader), &floor.header, opening, transactions[..3].iter().collect(), false);
    let second =
        Fragment::sign(chain, &key(duty.leader), first.header(), None, transactions[3..].iter().collect(), true);
    let receipt = |id: &u32| (*id, Vote::sign(chain, &key(*id), *id, VoteKind::Receipt, second.id()).signature);
    let mut signatures: Vec<_> = duty.witnesses[..5].iter().map(receipt).collect();
    signatures.sort_unstable();
    let certificates = vec![Arc::new(Certificate { kind: VoteKind::Receipt, header: *second.header(), signatures })];
    Sample { schedule, transactions, segment: Segment { fragments: vec![first.into(), second.into()], certificates } }
}

fn seal(schedule: &Schedule, slot: Slot, signer: u32) -> Seal {
    Seal::blank(slot, signer, Arc::new(Certificate::genesis(schedule.chain())))
}

/// Copies of `bytes` that are cut short, or have a few bytes replaced by none, by extremes or by noise.
fn damaged(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let damage = |seed| {
        let rng = &mut Rng::with_seed(seed);
        let (at, width) = (rng.usize(..bytes.len()), 1 << rng.u32(..4));
        let (head, tail) = (&bytes[..at], bytes.get(at + width..).unwrap_or_default());
        let filler = [0, 1, 0xff, rng.u8(..)][rng.usize(..4)];
        match rng.u32(..8) {
            0 => head.to_vec(),
            1 => [head, &vec![filler; rng.usize(..12)], tail].concat(),
            _ => [head, &vec![filler; width], tail].concat(),
        }
    };
    (0..ROUNDS).map(damage).filter(move |copy| copy != bytes)
}

/// Gives `inspect` whatever still decodes.
fn decode_damaged<T: BorshSerialize + BorshDeserialize>(value: &T, inspect: impl Fn(T)) {
    let mut decoded = 0;
    for bytes in damaged(&encode(value)) {
        if let Ok(value) = borsh::from_slice::<T>(&bytes) {
            assert_eq!(encode(&value), bytes);
            inspect(value);
            decoded += 1;
        }
    }
    assert!(decoded > 50, "only {decoded} decoded");
}

fn no_damage_verifies<T: BorshSerialize + BorshDeserialize + Verify + std::fmt::Debug>(schedule: &Schedule, value: &T) {
    assert_eq!(value.verify(schedule), Ok(()));
    decode_damaged(value, |value| assert!(value.verify(schedule).is_err(), "{value:?}"));
}

#[test]
fn segments() {
    let Sample { schedule, segment, .. } = sample();
    assert!(segment.fragments.iter().all(|fragment| fragment.check_contents(&schedule).is_ok()));
    no_damage_verifies(&schedule, &segment);
}

#[test]
fn promises() {
    let Sample { schedule, transactions, segment } = sample();
    let (first, certificate) = (&segment.fragments[0], segment.certificates[0].clone());
    let (backing, path) = (Backing::Certificate { links: Vec::new(), certificate }, first.tree().path(1..2));
    no_damage_verifies(
        &schedule,
        &Promise { id: transactions[1].id(), index: 1, fragment: *first.header(), path, backing },
    );
}

#[test]
fn seals_and_proofs() {
    let Sample { schedule, segment, .. } = sample();
    let (chain, tip) = (schedule.chain(), *segment.fragments[1].header());
    let reports = vec![Report { ancestors: vec![segment.fragments[0].header().header], tip }];
    no_damage_verifies(
        &schedule,
        &Seal { armed: vec![Slot(1)], reports, ..seal(&schedule, Slot(2), 3) }.sign(chain, &key(3)),
    );
    let rival =
        SignedHeader::sign(chain, &key(schedule.duty(Slot(1)).unwrap().leader), Header { closing: false, ..*tip });
    no_damage_verifies(&schedule, &Offence::ConflictingHeaders(tip, rival));
}

#[test]
fn openings() {
    let Sample { schedule, segment, .. } = sample();
    decode_damaged(segment.fragments[0].opening().unwrap(), |opening| {
        let fragment = Fragment::sign(
            schedule.chain(),
            &key(0),
            &Header::genesis(schedule.chain()),
            Some((Slot(1), opening)),
            Entries::default(),
            false,
        );
        assert!(fragment.check_contents(&schedule).is_err());
    });
}

#[test]
fn records() {
    let Segment { fragments, certificates } = sample().segment;
    let votes = Record::Votes(Votes { wished: Slot(4), armed: vec![Slot(2), Slot(3)], ..Votes::default() });
    let log = [Record::Fragment(fragments[0].clone()), Record::Certificate(certificates[0].clone())];
    for record in log.into_iter().chain([votes, Record::Witnessed(fragments[1].id())]) {
        decode_damaged(&record, drop);
    }
}

#[test]
fn transactions() {
    let Sample { schedule, transactions, .. } = sample();
    let parsed: Vec<_> =
        damaged(transactions[4].bytes()).filter_map(|bytes| Transaction::parse(bytes.into()).ok()).collect();
    assert!(parsed.len() > 1_000 && Transaction::check_each(schedule.chain(), &parsed).iter().all(Result::is_err));
    decode_damaged(&transactions.iter().collect::<Entries>(), |entries| {
        assert_eq!(entries.transactions().collect::<Vec<_>>().iter().collect::<Entries>(), entries);
    });
}

/// A gateway once passed such a promise on to its user, whose index then wrapped round.
#[test]
fn a_header_whose_indexes_overflow_is_refused() {
    let Sample { schedule, segment, .. } = sample();
    let (leader, header) = (key(schedule.duty(Slot(1)).unwrap().leader), segment.fragments[1].header().header);
    let verdict =
        |first_index| SignedHeader::sign(schedule.chain(), &leader, Header { first_index, ..header }).verify(&schedule);
    assert!(verdict(u64::MAX - 2).is_ok() && verdict(u64::MAX - 1).is_err());
}

/// The same header under another valid signature of its leader: a signer is free to choose its nonce.
fn signed_again(schedule: &Schedule, header: &SignedHeader) -> SignedHeader {
    use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
    use sha2::{Digest, Sha512};

    let leader = schedule.duty(header.slot).unwrap().leader;
    let expanded = Sha512::digest([leader as u8; 32]);
    let secret = Scalar::from_bytes_mod_order(clamp_integer(*expanded.first_chunk().unwrap()));
    let nonce = Scalar::from(12_345_u64);
    let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
    let namespace = [&b"tidewater/1/header"[..], &schedule.chain().hash.0].concat();
    let signed = [&[namespace.len() as u8], &namespace[..], &encode(&header.id())].concat();
    let challenge = Sha512::digest([&commitment[..], &key(leader).public().0, &signed].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    let mut again = *header;
    again.signature.0.copy_from_slice(&[commitment, response.to_bytes()].concat());
    again
}

/// A node can get a fragment and its certificate under different signatures, and that is no offence.
#[test]
fn a_promise_holds_if_the_leader_signed_its_header_twice() {
    let Sample { schedule, transactions, segment } = sample();
    let (second, certificate) = (&segment.fragments[1], segment.certificates[0].clone());
    let fragment = signed_again(&schedule, second.header());
    assert!(fragment != certificate.header && fragment.verify(&schedule).is_ok());
    let (backing, path) = (Backing::Certificate { links: Vec::new(), certificate }, second.tree().path(0..1));
    no_damage_verifies(&schedule, &Promise { id: transactions[3].id(), index: 3, fragment, path, backing });
}

#[test]
fn only_a_verdict_that_more_of_the_schedule_could_not_change_is_the_senders_fault() {
    let schedule = sample().schedule;
    let blames = |signer, signing_key, slot| {
        let vote = ArmVote::sign(schedule.chain(), &key(signing_key), signer, slot, Slot(0));
        vote.verify(&schedule).unwrap_err().is_senders_fault()
    };
    assert!(blames(1, 2, Slot(1)), "a forged signature");
    assert!(blames(1, 1, Slot(0)), "a vote that names no earlier slot");
    assert!(!blames(1, 1, schedule.end_slot()), "a slot of the next epoch");
    assert!(!blames(8, 8, Slot(1)), "a gateway that joins in the next epoch");
}

#[test]
fn a_set_decodes_only_in_order_and_without_repeats() {
    let board = Board { halted: [PublicKey([1; 32]), PublicKey([2; 32])].into(), ..Board::default() };
    let with_first_key = |first: u8| {
        let bytes = Vec::from_iter(encode(&board).into_iter().map(|byte| if byte == 1 { first } else { byte }));
        borsh::from_slice::<Board>(&bytes).ok()
    };
    assert_eq!(with_first_key(1).as_ref(), Some(&board));
    assert_eq!(with_first_key(2), None);
    assert_eq!(with_first_key(3), None);
}
