//! One node's part in one slot. Only its own users follow its clock; all else follows from what arrives.
//!
//! Each node writes one stream: a gateway its pieces, a hub its lane, the leader its fragments. Bodies are filler, so
//! a position in a stream says all about it. A fragment is named by where it ends in the leader's stream.

use crate::disk::{Disk, Job, Purpose};
use crate::duty::{Duty, ZONES};
use crate::link::{Link, Redundancy};
use crate::net::{Arrival, DATAGRAM, HEADER, Header, Loss, Net};
use crate::plan::{Receipts, Run};
use crate::report::Histogram;
use crate::util::{MS, NEVER, Rng, SECOND, ms, now, spin};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

pub const SLOT: u64 = 2 * SECOND;
pub const PATIENCE: u64 = 2 * SECOND;
const QUORUM: usize = 7;
const TRANSACTION: u32 = 207;
const FRAGMENT_HEADER: u32 = 110;
const CHECK: f64 = 2500.0;
const SIGN: u64 = 10_000;
const BEAT: u64 = 25 * MS;

/// Links that send together: as soon as one has reason to, but at most once a period.
struct Tick {
    peers: Vec<usize>,
    period: u64,
    next: u64,
    redundancy: Rc<Redundancy>,
}

// The ticks, in the order in which they send.
const REST: usize = 0;
const CUT: usize = 1;
const LEAD: usize = 2;
const PIECES: usize = 3;
const MESH: usize = 4;

pub struct Slot<'a> {
    run: &'a Run,
    disk: &'a Disk,
    number: usize,
    me: usize,
    pub duty: Duty,
    links: Vec<Link>,
    ticks: [Tick; 5],
    /// Who gets this node's stream.
    readers: Vec<usize>,
    /// The others in this zone that are off duty.
    neighbours: Vec<usize>,
    /// When each of this gateway's transactions is due.
    pub due: Vec<u64>,
    pub waits: Histogram,
    /// The lanes' tips in each fragment.
    outlines: BTreeMap<u32, Vec<u32>>,
    /// A hub's unanswered pieces: the end in its lane, the gateway, and the end in that gateway's stream.
    pool: VecDeque<(u32, usize, u32)>,
    receipts: Vec<u32>,
    /// How much of the log has been relayed to each peer, or passed on for it.
    relayed: Vec<u32>,
    at: Progress,
}

#[derive(Default)]
struct Progress {
    /// In this gateway's transactions.
    admitted: usize,
    answered: usize,
    /// In their bytes.
    promised: u32,
    /// In this node's stream.
    written: u32,
    signed: u32,
    /// In the leader's stream.
    complete: u32,
    saved: u32,
    /// The bodies in all complete fragments, in bytes.
    log: u32,
    relay_turn: usize,
    relay_next: u64,
}

impl<'a> Slot<'a> {
    pub fn new(run: &'a Run, disk: &'a Disk, nodes: usize, me: usize, number: usize, start: u64, end: u64) -> Self {
        let duty = Duty::draw(run, nodes, number);
        let (leader, witness, owner) = (duty.leader, |g| duty.witnesses.contains(&g), duty.lanes.contains(&me));
        let others = || (0..nodes).filter(|&g| g != me);
        let reads = |&g: &usize| match owner {
            true => g == leader || witness(g) && (me == leader || !duty.carried[me]),
            false => duty.homes[me].contains(&g),
        };
        let tick_of = |g: usize| match () {
            _ if me == leader && witness(g) => CUT,
            _ if reads(&g) && !(duty.pooled && owner) => PIECES,
            _ if witness(me) && g == leader => LEAD,
            _ if witness(me) && witness(g) => MESH,
            _ => REST,
        };
        let periods = [run.gateway_ms, run.cut_ms, run.lead_ms.unwrap_or(run.tick_ms), run.gateway_ms, run.tick_ms];
        let codes = [run.miss, run.copy_miss.unwrap_or(run.miss)].map(|miss| Redundancy::new(Loss::of(run), miss));
        let ticks = std::array::from_fn(|tick| {
            let mut peers: Vec<_> = others().filter(|&g| tick_of(g) == tick).collect();
            peers.sort_by_key(|&g| (g != leader, g % ZONES == me % ZONES));
            Tick { peers, period: ms(periods[tick]), next: 0, redundancy: codes[(tick == MESH) as usize].clone() }
        });
        let (mut rng, rate) = (Rng::new(&[run.seed, number as u64, me as u64]), run.rate * duty.shares[me]);
        let times = std::iter::successors(Some(start), |time| Some(time + rng.gap(rate)));
        Slot {
            readers: others().filter(reads).collect(),
            neighbours: others().filter(|&g| g % ZONES == me % ZONES && !duty.on_duty(g)).collect(),
            links: (0..nodes).map(|_| Link::default()).collect(),
            due: times.skip(1).take_while(|&time| time < end).collect(),
            waits: Histogram::default(),
            outlines: BTreeMap::from([(0, vec![0; duty.lanes.len()])]),
            pool: VecDeque::new(),
            receipts: vec![0; nodes],
            relayed: vec![0; nodes],
            at: Progress::default(),
            run,
            disk,
            number,
            me,
            ticks,
            duty,
        }
    }

    pub fn receive(&mut self, Arrival { header, words, count }: Arrival, net: &mut Net, now: u64) {
        let from = header.from as usize;
        if header.relay_legs > 0 {
            if header.relay_legs > 1 && header.end > self.relayed[from] {
                self.relayed[from] = header.end;
                for &to in &self.neighbours {
                    net.send(to, Header { relay_legs: 1, ..header }, &[], DATAGRAM, header.relay_datagrams);
                }
            }
            return;
        }
        let bytes = self.links[from].receive(&header, count, now);
        self.receipts[from] = self.receipts[from].max(header.receipt);
        self.answer(self.me, header.answer);
        if from == self.duty.leader {
            // An outline is noted here, but used only once the stream is decoded up to its end.
            for outline in words.chunks_exact(1 + self.duty.lanes.len()) {
                self.outlines.entry(outline[0]).or_insert_with(|| outline[1..].to_vec());
            }
        } else if bytes > 0 {
            self.check(bytes);
            if !self.duty.lanes.contains(&from) {
                self.write(bytes);
                self.pool.push_back((self.at.written, from, self.links[from].decoded));
            }
        }
    }

    pub fn synced(&mut self, job: &Job) {
        if job.purpose == Purpose::Answer {
            return self.finish(job.position);
        }
        spin(SIGN);
        self.receipts[self.me] = job.position;
        self.links[self.duty.leader].set_receipt(job.position);
        let at_once = self.run.receipts == Receipts::Now;
        for &hub in self.duty.hubs.iter().filter(|&&hub| hub != self.me) {
            self.links[hub].set_receipt(job.position);
            self.links[hub].urgent |= at_once;
        }
        if at_once {
            self.ticks[MESH].next = 0;
        }
    }

    /// Does all that is due, and returns when to come again.
    pub fn step(&mut self, net: &mut Net, now: u64) -> u64 {
        self.admit(now);
        let mut wake = if self.me == self.duty.leader { self.cut(now) } else { NEVER };
        if self.duty.on_duty(self.me) {
            self.witness();
            self.collect();
        }
        wake = (0..self.ticks.len()).fold(wake, |wake, tick| wake.min(self.flush(tick, net, now)));
        let outlet = [CUT, PIECES, LEAD].iter().map(|&tick| &self.ticks[tick]).find(|tick| !tick.peers.is_empty());
        let admit_at = self.due.get(self.at.admitted).map_or(NEVER, |&due| due.max(outlet.map_or(0, |tick| tick.next)));
        wake.min(admit_at).min(self.relay(net, now))
    }

    /// Checks signatures. A transaction that comes in two lanes is checked once.
    fn check(&self, bytes: u32) {
        spin((CHECK * f64::from(bytes / TRANSACTION) / self.duty.copies) as u64);
    }

    fn write(&mut self, bytes: u32) {
        self.at.written += bytes;
        self.readers.iter().for_each(|&reader| self.links[reader].written = self.at.written);
    }

    /// How much of a lane is here.
    fn held(&self, owner: usize) -> u32 {
        match owner == self.me {
            true if owner == self.duty.leader => self.at.admitted as u32 * TRANSACTION,
            true => self.at.written,
            false => self.links[owner].decoded,
        }
    }

    /// The bodies that the leader carries between two fragments, in bytes.
    fn carried(&self, old: &[u32], new: &[u32]) -> u32 {
        (0..new.len()).filter(|&lane| self.duty.carried[self.duty.lanes[lane]]).map(|lane| new[lane] - old[lane]).sum()
    }

    fn admit(&mut self, now: u64) {
        let count = self.due[self.at.admitted..].iter().take_while(|&&due| due <= now).count();
        if count == 0 {
            return;
        }
        spin(CHECK as u64 * count as u64);
        self.at.admitted += count;
        if self.me != self.duty.leader {
            self.write(count as u32 * TRANSACTION);
        }
        if self.duty.pooled && self.duty.lanes.contains(&self.me) {
            self.pool.push_back((self.held(self.me), self.me, self.at.admitted as u32 * TRANSACTION));
        }
    }

    /// The leader orders all that it holds.
    fn cut(&mut self, now: u64) -> u64 {
        let tips: Vec<_> = self.duty.lanes.iter().map(|&owner| self.held(owner)).collect();
        let last = &self.outlines[&self.at.written];
        let shares = tips.iter().zip(last).filter(|(new, old)| new != old).count() as u32;
        if shares > 0 {
            if now < self.ticks[CUT].next {
                return self.ticks[CUT].next;
            }
            self.write(FRAGMENT_HEADER + shares * if self.duty.pooled { 4 } else { 10 } + self.carried(last, &tips));
            self.outlines.insert(self.at.written, tips);
        }
        NEVER
    }

    /// A witness syncs the fragments for which it has every body, and every earlier one.
    fn witness(&mut self) {
        let decoded = self.links[self.duty.leader].decoded;
        let here = |(&owner, &tip): (&usize, &u32)| self.duty.carried[owner] || self.held(owner) >= tip;
        let whole = |&(&end, tips): &(&u32, &Vec<u32>)| end <= decoded && self.duty.lanes.iter().zip(tips).all(here);
        if let Some((&end, tips)) = self.outlines.range(self.at.complete + 1..).take_while(whole).last() {
            self.check(self.carried(&self.outlines[&self.at.complete], tips));
            let log: u32 = tips.iter().sum();
            self.sync(Purpose::Receipt, end, FRAGMENT_HEADER + log - self.at.log, self.run.syncs);
            (self.at.complete, self.at.log) = (end, log);
        }
    }

    fn sync(&self, purpose: Purpose, position: u32, bytes: u32, syncs: u32) {
        let job = Job { slot: self.number, purpose, position, bytes, syncs, fake_sync_ms: self.run.fake_sync_ms };
        self.disk.jobs.send(job).expect("the disk thread ended");
    }

    /// Answers for the newest fragment that has a quorum of receipts, and whose outline is here.
    fn collect(&mut self) {
        let mut receipts: Vec<_> = self.duty.witnesses.iter().map(|&witness| self.receipts[witness]).collect();
        receipts.sort_unstable();
        let known = if self.me == self.duty.leader { self.at.written } else { self.links[self.duty.leader].decoded };
        let (&end, tips) = self.outlines.range(..=known.min(receipts[receipts.len() - QUORUM])).next_back().unwrap();
        if std::mem::replace(&mut self.at.saved, end) == end {
            return;
        }
        for (lane, tip) in tips.clone().into_iter().enumerate() {
            let owner = self.duty.lanes[lane];
            if !self.duty.pooled && self.duty.homes[owner].contains(&self.me) {
                self.answer(owner, tip);
            }
            while let Some((_, gateway, position)) = self.pool.pop_front_if(|piece| owner == self.me && piece.0 <= tip)
            {
                self.answer(gateway, position);
            }
        }
    }

    fn answer(&mut self, gateway: usize, position: u32) {
        if gateway != self.me {
            self.links[gateway].set_answer(position);
        } else if position > self.at.promised {
            let bytes = position - std::mem::replace(&mut self.at.promised, position);
            if self.run.gateway_sync { self.sync(Purpose::Answer, position, bytes, 1) } else { self.finish(position) }
        }
    }

    fn finish(&mut self, position: u32) {
        let (now, count) = (now(), (position / TRANSACTION) as usize);
        let waits = self.due[self.at.answered..count].iter().map(|due| now - due);
        waits.filter(|&wait| wait <= PATIENCE).for_each(|wait| self.waits.record(wait));
        self.at.answered = count;
    }

    fn flush(&mut self, tick: usize, net: &mut Net, now: u64) -> u64 {
        let (open, period, mut wanted) = (now >= self.ticks[tick].next, self.ticks[tick].period, NEVER);
        for i in 0..self.ticks[tick].peers.len() {
            let to = self.ticks[tick].peers[i];
            let mut due = self.links[to].due(self.run, period);
            if open && due <= now {
                // Answers leave at once, so their top-ups need a finer tick to follow one period later.
                self.ticks[tick].next = now + if tick == REST { MS } else { period };
            }
            if open && due <= now || self.links[to].urgent {
                if self.links[to].written > self.at.signed {
                    self.at.signed = self.at.written;
                    spin(SIGN);
                }
                let copy = tick == PIECES && !self.duty.pooled && to != self.duty.leader;
                let redundancy = &self.ticks[if copy { MESH } else { tick }].redundancy;
                let (header, length, count) = self.links[to].send(self.run, redundancy, period, now);
                // The filler holds the newest outlines, in place of what real decoding would yield.
                let fit = if tick == CUT {
                    (header.symbol as usize / (4 + 4 * self.duty.lanes.len())).clamp(1, 4)
                } else {
                    0
                };
                let outlines = self.outlines.iter().rev().take(fit);
                let words: Vec<u32> = outlines.flat_map(|(end, tips)| [end].into_iter().chain(tips)).copied().collect();
                net.send(to, Header { slot: self.number as u16, ..header }, &words, length, count);
                due = self.links[to].due(self.run, period);
            }
            wanted = wanted.min(due);
        }
        wanted.max(self.ticks[tick].next)
    }

    /// Background load, never repaired: once a beat, each neighbour in turn gets this witness's share of the log.
    fn relay(&mut self, net: &mut Net, now: u64) -> u64 {
        if self.run.relay == 0 || self.neighbours.iter().all(|&to| self.relayed[to] == self.at.log) {
            return NEVER;
        }
        let turns = self.neighbours.len();
        self.at.relay_next = self.at.relay_next.max(now - BEAT);
        while self.at.relay_next <= now {
            let (to, end) = (self.neighbours[self.at.relay_turn % turns], self.at.log);
            let senders = self.duty.witnesses.iter().filter(|&&witness| witness % ZONES == self.me % ZONES).count();
            let parts = (senders * if self.run.relay > 1 { turns } else { 1 }) as f64 * self.duty.copies;
            let bytes = f64::from(end - std::mem::replace(&mut self.relayed[to], end)) / parts;
            let parity = if self.run.loss > 0.0 { 1.4 } else { 1.0 };
            let relay_datagrams = ((bytes * parity) as u32).div_ceil(DATAGRAM - HEADER);
            let (slot, relay_legs) = (self.number as u16, self.run.relay as u8);
            net.send(
                to,
                Header { slot, end, relay_legs, relay_datagrams, ..Header::default() },
                &[],
                DATAGRAM,
                relay_datagrams,
            );
            self.at.relay_turn += 1;
            self.at.relay_next += BEAT / turns as u64;
        }
        self.at.relay_next
    }
}
