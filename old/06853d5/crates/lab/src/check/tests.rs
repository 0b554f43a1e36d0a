//! Each test breaks a good history in one way, and expects the checker to name that and nothing else.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_rules::{Fragment, Header, Refusal, Schedule, Segment, Transaction, VoteKind};

use super::{
    fixture::{certify, fragment, key, schedule},
    liars::Conflict,
    *,
};
use crate::{
    faults::{Fired, History},
    load::{Flaw, Offer},
    measure::{Growth, Tally},
    record::{Promises, Record, Sent},
    scenario::{Action, Target},
};

/// Six transactions sent on one connection, a millisecond apart.
struct Story {
    schedule: Schedule,
    transactions: Vec<Transaction>,
    record: Record,
}

impl Story {
    fn new() -> Story {
        let schedule = schedule();
        let sign = |nonce| Transaction::sign(schedule.chain(), &key(50), nonce, 20, b"pay").unwrap();
        let transactions: Vec<Transaction> = (0..6).map(sign).collect();
        let sent = |(transaction, nonce): (&Transaction, u64)| {
            let offer = Offer {
                due_us: nonce * 1000,
                nonce,
                sender: 0,
                payload_bytes: 3,
                gateway: 0,
                copy_to: None,
                flaw: None,
            };
            Sent { sends: 1, ..Sent::new(transaction.id(), offer) }
        };
        let record = Record { sent: transactions.iter().zip(0..).map(sent).collect(), ..Record::default() };
        Story { schedule, transactions, record }
    }

    /// A chain from the genesis: for each fragment its slot and its transactions. A slot's last fragment closes it.
    fn chain(&self, fragments: &[(u64, &[usize])]) -> Vec<Arc<Fragment>> {
        let mut parent = Header::genesis(self.schedule.chain());
        let sign = |(n, (slot, entries)): (usize, &(u64, &[usize]))| {
            let entries: Vec<_> = entries.iter().map(|n| self.transactions[*n].clone()).collect();
            let closing = fragments.get(n + 1).is_some_and(|next| next.0 != *slot);
            let signed = fragment(&self.schedule, &parent, *slot, &entries, closing);
            parent = signed.header().header;
            signed
        };
        fragments.iter().enumerate().map(sign).collect()
    }

    fn good(&self) -> Vec<Arc<Fragment>> {
        self.chain(&[(1, &[0, 1]), (1, &[2]), (1, &[3]), (2, &[4, 5])])
    }

    fn promise(&mut self, fragments: &[Arc<Fragment>], at_us: u64) {
        for fragment in fragments {
            let place = |id| self.record.sent.iter().position(|sent| sent.id == id).unwrap() as u32;
            let entries = fragment.entries().ids().iter().map(|id| place(*id)).zip(0..).collect();
            self.record.hold(Promises { header: *fragment.header(), saved: true, at_us, entries });
        }
    }

    fn settle(&self, fragments: &[Arc<Fragment>], kind: VoteKind, violations: &mut Violations) -> Log {
        let certificates = vec![certify(&self.schedule, fragments.last().unwrap(), kind)];
        let stretch = Stretch::new(&Segment { fragments: fragments.to_vec(), certificates }, &self.schedule, true);
        Log::join(&self.schedule, vec![stretch], violations)
    }

    fn judge(&self, settled: &[Arc<Fragment>], liars: &[u32]) -> (Vec<Kind>, u64) {
        let mut violations = Violations::default();
        let log = self.settle(settled, VoteKind::Checkpoint, &mut violations);
        let lost = check_record(&self.record, &log, &self.schedule, &liars.iter().copied().collect(), &mut violations);
        (violations.kinds(), lost)
    }

    fn verdict(&self, settled: &[Arc<Fragment>]) -> Vec<Kind> {
        self.judge(settled, &[]).0
    }

    fn leader(&self, slot: u64) -> u32 {
        self.schedule.duty(slot).unwrap().leader
    }
}

#[test]
fn a_good_history_passes() {
    let mut story = Story::new();
    story.promise(&story.good(), 9000);
    assert_eq!(story.judge(&story.good(), &[]), (vec![], 0));
}

#[test]
fn a_handoff_that_drops_a_saved_fragment_breaks_its_promise() {
    let mut story = Story::new();
    let settled = story.chain(&[(1, &[0, 1]), (1, &[2]), (2, &[3, 4, 5])]);
    story.promise(&[fragment(&story.schedule, settled[1].header(), 1, &story.transactions[4..5], false)], 9000);
    assert_eq!(story.verdict(&settled), [Kind::SavedPromiseBroken]);
}

#[test]
fn only_a_rival_at_the_same_position_excuses_a_lost_promise() {
    let mut story = Story::new();
    let settled = story.chain(&[(1, &[0, 1]), (1, &[2]), (2, &[3, 4, 5])]);
    story.promise(&story.chain(&[(1, &[0, 1]), (1, &[3])]), 9000);
    assert_eq!(story.judge(&settled, &[]), (vec![], 1));
    story.promise(&story.chain(&[(1, &[0, 1]), (1, &[3]), (1, &[5])])[2..], 9000);
    assert_eq!(story.verdict(&settled), [Kind::SavedPromiseBroken]);
}

#[test]
fn saved_entries_beyond_the_settled_log_are_unsettled() {
    let mut story = Story::new();
    story.promise(&story.good(), 9000);
    assert_eq!(story.verdict(&story.good()[..3]), [Kind::Unsettled]);
}

#[test]
fn a_log_must_be_one_chain_that_ends_on_a_checkpoint() {
    let (story, mut violations) = (Story::new(), Violations::default());
    let (good, other) = (story.good(), story.chain(&[(1, &[0, 1]), (2, &[4])]));
    assert_eq!(story.verdict(&[&good[..2], &other[1..]].concat()), [Kind::DifferentHistory]);
    story.settle(&good, VoteKind::Receipt, &mut violations);
    assert_eq!(violations.kinds(), [Kind::UnsavedFragmentSettled]);
}

#[test]
fn repeated_forged_and_expired_entries_are_found() {
    let mut story = Story::new();
    assert_eq!(story.verdict(&story.chain(&[(1, &[0, 1]), (2, &[2, 1])])), [Kind::DuplicateEntry]);
    assert_eq!(story.verdict(&story.chain(&[(21, &[0])])), [Kind::InvalidEntry]);
    let mut forged = story.transactions[5].bytes().to_vec();
    forged[62] ^= 1;
    story.transactions[5] = Transaction::parse(forged.into()).unwrap();
    assert_eq!(story.verdict(&story.good()), [Kind::InvalidEntry]);
    story.record.sent[0].offer.flaw = Some(Flaw::Expired);
    assert_eq!(story.verdict(&story.good()[..1]), [Kind::InvalidEntry]);
}

#[test]
fn order_binds_honest_leaders_for_what_was_sent_once_on_one_connection() {
    let mut story = Story::new();
    let swapped = story.chain(&[(1, &[0, 2]), (2, &[1, 3])]);
    assert_eq!(story.verdict(&swapped), [Kind::OrderNotKept]);
    assert_eq!(story.judge(&swapped, &[story.leader(1)]).0, []);
    story.record.sent[1].sends = 2;
    assert_eq!(story.verdict(&swapped), []);
    story.record.sent[1] = Sent { sends: 1, connection: 1, ..story.record.sent[1] };
    assert_eq!(story.verdict(&swapped), []);
}

#[test]
fn refusals_must_be_true() {
    let mut story = Story::new();
    story.record.sent[5] = Sent { refusals: 1, last_refusal: Some(Refusal::Overloaded), ..story.record.sent[5] };
    assert_eq!(story.verdict(&story.good()[..3]), []);
    assert_eq!(story.verdict(&story.good()), [Kind::FalseRefusal]);
    story.record.sent[5].last_refusal = Some(Refusal::BadSignature);
    assert_eq!(story.verdict(&story.good()[..3]), [Kind::FalseRefusal]);
}

#[test]
fn a_reader_must_show_a_run_of_the_ledgers_log() {
    let story = Story::new();
    let (good, other) = (story.good(), story.chain(&[(1, &[0, 1]), (1, &[3])]));
    let log = story.settle(&good[..3], VoteKind::Checkpoint, &mut Violations::default());
    let agrees = |fragments: &[Arc<Fragment>]| {
        let (headers, mut violations) = (fragments.iter().map(|f| f.header().header).collect(), Violations::default());
        log.compare(&View { reader: "follower-0".into(), headers }, &mut violations);
        violations.0.is_empty()
    };
    assert!(agrees(&good[..2]) && agrees(&good[1..]));
    assert!(!agrees(&other) && !agrees(&[good[0].clone(), good[2].clone()]));
}

#[test]
fn an_equivocator_must_be_proved_in_time_and_slashed_and_nobody_else() {
    let story = Story::new();
    let (good, rival) = (story.good(), story.chain(&[(1, &[0, 1]), (1, &[3])]));
    let sent = |fragments: &[Arc<Fragment>], at_us| fragments.iter().map(|f| (at_us, *f.header())).collect::<Vec<_>>();
    assert_eq!(find_conflicts([sent(&good, 5), sent(&good, 9)].concat(), &story.schedule), []);
    let conflicts = find_conflicts([sent(&rival, 9000), sent(&good, 5)].concat(), &story.schedule);
    let liar = format!("gateway-{}", story.leader(1));
    assert_eq!(conflicts, [Conflict { signer: liar.clone(), slot: 1, at_us: 9000 }]);

    let fired = |action, node: &str| {
        let nodes = vec![node.to_owned()];
        Fired { fault: 0, round: 0, action, target: Target::Leader, nodes, slot: 1, at_us: 0, ended_us: Some(20_000) }
    };
    let history = History(vec![fired(Action::Equivocate, &liar), fired(Action::Pause, "paused")]);
    let judge = |held_us: Option<u64>, slashed: &[&str]| {
        let proofs =
            Vec::from_iter(held_us.map(|at_us| ProofHeld { node: "up".into(), offender: liar.clone(), at_us }));
        let slashed: BTreeSet<String> = slashed.iter().map(|name| name.to_string()).collect();
        let mut violations = Violations::default();
        let slowest =
            check_liars(&conflicts, &proofs, Some(&slashed), &["up", "paused", &liar], &history, &mut violations);
        (violations.kinds(), slowest)
    };
    assert_eq!(judge(Some(99_000), &[&liar]), (vec![], Some(90_000)));
    assert_eq!(judge(Some(2_010_000), &[&liar]).0, [Kind::ProofLate]);
    assert_eq!(judge(None, &[&liar]).0, [Kind::ProofLate]);
    assert_eq!(judge(Some(99_000), &["paused"]).0, [Kind::EquivocatorNotSlashed, Kind::HonestGatewaySlashed]);
}

#[test]
fn waits_run_from_the_due_time_and_gaps_need_a_waiting_client() {
    let mut story = Story::new();
    let good = story.good();
    story.record.sent[4].offer.due_us = 5_000_000;
    story.record.sent[5].offer.due_us = 5_000_000;
    story.promise(&good[..2], 10_000);
    story.promise(&good[2..3], 210_000);
    story.promise(&good[3..], 5_020_000);
    let log = story.settle(&good, VoteKind::Checkpoint, &mut Violations::default());
    let tally = Tally::new(&story.record, &log, &Growth(vec![(12_000_000, 4)]), &(1000..6_000_000));
    assert_eq!((tally.waits.count(), tally.waits.quantile_ms(1.0), tally.settled), (5, Some(207.0), 5));
    assert_eq!(tally.gaps(), [0..10, 11..210, 5000..5020]);
    assert_eq!((tally.handoff.count(), tally.settling.ended()), (3, 3));
}
