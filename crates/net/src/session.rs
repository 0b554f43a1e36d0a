//! One set of keys with one process of a peer: sealing, sending, repair and probes.

mod offers;
mod plain;

use std::sync::atomic::Ordering::Relaxed;

use self::offers::Offers;
use crate::{
    Class, MS, Micros, NEVER, SECOND,
    cipher::{LAST_NUMBER, REKEY_AFTER, number_of},
    driver::GATHER,
    endpoint::Shared,
    estimator::Estimator,
    handshake::Keys,
    inbound::Inbound,
    message::SMALL_BYTES,
    offload::Riders,
    on_tick,
    outbound::{Block, Departure, Outbound},
    output::Output,
    path::Path,
    plan::Plan,
    redundancy::Aim,
    reporter::{HOLE_DELAY, Reporter},
    route::Route,
    transmissions::Transmissions,
    wire::{Body, DATAGRAM_OVERHEAD_BYTES, Kind, Report, Shard, Stamp, UDP_IP_HEADER_BYTES, WINDOW_BLOCKS},
};

/// A session on a spare port is replaced after this long, to try the listening port again. A NAT has forgotten that flow by then.
const SPARE_PORT_FOR: Micros = 300 * SECOND;
/// A sender that has had no report for this long asks for one: of a peer with priority, and of any other.
const ASK_EVERY: (Micros, Micros) = (SECOND, 2_500 * MS);
/// A ping that a link's traffic has put off falls on this grid, so that all sessions look in one wake-up.
const HEED_GRID: Micros = 250 * MS;
const MAX_PROBE_INTERVAL: Micros = 200 * MS;
/// So many unanswered probes are an outage. For this long after its end, reports tell of that and not of a short queue.
const OUTAGE_PROBES: u32 = 5;
const AFTERMATH: Micros = 300 * MS;
/// How long a peer may leave us unanswered before we stop sending messages, and before the session ends.
const SILENT_AFTER: Micros = SECOND;
const DEAD_AFTER: Micros = 10 * SECOND;
/// An unused session ends after this long. It is distrusted after half of that, since the peer may end it first.
const IDLE_AFTER: Micros = 60 * SECOND;
/// A session's first report is repeated up to this many datagrams. That confirms the handshake through any burst of
/// loss, and gives a new node its first measurement.
const OPENING_DATAGRAMS: usize = 32;
/// Each send looks at all blocks that wait. The classes that have no window stop at this many: with priority, and without.
const MAX_WAITING_BLOCKS: (usize, usize) = (3 * WINDOW_BLOCKS, 512);

/// What every step of a session needs.
pub struct Step<'a> {
    pub now: Micros,
    pub shared: &'a Shared,
    pub path: &'a mut Path,
    pub out: &'a mut Output,
}

impl Step<'_> {
    fn ask_every(&self) -> Micros {
        if self.path.priority { ASK_EVERY.0 } else { ASK_EVERY.1 }
    }

    /// How many copies of a probe to send. Behind a limit on packets, more would only be dropped together.
    pub fn persistence(&self, unanswered: u32) -> usize {
        if self.path.throttle.spacing(self.now).is_some() { 2 } else { persistence(unanswered as usize) }
    }

    /// How many copies of a report or probe to send.
    fn copies(&mut self) -> usize {
        self.path.loss(self.now, self.shared).shards(Aim::Likely, 1)
    }
}

/// How many copies of a hello or a ping to send, when `unanswered` were sent before and the loss may be unknown. Three
/// are answered 95 times in 100 at 20% loss. The next few tries outlast a burst; after that the peer is probably dead.
pub fn persistence(unanswered: usize) -> usize {
    if (1..=4).contains(&unanswered) { 8 } else { 3 }
}

pub struct Session {
    pub id: u32,
    /// Verified by the handshake. Nothing in this session is sent anywhere else.
    pub route: Route,
    pub keys: Keys,
    pub opened_at: Micros,
    pub heard_at: Micros,
    /// The peer may have forgotten this session. Any authentic datagram ends the doubt.
    pub doubted: bool,
    /// Another session with the same process carries new messages. This one only finishes its own, and receives.
    pub retired: bool,
    /// Its link has sent as many datagrams as one key should seal.
    pub is_worn: bool,
    pub offers: Offers,

    next_number: u32,
    outbound: [Outbound; 3],
    transmissions: Transmissions,
    estimator: Estimator,
    /// The throttle lets only pings leave before this.
    free_at: Micros,
    unanswered_since: Micros,
    ask_at: Micros,
    probe_at: Micros,
    probes: u32,
    aftermath_until: Micros,

    inbound: [Inbound; 3],
    reporter: Reporter,
}

impl Session {
    pub fn new(now: Micros, shared: &Shared, id: u32, route: Route, keys: Keys) -> Self {
        Self {
            id,
            route,
            keys,
            opened_at: now,
            heard_at: now,
            doubted: false,
            retired: false,
            is_worn: false,
            offers: Offers::default(),
            next_number: 0,
            outbound: Default::default(),
            transmissions: Transmissions::new(),
            estimator: Estimator::default(),
            free_at: 0,
            unanswered_since: NEVER,
            ask_at: now,
            probe_at: NEVER,
            probes: 0,
            aftermath_until: 0,
            inbound: Class::ALL.map(|_| Inbound::new(&shared.pool)),
            reporter: Reporter::new(now),
        }
    }

    pub fn is_silent(&self, now: Micros) -> bool {
        now.saturating_sub(self.unanswered_since) > SILENT_AFTER
    }

    pub fn is_usable(&self, now: Micros) -> bool {
        !(self.doubted || self.retired || self.is_silent(now) || self.is_stale(now)) && self.next_number < LAST_NUMBER
    }

    fn is_stale(&self, now: Micros) -> bool {
        now > self.heard_at + IDLE_AFTER / 2
    }

    pub fn needs_replacing(&self, now: Micros) -> bool {
        let is_detour = self.route.is_spare() && now > self.opened_at + SPARE_PORT_FOR;
        let is_worn = self.is_worn || self.next_number >= REKEY_AFTER;
        self.doubted || self.retired || self.is_stale(now) || is_worn || is_detour
    }

    pub fn ends_at(&self) -> Micros {
        self.unanswered_since.saturating_add(DEAD_AFTER).min(self.heard_at + IDLE_AFTER)
    }

    /// When a session that is kept warm should next call `ping`.
    pub fn ping_at(&self) -> Micros {
        if self.probe_at == NEVER { on_tick(self.ask_at).min(self.offers.tell_at()) } else { NEVER }
    }

    /// Brings the next ping forward.
    pub fn ask_soon(&mut self, now: Micros) {
        self.offers.answered_at.store(0, Relaxed);
        self.ask_at = self.ask_at.min(now);
    }

    /// Puts the next ping off if the link has had an answer since the last call, and returns when that was.
    pub fn heed_link(&mut self) -> Option<Micros> {
        let answered_at = Some(self.offers.answered_at.swap(0, Relaxed)).filter(|at| *at > 0)?;
        self.heard_at = self.heard_at.max(answered_at);
        self.ask_at = self.ask_at.max(answered_at - answered_at % HEED_GRID + ASK_EVERY.0);
        Some(answered_at)
    }

    pub fn offer_link(&mut self, now: Micros, is_offered: bool) {
        self.offers.set_own(now, is_offered, self.next_number);
    }

    pub fn next_sequence(&self, class: Class) -> u32 {
        self.outbound[class as usize].next_sequence()
    }

    pub fn has_room(&self, class: Class, window: usize) -> bool {
        self.outbound[class as usize].has_room(window)
    }

    pub fn is_crowded(&self, priority: bool) -> bool {
        self.transmissions.blocks() >= if priority { MAX_WAITING_BLOCKS.0 } else { MAX_WAITING_BLOCKS.1 }
    }

    pub fn advanced_at(&self, class: Class) -> Micros {
        self.outbound[class as usize].advanced_at
    }

    pub fn is_late(&self, class: Class, time: Micros) -> bool {
        self.outbound[class as usize].is_late(time)
    }

    pub fn is_arriving(&self, now: Micros) -> bool {
        self.inbound[Class::Bulk as usize].is_arriving(now)
    }

    pub fn long_shard_at(&self) -> Micros {
        self.inbound[Class::Bulk as usize].long_shard_at
    }

    /// Whether the budget holds up a block of this class.
    pub fn is_waiting(&self, class: Class) -> bool {
        self.transmissions.is_waiting(class)
    }

    fn departure(&self, now: Micros) -> Departure {
        Departure { at: now, number: self.next_number }
    }

    /// Takes a new block, which leaves with the next send. Returns the bytes that it will take.
    pub fn add_block(&mut self, step: &mut Step, block: Block) -> usize {
        let (class, shape) = (block.message.class, block.message.shape);
        if block.at + 1 == shape.blocks() {
            step.shared.counters.messages_sent.add(1);
            step.shared.counters.payload_bytes_sent.add(shape.message_bytes);
        }
        let plan = step.path.plan(step.now, step.shared, class, shape, block.data_shards());
        let plan = if class == Class::Bulk { step.path.fit_bulk(plan) } else { plan };
        let departure = self.departure(step.now);
        let burst = self.outbound[class as usize].push(block, plan.shards, departure);
        self.transmissions.add(step.now, burst, plan);
        plan.shards * shape.datagram_bytes()
    }

    /// Sends if there are new blocks, or if shards or a report are due.
    pub fn send_if_due(&mut self, step: &mut Step) {
        let now = step.now;
        if now < self.free_at {
            return;
        }
        if now >= self.reporter.deadline() {
            let copies = if self.reporter.is_awaited(now) || !step.path.priority { step.copies() } else { 1 };
            self.send(step, false, copies);
        } else if self.transmissions.is_due(now) {
            self.send(step, now >= self.ask_at, 0);
        }
    }

    /// Sends the shards that may leave, and a report in at least `report_copies` of the datagrams.
    fn send(&mut self, step: &mut Step, ask: bool, mut report_copies: usize) {
        let (now, shared) = (step.now, step.shared);
        let room = shared.config.datagram_bytes - DATAGRAM_OVERHEAD_BYTES;
        let is_check = ask && self.probes > 0 || report_copies > 0 && self.reporter.is_asked;
        let mut packer = std::mem::take(&mut step.out.packer);
        let most_shards = step.path.throttle.burst(now).unwrap_or(usize::MAX);
        let packed = self.transmissions.pack(now, &shared.pacer, most_shards, room, &mut packer);
        if report_copies > 0 {
            report_copies = report_copies.max(OPENING_DATAGRAMS.saturating_sub(self.next_number as usize));
        } else if !packer.is_empty() && self.reporter.may_ride(now) {
            report_copies = 1;
        }
        if report_copies > 0 {
            let progress = Class::REPAIRED.map(|class| self.inbound[class as usize].progress());
            let report = self.reporter.take(now, progress).encode();
            let mut first_place = 0;
            for _ in 0..report_copies {
                let place = packer.find(first_place, report.len(), room);
                packer.frames(place).extend_from_slice(&report);
                first_place = place + 1;
            }
        }
        if !packer.is_empty() {
            for &(class, sequence) in &packed.blocks {
                self.on_block_sent(step, class, sequence, packer.len() as u32);
            }
            if ask {
                self.ask_at = now + step.ask_every();
                self.expect_report(now, step.path.timeout(Class::Urgent));
            }
            let (first, offers_link, mut line_bytes) = (self.next_number, self.offers.own, 0);
            let mut riders = step.path.offload.begin_send(now, is_check);
            packer.drain(|frames, padding| {
                let follows = line_bytes > 0;
                line_bytes += frames.len() + padding + DATAGRAM_OVERHEAD_BYTES + UDP_IP_HEADER_BYTES;
                self.seal(step.out, &mut riders, |body| {
                    Body::encode_header(body, [ask, follows, offers_link], Stamp::at(now));
                    body.extend_from_slice(frames);
                    body.resize(body.len() + padding, 0);
                });
            });
            let datagrams = (self.next_number - first) as usize;
            self.estimator.on_send(now, first, datagrams, line_bytes, riders);
            self.free_at = step.path.throttle.pay_for_blocks(now, datagrams);
            shared.pacer.lock().settle(now, line_bytes, packed.granted_bytes, step.path.priority);
            shared.counters.redundant_bytes.add(packed.redundant_bytes);
            step.out.exempt_from_ration(packed.long_gossip_bytes);
        }
        step.out.packer = packer;
    }

    fn on_block_sent(&mut self, step: &Step, class: Class, sequence: u32, datagrams: u32) {
        let departure = self.departure(step.now);
        self.outbound[class as usize].on_sent(sequence, departure, datagrams);
        // While `Urgent` blocks keep leaving, each calls for a report as well as a probe would.
        if class == Class::Urgent && self.probes == 0 {
            self.probe_at = NEVER;
        }
        self.expect_report(step.now, step.path.timeout(class));
    }

    fn expect_report(&mut self, now: Micros, within: Micros) {
        self.unanswered_since = self.unanswered_since.min(now);
        if self.probes == 0 {
            self.probe_at = self.probe_at.min(on_tick(now + within));
        }
    }

    fn seal(&mut self, out: &mut Output, riders: &mut Riders, write_body: impl FnOnce(&mut Vec<u8>)) {
        let number = self.next_number;
        if number >= LAST_NUMBER {
            return;
        }
        self.next_number += 1;
        riders.add(out, self.route, number, |wire| {
            self.keys.cipher.seal(Kind::Sealed, self.id, number, wire, write_body)
        });
    }

    /// Asks the peer for a report.
    pub fn ping(&mut self, step: &mut Step) {
        let copies = step.copies().max(step.persistence(self.probes));
        self.send(step, true, copies);
    }

    /// Takes one datagram, and returns whether it was authentic and new. Call `after_receiving` after a batch.
    pub fn receive(&mut self, step: &mut Step, datagram: &mut [u8], waited: Micros) -> bool {
        let Some(number) = number_of(datagram).filter(|number| self.reporter.is_new(*number)) else { return false };
        let line_bytes = datagram.len() + UDP_IP_HEADER_BYTES;
        let Some(body) = self.keys.cipher.open(Kind::Sealed, datagram).and_then(Body::decode) else { return false };
        let now = step.now;
        let waited = self.reporter.on_datagram(now, waited, number, &body, line_bytes, step.path.priority);
        step.out.is_amid_send |= body.follows && (self.heard_at + 1..self.heard_at + 4 * GATHER).contains(&now);
        (self.heard_at, self.doubted, self.unanswered_since) = (now, false, NEVER);
        self.offers.hear(number, body.offers_link);
        if body.ask {
            self.reporter.on_ask(now);
        }
        for shard in &body.shards {
            self.on_shard(step, shard);
        }
        if !body.plain.is_empty() {
            step.out.plain.reserve_exact(step.out.batch_bytes.saturating_sub(step.out.plain.len()));
            step.out.plain.extend_from_slice(body.plain);
        }
        if let Some(report) = &body.report {
            self.on_report(step, report, waited);
        }
        true
    }

    fn on_shard(&mut self, step: &mut Step, shard: &Shard) {
        let (now, class) = (step.now, shard.header.class as usize);
        self.reporter.on_shard(now, shard);
        let reserved = step.path.priority || step.shared.feeders.read().contains(&self.keys.peer);
        if let Some(message) = self.inbound[class].accept(now, shard, reserved) {
            step.shared.counters.messages_received.add(1);
            step.shared.counters.payload_bytes_received.add(message.len());
            step.out.delivered.push((self.keys.peer, message));
        }
    }

    pub fn after_receiving(&mut self, step: &mut Step) {
        self.deliver_plain(step);
        self.reporter.set_holes(step.now, self.inbound[..2].iter().any(Inbound::has_holes));
        self.send_if_due(step);
    }

    fn on_report(&mut self, step: &mut Step, report: &Report, waited: Micros) {
        if report.seen > self.next_number {
            return;
        }
        let now = step.now;
        let newest = self.estimator.on_report(step, self.keys.peer, report, waited);
        self.offers.on_report(report.seen);
        // A block is lost once it is late, or one that left well after it has arrived.
        let overtaken_at = newest.zip(step.path.reordering()).map_or(0, |(newest, by)| newest.at.saturating_sub(by));
        let overdue =
            Departure { at: now.saturating_sub(step.path.loss_delay()).max(overtaken_at), number: report.seen };
        let mut probe_at = NEVER;
        if self.probes >= OUTAGE_PROBES {
            self.aftermath_until = now + AFTERMATH;
        }
        (self.probes, self.ask_at) = (0, now + step.ask_every());
        for class in Class::REPAIRED {
            let (mut lost, lane) = (Vec::new(), class as usize);
            let (progress, is_stream) = (&report.progress[lane], class == Class::Bulk && !step.path.priority);
            let acknowledged = self.outbound[lane].on_progress(now, progress, overdue, is_stream, &mut lost);
            step.shared.counters.blocks_abandoned.add(self.outbound[lane].abandon(now, false));
            lost.retain(|(sequence, _)| !self.transmissions.is_unfinished(class, *sequence));
            step.path.on_report(now, class, acknowledged, self.outbound[lane].bytes(), !lost.is_empty());
            if class == Class::Bulk && now >= self.aftermath_until {
                let needed = self.outbound[lane].needed_bytes(&lost);
                step.path.on_bulk_losses(now, step.shared, acknowledged, needed, self.outbound[lane].bytes());
            }
            self.outbound[lane].keep_within(step.path.window(class), &mut lost);
            lost.into_iter().for_each(|hole| self.repair(step, lane, hole));
            // While the budget holds blocks up, their own sends call for reports, and probes would only take from them.
            if let Some(since) = self.outbound[lane].waiting_since().filter(|_| !self.transmissions.is_waiting(class)) {
                probe_at = probe_at.min(on_tick((since + step.path.timeout(class)).max(now + HOLE_DELAY)));
            }
        }
        self.probe_at = probe_at;
        self.drop_settled_transmissions();
    }

    fn drop_settled_transmissions(&mut self) {
        let outbound = &mut self.outbound;
        self.transmissions
            .retain(|class, sequence| !class.is_repaired() || outbound[class as usize].awaits_report(sequence));
    }

    fn repair(&mut self, step: &mut Step, lane: usize, hole: (u32, u8)) {
        let departure = self.departure(step.now);
        let repair = self.outbound[lane].repair(hole, departure, |block, needed| {
            let (class, shape) = (block.message.class, block.message.shape);
            let allowed = step.path.may_send(step.now, step.shared, needed * shape.datagram_bytes() > SMALL_BYTES);
            let plan = allowed.then(|| step.path.plan(step.now, step.shared, Class::Urgent, shape, needed))?;
            Some(if class == Class::Bulk { step.path.fit_bulk(Plan::at_once(needed, plan.shards)) } else { plan })
        });
        if let Some((burst, plan)) = repair {
            step.shared.counters.repairs.add(1);
            self.transmissions.replace(step.now, burst, plan);
        }
    }

    /// Asks for an overdue report. Only the report triggers repair, so a slow peer is never sent everything twice.
    fn probe(&mut self, step: &mut Step) {
        let (now, silent) = (step.now, self.is_silent(step.now));
        for outbound in &mut self.outbound {
            step.shared.counters.blocks_abandoned.add(outbound.abandon(now, silent));
        }
        self.drop_settled_transmissions();
        step.shared.counters.probes.add(1);
        self.probes += 1;
        if let Some(burst) = self.outbound[Class::Urgent as usize].tail() {
            self.transmissions.replace(now, burst, Plan::at_once(1, persistence(self.probes as usize)));
        }
        self.ping(step);
        // A peer without priority is often late because it is overloaded, and each probe wakes it.
        let doublings = if step.path.priority { self.probes / 2 } else { self.probes };
        self.probe_at = on_tick(now + ((step.path.loss_delay() + 5 * MS) << doublings.min(8)).min(MAX_PROBE_INTERVAL));
    }

    pub fn on_timer(&mut self, step: &mut Step) {
        if step.now >= self.probe_at {
            self.probe(step);
        }
        self.send_if_due(step);
        self.inbound.iter_mut().for_each(|inbound| inbound.sweep(step.now));
    }

    pub fn deadline(&self) -> Micros {
        let lazy = self.inbound.iter().map(Inbound::deadline).fold(self.ends_at(), Micros::min);
        let send_at = self.reporter.deadline().min(self.transmissions.deadline()).max(self.free_at);
        on_tick(lazy).min(self.probe_at).min(send_at)
    }
}
