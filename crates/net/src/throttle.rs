//! Loss that rises with the rate, as behind a provider's limit on packets. It shows no delay, and redundancy feeds it.
//!
//! Redundancy always adds more than is lost, so such loss soon passes any that a working line has by itself. The path
//! then holds a *trial*: it sends seldom and with little redundancy. What it still loses is the *floor*, which does not
//! depend on the rate. From then on redundancy is planned for no more than the floor, and any loss beyond it widens the
//! gap between sends, so that small messages share datagrams.

use crate::{MS, Micros, SECOND, redundancy::Tally};

/// Loss above this is suspect, until a trial has shown the floor.
const SUSPECT_RATE: f32 = 0.35;
/// Loss counts as beyond the floor from this much more on, and so many standard errors.
const MARGIN: f32 = 0.02;
const STANDARD_ERRORS: f32 = 2.5;
/// Counts are judged once they cover this many datagrams, and begun anew after that many.
const EVIDENCE_DATAGRAMS: (f32, f32) = (30.0, 600.0);
/// A change shows in the peer's counts a round trip and this much later.
const COUNTS_LAG: Micros = 100 * MS;
/// The narrowest gap, and the widest, which a trial has too.
const GAPS: (Micros, Micros) = (MS, 16 * MS);
/// The gap halves in this time while nothing is lost beyond the floor.
const GAP_HALVES_IN: Micros = SECOND;
/// Others that share the limit begin their trials at about the same time, so only the second half of one counts.
const TRIAL_LASTS: Micros = 1_200 * MS;
/// The loss for which a trial's redundancy is planned.
const TRIAL_RATE: f32 = 0.005;
/// The wait between trials doubles from the first to the second.
const TRIAL_PAUSES: (Micros, Micros) = (SECOND, 16 * SECOND);
/// All is forgotten after this long without suspect loss.
const REMEMBERED_FOR: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Throttle {
    /// The counts that have come since `counts_from`.
    evidence: Tally,
    counts_from: Micros,
    trial_ends_at: Option<Micros>,
    next_trial_at: Micros,
    pause: Micros,
    floor: Option<f32>,
    suspected_at: Micros,
    /// The gap, as it was at that time.
    widened: (Micros, Micros),
}

impl Throttle {
    /// The least time between two sends.
    pub fn gap(&self, now: Micros) -> Micros {
        let (gap, at) = self.widened;
        if gap == 0 {
            return 0;
        }
        let narrowed = gap as f32 * (-(now.saturating_sub(at) as f32) / GAP_HALVES_IN as f32).exp2();
        Some(narrowed as Micros).filter(|gap| *gap >= GAPS.0).unwrap_or(0)
    }

    /// The most loss that redundancy should make up for, if it is known that more would feed on itself.
    pub fn most_loss(&self) -> Option<f32> {
        self.trial_ends_at.map(|_| TRIAL_RATE).or(self.floor)
    }

    pub fn on_counts(&mut self, new: Tally, round_trip: Micros) {
        let now = new.at;
        if self.pause > 0 && now > self.suspected_at + REMEMBERED_FOR {
            *self = Self::default();
        }
        if now < self.counts_from {
            return;
        }
        self.evidence = self.evidence.plus(new);
        let Tally { datagrams, lost, bursts, .. } = self.evidence;
        if datagrams < EVIDENCE_DATAGRAMS.0 || self.trial_ends_at.is_some_and(|end| now < end) {
            return;
        }
        let rate = lost / datagrams;
        let surely_lost = rate - STANDARD_ERRORS * rate * (2.0 * (1.0 - rate) / bursts.max(1.0)).sqrt();
        let is_beyond_floor = self.floor.is_some_and(|floor| surely_lost > floor + MARGIN);
        if self.trial_ends_at.take().is_some() {
            self.floor = Some(rate);
            // Sending seldom has not helped.
            self.widened.0 = if rate > SUSPECT_RATE { 0 } else { GAPS.1 };
        } else if is_beyond_floor || surely_lost > SUSPECT_RATE {
            self.suspected_at = now;
            if now >= self.next_trial_at {
                self.begin_trial(now + round_trip);
            } else if is_beyond_floor {
                self.widened = ((2 * self.gap(now)).clamp(2 * GAPS.0, GAPS.1), now);
                self.counts_from = now + round_trip + COUNTS_LAG;
            }
        } else if datagrams < EVIDENCE_DATAGRAMS.1 && lost > 0.0 {
            return;
        }
        self.evidence = Tally::default();
    }

    fn begin_trial(&mut self, shows_at: Micros) {
        let end = shows_at + TRIAL_LASTS;
        self.pause = (2 * self.pause).clamp(TRIAL_PAUSES.0, TRIAL_PAUSES.1);
        (self.counts_from, self.trial_ends_at) = (end - TRIAL_LASTS / 2, Some(end));
        (self.next_trial_at, self.widened) = (end + self.pause, (GAPS.1, end));
    }
}
