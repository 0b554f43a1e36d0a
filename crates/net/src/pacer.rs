//! One budget for the node's line, from which everything that it sends is paid.
//!
//! The budget keeps the time at which the line would be idle again. Each [`Tier`] may send while that is near enough, and
//! a lower one needs it nearer. So the line's own queue stays short, and the waiting is done here, in order of priority.
//!
//! The rate starts as the operator's, or else as a gigabit. The line is full when over three quarters of the peers that
//! report have a standing queue, so a few slow or lying ones cannot make it look full. Most must also report about
//! the same delay, which peers that are all short of processor time do not. What arrives meanwhile is the line's
//! rate, whatever was offered. The rate is raised again for as long as it is used up and no queue shows.
//! Links that get longer look the same at first, and [`Distance`] takes back the cuts that they cause.

mod overrun;

use std::collections::BTreeMap;

use tidewater_rules::PublicKey;

use self::overrun::Overrun;
use crate::{
    MS, Micros, SECOND,
    distance::{Delays, DeliverySample, Distance, Lengthening},
};

/// A link with a standing queue of this much counts as queued. No tier but the first builds as much.
pub const QUEUED: Micros = 8 * MS;
/// From this much on, the rate is not raised. Reports lag, so a later stop would overshoot by tens of milliseconds.
const QUEUE_BEGINS: Micros = MS / 2;
/// Either shows that the line never idles: a queue this long, or that this multiple of what it carries is sent.
const LONG_QUEUE: Micros = 30 * MS;
const FALLING_BEHIND: f64 = 1.2;
/// One period alone shows it at this multiple.
const FLOODED: f64 = 3.0;
/// The line is judged once in a period, by the reports of at least this many links.
const PERIOD: Micros = 50 * MS;
const LEAST_LINKS: usize = 3;
/// Two delays may come from one queue if they differ by no more than this share.
const ALIKE_SHARE: f64 = 0.3;
/// The line counts as measured after this many full periods, and until the rate has grown to this multiple of the result.
const PERIODS_TO_BE_SURE: u32 = 3;
const OUTGROWN: f64 = 2.0;
/// The rate is set so that the queue drains in this time, but to no less than three quarters of the line.
const DRAIN_WITHIN: Micros = 150 * MS;
const MAX_DRAIN_SHARE: f64 = 0.25;
/// The nth calm period in which most of the rate was used raises it by n times this share.
const GROWTH_STEP: f64 = 0.005;
const MAX_RAISES: u32 = 50;
const USED_UP: f64 = 0.8;
const ASSUMED_BYTES_PER_S: f64 = 125_000_000.0;
/// A measurement is forgotten when the line has not been full for this long.
const REMEMBERED_FOR: Micros = 60 * SECOND;
/// A hiccup ends within so many full periods, at no more than this multiple of the usual load, and comes no more often than this.
const HICCUP_PERIODS: u32 = 4;
const HICCUP_LOAD: f64 = 1.5;
const HICCUPS_APART: Micros = 5 * SECOND;
const AFTERMATH: Micros = 1_500 * MS;
/// The limit that the protocol is told doubles in this time while the line is not full. Windows that fit a narrow line
/// might else never find that it has widened.
const LIMIT_DOUBLES_IN: Micros = 4 * SECOND;
/// When a cut is lifted, the rate grows by this factor in a period until what it held up has left. One burst could fill any line.
const EASING: f64 = 1.35;
/// Below this rate, a small message's redundancy takes the line for a millisecond.
const SCARCE_BYTES_PER_S: f64 = 2_000_000.0;
/// A rate that has outgrown its measurement grows by this factor in a period, used or not, until it is the assumed one.
const REGROWTH: f64 = 1.01;
const FLOOR_SHARE: f64 = 0.7;
const LEAST_BYTES_PER_S: f64 = 125_000.0;
/// Up to this share of the line, the relay and catch-up pass redundancy. Without them the log would never become final.
const ASSURED_SHARE: f64 = 0.5;
const ASSURED_BONUS: Micros = 3_500;
/// That share is theirs only once they have waited this long, so that a mere burst of theirs builds no queue.
const ASSURED_AFTER: Micros = 10 * MS;
/// What redundancy may add to while the rate is only assumed. The burst that follows a stall would else leave without any.
const ASSUMED_REDUNDANCY_BACKLOG: Micros = 25 * MS;
/// The first tier cannot run up more debt than this, since a real queue would have dropped the rest.
const MAX_BACKLOG: Micros = 50 * MS;

/// What bytes are for, in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Small messages and reports, which never wait.
    Small,
    /// Longer messages that are `Urgent` or on a link, and their repairs.
    Urgent,
    /// Their copies and parity.
    Redundancy,
    /// `Gossip`, and the shorter `Bulk` messages.
    Relay,
    /// Longer `Bulk` messages.
    CatchUp,
}

impl Tier {
    /// The backlog up to which it may send. That grows a little while a block waits, so that links take turns.
    fn allowed_backlog(self, waited: Micros) -> Micros {
        let seniority = (waited / 128).min(MS / 2);
        match self {
            Tier::Small => Micros::MAX,
            Tier::Urgent => 6 * MS + seniority,
            Tier::Redundancy => 4 * MS,
            Tier::Relay => 1_500 + seniority,
            Tier::CatchUp => MS + seniority,
        }
    }
}

/// What one report says of the line.
pub struct Evidence {
    pub peer: PublicKey,
    pub delays: Delays,
    pub sample: DeliverySample,
    /// The bytes that have left the line for this link since its last report, with those that were lost later.
    pub carried_bytes: usize,
}

#[derive(Default)]
struct Period {
    started_at: Micros,
    /// What each peer reported last.
    delays: BTreeMap<PublicKey, Delays>,
    samples: BTreeMap<PublicKey, DeliverySample>,
    least_round_trip: Option<Micros>,
    carried_bytes: usize,
    /// All that was sent, and the part of it that went to links that report.
    sent_bytes: usize,
    watched_bytes: usize,
}

impl Period {
    fn sorted(&self, part: fn(&Delays) -> Micros) -> Vec<Micros> {
        let mut values = Vec::from_iter(self.delays.values().map(part));
        values.sort_unstable();
        values
    }

    /// The delays that over three quarters of the peers report. The rest may have had nothing since the queue formed.
    fn common_delays(&self) -> Option<Delays> {
        let common = |part| self.sorted(part).get(self.delays.len().saturating_sub(1) / 4).copied();
        Some(Delays {
            added: common(|delays| delays.added)?,
            queueing: common(|delays| delays.queueing)?,
            round_trip: self.least_round_trip?,
        })
    }

    /// The median of the links' delays, if they can be those of one queue that all share.
    fn common_queue(&self) -> Option<Micros> {
        let queues = self.sorted(|delays| delays.queueing);
        let median = *queues.get(queues.len() / 2)?;
        let is_alike = |queue: &&Micros| queue.abs_diff(median) as f64 <= ALIKE_SHARE * median as f64;
        let alike = queues.iter().filter(is_alike).count();
        (alike >= LEAST_LINKS && 3 * alike >= 2 * queues.len()).then_some(median)
    }
}

/// What was learnt when the line ran full.
#[derive(Clone, Copy)]
struct Measurement {
    bytes_per_s: f64,
    /// It falls below this only if the line falls behind. A queue that others keep up, such as TCP, would else take all.
    floor_bytes_per_s: f64,
    at: Micros,
    full_periods: u32,
    /// No surge had come before the first of them, and no other hiccup.
    may_be_hiccup: bool,
}

pub struct Pacer {
    stated_bytes_per_s: Option<f64>,
    measured: Option<Measurement>,
    /// The rate at which the budget is spent.
    bytes_per_s: f64,
    /// The rate to which it is on its way back.
    easing_to: Option<f64>,
    /// How many periods in a row have raised it.
    raises: u32,
    next_excuse_at: Micros,
    /// In fractions of microseconds, since a fast line takes less than one for a datagram.
    idle_at: f64,
    /// When the tiers below redundancy will have been sent less than their assured share.
    owed_at: f64,
    period: Period,
    /// A moving average over the periods without a queue.
    usual_bytes_per_s: f64,
    /// The rate at which the period before sent.
    sent_bytes_per_s: f64,
    /// The rate at which the line carried bytes in the period before, if it was full then.
    full_bytes_per_s: Option<f64>,
    overrun: Overrun,
    distance: Distance<(Option<Measurement>, f64)>,
}

impl Pacer {
    pub fn new(stated_bytes_per_s: Option<u64>) -> Self {
        let stated_bytes_per_s = stated_bytes_per_s.map(|rate| rate as f64);
        Self {
            stated_bytes_per_s,
            measured: None,
            bytes_per_s: stated_bytes_per_s.unwrap_or(ASSUMED_BYTES_PER_S),
            easing_to: None,
            raises: 0,
            next_excuse_at: 0,
            idle_at: 0.0,
            owed_at: 0.0,
            period: Period::default(),
            usual_bytes_per_s: 0.0,
            sent_bytes_per_s: 0.0,
            full_bytes_per_s: None,
            overrun: Overrun::default(),
            distance: Distance::new(),
        }
    }

    /// The line's rate, if it was stated or the line has often been full.
    pub fn line_bytes_per_s(&self) -> Option<u64> {
        let measured = self.distance.uncut_if_in_doubt().map_or(self.measured, |(measured, _)| measured);
        let sure = measured.filter(|measured| measured.full_periods >= PERIODS_TO_BE_SURE);
        let sure = self.distance.confirmed_cut().map_or(sure, |(measured, _)| measured);
        let rates = sure.map(|measured| measured.bytes_per_s).into_iter().chain(self.stated_bytes_per_s);
        rates.map(|rate| rate as u64).min()
    }

    /// The stated rate, or the one at which the budget is spent after a measurement, loosened by that one's age.
    pub fn limit_bytes_per_s(&self, now: Micros) -> Option<u64> {
        let doublings = |measured: &Measurement| now.saturating_sub(measured.at) as f64 / LIMIT_DOUBLES_IN as f64;
        let loosened = self.measured.as_ref().map(|measured| self.bytes_per_s * doublings(measured).exp2());
        loosened.into_iter().chain(self.stated_bytes_per_s).map(|rate| rate as u64).min()
    }

    /// Whether the line has been full so lately that quiet links may still report its drops.
    pub fn was_full(&self, now: Micros) -> bool {
        self.measured.as_ref().is_some_and(|measured| now < measured.at + AFTERMATH)
    }

    /// Whether even redundancy for a small message has to wait for room.
    pub fn is_scarce(&self) -> bool {
        self.bytes_per_s < SCARCE_BYTES_PER_S
    }

    pub fn lengthening(&self) -> Option<Lengthening> {
        self.distance.lengthening()
    }

    /// Whether plain datagrams that have `waited` may leave now, in the lowest tier. They are charged when they do.
    pub fn admits_plain(&mut self, now: Micros, waited: Micros, bytes: usize) -> bool {
        let idle_at = self.idle_at;
        let granted = self.grant(now, Tier::CatchUp, waited, 1, bytes);
        self.idle_at = idle_at;
        granted == 1
    }

    pub fn micros_for(&self, bytes: usize) -> f64 {
        bytes as f64 * SECOND as f64 / self.bytes_per_s
    }

    /// Takes up to `count` units of `unit_bytes` for a block that has `waited`, and returns how many it may send.
    pub fn grant(&mut self, now: Micros, tier: Tier, waited: Micros, count: usize, unit_bytes: usize) -> usize {
        let is_low = matches!(tier, Tier::Relay | Tier::CatchUp);
        let mut granted = count;
        // A rate that is only assumed is no reason to hold up the voting path.
        let is_assumed = self.measured.is_none() && self.stated_bytes_per_s.is_none() && self.easing_to.is_none();
        if tier != Tier::Urgent || !is_assumed {
            let is_owed = is_low && waited >= ASSURED_AFTER && self.owed_at <= now as f64;
            let allowed = tier.allowed_backlog(waited) + if is_owed { ASSURED_BONUS } else { 0 };
            let allowed = if is_assumed && tier == Tier::Redundancy { ASSUMED_REDUNDANCY_BACKLOG } else { allowed };
            let room = allowed as f64 - (self.idle_at - now as f64).max(0.0);
            granted = count.min((room / self.micros_for(unit_bytes)).ceil() as usize);
        }
        if is_low {
            self.owed_at = later_by(self.owed_at, now, self.micros_for(granted * unit_bytes) / ASSURED_SHARE);
        }
        self.charge(now, granted * unit_bytes);
        granted
    }

    fn charge(&mut self, now: Micros, bytes: usize) {
        self.idle_at = later_by(self.idle_at, now, self.micros_for(bytes));
    }

    /// Notes a send of `bytes` on the line, of which `granted_bytes` are paid for. A `watched` link gives evidence.
    pub fn settle(&mut self, now: Micros, bytes: usize, granted_bytes: usize, watched: bool) {
        self.charge(now, bytes.saturating_sub(granted_bytes));
        self.end_period_if_over(now);
        self.period.sent_bytes += bytes;
        self.period.watched_bytes += if watched { bytes } else { 0 };
    }

    fn end_period_if_over(&mut self, now: Micros) {
        if now >= self.period.started_at + PERIOD {
            let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
            self.judge(now, &period);
        }
    }

    pub fn hear(&mut self, now: Micros, evidence: Evidence) {
        self.end_period_if_over(now);
        let period = &mut self.period;
        period.delays.insert(evidence.peer, evidence.delays);
        let sample = period.samples.entry(evidence.peer).or_default();
        *sample = sample.plus(evidence.sample);
        period.carried_bytes += evidence.carried_bytes;
        period.least_round_trip = Some(period.least_round_trip.unwrap_or(Micros::MAX).min(evidence.delays.round_trip));
        self.distance.hear(evidence.peer, evidence.sample);
    }

    fn judge(&mut self, now: Micros, period: &Period) {
        let delays = period.common_delays();
        if let Some((measured, bytes_per_s)) = delays.and_then(|delays| self.distance.judge(now, delays)) {
            return self.go_back(now, measured, bytes_per_s);
        }
        let seconds = (now - period.started_at) as f64 / SECOND as f64;
        let all_per_watched = period.sent_bytes.max(1) as f64 / period.watched_bytes.max(1) as f64;
        let carried = period.carried_bytes as f64 * all_per_watched / seconds;
        let sent = period.sent_bytes as f64 / seconds;
        let arrived = period.samples.values().map(|sample| sample.arrived_bytes).sum::<usize>() as f64
            * all_per_watched
            / seconds;
        if let Some(bytes_per_s) = self.overrun.judge(period, arrived) {
            return self.cut(now, LONG_QUEUE, bytes_per_s, true);
        }
        if let Some(target) = self.easing_to.filter(|_| !self.distance.is_dropping()) {
            let is_held_up = sent >= USED_UP * self.bytes_per_s;
            self.bytes_per_s = if is_held_up { target.min(EASING * self.bytes_per_s) } else { target };
            self.easing_to.take_if(|_| self.bytes_per_s >= target);
        }
        // A node without watched links, such as a follower, has no way to find its line full.
        let queueing = delays.map(|delays| delays.queueing);
        let Some(queueing) = queueing.or((period.watched_bytes == 0).then_some(0)) else { return };
        let sent_before = std::mem::replace(&mut self.sent_bytes_per_s, sent);
        // What one period has sent shows only in the next one's reports.
        let is_used_up = sent.min(sent_before) >= USED_UP * self.bytes_per_s;
        if queueing < QUEUED {
            self.usual_bytes_per_s += (sent_before - self.usual_bytes_per_s) / 8.0;
            self.full_bytes_per_s = None;
            if !is_used_up {
                self.raises = 0;
            } else if queueing < QUEUE_BEGINS {
                self.raise(sent.min(carried));
            }
            self.forget_if_outdated(now);
            self.excuse_hiccup(now);
        } else if period.common_queue().is_none() {
            self.full_bytes_per_s = None;
        } else if let Some(carried_before) = self.full_bytes_per_s.replace(carried) {
            // One period alone may be chance, and its rate is a rough one.
            // Reports come in lumps, which can make it seem that more was carried than was sent.
            let carried = ((carried + carried_before) / 2.0).min(sent.max(sent_before).max(self.bytes_per_s));
            let falls_behind =
                sent.min(sent_before) > FALLING_BEHIND * carried || sent.max(sent_before) > FLOODED * carried;
            // A line that idles between bursts has queues too, but carries far less than it could.
            // Links that have got longer often vary too, and their reports lag behind any surge. So those must drop as well.
            let is_overrun = falls_behind && !self.distance.delivers_on_trial();
            if is_used_up || is_overrun || period.common_queue() >= Some(LONG_QUEUE) {
                self.cut(now, queueing, carried, falls_behind);
            }
        }
    }

    fn cut(&mut self, now: Micros, queueing: Micros, carried_bytes_per_s: f64, falls_behind: bool) {
        let uncut = (self.measured, self.easing_to.take().unwrap_or(self.bytes_per_s));
        self.tighten(now, queueing, carried_bytes_per_s, falls_behind);
        self.distance.on_cut(now, uncut, (self.measured, self.bytes_per_s));
    }

    /// Lifts a cut, or puts one back as if it were new.
    fn go_back(&mut self, now: Micros, measured: Option<Measurement>, bytes_per_s: f64) {
        (self.measured, self.full_bytes_per_s) = (measured, None);
        if self.distance.lengthening().is_some() {
            self.easing_to = Some(bytes_per_s);
        } else {
            (self.bytes_per_s, self.easing_to) = (bytes_per_s, None);
            self.measured.iter_mut().for_each(|measured| measured.at = now);
        }
    }

    fn tighten(&mut self, now: Micros, queueing: Micros, carried_bytes_per_s: f64, falls_behind: bool) {
        let kept = self.measured.as_ref().filter(|_| !falls_behind).map(|old| old.floor_bytes_per_s);
        let floor_bytes_per_s = kept.unwrap_or((FLOOR_SHARE * carried_bytes_per_s).max(LEAST_BYTES_PER_S));
        let bytes_per_s = carried_bytes_per_s.max(floor_bytes_per_s);
        let is_back = now < self.next_excuse_at;
        let excused_periods = if is_back { PERIODS_TO_BE_SURE - 1 } else { 0 };
        let full_periods = self.measured.as_ref().map_or(excused_periods, |old| old.full_periods).saturating_add(1);
        // Two periods give a rough figure, so it is averaged with the earlier ones, unless the line has slowed down.
        let earlier = self.measured.as_ref().filter(|_| !falls_behind).map_or(bytes_per_s, |old| old.bytes_per_s);
        let mean = earlier.midpoint(bytes_per_s);
        let is_like_hiccup = !is_back && carried_bytes_per_s <= HICCUP_LOAD * self.usual_bytes_per_s;
        let may_be_hiccup = self.measured.map_or(is_like_hiccup, |old| old.may_be_hiccup);
        self.measured =
            Some(Measurement { bytes_per_s: mean, floor_bytes_per_s, at: now, full_periods, may_be_hiccup });
        self.set_rate(bytes_per_s * (1.0 - (queueing as f64 / DRAIN_WITHIN as f64).min(MAX_DRAIN_SHARE)));
        self.raises = 0;
    }

    fn raise(&mut self, carried_bytes_per_s: f64) {
        self.raises = MAX_RAISES.min(self.raises + 1);
        let raised = self.bytes_per_s * (1.0 + GROWTH_STEP * f64::from(self.raises));
        self.set_rate(if self.measured.is_some() { raised } else { raised.max(carried_bytes_per_s) });
    }

    /// A busy machine delays all its links for a moment, as a full line does, and what it carries then is only its usual load.
    /// Such a cut is taken back once the queue has gone. A line that has really slowed down fills again, and that cut stays.
    fn excuse_hiccup(&mut self, now: Micros) {
        let is_hiccup = |cut: &mut Measurement| cut.full_periods <= HICCUP_PERIODS && cut.may_be_hiccup;
        if self.measured.take_if(is_hiccup).is_some() {
            self.next_excuse_at = now + HICCUPS_APART;
            self.set_rate(self.bytes_per_s.max(self.stated_bytes_per_s.unwrap_or(ASSUMED_BYTES_PER_S)));
        }
    }

    fn forget_if_outdated(&mut self, now: Micros) {
        self.measured.take_if(|measured| self.bytes_per_s > OUTGROWN * measured.bytes_per_s);
        if self.measured.take_if(|measured| now > measured.at + REMEMBERED_FOR).is_some() {
            self.set_rate(self.bytes_per_s.max(ASSUMED_BYTES_PER_S));
        } else if self.measured.is_none() && self.bytes_per_s < ASSUMED_BYTES_PER_S {
            self.set_rate(REGROWTH * self.bytes_per_s);
        }
    }

    fn set_rate(&mut self, bytes_per_s: f64) {
        self.bytes_per_s = bytes_per_s.min(self.stated_bytes_per_s.unwrap_or(f64::MAX));
    }
}

/// Moves a time of the budget on, from now at the earliest.
fn later_by(time: f64, now: Micros, micros: f64) -> f64 {
    (time.max(now as f64) + micros).min((now + MAX_BACKLOG) as f64)
}
