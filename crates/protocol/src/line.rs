//! What a gateway's own line allows. Nothing here follows a delay, so noise cannot narrow it.

use crate::{Moment, Span};

/// What is assumed of a line that was neither stated nor has run full.
const ASSUMED_BYTES_PER_S: u64 = 125_000_000;
/// Copies may run ahead of their share of the line by this much.
const BURST: Span = Span::from_ms(10);

#[derive(Default)]
pub(crate) struct Line {
    /// See [`crate::Input::Line`].
    pub bytes_per_s: Option<u64>,
    /// When the copies sent so far will be within their share.
    paid_at: Moment,
    /// No piece is copied until then.
    uncopied_until: Moment,
}

impl Line {
    /// The bytes that it carries in `span`. A line that has shown no limit sets none.
    pub fn bytes_in(&self, span: Span) -> usize {
        self.bytes_per_s.map_or(usize::MAX, |rate| (rate.saturating_mul(span.micros()) / 1_000_000) as usize)
    }

    /// Whether `bytes` of copies for the witnesses may leave now. If so, they count as sent.
    ///
    /// Copies save a leg at ten times the bytes, so they get only a share of the line, and the rest stays free for the
    /// ways that need no copies.
    pub fn affords_copies(&mut self, now: Moment, bytes: usize) -> bool {
        let paid_at = self.paid_at.max(now) + self.time_to_pay(bytes);
        let is_affordable = paid_at <= now + BURST;
        if is_affordable {
            self.paid_at = paid_at;
        }
        is_affordable
    }

    /// Counts bytes that must be sent anyway, so that copies do not come on top of them.
    pub fn spend(&mut self, now: Moment, bytes: usize) {
        self.paid_at = (self.paid_at.max(now) + self.time_to_pay(bytes)).min(now + 4 * BURST);
    }

    fn time_to_pay(&self, bytes: usize) -> Span {
        let share = if self.bytes_per_s.is_some() { crate::knob!("SHARE", 0.33) } else { crate::knob!("ASH", 0.6) };
        let rate = (self.bytes_per_s.unwrap_or(ASSUMED_BYTES_PER_S) as f64 * share) as u64;
        Span::from_micros(bytes as u64 * 1_000_000 / rate.max(1))
    }

    /// The same for a gateway's piece. The leader carries all of a gateway's share of a fragment if one piece of it was
    /// not copied, so after a refusal the next pieces are not copied either.
    pub fn affords_piece_copies(&mut self, now: Moment, bytes: usize) -> bool {
        if now >= self.uncopied_until && !self.affords_copies(now, bytes) {
            self.uncopied_until = now + Span::from_ms(crate::knob!("REST", 100) as u64);
        }
        now >= self.uncopied_until
    }
}
