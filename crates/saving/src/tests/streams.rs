//! The order of a gateway's transactions when a fragment that it took as saved loses.

use super::*;

/// Forwards to the leader of slot 2, and gives what that takes on top of the log of `leader`.
fn taken(gateway: &mut Rig, leader: &mut Rig) -> Vec<Transaction> {
    gateway.base.ctx.now += 20 * MS;
    gateway.saving.outbox.forward(&mut gateway.base.ctx.saving, None, Some(Slot(2)), false);
    let intake = &mut leader.saving.slots.begin(&leader.base.ctx.saving, Slot(2)).unwrap().intake;
    for message in gateway.sent_to_all() {
        if let Message::Forward { stream, from, to, entries, relies_on, copied, .. } = message {
            intake.add(
                0,
                stream,
                (from, to),
                Batch { entries, relies_on, copied_by: copied.then_some(0), pledges: Vec::new() },
                false,
            );
        }
    }
    let shares = intake.take(usize::MAX, &leader.saving.seen);
    shares.iter().flat_map(|share| &share.batches).flat_map(|batch| batch.1.entries.transactions()).collect()
}

/// Has a fragment saved, that opens `slot` on `parent`.
fn open(rig: &mut Rig, slot: Slot, parent: &Header, entries: &[Transaction]) -> Header {
    let Base { ctx, chain, .. } = &mut rig.base;
    let opening = Some((slot, Opening::new(Vec::new(), Basis::Closing(*parent))));
    let (signer, entries) = (key(ctx.leader(slot).unwrap()), entries.iter().collect());
    let fragment = Arc::new(Fragment::sign(ctx.schedule.chain(), &signer, parent, opening, entries, false));
    let header = *fragment.header();
    chain.insert(ctx, fragment, false);
    chain.certify(ctx, Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures: Vec::new() }));
    rig.follow_chain();
    header.header
}

/// A gateway with three transactions, of which the first two are saved in slot 1.
fn with_two_saved() -> (Rig, Header, Vec<Transaction>) {
    let mut rig = Rig::voting();
    let (genesis, all) = (rig.base.chain.held().header.header, rig.transactions(3, 0));
    all.iter().for_each(|transaction| rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, transaction.clone()));
    open(&mut rig, Slot(1), &genesis, &all[..2]);
    (rig, genesis, all)
}

#[test]
fn a_leader_whose_log_has_the_saved_ones_takes_the_rest_at_once() {
    for is_final in [false, true] {
        let ((mut gateway, genesis, all), mut leader) = (with_two_saved(), Rig::voting());
        open(&mut leader, Slot(1), &genesis, &all[..2]);
        if is_final {
            let checkpoint = Certificate { kind: VoteKind::Checkpoint, ..(**leader.base.chain.held()).clone() };
            leader.base.chain.certify(&mut leader.base.ctx, Arc::new(checkpoint));
            leader.follow_chain();
        }
        assert_eq!(taken(&mut gateway, &mut leader), all[2..]);
    }
}

/// The branch that wins holds none of them, as after a sign-off, or some, as after a lie.
#[test]
fn nothing_overtakes_a_transaction_whose_saved_fragment_lost() {
    for kept in 0..2 {
        let ((mut gateway, genesis, all), mut leader) = (with_two_saved(), Rig::voting());
        let rival = open(&mut leader, Slot(1), &genesis, &all[..kept]);
        assert_eq!(taken(&mut gateway, &mut leader), []);
        assert_eq!(leader.saving.slots.get(Slot(2)).unwrap().intake.ready_bytes(), 0);

        open(&mut gateway, Slot(1), &genesis, &all[..kept]);
        open(&mut gateway, Slot(2), &rival, &[]);
        assert_eq!(taken(&mut gateway, &mut leader), all[kept..]);
    }
}

/// The gateway that took it first may be dead, and its sender holds this one's promise.
#[test]
fn a_repeat_that_was_answered_from_the_log_goes_to_the_next_leader_once_if_its_fragment_loses() {
    let (mut gateway, mut leader) = (Rig::voting(), Rig::voting());
    let (genesis, all) = (gateway.base.chain.held().header.header, gateway.transactions(2, 0));
    open(&mut gateway, Slot(1), &genesis, &all);
    for ticket in 0..3 {
        gateway.admit(vec![Submission {
            ticket,
            client: CLIENT,
            connection: 0,
            vouch: Vouch::None,
            transaction: all[1].clone(),
        }]);
        assert!(matches!(gateway.base.ctx.outputs().pop(), Some(Output::Found { index: 1, .. })));
    }
    assert_eq!(taken(&mut gateway, &mut leader), []);

    let rival = open(&mut leader, Slot(1), &genesis, &[]);
    open(&mut gateway, Slot(1), &genesis, &[]);
    open(&mut gateway, Slot(2), &rival, &[]);
    assert_eq!(taken(&mut gateway, &mut leader), all[1..]);
}

/// A slot that starts early can last half a minute, so the next leader is too long to wait for.
#[test]
fn a_stream_that_its_leader_takes_for_further_on_starts_again() {
    let (mut gateway, leader, mut intake) = (Rig::voting(), Rig::voting(), Intake::default());
    let all = gateway.transactions(2, 0);
    all.iter().for_each(|transaction| {
        gateway.saving.outbox.push(&gateway.base.ctx.saving, CLIENT, None, transaction.clone())
    });
    let mut spoilt = false;
    for _ in 0..300 {
        gateway.base.ctx.now += 10 * MS;
        gateway.saving.outbox.forward(&mut gateway.base.ctx.saving, Some(Slot(1)), None, false);
        for message in gateway.sent() {
            let Message::Forward { stream, from, to, entries, relies_on, copied, .. } = message else { continue };
            let is_first = !std::mem::replace(&mut spoilt, true);
            let (to, entries) = if is_first { (u64::MAX, Default::default()) } else { (to, entries) };
            intake.add(
                0,
                stream,
                (from, to),
                Batch { entries, relies_on, copied_by: copied.then_some(0), pledges: Vec::new() },
                false,
            );
        }
    }
    let shares = intake.take(usize::MAX, &leader.saving.seen);
    let batches = shares.iter().flat_map(|share| &share.batches);
    assert_eq!(batches.flat_map(|batch| batch.1.entries.transactions()).collect::<Vec<_>>(), all);
}

#[test]
fn every_copy_of_a_waiting_transaction_is_answered_and_a_flood_of_them_keeps_the_newest() {
    for (copies, least) in [(1_000, 1_000), (3 << 19, 1 << 19)] {
        let mut rig = Rig::voting();
        let (genesis, all) = (rig.base.chain.held().header.header, rig.transactions(1, 0));
        let copy = |ticket| Submission {
            ticket,
            client: CLIENT,
            connection: 0,
            vouch: Vouch::None,
            transaction: all[0].clone(),
        };
        rig.admit((0..copies).map(copy).collect());
        open(&mut rig, Slot(1), &genesis, &all);
        let saved = |output| if let Output::Saved { tickets, .. } = output { Some(tickets) } else { None };
        let answered: Vec<_> = rig.base.ctx.outputs().drain(..).filter_map(saved).flatten().map(|(n, _)| n).collect();
        assert!(answered.ends_with(&Vec::from_iter(copies - least..copies)), "{} of {copies}", answered.len());
        assert!(answered[0] == 0 && answered.len() <= (1 << 20) + 65);
    }
}

#[test]
fn what_an_earlier_process_promised_goes_to_the_next_leader_if_it_loses_before_or_after_the_restart() {
    for (kept, loses_first) in [(0, false), (0, true), (1, false), (1, true), (2, false), (2, true)] {
        let (mut gateway, mut leader) = (Rig::voting(), Rig::voting());
        let (genesis, all) = (gateway.base.chain.held().header.header, gateway.transactions(2, 0));
        let fragment = open(&mut Rig::voting(), Slot(1), &genesis, &all).id();
        let placed = |(index, transaction)| crate::Placed { transaction, fragment, index };
        let resume = |rig: &mut Rig| {
            rig.with(|saving, scope| saving.resume(scope, (0..).zip(all.clone()).map(placed).collect()));
        };
        if !loses_first {
            resume(&mut gateway);
        }
        let winner = open(&mut leader, Slot(1), &genesis, &all[..kept]);
        open(&mut gateway, Slot(1), &genesis, &all[..kept]);
        open(&mut gateway, Slot(2), &winner, &[]);
        if loses_first {
            resume(&mut gateway);
        }
        assert_eq!(taken(&mut gateway, &mut leader), all[kept..]);
    }
}

#[test]
fn a_leader_that_keeps_naming_gaps_gets_a_bounded_amount_for_each_probe() {
    let mut rig = Rig::voting();
    for transaction in rig.transactions(10, 100_000) {
        rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, transaction);
    }
    for _probe in 0..2 {
        for _ in 0..2 {
            rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(Slot(1)), None, false);
            rig.base.ctx.now += 1_000 * MS;
        }
        rig.base.ctx.outputs().clear();
        (0..100).for_each(|_| rig.hear(rig.leader, Message::Gap { slot: Slot(1), from: 0, to: u64::MAX }));
        let size = |message| if let Message::Forward { entries, .. } = message { entries.bytes().len() } else { 0 };
        let resent: usize = rig.sent().map(size).sum();
        assert!((1_000_000..3 * WINDOW_BYTES).contains(&resent), "{resent} bytes");
    }
}

#[test]
fn a_coming_leader_gets_little_of_a_backlog_until_its_slot_runs() {
    let mut rig = Rig::voting();
    for transaction in rig.transactions(200, 1_000) {
        rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, transaction);
    }
    let [coming, running] = [(None, Some(Slot(1))), (Some(Slot(1)), None)].map(|(running, next)| {
        rig.base.ctx.now += 10 * MS;
        rig.saving.outbox.forward(&mut rig.base.ctx.saving, running, next, false);
        let to_leader = |output| match output {
            Output::Send {
                delivery: tidewater_messages::Delivery::Urgent,
                message: Message::Forward { entries, .. },
                ..
            } => entries.len(),
            _ => 0,
        };
        rig.base.ctx.outputs().drain(..).map(to_leader).sum::<usize>()
    });
    assert!((30..100).contains(&coming) && coming + running == 200, "{coming}, then {running}");
}

#[test]
fn on_lines_in_doubt_a_new_leader_gets_a_backlog_only_as_it_takes_it() {
    let mut rig = Rig::voting();
    rig.base.ctx.saving.uplink.is_in_doubt = true;
    for transaction in rig.transactions(200, 1_000) {
        rig.saving.outbox.push(&rig.base.ctx.saving, CLIENT, None, transaction);
    }
    let (fragment, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let mut taken = 0;
    let rounds = [(); 3].map(|()| {
        rig.base.ctx.now += 10 * MS;
        rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(Slot(1)), None, false);
        let count = |message| if let Message::Forward { entries, .. } = message { entries.len() } else { 0 };
        let sent = rig.sent().map(count).sum::<usize>();
        taken += sent as u64;
        rig.saving.outbox.taken(&rig.base.ctx.saving, fragment.header(), taken);
        sent
    });
    assert_eq!(rounds, [2, 6, 18]);
}
