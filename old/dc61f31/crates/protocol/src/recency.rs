//! How old the end of a node's log is. A log that comes through a deep queue, or out of a socket after a pause, grows
//! just like a live one, so the times in its headers have to tell.
//!
//! Any wall clock can be wrong, the gateways' too. So a node whose log looks old asks gateways where theirs end, and times
//! the answers by its monotonic clock. Between answers, or with none, the log is late if its headers come later than before.

mod round_trips;

use std::collections::VecDeque;

use tidewater_rules::{Genesis, Header, Position, PublicKey, SLOT_MS};

use self::round_trips::RoundTrips;
use crate::{Delivery, Message, Moment, Span, context::Context, node::BEHIND};

/// An end that is this old is late. The chain's time can step by a slot.
const LATE_MS: u64 = SLOT_MS + 1_000;
/// An end that is no older than this is in no doubt. That leaves time for an answer before it would be late.
const FRESH_MS: u64 = LATE_MS / 2;
/// How long a log that has looked old from the start waits for a first answer. Gateways of 0.4.0 give none.
const FIRST_ANSWER: Span = Span::from_ms(20_000);
/// A log that grows for this long at its slot's last time shows that the slot is running overtime.
const OVERTIME: Span = Span::from_ms(SLOT_MS + 500);
/// The monotonic clock may gain one part in this many on the chain's time.
const DRIFT: u64 = 5_000;
/// Earlier ends of the log are kept at this distance, for longer than a presence counts.
const TRAIL_STEP: Span = Span::from_ms(250);
const TRAIL_LENGTH: usize = 20;

#[derive(Default)]
pub(crate) struct Recency {
    /// The end of the log, and since when it is that.
    end: (Position, Moment),
    /// Earlier ones, oldest first.
    trail: VecDeque<(Position, Moment)>,
    /// The time of the end. Without times in headers, these are the start and the end of its slot.
    earliest_ms: u64,
    time_ms: u64,
    /// How old `time_ms` is by the wall clock.
    wall_age_ms: u64,
    /// Its slot allows no later time.
    is_capped: bool,
    /// Since when the log has grown at that time, without a break.
    time_since: Moment,
    /// How old that time was then.
    first_age_ms: u64,
    /// Since when each new time has come late, without a break.
    late_since: Option<Moment>,
    /// The time that has come most promptly, and when it came.
    promptest: (u64, Moment),
    /// Until then, `promptest` may itself have come late.
    unproved_until: Option<Moment>,
    round_trips: RoundTrips,
}

impl Recency {
    pub fn follow(&mut self, genesis: &Genesis, end: &Header, now: Moment, clock_ms: u64) {
        if end.position() != self.end.0 {
            self.grow(genesis, end, now, clock_ms);
        }
        self.wall_age_ms = clock_ms.saturating_sub(self.time_ms);
        if self.wall_age_ms <= FRESH_MS {
            self.round_trips.forget();
            self.unproved_until = Some(Moment::START);
        } else if let Some(current_at) = self.round_trips.reach(self.end.0, now)
            // An answer may be late by itself, so it stands in only for want of a better measure.
            && (!self.round_trips.was_late || self.unproved_until != Some(Moment::START))
        {
            (self.promptest, self.late_since, self.unproved_until) =
                ((self.earliest_ms, current_at), None, Some(Moment::START));
        }
    }

    fn is_growing(&self, now: Moment) -> bool {
        self.time_ms > 0 && now.since(self.end.1) < BEHIND
    }

    pub fn ask(&mut self, ctx: &mut Context) {
        if self.wall_age_ms > FRESH_MS && self.is_growing(ctx.now) {
            self.unproved_until.get_or_insert(ctx.now + FIRST_ANSWER);
            self.round_trips.ask(ctx, self.end.0.slot);
        }
    }

    /// An answer says how old the log may be, or gateways behind the same queue would keep each other ready.
    pub fn answer(&self, ctx: &mut Context, to: PublicKey, sent_ms: u64, is_leading: bool) {
        let proved_ms = self.round_trips.current_at().map_or(u64::MAX, |at| ctx.since(at).ms());
        let age_ms = if is_leading { 0 } else { self.wall_age_ms.min(proved_ms) };
        if age_ms <= FRESH_MS && self.is_growing(ctx.now) {
            ctx.send_keys(vec![to], Delivery::Gossip, Message::End { sent_ms, end: self.end.0, age_ms: age_ms as u32 });
        }
    }

    pub fn hear(&mut self, now: Moment, sent_ms: u64, end: Position, age_ms: u32) {
        if sent_ms <= now.ms() {
            self.round_trips.hear(now, end, Moment::from_ms(sent_ms.saturating_sub(age_ms.into())));
        }
    }

    fn grow(&mut self, genesis: &Genesis, end: &Header, now: Moment, clock_ms: u64) {
        let (_, grew_at) = std::mem::replace(&mut self.end, (end.position(), now));
        if self.trail.back().is_none_or(|(_, at)| now.since(*at) >= TRAIL_STEP) {
            self.trail.push_back(self.end);
            self.trail.drain(..self.trail.len().saturating_sub(TRAIL_LENGTH));
        }
        let slot_ms = [end.slot, end.slot + 1].map(|slot| genesis.slot_start_ms(slot));
        let [earliest_ms, time_ms] = if end.time_ms == 0 { slot_ms } else { [end.time_ms; 2] };
        let is_unbroken = now.since(grew_at) < BEHIND;
        // It asks only while the log grows, so after a break the wait for a first answer begins again.
        self.unproved_until.take_if(|until| *until > grew_at && !is_unbroken);
        self.is_capped = time_ms >= slot_ms[1];
        if time_ms != self.time_ms {
            self.round_trips.expire(now);
        }
        if time_ms != self.time_ms || !is_unbroken {
            // Without times in headers, so long a slot is the only sign that the gateways' clocks have gone back.
            let has_waited = end.time_ms == 0 && grew_at.since(self.time_since).ms() > LATE_MS + BEHIND.ms();
            (self.earliest_ms, self.time_ms, self.time_since) = (earliest_ms, time_ms, now);
            if earliest_ms >= self.reckoned_ms(now) || (has_waited && is_unbroken && self.late_since.is_none()) {
                self.promptest = (earliest_ms, now);
            }
            let since = self.late_since.filter(|_| is_unbroken).unwrap_or(now);
            self.first_age_ms = self.age_ms(now, clock_ms);
            self.late_since = (self.first_age_ms > LATE_MS).then_some(since);
        } else if !self.is_capped && now.since(self.time_since) >= TRAIL_STEP {
            // The gateways' clocks have gone back, and the time in headers waits for them.
            self.promptest.1 += now.since(grew_at);
        }
    }

    /// The chain's time, if nothing has come more promptly than it could.
    fn reckoned_ms(&self, now: Moment) -> u64 {
        let since_ms = now.since(self.promptest.1).ms();
        self.promptest.0.saturating_add(since_ms - since_ms / DRIFT)
    }

    fn age_ms(&self, now: Moment, clock_ms: u64) -> u64 {
        clock_ms.min(self.reckoned_ms(now)).saturating_sub(self.time_ms)
    }

    /// A slot in overtime has no times to go by, so it is late if those before it were.
    pub fn is_late(&self, now: Moment, clock_ms: u64) -> bool {
        // A queue that is filling stretches slots too, so one that came with a delay has to last longer.
        let needed = OVERTIME + Span::from_ms(self.first_age_ms.min(SLOT_MS));
        let is_overtime = self.is_capped && self.end.1.since(self.time_since) >= needed;
        let was_late = self.late_since.is_some_and(|since| self.time_since.since(since) >= BEHIND);
        let by_headers = self.age_ms(now, clock_ms) > LATE_MS && (was_late || !is_overtime);
        let looks_old = self.time_ms > 0 && clock_ms.saturating_sub(self.time_ms) > LATE_MS;
        looks_old && (by_headers || self.round_trips.show_delay(now) || self.unproved_until > Some(now))
    }

    /// Whether a peer's log, which ended at `held` when it was heard `at`, lacked what this node had long had by then.
    pub fn is_behind(&self, held: Position, at: Moment) -> bool {
        let earlier = self.trail.iter().rfind(|(_, since)| *since + BEHIND <= at);
        earlier.is_some_and(|(position, _)| held < self.end.0.min(*position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A fragment is made every 100 ms for a minute. For each, the delay with which it comes, and whether that is called late.
    fn verdicts(has_times: bool, clock_ahead_ms: u64, delay_ms: fn(u64) -> u64) -> Vec<(u64, bool)> {
        let (genesis, mut recency) = (Genesis::new("rig", 0, Vec::new(), Vec::new()), Recency::default());
        let verdict = |sequence: u32| {
            let made_ms = u64::from(sequence) * 100;
            let (slot, time_ms) = (genesis.slot_at(made_ms), if has_times { made_ms } else { 0 });
            let header = Header { slot, sequence, time_ms, ..Header::genesis(&genesis.chain()) };
            let now = Moment::from_ms(made_ms + delay_ms(made_ms));
            recency.follow(&genesis, &header, now, now.ms() + clock_ahead_ms);
            (delay_ms(made_ms), recency.is_late(now, now.ms() + clock_ahead_ms))
        };
        (1..600).map(verdict).collect()
    }

    #[test]
    fn a_log_is_late_while_a_queue_is_deep_and_only_then_even_by_a_fast_clock() {
        for (has_times, clock_ahead_ms) in [(true, 0), (true, 60_000), (false, 0), (false, 60_000)] {
            let fills_and_drains = |ms: u64| ms.min(60_000 - ms) / 2;
            for (delay_ms, is_late) in verdicts(has_times, clock_ahead_ms, fills_and_drains) {
                assert!(
                    if is_late { delay_ms > 3_000 } else { delay_ms <= 5_100 },
                    "{delay_ms} ms, times: {has_times}"
                );
            }
        }
    }

    /// Whether a log is called late in each of the last ten seconds of a minute. A gateway answers each question over a line with
    /// `answer_ms` of delay, and the log comes with `log_ms`. Time in headers stands still from `overtime_ms` on.
    fn answered(overtime_ms: u64, log_ms: fn(u64) -> u64, answer_ms: u64) -> Vec<bool> {
        let (genesis, mut recency) = (Genesis::new("rig", 0, Vec::new(), Vec::new()), Recency::default());
        let made_at = |ms: u64| {
            let (slot, time_ms) = (genesis.slot_at(ms.min(overtime_ms - 1)), ms.min(overtime_ms));
            Header { slot, sequence: (ms / 100) as u32, time_ms, ..Header::genesis(&genesis.chain()) }
        };
        let verdict = |ms: u64| {
            let (now, sent_ms) = (Moment::from_ms(ms), ms - answer_ms);
            if ms.is_multiple_of(500) {
                recency.hear(now, sent_ms, made_at(sent_ms).position(), 0);
            }
            recency.follow(&genesis, &made_at(ms - log_ms(ms)), now, ms);
            recency.is_late(now, ms)
        };
        Vec::from_iter((10_000..60_000).step_by(100).map(verdict)).split_off(400)
    }

    /// Whether a log is called late in the last ten seconds of a minute, by a fast clock. It comes 8 s late from `late_from_ms` on, and
    /// `last_ms` late in the second half. Answers end after 25 s.
    fn once_answers_end(late_from_ms: u64, last_ms: u64) -> Vec<bool> {
        let (genesis, mut recency) = (Genesis::new("rig", 0, Vec::new(), Vec::new()), Recency::default());
        let made_at = |time_ms: u64| {
            let (slot, sequence) = (genesis.slot_at(time_ms), (time_ms / 100) as u32);
            Header { slot, sequence, time_ms, ..Header::genesis(&genesis.chain()) }
        };
        let mut made_ms = 0;
        let verdict = |ms: u64| {
            let delay_ms = if ms < 30_000 { 8_000 * u64::from(ms >= late_from_ms) } else { last_ms };
            made_ms = made_ms.max(ms - delay_ms);
            if ms < 25_000 && ms.is_multiple_of(500) {
                recency.hear(Moment::from_ms(ms), ms, made_at(ms).position(), 0);
            }
            recency.follow(&genesis, &made_at(made_ms), Moment::from_ms(ms), ms + 60_000);
            recency.is_late(Moment::from_ms(ms), ms + 60_000)
        };
        Vec::from_iter((10_000..60_000).step_by(100).map(verdict)).split_off(400)
    }

    #[test]
    fn once_answers_end_the_headers_show_whether_a_delay_has_passed() {
        for late_from_ms in [0, 12_000] {
            assert_eq!(once_answers_end(late_from_ms, 100), [false; 100]);
            assert_eq!(once_answers_end(late_from_ms, 8_000), [true; 100]);
        }
    }

    #[test]
    fn answers_show_a_delay_that_was_there_from_the_start_or_grows_within_one_slot() {
        for answer_ms in [0, 8_000] {
            assert_eq!(answered(100_000, |_| 8_000, answer_ms), [true; 100]);
            assert_eq!(answered(12_000, |ms| ms.saturating_sub(20_000) / 4, answer_ms), [true; 100]);
        }
        assert_eq!(answered(12_000, |_| 300, 100), [false; 100]);
    }
}
