//! What is known of the way to one peer, and what may be sent on it. It outlives sessions.

use crate::{
    Class, Config, MS, Micros, SECOND,
    endpoint::Shared,
    inbound::report_delay,
    limits::Bucket,
    line::Verdict,
    redundancy::{Loss, Tally},
};

const URGENT_WINDOW_BYTES: (usize, usize) = (256 << 10, 4 << 20);
const BULK_WINDOW_BYTES: (usize, usize) = (128 << 10, 2 << 20);
/// Queueing delays at which `Bulk` backs off, and at which redundancy stops.
const QUEUEING: Micros = 25 * MS;
const CONGESTED: Micros = 150 * MS;
/// One sample with this much counts toward the node's own line being full.
const LINE_QUEUEING: Micros = 10 * MS;
/// What a full queue has dropped is reported up to this long after it has drained.
const QUEUE_SHADOW: Micros = 200 * MS;
/// How often a link adds to the node's prior and consults it, and the most that it adds. No one link can dominate.
const PRIOR_EVERY: Micros = 100 * MS;
const PRIOR_SHARE_DATAGRAMS: f32 = 32.0;

/// The lowest value of the last 30 s or so, and when it was seen.
#[derive(Default)]
struct Least(Option<(Micros, Micros)>);

impl Least {
    fn add(&mut self, now: Micros, value: Micros) {
        if self.0.is_none_or(|(least, at)| value <= least || now > at + 30 * SECOND) {
            self.0 = Some((value, now));
        }
    }

    fn get(&self) -> Option<Micros> {
        self.0.map(|(least, _)| least)
    }
}

pub struct Path {
    /// The peer is exempt from the limits that strangers share.
    pub priority: bool,
    pub round_trip: Micros,
    deviation: Micros,
    latest_round_trip: Micros,
    least: Least,
    /// The least smoothed round trip, once that rests on enough samples. Jitter keeps it above `least`.
    calm: Least,
    samples: u8,
    own: Tally,
    unshared: Tally,
    loss: Loss,
    estimate_at: Micros,
    share_at: Micros,
    bulk_window: usize,
    shrink_at: Micros,
    /// Until then, losses are put down to a full queue. Only with priority: other links have too few round trip samples.
    queued_until: Micros,
    urgent_window: usize,
    halve_at: Micros,
    pub verdict: Verdict,
    verdict_at: Micros,
    pub pace: Bucket,
    redundancy: Bucket,
    pub repair: Bucket,
}

impl Path {
    pub fn new(config: &Config) -> Self {
        let allowance = || Bucket::new(config.link_redundancy_bytes_per_s, config.link_redundancy_bytes_per_s / 20 + 1);
        Self {
            priority: false,
            round_trip: 30 * MS,
            deviation: 5 * MS,
            latest_round_trip: 0,
            least: Least::default(),
            calm: Least::default(),
            samples: 0,
            own: Tally::default(),
            unshared: Tally::default(),
            loss: Loss::default(),
            estimate_at: 0,
            share_at: 0,
            bulk_window: 512 << 10,
            shrink_at: 0,
            queued_until: 0,
            urgent_window: URGENT_WINDOW_BYTES.1,
            halve_at: 0,
            verdict: Verdict::default(),
            verdict_at: 0,
            pace: Bucket::new(config.bulk_bytes_per_s, 256 << 10),
            redundancy: allowance(),
            repair: allowance(),
        }
    }

    pub fn on_round_trip(&mut self, now: Micros, sample: Micros) {
        if self.samples == 0 {
            (self.round_trip, self.deviation) = (sample, sample / 8);
        }
        // A sample that spans a pause of either process says little about the next.
        let sample = sample.min(4 * self.round_trip + 100 * MS);
        self.latest_round_trip = sample;
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(sample)) / 4;
        self.round_trip = (7 * self.round_trip + sample) / 8;
        self.samples = self.samples.saturating_add(1);
        self.least.add(now, sample);
        if self.samples >= 8 {
            self.calm.add(now, self.round_trip);
        }
        if self.priority && self.queueing() >= QUEUEING {
            self.queued_until = now + QUEUE_SHADOW;
        }
        self.verdict.queued |= self.beyond_jitter(sample) >= LINE_QUEUEING;
    }

    /// The delay that jitter does not explain. One quick sample ends it, since a link that carries only `Gossip` gets a
    /// sample a second.
    fn queueing(&self) -> Micros {
        self.beyond_jitter(self.round_trip.min(self.latest_round_trip))
    }

    fn beyond_jitter(&self, round_trip: Micros) -> Micros {
        let Some(least) = self.least.get() else { return 0 };
        let jitter = 2 * self.calm.get().unwrap_or(least).saturating_sub(least);
        round_trip.saturating_sub(least + jitter)
    }

    pub fn calm_round_trip(&self) -> Micros {
        self.calm.get().unwrap_or(self.round_trip)
    }

    /// How long after a block was sent a report that lacks it means loss rather than reordering.
    pub fn loss_delay(&self) -> Micros {
        self.round_trip + (2 * self.deviation).max(3 * MS)
    }

    /// How long after a block was sent its report is overdue.
    pub fn timeout(&self, class: Class) -> Micros {
        self.loss_delay() + report_delay(class)
    }

    /// Whether the node's ration lets a short or a `long` transmission start.
    pub fn may_send(&self, now: Micros, shared: &Shared, long: bool) -> bool {
        self.priority || shared.ration.allows(now, long)
    }

    pub fn window(&self, class: Class) -> usize {
        if class == Class::Bulk { self.bulk_window } else { self.urgent_window }
    }

    /// Sizes the `Bulk` window by delay, since loss on these links does not mean congestion.
    pub fn on_bulk_acknowledged(&mut self, now: Micros, bytes: usize) {
        if self.queueing() < QUEUEING {
            self.bulk_window = (self.bulk_window + bytes / 4).min(BULK_WINDOW_BYTES.1);
        } else if now >= self.shrink_at {
            self.bulk_window = (self.bulk_window * 3 / 4).max(BULK_WINDOW_BYTES.0);
            self.shrink_at = now + self.round_trip;
        }
    }

    /// Sizes the `Urgent` window. It shrinks only for loss and delay together: a busy processor causes delay alone.
    pub fn on_urgent_report(&mut self, now: Micros, acknowledged: usize, in_flight: usize, lost: bool) {
        if !lost || now >= self.queued_until {
            self.urgent_window = (self.urgent_window + acknowledged / 4).min(URGENT_WINDOW_BYTES.1);
        } else if now >= self.halve_at {
            self.urgent_window = (self.urgent_window.min(in_flight) / 2).max(URGENT_WINDOW_BYTES.0);
            self.halve_at = now + self.round_trip;
        }
    }

    /// Tells the node's line what this link has met, if that is due. Call it after a report.
    pub fn give_verdict(&mut self, now: Micros, shared: &Shared) {
        if self.priority && now >= self.verdict_at {
            self.verdict_at = shared.line.hear(now, std::mem::take(&mut self.verdict), &shared.prior);
        }
        if shared.line.casts_shadow(now) {
            (self.own, self.unshared) = Default::default();
        }
    }

    /// Redundancy against a full queue's drops would keep that queue full, so they are not counted.
    pub fn on_counts(&mut self, new: Tally) {
        if new.at < self.queued_until {
            return;
        }
        self.own.add(new);
        self.unshared.add(new);
        self.estimate_at = 0;
    }

    /// Adds this link's news to the node's prior. Only for peers that the node chose.
    pub fn share(&mut self, now: Micros, shared: &Shared) {
        if now >= self.share_at && self.unshared.datagrams > 0.0 {
            shared.prior.lock().add(std::mem::take(&mut self.unshared).at_most(PRIOR_SHARE_DATAGRAMS));
            self.share_at = now + PRIOR_EVERY;
        }
    }

    pub fn loss(&mut self, now: Micros, shared: &Shared) -> Loss {
        if now >= self.estimate_at {
            let prior = *shared.prior.lock();
            self.loss = Loss::estimate(self.own.aged(now), prior.aged(now));
            self.estimate_at = now + PRIOR_EVERY;
        }
        self.loss
    }

    /// How many shards of `bytes` each to send for `needed` to arrive, as far as the caps allow.
    pub fn shards(&mut self, now: Micros, shared: &Shared, class: Class, needed: usize, bytes: usize) -> usize {
        let wanted = self.loss(now, shared).shards(class, needed) - needed;
        if wanted == 0 {
            return needed;
        }
        let mut node = shared.redundancy.lock();
        // Only `Urgent` messages to peers with priority may use the last half of the node's allowance.
        let reserved = if self.priority && class == Class::Urgent { 0 } else { shared.redundancy_reserve() };
        let allowed = self.redundancy.available(now).min(node.available(now).saturating_sub(reserved));
        let extra = if self.queueing() < CONGESTED { wanted.min(allowed / bytes) } else { 0 };
        node.spend(extra * bytes);
        self.redundancy.spend(extra * bytes);
        shared.counters.redundant_bytes.add(extra * bytes);
        shared.counters.blocks_capped.add(usize::from(extra < wanted));
        needed + extra
    }
}
