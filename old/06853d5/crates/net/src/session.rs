//! One set of keys with one process of a peer: sealing, reports, repair and probes.

use std::{collections::VecDeque, net::SocketAddr};

use aws_lc_rs::aead::{Aad, Nonce};

use crate::{
    Class, MS, Micros, NEVER, SECOND,
    arrivals::Arrivals,
    endpoint::Shared,
    handshake::Keys,
    inbound::{Inbound, report_delay},
    on_tick,
    outbound::{Block, Burst, Departure, Outbound},
    output::Output,
    path::Path,
    redundancy::Tally,
    wire::{Body, Kind, LossCounts, PREFIX_BYTES, Report, SEALED_HEADER_BYTES, Shard, ShardHeader, prefix},
};

/// A session is replaced after this many datagrams, well inside the limits of AES-GCM.
const REKEY_AFTER: u32 = if cfg!(test) { 1 << 16 } else { 1 << 23 };
/// Numbers are nonces, so nothing is sent once they run out.
const LAST_NUMBER: u32 = 1 << 31;
/// A hole is reported once it has lasted this long.
const HOLE_DELAY: Micros = 5 * MS;
/// A report goes out early after this many bytes of `Urgent` or of `Bulk`, to keep the sender's window open.
const REPORT_AFTER_BYTES: [usize; 2] = [1 << 20, 96 << 10];
/// The least time between reports that ride on other datagrams, when there are blocks to report and when not.
const RIDE_EVERY: (Micros, Micros) = (8 * MS, 150 * MS);
/// A sender that has had no report for this long asks for one.
const ASK_EVERY: Micros = SECOND;
const MAX_PROBE_INTERVAL: Micros = 200 * MS;
/// How long a peer may leave us unanswered before we stop sending messages, and before the session ends.
const SILENT_AFTER: Micros = SECOND;
const DEAD_AFTER: Micros = 10 * SECOND;
/// An unused session ends after this long. It is distrusted after half of that, since the peer may end it first.
const IDLE_AFTER: Micros = 60 * SECOND;
/// A session's first report is repeated up to this many datagrams. That confirms the handshake through any burst of
/// loss, and gives a new node its first measurement.
const OPENING_DATAGRAMS: usize = 32;
const MAX_DEPARTURES: usize = 512;

/// What every step of a session needs.
pub struct Step<'a> {
    pub now: Micros,
    pub shared: &'a Shared,
    pub path: &'a mut Path,
    pub out: &'a mut Output,
}

impl Step<'_> {
    /// How many copies of a report or probe to send.
    fn copies(&mut self) -> usize {
        self.path.loss(self.now, self.shared).shards(Class::Gossip, 1)
    }
}

/// How many copies of a hello or a ping to send, when `unanswered` were sent before and the loss may be unknown. Three
/// are answered 95 times in 100 at 20% loss. The next few tries outlast a burst; after that the peer is probably dead.
pub fn persistence(unanswered: usize) -> usize {
    if (1..=4).contains(&unanswered) { 8 } else { 3 }
}

pub fn nonce(number: u32) -> Nonce {
    let mut bytes = [0; 12];
    bytes[8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

fn number_of(datagram: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*datagram.get(PREFIX_BYTES..)?.first_chunk()?))
}

/// Decrypts a sealed datagram in place.
pub fn unseal<'a>(keys: &Keys, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
    let number = number_of(datagram)?;
    let (header, sealed) = datagram.split_at_mut(SEALED_HEADER_BYTES);
    Some(keys.open.open_in_place(nonce(number), Aad::from(header), sealed).ok()?)
}

pub struct Session {
    pub id: u32,
    /// Verified by the handshake. Nothing in this session is sent anywhere else.
    pub address: SocketAddr,
    pub keys: Keys,
    pub opened_at: Micros,
    pub heard_at: Micros,
    /// The peer may have forgotten this session. Any authentic datagram ends the doubt.
    pub doubted: bool,
    /// Another session with the same process carries new messages. This one only finishes its own, and receives.
    pub retired: bool,

    next_number: u32,
    outbound: [Outbound; 3],
    departures: VecDeque<Departure>,
    reported_counts: LossCounts,
    unanswered_since: Micros,
    ask_at: Micros,
    probe_at: Micros,
    probes: u32,

    arrivals: Arrivals,
    inbound: [Inbound; 3],
    unreported_bytes: [usize; 2],
    reported_at: Micros,
    report_at: Micros,
    holes_at: Micros,
    /// Asks before this time are copies of one that was answered.
    answer_at: Micros,
}

impl Session {
    pub fn new(now: Micros, shared: &Shared, id: u32, address: SocketAddr, keys: Keys) -> Self {
        Self {
            id,
            address,
            keys,
            opened_at: now,
            heard_at: now,
            doubted: false,
            retired: false,
            next_number: 0,
            outbound: Default::default(),
            departures: VecDeque::new(),
            reported_counts: LossCounts::default(),
            unanswered_since: NEVER,
            ask_at: now,
            probe_at: NEVER,
            probes: 0,
            arrivals: Arrivals::new(now),
            inbound: Class::ALL.map(|_| Inbound::new(&shared.pool)),
            unreported_bytes: [0; 2],
            reported_at: 0,
            report_at: NEVER,
            holes_at: NEVER,
            answer_at: 0,
        }
    }

    fn is_silent(&self, now: Micros) -> bool {
        now.saturating_sub(self.unanswered_since) > SILENT_AFTER
    }

    pub fn is_usable(&self, now: Micros) -> bool {
        !(self.doubted || self.retired || self.is_silent(now) || self.is_stale(now)) && self.next_number < LAST_NUMBER
    }

    fn is_stale(&self, now: Micros) -> bool {
        now > self.heard_at + IDLE_AFTER / 2
    }

    pub fn needs_replacing(&self, now: Micros) -> bool {
        self.doubted || self.retired || self.is_stale(now) || self.next_number >= REKEY_AFTER
    }

    pub fn ends_at(&self) -> Micros {
        self.unanswered_since.saturating_add(DEAD_AFTER).min(self.heard_at + IDLE_AFTER)
    }

    /// When a session that is kept warm should next call `ping`.
    pub fn ping_at(&self) -> Micros {
        if self.probe_at == NEVER { on_tick(self.ask_at) } else { NEVER }
    }

    pub fn next_sequence(&self, class: Class) -> u32 {
        self.outbound[class as usize].next_sequence()
    }

    pub fn has_room(&self, class: Class, window: usize) -> bool {
        self.outbound[class as usize].has_room(window)
    }

    fn departure(&self, now: Micros) -> Departure {
        Departure { at: now, number: self.next_number }
    }

    /// Sends a block for the first time, and returns the bytes that took.
    pub fn send_block(&mut self, step: &mut Step, block: Block) -> usize {
        let (class, shape) = (block.message.class, block.message.shape);
        if block.at + 1 == shape.blocks() {
            step.shared.counters.messages_sent.add(1);
            step.shared.counters.payload_bytes_sent.add(shape.message_bytes);
        }
        let shards = step.path.shards(step.now, step.shared, class, block.data_shards(), shape.datagram_bytes());
        let departure = self.departure(step.now);
        let burst = self.outbound[class as usize].push(block, shards, departure);
        self.transmit(step, &burst, step.now >= self.ask_at);
        shards * shape.datagram_bytes()
    }

    fn transmit(&mut self, step: &mut Step, burst: &Burst, ask: bool) {
        let (now, class, shape) = (step.now, burst.header.class, burst.message.shape);
        if class != Class::Gossip {
            self.expect_report(now, step.path.timeout(class));
        }
        self.depart(step, ask);

        let interval = if self.report_at == NEVER { RIDE_EVERY.1 } else { RIDE_EVERY.0 };
        let has_news = self.heard_at > self.reported_at || self.report_at != NEVER;
        let report = if has_news && now >= self.reported_at + interval { self.take_report(now) } else { Vec::new() };
        let inside = shape.shards == 1 && shape.datagram_bytes() + report.len() <= step.shared.config.datagram_bytes;
        burst.message.for_shards(burst.header.block.into(), burst.indices.clone(), |index, shard| {
            self.seal(step.out, |body| {
                let header = ShardHeader { index, ..burst.header };
                Body::encode_head(body, ask, if inside { &report } else { &[] }, Some(&header));
                body.extend_from_slice(shard);
                body.resize(body.len() + shape.shard_bytes - shard.len(), 0);
            });
        });
        if !inside && !report.is_empty() {
            self.seal(step.out, |body| Body::encode_head(body, false, &report, None));
        }
    }

    /// Notes that datagrams are about to leave.
    fn depart(&mut self, step: &Step, ask: bool) {
        if ask {
            self.ask_at = step.now + ASK_EVERY;
            self.expect_report(step.now, step.path.timeout(Class::Urgent));
        }
        if self.departures.len() == MAX_DEPARTURES {
            self.departures.pop_front();
        }
        self.departures.push_back(self.departure(step.now));
    }

    fn expect_report(&mut self, now: Micros, within: Micros) {
        self.unanswered_since = self.unanswered_since.min(now);
        if self.probes == 0 {
            self.probe_at = self.probe_at.min(on_tick(now + within));
        }
    }

    fn seal(&mut self, out: &mut Output, write_body: impl FnOnce(&mut Vec<u8>)) {
        let number = self.next_number;
        if number >= LAST_NUMBER {
            return;
        }
        self.next_number += 1;
        out.datagram(self.address, |wire| {
            let start = wire.len();
            wire.extend_from_slice(&prefix(Kind::Sealed, self.id));
            wire.extend_from_slice(&number.to_le_bytes());
            write_body(wire);
            let (header, body) = wire[start..].split_at_mut(SEALED_HEADER_BYTES);
            let tag = self.keys.seal.seal_in_place_separate_tag(nonce(number), Aad::from(header), body);
            wire.extend_from_slice(tag.expect("a datagram is short enough to seal").as_ref());
        });
    }

    fn take_report(&mut self, now: Micros) -> Vec<u8> {
        (self.reported_at, self.report_at, self.unreported_bytes) = (now, NEVER, [0; 2]);
        let held = now.saturating_sub(self.arrivals.seen_at).try_into().unwrap_or(u32::MAX);
        let progress = Class::REPAIRED.map(|class| self.inbound[class as usize].progress());
        Report { seen: self.arrivals.seen, held, counts: self.arrivals.counts, progress }.encode()
    }

    fn send_report(&mut self, step: &mut Step, ask: bool, copies: usize) {
        self.depart(step, ask);
        let report = self.take_report(step.now);
        for _ in 0..copies.max(OPENING_DATAGRAMS.saturating_sub(self.next_number as usize)) {
            self.seal(step.out, |body| Body::encode_head(body, ask, &report, None));
        }
    }

    /// Asks the peer for a report.
    pub fn ping(&mut self, step: &mut Step) {
        let copies = step.copies().max(persistence(self.probes as usize));
        self.send_report(step, true, copies);
    }

    /// Takes one datagram, and returns whether it was authentic and new. Call `after_receiving` after a batch.
    pub fn receive(&mut self, step: &mut Step, datagram: &mut [u8]) -> bool {
        let Some(number) = number_of(datagram).filter(|number| self.arrivals.is_new(*number)) else { return false };
        let Some(body) = unseal(&self.keys, datagram).and_then(Body::decode) else { return false };
        let now = step.now;
        self.arrivals.record(now, number);
        (self.heard_at, self.doubted, self.unanswered_since) = (now, false, NEVER);
        if body.ask && now >= self.answer_at {
            (self.report_at, self.answer_at) = (now, now + 2 * MS);
        }
        if let Some(shard) = &body.shard {
            self.on_shard(step, shard);
        }
        if let Some(report) = &body.report {
            self.on_report(step, report);
        }
        true
    }

    fn on_shard(&mut self, step: &mut Step, shard: &Shard) {
        let (now, class) = (step.now, shard.header.class as usize);
        if let Some(unreported) = self.unreported_bytes.get_mut(class) {
            *unreported += shard.data.len();
            let lazily = on_tick(now + report_delay(shard.header.class) - 10 * MS);
            self.report_at = self.report_at.min(if *unreported < REPORT_AFTER_BYTES[class] { lazily } else { now });
        }
        if let Some(message) = self.inbound[class].accept(now, shard, step.path.priority) {
            step.shared.counters.messages_received.add(1);
            step.shared.counters.payload_bytes_received.add(message.len());
            step.out.delivered.push((self.keys.peer, message));
        }
    }

    pub fn after_receiving(&mut self, step: &mut Step) {
        let holes = self.inbound[..2].iter().any(Inbound::has_holes);
        self.holes_at = if holes { self.holes_at.min(step.now + HOLE_DELAY) } else { NEVER };
        self.report_if_due(step);
    }

    fn report_if_due(&mut self, step: &mut Step) {
        if step.now >= self.report_at.min(self.holes_at) {
            if step.now >= self.holes_at {
                self.holes_at = NEVER;
            }
            let copies = step.copies();
            self.send_report(step, false, copies);
        }
    }

    fn on_report(&mut self, step: &mut Step, report: &Report) {
        if report.seen > self.next_number {
            return;
        }
        let now = step.now;
        self.measure(step, report);
        let overdue = Departure { at: now.saturating_sub(step.path.loss_delay()), number: report.seen };
        let mut probe_at = NEVER;
        (self.probes, self.ask_at) = (0, now + ASK_EVERY);
        for class in Class::REPAIRED {
            let (mut lost, lane) = (Vec::new(), class as usize);
            let acknowledged = self.outbound[lane].on_progress(&report.progress[lane], overdue, &mut lost);
            if class == Class::Bulk && acknowledged > 0 {
                step.path.on_bulk_acknowledged(now, acknowledged);
            }
            step.shared.counters.blocks_abandoned.add(self.outbound[lane].abandon(now, false));
            lost.into_iter().for_each(|hole| self.repair(step, lane, hole));
            if let Some(since) = self.outbound[lane].waiting_since() {
                probe_at = probe_at.min(on_tick((since + step.path.timeout(class)).max(now + HOLE_DELAY)));
            }
        }
        self.probe_at = probe_at;
    }

    /// Takes the round trip and the loss from a report.
    fn measure(&mut self, step: &mut Step, report: &Report) {
        let arrived = self.departures.partition_point(|departure| departure.number < report.seen);
        if let Some(newest) = self.departures.drain(..arrived).next_back() {
            step.path.on_round_trip(step.now, step.now.saturating_sub(newest.at + Micros::from(report.held)));
        }
        let (old, new) = (self.reported_counts, report.counts);
        if new.datagrams > old.datagrams && new.datagrams <= report.seen {
            let datagrams = new.datagrams - old.datagrams;
            let lost = new.lost.saturating_sub(old.lost).min(datagrams);
            let bursts = new.bursts.saturating_sub(old.bursts).min(lost);
            let [datagrams, lost, bursts] = [datagrams, lost, bursts].map(|count| count as f32);
            step.path.on_counts(Tally { datagrams, lost, bursts, at: step.now });
            self.reported_counts = new;
        }
    }

    fn repair(&mut self, step: &mut Step, lane: usize, hole: (u32, u8)) {
        let departure = self.departure(step.now);
        let burst = self.outbound[lane].repair(hole, departure, |block, needed| {
            let bytes = block.message.shape.datagram_bytes();
            let allowed = step.path.repair.admit(step.now, needed * bytes);
            allowed.then(|| step.path.shards(step.now, step.shared, Class::Urgent, needed, bytes))
        });
        if let Some(burst) = burst {
            step.shared.counters.repairs.add(1);
            self.transmit(step, &burst, false);
        }
    }

    /// Asks for an overdue report. Only the report triggers repair, so a slow peer is never sent everything twice.
    fn probe(&mut self, step: &mut Step) {
        let (now, silent) = (step.now, self.is_silent(step.now));
        for outbound in &mut self.outbound {
            step.shared.counters.blocks_abandoned.add(outbound.abandon(now, silent));
        }
        step.shared.counters.probes.add(1);
        self.probes += 1;
        match self.outbound[Class::Urgent as usize].tail(persistence(self.probes as usize)) {
            Some(burst) => self.transmit(step, &burst, true),
            None => self.ping(step),
        }
        let interval = (step.path.loss_delay() + 5 * MS) << (self.probes / 2).min(8);
        self.probe_at = on_tick(now + interval.min(MAX_PROBE_INTERVAL));
    }

    pub fn on_timer(&mut self, step: &mut Step) {
        if step.now >= self.probe_at {
            self.probe(step);
        }
        self.report_if_due(step);
        self.inbound.iter_mut().for_each(|inbound| inbound.sweep(step.now));
    }

    pub fn deadline(&self) -> Micros {
        let lazy = self.inbound.iter().map(Inbound::deadline).fold(self.ends_at(), Micros::min);
        on_tick(lazy).min(self.probe_at).min(self.report_at).min(self.holes_at)
    }
}
