//! What version 8 of the rules changes: small payments, numbers that liars have used, and the holds of a start.

use tidewater_inbox::{MAX_RECENT_PAYMENTS, MAX_SMALL_ACCOUNTS};

use super::*;

impl World {
    fn make_payable(&mut self, slot: u64, owed: &[Withdrawal]) {
        self.attest(&[A, B], result(slot, owed));
        self.run_blocks(2 * DELAY);
    }

    fn vote_for_round(&mut self, round: u32) {
        self.adopt(8, &self.terms_with(&attesters(&[A, B, C], DELAY, round)));
    }

    /// Pays the first `count` of the payable result's withdrawals, as fast as blocks take small ones.
    fn pay_first(&mut self, count: u64, owed: &[Withdrawal]) {
        let list = list(owed);
        for number in 0..count {
            let command = Request::Withdraw(list.prove(number, list.count()).unwrap()).check(self.schedule()).unwrap();
            self.state.apply(command, 0).unwrap();
            if (number + 1) % 256 == 0 {
                self.idle(2);
            }
        }
    }
}

#[test]
fn a_small_sum_reaches_a_new_key_until_there_are_too_many_such_accounts() {
    let (mut world, most) = (bridged(), MAX_SMALL_ACCOUNTS as u64);
    let to = |number| public(USER + (number % (most + 1)) as u32);
    let owed = Vec::from_iter((0..most + 2).map(|number| Withdrawal { number, to: to(number), amount: 7 }));
    world.make_payable(5, &owed);
    world.pay_first(most, &owed);
    world.restart();
    assert_eq!(world.state.balance(&public(USER)), 7);
    assert_refused(world.withdraw(proof(&owed, most)), "would have under");
    // One that has an account opens none, and can pass its money on, which makes room.
    world.withdraw(proof(&owed, most + 1)).unwrap();
    world.order(USER, Action::Transfer { to: public(TREASURY), amount: 14 }).unwrap();
    world.idle(2);
    world.withdraw(proof(&owed, most)).unwrap();
}

#[test]
fn after_a_vote_a_true_withdrawal_is_paid_once_though_a_false_one_has_used_its_number() {
    let (mut world, owed) = (bridged(), withdrawals(USER, &[LEAST, 2 * LEAST]));
    let lies = [owed[0], Withdrawal { to: public(A), ..owed[1] }];
    world.make_payable(5, &lies);
    world.pay_first(2, &lies);
    // Without a vote, an engine that renumbers its withdrawals has nothing paid twice.
    world.make_payable(6, &owed);
    assert_eq!(world.withdraw(proof(&owed, 1)), Err(Rejection::AlreadyPaid(1)));

    world.vote_for_round(1);
    world.restart();
    world.make_payable(7, &owed);
    assert_eq!(world.withdraw(proof(&owed, 0)), Err(Rejection::AlreadyPaid(0)));
    assert_eq!(world.withdraw(proof(&lies, 1)), Err(Rejection::AlreadyPaid(1)));
    world.withdraw(proof(&owed, 1)).unwrap();
    assert_eq!(world.withdraw(proof(&owed, 1)), Err(Rejection::AlreadyPaid(1)));
    world.vote_for_round(2);
    world.make_payable(8, &owed);
    assert_eq!(world.withdraw(proof(&owed, 1)), Err(Rejection::AlreadyPaid(1)));
    assert_eq!(world.state.balance(&public(USER)), 3 * LEAST);
}

/// A known issue: the ledger's memory is bounded.
#[test]
#[should_panic = "AlreadyPaid(0)"]
fn a_true_withdrawal_is_paid_however_many_have_followed_the_false_one_with_its_number() {
    let (mut world, mut owed) = (bridged(), withdrawals(TREASURY, &vec![1; MAX_RECENT_PAYMENTS + 1]));
    world.make_payable(5, &owed);
    world.pay_first(owed.len() as u64, &owed);
    world.run(2);
    world.vote_for_round(1);
    (owed[0].amount, owed[1].amount) = (2, 2);
    world.make_payable(6, &owed);
    assert!(world.withdraw(proof(&owed, 1)).is_ok(), "that one is still remembered");
    world.withdraw(proof(&owed, 0)).unwrap();
}

#[test]
fn an_attester_that_restarts_holds_only_what_it_had_not_checked() {
    let (mut world, mut before, owed) = (bridged(), Attester::new(public(C)), withdrawals(USER, &[LEAST]));
    world.attest(&[A, B], result(5, &owed));
    before.add(report(5, &owed), Slot(8), STAKE).unwrap();
    for _ in 0..DELAY - 2 {
        world.run_blocks(1);
        world.serve(C, &mut before);
    }
    assert_eq!(world.serve(C, &mut before), [], "it says so once");
    world.attest(&[A, B], result(6, &withdrawals(A, &[STAKE])));
    world.run_blocks(1);

    // Its engine never comes up.
    let mut restarted = Attester::new(public(C));
    assert_eq!(world.serve(C, &mut restarted), []);
    let mut found = Vec::new();
    for _ in 0..2 * DELAY {
        world.run_blocks(1);
        found.extend(world.serve(C, &mut restarted));
    }
    assert_eq!(found, [Finding::Hold(Slot(6))]);
    assert_eq!(world.bridge().payable, Some(result(5, &owed)));
    assert_eq!(world.find(C, Finding::Lift(Slot(7))), Err(Rejection::NothingNew), "only its own lift ends a hold");
}

#[test]
fn version_7_keeps_its_snapshots_and_takes_no_lift_without_a_hold() {
    let mut world = bridged_under(7);
    assert_eq!(world.find(C, Finding::Lift(Slot(5))), Err(Rejection::NothingNew));
    assert_eq!(borsh::to_vec(&world.state).unwrap()[0], 7);
    world.vote_for_round(0);
    world.restart();
    world.find(C, Finding::Lift(Slot(5))).unwrap();
}
