//! The clients of some gateways, on one thread: sending on time, and retrying as a careful client would.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    sync::{Arc, atomic::Ordering},
};

use tidewater_client::stream::{Answer, Placed};
use tidewater_rules::{Level, Refusal};

use super::{
    Setting, Signed,
    link::{self, Link},
};
use crate::{
    clock::Clock,
    measure::Histogram,
    record::{PATIENCE_US, Sent},
};

/// Transactions that fall due this close together share a write.
const ROUND_US: u64 = 60;
const CHORES_US: u64 = 5_000;
/// A gateway that owes answers and gives none for this long, plus a few round trips, has failed.
const SILENCE_US: u64 = 300_000;
/// One transaction is tried elsewhere after this long, plus a few round trips, and then after twice as long each time.
const RETRY_US: u64 = 1_000_000;
/// How often a failed gateway gets a copy of some transaction, to see if it is back.
const PROBE_US: u64 = 250_000;

#[derive(Default)]
struct Gateway {
    link: Option<Link>,
    /// Sendings that it has not answered.
    owed: u32,
    /// Its last answer, or the sending after which it owed one.
    heard_us: u64,
    /// While it counts as failed: when to probe it next.
    probe_us: Option<u64>,
}

/// The sending of a transaction that its client is waiting for. Answers to others count only if they say saved.
#[derive(Clone, Copy, Default)]
struct Attempt {
    /// Which of the transaction's sendings it is, from 1.
    send: u16,
    /// `None` while the client sits out a refusal.
    gateway: Option<u16>,
    /// How many attempts came before.
    retries: u8,
    done: bool,
}

/// What a lane's clients did and got. The low half of a tag is a place in `sent`.
pub struct Outcome {
    pub sent: Vec<Sent>,
    pub answers: Vec<(u64, Placed)>,
    pub lateness: Histogram,
}

pub struct Lane<'a> {
    setting: &'a Setting,
    traffic: Arc<Signed>,
    gateways: Vec<Gateway>,
    attempts: Vec<Attempt>,
    outcome: Outcome,
    /// When to try which transaction again, unless a later sending has replaced this one.
    timers: BinaryHeap<Reverse<(u64, u32, u16)>>,
    /// The first transaction that is not finished, whose first attempt has not timed out, and that is not due yet.
    oldest: usize,
    in_time: usize,
    next: usize,
    now_us: u64,
}

impl<'a> Lane<'a> {
    pub fn new(setting: &'a Setting, traffic: Arc<Signed>) -> Lane<'a> {
        let sent: Vec<Sent> =
            traffic.ids.iter().zip(&traffic.offers).map(|(id, offer)| Sent::new(*id, *offer)).collect();
        Lane {
            gateways: setting.gateways.iter().map(|_| Gateway::default()).collect(),
            attempts: vec![Attempt::default(); sent.len()],
            outcome: Outcome { sent, answers: Vec::new(), lateness: Histogram::default() },
            timers: BinaryHeap::new(),
            oldest: 0,
            in_time: 0,
            next: 0,
            now_us: 0,
            setting,
            traffic,
        }
    }

    /// Returns when every transaction is saved or given up.
    pub fn run(mut self, clock: Clock) -> Outcome {
        let mut used = vec![false; self.gateways.len()];
        self.traffic.offers.iter().take(100_000).for_each(|offer| used[usize::from(offer.gateway)] = true);
        (0..used.len()).filter(|gateway| used[*gateway]).for_each(|gateway| self.dial(gateway));
        let (mut buffer, mut answers) = (vec![0; 32 << 10], Vec::new());
        let (mut round_us, mut chores_us) = (0, 0);
        while self.oldest < self.attempts.len() {
            self.now_us = clock.now_us();
            let due_us = self.traffic.offers.get(self.next).map(|offer| offer.due_us.max(round_us));
            if due_us.is_some_and(|due_us| due_us < self.now_us) {
                let first_due_us = self.traffic.offers[self.next].due_us;
                self.send_what_is_due();
                self.flush();
                self.outcome.lateness.add(clock.now_us() - first_due_us);
                round_us = self.now_us + ROUND_US;
            }
            if chores_us < self.now_us {
                self.chores();
                chores_us = self.now_us + CHORES_US;
            }
            self.flush();
            let due_us = self.traffic.offers.get(self.next).map_or(u64::MAX, |offer| offer.due_us.max(round_us));
            let links = self.gateways.iter().enumerate().filter_map(|(n, gateway)| Some((n, gateway.link.as_ref()?)));
            for gateway in link::wait(links, clock.until(due_us.min(chores_us) + 1)) {
                let Some(link) = &mut self.gateways[gateway].link else { continue };
                let received = link.receive(&mut buffer, &mut answers);
                self.now_us = clock.now_us();
                answers.drain(..).for_each(|answer| self.handle(gateway, answer));
                if received.is_err() {
                    self.hang_up(gateway);
                }
            }
        }
        self.outcome
    }

    fn send_what_is_due(&mut self) {
        let first = self.next;
        while let Some(offer) = self.traffic.offers.get(self.next).filter(|offer| offer.due_us < self.now_us).copied() {
            let n = self.next;
            self.next += 1;
            let gateway = self.route(n, None).unwrap_or(offer.gateway.into());
            let send = self.send(n, gateway);
            self.attempts[n] = Attempt { send, gateway: Some(gateway as u16), retries: 0, done: offer.flaw.is_some() };
            if let Some(second) = offer.copy_to.map(usize::from).filter(|n| self.gateways[*n].probe_us.is_none()) {
                self.send(n, second);
            }
        }
        self.setting.live.sent.fetch_add((self.next - first) as u64, Ordering::Relaxed);
    }

    /// The sender's own gateway, or else the first that has not failed from a place that depends on the sender.
    fn route(&self, n: usize, avoid: Option<u16>) -> Option<usize> {
        let (offer, count) = (&self.traffic.offers[n], self.gateways.len());
        let start = offer.sender as usize + usize::from(self.attempts[n].retries.saturating_sub(1));
        let mut candidates = [offer.gateway.into()].into_iter().chain((0..count).map(|step| (start + step) % count));
        candidates.find(|gateway| self.gateways[*gateway].probe_us.is_none() && avoid != Some(*gateway as u16))
    }

    fn dial(&mut self, gateway: usize) {
        if self.gateways[gateway].link.is_none() {
            self.gateways[gateway].link = Link::dial(self.setting.gateways[gateway], self.setting.signed_notices).ok();
        }
    }

    /// Returns which sending of the transaction this was. If it gets nowhere, the gateway's silence will show that.
    fn send(&mut self, n: usize, gateway: usize) -> u16 {
        self.dial(gateway);
        let (gateway, sent) = (&mut self.gateways[gateway], &mut self.outcome.sent[n]);
        sent.sends = sent.sends.saturating_add(1);
        if gateway.owed == 0 {
            gateway.heard_us = self.now_us;
        }
        gateway.owed += 1;
        if let Some(link) = &mut gateway.link {
            link.push(u64::from(sent.sends) << 32 | n as u64, self.traffic.bytes(n));
            if sent.sends == 1 {
                sent.connection = link.number;
            }
        }
        sent.sends
    }

    fn flush(&mut self) {
        for gateway in 0..self.gateways.len() {
            if self.gateways[gateway].link.as_mut().is_some_and(|link| link.flush().is_err()) {
                self.hang_up(gateway);
            }
        }
    }

    fn is_open(&self, n: usize) -> bool {
        !self.attempts[n].done && self.now_us < self.traffic.offers[n].due_us + PATIENCE_US
    }

    fn retry(&mut self, n: usize, gateway: usize) {
        let (send, retries) = (self.send(n, gateway), self.attempts[n].retries.saturating_add(1));
        self.attempts[n] = Attempt { send, gateway: Some(gateway as u16), retries, done: false };
        self.wake(n, (RETRY_US + self.setting.slack_us) << retries.min(2));
    }

    fn wake(&mut self, n: usize, after_us: u64) {
        self.timers.push(Reverse((self.now_us + after_us, n as u32, self.attempts[n].send)));
    }

    /// Waits at least `wait_us`, and longer after each retry, so that refused clients do not become a flood.
    fn sit_out(&mut self, n: usize, wait_us: u64) {
        self.attempts[n].gateway = None;
        let longer_us = (wait_us << self.attempts[n].retries.min(4)).min(wait_us.max(RETRY_US));
        self.wake(n, longer_us + longer_us * (n as u64 % 64) / 256);
    }

    /// Sends a transaction through another gateway at once, if there is one that has not failed.
    fn move_on(&mut self, n: usize) {
        match self.route(n, self.attempts[n].gateway) {
            Some(gateway) => self.retry(n, gateway),
            None => self.sit_out(n, PROBE_US),
        }
    }

    fn bench(&mut self, gateway: usize) {
        self.gateways[gateway].probe_us.get_or_insert(self.now_us + PROBE_US);
    }

    fn waiting_on(&self, gateway: usize) -> Vec<usize> {
        let waits = |n: &usize| self.attempts[*n].gateway == Some(gateway as u16) && self.is_open(*n);
        (self.oldest..self.next).filter(waits).collect()
    }

    fn hang_up(&mut self, gateway: usize) {
        (self.gateways[gateway].link, self.gateways[gateway].owed) = (None, 0);
        self.bench(gateway);
        self.waiting_on(gateway).into_iter().for_each(|n| self.move_on(n));
    }

    fn handle(&mut self, gateway: usize, answer: Answer) {
        match answer {
            Answer::Placed(placed) => {
                if placed.level() >= Level::Saved {
                    self.gateways[gateway].probe_us = None;
                    placed.positions().for_each(|(tag, _)| self.finish(gateway, tag));
                }
                if let Some(keeper) = &self.setting.keeper {
                    _ = keeper.send((self.traffic.clone(), placed.clone()));
                }
                self.outcome.answers.push((self.now_us, placed));
            }
            Answer::Refused { tag, refusal } => self.refused(gateway, tag, refusal),
            Answer::Unknown { tag } => {
                if let Some((n, true)) = self.answered(gateway, tag) {
                    self.move_on(n);
                }
            }
        }
    }

    /// Notes a gateway's last word on a sending. Gives the transaction, and whether its client was waiting for that.
    fn answered(&mut self, gateway: usize, tag: u64) -> Option<(usize, bool)> {
        let gateway = &mut self.gateways[gateway];
        (gateway.owed, gateway.heard_us) = (gateway.owed.saturating_sub(1), self.now_us);
        let n = tag as u32 as usize;
        (n < self.next).then(|| (n, self.is_open(n) && u64::from(self.attempts[n].send) == tag >> 32))
    }

    fn finish(&mut self, gateway: usize, tag: u64) {
        if let Some((n, _)) = self.answered(gateway, tag).filter(|(n, _)| !self.attempts[*n].done) {
            self.attempts[n].done = true;
            self.setting.live.note_saved(self.now_us - self.traffic.offers[n].due_us);
        }
    }

    fn refused(&mut self, gateway: usize, tag: u64, refusal: Refusal) {
        let Some((n, awaited)) = self.answered(gateway, tag) else { return };
        let sent = &mut self.outcome.sent[n];
        (sent.refusals, sent.last_refusal) = (sent.refusals.saturating_add(1), Some(refusal));
        sent.refused |= awaited;
        match refusal.retry_after_ms().filter(|_| refusal != Refusal::Unavailable) {
            _ if !awaited => {}
            Some(wait_ms) => self.sit_out(n, wait_ms * 1000),
            None => {
                self.bench(gateway);
                self.move_on(n);
            }
        }
    }

    fn chores(&mut self) {
        while self.oldest < self.next && !self.is_open(self.oldest) {
            self.oldest += 1;
        }
        let overdue = |offer: &super::Offer| offer.due_us + RETRY_US + self.setting.slack_us < self.now_us;
        let end = self.traffic.offers[..self.next].partition_point(overdue);
        for n in std::mem::replace(&mut self.in_time, end).max(self.oldest)..end {
            if self.is_open(n) && self.attempts[n].retries == 0 && self.attempts[n].gateway.is_some() {
                self.time_out(n);
            }
        }
        while let Some(Reverse((_, n, send))) = self.timers.peek().copied().filter(|timer| timer.0.0 <= self.now_us) {
            self.timers.pop();
            if self.is_open(n as usize) && self.attempts[n as usize].send == send {
                self.time_out(n as usize);
            }
        }
        (0..self.gateways.len()).for_each(|gateway| self.watch(gateway));
    }

    /// With every gateway counted as failed, it takes them in turn.
    fn time_out(&mut self, n: usize) {
        let (attempt, count) = (self.attempts[n], self.gateways.len());
        let in_turn = (usize::from(self.traffic.offers[n].gateway) + usize::from(attempt.retries)) % count;
        if attempt.gateway.is_some() {
            self.outcome.sent[n].refused = false;
        }
        self.retry(n, self.route(n, attempt.gateway).unwrap_or(in_turn));
    }

    fn watch(&mut self, gateway: usize) {
        let Gateway { owed, heard_us, probe_us, .. } = self.gateways[gateway];
        if probe_us.is_none() && owed > 0 && heard_us + SILENCE_US + self.setting.slack_us < self.now_us {
            self.bench(gateway);
            // When the whole chain is silent, every gateway seems to fail, so a transaction moves only once for this.
            for n in self.waiting_on(gateway) {
                if let Some(other) = self.route(n, None).filter(|_| self.attempts[n].retries == 0) {
                    self.retry(n, other);
                }
            }
        } else if probe_us.is_some_and(|probe_us| probe_us < self.now_us)
            && let Some(n) = (self.oldest..self.next).rev().find(|n| self.is_open(*n))
        {
            self.send(n, gateway);
            self.gateways[gateway].probe_us = Some(self.now_us + PROBE_US);
        }
    }
}
