//! Whether this gateway is too weak to lead, by what it knows of itself.
//!
//! Every user waits for the leader, so the weakest one sets the slowest waits. A gateway whose machine stutters or whose
//! line is thin therefore declines its turns until it has recovered. Only its own word passes it over. Neither measure is
//! one that users can drive: both leave out what load does to a sound machine.

use super::probe::{Outlook, Probe};
use crate::{Event, Moment, Span, context::Context};

/// A timer that is later than this, beyond the wait for one turn of work, was held up by the machine.
const LEAST_STALL: Span = Span::from_ms(2);
/// A longer stall counts as this, so that a single one is soon forgotten.
const MOST_STALL: Span = Span::from_ms(8);
/// Turns of work that begin further apart than this are taken to have had a rest between them. A driver cannot time
/// them instead, since in virtual time a turn's cost passes only after it.
const LONGEST_TURN: Span = Span::from_ms(4);
/// The lateness is an average over about this many timers, which is half a second or more.
const TIMERS: u64 = 16;
/// A gateway stutters from this lateness on, if that is four times the median gateway's. It has recovered at a quarter of it.
const STUTTER: Span = Span::from_micros(1_200);
/// A leader sends about this many bytes for each byte of the log.
const LEADER_BYTES_PER_BYTE: u64 = 3;
/// A line of 160 Mbit/s is never thin, whatever users send. A full line can measure a fifth below its rate, so one of 200 is safe.
const AMPLE_BYTES_PER_S: u64 = 20_000_000;

#[derive(Default)]
pub(super) struct Strain {
    pub probe: Probe,
    /// The probe has found the line thin since the transport met its limit.
    is_limit_confirmed: bool,
    lateness: Span,
    worked_at: Moment,
    /// The shortest time from one turn of work to the next since the last timer, if it has been busy.
    shortest_turn: Option<Span>,
    reason: Option<&'static str>,
}

impl Strain {
    /// A turn of work begins.
    pub fn work(&mut self, now: Moment) {
        let turn = now.since(std::mem::replace(&mut self.worked_at, now));
        if (Span::INSTANT..=self.shortest_turn.unwrap_or(LONGEST_TURN)).contains(&turn) {
            self.shortest_turn = Some(turn);
        }
    }

    /// A timer fired so much after its time, while this gateway was not leading. A busy gateway's timer waits for the turn
    /// that is under way, and the shortest turn is the one least likely to hold a stall.
    pub fn timer_fired(&mut self, late: Span) {
        let late = late.saturating_sub(self.shortest_turn.take().unwrap_or(Span::ZERO));
        let stall = if late < LEAST_STALL { Span::ZERO } else { late.min(MOST_STALL) };
        self.lateness = (self.lateness * (TIMERS - 1) + stall) / TIMERS;
    }

    pub fn lateness(&self) -> Span {
        self.lateness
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
    pub fn judge(&mut self, ctx: &mut Context, usual_lateness: Span, log_bytes_per_s: u64) {
        let declines = self.reason.is_some();
        let stutters = self.lateness > if declines { STUTTER / 4 } else { STUTTER }
            && self.lateness > usual_lateness * if declines { 2 } else { 4 };
        let needed = log_bytes_per_s * (LEADER_BYTES_PER_BYTE + u64::from(declines));
        // A line that is spared from its first cut on may never run full again, so the transport never gets sure of it.
        let limit = ctx.line.limit_bytes_per_s;
        self.is_limit_confirmed = limit.is_some() && (self.is_limit_confirmed || self.probe.finds_line_thin());
        let rate = ctx.line.bytes_per_s.or(limit.filter(|_| self.is_limit_confirmed));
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
