//! Transactions that name a predecessor: at their gateway, at the leader and at a witness.

mod holding;

use tidewater_rules::{Epoch, Invalid, Position, Predecessor};

use super::*;
use crate::leader::proposal_window::ProposalWindow;
use tidewater_safety::RecentIds;

fn sign(rig: &Rig, nonce: u64, expiry: u64, after: Option<Predecessor>) -> Transaction {
    Transaction::sign_after(rig.base.ctx.schedule.chain(), &key(50), nonce, Slot(expiry), after, b"").unwrap()
}

/// Each names the one before it.
fn chain_of<const N: usize>(rig: &Rig, expiries: [u64; N]) -> [Transaction; N] {
    let mut after = None;
    expiries.map(|expiry| {
        let transaction = sign(rig, 0, expiry, after);
        after = Some((&transaction).into());
        transaction
    })
}

/// Names `first` with an expiry that it does not have.
fn misnaming(rig: &Rig, first: &Transaction) -> Transaction {
    sign(rig, 1, 9, Some(Predecessor { id: first.id(), expiry: Slot(8) }))
}

fn running() -> Rig {
    let mut rig = Rig::voting();
    grow(&mut rig, 1, &[]);
    rig
}

/// Saves a fragment in `slot` on top of `parent`.
fn grow_from(rig: &mut Rig, parent: Header, slot: u64, entries: &[Transaction]) {
    let opening = (parent.slot < Slot(slot)).then(|| (Slot(slot), Opening::new(Vec::new(), Basis::Closing(parent))));
    let Base { ctx, chain, .. } = &mut rig.base;
    let fragment = Fragment::sign(ctx.schedule.chain(), &key(0), &parent, opening, entries.iter().collect(), false);
    let signatures = vec![(0, Signature([0; 64]))];
    let receipts = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures };
    chain.insert(ctx, Arc::new(fragment), false);
    chain.certify(ctx, Arc::new(receipts));
    rig.admit(Vec::new());
}

fn grow(rig: &mut Rig, slot: u64, entries: &[Transaction]) {
    grow_from(rig, rig.base.chain.held().header.header, slot, entries);
}

fn finalize(rig: &mut Rig) {
    let checkpoint = Certificate { kind: VoteKind::Checkpoint, ..Certificate::clone(rig.base.chain.held()) };
    rig.base.chain.certify(&mut rig.base.ctx, Arc::new(checkpoint));
    wait(rig, 50);
}

/// The leader is heard meanwhile.
fn wait(rig: &mut Rig, ms: u64) {
    rig.base.ctx.now += ms * MS;
    rig.base.chain.progress_at = rig.base.ctx.now;
    rig.admit(Vec::new());
}

fn submit(rig: &mut Rig, transactions: &[&Transaction]) {
    let submission = |transaction: &&Transaction| Submission {
        ticket: 0,
        client: CLIENT,
        connection: 0,
        vouch: Vouch::None,
        transaction: (*transaction).clone(),
    };
    rig.admit(transactions.iter().map(submission).collect());
}

fn submit_as(rig: &mut Rig, client: u64, transaction: &Transaction) {
    let submission = Submission {
        ticket: 0,
        client: Client::Trusted(client),
        connection: 0,
        vouch: Vouch::None,
        transaction: transaction.clone(),
    };
    rig.admit(vec![submission]);
}

fn refusals(rig: &mut Rig) -> Vec<Refusal> {
    let refusal = |output| if let Output::Refused { refusal, .. } = output { Some(refusal) } else { None };
    rig.base.ctx.outputs().drain(..).filter_map(refusal).collect()
}

fn forwarded(rig: &mut Rig) -> Vec<Transaction> {
    let slot = rig.base.chain.running();
    rig.base.ctx.now += 20 * MS;
    rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(slot), None, false);
    let mut all: Vec<Transaction> = Vec::new();
    for message in rig.sent_to_all() {
        if let Message::Forward { entries, .. } = message {
            let new = entries.transactions().filter(|transaction| !all.contains(transaction));
            all.extend(Vec::from_iter(new));
        }
    }
    all
}

#[test]
fn successors_that_come_first_are_forwarded_behind_their_predecessors() {
    let mut rig = running();
    let [a, b, c] = chain_of(&rig, [9; 3]);
    submit(&mut rig, &[&c, &b]);
    assert_eq!(forwarded(&mut rig), []);
    submit(&mut rig, &[&a]);
    assert_eq!(forwarded(&mut rig), [a, b, c]);
}

#[test]
fn a_successor_goes_on_once_another_gateway_has_its_predecessor_saved() {
    let mut rig = running();
    let [a, b, c] = chain_of(&rig, [9; 3]);
    submit(&mut rig, &[&b, &c]);
    grow(&mut rig, 1, &[a]);
    assert_eq!(forwarded(&mut rig), [b, c]);
}

#[test]
fn a_successor_that_waits_in_vain_is_refused_by_name_and_never_forwarded() {
    let mut rig = running();
    let [a, _, c] = chain_of(&rig, [9; 3]);
    let misnamed = misnaming(&rig, &a);
    submit(&mut rig, &[&a, &misnamed, &c]);
    assert_eq!(forwarded(&mut rig), [a]);
    wait(&mut rig, 1_000);
    assert_eq!(refusals(&mut rig), [Refusal::PredecessorMissing; 2]);
}

#[test]
fn successors_wait_half_a_second_for_another_gateway_to_save_their_predecessor() {
    let mut rig = running();
    let [a, b, c] = chain_of(&rig, [9; 3]);
    submit(&mut rig, &[&b, &c]);
    wait(&mut rig, 450);
    grow(&mut rig, 1, &[a]);
    assert_eq!((refusals(&mut rig), forwarded(&mut rig)), (Vec::new(), vec![b, c]));
}

#[test]
fn one_client_cannot_take_all_the_room_for_successors() {
    let mut rig = running();
    let [a, b] = chain_of(&rig, [9; 2]);
    let orphans = Vec::from_iter((1..=3_000).map(|nonce| sign(&rig, nonce, 9, Some((&a).into()))));
    submit(&mut rig, &Vec::from_iter(&orphans));
    assert_eq!(refusals(&mut rig).len(), 3_000 - 2_048);
    submit_as(&mut rig, 1, &b);
    assert_eq!(refusals(&mut rig), []);
}

/// Any user could otherwise make every gateway take a sound leader for a censor.
#[test]
fn no_leader_is_blamed_for_successors_whose_predecessor_has_run_out_of_slots() {
    let mut rig = running();
    let [a, b, c, d] = chain_of(&rig, [1, 9, 9, 9]);
    submit(&mut rig, &[&a, &b, &c, &d]);
    assert_eq!(forwarded(&mut rig).len(), 4);
    grow(&mut rig, 2, &[]);
    wait(&mut rig, 1_500);
    assert_eq!(rig.saving.outbox.neglected_for(&rig.base.ctx.saving), Span::ZERO);
    assert_eq!(refusals(&mut rig), [], "the end of slot 1 may yet have them");
    finalize(&mut rig);
    let (late, missing) = (Refusal::Expired, Refusal::PredecessorMissing);
    assert_eq!(refusals(&mut rig), [late, late, missing, missing]);
}

#[test]
fn a_successor_leaves_the_queue_while_its_predecessor_has_lost_its_place() {
    let mut rig = running();
    let ([a, b], parent) = (chain_of(&rig, [9; 2]), rig.base.chain.held().header.header);
    grow(&mut rig, 1, std::slice::from_ref(&a));
    submit(&mut rig, &[&b]);
    assert!(rig.saving.outbox.holds(&b.id()));
    grow_from(&mut rig, parent, 2, &[]);
    wait(&mut rig, 1_500);
    assert!(refusals(&mut rig).is_empty() && forwarded(&mut rig).is_empty());
    assert_eq!(rig.saving.outbox.neglected_for(&rig.base.ctx.saving), Span::ZERO);
    grow(&mut rig, 2, &[a]);
    wait(&mut rig, 50);
    assert_eq!(forwarded(&mut rig), [b]);
}

#[test]
fn an_appeal_for_a_successor_is_taken_up_only_once_its_predecessor_is_saved() {
    let mut rig = running();
    let [a, b] = chain_of(&rig, [9; 2]);
    let is_adopted = |rig: &mut Rig| {
        wait(rig, 250);
        rig.hear(rig.leader, Message::Appeal { slot: Slot(1), entries: [&b].into_iter().collect() });
        rig.saving.outbox.holds(&b.id())
    };
    assert!(!is_adopted(&mut rig));
    grow(&mut rig, 1, &[a]);
    assert!(is_adopted(&mut rig));
}

/// What the leader of slot 1 makes of one batch.
fn cut(mut rig: Rig, batch: &[&Transaction]) -> Arc<Fragment> {
    let (mut leader, mut intake) = (rig.lead(Slot(1)), Intake::default());
    let batch =
        Batch { entries: batch.iter().copied().collect(), relies_on: Vec::new(), copied_by: None, pledges: Vec::new() };
    intake.add(rig.me, 0, (0, 1), batch, false);
    rig.extend(&mut leader, &mut intake, &mut ProposalWindow::new(0));
    let Some(Message::Propose { fragment, .. }) = rig.base.ctx.saving.loopback.pop_back() else {
        panic!("nothing was cut")
    };
    fragment
}

#[test]
fn a_leader_skips_what_its_witnesses_would_reject() {
    let rig = Rig::voting();
    let [a, b, c] = chain_of(&rig, [9; 3]);
    let misnamed = misnaming(&rig, &a);
    let fragment = cut(rig, &[&c, &a, &misnamed, &b, &c]);
    assert_eq!(fragment.entries().ids(), [a.id(), b.id(), c.id()]);
    assert_eq!(Seen::default().push(fragment), None);
}

#[test]
fn a_witness_rejects_a_successor_that_is_early_alone_or_misnamed() {
    let rig = running();
    let [a, b] = chain_of(&rig, [9; 2]);
    for entries in [vec![b.clone(), a.clone()], vec![b.clone()], vec![a.clone(), misnaming(&rig, &a)]] {
        let (fragment, _) = rig.saved(&rig.base.chain.held().header, &entries);
        assert_eq!(Seen::default().push(fragment), Some("an entry is not behind its predecessor"));
    }
}

/// The replay's threads each see a part of the log, and only the last slot of the predecessor is left.
#[test]
fn a_restarted_witness_knows_a_predecessor_for_as_long_as_its_successor_is_valid() {
    let mut rig = running();
    let [a, b, c] = chain_of(&rig, [9, 9, 30]);
    let (first, _) = rig.saved(&rig.base.chain.held().header, &[a]);
    let (second, _) = rig.saved(first.header(), &[b]);
    grow_from(&mut rig, second.header().header, 9, &[]);
    let last = rig.base.chain.link(&rig.base.chain.best().header.hash()).unwrap().fragment.clone();
    let (tail, _) = rig.saved(last.header(), std::slice::from_ref(&c));
    let mut seen = Seen::from(RecentIds::from_iter([first]).join(RecentIds::from_iter([second, last])));
    assert_eq!(seen.push(tail), None);
    assert!(c.fields().is_valid_in(Slot(9)) && !c.fields().is_valid_in(Slot(10)));
}

#[test]
fn a_successor_is_invalid_in_a_slot_from_before_its_rules() {
    let mut rig = Rig::voting();
    rig.base.ctx.schedule = Schedule::new(Genesis { version: 4, ..rig.base.ctx.schedule.genesis().clone() });
    let mut schedule = Schedule::clone(&rig.base.ctx.schedule);
    let (first, genesis) = (schedule.genesis().first_epoch(), schedule.genesis().clone());
    let (adoption, terms) = (first.end_slot, Some(Genesis { version: 5, ..genesis }.terms()));
    schedule.insert(Epoch { number: 1, first_slot: adoption, end_slot: adoption + 9, terms, ..first });
    let verdict_in = |slot| {
        let parent = Header { slot, ..Header::genesis(schedule.chain()) };
        let entries = chain_of(&rig, [adoption.0; 2]).iter().collect();
        Fragment::sign(schedule.chain(), &key(0), &parent, None, entries, false).check_contents(&schedule)
    };
    let too_high = Invalid::Malformed("an entry's version is too high for the slot's rules");
    assert_eq!([adoption.saturating_sub(1), adoption].map(verdict_in), [Err(too_high), Ok(())]);
}

/// An adopted tail is saved only by a checkpoint, and that makes the gateway forget the ids that have expired.
#[test]
fn a_waiting_successor_is_not_refused_if_it_becomes_saved_and_final_at_once_after_its_expiry() {
    let mut rig = running();
    let [a, b] = chain_of(&rig, [1, 1]);
    submit(&mut rig, &[&b, &b]);
    let (tail, _) = rig.saved(&rig.base.chain.held().header, &[a, b]);
    rig.base.chain.insert(&mut rig.base.ctx, tail.clone(), false);
    grow_from(&mut rig, tail.header().header, 2, &[]);
    finalize(&mut rig);
    wait(&mut rig, 10_000);
    let answers_both = |output: &Output| matches!(output, Output::Saved { tickets, .. } if tickets.len() == 2);
    let is_saved = rig.base.ctx.outputs().iter().any(answers_both);
    assert_eq!((refusals(&mut rig), is_saved), (Vec::new(), true));
}

/// Transactions that fill the send window, and that slot 2 adopts with no receipts. One more waits behind them.
fn with_an_adopted_tail() -> (Rig, Vec<Transaction>, Transaction) {
    let mut rig = running();
    let mut tail = Vec::new();
    for transaction in rig.transactions(40, 30_000) {
        submit(&mut rig, &[&transaction]);
        if !rig.saving.outbox.holds(&transaction.id()) {
            let (fragment, _) = rig.saved(&rig.base.chain.held().header, &tail);
            rig.base.chain.insert(&mut rig.base.ctx, fragment.clone(), false);
            grow_from(&mut rig, fragment.header().header, 2, &[]);
            return (rig, tail, transaction);
        }
        tail.push(transaction);
    }
    panic!("the window has not filled");
}

#[test]
fn an_adopted_tail_leaves_the_window_at_once_and_is_answered_at_its_checkpoint() {
    let (mut rig, tail, later) = with_an_adopted_tail();
    assert!(forwarded(&mut rig) == [later] && rig.base.chain.saved_len() == 0);
    finalize(&mut rig);
    let answered = |output: &Output| if let Output::Saved { tickets, .. } = output { tickets.len() } else { 0 };
    assert_eq!(rig.base.ctx.outputs().iter().map(answered).sum::<usize>(), tail.len());
    assert_eq!(rig.saving.outbox.clients.in_flight_bytes(), tail[0].bytes().len());
}

#[test]
fn an_adopted_tail_that_loses_after_all_is_forwarded_again_in_its_place() {
    let (mut rig, mut tail, later) = with_an_adopted_tail();
    let first = rig.base.chain.log_after(Position::default()).next().unwrap().header().header;
    grow_from(&mut rig, first, 3, &[]);
    tail.push(later);
    assert!(forwarded(&mut rig) == tail);
    let bytes = tail.iter().map(|transaction| transaction.bytes().len()).sum::<usize>();
    assert_eq!(rig.saving.outbox.clients.in_flight_bytes(), bytes);
}

#[test]
fn a_repeat_of_what_waits_in_line_is_not_refused() {
    let mut rig = running();
    let [a, b] = chain_of(&rig, [9; 2]);
    submit(&mut rig, &[&b]);
    rig.view.is_current = false;
    assert_eq!(rig.with(|saving, scope| saving.screen(scope, CLIENT, std::slice::from_ref(&b))), []);
    submit(&mut rig, &[&b]);
    assert!(matches!(rig.base.ctx.outputs().pop(), Some(Output::NoRoom { .. })));
    assert!(!rig.saving.knows(&rig.base.chain, &b) && rig.saving.holds((&b).into()));
    rig.view.is_current = true;
    submit(&mut rig, &[&a]);
    assert_eq!(forwarded(&mut rig), [a, b]);
}

#[test]
fn a_pile_of_repeats_loses_no_ticket() {
    let (mut rig, count) = (running(), 1_100_000);
    let [a] = chain_of(&rig, [9]);
    submit(&mut rig, &vec![&a; count]);
    grow(&mut rig, 1, &[a]);
    let answered = |output: &Output| match output {
        Output::NoRoom { tickets, .. } => tickets.len(),
        Output::Saved { tickets, .. } => tickets.len(),
        _ => 0,
    };
    assert_eq!(rig.base.ctx.outputs().iter().map(answered).sum::<usize>(), count);
}

#[test]
fn a_repeat_at_a_gateway_that_is_cut_off_is_sent_elsewhere() {
    let mut rig = running();
    let [a] = chain_of(&rig, [9]);
    submit(&mut rig, &[&a]);
    rig.view.is_cut_off = true;
    submit(&mut rig, &[&a]);
    assert!(matches!(rig.base.ctx.outputs().pop(), Some(Output::NoRoom { is_cut_off: true, .. })));
}

#[test]
fn no_predecessor_is_called_missing_around_a_stall() {
    let refusal = |silent_ms: u64| {
        let mut rig = running();
        let [_, b] = chain_of(&rig, [9; 2]);
        submit(&mut rig, &[&b]);
        rig.base.ctx.now += silent_ms * MS;
        rig.admit(Vec::new());
        wait(&mut rig, 500 - silent_ms);
        refusals(&mut rig)
    };
    assert_eq!([30, 200].map(refusal), [[Refusal::PredecessorMissing], [Refusal::Unavailable]]);
}
