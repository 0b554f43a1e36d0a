//! The clients of some gateways, on one thread. They send on time, and [`tidewater_client::retry`] says when they try again.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tidewater_client::{
    Error,
    retry::{self, Attempts, Setback, Step},
    stream::{Answer, Placed},
};
use tidewater_rules::{Level, Refusal};

use super::{Setting, Signed, client::Client};
use crate::{
    measure::Histogram,
    record::{PATIENCE_US, Sent},
};

/// The longest time between two steps.
const CHORES_US: u64 = 5_000;
/// The grain of the timers.
const TICK_US: u64 = 1_000;
/// Timers between two looks at the sockets. More would make new transactions and answers wait for the lab.
const TIMERS_IN_A_ROW: usize = 512;

/// A binary stream to a gateway.
pub trait Stream {
    /// No two streams of a run have the same.
    fn number(&self) -> u32;
    /// So much waits to be written that it takes nothing more.
    fn is_full(&self) -> bool;
    fn push(&mut self, tag: u64, transaction: &[u8]);
}

/// Opens a lane's streams and writes to them. Whoever drives the lane reads them.
pub trait Dialer {
    type Stream: Stream;

    fn dial(&mut self, setting: &Setting, gateway: usize, hog: Option<u8>) -> io::Result<Self::Stream>;
    fn flush(&mut self, stream: &mut Self::Stream, gateway: usize) -> io::Result<()>;
}

/// What a lane has with one gateway.
struct Gateway<S> {
    stream: Option<S>,
    /// Whether anything has come on that stream. If not, its end means that the gateway could not be reached.
    has_answered: bool,
    /// The transactions that were sent on that stream, from the oldest that is still waited for.
    sent: VecDeque<u32>,
}

impl<S> Default for Gateway<S> {
    fn default() -> Self {
        Gateway { stream: None, has_answered: false, sent: VecDeque::new() }
    }
}

/// A transaction that its client waits for.
struct Send {
    attempts: Attempts,
    /// Those that have no answer, each with which of the transaction's sendings it is, from 1.
    offers: Vec<(u16, retry::Offer)>,
    /// That of its one timer that counts.
    tick: u64,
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
    /// By their own gateway.
    clients: Vec<Client>,
    /// `None` unless a client waits for the transaction.
    sends: Vec<Option<Box<Send>>>,
    outcome: Outcome,
    /// The transactions to look at again, by the tick at which that is due.
    timers: BTreeMap<u64, VecDeque<u32>>,
    /// The first transaction that is not finished, and the first that is not due yet.
    oldest: usize,
    next: usize,
    now_us: u64,
    /// When new transactions may next be sent, and when the chores are due.
    round_us: u64,
    chores_us: u64,
}

impl<D: Dialer> Lane<D> {
    pub fn new(setting: &Setting, traffic: Arc<Signed>, dialer: D) -> Lane<D> {
        let sent: Vec<Sent> =
            traffic.ids.iter().zip(&traffic.offers).map(|(id, offer)| Sent::new(*id, *offer)).collect();
        let hog = traffic.offers.first().and_then(|offer| offer.hog);
        Lane {
            clients: (0..setting.zones.len()).map(|own| Client::new(own, &setting.zones)).collect(),
            gateways: setting.gateways.iter().map(|_| Gateway::default()).collect(),
            dialer,
            sends: sent.iter().map(|_| None).collect(),
            timers: BTreeMap::new(),
            // Moving the answers when they grow would stall the sending.
            outcome: Outcome { answers: Vec::with_capacity(2 * sent.len()), sent, lateness: Histogram::default() },
            hog,
            oldest: 0,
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
        self.oldest == self.sends.len()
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
            self.forget_finished();
            self.chores_us = self.now_us + CHORES_US;
        }
        let behind = self.run_timers();
        self.flush();
        if behind { self.now_us } else { self.next_due_us().min(self.chores_us) + 1 }
    }

    fn next_due_us(&self) -> u64 {
        self.traffic.offers.get(self.next).map_or(u64::MAX, |offer| offer.due_us.max(self.round_us))
    }

    pub fn stream(&mut self, gateway: usize) -> Option<&mut D::Stream> {
        self.gateways[gateway].stream.as_mut()
    }

    fn forget_finished(&mut self) {
        while self.oldest < self.next && self.open(self.oldest).is_none() {
            self.oldest += 1;
        }
        for Gateway { sent, .. } in &mut self.gateways {
            while sent.pop_front_if(|n| self.sends[*n as usize].is_none()).is_some() {}
        }
    }

    /// Takes what has been read from a gateway's stream, which is `broken` if nothing more will come.
    pub fn hear(&mut self, now_us: u64, gateway: usize, answers: impl Iterator<Item = Answer>, broken: bool) {
        self.now_us = now_us;
        for answer in answers {
            self.gateways[gateway].has_answered = true;
            self.handle(answer);
        }
        if broken {
            self.hang_up(gateway);
        }
    }

    fn now(&self) -> Duration {
        Duration::from_micros(self.now_us)
    }

    fn send_what_is_due(&mut self) {
        let (first, now) = (self.next, self.now());
        let patience = retry::PATIENCE + Duration::from_micros(self.setting.slack_us);
        while let Some(due) = self.traffic.offers.get(self.next).filter(|offer| offer.due_us < self.now_us).copied() {
            let (n, own) = (self.next, usize::from(due.gateway));
            self.next += 1;
            if self.hog.is_some() && self.stream(own).is_some_and(|stream| stream.is_full()) {
                continue;
            }
            let Client { retries, gateways } = &mut self.clients[own];
            // Nobody waits for an invalid transaction, so the policy does not hear of it.
            let begin = || retries.begin(now, self.traffic.bytes(n).len(), patience, self.setting.hedging);
            let begun = due.flaw.is_none().then(begin);
            let gateway = gateways[begun.as_ref().map_or_else(|| retries.best(now), |(_, offer)| offer.place)];
            let sending = self.send(n, gateway);
            if let Some(second) = due.copy_to {
                self.send(n, second.into());
            }
            if let Some((attempts, offer)) = begun {
                self.sends[n] = Some(Box::new(Send { attempts, offers: vec![(sending, offer)], tick: 0 }));
                self.advance(n);
            }
        }
        self.setting.live.sent.fetch_add((self.next - first) as u64, Ordering::Relaxed);
    }

    /// The send of a transaction, and its client, unless it is saved or its time is up.
    fn open(&mut self, n: usize) -> Option<(&mut Send, &mut Client)> {
        let offer = &self.traffic.offers[n];
        self.sends[n].take_if(|_| self.now_us >= offer.due_us + PATIENCE_US);
        Some((self.sends[n].as_mut()?, &mut self.clients[usize::from(offer.gateway)]))
    }

    /// Makes the offers that the policy asks for, and sets the timer. A lane keeps its one stream to a gateway, where a library
    /// would try a new connection too.
    fn advance(&mut self, n: usize) {
        let (now, is_hog) = (self.now(), self.hog.is_some());
        while let Some((send, client)) = self.open(n).filter(|_| !is_hog) {
            match client.retries.next(now, &mut send.attempts) {
                Step::Offer(offer) => {
                    let gateway = client.gateways[offer.place];
                    self.outcome.sent[n].refused &= self.sends[n].as_ref().is_some_and(|send| send.offers.is_empty());
                    let sending = self.send(n, gateway);
                    self.sends[n].iter_mut().for_each(|send| send.offers.push((sending, offer)));
                }
                Step::WaitUntil(time) => {
                    let tick = (time.as_nanos() as u64).div_ceil(1_000 * TICK_US);
                    if std::mem::replace(&mut send.tick, tick) != tick {
                        self.timers.entry(tick).or_default().push_back(n as u32);
                    }
                    return;
                }
                Step::GiveUp => self.sends[n] = None,
            }
        }
    }

    /// Returns whether more may be due.
    fn run_timers(&mut self) -> bool {
        for _ in 0..TIMERS_IN_A_ROW {
            let Some(mut due) = self.timers.first_entry().filter(|due| due.key() * TICK_US <= self.now_us) else {
                return false;
            };
            let (tick, sends) = (*due.key(), &self.sends);
            let counts = |n: &u32| sends[*n as usize].as_ref().is_some_and(|send| send.tick == tick);
            match std::iter::from_fn(|| due.get_mut().pop_front()).find(counts) {
                Some(n) => self.advance(n as usize),
                None => drop(due.remove()),
            }
        }
        true
    }

    fn dial(&mut self, gateway: usize) {
        if self.stream(gateway).is_none() {
            self.gateways[gateway].stream = self.dialer.dial(&self.setting, gateway, self.hog).ok();
        }
    }

    /// Returns which sending of the transaction this was. If the stream is full, the gateway will seem silent.
    fn send(&mut self, n: usize, gateway: usize) -> u16 {
        self.dial(gateway);
        let (gateway, sent) = (&mut self.gateways[gateway], &mut self.outcome.sent[n]);
        sent.sends = sent.sends.saturating_add(1);
        gateway.sent.push_back(n as u32);
        if let Some(stream) = gateway.stream.as_mut().filter(|stream| !stream.is_full()) {
            stream.push(u64::from(sent.sends) << 32 | n as u64, self.traffic.bytes(n));
            if sent.sends == 1 {
                sent.connection = stream.number();
            }
        }
        sent.sends
    }

    fn flush(&mut self) {
        for gateway in 0..self.gateways.len() {
            let has_failed = match &mut self.gateways[gateway] {
                Gateway { stream: Some(stream), .. } => self.dialer.flush(stream, gateway).is_err(),
                Gateway { sent, .. } => !sent.is_empty(),
            };
            if has_failed {
                self.hang_up(gateway);
            }
        }
    }

    fn hang_up(&mut self, gateway: usize) {
        let Gateway { has_answered, sent, .. } = std::mem::take(&mut self.gateways[gateway]);
        let setback = if has_answered { Setback::Fault(Some(Duration::ZERO)) } else { Setback::Unreached(true) };
        sent.into_iter().for_each(|n| self.set_back(n as usize, |_, to| to == gateway, setback));
    }

    /// Ends the offers of a transaction that `has_failed` picks by their sending and gateway.
    fn set_back(&mut self, n: usize, has_failed: impl Fn(u16, usize) -> bool, setback: Setback) {
        let (now, is_hog, mut has_ended) = (self.now(), self.hog.is_some(), false);
        let Some((send, Client { retries, gateways })) = self.open(n) else { return };
        for (_, offer) in send.offers.extract_if(.., |(sending, offer)| has_failed(*sending, gateways[offer.place])) {
            has_ended = true;
            if !is_hog {
                retries.note_setback(now, &mut send.attempts, offer, setback);
            }
        }
        if has_ended {
            self.sends[n].take_if(|_| is_hog);
            self.advance(n);
        }
    }

    fn handle(&mut self, answer: Answer) {
        match answer {
            Answer::Placed(placed) => {
                if placed.level() >= Level::Saved {
                    placed.positions().for_each(|(tag, _)| self.finish(tag));
                }
                if let Some(keeper) = &self.setting.keeper {
                    _ = keeper.send((self.traffic.clone(), placed.clone()));
                }
                self.outcome.answers.push((self.now_us, Box::new(placed)));
            }
            Answer::Refused { tag, refusal } => self.refused(tag, refusal),
            Answer::Unknown { tag } | Answer::NotAdmitted { tag, .. } => {
                if let Some((n, sending)) = self.read_tag(tag) {
                    self.set_back(n, |failed, _| failed == sending, Setback::Verdict);
                }
            }
        }
    }

    /// The transaction, and which of its sendings.
    fn read_tag(&self, tag: u64) -> Option<(usize, u16)> {
        Some((tag as u32 as usize, (tag >> 32) as u16)).filter(|(n, _)| *n < self.next)
    }

    fn finish(&mut self, tag: u64) {
        let Some((n, sending)) = self.read_tag(tag) else { return };
        let (Some(send), due, now) = (self.sends[n].take(), self.traffic.offers[n], self.now()) else { return };
        if let Some((_, offer)) = send.offers.iter().find(|(open, _)| *open == sending) {
            self.clients[usize::from(due.gateway)].retries.note_promise(now, &send.attempts, *offer);
        }
        if self.hog.is_none() {
            self.setting.live.note_saved(self.now_us - due.due_us);
        }
    }

    fn refused(&mut self, tag: u64, refusal: Refusal) {
        let Some((n, sending)) = self.read_tag(tag) else { return };
        let sent = &mut self.outcome.sent[n];
        (sent.refusals, sent.last_refusal) = (sent.refusals.saturating_add(1), Some(refusal));
        sent.refused |= self.sends[n].as_ref().is_some_and(|send| send.offers.iter().any(|(open, _)| *open == sending));
        self.set_back(n, |failed, _| failed == sending, Setback::of(&Error::Refused(refusal)));
    }
}
