//! Seeded runs in which two attesters of three lie when they like, while the third is slow and restarts, old requests are
//! brought again, the ledger restarts or stands still, and the operators vote. `SEEDS=N` runs more.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const THIEF: u32 = 7_777;

struct Run {
    world: World,
    random: StdRng,
    /// The engine's true withdrawals, and how many it had after each slot that it reports.
    owed: Vec<Withdrawal>,
    reports: Vec<(u64, usize)>,
    deposited: u64,
    /// The honest attester, and the report from which its engine has run and up to which.
    honest: Attester,
    heard: std::ops::Range<usize>,
    /// Every list that was ever signed for, and every request that was ever made.
    lists: Vec<Vec<Withdrawal>>,
    requests: Vec<Request>,
    paid: BTreeSet<u64>,
    round: u32,
}

impl Run {
    fn bring(&mut self, request: Request) {
        self.requests.push(request.clone());
        if let (Ok(()), Request::Withdraw(proof)) = (self.world.screened(request.clone()), request) {
            assert_eq!(self.owed.get(proof.withdrawal.number as usize), Some(&proof.withdrawal), "a false one is paid");
            assert!(self.paid.insert(proof.withdrawal.number), "one is paid twice");
        }
    }

    fn sign(&mut self, attester: u32, finding: Finding) {
        self.bring(Request::attest(&self.world.chain, &key(attester), self.world.bridge().mandate, finding));
    }

    /// The next block. The engine reports on it, and the honest attester is there for it.
    fn block(&mut self) {
        let has_chain = self.random.random_ratio(9, 10);
        if has_chain {
            self.world.run(2)
        } else {
            self.world.idle(2)
        }
        let slot = self.world.settled_slot().0 - 1;
        if self.reports.last().is_none_or(|last| last.0 < slot) {
            let held = self.deposited - self.owed.iter().map(|owed| owed.amount).sum::<u64>();
            if held >= LEAST && self.random.random() {
                let amount = self.random.random_range(LEAST..=held);
                self.owed.push(Withdrawal { number: self.owed.len() as u64, to: public(USER), amount });
            }
            self.reports.push((slot, self.owed.len()));
            self.lists.push(self.owed.clone());
        }
        if self.world.bridge().stopped.is_none_or(|stop| stop == Stop::Vote) {
            let mandate = self.world.bridge().mandate;
            for finding in self.world.serve(C, &mut self.honest) {
                self.requests.push(Request::attest(&self.world.chain, &key(C), mandate, finding));
            }
        }
    }

    fn catch_up(&mut self, end: usize) {
        for place in self.heard.end..end {
            let (slot, count) = self.reports[place];
            let first = if place == self.heard.start { 0 } else { self.reports[place - 1].1 };
            let withdrawals = self.owed[first..count].to_vec();
            let report = EngineReport { withdrawals, ..report(slot, &self.owed[..count]) };
            self.honest.add(report, self.world.settled_slot(), self.world.bridge().deposited).unwrap();
            self.heard.end = place + 1;
        }
    }

    fn attest_truly(&mut self) {
        let (slot, count) = self.reports[self.reports.len() - 1];
        [A, B].into_iter().for_each(|liar| self.sign(liar, Finding::Result(result(slot, &self.owed[..count]))));
    }

    fn withdraw_all(&mut self) {
        let Some(payable) = self.world.bridge().payable else { return };
        let fits = |list: &&Vec<Withdrawal>| result(0, list).withdrawals_root == payable.withdrawals_root;
        let list = self.lists.iter().find(fits).unwrap().clone();
        (0..payable.count).for_each(|number| self.bring(Request::Withdraw(proof(&list, number))));
    }

    fn vote(&mut self) {
        self.round += 1;
        let (terms, mandate) =
            (self.world.terms_with(&attesters(&[A, B, C], DELAY, self.round)), self.world.bridge().mandate);
        (0..6).for_each(|voter| _ = self.world.order(voter, Action::Adopt(terms.clone())).unwrap());
        while self.world.bridge().mandate == mandate {
            self.block();
            self.withdraw_all();
        }
    }

    fn step(&mut self) {
        match self.random.random_range(0..100) {
            0..5 => {
                let amount = self.random.random_range(0..STAKE);
                self.world.order(TREASURY, Action::Enqueue { amount, payload: Vec::new() }).unwrap();
                self.deposited += amount;
            }
            5..7 => {
                let mut list = self.owed[..self.random.random_range(0..=self.owed.len())].to_vec();
                list.push(Withdrawal { number: list.len() as u64, to: public(THIEF), amount: LEAST });
                let lie = result(self.world.settled_slot().0 - self.random.random_range(1..4), &list);
                self.lists.push(list);
                [A, B].into_iter().for_each(|liar| self.sign(liar, Finding::Result(lie)));
            }
            7..10 => {
                let start = self.random.random_range(0..self.reports.len());
                (self.honest, self.heard) = (Attester::new(public(C)), start..start);
            }
            10..14 => self.catch_up(self.reports.len()),
            14..17 => self.world.restart(),
            17..20 if self.world.bridge().stopped.is_some() => self.vote(),
            17..30 => {
                let old = self.requests.choose(&mut self.random).cloned();
                old.into_iter().for_each(|old| self.bring(old));
            }
            30..45 => self.attest_truly(),
            45..60 => self.withdraw_all(),
            _ => self.block(),
        }
        let paid: u64 = self.paid.iter().map(|number| self.owed[*number as usize].amount).sum();
        assert_eq!(self.world.state.balance(&public(USER)), paid);
        assert_eq!(self.world.state.balance(&DEPOSITS), self.deposited - paid);
    }
}

#[test]
fn with_one_honest_attester_up_only_true_withdrawals_are_paid_and_in_the_end_all_are() {
    let (mut disputes, mut holds) = (0, 0);
    for seed in 0..crate::seeds(12) {
        let (owed, reports, heard, lists, requests, paid, round) = Default::default();
        let (world, random, honest) = (bridged(), StdRng::seed_from_u64(seed), Attester::new(public(C)));
        let mut run =
            Run { world, random, owed, reports, deposited: STAKE, honest, heard, lists, requests, paid, round };
        println!("seed {seed}");
        run.block();
        for _ in 0..400 {
            run.step();
            holds += run.world.bridge().holds.iter().filter(|hold| !hold.is_lifted).count();
        }
        disputes += run.round;
        run.vote();
        let count = run.owed.len() as u64;
        for _ in 0..3 * DELAY {
            run.block();
            run.catch_up(run.reports.len());
            run.attest_truly();
            run.withdraw_all();
        }
        assert!(count > 0 && (0..count).all(|number| run.paid.contains(&number)));
    }
    assert!(disputes > 0 && holds > 0);
}
