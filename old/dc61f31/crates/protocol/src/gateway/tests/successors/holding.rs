//! What a gateway owes a successor that waits, and what was sent after it.

use super::*;
use crate::Hindrance;

/// The gateway learns that `slot` runs, and has none of its log.
fn hear_of(rig: &mut Rig, slot: u64) {
    let mut best = Certificate::clone(rig.base.chain.best());
    best.header.header.slot = Slot(slot);
    rig.base.chain.certify(&mut rig.base.ctx, Arc::new(best));
    wait(rig, 50);
}

#[test]
fn nothing_of_its_client_overtakes_a_successor_that_waits_for_the_log() {
    let mut rig = running();
    let ([a, b], plain) = (chain_of(&rig, [9; 2]), sign(&rig, 1, 9, None));
    submit(&mut rig, &[&b, &plain]);
    grow(&mut rig, 1, &[a]);
    assert_eq!(forwarded(&mut rig), [b, plain]);
}

#[test]
fn what_waits_behind_a_successor_goes_on_once_that_is_refused() {
    let mut rig = running();
    let ([a, b], plain) = (chain_of(&rig, [9; 2]), sign(&rig, 1, 9, None));
    let misnamed = misnaming(&rig, &a);
    submit(&mut rig, &[&b, &misnamed, &plain]);
    wait(&mut rig, 500);
    assert_eq!(refusals(&mut rig), [Refusal::PredecessorMissing; 2], "their waits do not add up");
    assert_eq!(forwarded(&mut rig), [plain]);
}

#[test]
fn only_a_late_predecessor_overtakes_its_successors() {
    let mut rig = running();
    let ([a, b, c], [x, y]) = (chain_of(&rig, [9; 3]), [1, 2].map(|nonce| sign(&rig, nonce, 9, None)));
    let sibling = sign(&rig, 3, 9, Some((&a).into()));
    submit(&mut rig, &[&b, &sibling, &c, &x, &a, &y]);
    assert_eq!(forwarded(&mut rig), [a, b, sibling, c, x, y]);
}

#[test]
fn a_run_that_came_before_its_head_outlasts_a_stall() {
    let mut rig = running();
    let mut run = vec![sign(&rig, 0, 9, None)];
    for _ in 0..30 {
        let (chain, after) = (rig.base.ctx.schedule.chain(), run.last().map(Predecessor::from));
        run.push(Transaction::sign_after(chain, &key(50), 0, Slot(9), after, &[0; 100_000]).unwrap());
    }
    wait(&mut rig, 100);
    submit(&mut rig, &Vec::from_iter(&run[1..30]));
    submit_as(&mut rig, 1, &run[30]);
    submit(&mut rig, &[&run[0]]);
    wait(&mut rig, 800);
    for transaction in run {
        assert!(rig.gateway.outbox.holds(&transaction.id()) && refusals(&mut rig).is_empty());
        grow(&mut rig, 1, &[transaction]);
    }
}

/// Each on the given connection of one address.
fn submit_on(rig: &mut Rig, sent: &[(u64, &Transaction)]) {
    let submission = |&(connection, transaction): &(u64, &Transaction)| Submission {
        ticket: 0,
        client: Client::Address(0),
        connection,
        transaction: transaction.clone(),
    };
    rig.gateway.admit(&mut rig.base, sent.iter().map(submission).collect());
}

#[test]
fn a_successor_holds_up_its_own_connection_and_no_other() {
    let mut rig = running();
    let ([a, b], [x, y]) = (chain_of(&rig, [9; 2]), [1, 2].map(|nonce| sign(&rig, nonce, 9, None)));
    submit_on(&mut rig, &[(0, &b), (0, &x), (1, &y)]);
    assert_eq!(forwarded(&mut rig), [y]);
    submit_on(&mut rig, &[(1, &a)]);
    assert_eq!(forwarded(&mut rig), [a, b, x]);
}

#[test]
fn two_connections_that_wait_for_each_other_both_go_on() {
    let mut rig = running();
    let ([a, b], [c, d]) = (chain_of(&rig, [9; 2]), chain_of(&rig, [8; 2]));
    submit_on(&mut rig, &[(0, &b), (1, &d), (0, &c), (1, &a)]);
    assert_eq!(forwarded(&mut rig), [a, b, c, d]);
}

#[test]
fn a_connection_keeps_its_order_when_another_one_contradicts_itself() {
    let mut rig = running();
    let ([a, b, c], x) = (chain_of(&rig, [9; 3]), sign(&rig, 1, 9, None));
    submit_on(&mut rig, &[(0, &b), (0, &x), (1, &c), (1, &a)]);
    wait(&mut rig, 50);
    assert_eq!(forwarded(&mut rig), [a, b, x, c]);
}

/// Whatever the order of arrival, all are forwarded behind their predecessors. If some order keeps the connections' too, that holds.
#[test]
fn shuffled_successors_are_all_forwarded_in_order() {
    for seed in 0..200 {
        let (mut rig, mut all) = (running(), Vec::<Transaction>::new());
        let draw = |transaction: &Transaction, byte: usize| usize::from(transaction.id().0[byte]);
        for nonce in 24 * seed..24 * (seed + 1) {
            let after = all.last().filter(|last| draw(last, 0) >= 64).map(|last| &all[draw(last, 1) % all.len()]);
            all.push(sign(&rig, nonce, 9, after.map(Predecessor::from)));
        }
        let mut sent = Vec::from_iter(all.iter().map(|transaction| (draw(transaction, 2) as u64 % 4, transaction)));
        let is_consistent = seed % 2 == 0;
        sent.sort_by_key(
            |(connection, transaction)| if is_consistent { *connection } else { draw(transaction, 3) as u64 },
        );
        submit_on(&mut rig, &sent);
        (0..8).for_each(|_| wait(&mut rig, 50));
        let order = forwarded(&mut rig);
        assert_eq!(order.len(), all.len(), "seed {seed}");
        let place = |id| order.iter().position(|transaction| transaction.id() == id);
        assert!(all.iter().all(|each| each.fields().after().is_none_or(|after| place(after.id) < place(each.id()))));
        let keeps_order =
            |pair: &[(u64, &Transaction)]| pair[0].0 != pair[1].0 || place(pair[0].1.id()) < place(pair[1].1.id());
        assert!(!is_consistent || sent.windows(2).all(keeps_order), "seed {seed}");
    }
}

/// A third are refused before the protocol hears of them, and come again later, on any connection.
#[test]
fn what_is_sent_once_keeps_its_order_however_its_ancestors_are_sent_again() {
    for seed in 0..300 {
        let (mut rig, mut all) = (running(), Vec::<Transaction>::new());
        let draw = |transaction: &Transaction, byte: usize| usize::from(transaction.id().0[byte]);
        for nonce in 24 * seed..24 * (seed + 1) {
            let named = |last| all.iter().nth_back(draw(last, 1) % 4);
            let after = all.last().filter(|last| draw(last, 0) >= 64).and_then(named);
            all.push(sign(&rig, nonce, 9, after.map(Predecessor::from)));
        }
        let delay = |each: &Transaction| if draw(each, 3) % 3 == 0 { 1 + draw(each, 4) % 24 } else { 0 };
        let connection = |each: &Transaction| draw(each, 2) as u64 % (1 + seed % 4);
        let mut sent = Vec::from_iter(all.iter().enumerate());
        sent.sort_by_key(|(place, each)| place + delay(each));
        submit_on(&mut rig, &Vec::from_iter(sent.into_iter().map(|(_, each)| (connection(each), each))));
        let order = forwarded(&mut rig);
        assert_eq!(order.len(), all.len(), "seed {seed}");
        let place = |id| order.iter().position(|transaction| transaction.id() == id);
        assert!(all.iter().all(|each| each.fields().after().is_none_or(|after| place(after.id) < place(each.id()))));
        for line in 0..4 {
            let once = all.iter().filter(|each| connection(each) == line && delay(each) == 0);
            assert!(once.map(|each| place(each.id())).is_sorted(), "seed {seed}");
        }
    }
}

#[test]
fn a_long_run_that_is_sent_again_in_either_direction_goes_ahead_at_once() {
    for is_reversed in [false, true] {
        let mut rig = running();
        let (run, x) = (chain_of(&rig, [9; 40]), sign(&rig, 1, 9, None));
        let mut again = Vec::from_iter(&run[..39]);
        if is_reversed {
            again.reverse();
        }
        submit(&mut rig, &[&run[39], &x]);
        submit(&mut rig, &again);
        assert_eq!(forwarded(&mut rig), [&run[..], &[x]].concat());
    }
}

#[test]
fn an_orphan_whose_predecessor_has_missed_its_slots_holds_up_nothing() {
    let mut rig = running();
    let ([a, b, c, d], x) = (chain_of(&rig, [1, 9, 9, 9]), sign(&rig, 1, 9, None));
    submit(&mut rig, &[&a, &b, &c, &d, &x]);
    grow(&mut rig, 2, &[]);
    assert_eq!(forwarded(&mut rig), [x]);
}

/// A leader that lacked `x` and held `y` would be sent nothing for the gap, and order `y` first.
#[test]
fn what_moves_in_the_queue_for_an_orphan_goes_in_a_new_stream() {
    let mut rig = running();
    let ([a, b, c], [x, y]) = (chain_of(&rig, [1, 9, 9]), [1, 2].map(|nonce| sign(&rig, nonce, 9, None)));
    let stream_to_the_next_leader = |rig: &mut Rig| {
        rig.base.ctx.now += 20 * MS;
        rig.gateway.outbox.forward(&mut rig.base.ctx, Some(Slot(2)), None, false);
        let stream_of = |message| if let Message::Forward { stream, .. } = message { Some(stream) } else { None };
        rig.sent().into_iter().find_map(stream_of).unwrap()
    };
    submit(&mut rig, &[&a, &b, &c, &x, &y]);
    let first = stream_to_the_next_leader(&mut rig);
    grow(&mut rig, 2, &[]);
    assert_ne!(stream_to_the_next_leader(&mut rig), first);
}

#[test]
fn successors_count_as_pending_wherever_they_wait() {
    let mut rig = running();
    let [a, b, c, _, e] = chain_of(&rig, [1, 9, 9, 9, 9]);
    submit(&mut rig, &[&a, &b, &c, &e]);
    grow(&mut rig, 2, &[]);
    let mut status = Status::default();
    rig.gateway.describe(&rig.base, &mut status);
    assert_eq!(status.pending, 4);
}

#[test]
fn a_gateway_that_is_behind_refuses_no_repeat_of_a_successor_that_it_has_forwarded() {
    let mut rig = running();
    let [a, b, c] = chain_of(&rig, [1, 9, 9]);
    submit(&mut rig, &[&a, &b, &c]);
    hear_of(&mut rig, 3);
    rig.gateway.hears_quorum = false;
    submit(&mut rig, &[&c]);
    assert_eq!(refusals(&mut rig), []);
    assert_eq!(rig.gateway.screen(&rig.base, CLIENT, &[c]), []);
}

#[test]
fn a_forwarded_successor_is_not_refused_for_the_expiry_of_an_ancestor_that_is_in_the_log() {
    let mut rig = running();
    let [a, b, c, d] = chain_of(&rig, [1, 3, 9, 9]);
    submit(&mut rig, &[&a, &b, &c, &d]);
    hear_of(&mut rig, 3);
    hear_of(&mut rig, 4);
    grow(&mut rig, 1, &[a, b]);
    grow(&mut rig, 2, &[]);
    finalize(&mut rig);
    grow(&mut rig, 2, &[c, d]);
    assert_eq!((refusals(&mut rig), rig.gateway.outbox.clients.waiting()), (Vec::new(), 0));
}

#[test]
fn a_clients_order_holds_while_the_gateway_cannot_tell_whether_a_predecessor_was_saved() {
    for was_saved in [true, false] {
        let mut rig = running();
        let ([a, b, c], [x, y, other]) = (chain_of(&rig, [1, 9, 9]), [1, 2, 3].map(|nonce| sign(&rig, nonce, 9, None)));
        submit(&mut rig, &[&a, &b, &c, &x]);
        hear_of(&mut rig, 2);
        submit(&mut rig, &[&y]);
        submit_as(&mut rig, 1, &other);
        assert_eq!(forwarded(&mut rig), [other]);
        grow(&mut rig, 1, &[a, b][..if was_saved { 2 } else { 0 }]);
        grow(&mut rig, 2, &[]);
        finalize(&mut rig);
        assert_eq!(forwarded(&mut rig), [c, x, y][usize::from(!was_saved)..]);
    }
}

#[test]
fn a_successor_whose_predecessor_stays_lost_keeps_neither_the_credit_nor_its_client_waiting() {
    let mut rig = running();
    let ([a, b, c], plain) = (chain_of(&rig, [1, 9, 9]), sign(&rig, 1, 9, None));
    let parent = rig.base.chain.held().header.header;
    grow(&mut rig, 1, &[a, b]);
    submit(&mut rig, &[&c, &plain]);
    grow_from(&mut rig, parent, 2, &[]);
    assert_eq!((forwarded(&mut rig), rig.gateway.outbox.clients.in_flight_bytes()), (Vec::new(), 0));
    finalize(&mut rig);
    assert_eq!(refusals(&mut rig), [Refusal::PredecessorMissing]);
    assert_eq!(forwarded(&mut rig), std::slice::from_ref(&plain));
    grow(&mut rig, 2, &[plain]);
    assert_eq!(rig.gateway.outbox.clients.waiting(), 0);
}

/// The gateway of `earlier` and `a` is gone.
#[test]
fn nothing_overtakes_a_successor_whose_predecessor_has_lost_through_another_gateway() {
    let mut rig = running();
    let ([a, b], parent) = (chain_of(&rig, [9; 2]), rig.base.chain.held().header.header);
    let [kept, earlier, later, plain, unsaved] = [1, 2, 3, 4, 5].map(|nonce| sign(&rig, nonce, 9, None));
    grow(&mut rig, 1, &[kept.clone(), earlier.clone()]);
    grow(&mut rig, 1, &[a.clone(), later]);
    let (unchecked, _) = rig.saved(&rig.base.chain.held().header, &[unsaved, a.clone()]);
    rig.base.chain.insert(&mut rig.base.ctx, unchecked, false);
    submit(&mut rig, &[&b, &plain]);
    grow_from(&mut rig, parent, 2, &[kept]);
    grow(&mut rig, 3, &[]);
    finalize(&mut rig);
    let order = [earlier, a, b, plain];
    assert_eq!(forwarded(&mut rig), order);
    grow(&mut rig, 3, &order);
    assert_eq!((refusals(&mut rig), rig.gateway.outbox.clients.waiting()), (Vec::new(), 0));
}

/// A power cut has taken the certificate of its last answers, so the takeover adopts them as an unsaved tail.
#[test]
fn a_restarted_gateway_is_neither_ready_nor_sure_of_a_refusal_until_it_has_all_that_it_may_have_answered() {
    let mut rig = running();
    let voter = VoteSender::new(&mut rig.base.ctx, rig.me, Some(Votes::default()), Slot(1), Slot(0));
    rig.gateway.standing = Standing::Voting(Box::new(voter));
    let [a, b] = chain_of(&rig, [9; 2]);
    let (tail, _) = rig.saved(&rig.base.chain.held().header, &[a, b.clone()]);
    let stance = |rig: &mut Rig| {
        submit(rig, &[&b]);
        wait(rig, 600);
        (rig.gateway.why_users_should_leave(&rig.base), refusals(rig))
    };
    assert_eq!(stance(&mut rig), (Some(Hindrance::SitsOut), vec![Refusal::Unavailable]));
    rig.base.chain.insert(&mut rig.base.ctx, tail.clone(), false);
    grow_from(&mut rig, tail.header().header, 2, &[]);
    assert_eq!(stance(&mut rig), (Some(Hindrance::CatchingUp), vec![Refusal::Unavailable]));
    finalize(&mut rig);
    assert_eq!(stance(&mut rig), (None, Vec::new()));
}
