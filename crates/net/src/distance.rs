//! Whether a delay that all links report is a queue that this node can drain, or only distance.
//!
//! The two look alike, so the node goes by how they answer to its own rate. Its own queue drains after a cut. A delay that
//! does not is taken for the links' new length, and the cut is lifted. That is a trial, since a queue that other traffic keeps
//! full does not drain either. If the higher rate brings more drops than the cut did, or at once brings more delay that stays,
//! the cut is back.

use std::collections::BTreeMap;

use tidewater_rules::{MAX_LIARS, PublicKey};

use crate::{MS, Micros, SECOND, config::PLAIN_DATAGRAM_BYTES, pacer::QUEUED};

/// The least delays of two windows are compared. Each lasts this long, or a round trip, since a cut shows no sooner.
const WINDOW: Micros = 300 * MS;
/// Within a window a cut drains most of a short queue, and twice this much of a long one.
const DRAINED: Micros = 35 * MS;
/// A delay that grows by one part in this many of the time that passes is a queue.
const STEEP_ONE_IN: Micros = 16;
/// Links also vary by themselves, so less growth than this fails no trial.
const LEAST_GROWTH: Micros = 30 * MS;
/// A queue grows within this time of lifting a cut. Growth that begins later has another cause, and gets a trial of its own.
const ANSWERS_WITHIN: Micros = 1_500 * MS;
/// No change of route adds this much. A delay that grows beyond it is a queue, even if this node sends too little to move it.
const LONGEST_DETOUR: Micros = 300 * MS;
/// By then every receiver leaves the new length out by itself.
const TRIAL_LASTS: Micros = 32 * SECOND;
/// A trial's drops are judged this often, each time against the cut's share of them, this margin, and so many standard errors.
const DROPS_EVERY: Micros = 100 * MS;
const DROPS_MARGIN: f64 = 0.04;
const STANDARD_ERRORS: f64 = 2.5;
/// It fails once this much more has been dropped. What it has dropped less counts against that.
const EXCESS_BYTES: f64 = 24_000.0;
/// The drops must go on for this long, since a line that has just filled drops before its queue shows.
const QUEUE_SHOWS_WITHIN: Micros = 200 * MS;
/// Links that grew longer during the cut may go on at that pace, and by this share of the time more.
const GROWTH_MARGIN: f64 = 0.01;
/// The waits after trials that have failed in a row.
const RETRY_AFTER: [Micros; 3] = [2 * SECOND, 8 * SECOND, 32 * SECOND];
const FAILURES_COUNT_FOR: Micros = 60 * SECOND;

/// What has become of the bytes that reports cover.
#[derive(Clone, Copy, Default)]
pub struct DeliverySample {
    pub arrived_bytes: usize,
    pub missing_bytes: usize,
}

impl DeliverySample {
    pub fn plus(self, other: DeliverySample) -> DeliverySample {
        DeliverySample {
            arrived_bytes: self.arrived_bytes + other.arrived_bytes,
            missing_bytes: self.missing_bytes + other.missing_bytes,
        }
    }

    fn bytes(self) -> f64 {
        (self.arrived_bytes + self.missing_bytes) as f64
    }

    /// What several peers have in common. The worst are left out, since the node's own line drops on all alike.
    pub fn common(samples: impl IntoIterator<Item = DeliverySample>) -> DeliverySample {
        let mut samples = Vec::from_iter(samples);
        samples.sort_by(|one, other| other.missing_share().total_cmp(&one.missing_share()));
        samples
            .iter()
            .copied()
            .skip(MAX_LIARS.min(samples.len() / 2))
            .fold(DeliverySample::default(), DeliverySample::plus)
    }

    pub fn missing_share(self) -> f64 {
        self.missing_bytes as f64 / self.bytes().max(1.0)
    }

    /// The most that may go missing at a higher rate, if the loss does not depend on the rate.
    fn tolerated_share(self) -> f64 {
        let (share, datagrams) = (self.missing_share(), (self.bytes() / PLAIN_DATAGRAM_BYTES as f64).max(1.0));
        share + DROPS_MARGIN + STANDARD_ERRORS * (share * (1.0 - share) / datagrams).sqrt()
    }
}

/// The verdict that the delay which links report is their length.
#[derive(Clone, Copy, PartialEq)]
pub struct Lengthening {
    at: Micros,
    /// How much longer they may get, as a share of the time that passes.
    pub growth: f64,
}

/// What most links have reported in a period.
#[derive(Clone, Copy)]
pub struct Delays {
    /// The delay above the least of the last half minute, and the part of it that no trial takes for distance.
    pub added: Micros,
    pub queueing: Micros,
    pub round_trip: Micros,
}

/// The time since a cut, for as long as the delay stands.
struct Spell<R> {
    uncut: R,
    window_began_at: Micros,
    /// The least delay of the window before, and of this one.
    earlier: Option<Micros>,
    least: Micros,
    /// Since the first window, which holds the drops from before the cut.
    sample: DeliverySample,
    is_judged: bool,
}

impl<R> Spell<R> {
    fn new(now: Micros, uncut: R, is_judged: bool) -> Self {
        let sample = DeliverySample::default();
        Self { uncut, window_began_at: now, earlier: None, least: Micros::MAX, sample, is_judged }
    }

    /// Takes a period's least delay. If a window has ended in which that neither drained nor grew steeply, gives how fast it grew.
    fn unmoved(&mut self, now: Micros, delay: Micros, round_trip: Micros) -> Option<f64> {
        self.least = self.least.min(delay);
        let span = now - self.window_began_at;
        if span < WINDOW.max(round_trip) {
            return None;
        }
        self.window_began_at = now;
        let later = std::mem::replace(&mut self.least, Micros::MAX);
        let earlier = self.earlier.replace(later)?;
        self.is_judged = true;
        let is_unmoved = (earlier - DRAINED.min(earlier / 2)..earlier + span / STEEP_ONE_IN).contains(&later);
        is_unmoved.then_some(later.saturating_sub(earlier) as f64 / span as f64)
    }
}

/// The time since a cut was lifted.
struct Trial<R> {
    lengthening: Lengthening,
    lifted: R,
    /// The least round trip as it began.
    round_trip: Micros,
    /// The delay has grown faster than it did under the cut, as soon as that was lifted.
    has_answered: bool,
    tolerated_share: f64,
    samples: BTreeMap<PublicKey, DeliverySample>,
    judged_at: Micros,
    excess_bytes: f64,
    has_lately_dropped: bool,
    excessive_since: Option<Micros>,
}

impl<R> Trial<R> {
    fn has_built_a_queue(&mut self, now: Micros, delays: Delays) -> bool {
        self.has_answered |= delays.queueing >= QUEUED && now < self.lengthening.at + ANSWERS_WITHIN;
        // A route that changes back and forth gets no longer than it was.
        (self.has_answered || delays.added >= LONGEST_DETOUR) && delays.round_trip >= self.round_trip + LEAST_GROWTH
    }

    fn has_more_drops(&mut self, now: Micros) -> bool {
        if now >= self.judged_at + DROPS_EVERY {
            let sample = DeliverySample::common(std::mem::take(&mut self.samples).into_values());
            let excess_bytes = sample.missing_bytes as f64 - self.tolerated_share * sample.bytes();
            (self.excess_bytes, self.judged_at) = ((self.excess_bytes + excess_bytes).max(0.0), now);
            self.has_lately_dropped = excess_bytes > 0.0;
            let goes_on = self.has_lately_dropped && self.excess_bytes > EXCESS_BYTES;
            self.excessive_since = goes_on.then(|| self.excessive_since.unwrap_or(now));
        }
        self.excessive_since.is_some_and(|since| self.judged_at >= since + QUEUE_SHOWS_WITHIN)
    }
}

/// `R` is the budget's rate, with what that rests on.
pub struct Distance<R> {
    latest_cut: Option<R>,
    spell: Option<Spell<R>>,
    trial: Option<Trial<R>>,
    /// How many trials in a row have failed, and when the last did.
    failures: (usize, Micros),
}

impl<R: Copy> Distance<R> {
    pub fn new() -> Self {
        Self { latest_cut: None, spell: None, trial: None, failures: (0, 0) }
    }

    pub fn lengthening(&self) -> Option<Lengthening> {
        self.trial.as_ref().map(|trial| trial.lengthening)
    }

    /// Whether a trial is running, and lately had no more drops than it tolerates.
    pub fn delivers_on_trial(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| !trial.has_lately_dropped)
    }

    /// Whether a trial is about to fail for its drops.
    pub fn is_dropping(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.excessive_since.is_some())
    }

    /// The latest cut, for a minute after a trial has failed. The line then counts as thin, also during further trials.
    pub fn confirmed_cut(&self) -> Option<R> {
        self.latest_cut.filter(|_| self.failures.0 > 0)
    }

    /// The rate from before a cut that has had no time yet to show its effect.
    pub fn uncut_if_in_doubt(&self) -> Option<R> {
        self.spell.as_ref().filter(|spell| !spell.is_judged).map(|spell| spell.uncut)
    }

    pub fn on_cut(&mut self, now: Micros, uncut: R, cut: R) {
        self.latest_cut = Some(cut);
        // The cut answers those drops.
        if let Some(trial) = &mut self.trial {
            (trial.excess_bytes, trial.excessive_since) = (0.0, None);
            trial.samples.clear();
        }
        self.spell.get_or_insert(Spell::new(now, uncut, false));
    }

    pub fn hear(&mut self, peer: PublicKey, sample: DeliverySample) {
        match (&mut self.spell, &mut self.trial) {
            (Some(spell), _) if spell.earlier.is_some() => spell.sample = spell.sample.plus(sample),
            (None, Some(trial)) => {
                let sum = trial.samples.entry(peer).or_default();
                *sum = sum.plus(sample);
            }
            _ => {}
        }
    }

    /// Returns the rate to go back to, if any.
    pub fn judge(&mut self, now: Micros, delays: Delays) -> Option<R> {
        let Delays { queueing, round_trip, .. } = delays;
        self.trial.take_if(|trial| now > trial.lengthening.at + TRIAL_LASTS);
        self.spell.take_if(|_| queueing < QUEUED);
        let growth = self.spell.as_mut().and_then(|spell| spell.unmoved(now, queueing, round_trip));
        let has_failed = |trial: &mut Trial<R>| {
            trial.has_more_drops(now) || trial.has_built_a_queue(now, delays) && growth.is_some()
        };
        if now >= self.failures.1 + FAILURES_COUNT_FOR {
            self.failures.0 = 0;
        }
        let (failures, failed_at) = self.failures;
        if let Some(trial) = self.trial.take_if(has_failed) {
            self.failures = (failures + 1, now);
            self.spell = Some(Spell::new(now, trial.lifted, true));
            return self.latest_cut;
        }
        // A queue that still grows under the cut would only grow faster.
        let wait = RETRY_AFTER.iter().take(failures).max().map_or(0, |wait| *wait);
        let growth =
            growth.filter(|growth| failures == 0 || now >= failed_at + wait && *growth < GROWTH_MARGIN / 2.0)?;
        let spell = self.spell.take()?;
        self.trial = Some(Trial {
            lengthening: Lengthening { at: now, growth: growth + GROWTH_MARGIN },
            lifted: spell.uncut,
            round_trip,
            has_answered: false,
            tolerated_share: spell.sample.tolerated_share(),
            samples: BTreeMap::new(),
            judged_at: now,
            excess_bytes: 0.0,
            has_lately_dropped: false,
            excessive_since: None,
        });
        Some(spell.uncut)
    }
}
