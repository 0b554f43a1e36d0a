//! An attester's side: what to tell the ledger, given its engine's reports. It does no I/O, and stores nothing.

use std::collections::BTreeMap;

use serde::Deserialize;
use tidewater_rules::{EngineResult, Hash, PublicKey, Slot, Withdrawal, WithdrawalList};

use crate::{Bridge, Finding, Hold, Rejection, bridge::MAX_OPEN_RESULTS, rejection::valid};

/// Over a day of an engine that reports every block, in 6 MB.
const KEPT_RESULTS: usize = 1 << 16;

/// What an engine says after a settled block. Every copy of it must choose the same blocks.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EngineReport {
    pub slot: Slot,
    pub state_root: Hash,
    /// How much of the deposits' money its users hold.
    pub supply: u64,
    /// How many withdrawals there have been since the chain began.
    pub count: u64,
    /// Those since its last report. The first after a start has them all.
    pub withdrawals: Vec<Withdrawal>,
}

#[derive(Clone, Debug)]
pub struct Attester {
    key: PublicKey,
    withdrawals: WithdrawalList,
    withdrawn: u64,
    results: BTreeMap<Slot, EngineResult>,
    /// The mandate and the slot of the last result that the ledger has had.
    sent: Option<(u64, Slot)>,
    /// Likewise its last hold, which no block may show yet.
    hold: Option<(u64, Hold)>,
    /// Likewise its last lift of a slot that it did not hold.
    checked: Option<(u64, Slot)>,
}

impl Attester {
    pub fn new(key: PublicKey) -> Attester {
        let (withdrawals, withdrawn, results, sent, hold, checked) = Default::default();
        Attester { key, withdrawals, withdrawn, results, sent, hold, checked }
    }

    /// Takes a report, or refuses it and changes nothing. `settled` is the slot in which the ledger's latest block ends the log,
    /// and `deposited` that block's [`Bridge::deposited`].
    pub fn add(&mut self, report: EngineReport, settled: Slot, deposited: u64) -> Result<(), Rejection> {
        let EngineReport { slot, state_root, supply, count, withdrawals } = report;
        valid(slot <= settled, "it has not settled; the engine must read the feed at the level `settled`")?;
        valid(Some(slot) > self.newest_slot(), "its slot is not above that of the report before")?;
        let is_whole = count == self.withdrawals.count() + withdrawals.len() as u64;
        valid(
            is_whole,
            "its count does not fit the withdrawals so far; the first report after a start needs them all",
        )?;
        let withdrawn = withdrawals.iter().fold(self.withdrawn, |sum, next| sum.saturating_add(next.amount));
        let unbacked = format!("its supply and all withdrawals are more than the {deposited} that have been deposited");
        valid(supply.saturating_add(withdrawn) <= deposited, &unbacked)?;
        self.withdrawals.extend(&withdrawals)?;
        self.withdrawn = withdrawn;
        let withdrawals_root = self.withdrawals.root(count).expect("the list is that long");
        self.results.insert(slot, EngineResult { slot, state_root, count, withdrawals_root });
        if self.results.len() > KEPT_RESULTS {
            self.results.pop_first();
        }
        Ok(())
    }

    pub fn newest_slot(&self) -> Option<Slot> {
        self.results.last_key_value().map(|(slot, _)| *slot)
    }

    /// `None` if it cannot tell yet. Of a slot before the engine's first report, it checks only the withdrawals.
    fn agrees_with(&self, result: &EngineResult) -> Option<bool> {
        let is_passed = self.newest_slot() >= Some(result.slot);
        if is_passed && self.results.range(..=result.slot).next().is_some() {
            return Some(self.results.get(&result.slot) == Some(result));
        }
        let fits = self.withdrawals.root(result.count).map(|root| root == result.withdrawals_root);
        (is_passed || fits == Some(false)).then_some(fits == Some(true))
    }

    fn last_hold(&self, bridge: &Bridge) -> Option<Hold> {
        let sent = self.hold.filter(|(mandate, _)| *mandate == bridge.mandate).map(|(_, hold)| hold);
        sent.into_iter().chain(bridge.hold_of(&self.key)).max_by_key(|hold| (hold.slot, hold.is_lifted))
    }

    /// The slot from which it keeps results from becoming payable.
    pub fn held_from(&self, bridge: &Bridge) -> Option<Slot> {
        self.last_hold(bridge).filter(|hold| !hold.is_lifted).map(|hold| hold.slot)
    }

    /// What to sign now, in this order. `bridge` is as of the block at `height`, whose log ends in slot `settled`.
    pub fn findings(&self, bridge: &Bridge, height: u64, settled: Slot) -> Vec<Finding> {
        if let Some(false_one) = bridge.results().find(|result| self.agrees_with(result) == Some(false)) {
            return vec![Finding::Objection(false_one.slot)];
        }
        let sent = self.sent.filter(|(mandate, _)| *mandate == bridge.mandate).map(|(_, slot)| slot);
        let known = sent.max(bridge.results().next_back().map(|newest| newest.slot));
        let unsent = self.results.range(..settled).rev().take_while(|(slot, _)| Some(**slot) > known);
        let mut findings = Vec::from_iter(unsent.take(MAX_OPEN_RESULTS).map(|(_, result)| Finding::Result(*result)));
        findings.extend(self.next_hold(bridge, height));
        findings.reverse();
        findings
    }

    /// Holds the first result that it cannot check and that is halfway through its delay. Silence would let a lying majority
    /// pass whatever lies beyond an engine that is slow or stuck.
    fn next_hold(&self, bridge: &Bridge, height: u64) -> Option<Finding> {
        let (last, soon) = (self.last_hold(bridge), height + bridge.attesters.delay_blocks.div_ceil(2));
        let ripening = bridge.waiting.iter().filter(|waiting| waiting.ripe_height <= soon).map(|next| &next.result);
        // Before a restart it may have checked more than it can now.
        let was_checked = |slot| last.is_some_and(|last| last.is_lifted && slot <= last.slot);
        let mut unchecked = ripening.filter(|result| !was_checked(result.slot) && self.agrees_with(result).is_none());
        match (unchecked.next(), last) {
            (Some(first), _) => last.is_none_or(|last| last.slot < first.slot).then_some(Finding::Hold(first.slot)),
            (None, Some(Hold { slot, is_lifted: false, .. })) => Some(Finding::Lift(slot)),
            (None, _) => self.newly_checked(bridge, last).map(Finding::Lift),
        }
    }

    /// The slot up to which it has checked the waiting results, if the ledger does not know that yet. It stores nothing itself, so
    /// its next start would otherwise hold them all again.
    fn newly_checked(&self, bridge: &Bridge, last: Option<Hold>) -> Option<Slot> {
        let sent = self.checked.filter(|(mandate, _)| *mandate == bridge.mandate).map(|(_, slot)| slot);
        let told = sent.max(last.map(|last| last.slot));
        let untold = bridge.waiting.iter().map(|waiting| &waiting.result).filter(|result| Some(result.slot) > told);
        untold.take_while(|result| self.agrees_with(result) == Some(true)).last().map(|result| result.slot)
    }

    /// The ledger has this finding, or has no use for it.
    pub fn note_sent(&mut self, bridge: &Bridge, finding: &Finding) {
        let mandate = bridge.mandate;
        let hold = |slot, is_lifted| Some((mandate, Hold { attester: self.key, slot, is_lifted }));
        match *finding {
            Finding::Result(result) => self.sent = Some((mandate, result.slot)),
            Finding::Hold(slot) => self.hold = hold(slot, false),
            Finding::Lift(slot) if self.held_from(bridge) == Some(slot) => self.hold = hold(slot, true),
            Finding::Lift(slot) => self.checked = Some((mandate, slot)),
            Finding::Objection(_) => {}
        }
    }
}
