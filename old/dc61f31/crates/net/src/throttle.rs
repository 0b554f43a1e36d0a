//! Loss that rises with the rate, as behind a provider's limit on packets. It shows no delay, and redundancy feeds it.
//!
//! Redundancy always adds more than is lost, so such loss soon passes any that a working line has by itself. The path
//! then drops its redundancy and cuts its rate of datagrams, which data, parity, repairs and fetched blocks all count
//! toward. If the loss goes on, the path holds a *lull*, in which it sends less than was
//! arriving. What it still loses is the *floor*, which does not depend on the rate. Redundancy is planned for no more than
//! the floor, and only loss beyond it cuts the rate.
//!
//! Many paths share one limit, and would fill the room that one of them leaves. So they hold their lulls together.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::{MS, Micros, SECOND, redundancy::Tally};

/// Loss above this is taken for a limit's, until a lull shows otherwise.
const SUSPECT_LOSS: f32 = 0.35;
/// Loss counts as beyond the floor from this much more on, and so many standard errors.
const MARGIN: f32 = 0.02;
const STANDARD_ERRORS: f32 = 2.5;
/// The first cut needs suspect loss twice, this far apart. A limit's goes on, and a busy machine's is over sooner.
const CONFIRMED_WITHIN: Range<Micros> = 200 * MS..SECOND;
/// The first guess at the floor is the least loss of about this long.
const USUAL_OVER: Micros = 30 * SECOND;
/// Fewer runs of losses are outages, however much they take.
const LEAST_RUNS: f32 = 6.0;
/// Counts are judged once they cover this many datagrams, and begun anew after that many.
const EVIDENCE_DATAGRAMS: (f32, f32) = (30.0, 600.0);
/// A change shows in the peer's counts a round trip and this much later.
const COUNTS_LAG: Micros = 100 * MS;
/// A cut leaves this share of the rate that was sent, or else what was let through. A lull leaves this share of what arrived.
const CUT_TO: f32 = 0.7;
/// The bounds of the rate, in datagrams a second. Above the second the path is not throttled.
const RATES: (f32, f32) = (200.0, 100_000.0);
/// After a cut the rate grows by this much in the first second, and then ever faster, until it is free in the fourth. That is the same for
/// all paths, which evens out their shares of one limit.
const GROWTH: f32 = 150.0;
/// A send takes no more microseconds of the rate than this, since a limit that is used up drops the end of any burst.
const BURST_LASTS: f32 = 2_000.0;
const BLOCKS_GET_ONE_IN: usize = 4;
const TIGHT_SPACING: f32 = 750.0;
/// Only the second half of a lull counts, since others begin theirs a little later.
const LULL_LASTS: Micros = 1_200 * MS;
const CALL_LASTS: Micros = 300 * MS;
/// The loss for which a lull's redundancy is planned.
const LULL_LOSS: f32 = 0.005;
const FIRST_CALL_AFTER: Micros = 500 * MS;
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

/// One for each peer, which its link and its sessions share. Asking it takes no lock while there is no trouble.
#[derive(Default)]
pub struct Throttle {
    is_engaged: AtomicBool,
    state: Mutex<State>,
    /// Since blocks last left.
    link_datagrams: AtomicUsize,
}

impl Throttle {
    fn ask<T>(&self, question: impl FnOnce(&State) -> Option<T>) -> Option<T> {
        self.is_engaged.load(Relaxed).then(|| question(&self.state.lock()))?
    }

    /// The microseconds that each of the link's datagrams takes, if the path is throttled.
    pub fn spacing(&self, now: Micros) -> Option<f32> {
        self.ask(|state| state.allowed(now)).map(|per_second| SECOND as f32 / per_second)
    }

    /// Whether the link may send less often than a node would between neighbours.
    pub fn is_tight(&self, now: Micros) -> bool {
        self.spacing(now).is_some_and(|spacing| spacing > TIGHT_SPACING)
    }

    /// Pays for a send of the link, and returns when its next may leave.
    pub fn pay_for_link(&self, now: Micros, datagrams: usize) -> Micros {
        let Some(spacing) = self.spacing(now) else { return 0 };
        self.link_datagrams.fetch_add(datagrams, Relaxed);
        now + (spacing * datagrams as f32) as Micros
    }

    /// The same for blocks, which get what the link has left, and at least a small share.
    pub fn pay_for_blocks(&self, now: Micros, datagrams: usize) -> Micros {
        let Some(spacing) = self.spacing(now) else { return 0 };
        let all = (datagrams + self.link_datagrams.swap(0, Relaxed)).min(BLOCKS_GET_ONE_IN * datagrams);
        now + (spacing * all as f32) as Micros
    }

    /// How many datagrams of data may leave together, if the path is throttled.
    pub fn burst(&self, now: Micros) -> Option<usize> {
        self.spacing(now).map(|spacing| (BURST_LASTS / spacing).ceil() as usize)
    }

    /// The most loss that redundancy should make up for, if it is known that more would feed on itself.
    pub fn most_loss(&self) -> Option<f32> {
        self.ask(|state| state.lull_ends_at.map(|_| LULL_LOSS.min(state.floor.unwrap_or(1.0))).or(state.floor))
    }

    /// Returns whether the counts show the rate before a cut.
    pub fn on_counts(&self, new: Tally, round_trip: Micros, call: &Call) -> bool {
        let mut state = self.state.lock();
        state.on_counts(new, round_trip, call);
        self.is_engaged.store(state.suspected_at.is_some(), Relaxed);
        state.cut.is_some() && new.at < state.counts_from
    }
}

#[derive(Default)]
struct State {
    /// The counts that have come since its time. Those before `counts_from` are left out.
    evidence: Tally,
    counts_from: Micros,
    /// The datagrams a second that arrived, by the last evidence.
    arriving: f32,
    /// When counts last came, and how many datagrams a second they covered.
    latest: (Micros, f32),
    lull_ends_at: Option<Micros>,
    next_call_at: Micros,
    pause: Micros,
    floor: Option<f32>,
    usual: UsualLoss,
    /// When suspect loss was first seen, and when it was last acted on.
    noticed_at: Option<Micros>,
    suspected_at: Option<Micros>,
    /// The datagrams a second, and from when on that grows.
    cut: Option<(f32, Micros)>,
}

/// The least that ample counts have lately shown, with its margin of error.
#[derive(Clone, Copy, Default)]
struct UsualLoss {
    counts: Tally,
    least: f32,
    holds_until: Micros,
}

impl UsualLoss {
    fn add(&mut self, new: Tally) {
        self.counts = self.counts.plus(new);
        if self.counts.datagrams >= EVIDENCE_DATAGRAMS.1 {
            let (loss, error) = loss_and_error(std::mem::take(&mut self.counts));
            if loss + error < SUSPECT_LOSS && (loss + error <= self.least || new.at >= self.holds_until) {
                (self.least, self.holds_until) = (loss + error, new.at + USUAL_OVER);
            }
        }
    }
}

fn loss_and_error(Tally { datagrams, lost, bursts, .. }: Tally) -> (f32, f32) {
    let loss = lost / datagrams;
    (loss, STANDARD_ERRORS * loss * (2.0 * (1.0 - loss) / bursts.max(1.0)).sqrt())
}

fn per_second(datagrams: f32, span: Micros) -> f32 {
    datagrams * SECOND as f32 / span.max(1) as f32
}

impl State {
    fn allowed(&self, now: Micros) -> Option<f32> {
        let (cut_to, at) = self.cut?;
        let seconds = now.saturating_sub(at) as f32 / SECOND as f32;
        Some(cut_to + GROWTH * ((seconds * seconds).exp2() - 1.0)).filter(|rate| *rate < RATES.1)
    }

    fn on_counts(&mut self, new: Tally, round_trip: Micros, call: &Call) {
        let now = new.at;
        if self.suspected_at.is_some_and(|at| now > at + REMEMBERED_FOR) {
            *self = Self { counts_from: now + 1, usual: self.usual, ..Self::default() };
        }
        self.usual.add(new);
        self.evidence = self.evidence.plus(new);
        self.latest = (now, per_second(new.datagrams, now.saturating_sub(self.latest.0).max(COUNTS_LAG / 2)));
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
        // The evidence may begin with an idle spell.
        let sent = per_second(datagrams, now.saturating_sub(since)).max(self.latest.1);
        let (loss, error) = loss_and_error(self.evidence);
        self.arriving = sent * (1.0 - loss);
        if self.lull_ends_at.take().is_some() {
            self.floor = Some(if loss < MARGIN { 0.0 } else { loss + error });
            // Sending less has not helped.
            self.cut.take_if(|_| loss > SUSPECT_LOSS);
            return true;
        }
        let surely_lost = if bursts < LEAST_RUNS { 0.0 } else { loss - error };
        // If the first cuts bear this guess out, the path needs no lull.
        let floor = self.floor.unwrap_or(self.usual.least);
        let is_beyond_floor = surely_lost > floor + MARGIN;
        let is_suspect = surely_lost > SUSPECT_LOSS || is_beyond_floor && self.floor.is_some();
        if !is_suspect {
            if self.floor.is_some_and(|floor| loss <= floor && floor < SUSPECT_LOSS) {
                self.next_call_at = self.next_call_at.max(now + FLOOR_HOLDS_FOR);
            }
            let is_ample = datagrams >= EVIDENCE_DATAGRAMS.1;
            self.floor = self.floor.map(|floor| if is_ample { floor.min(loss + error) } else { floor });
            return is_ample || lost == 0.0 && self.floor.is_none_or(|floor| floor == 0.0);
        }
        self.noticed_at.take_if(|at| now >= *at + CONFIRMED_WITHIN.end);
        let Some(noticed_at) = self.noticed_at.or(self.suspected_at) else {
            (self.noticed_at, self.counts_from) = (Some(now), now + CONFIRMED_WITHIN.start);
            return true;
        };
        self.floor = Some(floor);
        if self.suspected_at.replace(now).is_none() {
            self.next_call_at = noticed_at + FIRST_CALL_AFTER;
        } else if now >= self.next_call_at {
            call.raise(now);
        }
        if is_beyond_floor {
            self.counts_from = now + round_trip + COUNTS_LAG;
            let let_through = self.arriving / (1.0 - floor);
            self.cut_from(self.allowed(now).unwrap_or(sent).min(sent).min(let_through / CUT_TO), self.counts_from);
        }
        true
    }
}
