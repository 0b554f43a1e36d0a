//! Holds each honest gateway's own account of its fees against the ledger's. One that sponsors nobody pays nothing for strangers.

use std::collections::BTreeMap;

use tidewater_fees::{Allowance, fees_of};
use tidewater_liars::Liar;
use tidewater_protocol::Machine;
use tidewater_rules::{GatewayId, Slot};

use crate::{Plan, world::World};

impl Plan {
    /// Whether each transaction at this host comes from another untrusted address.
    pub fn serves_strangers(&self, host: usize) -> bool {
        self.has_strangers && host % 4 == 1
    }
}

impl World<'_> {
    pub fn has_served_only_strangers(&self, gateway: GatewayId) -> bool {
        let host = self.ledger.schedule.key(gateway).ok().and_then(|key| self.by_key.get(&key));
        host.is_some_and(|host| self.plan.serves_strangers(*host))
    }

    /// What it has set aside comes back, however its submissions have ended.
    pub fn check_set_aside(&mut self, index: usize, machine: &Liar) {
        let bytes = machine.node().budget().unsaved_bytes();
        if bytes > 0 && machine.status(self.hosts[index].now(self.time)).pending == 0 {
            self.oracle.violation(format!("node {index} has {bytes} bytes set aside, and nothing waiting"));
        }
    }

    /// The highest totals of honest gateways that the ledger can take, each with its host.
    fn valid_totals(&self) -> impl Iterator<Item = (Slot, GatewayId, usize, u64)> {
        let is_logged = |slot: Slot, hash| {
            let first = self.ledger.log.partition_point(|fragment| fragment.header().slot < slot);
            self.ledger.log[first..].iter().any(|fragment| fragment.id().hash == hash)
        };
        let signed = self.till.signed.iter();
        let valid =
            signed.filter(move |((slot, gateway), (.., named))| self.is_honest(*gateway) && is_logged(*slot, *named));
        valid.map(|(&(slot, gateway), &(host, bytes, _))| (slot, gateway, host, bytes))
    }

    /// Notes what a gateway expects to be billed for the slots `below` this one, before it forgets them.
    pub fn note_bills(&mut self, index: usize, below: Slot) {
        let (host, from) = (&self.hosts[index], self.till.noted_below.insert(index, below).unwrap_or_default());
        let Some(process) = &host.process else { return };
        let bills = BTreeMap::from_iter(process.machine.node().budget().bills());
        let slots = from.until(below.min(host.disk.checkpoint().position().slot));
        self.till.expected.extend(slots.map(|slot| ((index, slot), bills.get(&slot).copied().unwrap_or(0))));
    }

    /// A gateway that has never restarted has expected just what it has signed for.
    pub fn judge_bills(&mut self) {
        for (slot, _, index, signed) in Vec::from_iter(self.valid_totals()) {
            let has_stayed_up = self.hosts[index].life == 1 && self.hosts[index].process.is_some();
            let Some(&expected) = self.till.expected.get(&(index, slot)).filter(|_| has_stayed_up) else { continue };
            self.oracle.count("bill compared");
            if expected != signed {
                let wrong = format!("node {index} signed for {signed} bytes of slot {slot}, and expected {expected}");
                self.oracle.violation(wrong);
            }
        }
    }

    /// The allowance covers all that strangers have brought, through all of a gateway's restarts. What else the ledger takes out of
    /// it, as for a leader's unsigned bytes, is left out here.
    pub fn judge_allowances(&mut self) {
        let (mut allowances, log) = (BTreeMap::<GatewayId, Allowance>::new(), &self.ledger.log);
        let totals = self.valid_totals().filter(|(_, _, host, _)| self.plan.serves_strangers(*host));
        for (slot, gateway, _, bytes) in Vec::from_iter(totals) {
            let headers = || log.iter().map(|fragment| fragment.header()).filter(|header| header.slot == slot);
            let (first, last) = (headers().next(), headers().rfind(|header| header.count > 0));
            let (Some(fees), Some(first), Some(last)) = (fees_of(&self.ledger.schedule, slot), first, last) else {
                continue;
            };
            let rest = allowances.entry(gateway).or_default().cover(bytes, &fees, first.time_ms, last.time_ms);
            self.oracle.add("strangers' bytes", bytes);
            if rest > 0 {
                self.oracle
                    .violation(format!("gateway {gateway} pays for {rest} of strangers' {bytes} bytes in slot {slot}"));
            }
        }
    }
}
