//! Loss that rises with the rate, as behind a provider's limit on packets. It shows no delay, and redundancy feeds it.
//!
//! Redundancy always adds more than is lost, so such loss soon passes any that a working line has by itself. The path
//! then holds a *lull*: it sends fewer datagrams than were arriving, with little redundancy. What it still loses is
//! the *floor*, which does not depend on the rate. From then on redundancy is planned for no more than the floor, and
//! any loss beyond it cuts the rate. Data, parity and repairs all count toward that rate.
//!
//! Many paths share one limit, and would fill the room that one of them leaves. So they hold their lulls together.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{MS, Micros, SECOND, redundancy::Tally};

/// Loss above this calls for a lull.
const SUSPECT_LOSS: f32 = 0.35;
/// Loss counts as beyond the floor from this much more on, and so many standard errors.
const MARGIN: f32 = 0.02;
const STANDARD_ERRORS: f32 = 2.5;
/// Fewer runs of losses are outages, however much they take.
const LEAST_RUNS: f32 = 6.0;
/// Counts are judged once they cover this many datagrams, and begun anew after that many.
const EVIDENCE_DATAGRAMS: (f32, f32) = (30.0, 600.0);
/// A change shows in the peer's counts a round trip and this much later.
const COUNTS_LAG: Micros = 100 * MS;
/// A cut leaves this share of the rate that was sent, and a lull of the rate that arrived.
const CUT_TO: f32 = 0.7;
/// The bounds of the rate, in datagrams a second. Above the second the path is not throttled.
const RATES: (f32, f32) = (200.0, 100_000.0);
/// After a cut the rate grows by this much in the first second, and then ever faster, until it is free in the fourth. That is the same for
/// all paths, which evens out their shares of one limit.
const GROWTH: f32 = 150.0;
/// Only the second half of a lull counts, since others begin theirs a little later.
const LULL_LASTS: Micros = 1_200 * MS;
const CALL_LASTS: Micros = 300 * MS;
/// The loss for which a lull's redundancy is planned.
const LULL_LOSS: f32 = 0.005;
/// The wait between lulls doubles from the first to the second.
const LULL_PAUSES: (Micros, Micros) = (SECOND, 16 * SECOND);
/// A path calls for no lull this soon after its loss was at a floor that is not suspect.
const FLOOR_HOLDS_FOR: Micros = 3 * SECOND;
/// It follows a call for this long after a cut.
const FOLLOWS_FOR: Micros = 4 * SECOND;
/// All is forgotten after this long without a cut.
const REMEMBERED_FOR: Micros = 15 * SECOND;

/// A node's call for a lull. Its links' datagrams carry it, and each node that hears it passes it on.
/// Only paths that have had suspect loss themselves follow it, so a false one slows no others.
#[derive(Default)]
pub struct Call {
    ends_at: AtomicU64,
}

impl Call {
    pub fn is_out(&self, now: Micros) -> bool {
        now < self.ends_at.load(Relaxed)
    }

    /// It does nothing soon after the last, so that a call dies out.
    pub fn raise(&self, now: Micros) {
        let ended_at = self.ends_at.load(Relaxed);
        if ended_at == 0 || now > ended_at + LULL_LASTS + LULL_PAUSES.0 {
            self.ends_at.store(now + CALL_LASTS, Relaxed);
        }
    }
}

#[derive(Default)]
pub struct Throttle {
    /// The counts that have come since its time. Those before `counts_from` are left out.
    evidence: Tally,
    counts_from: Micros,
    /// The datagrams a second that arrived, by the last evidence.
    arriving: f32,
    lull_ends_at: Option<Micros>,
    next_call_at: Micros,
    pause: Micros,
    floor: Option<f32>,
    suspected_at: Option<Micros>,
    /// The datagrams a second, and from when on that grows.
    cut: Option<(f32, Micros)>,
}

impl Throttle {
    /// The microseconds that each datagram takes, if the path is throttled.
    pub fn spacing(&self, now: Micros) -> Option<f32> {
        let (cut_to, at) = self.cut?;
        let seconds = now.saturating_sub(at) as f32 / SECOND as f32;
        let per_second = cut_to + GROWTH * ((seconds * seconds).exp2() - 1.0);
        (per_second < RATES.1).then(|| SECOND as f32 / per_second)
    }

    /// When more may follow so many datagrams.
    pub fn free_at(&self, now: Micros, datagrams: usize) -> Micros {
        now + self.spacing(now).map_or(0, |spacing| (spacing * datagrams as f32) as Micros)
    }

    /// The most loss that redundancy should make up for, if it is known that more would feed on itself.
    pub fn most_loss(&self) -> Option<f32> {
        self.lull_ends_at.map(|_| LULL_LOSS.min(self.floor.unwrap_or(1.0))).or(self.floor)
    }

    /// Whether the peer's counts still show the rate before the last cut.
    pub fn is_settling(&self, now: Micros) -> bool {
        self.cut.is_some() && now < self.counts_from
    }

    pub fn on_counts(&mut self, new: Tally, round_trip: Micros, call: &Call) {
        let now = new.at;
        if self.suspected_at.is_some_and(|at| now > at + REMEMBERED_FOR) {
            *self = Self { counts_from: now + 1, ..Self::default() };
        }
        self.evidence = self.evidence.plus(new);
        if now < self.counts_from || self.judge(now, round_trip, call) {
            self.evidence = Tally { at: now, ..Tally::default() };
        }
        let is_troubled = self.suspected_at.is_some_and(|at| now < at + FOLLOWS_FOR);
        if is_troubled && self.lull_ends_at.is_none() && call.is_out(now) {
            let ends_at = now + round_trip + LULL_LASTS;
            self.pause = (2 * self.pause).clamp(LULL_PAUSES.0, LULL_PAUSES.1);
            (self.counts_from, self.next_call_at) = (ends_at - LULL_LASTS / 2, ends_at + self.pause);
            self.lull_ends_at = Some(ends_at);
            self.cut_from(self.arriving, ends_at);
        }
    }

    fn cut_from(&mut self, per_second: f32, grows_from: Micros) {
        self.cut = Some(((CUT_TO * per_second).max(RATES.0), grows_from));
    }

    /// Returns false if it needs more evidence.
    fn judge(&mut self, now: Micros, round_trip: Micros, call: &Call) -> bool {
        let Tally { datagrams, lost, bursts, at: since, .. } = self.evidence;
        if datagrams < EVIDENCE_DATAGRAMS.0 || self.lull_ends_at.is_some_and(|end| now < end) {
            return false;
        }
        let (loss, sent) = (lost / datagrams, datagrams * SECOND as f32 / now.saturating_sub(since).max(1) as f32);
        self.arriving = sent * (1.0 - loss);
        let error = STANDARD_ERRORS * loss * (2.0 * (1.0 - loss) / bursts.max(1.0)).sqrt();
        if self.lull_ends_at.take().is_some() {
            self.floor = Some(if loss < MARGIN { 0.0 } else { loss + error });
            // Sending less has not helped.
            self.cut.take_if(|_| loss > SUSPECT_LOSS);
            return true;
        }
        let surely_lost = if bursts < LEAST_RUNS { 0.0 } else { loss - error };
        let is_beyond_floor = self.floor.is_some_and(|floor| surely_lost > floor + MARGIN);
        if !is_beyond_floor && surely_lost <= SUSPECT_LOSS {
            if self.floor.is_some_and(|floor| loss <= floor && floor < SUSPECT_LOSS) {
                self.next_call_at = self.next_call_at.max(now + FLOOR_HOLDS_FOR);
            }
            let is_ample = datagrams >= EVIDENCE_DATAGRAMS.1;
            self.floor = self.floor.map(|floor| if is_ample { floor.min(loss + error) } else { floor });
            return is_ample || lost == 0.0 && self.floor.is_none_or(|floor| floor == 0.0);
        }
        self.suspected_at = Some(now);
        if now >= self.next_call_at {
            call.raise(now);
        }
        if is_beyond_floor {
            self.counts_from = now + round_trip + COUNTS_LAG;
            self.cut_from(sent, self.counts_from);
        }
        true
    }
}
