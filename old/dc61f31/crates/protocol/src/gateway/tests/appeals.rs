//! When a gateway takes its leader for a censor, and when it takes up another's appeal.

use super::*;

/// A gateway that has forwarded three clients' transactions to the leader of slot 1.
fn forwarding() -> (Rig, Vec<Transaction>) {
    forwarding_for([0, 1, 2])
}

fn forwarding_for(clients: [u64; 3]) -> (Rig, Vec<Transaction>) {
    let mut rig = Rig::voting();
    save(&mut rig, &[]);
    let all = rig.transactions(3, 0);
    for (transaction, client) in all.iter().zip(clients) {
        rig.gateway.outbox.push(&rig.base.ctx, Client::Trusted(client), None, transaction.clone());
    }
    rig.gateway.outbox.forward(&mut rig.base.ctx, Some(Slot(1)), None, false);
    rig.base.ctx.outputs().clear();
    (rig, all)
}

fn save(rig: &mut Rig, entries: &[Transaction]) {
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, entries);
    rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    rig.gateway.follow_chain(&mut rig.base);
}

/// Whether it gives up within `ms` of a growing log, and how many transactions it appeals.
fn watch(rig: &mut Rig, ms: u64) -> (bool, usize) {
    let mut passed_over = false;
    for _ in 0..ms {
        let Base { ctx, chain, .. } = &mut rig.base;
        ctx.now += MS;
        passed_over |= rig.gateway.outbox.watch_leader(ctx, chain, &[rig.leader], Span::MAX);
    }
    let appealed = |sent| if let Message::Appeal { entries, .. } = sent { entries.len() } else { 0 };
    (passed_over, rig.sent().map(appealed).sum())
}

#[test]
fn a_leader_that_passes_over_transactions_is_appealed_against_and_given_up() {
    let (mut rig, all) = forwarding();
    rig.gateway.outbox.taken(&rig.base.ctx, &rig.base.chain.held().header, 3);
    save(&mut rig, &all[2..]);
    assert_eq!(watch(&mut rig, 20), (false, 0));
    assert_eq!(watch(&mut rig, 100), (true, 2));
    save(&mut rig, &all[..2]);
    assert_eq!(watch(&mut rig, 1_000), (true, 0), "a leader that gives way is still given up on");
    rig.gateway.outbox.follow_slot(Slot(2));
    assert_eq!(watch(&mut rig, 1_000), (false, 0));
}

/// A user can have its last transaction saved first through another gateway, and a witness can lie about what is taken.
#[test]
fn neither_a_user_nor_a_witness_can_make_a_slow_leader_look_like_a_censor() {
    let (mut rig, all) = forwarding();
    save(&mut rig, &all[2..]);
    assert!(!watch(&mut rig, 5_000).0);
    let (mut rig, _) = forwarding();
    rig.gateway.outbox.taken(&rig.base.ctx, &rig.base.chain.held().header, 3);
    assert!(!watch(&mut rig, 5_000).0);
}

/// The leader has skipped the repeat, which it had from another gateway, and has signed the others. Its witnesses are far away.
#[test]
fn a_repeat_that_is_saved_sooner_proves_nothing_until_the_log_has_what_the_leader_took() {
    for is_censor in [false, true] {
        let (mut rig, all) = forwarding();
        save(&mut rig, &all[2..]);
        let ordered = &all[usize::from(is_censor)..2];
        let (signed, _) = rig.saved(&rig.base.chain.held().header, ordered);
        rig.gateway.outbox.taken(&rig.base.ctx, signed.header(), 3);
        assert!(!watch(&mut rig, 500).0);
        save(&mut rig, ordered);
        assert_eq!(watch(&mut rig, 500).0, is_censor);
    }
}

#[test]
fn a_lost_answer_is_looked_for_in_the_log_before_the_leader_is_blamed() {
    let (mut rig, all) = forwarding();
    rig.gateway.outbox.taken(&rig.base.ctx, &rig.base.chain.held().header, 3);
    save(&mut rig, &all[2..]);
    let (_, unseen) = rig.saved(&rig.base.chain.held().header, &all[..2]);
    rig.base.chain.certify(&mut rig.base.ctx, unseen);
    assert!(!watch(&mut rig, 500).0);
}

/// The new leader skips what the tail holds, and its gateway cannot answer for that until the checkpoint.
#[test]
fn a_transaction_in_an_adopted_tail_is_not_taken_for_left_out() {
    let (mut rig, all) = forwarding();
    let (tail, receipts) = rig.saved(&rig.base.chain.held().header, &all[..2]);
    let Base { ctx, chain, .. } = &mut rig.base;
    rig.gateway.outbox.follow_slot(Slot(2));
    ctx.now += 20 * MS;
    rig.gateway.outbox.forward(ctx, Some(Slot(2)), None, false);
    let opening = Some((Slot(2), Opening::new(Vec::new(), Basis::Closing(tail.header().header))));
    let first = Fragment::sign(ctx.schedule.chain(), &key(0), tail.header(), opening, all[2..].iter().collect(), false);
    let origin = Origin { gateway: rig.me, first: 0, count: 1, taken: 3, collector: rig.leader };
    rig.gateway.outbox.placed(
        ctx,
        &Message::placed(&first, &origin, receipts.signatures.clone(), Vec::new()).unwrap(),
        true,
    );
    let receipts = Arc::new(Certificate { header: *first.header(), ..Certificate::clone(&receipts) });
    [tail, Arc::new(first)].into_iter().for_each(|fragment| chain.insert(ctx, fragment, false));
    chain.certify(ctx, receipts);
    rig.gateway.follow_chain(&mut rig.base);
    assert_eq!(rig.gateway.outbox.clients.waiting(), 2);
    assert!(!watch(&mut rig, 200).0);
}

#[test]
fn only_what_the_running_leader_must_order_is_adopted_and_only_for_that_leader() {
    let (mut rig, all) = forwarding();
    save(&mut rig, &all);
    let chain = *rig.base.ctx.schedule.chain();
    let expiring = |expiry| Transaction::sign(&chain, &key(51), 0, expiry, b"").unwrap();
    let appealed = [expiring(Slot(0)), expiring(Slot(1_000)), all[0].clone(), expiring(Slot(9))];
    rig.hear(rig.leader, Message::Appeal { slot: Slot(1), entries: appealed.iter().collect() });
    assert_eq!(appealed.each_ref().map(|each| rig.gateway.outbox.holds(&each.id())), [false, false, false, true]);
    rig.hear(rig.leader, Message::Appeal { slot: Slot(1), entries: [&expiring(Slot(8))].into_iter().collect() });
    assert_eq!(rig.gateway.outbox.clients.waiting(), 1, "a second appeal is heeded at once");
    rig.gateway.outbox.follow_slot(Slot(2));
    assert_eq!(rig.gateway.outbox.clients.waiting(), 0);
}

#[test]
fn an_appeal_shows_no_transaction_before_the_earlier_ones_of_its_client_are_saved() {
    let (mut rig, all) = forwarding_for([0, 0, 1]);
    let appealed = |rig: &mut Rig| {
        let Base { ctx, chain, .. } = &mut rig.base;
        ctx.now += 1_000 * MS;
        rig.gateway.outbox.watch_leader(ctx, chain, &[rig.leader], Span::MAX);
        let ids = |sent| if let Message::Appeal { entries, .. } = sent { entries.ids().to_vec() } else { Vec::new() };
        Vec::from_iter(rig.sent().flat_map(ids))
    };
    assert_eq!(appealed(&mut rig), [all[0].id(), all[2].id()]);
    save(&mut rig, &all[..1]);
    assert_eq!(appealed(&mut rig), [all[1].id(), all[2].id()]);
}

/// A witness that says that all is taken, and shows the last transaction, which a user has also sent through another gateway.
fn misled() -> (Rig, Vec<Transaction>) {
    let (mut rig, all) = forwarding();
    let (repeat, receipts) = rig.saved(&rig.base.chain.held().header, &all[2..]);
    let witness = rig.base.ctx.duty(Slot(1)).unwrap().witnesses[1];
    let origin = Origin { gateway: rig.me, first: 0, count: 1, taken: 3, collector: witness };
    rig.hear(witness, Message::placed(&repeat, &origin, receipts.signatures.clone(), Vec::new()).unwrap());
    save(&mut rig, &all[2..]);
    (rig, all)
}

#[test]
fn a_witness_and_a_user_together_cannot_make_a_slow_leader_look_like_a_censor() {
    for (taken, is_censor) in [(0, false), (3, true)] {
        let (mut rig, _) = misled();
        assert!(!watch(&mut rig, 400).0);
        rig.hear(rig.leader, Message::Taken { header: rig.base.chain.held().header.header, taken });
        assert_eq!(watch(&mut rig, 100).0, is_censor);
    }
}

#[test]
fn a_leader_that_admits_nothing_is_asked_and_counts_as_ordering_nothing() {
    let (mut rig, all) = misled();
    for _ in 0..10 {
        let Base { ctx, chain, .. } = &mut rig.base;
        rig.gateway.outbox.watch_leader(ctx, chain, &[], Span::MAX);
        ctx.now += 100 * MS;
    }
    assert!(rig.sent().any(|sent| matches!(sent, Message::Query { .. })));
    save(&mut rig, &all[1..2]);
    assert_eq!(rig.gateway.outbox.neglected_for(&rig.base.ctx), 900 * MS);
}

#[test]
fn a_witness_cannot_keep_a_lost_piece_from_being_asked_after() {
    let (mut rig, _) = forwarding();
    let witness = rig.base.ctx.duty(Slot(1)).unwrap().witnesses[1];
    let (other, _) = rig.saved(&rig.base.chain.held().header, &rig.transactions(1, 9));
    let origin = Origin { gateway: rig.me, first: 0, count: 1, taken: 3, collector: witness };
    rig.hear(witness, Message::placed(&other, &origin, Vec::new(), Vec::new()).unwrap());
    rig.base.ctx.now += 300 * MS;
    rig.gateway.outbox.forward(&mut rig.base.ctx, Some(Slot(1)), None, false);
    assert!(rig.sent().any(|sent| matches!(sent, Message::Forward { from: 3, to: 3, .. })));
}
