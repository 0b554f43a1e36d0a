//! What a gateway's own line allows. It follows from the line's rate alone, so no delay can narrow it.
//!
//! A copy for each witness saves a leg, at ten times the bytes. So copies get only a share of the line, and past it the
//! bytes take the ways that need none: a gateway sends to the leader alone, and the leader uses a [coded broadcast](super::route::coded).

use tidewater_rules::Position;

use tidewater_time::{Moment, Span};

/// What copies may take of a line that was neither stated nor has run full, which is 600 Mbit/s.
const ASSUMED_COPY_BYTES_PER_S: u64 = 75_000_000;
/// They may take one of this many parts of any other.
const COPY_PARTS: u64 = 3;
/// Copies may run ahead of their share by this much.
const BURST: Span = Span::from_ms(10);
/// Where no limit is known, those of short messages may run ahead by what the log brings in this time. Else a short stall would leave the
/// leader to inline and code, just when it is behind.
const BURST_OF_LOG: Span = Span::from_ms(400);
/// More than a few of the relay's bundles.
const MAX_UNRELAYED_BYTES: usize = 1_500 << 10;
/// Below 100 Mbit/s, ten copies leave too far apart for the compact fragment that waits for them.
const NARROW_BYTES_PER_S: u64 = 12_500_000;
/// A line with so many times the log's rate has room for a leader's copies.
const ROOMY_LINE: u64 = 12;
/// The leader inlines all of a gateway's share of a fragment if one batch of it was not copied. So copying pauses for
/// many fragments at a time.
const PAUSE: Span = Span::from_ms(100);
/// A transaction crosses so many lines in turn: to the leader, twice over in a coded broadcast, and on to the other witnesses.
const CROSSINGS: u64 = 4;
/// A line may be narrow and not have shown it. So a message is given time for what it has beyond this size, as at 10 Mbit/s.
const LARGE_BYTES: usize = 64 << 10;
const MODEST_BYTES_PER_S: u64 = 1_250_000;
/// A large transaction is remembered for this long, if it has over half that size.
const LARGE_MEMORY: Span = Span::from_ms(60_000);
/// No timer waits longer than this for a narrow line.
const MAX_SLACK: Span = Span::from_ms(1_000);
/// On a line in doubt, what is repeated goes so many times more seldom.
const CALMER: u64 = 4;

/// What copies may take of a line of this rate.
pub(crate) fn share_of_copies(line_bytes_per_s: u64) -> u64 {
    line_bytes_per_s / COPY_PARTS
}

#[derive(Default)]
pub struct Uplink {
    /// See [`crate::NetEstimate`].
    pub bytes_per_s: Option<u64>,
    pub limit_bytes_per_s: Option<u64>,
    pub unrelayed_bytes: usize,
    pub is_unheard: bool,
    /// See [`crate::NetEstimate`].
    pub round_trip: Span,
    /// How many gateways share a leader.
    pub gateways: usize,
    /// The rate of the log, which every line has carried.
    pub log_bytes_per_s: u64,
    /// Takeover has followed takeover. The line may be too slow though it has not shown that, or the processors may be.
    pub is_in_doubt: bool,
    /// The last fragment that it has coded, and until when that may be on its way.
    pub coded: (Position, Moment),
    /// The size of the largest transaction that it has met lately, and when.
    largest: (usize, Moment),
    /// When the copies sent so far will be within their share.
    paid_at: Moment,
    /// No batch is copied until then.
    paused_until: Moment,
}

impl Uplink {
    /// The bytes that it carries in `span`. A line that has shown no limit sets none.
    pub fn bytes_in(&self, span: Span) -> usize {
        self.limit_bytes_per_s.map_or(usize::MAX, |rate| (rate.saturating_mul(span.micros()) / 1_000_000) as usize)
    }

    /// The limit loosens because the line is not full, and a narrow one is not full because it sends no copies. So the rate
    /// counts for as long as it is known.
    fn narrow_bytes_per_s(&self) -> Option<u64> {
        self.bytes_per_s.into_iter().chain(self.limit_bytes_per_s).min().filter(|rate| *rate < NARROW_BYTES_PER_S)
    }

    pub fn is_narrow(&self) -> bool {
        self.is_in_doubt || self.narrow_bytes_per_s().is_some()
    }

    /// Whether it has met a limit that leaves a leader no room for its copies.
    pub fn is_tight(&self) -> bool {
        self.limit_bytes_per_s.is_some_and(|rate| rate < ROOMY_LINE * self.log_bytes_per_s)
    }

    /// How long a line that is known to be narrow needs for `bytes`. Any other needs no time worth waiting for.
    pub fn time_for(&self, bytes: usize) -> Span {
        self.narrow_bytes_per_s().map_or(Span::ZERO, |rate| Span::from_micros(bytes as u64 * 1_000_000 / rate.max(1)))
    }

    /// It has met transactions of these `sizes`, which come to `bytes` at most.
    pub fn meet(&mut self, now: Moment, bytes: usize, sizes: impl Iterator<Item = usize>) {
        let is_large = |bytes: &usize| *bytes > LARGE_BYTES / 2;
        let new = if is_large(&bytes) { sizes.filter(is_large).max().unwrap_or(0) } else { 0 };
        if new >= self.largest.0 || now.since(self.largest.1) > LARGE_MEMORY {
            self.largest = (new, now);
        }
    }

    /// How long the largest transaction of late takes to cross it.
    pub fn crossing(&self) -> Span {
        self.time_for(self.largest.0).min(MAX_SLACK / CROSSINGS)
    }

    /// How much longer that transaction takes to be saved on such lines. Short messages overtake it, so it seems lost
    /// meanwhile, and to send it again would only hold it up.
    pub fn slack(&self) -> Span {
        CROSSINGS * self.crossing()
    }

    /// The same for a message of `bytes`, which gets some on a line of any rate if it is large.
    pub fn slack_for(&self, bytes: usize) -> Span {
        let unproven_bytes = 2 * CROSSINGS * bytes.saturating_sub(LARGE_BYTES) as u64;
        Span::from_micros(unproven_bytes * 1_000_000 / MODEST_BYTES_PER_S).clamp(self.slack(), MAX_SLACK)
    }

    /// The time between repeats. At their `usual` pace they would fill a line in doubt, or a starved gateway's processors.
    pub fn pace(&self, usual: Span) -> Span {
        if self.is_in_doubt { CALMER * usual } else { usual }
    }

    /// Whether the relay waits for room on the line. Copies would pass it, though the next leader needs the log.
    /// Their share of a known line leaves it that room.
    fn holds_relay_up(&self) -> bool {
        self.unrelayed_bytes > MAX_UNRELAYED_BYTES && self.limit_bytes_per_s.is_none()
    }

    /// Whether `bytes` of copies may leave now. If so, they count as sent.
    pub fn affords_copies(&mut self, now: Moment, bytes: usize) -> bool {
        let is_affordable =
            !self.is_in_doubt && !self.holds_relay_up() && self.paid_after(now, bytes) <= now + self.burst(bytes);
        if is_affordable {
            self.spend(now, bytes);
        }
        is_affordable
    }

    /// The same for the copies of a gateway's batch.
    pub fn affords_batch_copies(&mut self, now: Moment, bytes: usize) -> bool {
        if now >= self.paused_until && (self.is_narrow() || !self.affords_copies(now, bytes)) {
            self.paused_until = now + PAUSE;
        }
        now >= self.paused_until
    }

    /// Counts bytes that leave anyway against the copies' share. The debt is bounded, so copying soon resumes.
    pub fn spend(&mut self, now: Moment, bytes: usize) {
        self.paid_at = self.paid_after(now, bytes).min(now + self.burst(0) + 3 * BURST);
    }

    fn burst(&self, bytes: usize) -> Span {
        let proven = BURST_OF_LOG * self.log_bytes_per_s / ASSUMED_COPY_BYTES_PER_S;
        let is_large = Span::from_ms(1_000) * bytes as u64 / ASSUMED_COPY_BYTES_PER_S > BURST;
        if is_large || self.limit_bytes_per_s.is_some() { BURST } else { BURST.max(proven) }
    }

    fn paid_after(&self, now: Moment, bytes: usize) -> Moment {
        let rate = self.limit_bytes_per_s.map_or(ASSUMED_COPY_BYTES_PER_S, share_of_copies);
        self.paid_at.max(now) + Span::from_micros(bytes as u64 * 1_000_000 / rate.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a second's 1,000 batches, with copies of 100 KB each, are copied.
    fn copied(limit_bytes_per_s: Option<u64>) -> usize {
        let mut uplink = Uplink { limit_bytes_per_s, ..Uplink::default() };
        (0..1_000).filter(|ms| uplink.affords_batch_copies(Moment::from_ms(*ms), 100_000)).count()
    }

    #[test]
    fn copies_keep_within_their_share_of_the_line() {
        assert_eq!(copied(Some(400_000_000)), 1_000);
        assert!((100..=750).contains(&copied(None)), "{}", copied(None));
        assert!((1..=100).contains(&copied(Some(30_000_000))));
        assert_eq!(copied(Some(NARROW_BYTES_PER_S - 1)), 0);
    }

    #[test]
    fn a_stall_s_backlog_is_copied_on_a_line_that_carries_a_fast_log() {
        let affords = |(log_bytes_per_s, limit_bytes_per_s)| {
            let mut uplink = Uplink { log_bytes_per_s, limit_bytes_per_s, ..Uplink::default() };
            (0..6).all(|_| uplink.affords_batch_copies(Moment::from_ms(1), 330_000))
        };
        assert_eq!(
            [(8_000_000, None), (500_000, None), (8_000_000, Some(125_000_000))].map(affords),
            [true, false, false]
        );
    }

    #[test]
    fn a_narrow_line_sends_no_copies_however_far_its_limit_has_loosened() {
        let mut uplink =
            Uplink { bytes_per_s: Some(2_500_000), limit_bytes_per_s: Some(400_000_000), ..Uplink::default() };
        assert!(!uplink.affords_batch_copies(Moment::from_ms(1), 1_000));
    }
}
