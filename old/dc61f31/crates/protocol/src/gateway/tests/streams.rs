//! The order of a gateway's transactions when a fragment that it took as saved loses.

use super::*;

/// Forwards to the leader of slot 2, and gives what that takes on top of the log of `leader`.
fn taken(gateway: &mut Rig, leader: &mut Rig) -> Vec<Transaction> {
    gateway.base.ctx.now += 20 * MS;
    gateway.gateway.outbox.forward(&mut gateway.base.ctx, None, Some(Slot(2)), false);
    let intake = &mut leader.gateway.rounds.begin(&leader.base.ctx, Slot(2)).unwrap().intake;
    let to_itself: Vec<Message> = gateway.base.ctx.loopback.drain(..).collect();
    for message in gateway.sent().chain(to_itself) {
        if let Message::Forward { stream, from, to, entries, relies_on, copied, .. } = message {
            intake.add(0, stream, (from, to), Piece { entries, relies_on, copied }, false);
        }
    }
    let shares = intake.take(usize::MAX, &leader.gateway.seen);
    shares.iter().flat_map(|share| &share.pieces).flat_map(|piece| piece.1.entries.transactions()).collect()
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
    rig.gateway.follow_chain(&mut rig.base);
    header.header
}

/// A gateway with three transactions, of which the first two are saved in slot 1.
fn with_two_saved() -> (Rig, Header, Vec<Transaction>) {
    let mut rig = Rig::voting();
    let (genesis, all) = (rig.base.chain.held().header.header, rig.transactions(3, 0));
    all.iter().for_each(|transaction| rig.gateway.outbox.push(&rig.base.ctx, CLIENT, None, transaction.clone()));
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
            leader.gateway.follow_chain(&mut leader.base);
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
        assert_eq!(leader.gateway.rounds.get(Slot(2)).unwrap().intake.ready_bytes(), 0);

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
        gateway.gateway.admit(
            &mut gateway.base,
            vec![Submission { ticket, client: CLIENT, connection: 0, transaction: all[1].clone() }],
        );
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
    all.iter()
        .for_each(|transaction| gateway.gateway.outbox.push(&gateway.base.ctx, CLIENT, None, transaction.clone()));
    let mut spoilt = false;
    for _ in 0..300 {
        gateway.base.ctx.now += 10 * MS;
        gateway.gateway.outbox.forward(&mut gateway.base.ctx, Some(Slot(1)), None, false);
        for message in gateway.sent() {
            let Message::Forward { stream, from, to, entries, relies_on, copied, .. } = message else { continue };
            let is_first = !std::mem::replace(&mut spoilt, true);
            let (to, entries) = if is_first { (u64::MAX, Default::default()) } else { (to, entries) };
            intake.add(0, stream, (from, to), Piece { entries, relies_on, copied }, false);
        }
    }
    let shares = intake.take(usize::MAX, &leader.gateway.seen);
    let pieces = shares.iter().flat_map(|share| &share.pieces);
    assert_eq!(pieces.flat_map(|piece| piece.1.entries.transactions()).collect::<Vec<_>>(), all);
}

#[test]
fn every_copy_of_a_waiting_transaction_is_answered_and_a_flood_of_them_keeps_the_newest() {
    for (copies, least) in [(1_000, 1_000), (3 << 19, 1 << 19)] {
        let mut rig = Rig::voting();
        let (genesis, all) = (rig.base.chain.held().header.header, rig.transactions(1, 0));
        let copy = |ticket| Submission { ticket, client: CLIENT, connection: 0, transaction: all[0].clone() };
        rig.gateway.admit(&mut rig.base, (0..copies).map(copy).collect());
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
            rig.gateway.handle(&mut rig.base, Input::Resume((0..).zip(all.clone()).map(placed).collect()));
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
