//! What goes on around the cluster: the users' traffic, and the dealings with the ledger.

use tidewater_protocol::{Client, Input, Machine, Message, Ticket};
use tidewater_rules::{Hash, Predecessor, Slot, Transaction};

use crate::{
    Action,
    letter::Letter,
    oracle::Submission,
    world::{Happening, ROUND, SECOND, World},
};

/// How many slots ahead most transactions expire, which is beyond the end of a run's faults.
pub const LONG_EXPIRY: u64 = 20;
/// Nodes hear of a slashing from the ledger this many blocks later, so that it cannot stand in for their own gossip.
const SLASHING_NEWS_BLOCKS: u64 = 4;

impl World<'_> {
    /// A few transactions on one gateway's connection, now and then with a repeat of an earlier one.
    pub fn burst(&mut self) {
        let index =
            self.rng.usize(..self.plan.gateways + self.plan.spares).min(self.rng.usize(..self.plan.gateways + 4));
        let index = self.plan.busiest.filter(|_| self.plan.busiest_gets_all || self.rng.u32(..10) > 0).unwrap_or(index);
        if self.hosts[index].process.is_none() {
            return;
        }
        let (slot, first) = (self.users_slot(), self.oracle.submissions.len() as u64);
        let mut transactions = Vec::new();
        for ticket in first..first + self.rng.usize(1..5) as u64 {
            let repeat = self.rng.choice(&self.recent).filter(|_| self.rng.u32(..10) == 0).cloned();
            let transaction = repeat.unwrap_or_else(|| {
                let is_brief = self.rng.u32(..10) == 0;
                let expiry = if is_brief {
                    Slot(self.rng.u64(slot.0.saturating_sub(1)..slot.0 + 2))
                } else {
                    slot + LONG_EXPIRY
                };
                let after = self.predecessor(index, &transactions);
                self.transaction(ticket, expiry, after)
            });
            self.recent.truncate(40);
            self.recent.push_front(transaction.clone());
            transactions.push(transaction);
        }
        self.submit(index, transactions);
    }

    /// One transaction that has just expired goes to each of these gateways.
    pub fn send_expired(&mut self, hosts: &[usize]) {
        let expiry = self.oracle.highest_saved.slot.saturating_sub(1);
        let transaction = self.transaction(self.oracle.submissions.len() as u64, expiry, None);
        for index in hosts {
            if self.hosts[*index].process.is_some() {
                self.submit(*index, vec![transaction.clone()]);
            }
        }
        self.oracle.count("expired transaction");
    }

    /// The slot from which users count their expiries. It can be ahead of the clock.
    pub fn users_slot(&self) -> Slot {
        self.ledger.schedule.genesis().slot_at(self.unix_ms()).max(self.oracle.highest_saved.slot)
    }

    fn transaction(&self, ticket: Ticket, expiry: Slot, after: Option<Predecessor>) -> Transaction {
        // The first users are the busiest.
        let user = &self.users[(ticket % 16).min(ticket % 19) as usize];
        let payload = vec![0; (ticket as usize * 769) % (self.plan.payload_bytes + 1)];
        Transaction::sign_after(self.ledger.schedule.chain(), user, ticket, expiry, after, &payload)
            .expect("the payload is small")
    }

    fn submit(&mut self, index: usize, transactions: Vec<Transaction>) {
        let (connection, slot) = ((index, self.hosts[index].life), self.users_slot());
        let tickets: Vec<_> = (self.oracle.submissions.len() as Ticket..).zip(transactions).collect();
        self.oracle.submissions.extend(tickets.iter().map(|(_, transaction)| Submission {
            transaction: transaction.clone(),
            connection,
            at: self.time,
            lasting: transaction.fields().expiry() >= slot + LONG_EXPIRY,
            answer: None,
            answered_at: 0,
        }));
        let submit = |(ticket, transaction)| tidewater_protocol::Submission {
            ticket,
            client: if self.plan.serves_strangers(index) { Client::Address(ticket) } else { Client::Trusted(0) },
            connection: 0,
            vouch: tidewater_protocol::Vouch::None,
            transaction,
        };
        self.happen(Happening::Input(index, Input::Submit(tickets.into_iter().map(submit).collect()).into()));
    }

    /// The traffic of the next quarter second, and all dealings with the ledger.
    pub fn round(&mut self) {
        self.at(self.time + ROUND, Happening::Round);
        for _ in 0..(self.plan.bursts_per_s * ROUND).div_ceil(SECOND) {
            let time = self.time + self.rng.u64(..ROUND);
            self.at(time, Happening::Burst);
        }
        self.judge_earliness();
        self.excuse_stall();
        self.end_impasse();
        self.trace_stall();
        if self.ledger.outages > 0 {
            return;
        }
        let unix_ms = self.unix_ms();
        if let Ok(duty) = self.ledger.schedule.duty(self.ledger.schedule.genesis().slot_at(unix_ms)) {
            let poster = &self.hosts[self.host_of(duty.leader)];
            let hasty = poster.lied.then(|| poster.disk.read_unfinal(self.ledger.state.tip().position())).flatten();
            if hasty.is_some_and(|batch| self.ledger.post(&poster.key, batch, unix_ms).is_ok()) {
                self.oracle.violation("the inbox took a batch that ends on receipts".into());
            }
            let batch = poster.disk.read_after(self.ledger.state.tip().position(), usize::MAX);
            if poster.is_online()
                && let Err(rejection) = self.ledger.post(&poster.key, batch, unix_ms)
            {
                self.oracle.add("batch refused after a sign-off", rejection.to_string().contains("sign-off").into());
                self.trace(format_args!("batch refused: {rejection}"));
            }
        }
        for report in std::mem::take(&mut self.reports) {
            if self.ledger.request(report, unix_ms).is_ok() {
                self.oracle.count("slashing");
            }
        }
        self.claim();
        self.follow_rules();
        let published = self.ledger.schedule.end_slot();
        if let Some(changed) = self.ledger.seal(Hash::tagged("entropy", &self.rng.u64(..)), unix_ms) {
            self.oracle.add("set change", changed.into());
        }
        self.visit_board();
        published.until(self.ledger.schedule.end_slot()).for_each(|slot| self.meet_resize(slot));
        for index in 0..self.hosts.len() {
            let (rules, host, schedule) = (self.rules_of(index), &mut self.hosts[index], &self.ledger.schedule);
            let fetches = host.is_online() && !host.has(Action::LateEpochs);
            if fetches && host.schedule.end_slot() < schedule.end_slot() && self.rng.bool() {
                host.schedule = schedule.clone().knowing(rules);
                self.happen(Happening::Schedule(index));
            }
            self.tell_of_slashings(index);
            self.tell_of_ledger(index);
            self.keep_folder(index);
            self.deal_in_money(index);
        }
    }

    /// Only a node whose clock is far ahead hears the ledger's time, which would hide faults in how the others keep theirs.
    fn tell_of_ledger(&mut self, index: usize) {
        let (unix_ms, ledger, host) = (self.unix_ms(), &self.ledger, &mut self.hosts[index]);
        let (now, is_online) = (host.now(self.time), host.is_online());
        let Some(process) = host.process.as_mut().filter(|_| is_online) else { return };
        let is_far_ahead = now.unix_ms > unix_ms + self.plan.lookahead_slots / 2 * tidewater_rules::SLOT_MS;
        let word = &mut process.word;
        if word.published_below.is_none() {
            word.published_below = Some(ledger.schedule.end_slot());
            self.oracle.handoffs.published_at_a_start = ledger.schedule.end_slot();
        }
        word.unix_ms = (word.unix_ms.is_some() || is_far_ahead).then_some(unix_ms);
        process.machine.hear_ledger(now, *word);
    }

    /// Once a second while saving has stopped for no reason, the slots that could end that and what each node waits for.
    fn trace_stall(&self) {
        if !self.trace || self.oracle.stall(self.time) < SECOND || !self.time.is_multiple_of(SECOND) {
            return;
        }
        let running = self.oracle.highest_saved.slot;
        for slot in running.through(self.oracle.handoffs.highest_wish.clamp(running, running + 20) + 2) {
            self.trace(format_args!("slot {slot}: {:?}", self.ledger.schedule.duty(slot)));
        }
        for (index, host) in self.hosts.iter().enumerate() {
            let Some(status) = host.process.as_ref().map(|p| p.machine.status(host.now(self.time))) else { continue };
            self.trace(format_args!(
                "node {index} is bound to {:?} and waits for {:?}",
                status.next_slot, status.waiting_for
            ));
        }
    }

    fn tell_of_slashings(&mut self, index: usize) {
        let (state, host) = (&self.ledger.state, &mut self.hosts[index]);
        let old = || state.slashings().filter(|slashing| slashing.height + SLASHING_NEWS_BLOCKS <= state.height());
        let online = host.is_online();
        if let Some(process) = host.process.as_mut().filter(|process| online && process.told_slashings < old().count())
        {
            process.told_slashings = old().count();
            let proofs: Vec<_> = old().filter_map(|slashing| state.proof(slashing.gateway)).cloned().collect();
            proofs
                .into_iter()
                .for_each(|proof| self.happen(Happening::Message(index, index, Letter::new(Message::Offence(proof)))));
        }
    }
}
