//! Charging each settled slot's bytes to those who brought them, and paying those who saved them. journal/fees.md has the argument.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Fees, GatewayId, Hash, Schedule, Slot};

use crate::{
    APPEAL_BYTES, BatchSummary, Covers, Funds, Gateway, Metered, Purse, Rejection, Standing, Total, accounts::Accounts,
    registry::Registry, rejection::ensure,
};

/// How many blocks a bill takes totals for, once its slot has settled. Five minutes let a leader restart.
pub const BILL_BLOCKS: u64 = 25;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Bill {
    slot: Slot,
    leader: GatewayId,
    witnesses: Vec<GatewayId>,
    fees: Fees,
    price: u64,
    /// The times of the slot's first fragment, and of its last with entries.
    start_ms: u64,
    end_ms: u64,
    bytes: u64,
    /// Those with entries.
    fragments: Vec<Hash>,
    /// The highest that each gateway has signed.
    totals: BTreeMap<GatewayId, u64>,
    appeals: BTreeMap<GatewayId, Appeals>,
    closes_height: Option<u64>,
}

/// Those that one gateway has signed in a slot, and their sum.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Appeals {
    hashes: BTreeSet<Hash>,
    bytes: u64,
}

/// Those that are open, in the order of their slots. They are shared, since the state is cloned far more often than one changes.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bills(VecDeque<Arc<Bill>>);

impl Bills {
    /// Takes a batch's fragments, but for the first `skipped`.
    pub fn meter(&mut self, schedule: &Schedule, batch: &BatchSummary, skipped: usize) {
        for metered in batch.metered.iter().flatten().filter(|metered| metered.place as usize >= skipped) {
            if self.0.back().is_none_or(|last| last.slot < metered.slot) {
                self.0.extend(self.next(schedule, metered).map(Arc::new));
            }
            if let Some(bill) = self.0.back_mut().filter(|bill| bill.slot == metered.slot && metered.bytes > 0) {
                let bill = Arc::make_mut(bill);
                (bill.end_ms, bill.bytes) = (metered.time_ms, bill.bytes + u64::from(metered.bytes));
                bill.fragments.push(batch.fragments[metered.place as usize]);
            }
        }
    }

    fn next(&self, schedule: &Schedule, &Metered { slot, time_ms, .. }: &Metered) -> Option<Bill> {
        let (fees, duty) = (schedule.epoch(slot).ok()?.terms(schedule.genesis()).fees()?, schedule.duty(slot).ok()?);
        let after =
            |last: &Arc<Bill>| fees.next_price(last.price, last.bytes, last.end_ms.saturating_sub(last.start_ms));
        Some(Bill {
            slot,
            leader: duty.leader,
            witnesses: duty.witnesses.to_vec(),
            fees,
            price: self.0.back().map_or(fees.least_price, after),
            start_ms: time_ms,
            end_ms: time_ms,
            bytes: 0,
            fragments: Vec::new(),
            totals: BTreeMap::new(),
            appeals: BTreeMap::new(),
            closes_height: None,
        })
    }

    /// The place of the bill whose record this total would raise.
    fn raised_by(&self, total: &Total) -> Option<usize> {
        let place = self.0.binary_search_by_key(&total.slot, |bill| bill.slot).ok()?;
        let bill = &self.0[place];
        let is_higher = total.bytes > bill.totals.get(&total.gateway).copied().unwrap_or(0);
        let counts = match total.covers {
            Covers::Fragment(hash) => is_higher && total.bytes <= bill.bytes && bill.fragments.contains(&hash),
            // So a bill keeps few hashes for its size.
            Covers::Appeal(hash) => {
                let adds = |known: &Appeals| known.bytes < bill.bytes && !known.hashes.contains(&hash);
                total.bytes >= APPEAL_BYTES as u64 && bill.appeals.get(&total.gateway).is_none_or(adds)
            }
        };
        counts.then_some(place)
    }

    pub fn screen(&self, totals: &[Total]) -> Result<(), Rejection> {
        ensure(totals.iter().any(|total| self.raised_by(total).is_some()), Rejection::NothingNew)
    }

    /// Takes those of the totals that count.
    pub fn add(&mut self, totals: &[Total]) -> Result<(), Rejection> {
        self.screen(totals)?;
        for total in totals {
            let Some(place) = self.raised_by(total) else { continue };
            let bill = Arc::make_mut(&mut self.0[place]);
            match total.covers {
                Covers::Fragment(_) => _ = bill.totals.insert(total.gateway, total.bytes),
                Covers::Appeal(hash) => {
                    let appeals = bill.appeals.entry(total.gateway).or_default();
                    appeals.hashes.insert(hash);
                    appeals.bytes = appeals.bytes.saturating_add(total.bytes);
                }
            }
        }
        Ok(())
    }

    /// Whether an open bill may yet charge this gateway, so that its registration has to stay.
    pub fn locks(&self, gateway: &Gateway) -> bool {
        let id = &gateway.member.id;
        // It may have signed for a few slots after its last.
        let has_signed = |bill: &Arc<Bill>| bill.totals.contains_key(id) || bill.appeals.contains_key(id);
        self.0.front().is_some_and(|oldest| oldest.slot < gateway.end_slot) || self.0.iter().any(has_signed)
    }

    /// Within so many blocks, the bills of all settled slots have closed.
    pub fn blocks_to_close(&self) -> u64 {
        if self.0.is_empty() { 0 } else { BILL_BLOCKS }
    }

    /// From the time that the `newest` terms have fees, so that gateways know them before their first slot.
    pub fn funds(
        &self,
        newest: Option<Fees>,
        settled: Slot,
        registry: &Registry,
        accounts: &Accounts,
    ) -> Option<Funds> {
        let price = self.0.back().map(|bill| bill.price).or(newest.map(|fees| fees.least_price))?;
        let purse = |(&gateway, Gateway { member, .. }): (&GatewayId, &Gateway)| {
            let staker = registry.staker(gateway);
            let debt = registry.tabs.get(&staker).map_or(0, |tab| tab.debt);
            Purse { gateway, staker, available: accounts.balance(&member.key).saturating_sub(debt) }
        };
        let open_from = self.0.front().map_or(settled, |bill| bill.slot);
        Some(Funds { price, open_from, purses: registry.gateways.iter().map(purse).collect() })
    }

    /// Closes the bills that are due in the block at `height`, whose log ends in slot `settled`. Gives what is burnt.
    pub fn note_block(&mut self, height: u64, settled: Slot, registry: &mut Registry, accounts: &mut Accounts) -> u64 {
        for bill in self.0.iter_mut().filter(|bill| bill.slot < settled && bill.closes_height.is_none()) {
            Arc::make_mut(bill).closes_height = Some(height + BILL_BLOCKS);
        }
        if !self.0.is_empty() {
            registry.open_tabs();
        }
        let mut burnt = 0;
        while let Some(bill) = self.0.pop_front_if(|bill| bill.closes_height.is_some_and(|closes| closes <= height)) {
            burnt += bill.close(registry, accounts);
        }
        burnt + registry.collect_debts(accounts)
    }
}

impl Bill {
    /// Gives what is burnt.
    fn close(&self, registry: &mut Registry, accounts: &mut Accounts) -> u64 {
        let (mut unsigned, mut collected, mut pay) = (self.bytes, 0, 0);
        for (&signer, &bytes) in &self.totals {
            let charged = self.charge(signer, bytes, true, registry, accounts);
            unsigned = unsigned.saturating_sub(charged.covered);
            collected += charged.paid;
            pay += charged.pay;
        }
        // The rest earn nobody anything, or a witness could gain by leaving bytes unsigned.
        for (&appellant, appeals) in &self.appeals {
            let beyond_total = appeals.bytes.saturating_sub(self.totals.get(&appellant).copied().unwrap_or(0));
            let charged = self.charge(appellant, beyond_total.min(unsigned), true, registry, accounts);
            unsigned -= charged.covered;
            collected += charged.paid;
        }
        collected += self.charge(self.leader, unsigned, false, registry, accounts).paid;

        let each = pay / 2 / self.witnesses.len() as u64;
        for (id, share) in self.witnesses.iter().map(|id| (*id, each)).chain([(self.leader, pay / 2)]) {
            let Some(gateway) = registry.gateways.get(&id).filter(|g| g.standing != Standing::Slashed) else {
                continue;
            };
            accounts.credit(gateway.member.key, share);
            let tab = registry.tab(id);
            tab.earned = tab.earned.saturating_add(share);
            collected -= share;
        }
        collected
    }

    /// Only the account of the gateway's own key pays here. The thief of a replaced key can add to the stake's debt, which the
    /// new key's account pays, but gains nothing by it: what pays a debt is burnt.
    fn charge(
        &self,
        id: GatewayId,
        bytes: u64,
        is_signer: bool,
        registry: &mut Registry,
        accounts: &mut Accounts,
    ) -> Charged {
        let Some(key) = registry.gateways.get(&id).map(|gateway| gateway.member.key) else { return Charged::default() };
        let tab = registry.tab(id);
        let beyond = tab.beyond_allowance(bytes, &self.fees, self.start_ms, self.end_ms);
        let (old_debt, means) = (tab.debt, accounts.balance(&key).saturating_add(tab.credit).saturating_sub(tab.debt));
        let priced = if is_signer { beyond.min(Fees::bytes_for(means, self.price)) } else { beyond };
        let paid = accounts.take(key, |balance| tab.charge(Fees::cost(priced, self.price), balance));
        let covered = bytes - beyond + priced;
        tab.brought_bytes = tab.brought_bytes.saturating_add(covered);
        Charged { covered, paid, pay: self.fees.pay(priced).min(paid.saturating_sub(old_debt) / 2) }
    }
}

#[derive(Default)]
struct Charged {
    /// The bytes that the gateway's allowance, balance and credit stand for.
    covered: u64,
    /// What its balance has given, and how much of that may go to the slot's leader and witnesses.
    paid: u64,
    pay: u64,
}
