use tidewater_rules::{Header, Report, Seal};

use super::*;

/// The watch takes its input as verified, so nothing here is really signed.
const UNSIGNED: Signature = Signature([0; 64]);

/// `length` headers of `slot`. Chains of different `colour` part at sequence number `split`.
fn chain(slot: Slot, length: u32, split: u32, colour: u8) -> Vec<SignedHeader> {
    let mut parent = Hash::ZERO;
    let next = |sequence: u32| {
        let entries_root = Hash([if sequence < split { 0 } else { colour }; 32]);
        let (first_index, opening) = (sequence.into(), (sequence == 0).then_some(Hash::ZERO));
        let header = Header {
            slot,
            sequence,
            first_index,
            count: 1,
            parent,
            entries_root,
            closing: false,
            opening,
            time_ms: 0,
            ledger_height: 0,
        };
        parent = header.hash();
        SignedHeader { header, signature: UNSIGNED }
    };
    (0..length).map(next).collect()
}

fn vote(kind: VoteKind, header: &Header) -> Vote {
    Vote { kind, fragment: header.id(), signer: 1, signature: UNSIGNED }
}

fn arm(slot: Slot, previous: Slot) -> ArmVote {
    ArmVote { slot, previous, signer: 1, signature: UNSIGNED, benched: None }
}

fn saved(header: &SignedHeader) -> Arc<Certificate> {
    let signatures = (1..=5).map(|signer| (signer, UNSIGNED)).collect();
    Arc::new(Certificate { kind: VoteKind::Receipt, header: *header, signatures })
}

/// Gateway 1 seals below slot 9, having armed slot 5. `held` runs from its floor to its last receipt.
fn seal(held: &[SignedHeader]) -> Arc<SignedSeal> {
    let (tip, ancestors) = held.split_last().unwrap();
    let reports = vec![Report { ancestors: ancestors.iter().map(|signed| signed.header).collect(), tip: *tip }];
    let seal = Seal { armed: vec![Slot(5)], reports, ..Seal::blank(Slot(9), 1, saved(&held[0])) };
    Arc::new(SignedSeal { seal, signature: UNSIGNED })
}

fn watching(headers: &[SignedHeader]) -> Watch {
    let mut watch = Watch::default();
    assert!(headers.iter().all(|header| watch.certificate(&saved(header)).is_empty()));
    watch
}

fn kinds(offences: impl IntoIterator<Item = Offence>) -> Vec<&'static str> {
    offences.into_iter().inspect(|offence| assert!(offence.is_contradiction())).map(|offence| offence.kind()).collect()
}

#[test]
fn an_honest_history_in_any_order_gives_no_proof() {
    let headers = chain(Slot(5), 41, 0, 0);
    for stride in 1..41 {
        let mut watch = Watch::default();
        for n in (0..2 * 41).map(|n| n * stride % 41) {
            let mut found = Vec::from_iter(watch.vote(&vote(VoteKind::Receipt, &headers[n])));
            found.extend(watch.header(&headers[(n + 7) % 41]));
            found.extend(watch.vote(&vote(VoteKind::Checkpoint, &headers[n.min(30)])));
            found.extend(watch.arm(&[arm(Slot(5), Slot(4)), arm(Slot(9), Slot(5)), arm(Slot(9), Slot(7))][n % 3]));
            found.extend(if n % 5 == 0 { watch.seal(&seal(&headers[30..])) } else { Vec::new() });
            assert_eq!(found, []);
        }
    }
}

#[test]
fn one_exchange_of_samples_exposes_any_fork_even_after_the_log_has_moved_on() {
    for (main_length, rival_length) in [(30, 21), (30, 25), (30, 30), (22, 30)] {
        let mut one = watching(&[chain(Slot(5), main_length, 20, 1), chain(Slot(6), 50, 0, 0)].concat());
        let mut other = watching(&chain(Slot(5), rival_length, 20, 2));
        for random in [0, 1, u64::MAX] {
            assert!(one.sample(random).len() <= 5);
        }
        let (from_one, from_other) = (one.sample(0), other.sample(0));
        let found =
            from_other.iter().filter_map(|h| one.header(h)).chain(from_one.iter().filter_map(|h| other.header(h)));
        assert!(kinds(found).contains(&"conflicting_headers"));
    }
}

#[test]
fn a_lone_stray_stays_in_every_sample_while_the_log_grows() {
    let (mut watch, stray) = (Watch::default(), chain(Slot(5), 30, 20, 2)[20]);
    watch.header(&stray);
    for (random, header) in (0..).zip(chain(Slot(6), 200, 0, 0)) {
        watch.certificate(&saved(&header));
        assert!(watch.sample(random).contains(&stray));
    }
}

#[test]
fn receipts_on_two_branches_are_found_at_any_two_positions() {
    let (main, rival) = (chain(Slot(5), 10, 3, 1), chain(Slot(5), 10, 3, 2));
    for (first, second) in [(5, 5), (4, 8), (8, 4)] {
        let receipts = [vote(VoteKind::Receipt, &main[first]), vote(VoteKind::Receipt, &rival[second])];
        let learn = |watch: &mut Watch| main.iter().chain(&rival).for_each(|header| drop(watch.header(header)));
        let mut watch = Watch::default();
        learn(&mut watch);
        assert_eq!(kinds(receipts.iter().filter_map(|receipt| watch.vote(receipt))), ["conflicting_receipts"]);

        let mut headers_late = Watch::default();
        let mut found = Vec::from_iter(receipts.iter().filter_map(|receipt| headers_late.vote(receipt)));
        learn(&mut headers_late);
        found.extend(headers_late.seal(&seal(&main[2..])));
        assert!(kinds(found).contains(&"conflicting_receipts"));
    }
}

#[test]
fn a_false_seal_is_found_whichever_half_comes_first() {
    let headers = chain(Slot(5), 10, 0, 0);
    let false_seal = seal(&headers[2..5]);
    let cases = [
        (Statement::Vote(vote(VoteKind::Receipt, &headers[5])), "denied_receipt"),
        (Statement::Vote(vote(VoteKind::Checkpoint, &headers[3])), "denied_checkpoint"),
        (Statement::Arm(arm(Slot(7), Slot(5))), "denied_arm"),
    ];
    for (statement, kind) in cases {
        let tell = |watch: &mut Watch| match &statement {
            Statement::Vote(vote) => watch.vote(vote),
            Statement::Arm(vote) => watch.arm(vote),
        };
        let [mut early, mut late] = [Watch::default(), Watch::default()];
        assert_eq!((tell(&mut early), late.seal(&false_seal)), (None, Vec::new()));
        assert_eq!(kinds(early.seal(&false_seal).into_iter().chain(tell(&mut late))), [kind, kind]);
    }
}

#[test]
fn conflicting_arming_votes_are_found_in_either_order() {
    for votes in [
        [arm(Slot(6), Slot(5)), arm(Slot(8), Slot(6)), arm(Slot(8), Slot(5))],
        [arm(Slot(8), Slot(5)), arm(Slot(8), Slot(6)), arm(Slot(6), Slot(5))],
    ] {
        let mut watch = Watch::default();
        assert_eq!(kinds(votes.iter().filter_map(|vote| watch.arm(vote))), ["conflicting_arms"]);
    }
}

#[test]
fn a_flood_neither_grows_the_watch_nor_flushes_out_a_lie() {
    let mut watch = watching(&chain(Slot(5), 10, 9, 1));
    for junk in [chain(Slot(4), 15_000, 0, 0), chain(Slot(7), 15_000, 0, 0)].concat() {
        watch.header(&junk);
        watch.vote(&vote(VoteKind::Receipt, &junk));
        watch.arm(&arm(Slot(10) + u64::from(junk.sequence), Slot(9)));
    }
    let dossier = &watch.dossiers[&1];
    assert!(watch.headers.len() <= 3 * HEADERS && watch.loose_ends.len() <= LOOSE_ENDS);
    assert!(dossier.receipts.len() <= 3 * RECEIPTS_EACH && dossier.arms.len() <= 3 * VOTES_EACH);
    let rival = saved(&chain(Slot(5), 10, 9, 2)[9]);
    assert_eq!(kinds(watch.certificate(&rival))[..2], ["conflicting_headers", "conflicting_receipts"]);

    watch.forget_before(Slot(20_000));
    assert_eq!(watch.certificate(&rival), []);
    assert!(watch.headers.is_empty() && watch.dossiers.is_empty() && watch.sample(1).is_empty());
}
