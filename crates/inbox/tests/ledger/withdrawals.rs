//! Attesters' results, disputes and votes, and paying withdrawals by them.

mod random;
mod version_8;

use tidewater_inbox::{
    Action, Attester, Bridge, Command, DEPOSITS, EngineReport, Finding, Order, Query, Rejection, Request, State, Stop,
};
use tidewater_rules::{
    Attesters, EngineResult, Genesis, Hash, Money, PublicKey, Slot, Terms, Withdrawal, WithdrawalList, WithdrawalProof,
};

use crate::world::{STAKE, TREASURY, World, key, public};

/// The attesters' keys, and that of a user.
const A: u32 = 6_000;
const B: u32 = 6_001;
const C: u32 = 6_002;
const USER: u32 = 7_000;
const DELAY: u64 = 6;
const LEAST: u64 = STAKE / 10_000;

fn attesters(keys: &[u32], delay_blocks: u64, round: u32) -> Money {
    let keys = keys.iter().copied().map(public).collect();
    Money { attesters: Some(Attesters { delay_blocks, round, ..Attesters::new(keys, 1) }), fees: None }
}

/// Three attesters, a stake's worth of deposits, and a log that has settled beyond slot 8.
fn bridged() -> World {
    bridged_under(tidewater_rules::LATEST_RULES)
}

fn bridged_under(version: u32) -> World {
    let mut world = World::of_version(version, 8).with_money(attesters(&[A, B, C], DELAY, 0));
    world.order(TREASURY, Action::Enqueue { amount: STAKE, payload: Vec::new() }).unwrap();
    world.run(12);
    world
}

fn withdrawals(to: u32, amounts: &[u64]) -> Vec<Withdrawal> {
    let to = public(to);
    amounts.iter().zip(0..).map(|(&amount, number)| Withdrawal { number, to, amount }).collect()
}

fn list(withdrawals: &[Withdrawal]) -> WithdrawalList {
    let mut list = WithdrawalList::default();
    list.extend(withdrawals).unwrap();
    list
}

fn result(slot: u64, withdrawals: &[Withdrawal]) -> EngineResult {
    let count = withdrawals.len() as u64;
    let withdrawals_root = list(withdrawals).root(count).unwrap();
    EngineResult { slot: Slot(slot), state_root: Hash::ZERO, count, withdrawals_root }
}

fn proof(withdrawals: &[Withdrawal], number: u64) -> WithdrawalProof {
    list(withdrawals).prove(number, withdrawals.len() as u64).unwrap()
}

/// The first report after an engine's start.
fn report(slot: u64, withdrawals: &[Withdrawal]) -> EngineReport {
    let (slot, count) = (Slot(slot), withdrawals.len() as u64);
    EngineReport { slot, state_root: Hash::ZERO, supply: 0, count, withdrawals: withdrawals.to_vec() }
}

#[track_caller]
pub fn assert_refused(outcome: Result<(), Rejection>, why: &str) {
    let refusal = outcome.unwrap_err().to_string();
    assert!(refusal.contains(why), "{refusal}");
}

impl World {
    /// A new chain like this one.
    pub fn with_money(self, money: Money) -> World {
        let genesis = Genesis { money: Some(money), ..self.state.genesis().clone() };
        genesis.validate().unwrap();
        World { chain: genesis.chain(), state: State::new(genesis), ..self }
    }

    pub fn terms_with(&self, money: &Money) -> Terms {
        Terms {
            rules: tidewater_rules::LATEST_RULES,
            extension: money.to_extension(),
            ..self.schedule().newest_terms()
        }
    }

    pub fn page(&self, query: Query) -> tidewater_inbox::Page {
        self.state.answer(&query).unwrap().verify(&query, self.state.block().unwrap()).unwrap()
    }

    fn bridge(&self) -> Bridge {
        self.page(Query::BRIDGE).bridge.unwrap()
    }

    fn settled_slot(&self) -> Slot {
        self.state.block().unwrap().tip.position.slot
    }

    /// Checks that a request gets into the log exactly if it will be taken.
    fn screened(&mut self, request: Request) -> Result<(), Rejection> {
        let command = request.check(self.schedule())?;
        let screened = match &command {
            Command::Attest(attestation) => self.state.screen_attestation(attestation),
            Command::Withdraw(payout) => self.state.screen_payout(payout),
            other => panic!("{other:?}"),
        };
        assert_eq!(self.apply(command).map(drop), screened);
        screened
    }

    fn find(&mut self, attester: u32, finding: Finding) -> Result<(), Rejection> {
        self.screened(Request::attest(&self.chain, &key(attester), self.bridge().mandate, finding))
    }

    fn attest(&mut self, attesters: &[u32], result: EngineResult) {
        attesters.iter().for_each(|&attester| self.find(attester, Finding::Result(result)).unwrap());
    }

    fn withdraw(&mut self, proof: WithdrawalProof) -> Result<(), Rejection> {
        self.screened(Request::Withdraw(proof))
    }

    pub fn run_blocks(&mut self, blocks: u64) {
        self.run(2 * blocks);
    }

    /// Does as `tidewater attest` does in each block.
    fn serve(&mut self, who: u32, attester: &mut Attester) -> Vec<Finding> {
        let bridge = self.bridge();
        let findings = attester.findings(&bridge, self.state.height(), self.settled_slot());
        for finding in &findings {
            if matches!(self.find(who, *finding), Ok(()) | Err(Rejection::NothingNew)) {
                attester.note_sent(&bridge, finding);
            }
        }
        findings
    }
}

#[test]
fn a_majoritys_result_pays_each_withdrawal_once_after_the_delay() {
    let (mut world, owed) = (bridged(), withdrawals(USER, &[LEAST, 7, STAKE - LEAST - 7]));
    world.attest(&[A], result(5, &owed));
    assert_eq!(world.find(A, Finding::Result(result(5, &owed))), Err(Rejection::NothingNew));
    world.run_blocks(2 * DELAY);
    assert_refused(world.withdraw(proof(&owed, 0)), "no result has the signatures of most attesters");

    world.attest(&[C], result(5, &owed));
    world.run_blocks(DELAY);
    assert_refused(world.withdraw(proof(&owed, 0)), "has waited its delay");
    world.run_blocks(1);
    for number in [0, 2, 1] {
        world.withdraw(proof(&owed, number)).unwrap();
        world.restart();
        assert_eq!(world.withdraw(proof(&owed, number)), Err(Rejection::AlreadyPaid(number)));
    }
    world.run_blocks(1);
    assert_eq!((world.state.balance(&public(USER)), world.state.balance(&DEPOSITS)), (STAKE, 0));
    let paid = &world.page(Query::paid(0)).paid[0];
    assert_eq!([0, 1, 2, 3, 1_024].map(|number| paid.has(number)), [true, true, true, false, false]);
    assert_eq!(world.bridge().deposited, STAKE);
}

#[test]
fn each_page_of_numbers_has_its_own_marks() {
    let (mut world, owed) = (bridged(), withdrawals(USER, &[LEAST; 2_050]));
    world.attest(&[A, B], result(5, &owed));
    world.run_blocks(DELAY + 1);
    for number in [1_025, 1, 2_049, 1_023, 1_024] {
        world.withdraw(proof(&owed, number)).unwrap();
        assert_eq!(world.withdraw(proof(&owed, number)), Err(Rejection::AlreadyPaid(number)));
    }
    assert_eq!(world.state.balance(&public(USER)), 5 * LEAST);
}

#[test]
fn bad_attestations_and_proofs_are_refused() {
    [7, 8].into_iter().for_each(refuse_bad_attestations_and_proofs);
}

fn refuse_bad_attestations_and_proofs(version: u32) {
    let (mut world, mut owed) = (bridged_under(version), withdrawals(USER, &[LEAST, STAKE + 1, 0, 1, LEAST]));
    owed[4].to = DEPOSITS;
    let good = Finding::Result(result(5, &owed));
    assert_refused(world.find(USER, good), "not one of the chain's attesters");
    assert_refused(world.find(A, Finding::Result(result(world.settled_slot().0, &owed))), "has not settled");
    assert_refused(world.screened(Request::attest(&world.chain, &key(A), 1, good)), "another mandate");
    assert_refused(world.screened(Request::attest(&World::new(8).chain, &key(A), 0, good)), "signature is wrong");
    world.attest(&[A, B], result(5, &owed));
    world.run_blocks(DELAY + 1);

    let too_small = (version < 8).then_some((3, "would have under"));
    for (number, why) in
        [(1, "deposits are only"), (2, "amount is zero"), (4, "small order")].into_iter().chain(too_small)
    {
        assert_refused(world.withdraw(proof(&owed, number)), why);
    }
    let changes: [fn(&mut WithdrawalProof); 7] = [
        |proof| proof.withdrawal.amount += 1,
        |proof| proof.withdrawal.to = public(A),
        |proof| proof.withdrawal.number = 1,
        |proof| proof.withdrawal.number = u64::MAX,
        |proof| proof.count = 6,
        |proof| proof.count = u64::MAX,
        |proof| proof.path.truncate(2),
    ];
    for change in changes {
        let mut wrong = proof(&owed, 0);
        change(&mut wrong);
        assert_refused(world.withdraw(wrong), "the proof");
    }
    assert_eq!(world.withdraw(proof(&owed[..2], 0)), Err(Rejection::WrongProof { count: 5 }));
    for number in [0, 3] {
        world.withdraw(proof(&owed, number)).unwrap();
    }
}

#[test]
fn a_dispute_stops_payments_until_a_vote_voids_the_results() {
    let (owed, stolen) = (withdrawals(USER, &[LEAST, LEAST]), withdrawals(A, &[STAKE / 2; 3]));
    for finding in [Finding::Result(result(7, &owed)), Finding::Objection(Slot(7))] {
        let mut world = bridged();
        world.attest(&[A, B], result(5, &owed));
        world.run_blocks(DELAY + 1);
        world.withdraw(proof(&owed, 0)).unwrap();
        world.attest(&[A, B], result(7, &stolen));
        let replay = Request::attest(&world.chain, &key(C), 0, finding);
        world.screened(replay.clone()).unwrap();
        world.run_blocks(3 * DELAY);
        assert_eq!(world.bridge().stopped, Some(Stop::Dispute { attester: public(C), slot: Slot(7) }));
        assert_refused(world.withdraw(proof(&stolen, 2)), "stopped until the operators vote");
        assert_refused(world.withdraw(proof(&owed, 1)), "stopped until the operators vote");

        // The same attesters in the same round come back, and still nothing that they signed before counts.
        for money in [attesters(&[C], 1, 0), attesters(&[A, B, C], DELAY, 0)] {
            world.adopt(8, &world.terms_with(&money));
        }
        assert_eq!((world.bridge().stopped, world.bridge().results().count()), (None, 0));
        assert_refused(world.screened(replay), "another mandate");
        world.attest(&[B, C], result(7, &owed));
        world.run_blocks(2 * DELAY);
        assert_eq!(world.withdraw(proof(&owed, 0)), Err(Rejection::AlreadyPaid(0)));
        world.withdraw(proof(&owed, 1)).unwrap();
    }
}

#[test]
fn results_that_differ_are_a_dispute_before_either_has_a_majority() {
    let mut world = bridged();
    world.attest(&[A], result(5, &[]));
    world.attest(&[B], EngineResult { state_root: Hash::of(b"other"), ..result(5, &[]) });
    assert_refused(world.find(C, Finding::Result(result(5, &[]))), "disputes the result of slot 5");
}

#[test]
fn a_vote_stops_payments_while_its_order_waits_and_cannot_cut_the_delay_short() {
    let (mut world, owed) = (World::new(8).with_money(attesters(&[A], 40, 0)), withdrawals(USER, &[LEAST, LEAST]));
    world.order(TREASURY, Action::Enqueue { amount: STAKE, payload: Vec::new() }).unwrap();
    world.run(12);
    world.attest(&[A], result(5, &owed));
    world.run_blocks(42);
    let end = world.schedule().end_slot();
    while world.schedule().end_slot() == end {
        world.run(1);
    }
    let (kept, hasty) = (world.schedule().newest_terms(), world.terms_with(&attesters(&[B], 1, 0)));
    world.vote_for(0..6, &hasty);
    assert_refused(world.withdraw(proof(&owed, 0)), "have voted to void");
    world.vote_for(0..6, &kept);
    world.withdraw(proof(&owed, 0)).unwrap();

    world.adopt(8, &hasty);
    world.attest(&[B], result(5, &owed));
    world.run_blocks(1);
    assert_eq!(world.bridge().waiting[0].ripe_height, world.bridge().mandate + 40);
}

#[test]
fn an_honest_attester_stops_a_false_result_wherever_its_engine_stands() {
    let (owed, stolen) = (withdrawals(USER, &[LEAST]), withdrawals(A, &[STAKE]));
    // Off its engine's slots, before its restart, and ahead of its engine.
    for (own, false_slot) in [(&[4, 6][..], 5), (&[6], 5), (&[4], 5)] {
        let (mut world, mut honest) = (bridged(), Attester::new(public(C)));
        world.attest(&[A, B], result(false_slot, &stolen));
        honest.add(report(own[0], &owed), Slot(8), STAKE).unwrap();
        for &slot in &own[1..] {
            honest.add(EngineReport { withdrawals: Vec::new(), ..report(slot, &owed) }, Slot(8), STAKE).unwrap();
        }
        world.run_blocks(1);
        assert_eq!(world.serve(C, &mut honest), [Finding::Objection(Slot(false_slot))]);
    }
}

#[test]
fn a_result_that_an_attester_cannot_check_is_held_until_it_can() {
    let (mut world, mut stuck, owed) = (bridged(), Attester::new(public(C)), withdrawals(USER, &[LEAST]));
    let mut found = Vec::new();
    for slot in 5..105 {
        world.attest(&[A, B], result(slot, &owed));
        world.run_blocks(1);
        found.extend(world.serve(C, &mut stuck));
    }
    assert_eq!(found, [Finding::Hold(Slot(5))]);
    assert_eq!((world.bridge().payable, world.bridge().waiting.len()), (None, 64));

    stuck.add(report(104, &owed), world.settled_slot(), STAKE).unwrap();
    assert_eq!(world.serve(C, &mut stuck), [Finding::Lift(Slot(5))]);
    assert_eq!(world.find(C, Finding::Hold(Slot(5))), Err(Rejection::NothingNew));
    world.run_blocks(1);
    world.withdraw(proof(&owed, 0)).unwrap();
    // After a restart it knows nothing, and its old word cannot lift its new hold.
    world.run_blocks(DELAY - 3);
    assert_eq!(world.serve(C, &mut Attester::new(public(C))), [Finding::Hold(Slot(104))]);
    assert_eq!(world.find(C, Finding::Lift(Slot(5))), Err(Rejection::NothingNew));
}

#[test]
fn a_false_state_root_beyond_an_attesters_engine_is_held_though_its_withdrawals_are_true() {
    let (mut world, mut slow, owed) = (bridged(), Attester::new(public(C)), withdrawals(USER, &[LEAST]));
    slow.add(report(4, &owed), Slot(8), STAKE).unwrap();
    world.attest(&[A, B], EngineResult { state_root: Hash::of(b"false"), ..result(6, &owed) });
    for _ in 0..2 * DELAY {
        world.run_blocks(1);
        world.serve(C, &mut slow);
    }
    assert_eq!(world.bridge().payable, None);
    slow.add(EngineReport { withdrawals: Vec::new(), ..report(6, &owed) }, Slot(8), STAKE).unwrap();
    assert_eq!(world.serve(C, &mut slow), [Finding::Objection(Slot(6))]);
}

#[test]
fn an_attester_lifts_a_hold_that_no_block_shows_yet() {
    let (mut world, mut restarted, owed) = (bridged(), Attester::new(public(C)), withdrawals(USER, &[LEAST]));
    world.attest(&[A, B], result(5, &owed));
    world.run_blocks(DELAY - 1);
    assert_eq!(world.serve(C, &mut restarted), [Finding::Hold(Slot(5))]);
    restarted.add(report(5, &owed), Slot(8), STAKE).unwrap();
    assert_eq!(world.serve(C, &mut restarted), [Finding::Lift(Slot(5))]);
    world.run_blocks(2);
    world.withdraw(proof(&owed, 0)).unwrap();
}

#[test]
fn an_attester_refuses_reports_that_it_must_not_sign() {
    let (mut attester, owed) = (Attester::new(public(A)), withdrawals(USER, &[60, 40]));
    let mut add = |report| attester.add(report, Slot(8), 100);
    assert_refused(add(report(9, &owed)), "has not settled");
    assert_refused(add(EngineReport { supply: 1, ..report(5, &owed) }), "more than the 100 that have been deposited");
    assert_refused(add(EngineReport { withdrawals: Vec::new(), ..report(5, &owed) }), "needs them all");
    assert_refused(add(report(5, &owed[1..])), "numbered from 0");
    add(report(5, &owed)).unwrap();
    assert_refused(add(report(5, &owed)), "not above");
    assert_refused(add(EngineReport { supply: 1, withdrawals: Vec::new(), ..report(6, &owed) }), "more than the 100");
}

#[test]
fn few_results_wait_and_none_for_much_longer_than_the_delay() {
    let mut world = World::new(8).with_money(attesters(&[A], 100, 0));
    world.run(12);
    for slot in 1..300 {
        world.attest(&[A], result(slot, &[]));
        world.run_blocks(1);
        let Bridge { waiting, payable, .. } = world.bridge();
        let waited = slot - payable.map_or(0, |payable| payable.slot.0);
        assert!(waiting.len() <= 34 && waited <= 104 && (waited >= 100 || payable.is_none()), "{slot} {waited}");
    }
}

#[test]
fn a_flood_of_small_withdrawals_is_capped_and_holds_up_no_other() {
    let mut world = bridged();
    let owed = withdrawals(TREASURY, &[&[1; 257][..], &[LEAST]].concat());
    world.attest(&[A, B], result(5, &owed));
    world.run_blocks(DELAY + 1);
    (0..256).for_each(|number| world.withdraw(proof(&owed, number)).unwrap());
    assert_refused(world.withdraw(proof(&owed, 256)), "the next has room");
    world.withdraw(proof(&owed, 257)).unwrap();
    world.run_blocks(1);
    world.withdraw(proof(&owed, 256)).unwrap();
}

#[test]
fn an_older_chain_keeps_its_formats_until_it_adopts_attesters_and_then_pays_its_old_deposits() {
    let (mut world, owed) = (World::of_version(6, 8), withdrawals(USER, &[LEAST]));
    world.order(TREASURY, Action::Enqueue { amount: LEAST, payload: Vec::new() }).unwrap();
    world.run(12);
    let terms = world.terms_with(&attesters(&[A], 1, 0));
    let early = Request::attest(&world.chain, &key(A), 0, Finding::Result(result(5, &owed)));
    assert_refused(world.screened(early), "needs version 7");
    assert_refused(world.withdraw(proof(&owed, 0)), "needs version 7");
    assert_refused(world.order(0, Action::Adopt(Terms { rules: 6, ..terms.clone() })).map(drop), "version 7");
    // Release 0.5.0 stores a vote for version 7 whatever its extension, so applying one must not look at that.
    let (nonce, junk) = (world.state.account(&public(7)).unwrap().nonce, Terms { extension: vec![9], ..terms.clone() });
    world.apply(Command::Order(Order { signer: public(7), nonce, action: Action::Adopt(junk) })).unwrap();

    world.vote_for(0..6, &terms);
    world.run(40);
    assert_eq!((borsh::to_vec(&world.state).unwrap()[0], world.page(Query::BRIDGE).bridge), (6, None));
    world.adopt(8, &terms);
    world.attest(&[A], result(5, &owed));
    world.restart();
    world.run_blocks(2);
    world.withdraw(proof(&owed, 0)).unwrap();
}

#[test]
fn attesters_that_cannot_work_are_refused() {
    let mut world = World::new(8);
    let with = |keys: Vec<PublicKey>, delay_blocks| Money {
        attesters: Some(Attesters { keys, delay_blocks, round: 0 }),
        fees: None,
    };
    for (money, why) in [
        (with(Vec::new(), 1), "1 to 32"),
        (with(vec![public(A); 2], 1), "each once"),
        (with(vec![DEPOSITS], 1), "small order"),
        (with(vec![public(A)], 0), "delay_blocks"),
    ] {
        assert_refused(world.order(0, Action::Adopt(world.terms_with(&money))).map(drop), why);
        let genesis = Genesis { money: Some(money), ..world.state.genesis().clone() };
        assert_refused(genesis.validate().map_err(Rejection::from), why);
    }
    assert_refused(world.withdraw(proof(&withdrawals(USER, &[LEAST]), 0)), "has no attesters");
}
