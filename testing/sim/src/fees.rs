//! Fees: bringing totals to the ledger, telling gateways their funds, and judging what each has been charged.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_inbox::{BILL_BLOCKS, Command, Covers, Page, Query, Request, SignedTotal, State, Tab, WaitingTotals};
use tidewater_protocol::{Input, Machine, Message, Output, PooledBatch};
use tidewater_rules::{GatewayId, Genesis, Hash, MONEY_RULES, Slot};

use crate::{Plan, world::World};

/// So low that the little traffic of a run is paid for.
const FREE_BYTES_PER_S: u64 = 256;

#[derive(Default)]
pub struct Till {
    /// By host. A crash loses them all here, which is worse than a node's file does.
    waiting: BTreeMap<usize, (u32, WaitingTotals)>,
    /// The block that each host's process was last told of.
    told: BTreeMap<usize, (u32, u64)>,
    /// The bytes that each host has expected to be billed for in each slot, and the slots below which that is noted.
    pub expected: BTreeMap<(usize, Slot), u64>,
    pub noted_below: BTreeMap<usize, Slot>,
    /// The transactions that each host has been sent or has forwarded.
    brought: BTreeSet<(usize, Hash)>,
    /// The highest totals that honest hosts have signed, and the fragments that those name.
    pub signed: BTreeMap<(Slot, GatewayId), (usize, u64, Hash)>,
    /// The size of each appeal that a leader has kept for the ledger.
    appeals: BTreeMap<(Slot, GatewayId), BTreeMap<Hash, u64>>,
    /// As they were before a withdrawal of a stake, which ends its tab.
    earlier_tabs: BTreeMap<GatewayId, Tab>,
}

/// Gateways with no balances get the usual allowance, which covers a small run's traffic.
pub fn charge_fees(genesis: &mut Genesis, &Plan { has_fees, has_balances, .. }: &Plan) {
    if has_fees && genesis.version >= MONEY_RULES {
        genesis.charge_fees(if has_balances { genesis.stake } else { 0 });
        let fees = genesis.money.as_mut().and_then(|money| money.fees.as_mut()).expect("it has just got them");
        fees.least_price = fees.most_price;
        if has_balances {
            fees.free_bytes_per_s = FREE_BYTES_PER_S;
            // A spare keeps some once it has staked.
            genesis.balances.iter_mut().for_each(|(_, balance)| *balance += genesis.stake / 2);
        }
    }
}

fn accounts(state: &State) -> Page {
    let answer = state.block().zip(state.answer(&Query::FEES));
    answer.map(|(block, answer)| answer.verify(&Query::FEES, block).expect("it is the state's own")).unwrap_or_default()
}

impl Till {
    pub fn note_forwarded(&mut self, index: usize, message: &Message) {
        if let Message::Forward { entries, .. } | Message::Adopted { batch: PooledBatch { entries, .. }, .. } = message
        {
            self.brought.extend(entries.ids().iter().map(|id| (index, *id)));
        }
    }
}

impl World<'_> {
    pub fn keep_total(&mut self, index: usize, signed: SignedTotal) {
        let (host, total) = (&self.hosts[index], signed.total);
        let (life, waiting) = self.till.waiting.entry(index).or_default();
        if std::mem::replace(life, host.life) != host.life {
            *waiting = WaitingTotals::default();
        }
        waiting.add(signed);
        if let Covers::Appeal(hash) = total.covers {
            self.till.appeals.entry((total.slot, total.gateway)).or_default().insert(hash, total.bytes);
        }
        if let Covers::Fragment(fragment) = total.covers
            && !host.lied
            && self.ledger.schedule.key(total.gateway) == Ok(host.key.public())
        {
            let highest = self.till.signed.entry((total.slot, total.gateway)).or_insert((index, 0, fragment));
            *highest = (index, total.bytes, fragment).max(*highest);
        }
    }

    pub fn remember_tabs(&mut self) {
        self.till.earlier_tabs.extend(accounts(&self.ledger.state).tabs.into_iter().map(|tab| (tab.gateway, tab)));
    }

    /// A gateway's dealings with the ledger.
    pub fn deal_in_money(&mut self, index: usize) {
        let (unix_ms, host) = (self.unix_ms(), &self.hosts[index]);
        let (now, is_online, life) = (host.now(self.time), host.is_online() && host.gateway, host.life);
        let Some(&block) = self.ledger.state.block().filter(|_| is_online) else { return };
        if self.till.told.insert(index, (life, block.height)) == Some((life, block.height)) {
            return;
        }
        if let Some(funds) = accounts(&self.ledger.state).funds {
            self.note_bills(index, funds.open_from);
            let process = self.hosts[index].process.as_mut().expect("it is online");
            process.machine.handle(now, Input::Funds(Arc::new(funds)));
        }
        if let Some((_, waiting)) = self.till.waiting.get_mut(&index).filter(|(of_life, _)| *of_life == life) {
            let due = waiting.due(block.tip.position.slot);
            waiting.remove(&due);
            _ = self.ledger.request(Request::Totals(due), unix_ms);
        }
    }

    /// A gateway that stops signs at once for what it has just seen saved.
    fn sign_the_rest(&mut self, index: usize) {
        let (now, host) = (self.hosts[index].now(self.time), &mut self.hosts[index]);
        let Some(process) = host.process.as_mut().filter(|_| !host.lied) else { return };
        process.machine.handle(now, Input::Drain);
        for output in process.machine.poll(now) {
            if let Output::Total(total) = output {
                self.keep_total(index, total);
            }
        }
    }

    /// Closes the bills of the settled slots in a copy of the ledger, and checks them against the log.
    pub fn judge_fees(&mut self) {
        for index in 0..self.hosts.len() {
            self.sign_the_rest(index);
            self.note_bills(index, self.ledger.state.tip().slot);
        }
        self.judge_bills();
        self.judge_allowances();
        let (mut state, genesis) = (self.ledger.state.clone(), self.ledger.schedule.genesis());
        let totals = Vec::from_iter(self.till.waiting.values().flat_map(|(_, waiting)| waiting.due(state.tip().slot)));
        _ = state.apply(Command::Totals(totals.iter().map(|signed| signed.total).collect()), self.unix_ms());
        for block in 1..=BILL_BLOCKS + 2 {
            _ = state.apply(Command::EndBlock { entropy: Hash::ZERO }, self.unix_ms() + block * genesis.block_ms);
        }
        let Page { funds: Some(funds), tabs, .. } = accounts(&state) else { return };
        let (money, mut wrongs) = (state.totals(), Vec::new());
        if Some(money.balances + money.stakes + money.pools + money.burnt) != genesis.supply() {
            wrongs.push(format!("money is not conserved: {money:?}"));
        }
        let has_tab = |id: &GatewayId| tabs.iter().any(|tab| tab.gateway == *id);
        let all = tabs.iter().chain(self.till.earlier_tabs.values().filter(|tab| !has_tab(&tab.gateway)));
        let (paid, earned) = all.fold((0, 0), |(paid, earned), tab| (paid + tab.paid, earned + tab.earned));
        if 2 * earned > paid {
            wrongs.push(format!("gateways have earned {earned} of the {paid} that they paid"));
        }

        let submitted = self.oracle.submissions.iter().map(|sent| (sent.connection.0, sent.transaction.id()));
        self.till.brought.extend(submitted);
        // By the slot's leader: the bytes of the slots that are billed, and those that honest gateways have signed for.
        let (mut led, mut own) = (BTreeMap::<GatewayId, u64>::new(), BTreeMap::<GatewayId, u64>::new());
        // What each one's appeals in those slots come to beyond its totals.
        let (mut pledged, mut log_bytes) = (BTreeMap::<GatewayId, u64>::new(), 0);
        for fragments in self.ledger.log.chunk_by(|one, next| one.header().slot == next.header().slot) {
            let (slot, schedule) = (fragments[0].header().slot, &self.ledger.schedule);
            if slot >= funds.open_from || schedule.terms(slot).ok().and_then(|terms| terms.fees()).is_none() {
                continue;
            }
            let entries = || fragments.iter().flat_map(|fragment| fragment.entries().iter());
            let bytes: u64 = entries().map(|(_, entry)| entry.bytes().len() as u64).sum();
            *led.entry(schedule.duty(slot).expect("it has run").leader).or_default() += bytes;
            log_bytes += bytes;
            for (place, appeals) in self.till.appeals.range((slot, 0)..(slot + 1, 0)) {
                let signed = self.till.signed.get(place).map_or(0, |(_, signed, _)| *signed);
                *pledged.entry(place.1).or_default() += appeals.values().sum::<u64>().min(bytes).saturating_sub(signed);
            }
            for (&(_, gateway), &(index, signed, named)) in self.till.signed.range((slot, 0)..(slot + 1, 0)) {
                let brought = entries().filter(|(id, _)| self.till.brought.contains(&(index, **id)));
                let brought: u64 = brought.map(|(_, entry)| entry.bytes().len() as u64).sum();
                let counts = fragments.iter().any(|fragment| fragment.id().hash == named);
                *own.entry(gateway).or_default() += signed.min(brought);
                if signed > brought && counts {
                    wrongs
                        .push(format!("node {index} signed for {signed} bytes of slot {slot}, and brought {brought}"));
                }
            }
        }
        let billed: u64 = tabs.iter().map(|tab| tab.brought_bytes).sum();
        // A tab goes when its stake is withdrawn.
        if billed < log_bytes && led.keys().chain(own.keys()).all(has_tab) {
            wrongs.push(format!("only {billed} of {log_bytes} bytes were billed"));
        }
        for tab in Vec::from_iter(tabs.iter().filter(|tab| self.is_honest(tab.gateway))) {
            let excess = tab.brought_bytes.saturating_sub(own.get(&tab.gateway).copied().unwrap_or(0));
            if excess > [&led, &pledged].iter().filter_map(|bytes| bytes.get(&tab.gateway)).sum() {
                wrongs.push(format!(
                    "gateway {} was billed for {excess} bytes that it neither brought, appealed nor led",
                    tab.gateway
                ));
            }
            self.oracle.add("bytes billed to an honest leader", excess);
            if excess == 0 && tab.paid + tab.debt > 0 && self.has_served_only_strangers(tab.gateway) {
                wrongs.push(format!("gateway {} was charged for strangers: {tab:?}", tab.gateway));
            }
        }
        let liars_debt = tabs.iter().filter(|tab| !self.is_honest(tab.gateway)).map(|tab| tab.debt).sum();
        for (path, count) in
            [("billed bytes", billed), ("fees paid", paid), ("fees earned", earned), ("liars' debt", liars_debt)]
        {
            self.oracle.add(path, count);
        }
        wrongs.into_iter().for_each(|wrong| self.oracle.violation(wrong));
    }

    /// A twin runs under the same key.
    pub fn is_honest(&self, gateway: GatewayId) -> bool {
        let key = self.ledger.schedule.key(gateway);
        !self.hosts.iter().any(|host| host.lied && Ok(host.key.public()) == key)
    }
}
