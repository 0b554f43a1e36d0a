//! The clients of some gateways, on one thread: sending on time, and retrying as a careful client would.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, atomic::Ordering},
};

use tidewater_client::stream::{Answer, Placed};
use tidewater_rules::{Level, Refusal};

use super::{Setting, Signed, hedging::Hedging};
use crate::{
    measure::Histogram,
    record::{PATIENCE_US, Sent},
};

const CHORES_US: u64 = 5_000;
/// Retries between two looks at the sockets. More would make new transactions and answers wait for the lab.
const RETRIES_IN_A_ROW: usize = 512;
/// A gateway that owes answers and gives none for this long, plus a few round trips, has failed.
const SILENCE_US: u64 = 300_000;
/// One transaction is tried elsewhere after this long, plus a few round trips, and then after twice as long each time.
const RETRY_US: u64 = 1_000_000;
/// How often a failed gateway gets a copy of some transaction, to see if it is back.
const PROBE_US: u64 = 250_000;

/// A binary stream to a gateway.
pub trait Stream {
    /// No two streams of a run have the same.
    fn number(&self) -> u32;
    /// So much waits to be written that it takes no retries.
    fn is_congested(&self) -> bool;
    /// It takes nothing at all.
    fn is_full(&self) -> bool;
    fn push(&mut self, tag: u64, transaction: &[u8]);
}

/// Opens a lane's streams and writes to them. Whoever drives the lane reads them.
pub trait Dialer {
    type Stream: Stream;

    fn dial(&mut self, setting: &Setting, gateway: usize, hog: Option<u8>) -> io::Result<Self::Stream>;
    fn flush(&mut self, stream: &mut Self::Stream, gateway: usize) -> io::Result<()>;
}

struct Gateway<S> {
    link: Option<S>,
    /// Sendings that it has not answered.
    owed: u32,
    /// Its last answer, or the sending after which it owed one.
    heard_us: u64,
    /// The latest transaction that it has saved.
    newest_saved: usize,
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
    pub answers: Vec<(u64, Box<Placed>)>,
    pub lateness: Histogram,
}

pub struct Lane<D: Dialer> {
    setting: Setting,
    traffic: Arc<Signed>,
    /// A hog has a lane to itself. It sends each transaction once, to its own gateway.
    hog: Option<u8>,
    gateways: Vec<Gateway<D::Stream>>,
    pub dialer: D,
    hedging: Option<Hedging>,
    attempts: Vec<Attempt>,
    outcome: Outcome,
    /// By the count of `CHORES_US` at which they are due: which transactions to try again, unless a later sending has
    /// replaced this one.
    timers: BTreeMap<u64, VecDeque<(u32, u16)>>,
    /// The first transaction that is not finished, whose first attempt has not timed out, and that is not due yet.
    oldest: usize,
    in_time: usize,
    next: usize,
    now_us: u64,
    /// When new transactions may next be sent, and when the chores are due.
    round_us: u64,
    chores_us: u64,
}

impl<D: Dialer> Lane<D> {
    pub fn new(setting: &Setting, traffic: Arc<Signed>, dialer: D) -> Lane<D> {
        let gateway = |_| Gateway { link: None, owed: 0, heard_us: 0, newest_saved: 0, probe_us: None };
        let sent: Vec<Sent> =
            traffic.ids.iter().zip(&traffic.offers).map(|(id, offer)| Sent::new(*id, *offer)).collect();
        let hog = traffic.offers.first().and_then(|offer| offer.hog);
        Lane {
            hedging: setting.hedging.as_ref().filter(|_| hog.is_none()).map(|zones| Hedging::new(zones, sent.len())),
            gateways: setting.gateways.iter().map(gateway).collect(),
            dialer,
            attempts: vec![Attempt::default(); sent.len()],
            timers: BTreeMap::new(),
            // Moving the answers when they grow would stall the sending.
            outcome: Outcome { answers: Vec::with_capacity(2 * sent.len()), sent, lateness: Histogram::default() },
            hog,
            oldest: 0,
            in_time: 0,
            next: 0,
            now_us: 0,
            round_us: 0,
            chores_us: 0,
            setting: setting.clone(),
            traffic,
        }
    }

    /// Opens the streams that the first transactions need.
    pub fn connect(&mut self) {
        let mut used = vec![false; self.gateways.len()];
        self.traffic.offers.iter().take(100_000).for_each(|offer| used[usize::from(offer.gateway)] = true);
        (0..used.len()).filter(|gateway| used[*gateway]).for_each(|gateway| self.dial(gateway));
    }

    /// Whether every transaction is saved or given up.
    pub fn is_done(&self) -> bool {
        self.oldest == self.attempts.len()
    }

    pub fn into_outcome(self) -> Outcome {
        self.outcome
    }

    /// Does what is due, and returns when to be called again if no answer comes first.
    pub fn step(&mut self, now_us: impl Fn() -> u64) -> u64 {
        self.now_us = now_us();
        if self.next_due_us() < self.now_us {
            let first_due_us = self.traffic.offers[self.next].due_us;
            self.send_what_is_due();
            self.flush();
            self.outcome.lateness.add(now_us() - first_due_us);
            self.round_us = self.now_us + self.setting.round_us;
        }
        if self.chores_us < self.now_us {
            self.chores();
            self.chores_us = self.now_us + CHORES_US;
        }
        self.hedge_what_is_due();
        let behind = self.retry_what_is_due();
        self.flush();
        if behind { self.now_us } else { self.next_due_us().min(self.chores_us) + 1 }
    }

    fn next_due_us(&self) -> u64 {
        self.traffic.offers.get(self.next).map_or(u64::MAX, |offer| offer.due_us.max(self.round_us))
    }

    pub fn stream(&mut self, gateway: usize) -> Option<&mut D::Stream> {
        self.gateways[gateway].link.as_mut()
    }

    /// Takes what has been read from a gateway's stream, which is `broken` if nothing more will come.
    pub fn hear(&mut self, now_us: u64, gateway: usize, answers: impl Iterator<Item = Answer>, broken: bool) {
        self.now_us = now_us;
        answers.for_each(|answer| self.handle(gateway, answer));
        if broken {
            self.hang_up(gateway);
        }
    }

    fn send_what_is_due(&mut self) {
        let first = self.next;
        while let Some(offer) = self.traffic.offers.get(self.next).filter(|offer| offer.due_us < self.now_us).copied() {
            let n = self.next;
            self.next += 1;
            let has_failed = |gateway: usize| self.gateways[gateway].probe_us.is_some();
            let ranked = self.hedging.as_mut().map(|hedging| hedging.route(self.now_us, n, offer.gateway, has_failed));
            let gateway = ranked.filter(|gateway| !has_failed(*gateway)).or_else(|| self.route(n, None));
            let gateway = gateway.unwrap_or(offer.gateway.into());
            if self.hog.is_some() && self.gateways[gateway].link.as_ref().is_some_and(Stream::is_full) {
                self.attempts[n].done = true;
                continue;
            }
            let send = self.send(n, gateway);
            self.attempts[n] = Attempt { send, gateway: Some(gateway as u16), retries: 0, done: offer.flaw.is_some() };
            if let Some(second) = offer.copy_to.map(usize::from).filter(|n| self.gateways[*n].probe_us.is_none()) {
                self.send(n, second);
            }
        }
        self.setting.live.sent.fetch_add((self.next - first) as u64, Ordering::Relaxed);
    }

    fn hedge_what_is_due(&mut self) {
        let is_open =
            |n: usize| !self.attempts[n].done && self.attempts[n].retries == 0 && self.attempts[n].gateway.is_some();
        let due = self.hedging.as_mut().map(|hedging| hedging.due(self.now_us, is_open));
        due.into_iter().flatten().for_each(|(n, gateway)| _ = self.send(n, gateway));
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
            self.gateways[gateway].link = self.dialer.dial(&self.setting, gateway, self.hog).ok();
        }
    }

    /// Returns which sending of the transaction this was. If it gets nowhere, a timeout will show that.
    fn send(&mut self, n: usize, gateway: usize) -> u16 {
        self.dial(gateway);
        let (gateway, sent) = (&mut self.gateways[gateway], &mut self.outcome.sent[n]);
        sent.sends = sent.sends.saturating_add(1);
        if gateway.owed == 0 {
            gateway.heard_us = self.now_us;
        }
        gateway.owed += u32::from(!gateway.link.as_ref().is_some_and(Stream::is_full));
        if let Some(link) = gateway.link.as_mut().filter(|link| !link.is_full()) {
            link.push(u64::from(sent.sends) << 32 | n as u64, self.traffic.bytes(n));
            if sent.sends == 1 {
                sent.connection = link.number();
            }
        }
        sent.sends
    }

    fn flush(&mut self) {
        for gateway in 0..self.gateways.len() {
            let link = self.gateways[gateway].link.as_mut();
            if link.is_some_and(|link| self.dialer.flush(link, gateway).is_err()) {
                self.hang_up(gateway);
            }
        }
    }

    fn is_open(&self, n: usize) -> bool {
        !self.attempts[n].done && self.now_us < self.traffic.offers[n].due_us + PATIENCE_US
    }

    fn retry(&mut self, n: usize, gateway: usize) {
        if self.hog.is_some() {
            // One that no gateway is working on will never be answered.
            self.attempts[n].done |= self.attempts[n].gateway.is_none();
            return;
        }
        if self.gateways[gateway].link.as_ref().is_some_and(Stream::is_congested) {
            return self.wake(n, 2 * PROBE_US);
        }
        self.outcome.sent[n].refused &= self.attempts[n].gateway.is_none();
        let (send, retries) = (self.send(n, gateway), self.attempts[n].retries.saturating_add(1));
        self.attempts[n] = Attempt { send, gateway: Some(gateway as u16), retries, done: false };
        self.wake(n, (RETRY_US + self.setting.slack_us) << retries.min(2));
    }

    fn wake(&mut self, n: usize, after_us: u64) {
        let tick = (self.now_us + after_us).div_ceil(CHORES_US);
        self.timers.entry(tick).or_default().push_back((n as u32, self.attempts[n].send));
    }

    /// Waits at least `wait_us`, and longer after each retry, so that refused clients do not become a flood.
    fn sit_out(&mut self, n: usize, wait_us: u64) {
        self.attempts[n].gateway = None;
        let longer_us = (wait_us << self.attempts[n].retries.min(4)).min(wait_us.max(RETRY_US));
        self.wake(n, longer_us + longer_us * (n as u64 % 64) / 256);
    }

    /// Sends a transaction through another gateway at once, if there is one that has not failed.
    fn move_on(&mut self, n: usize) {
        let failed = self.attempts[n].gateway.take();
        match self.route(n, failed) {
            Some(gateway) => self.retry(n, gateway),
            None => self.sit_out(n, PROBE_US),
        }
    }

    fn bench(&mut self, gateway: usize) {
        if self.hog.is_none() {
            self.gateways[gateway].probe_us.get_or_insert(self.now_us + PROBE_US);
        }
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
                self.outcome.answers.push((self.now_us, Box::new(placed)));
            }
            Answer::Refused { tag, refusal } => self.refused(gateway, tag, refusal),
            Answer::Unknown { tag } | Answer::NotAdmitted { tag, .. } => {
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
            self.hedging.iter_mut().for_each(|hedging| hedging.note_saved(self.now_us, n, gateway));
            self.gateways[gateway].newest_saved = n.max(self.gateways[gateway].newest_saved);
            if self.hog.is_none() {
                self.setting.live.note_saved(self.now_us - self.traffic.offers[n].due_us);
            }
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
        if self.hog.is_some() {
            return;
        }
        let overdue = |offer: &super::Offer| offer.due_us + RETRY_US + self.setting.slack_us < self.now_us;
        let end = self.traffic.offers[..self.next].partition_point(overdue);
        for n in std::mem::replace(&mut self.in_time, end).max(self.oldest)..end {
            if self.is_open(n) && self.attempts[n].retries == 0 && self.attempts[n].gateway.is_some() {
                self.time_out(n);
            }
        }
        (0..self.gateways.len()).for_each(|gateway| self.watch(gateway));
    }

    /// Returns whether more may be due.
    fn retry_what_is_due(&mut self) -> bool {
        for _ in 0..RETRIES_IN_A_ROW {
            let Some(mut due) = self.timers.first_entry().filter(|due| due.key() * CHORES_US <= self.now_us) else {
                return false;
            };
            match due.get_mut().pop_front() {
                Some((n, send)) => {
                    if self.is_open(n as usize) && self.attempts[n as usize].send == send {
                        self.time_out(n as usize);
                    }
                }
                None => drop(due.remove()),
            }
        }
        true
    }

    /// Sending again helps only if the transaction's gateway has failed or has passed it over. One that is merely slow
    /// is waited for, since copies would slow it further.
    fn time_out(&mut self, n: usize) {
        let (attempt, count) = (self.attempts[n], self.gateways.len());
        let target = match attempt.gateway.map(|gateway| &self.gateways[usize::from(gateway)]) {
            Some(gateway) if gateway.probe_us.is_none() && gateway.newest_saved < n => None,
            Some(gateway) if gateway.link.is_some() => self.route(n, attempt.gateway),
            // With every gateway counted as failed, it takes them in turn.
            _ => self
                .route(n, None)
                .or(Some((usize::from(self.traffic.offers[n].gateway) + usize::from(attempt.retries)) % count)),
        };
        match target {
            Some(gateway) => self.retry(n, gateway),
            None => self.wake(n, 2 * PROBE_US),
        }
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
