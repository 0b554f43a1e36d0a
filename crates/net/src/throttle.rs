//! Loss that rises with the rate, as behind a provider's limit on packets. It shows no delay, and redundancy feeds it.
//!
//! Redundancy always adds more than is lost, so such loss soon passes any that a working line has by itself. The path
//! then holds a *trial*: it sends fewer datagrams than were arriving, with little redundancy. What it still loses is
//! the *floor*, which does not depend on the rate. From then on redundancy is planned for no more than the floor, and
//! any loss beyond it cuts the rate. Data, parity and repairs all count toward that rate.

use crate::{MS, Micros, SECOND, redundancy::Tally};

/// Loss above this calls for a trial.
const SUSPECT_LOSS: f32 = 0.35;
/// Loss counts as beyond the floor from this much more on, and so many standard errors.
const MARGIN: f32 = 0.02;
const STANDARD_ERRORS: f32 = 2.5;
/// Counts are judged once they cover this many datagrams, and begun anew after that many.
const EVIDENCE_DATAGRAMS: (f32, f32) = (30.0, 600.0);
/// A change shows in the peer's counts a round trip and this much later.
const COUNTS_LAG: Micros = 100 * MS;
/// A cut leaves this share of the rate that was sent, and a trial of the rate that arrived.
const CUT_TO: f32 = 0.7;
/// The bounds of the rate, in datagrams a second. Above the second the path is not throttled.
const RATES: (f32, f32) = (250.0, 200_000.0);
/// After a cut the rate grows by this much in the first second, and twice as much in each further one. That is the same for
/// all paths, which evens out their shares of one limit.
const GROWTH: f32 = 150.0;
/// Others that share the limit begin their trials at about the same time, so only the second half of one counts.
const TRIAL_LASTS: Micros = 1_200 * MS;
/// The loss for which a trial's redundancy is planned.
const TRIAL_LOSS: f32 = 0.005;
/// A trial that leaves this share of the loss has not helped, and its cut is lifted at once.
const UNMOVED: f32 = 0.75;
/// The wait between trials doubles from the first to the second.
const TRIAL_PAUSES: (Micros, Micros) = (SECOND, 16 * SECOND);
/// No trial is held this soon after the loss was at a floor that calls for none. Others would only fill the room that it leaves.
const FLOOR_HOLDS_FOR: Micros = 3 * SECOND;
/// All is forgotten after this long without suspect loss.
const REMEMBERED_FOR: Micros = 30 * SECOND;

struct Trial {
    ends_at: Micros,
    loss_before: f32,
}

#[derive(Default)]
pub struct Throttle {
    /// The counts that have come since its time. Those before `counts_from` are left out.
    evidence: Tally,
    counts_from: Micros,
    trial: Option<Trial>,
    next_trial_at: Micros,
    pause: Micros,
    floor: Option<f32>,
    suspected_at: Micros,
    /// The datagrams a second, and from when on that grows.
    cut: Option<(f32, Micros)>,
}

impl Throttle {
    /// The microseconds that each datagram takes, if the path is throttled.
    pub fn spacing(&self, now: Micros) -> Option<f32> {
        let (cut_to, at) = self.cut?;
        let per_second = cut_to + GROWTH * ((now.saturating_sub(at) as f32 / SECOND as f32).exp2() - 1.0);
        (per_second < RATES.1).then(|| SECOND as f32 / per_second)
    }

    /// When more may follow so many datagrams.
    pub fn free_at(&self, now: Micros, datagrams: usize) -> Micros {
        now + self.spacing(now).map_or(0, |spacing| (spacing * datagrams as f32) as Micros)
    }

    /// The most loss that redundancy should make up for, if it is known that more would feed on itself.
    pub fn most_loss(&self) -> Option<f32> {
        let floor = self.floor.map(|floor| if floor < MARGIN { 0.0 } else { floor });
        self.trial.as_ref().map(|_| TRIAL_LOSS.min(floor.unwrap_or(1.0))).or(floor)
    }

    pub fn on_counts(&mut self, new: Tally, round_trip: Micros) {
        let now = new.at;
        if self.pause > 0 && now > self.suspected_at + REMEMBERED_FOR {
            *self = Self { counts_from: now + 1, ..Self::default() };
        }
        self.evidence = self.evidence.plus(new);
        if now < self.counts_from || self.judge(now, round_trip) {
            self.evidence = Tally { at: now, ..Tally::default() };
        }
    }

    /// Returns false if it needs more evidence.
    fn judge(&mut self, now: Micros, round_trip: Micros) -> bool {
        let Tally { datagrams, lost, bursts, at: since, .. } = self.evidence;
        if datagrams < EVIDENCE_DATAGRAMS.0 || self.trial.as_ref().is_some_and(|trial| now < trial.ends_at) {
            return false;
        }
        let loss = lost / datagrams;
        if let Some(trial) = self.trial.take() {
            self.floor = Some(loss);
            self.cut.take_if(|_| loss > UNMOVED * trial.loss_before);
            return true;
        }
        let error = STANDARD_ERRORS * loss * (2.0 * (1.0 - loss) / bursts.max(1.0)).sqrt();
        let is_beyond_floor = self.floor.is_some_and(|floor| loss - error > floor + MARGIN);
        if !is_beyond_floor && loss - error <= SUSPECT_LOSS {
            if self.floor.is_some_and(|floor| loss <= floor && floor < SUSPECT_LOSS) {
                self.next_trial_at = self.next_trial_at.max(now + FLOOR_HOLDS_FOR);
            }
            let is_enough = datagrams >= EVIDENCE_DATAGRAMS.1;
            if let Some(floor) = self.floor.as_mut().filter(|floor| **floor >= MARGIN) {
                // Others may have kept the limit exceeded all through the trial.
                *floor = floor.min(loss + error + EVIDENCE_DATAGRAMS.0 / 3.0 / datagrams);
                return is_enough;
            }
            return is_enough || lost == 0.0;
        }
        self.suspected_at = now;
        let seconds = now.saturating_sub(since) as f32 / SECOND as f32;
        let cut_to = |datagrams: f32| (CUT_TO * datagrams / seconds).max(RATES.0);
        if now >= self.next_trial_at {
            let ends_at = now + round_trip + TRIAL_LASTS;
            self.pause = (2 * self.pause).clamp(TRIAL_PAUSES.0, TRIAL_PAUSES.1);
            (self.counts_from, self.next_trial_at) = (ends_at - TRIAL_LASTS / 2, ends_at + self.pause);
            (self.trial, self.cut) =
                (Some(Trial { ends_at, loss_before: loss }), Some((cut_to(datagrams - lost), ends_at)));
        } else if is_beyond_floor {
            self.counts_from = now + round_trip + COUNTS_LAG;
            self.cut = Some((cut_to(datagrams), self.counts_from));
        }
        true
    }
}
