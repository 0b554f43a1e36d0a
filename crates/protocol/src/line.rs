//! What a gateway's own line allows. It follows from the line's rate alone, so no delay can narrow it.
//!
//! A copy for each witness saves a leg, at ten times the bytes. So copies get only a share of the line, and past it the
//! bytes take the ways that need none: a gateway sends to the leader alone, and the leader [deals](crate::dealing).

use crate::{Moment, Span};

/// What copies may take of a line that was neither stated nor has run full, which is 600 Mbit/s.
const ASSUMED_COPY_BYTES_PER_S: u64 = 75_000_000;
/// They may take one of this many parts of any other.
const COPY_PARTS: u64 = 3;
/// Copies may run ahead of their share by this much.
const BURST: Span = Span::from_ms(10);
/// Below 100 Mbit/s, ten copies leave too far apart for the outline that waits for them.
const NARROW_BYTES_PER_S: u64 = 12_500_000;
/// The leader carries all of a gateway's share of a fragment if one piece of it was not copied. So copying pauses for
/// many fragments at a time.
const PAUSE: Span = Span::from_ms(100);

#[derive(Default)]
pub(crate) struct Line {
    /// See [`crate::Input::Line`].
    pub bytes_per_s: Option<u64>,
    pub limit_bytes_per_s: Option<u64>,
    /// See [`crate::Input::Unrelayed`].
    pub unrelayed_bytes: usize,
    /// Takeover has followed takeover. The line may be too slow though it has not shown that, or the processors may be.
    pub is_in_doubt: bool,
    /// When the copies sent so far will be within their share.
    paid_at: Moment,
    /// No piece is copied until then.
    paused_until: Moment,
}

impl Line {
    /// The bytes that it carries in `span`. A line that has shown no limit sets none.
    pub fn bytes_in(&self, span: Span) -> usize {
        self.limit_bytes_per_s.map_or(usize::MAX, |rate| (rate.saturating_mul(span.micros()) / 1_000_000) as usize)
    }

    /// The limit loosens because the line is not full, and a narrow one is not full because it sends no copies. So the rate
    /// counts for as long as it is known.
    pub fn is_narrow(&self) -> bool {
        self.is_in_doubt
            || self.bytes_per_s.into_iter().chain(self.limit_bytes_per_s).any(|rate| rate < NARROW_BYTES_PER_S)
    }

    /// Whether `bytes` of copies may leave now. If so, they count as sent.
    pub fn affords_copies(&mut self, now: Moment, bytes: usize) -> bool {
        let is_affordable = !self.is_in_doubt && self.paid_after(now, bytes) <= now + BURST;
        if is_affordable {
            self.spend(now, bytes);
        }
        is_affordable
    }

    /// The same for the copies of a gateway's piece.
    pub fn affords_piece_copies(&mut self, now: Moment, bytes: usize) -> bool {
        if now >= self.paused_until && (self.is_narrow() || !self.affords_copies(now, bytes)) {
            self.paused_until = now + PAUSE;
        }
        now >= self.paused_until
    }

    /// Counts bytes that leave anyway against the copies' share. The debt is bounded, so copying soon resumes.
    pub fn spend(&mut self, now: Moment, bytes: usize) {
        self.paid_at = self.paid_after(now, bytes).min(now + 4 * BURST);
    }

    fn paid_after(&self, now: Moment, bytes: usize) -> Moment {
        let rate = self.limit_bytes_per_s.map_or(ASSUMED_COPY_BYTES_PER_S, |rate| rate / COPY_PARTS);
        self.paid_at.max(now) + Span::from_micros(bytes as u64 * 1_000_000 / rate.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a second's 1,000 pieces, with copies of 100 KB each, are copied.
    fn copied(limit_bytes_per_s: Option<u64>) -> usize {
        let mut line = Line { limit_bytes_per_s, ..Line::default() };
        (0..1_000).filter(|ms| line.affords_piece_copies(Moment::from_ms(*ms), 100_000)).count()
    }

    #[test]
    fn copies_keep_within_their_share_of_the_line() {
        assert_eq!(copied(Some(400_000_000)), 1_000);
        assert!((100..=750).contains(&copied(None)), "{}", copied(None));
        assert!((1..=100).contains(&copied(Some(30_000_000))));
        assert_eq!(copied(Some(NARROW_BYTES_PER_S - 1)), 0);
    }

    #[test]
    fn a_narrow_line_sends_no_copies_however_far_its_limit_has_loosened() {
        let mut line = Line { bytes_per_s: Some(2_500_000), limit_bytes_per_s: Some(400_000_000), ..Line::default() };
        assert!(!line.affords_piece_copies(Moment::from_ms(1), 1_000));
    }
}
