//! Whose bytes a gateway pays for, and how much it forwards for others.

use tidewater_fees::Meter;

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

#[test]
fn a_forwarder_takes_only_so_much_from_an_appellant_and_signs_for_none_of_it() {
    let mut rig = charged();
    let appeals = rig.transactions(4, 100_000);
    let adopted = appeals.chunks(1).map(|one| {
        rig.base.ctx.now += 2_000 * MS;
        rig.base.chain.progress_at = rig.base.ctx.now;
        rig.hear(rig.leader, Message::Appeal { slot: Slot(1), entries: one.iter().collect() });
        let is_adopted = rig.saving.outbox.holds(&one[0].id());
        rig.saving.outbox.forward(&mut rig.base.ctx.saving, Some(Slot(1)), None, false);
        save(&mut rig, one);
        is_adopted
    });
    assert_eq!(Vec::from_iter(adopted), [true, true, true, false]);
    rig.base.ctx.saving.pass_totals_on(true);
    assert!(!rig.base.ctx.outputs().iter().any(|output| matches!(output, Output::Total(_))));
}
