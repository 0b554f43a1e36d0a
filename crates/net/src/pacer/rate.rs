//! The rate of the node's line, from what its peers report.
//!
//! It starts as the operator's, or else as a gigabit. It is cut to what arrives when most peers keep missing datagrams: more than
//! usual, beside a queue. Delay alone does not cut it, since a longer route or a host that pauses looks the same.
//! After a cut, delay and lesser drops keep it near the line's. See journal/one-rate.md.

use std::collections::{BTreeMap, VecDeque};

use tidewater_rules::{MAX_LIARS, PublicKey};

use crate::{MS, Micros, NEVER, SECOND};

/// A link with a standing queue of this much counts as queued. No tier but the first builds as much.
pub const QUEUED: Micros = 8 * MS;
/// From this much on, the rate is not raised. Reports lag, so a later stop would overshoot by tens of milliseconds.
const QUEUE_BEGINS: Micros = MS / 2;
/// A queue this long shows that the line is still full, though the node may leave its own rate unused.
const LONG_QUEUE: Micros = 30 * MS;
/// No route adds this much. A queue that still grows counts as dropping from here on, since sessions would fall silent before it did.
const DEEP_QUEUE: Micros = 300 * MS;
/// The line is judged once in a period, by the reports of at least this many peers.
const PERIOD: Micros = 50 * MS;
const LEAST_PEERS: usize = 3;
/// Few working lines lose more than this by themselves.
const SUSPECT_SHARE: f64 = 0.35;
/// A full line shows this much delay, however short its queue. Drops with less are a limit on packets, and the throttle's to answer.
const TRACE_OF_QUEUE: Micros = 2 * MS;
/// More than usual is a third more, and this share of the bytes.
const MARGIN: f64 = 0.04;
/// Drops cut the rate once they have gone on for this many periods. A host that pauses has recovered by then.
const PERIODS_OF_DROPS: u32 = 5;
/// Such a host carries no more than it did. So a period in which a queue drops at this multiple of the calm load counts as so many.
/// The protocol's windows back off sooner than five periods, and a flood would else overrun the line again and again.
const SURGE: f64 = 1.5;
const SURGE_WEIGHT: u32 = 3;
/// Loss counts as usual only if no cut follows within this many, since a line that fills begins by dropping a little.
const USUAL_AFTER_PERIODS: usize = 12;
/// If so many cuts have not helped, the line loses that much by itself: as a rule, and if the node is still
/// sending as many packets into what may be a limit.
const CUTS_IN_VAIN: (u32, u32) = (3, 8);
/// The rate is set so that the queue drains in this time, but to no less than three quarters of the line.
const DRAIN_WITHIN: Micros = 150 * MS;
const MAX_DRAIN_SHARE: f64 = 0.25;
/// The nth calm period in which most of the rate was used raises it by n times this share.
const GROWTH_STEP: f64 = 0.005;
const MAX_RAISES: u32 = 50;
const USED_UP: f64 = 0.8;
const ASSUMED_BYTES_PER_S: f64 = 125_000_000.0;
const LEAST_BYTES_PER_S: f64 = 125_000.0;
/// A cut is forgotten once the rate has grown to this multiple of it.
const OUTGROWN: f64 = 2.0;
/// Or else when the line has not proved full for this long: after one spell of drops, and after more.
const MEMORY: (Micros, Micros) = (8 * SECOND, 60 * SECOND);
/// Quiet links may report a queue's drops for this long after it has gone.
const AFTERMATH: Micros = 1_500 * MS;
/// The limit that the protocol is told doubles in this time while the line is not full. Windows that fit a narrow line
/// might else never find that it has widened.
const LIMIT_DOUBLES_IN: Micros = 4 * SECOND;

/// What has become of the bytes that reports cover.
#[derive(Clone, Copy, Default)]
pub struct DeliverySample {
    pub arrived_bytes: usize,
    pub missing_bytes: usize,
}

impl DeliverySample {
    fn plus(self, other: Self) -> Self {
        Self {
            arrived_bytes: self.arrived_bytes + other.arrived_bytes,
            missing_bytes: self.missing_bytes + other.missing_bytes,
        }
    }

    fn missing_share(&self) -> f64 {
        self.missing_bytes as f64 / (self.arrived_bytes + self.missing_bytes).max(1) as f64
    }
}

#[derive(Default)]
struct Period {
    started_at: Micros,
    /// For each peer, the standing queue that it reported last, and the sum of its samples.
    reports: BTreeMap<PublicKey, (Micros, DeliverySample)>,
    least_round_trip: Option<Micros>,
    /// All that was sent, and the part of it that went to peers that report.
    sent_bytes: usize,
    watched_bytes: usize,
}

/// What most peers have reported in a period. The worst are left out, since the node's own line treats all alike.
#[derive(Clone, Copy, Default)]
struct Reading {
    queueing: Micros,
    has_trace_of_queue: bool,
    round_trip: Micros,
    missing_share: f64,
    /// With no peer left out. It alone compares across rates, since few datagrams leave some peers far worse off by chance.
    total_share: f64,
    sent_bytes_per_s: f64,
    arrived_bytes_per_s: f64,
}

impl Period {
    fn read(self, now: Micros) -> Reading {
        let (mut queues, mut samples): (Vec<_>, Vec<_>) = self.reports.into_values().unzip();
        queues.sort_unstable();
        samples.sort_by(|one, other| other.missing_share().total_cmp(&one.missing_share()));
        let sum =
            |samples: &[DeliverySample]| samples.iter().copied().fold(DeliverySample::default(), DeliverySample::plus);
        let sent_bytes_per_s = self.sent_bytes as f64 * SECOND as f64 / (now - self.started_at) as f64;
        Reading {
            // The rest may have had nothing since the queue formed.
            queueing: queues[(queues.len() - 1) / 4],
            has_trace_of_queue: queues[queues.len() - 1 - MAX_LIARS.min(queues.len() / 2)] >= TRACE_OF_QUEUE,
            missing_share: sum(&samples[MAX_LIARS.min(samples.len() / 2)..]).missing_share(),
            round_trip: self.least_round_trip.unwrap_or(0),
            total_share: sum(&samples).missing_share(),
            sent_bytes_per_s,
            arrived_bytes_per_s: sent_bytes_per_s * sum(&samples).arrived_bytes as f64
                / self.watched_bytes.max(1) as f64,
        }
    }
}

pub struct Rate {
    stated_bytes_per_s: Option<f64>,
    /// The rate at which the node sends.
    pub bytes_per_s: f64,
    /// What the line carried when it last dropped, until that is forgotten.
    measured_bytes_per_s: Option<f64>,
    /// When it last proved full, and for how long that counts.
    proved_at: Micros,
    memory: Micros,
    period: Period,
    previous: Reading,
    /// A moving average of the share that goes missing whatever the rate.
    usual_share: f64,
    /// The latest periods' shares, which it has yet to take in.
    shares: VecDeque<f64>,
    /// How many periods have lately had drops, and how many in a row have raised the rate.
    drops: u32,
    raises: u32,
    /// A moving average of the load in the periods without a queue.
    calm_bytes_per_s: f64,
    /// The mean over those with drops.
    carried_bytes_per_s: f64,
    /// The period of the first cut, and how many cuts there have been, while the drops go on.
    cuts: Option<(Reading, u32)>,
    /// Until then, reports tell of the rate before a cut.
    deaf_until: Micros,
    /// Until then, the counts of quiet links may tell of what the line's queue has dropped.
    queued_until: Micros,
}

impl Rate {
    pub fn new(stated_bytes_per_s: Option<u64>) -> Self {
        let stated_bytes_per_s = stated_bytes_per_s.map(|rate| rate as f64);
        Self {
            stated_bytes_per_s,
            bytes_per_s: stated_bytes_per_s.unwrap_or(ASSUMED_BYTES_PER_S),
            measured_bytes_per_s: None,
            memory: 0,
            proved_at: 0,
            period: Period::default(),
            previous: Reading::default(),
            usual_share: 0.0,
            shares: VecDeque::new(),
            drops: 0,
            raises: 0,
            calm_bytes_per_s: 0.0,
            carried_bytes_per_s: 0.0,
            cuts: None,
            deaf_until: 0,
            queued_until: 0,
        }
    }

    pub fn is_assumed(&self) -> bool {
        self.measured_bytes_per_s.or(self.stated_bytes_per_s).is_none()
    }

    /// The line's rate, if it was stated or the line has lately been full.
    pub fn line_bytes_per_s(&self) -> Option<u64> {
        self.measured_bytes_per_s.into_iter().chain(self.stated_bytes_per_s).map(|rate| rate as u64).min()
    }

    /// The stated rate, or the present one after a cut, loosened by the time since the line was full.
    pub fn limit_bytes_per_s(&self, now: Micros) -> Option<u64> {
        let doublings = now.saturating_sub(self.proved_at) as f64 / LIMIT_DOUBLES_IN as f64;
        let loosened = self.measured_bytes_per_s.map(|_| self.bytes_per_s * doublings.exp2());
        loosened.into_iter().chain(self.stated_bytes_per_s).map(|rate| rate as u64).min()
    }

    /// Whether the line has lately had a queue.
    pub fn was_queued(&self, now: Micros) -> bool {
        now < self.queued_until
    }

    /// The most loss that redundancy should make up for. On a line that has run full, more would feed on its own drops.
    pub fn most_loss(&self) -> f32 {
        self.measured_bytes_per_s.map_or(1.0, |_| self.own_loss() as f32)
    }

    /// The usual share leaves out the peers that were worst off, if only by chance.
    fn own_loss(&self) -> f64 {
        (self.usual_share * 4.0 / 3.0).min(0.5)
    }

    /// A `watched` peer is one whose reports are heard.
    pub fn on_sent(&mut self, now: Micros, bytes: usize, watched: bool) {
        self.end_period_if_over(now);
        self.period.sent_bytes += bytes;
        self.period.watched_bytes += if watched { bytes } else { 0 };
    }

    pub fn on_report(
        &mut self,
        now: Micros,
        peer: PublicKey,
        [queueing, round_trip]: [Micros; 2],
        sample: DeliverySample,
    ) {
        self.end_period_if_over(now);
        self.period.least_round_trip = Some(self.period.least_round_trip.unwrap_or(NEVER).min(round_trip));
        let report = self.period.reports.entry(peer).or_default();
        *report = (queueing, report.1.plus(sample));
    }

    fn end_period_if_over(&mut self, now: Micros) {
        if now < self.period.started_at + PERIOD {
            return;
        }
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        if period.reports.len() >= LEAST_PEERS {
            self.judge(now, period.read(now));
        }
        let is_outdated = |rate| now > self.proved_at + self.memory || self.bytes_per_s > OUTGROWN * rate;
        if self.measured_bytes_per_s.is_some_and(is_outdated) {
            self.forget();
        }
    }

    /// A line that has lately been full is likely to fill again, even if its cut has lapsed.
    fn was_full(&self, now: Micros) -> bool {
        self.memory > 0 && now < self.proved_at + MEMORY.1
    }

    fn judge(&mut self, now: Micros, reading: Reading) {
        let Reading { queueing, missing_share, .. } = reading;
        let previous = std::mem::replace(&mut self.previous, reading);
        let (is_queued, was_full) = (queueing >= QUEUED, self.was_full(now));
        if is_queued {
            self.queued_until = now + AFTERMATH;
        }
        // What one period has sent shows only in the next one's reports.
        let sent_bytes_per_s = reading.sent_bytes_per_s.min(previous.sent_bytes_per_s);
        let is_used_up = sent_bytes_per_s >= USED_UP * self.bytes_per_s;
        let carried_bytes_per_s = reading.arrived_bytes_per_s / (1.0 - self.own_loss());
        let drained = |rate: f64| rate * (1.0 - (queueing as f64 / DRAIN_WITHIN as f64).min(MAX_DRAIN_SHARE));

        let is_unusual = missing_share > self.usual_share + MARGIN + self.usual_share.min(1.0 - self.usual_share) / 3.0;
        let is_overrun = missing_share > SUSPECT_SHARE && reading.has_trace_of_queue;
        let is_dropping = is_unusual && (is_queued || was_full || is_overrun);
        let is_overflowing = queueing >= DEEP_QUEUE.max(previous.queueing + MS);
        let load = carried_bytes_per_s.min(reading.sent_bytes_per_s.max(previous.sent_bytes_per_s));
        let is_surge = is_queued && is_dropping && load > SURGE * self.calm_bytes_per_s;
        if !is_queued {
            self.calm_bytes_per_s += (sent_bytes_per_s.min(carried_bytes_per_s) - self.calm_bytes_per_s) / 8.0;
        }
        self.shares.extend((!was_full && !is_queued).then_some(missing_share));
        if self.shares.len() > USUAL_AFTER_PERIODS
            && let Some(share) = self.shares.pop_front()
        {
            self.usual_share += (share - self.usual_share) / 8.0;
        }
        if let Some(measured) = self.measured_bytes_per_s.filter(|_| is_queued || is_unusual) {
            self.set(self.bytes_per_s.min(drained(measured)));
            if is_queued && is_used_up || queueing >= LONG_QUEUE {
                self.proved_at = now;
            }
        }
        if now < self.deaf_until {
            return;
        } else if is_dropping || is_overflowing {
            let weight = if is_surge { SURGE_WEIGHT } else { 1 };
            (self.drops, self.raises) = (self.drops + weight, 0);
            self.carried_bytes_per_s +=
                (carried_bytes_per_s - self.carried_bytes_per_s) * f64::from(weight) / f64::from(self.drops);
            if self.drops >= PERIODS_OF_DROPS {
                self.cut(now, reading, drained(self.carried_bytes_per_s));
            }
            return;
        }
        self.drops = self.drops.saturating_sub(2);
        self.cuts.take_if(|(first, _)| reading.total_share < first.total_share / 2.0);
        if is_queued || !is_used_up {
            self.raises = 0;
        } else if queueing < QUEUE_BEGINS {
            self.raises = MAX_RAISES.min(self.raises + 1);
            let raised = self.bytes_per_s * (1.0 + GROWTH_STEP * f64::from(self.raises));
            self.set(if self.is_assumed() { raised.max(sent_bytes_per_s.min(carried_bytes_per_s)) } else { raised });
        }
    }

    fn cut(&mut self, now: Micros, reading: Reading, to_bytes_per_s: f64) {
        (self.drops, self.deaf_until) = (PERIODS_OF_DROPS / 2, now + reading.round_trip);
        self.shares.clear();
        if self.cuts.is_none() {
            self.memory = if self.was_full(now) { MEMORY.1 } else { MEMORY.0 };
        }
        let (first, cuts) = self.cuts.get_or_insert((reading, 0));
        *cuts += 1;
        let has_slowed = reading.sent_bytes_per_s < 0.6 * first.sent_bytes_per_s;
        let is_tried = *cuts >= if has_slowed || reading.queueing >= QUEUED { CUTS_IN_VAIN.0 } else { CUTS_IN_VAIN.1 };
        let share = first.total_share;
        let has_helped = reading.total_share < share - 0.2 * share.min(1.0 - share);
        let may_be_own = reading.queueing < if reading.missing_share < SUSPECT_SHARE { DEEP_QUEUE } else { QUEUED };
        if is_tried && !has_helped && may_be_own {
            (self.usual_share, self.cuts, self.memory) = (share.min(0.9), None, 0);
            return self.forget();
        }
        // Reports come in lumps, which can make it seem that more was carried than was sent.
        let most = self.bytes_per_s.max(self.measured_bytes_per_s.unwrap_or(0.0));
        self.measured_bytes_per_s = Some(self.carried_bytes_per_s.min(most).max(LEAST_BYTES_PER_S));
        self.set(to_bytes_per_s.max(LEAST_BYTES_PER_S).min(self.bytes_per_s));
        self.proved_at = now;
    }

    fn forget(&mut self) {
        self.measured_bytes_per_s = None;
        self.bytes_per_s = self.stated_bytes_per_s.unwrap_or(ASSUMED_BYTES_PER_S.max(self.bytes_per_s));
    }

    fn set(&mut self, bytes_per_s: f64) {
        self.bytes_per_s = bytes_per_s.min(self.stated_bytes_per_s.unwrap_or(f64::MAX));
    }
}
