//! Whether a delay that all links report is a queue that this node can drain, or only distance.
//!
//! The two look alike, so the node goes by how they answer to its own rate. Its own queue drains after a cut. A delay that
//! does not is taken for the links' new length, and the cut is lifted. That is a trial, since a queue that other traffic keeps
//! full does not drain either. If the higher rate brings more drops than the cut did, or more delay that stays, the cut is back.

use std::collections::BTreeMap;

use tidewater_rules::{MAX_LIARS, PublicKey};

use crate::{MS, Micros, SECOND, budget::QUEUED, config::PLAIN_DATAGRAM_BYTES};

/// The least delays of two windows are compared. Each lasts this long, or a round trip, since a cut shows no sooner.
const WINDOW: Micros = 300 * MS;
/// Within a window a cut drains most of a short queue, and twice this much of a long one.
const DRAINED: Micros = 35 * MS;
/// A delay that grows by one part in this many of the time that passes is a queue.
const STEEP_ONE_IN: Micros = 16;
/// Links also vary by themselves, so less growth than this fails no trial.
const LEAST_GROWTH: Micros = 30 * MS;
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
pub struct Fate {
    pub arrived_bytes: usize,
    pub missing_bytes: usize,
}

impl Fate {
    pub fn plus(self, other: Fate) -> Fate {
        Fate {
            arrived_bytes: self.arrived_bytes + other.arrived_bytes,
            missing_bytes: self.missing_bytes + other.missing_bytes,
        }
    }

    fn bytes(self) -> f64 {
        (self.arrived_bytes + self.missing_bytes) as f64
    }

    /// What several peers have in common. The worst are left out, since the node's own line drops on all alike.
    pub fn common(fates: impl IntoIterator<Item = Fate>) -> Fate {
        let mut fates = Vec::from_iter(fates);
        fates.sort_by(|one, other| other.missing_share().total_cmp(&one.missing_share()));
        fates.iter().copied().skip(MAX_LIARS.min(fates.len() / 2)).fold(Fate::default(), Fate::plus)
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

/// The time since a cut, for as long as the delay stands.
struct Spell<R> {
    uncut: R,
    window_began_at: Micros,
    /// The least delay of the window before, and of this one.
    earlier: Option<Micros>,
    least: Micros,
    /// Since the first window, which holds the drops from before the cut.
    fate: Fate,
    is_judged: bool,
}

impl<R> Spell<R> {
    fn new(now: Micros, uncut: R, is_judged: bool) -> Self {
        let fate = Fate::default();
        Self { uncut, window_began_at: now, earlier: None, least: Micros::MAX, fate, is_judged }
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
    tolerated_share: f64,
    fates: BTreeMap<PublicKey, Fate>,
    judged_at: Micros,
    excess_bytes: f64,
    has_lately_dropped: bool,
    excessive_since: Option<Micros>,
}

impl<R> Trial<R> {
    fn has_more_drops(&mut self, now: Micros) -> bool {
        if now >= self.judged_at + DROPS_EVERY {
            let fate = Fate::common(std::mem::take(&mut self.fates).into_values());
            let excess_bytes = fate.missing_bytes as f64 - self.tolerated_share * fate.bytes();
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
            trial.fates.clear();
        }
        self.spell.get_or_insert(Spell::new(now, uncut, false));
    }

    pub fn hear(&mut self, peer: PublicKey, fate: Fate) {
        match (&mut self.spell, &mut self.trial) {
            (Some(spell), _) if spell.earlier.is_some() => spell.fate = spell.fate.plus(fate),
            (None, Some(trial)) => {
                let sum = trial.fates.entry(peer).or_default();
                *sum = sum.plus(fate);
            }
            _ => {}
        }
    }

    /// Takes the least delay and round trip that links reported in a period. Returns the rate to go back to, if any.
    pub fn judge(&mut self, now: Micros, delay: Micros, round_trip: Micros) -> Option<R> {
        self.trial.take_if(|trial| now > trial.lengthening.at + TRIAL_LASTS);
        self.spell.take_if(|_| delay < QUEUED);
        let growth = self.spell.as_mut().and_then(|spell| spell.unmoved(now, delay, round_trip));
        // A route that changes back and forth gets no longer than it was.
        let has_failed = |trial: &mut Trial<R>| {
            trial.has_more_drops(now) || growth.is_some() && round_trip >= trial.round_trip + LEAST_GROWTH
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
            tolerated_share: spell.fate.tolerated_share(),
            fates: BTreeMap::new(),
            judged_at: now,
            excess_bytes: 0.0,
            has_lately_dropped: false,
            excessive_since: None,
        });
        Some(spell.uncut)
    }
}
