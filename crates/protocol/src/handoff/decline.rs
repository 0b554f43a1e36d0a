//! Whether this gateway is too weak to lead, by what it knows of itself.
//!
//! Every user waits for the leader, so the weakest one sets the slowest waits. A gateway whose machine stutters or whose
//! line is thin therefore declines its turns until it has recovered. Only its own word passes it over. Neither measure is
//! one that users can drive: both leave out what load does to a sound machine.

use super::probe::{Outlook, Probe};
use crate::{Event, Moment, Span, context::Context};

/// The lateness is a mean over about this long. Any longer, and a leader that has just begun to stutter would keep its turn.
const MEMORY: Span = Span::from_ms(1_000);
/// The lateness is what stalls take of this much time.
const LATENESS_IN: Span = Span::from_ms(50);
/// A gateway stutters from this lateness on, if that is two and a half times the median gateway's. The slots of such leaders
/// took two to five times as long as others (journal/where-the-wait-goes.md).
const STUTTER: Span = Span::from_micros(2_500);
/// The kernel's count of stolen time is exact, so a smaller lead over the median gateway shows a slow host: this many quarters.
const STOLEN_QUARTERS: u64 = 7;
/// A leader sends about this many bytes for each byte of the log.
const LEADER_BYTES_PER_BYTE: u64 = 3;
/// A line of 160 Mbit/s is never thin, whatever users send. A full line can measure a fifth below its rate, so one of 200 is safe.
const AMPLE_BYTES_PER_S: u64 = 20_000_000;

/// A sum of lost time that fades.
#[derive(Default)]
pub(crate) struct LostTime {
    sum: Span,
    added_at: Moment,
}

impl LostTime {
    pub fn add(&mut self, now: Moment, lost: Span) {
        let since = now.since(std::mem::replace(&mut self.added_at, now));
        self.sum = Span::from_micros(self.sum.micros() * MEMORY / (MEMORY + since)) + lost;
    }

    fn lateness(&self) -> Span {
        self.sum / (MEMORY / LATENESS_IN)
    }
}

#[derive(Default)]
pub(crate) struct SelfCheck {
    pub probe: Probe,
    /// The probe has found the line thin since the transport met its limit.
    is_limit_confirmed: bool,
    /// See [`crate::Input::Stalled`] and [`crate::Input::Stolen`]. The first also shows what a kernel does not count.
    pub stalled: LostTime,
    pub stolen: LostTime,
    reason: Option<&'static str>,
}

impl SelfCheck {
    pub fn lateness(&self) -> Span {
        self.stalled.lateness().max(self.stolen.lateness())
    }

    /// Why it declines to lead, if it does.
    pub fn reason(&self) -> Option<&'static str> {
        self.reason
    }

    /// Tries its line if its turn is near.
    pub fn try_line(&mut self, ctx: &mut Context, outlook: &Outlook, log_bytes_per_s: u64) {
        self.probe.poll(ctx, outlook, (log_bytes_per_s * LEADER_BYTES_PER_BYTE).min(AMPLE_BYTES_PER_S));
    }

    /// `usual_lateness` is the median gateway's. It takes more to begin declining than to go on, so that it does not waver.
    /// It takes most if it `is_leading`, since an early handoff costs users too.
    pub fn judge(&mut self, ctx: &mut Context, usual_lateness: Span, log_bytes_per_s: u64, is_leading: bool) {
        let declines = self.reason.is_some();
        let exceeds = |lost: &LostTime, bound: Span| lost.lateness() > if declines { bound * 2 / 3 } else { bound };
        let bound = STUTTER.max(usual_lateness * 5 / 2);
        let stolen_bound = if is_leading { bound + STUTTER } else { STUTTER.max(usual_lateness * STOLEN_QUARTERS / 4) };
        let stutters = exceeds(&self.stalled, bound) || exceeds(&self.stolen, stolen_bound);
        let needed = log_bytes_per_s * (LEADER_BYTES_PER_BYTE + u64::from(declines));
        // A line that is spared from its first cut on may never run full again, so the transport never gets sure of it.
        let limit = ctx.saving.uplink.limit_bytes_per_s;
        self.is_limit_confirmed = limit.is_some() && (self.is_limit_confirmed || self.probe.finds_line_thin());
        let rate = ctx.saving.uplink.bytes_per_s.or(limit.filter(|_| self.is_limit_confirmed));
        let is_thin = rate.is_some_and(|rate| rate < needed.min(AMPLE_BYTES_PER_S));
        let is_too_slow = is_thin || self.probe.finds_line_thin();
        let reason =
            if is_too_slow { Some("its line is too slow") } else { stutters.then_some("its machine stutters") };
        if reason != self.reason {
            self.reason = reason;
            ctx.event(reason.map_or(Event::Recovered, |reason| Event::Declining { reason }));
        }
    }
}
