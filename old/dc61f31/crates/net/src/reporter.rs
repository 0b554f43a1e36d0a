//! What a session tells its peer about the datagrams that arrive, and when.
//!
//! A report that leaves alone costs a send and a wake-up, so it waits for as long as the sender can do without it.

use crate::{
    Class, MS, Micros, NEVER,
    arrivals::Arrivals,
    budget::QUEUED,
    inbound::report_delay,
    message::SMALL_BYTES,
    on_tick,
    transit::Transit,
    wire::{Body, Progress, Report, Shard},
};

/// A hole is reported once it has lasted this long.
pub const HOLE_DELAY: Micros = 5 * MS;
/// A report goes out early after this many bytes of `Urgent` or of `Bulk`, to keep the sender's window open.
const REPORT_AFTER_BYTES: [usize; 2] = [1 << 20, 96 << 10];
/// The least time between reports that ride on other datagrams, when there are blocks to report and when not.
const RIDE_EVERY: (Micros, Micros) = (8 * MS, 150 * MS);
/// While small `Urgent` messages keep coming, their sender does not probe, and their report waits up to this long.
const LONGEST_REPORT_DELAY: Micros = 80 * MS;
/// Datagrams from a peer without priority count as queued from this delay on. Less is often this node's own.
const QUEUED_WITHOUT_PRIORITY: Micros = 100 * MS;
/// Asks that come this soon after one that was answered are its copies.
const ASK_COPIES_WITHIN: Micros = 2 * MS;

pub struct Reporter {
    arrivals: Arrivals,
    transit: Transit,
    received_bytes: u32,
    unreported_bytes: [usize; 2],
    heard_at: Micros,
    reported_at: Micros,
    report_at: Micros,
    /// When the small `Urgent` messages since the last report will be reported, unless more come.
    lull_at: Micros,
    holes_at: Micros,
    answer_at: Micros,
    /// The next report answers an ask, or covers a long message.
    is_expected: bool,
}

/// The last tick at which a report on a block of `class` that arrives now is in time.
fn last_tick_for(class: Class, now: Micros) -> Micros {
    on_tick(now + report_delay(class) - 10 * MS)
}

impl Reporter {
    pub fn new(now: Micros) -> Self {
        Self {
            arrivals: Arrivals::new(now),
            transit: Transit::new(),
            received_bytes: 0,
            unreported_bytes: [0; 2],
            heard_at: now,
            reported_at: 0,
            report_at: NEVER,
            lull_at: NEVER,
            holes_at: NEVER,
            answer_at: 0,
            is_expected: false,
        }
    }

    pub fn is_new(&self, number: u32) -> bool {
        self.arrivals.is_new(number)
    }

    /// Takes an authentic datagram for which `is_new` held, from a peer with `priority` or without. Returns how long it
    /// has waited in all.
    ///
    /// What it has `waited` in the socket is no queue in the network. But the socket may have overflowed meanwhile, so
    /// what is missing beside it is not taken for loss either.
    pub fn on_datagram(
        &mut self,
        now: Micros,
        waited: Micros,
        number: u32,
        body: &Body,
        line_bytes: usize,
        priority: bool,
    ) -> Micros {
        let queued_from = if priority { QUEUED } else { QUEUED_WITHOUT_PRIORITY };
        let queueing = self.transit.record(now.saturating_sub(waited), body.stamp);
        self.arrivals.record(now, number, queueing + waited >= queued_from, body.follows, self.transit.jitter());
        self.received_bytes = self.received_bytes.wrapping_add(line_bytes as u32);
        self.heard_at = now;
        // The sender measures a full line by what arrives, and the relay's plain datagrams are most of that.
        if priority && self.transit.standing >= QUEUED {
            self.report_by(last_tick_for(Class::Urgent, now));
        }
        queueing + waited
    }

    pub fn on_ask(&mut self, now: Micros) {
        if now >= self.answer_at {
            self.report_at = now;
            self.answer_at = now + ASK_COPIES_WITHIN;
            self.is_expected = true;
        }
    }

    pub fn on_shard(&mut self, now: Micros, shard: &Shard) {
        let class = shard.header.class;
        let Some(unreported) = self.unreported_bytes.get_mut(class as usize) else { return };
        let is_small = shard.shape.message_bytes <= SMALL_BYTES;
        self.is_expected |= !is_small;
        *unreported += shard.data.len();
        if *unreported >= REPORT_AFTER_BYTES[class as usize] {
            self.report_by(now);
        } else if is_small && class == Class::Urgent {
            self.lull_at = last_tick_for(class, now);
            self.report_by(on_tick(now + LONGEST_REPORT_DELAY));
        } else {
            self.report_by(last_tick_for(class, now));
        }
    }

    fn report_by(&mut self, time: Micros) {
        self.report_at = self.report_at.min(time);
    }

    /// Notes whether blocks that can be repaired are missing, after a batch of datagrams.
    pub fn set_holes(&mut self, now: Micros, has_holes: bool) {
        self.holes_at = if has_holes { self.holes_at.min(now + HOLE_DELAY) } else { NEVER };
    }

    /// When a report has to leave, alone if need be.
    pub fn deadline(&self) -> Micros {
        self.report_at.min(self.lull_at).min(self.holes_at)
    }

    /// Whether the peer waits for this report. A mere acknowledgement that is lost is made good by the next.
    pub fn is_awaited(&self, now: Micros) -> bool {
        self.is_expected || now >= self.holes_at
    }

    /// Whether a report is worth its room in a send that leaves anyway.
    pub fn may_ride(&self, now: Micros) -> bool {
        let interval = if self.report_at == NEVER { RIDE_EVERY.1 } else { RIDE_EVERY.0 };
        let has_news = self.heard_at > self.reported_at || self.report_at != NEVER;
        has_news && now >= self.reported_at + interval
    }

    pub fn take(&mut self, now: Micros, progress: [Progress; 2]) -> Report {
        self.reported_at = now;
        self.report_at = NEVER;
        self.lull_at = NEVER;
        self.unreported_bytes = [0; 2];
        self.is_expected = false;
        if now >= self.holes_at {
            self.holes_at = NEVER;
        }
        let capped = |micros: Micros| micros.try_into().unwrap_or(u32::MAX);
        Report {
            seen: self.arrivals.seen,
            held: capped(now.saturating_sub(self.arrivals.seen_at)),
            queueing: capped(self.transit.standing),
            bytes: self.received_bytes,
            counts: self.arrivals.counts,
            progress,
        }
    }
}
