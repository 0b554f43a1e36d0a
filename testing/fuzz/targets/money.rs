//! A ledger with fees and attesters, given totals, findings, withdrawals and terms with edits that their senders have signed.
//!
//! Money is conserved, a refusal changes nothing, no withdrawal is paid twice, and a snapshot keeps all of that.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/inbox/tests/ledger/world.rs"]
mod world;

use std::{collections::BTreeSet, sync::LazyLock};

use tidewater_fuzz::{edited, edits};
use tidewater_inbox::{
    Action, BILL_BLOCKS, Command, Covers, DEPOSITS, Finding, Query, Request, State, Total, check_batch,
};
use tidewater_rules::{
    Attesters, EngineResult, Fees, Genesis, Hash, LATEST_RULES, Money, Segment, Slot, Terms, Withdrawal,
    WithdrawalList, encode,
};
use tidewater_sim::Credulous;
use world::{STAKE, TREASURY, World, key, public};

const GENESIS_VERSION: u32 = LATEST_RULES;
const GATEWAYS: u32 = 9;
const ATTESTERS: [u32; 3] = [6_000, 6_001, 6_002];
const USER: u32 = 7_000;
/// They fill more than one page of the ledger's marks.
const OWED: u64 = 1_100;

fn money(round: u32) -> Money {
    let attesters = Attesters { delay_blocks: 1, round, ..Attesters::new(ATTESTERS.map(public).into(), 1) };
    Money { attesters: Some(attesters), fees: Some(Fees::for_stake(STAKE)) }
}

static LIST: LazyLock<WithdrawalList> = LazyLock::new(|| {
    let (mut list, to) = (WithdrawalList::default(), public(USER));
    let owed = (0..OWED).map(|number| Withdrawal { number, to, amount: STAKE >> (number % 20) });
    list.extend(&Vec::from_iter(owed)).unwrap();
    list
});

/// It has deposits, open bills and a payable result, and every other gateway has a balance.
static START: LazyLock<Run> = LazyLock::new(|| {
    let world = World::new(GATEWAYS);
    let genesis = Genesis { money: Some(money(0)), ..world.state.genesis().clone() };
    let mut world = World { chain: genesis.chain(), state: State::new(genesis), ..world };
    world.order(TREASURY, Action::Enqueue { amount: 2 * STAKE, payload: Vec::new() }).unwrap();
    for id in (0..GATEWAYS).step_by(2) {
        world.order(TREASURY, Action::Transfer { to: public(id), amount: STAKE >> id }).unwrap();
    }
    let mut run = Run { world, bills: Vec::new(), paid: BTreeSet::new() };
    run.restart();
    (20..32).for_each(|bits| run.bill(1 << bits));
    run.find(&ATTESTERS, Finding::Result(result(Slot(1), OWED)), &[]);
    (0..4).for_each(|_| run.bill(1));
    run.withdraw(19 * 20 + 1, OWED, &[]);
    assert_eq!((run.bills.len(), run.paid.len()), (16, 1));
    run
});

fn result(slot: Slot, count: u64) -> EngineResult {
    EngineResult { slot, state_root: Hash::ZERO, count, withdrawals_root: LIST.root(count).unwrap() }
}

#[derive(Clone)]
struct Run {
    world: World,
    /// For each slot with entries, a total of all its bytes.
    bills: Vec<Total>,
    paid: BTreeSet<u64>,
}

impl Run {
    fn restart(&mut self) {
        self.world.restart();
        self.world.state = self.world.state.clone().with_scheme(&Credulous);
    }

    /// Runs the next slot, and has the ledger take its one fragment for `bytes`.
    fn bill(&mut self, bytes: u32) {
        let world = &mut self.world;
        world.idle(1);
        if world.schedule().duty(world.now).is_err() {
            return;
        }
        let last = world.extend(&[world.transaction(USER, bytes.into())]);
        let unposted = world.log.iter().filter(|fragment| fragment.id().position > world.state.tip().position());
        let batch = Segment { fragments: unposted.cloned().collect(), certificates: Vec::new() };
        let Ok(mut summary) = check_batch(world.schedule(), &world.posting(&last), &batch) else { return };
        for metered in summary.metered.iter_mut().flatten() {
            (metered.time_ms, metered.bytes) = (world.time_ms(), bytes);
        }
        if world.apply(Command::Batch(summary)).is_ok() {
            let covers = Covers::Fragment(last.id().hash);
            self.bills.push(Total { gateway: 0, slot: world.now, covers, bytes: bytes.into() });
        }
    }

    fn find(&mut self, attesters: &[u32], finding: Finding, edit: &[u8]) {
        let page = self.world.state.answer(&Query::BRIDGE).unwrap();
        let bridge = page.verify(&Query::BRIDGE, self.world.state.block().unwrap()).unwrap().bridge;
        let (mandate, finding) = edited((bridge.map_or(0, |bridge| bridge.mandate), finding), edit);
        for attester in attesters {
            _ = self.world.request(Request::attest(&self.world.chain, &key(*attester), mandate, finding));
        }
    }

    fn withdraw(&mut self, number: u64, count: u64, edit: &[u8]) {
        let proof = edited(LIST.prove(number % count, count).unwrap(), edit);
        let (Withdrawal { number, amount, .. }, before) = (proof.withdrawal, self.world.state.balance(&DEPOSITS));
        if self.world.request(Request::Withdraw(proof)).is_ok() {
            assert!(self.paid.insert(number), "{number} is paid twice");
            assert_eq!(self.world.state.balance(&DEPOSITS), before - amount);
        }
    }

    fn step(&mut self, &[kind, who, what, ref edit @ ..]: &[u8; 16]) {
        let edit = if kind < 128 { &[] } else { &edit[..] };
        let (gateway, count) = (u32::from(who) % GATEWAYS, OWED - u64::from(who / 128));
        let attesters = &ATTESTERS[usize::from(who % 3)..];
        let slot = Slot(self.world.now.0.saturating_sub((what % 16).into()));
        match kind % 16 {
            0 => self.bill(u32::MAX >> (what % 32)),
            1 => (0..what % 20).for_each(|_| self.bill(1)),
            2 => self.world.idle(2 * BILL_BLOCKS),
            3..=5 => {
                let bill = self.bills[usize::from(what) % self.bills.len()];
                let covers = if kind % 16 == 5 { Covers::Appeal(Hash::of(&[who])) } else { bill.covers };
                let total = edited(Total { gateway, covers, bytes: bill.bytes >> (who / 64), ..bill }, edit);
                _ = self.world.request(Request::Totals(vec![total.sign(&self.world.chain, &key(gateway))]));
            }
            6 | 7 => self.find(attesters, Finding::Result(result(slot, count)), edit),
            8 => {
                let findings = [Finding::Objection, Finding::Hold, Finding::Lift];
                self.find(attesters, findings[usize::from(what / 16 % 3)](slot), edit)
            }
            9..=11 => self.withdraw(u64::from(what % 32) + u64::from(what / 128) * 1_024, count, edit),
            12 => {
                let extension = edited(money(what.into()), edit).to_extension();
                let terms = Terms { extension, ..self.world.schedule().newest_terms() };
                (0..GATEWAYS).for_each(|voter| _ = self.world.order(voter, Action::Adopt(terms.clone())));
            }
            13 => {
                let action = match what % 5 {
                    0 => Action::Leave,
                    1 => Action::Withdraw,
                    2 => Action::Rejoin,
                    3 => Action::NameProvider(Some(format!("p{}", what / 64))),
                    _ => Action::Transfer { to: public(USER), amount: self.world.state.balance(&public(gateway)) },
                };
                _ = self.world.order(gateway, edited(action, edit));
            }
            14 => {
                let mut snapshot = encode(&self.world.state);
                edits(edit, 1).for_each(|(_, edit)| edit.apply(&mut snapshot));
                _ = borsh::from_slice::<State>(&snapshot);
            }
            _ => self.restart(),
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut run = START.clone();
    input.as_chunks().0.iter().take(16).for_each(|step| run.step(step));
    // Bills close only once a later slot has settled.
    run.bill(1);
    run.world.idle_until(run.world.state.height() + BILL_BLOCKS + 2);
});
