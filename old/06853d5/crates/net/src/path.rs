//! What is known of the way to one peer, and what may be sent on it. It outlives sessions.

use crate::{
    Class, Config, MS, Micros, SECOND,
    endpoint::Shared,
    inbound::report_delay,
    limits::Bucket,
    redundancy::{Loss, Tally},
};

const URGENT_WINDOW_BYTES: usize = 4 << 20;
const BULK_WINDOW_BYTES: (usize, usize) = (128 << 10, 2 << 20);
/// Delays above the least round trip at which `Bulk` backs off, and at which redundancy stops.
const QUEUEING: Micros = 25 * MS;
const CONGESTED: Micros = 150 * MS;
/// How often a link adds to the node's prior and consults it, and the most that it adds. No one link can dominate.
const PRIOR_EVERY: Micros = 100 * MS;
const PRIOR_SHARE_DATAGRAMS: f32 = 32.0;

pub struct Path {
    /// The peer is exempt from the limits that strangers share.
    pub priority: bool,
    pub round_trip: Micros,
    deviation: Micros,
    /// The least round trip of late, and when it was measured.
    least: Option<(Micros, Micros)>,
    own: Tally,
    unshared: Tally,
    loss: Loss,
    estimate_at: Micros,
    share_at: Micros,
    bulk_window: usize,
    shrink_at: Micros,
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
            least: None,
            own: Tally::default(),
            unshared: Tally::default(),
            loss: Loss::default(),
            estimate_at: 0,
            share_at: 0,
            bulk_window: 512 << 10,
            shrink_at: 0,
            pace: Bucket::new(config.bulk_bytes_per_s, 256 << 10),
            redundancy: allowance(),
            repair: allowance(),
        }
    }

    pub fn on_round_trip(&mut self, now: Micros, sample: Micros) {
        if self.least.is_none() {
            (self.round_trip, self.deviation) = (sample, sample / 8);
        }
        // A sample that spans a pause of either process says little about the next.
        let sample = sample.min(4 * self.round_trip + 100 * MS);
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(sample)) / 4;
        self.round_trip = (7 * self.round_trip + sample) / 8;
        if self.least.is_none_or(|(least, at)| sample <= least || now > at + 30 * SECOND) {
            self.least = Some((sample, now));
        }
    }

    fn queueing(&self) -> Micros {
        self.least.map_or(0, |(least, _)| self.round_trip.saturating_sub(least))
    }

    /// How long after a block was sent a report that lacks it means loss rather than reordering.
    pub fn loss_delay(&self) -> Micros {
        self.round_trip + (2 * self.deviation).max(3 * MS)
    }

    /// How long after a block was sent its report is overdue.
    pub fn timeout(&self, class: Class) -> Micros {
        self.loss_delay() + report_delay(class)
    }

    pub fn window(&self, class: Class) -> usize {
        if class == Class::Bulk { self.bulk_window } else { URGENT_WINDOW_BYTES }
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

    pub fn on_counts(&mut self, new: Tally) {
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
