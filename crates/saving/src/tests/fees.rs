//! Whose bytes a gateway pays for, and what it forwards for others.

use tidewater_fees::{Funds, Meter, Pledge, Purse, Total};

use super::{appeals::save, *};

/// A gateway of a chain with fees, while slot 1 runs.
fn charged() -> Rig {
    let mut genesis = schedule_of(8).genesis().clone();
    genesis.charge_fees(0);
    let mut rig = Rig::on(Schedule::new(genesis));
    rig.base.ctx.saving.meter = Some(Meter::new(key(rig.me)));
    save(&mut rig, &[]);
    rig
}

#[test]
fn only_a_stranger_whom_nobody_vouches_for_is_held_to_the_allowance() {
    let is_refused = |(client, vouch)| {
        let mut rig = charged();
        let submission = |transaction| Submission { ticket: 0, client, connection: 0, vouch, transaction };
        rig.admit(rig.transactions(2, 100_000).into_iter().map(submission).collect());
        let is_spent = |output: &Output| matches!(output, Output::Refused { refusal: Refusal::AllowanceSpent, .. });
        rig.base.ctx.outputs().iter().any(is_spent)
    };
    let stranger = Client::Address(0);
    let senders =
        [(stranger, Vouch::None), (stranger, Vouch::Admitted), (stranger, Vouch::Urgent), (CLIENT, Vouch::None)];
    assert_eq!(senders.map(is_refused), [true, false, false, false]);
}

fn signed_appeal(rig: &Rig, signer: GatewayId, transaction: &Transaction) -> Message {
    let entries = [transaction].into_iter().collect();
    let signed = Total::of_appeal(signer, Slot(1), &entries).sign(rig.base.ctx.schedule.chain(), &key(signer));
    Message::SignedAppeal { signed, entries }
}

#[test]
fn a_forwarder_takes_every_signed_appeal_passes_its_pledge_on_and_signs_for_none_of_it() {
    let mut rig = charged();
    for transaction in rig.transactions(8, 100_000) {
        rig.base.ctx.now += 2_000 * MS;
        rig.base.chain.progress_at = rig.base.ctx.now;
        let appeal = signed_appeal(&rig, rig.leader, &transaction);
        rig.hear(rig.leader, appeal.clone());
        rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(Slot(1)), None, false);
        let Message::SignedAppeal { signed, entries } = appeal else { unreachable!() };
        let pledges = |sent| if let Message::Adopted { pledges, .. } = sent { pledges } else { Vec::new() };
        assert_eq!(Vec::from_iter(rig.sent().flat_map(pledges)), [Pledge::new(signed, &entries)]);
        save(&mut rig, &[transaction]);
    }
    rig.base.ctx.saving.pass_totals_on(true);
    assert!(!rig.base.ctx.outputs().iter().any(|output| matches!(output, Output::Total(_))));
}

#[test]
fn an_appeal_counts_only_if_its_sender_has_signed_it() {
    let mut rig = charged();
    let transaction = rig.transactions(1, 0).remove(0);
    let unsigned = Message::Appeal { slot: Slot(1), entries: [&transaction].into_iter().collect() };
    let appeals = [unsigned, signed_appeal(&rig, rig.me, &transaction), signed_appeal(&rig, rig.leader, &transaction)];
    let is_adopted = appeals.map(|appeal| {
        rig.hear(rig.leader, appeal);
        rig.saving.outbox.holds(&transaction.id())
    });
    assert_eq!(is_adopted, [false, false, true]);
}

/// A liar appeals a transaction, and sends it as a user too while the leader holds it back.
#[test]
fn a_stranger_gets_no_more_than_the_allowance_by_repeating_what_was_appealed() {
    let mut rig = charged();
    for transaction in rig.transactions(5, 100_000) {
        rig.base.ctx.now += 2_000 * MS;
        rig.base.chain.progress_at = rig.base.ctx.now;
        rig.hear(rig.leader, signed_appeal(&rig, rig.leader, &transaction));
        let (client, vouch) = (Client::Address(0), Vouch::None);
        rig.admit(vec![Submission { ticket: 0, client, connection: 0, vouch, transaction: transaction.clone() }]);
        rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(Slot(1)), None, false);
        save(&mut rig, &[transaction]);
    }
    rig.base.ctx.saving.pass_totals_on(true);
    let outputs = rig.base.ctx.outputs();
    assert!(!outputs.iter().any(|output| matches!(output, Output::Refused { .. })));
    let signed = outputs.iter().map(|output| if let Output::Total(signed) = output { signed.total.bytes } else { 0 });
    assert_eq!(signed.max().unwrap() / 100_000, 1);
}

/// How many tickets each output answers, if it is one for lack of room.
fn without_room(rig: &mut Rig) -> Vec<usize> {
    let count = |output| if let Output::NoRoom { tickets, .. } = output { Some(tickets.len()) } else { None };
    rig.base.ctx.outputs().drain(..).filter_map(count).collect()
}

fn from_stranger(transaction: &Transaction) -> Submission {
    Submission {
        ticket: 0,
        client: Client::Address(0),
        connection: 0,
        vouch: Vouch::None,
        transaction: transaction.clone(),
    }
}

#[test]
fn a_repeat_of_an_appeal_that_the_allowance_does_not_cover_is_answered_and_not_held() {
    let mut rig = charged();
    let [own, appealed] = rig.transactions(2, 100_000).try_into().unwrap();
    rig.hear(rig.leader, signed_appeal(&rig, rig.leader, &appealed));
    rig.admit(vec![from_stranger(&own), from_stranger(&appealed)]);
    assert_eq!(without_room(&mut rig), [1]);
    assert_eq!([&own, &appealed].map(|transaction| rig.saving.holds(transaction.into())), [true, false]);
}

#[test]
fn what_is_refused_after_a_wait_gives_its_bytes_back() {
    for client in [Client::Address(0), CLIENT] {
        let mut rig = charged();
        let purse = Purse { gateway: rig.me, staker: rig.me, available: 350_000 };
        rig.base.ctx.saving.hear_funds(Arc::new(Funds { price: 1 << 20, open_from: Slot(0), purses: vec![purse] }));
        let after = Some((&rig.transactions(1, 0)[0]).into());
        for nonce in 0..10 {
            let chain = rig.base.ctx.schedule.chain();
            let orphan = Transaction::sign_after(chain, &key(50), nonce, Slot(9), after, &[0; 100_000]).unwrap();
            rig.admit(vec![Submission { client, ..from_stranger(&orphan) }]);
            assert!(rig.base.ctx.saving.budget.unsaved_bytes() > 100_000);
            rig.base.ctx.now += 600 * MS;
            rig.base.chain.progress_at = rig.base.ctx.now;
            rig.admit(Vec::new());
            let answer = rig.base.ctx.outputs().pop();
            assert!(matches!(answer, Some(Output::Refused { refusal: Refusal::PredecessorMissing, .. })), "{answer:?}");
            assert_eq!(rig.base.ctx.saving.budget.unsaved_bytes(), 0);
        }
    }
}

#[test]
fn a_gateway_that_is_shut_out_repeats_its_last_total_of_that_leaders_earlier_turn() {
    let mut rig = charged();
    let schedule = rig.base.ctx.schedule.clone();
    let next_turn = (2..).map(Slot).find(|slot| schedule.duty(*slot).unwrap().leader == rig.leader).unwrap();
    let (fragment, ctx) = (rig.base.chain.held_id(), &mut rig.base.ctx.saving);
    ctx.meter.as_mut().unwrap().saved(Moment::START, fragment, 1_000);
    ctx.pass_totals_on(true);
    let bytes = |message| if let Message::Total(signed) = message { Some(signed.total.bytes) } else { None };
    assert_eq!(Vec::from_iter(rig.sent().filter_map(bytes)), [1_000]);
    let repeated = [Slot(2), next_turn, next_turn].map(|slot| {
        rig.base.ctx.saving.repeat_totals(slot);
        Vec::from_iter(rig.sent_to_all().into_iter().filter_map(bytes))
    });
    assert_eq!(repeated, [vec![], vec![1_000], vec![]]);
}
