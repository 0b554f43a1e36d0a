//! What is known of the way to one peer, and what may be sent on it. It outlives sessions.

use crate::{
    Class, Config, MS, Micros, SECOND,
    endpoint::Shared,
    inbound::report_delay,
    limits::Bucket,
    line::{SHADOW, Verdict},
    redundancy::{Loss, Tally},
};

/// For `Urgent` and `Bulk`.
const MAX_WINDOW_BYTES: [usize; 2] = [4 << 20, 2 << 20];
const LEAST_WINDOW_BYTES: [usize; 2] = [256 << 10, 128 << 10];
/// The least while a line is full, since many links share it. One block may always be on its way.
const CROWDED_WINDOW_BYTES: usize = 8 << 10;
/// Queueing delays at which `Bulk` backs off, and at which redundancy stops.
const QUEUEING: Micros = 25 * MS;
const CONGESTED: Micros = 150 * MS;
/// This much counts toward the node's own line being full.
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
    /// For `Urgent` and `Bulk`: the window, and when it may next shrink.
    windows: [(usize, Micros); 2],
    /// Until then, losses are put down to a full queue.
    queued_until: Micros,
    verdict: Verdict,
    verdict_at: Micros,
    /// Until then, the node's own line, or the peer's, counts as full.
    shadow_until: Micros,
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
            windows: [(MAX_WINDOW_BYTES[0], 0), (512 << 10, 0)],
            queued_until: 0,
            verdict: Verdict::default(),
            verdict_at: 0,
            shadow_until: 0,
            pace: Bucket::new(config.bulk_bytes_per_s, 256 << 10),
            redundancy: allowance(),
            repair: allowance(),
        }
    }

    pub fn on_round_trip(&mut self, now: Micros, measured: Micros) {
        if self.samples == 0 {
            (self.round_trip, self.deviation) = (measured, measured / 8);
        }
        // A sample that spans a pause of either process says little about the next.
        let sample = measured.min(4 * self.round_trip + 100 * MS);
        self.latest_round_trip = sample;
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(sample)) / 4;
        self.round_trip = (7 * self.round_trip + sample) / 8;
        self.samples = self.samples.saturating_add(1);
        self.least.add(now, sample);
        if self.samples >= 8 {
            self.calm.add(now, self.round_trip);
        }
        // Links without priority have too few samples to notice a short queue, or to wait for their average.
        let queued = if self.priority { self.queueing() >= QUEUEING } else { self.beyond_calm(measured) >= CONGESTED };
        if queued {
            self.queued_until = now + QUEUE_SHADOW;
        }
        self.verdict.queued |= self.queueing() >= LINE_QUEUEING;
    }

    /// The delay that jitter does not explain. One quick sample ends it, since a link that carries only `Gossip` gets a
    /// sample a second.
    fn queueing(&self) -> Micros {
        self.beyond_calm(self.round_trip.min(self.latest_round_trip))
    }

    fn beyond_calm(&self, round_trip: Micros) -> Micros {
        let Some(least) = self.least.get() else { return 0 };
        round_trip.saturating_sub(least + self.jitter())
    }

    fn jitter(&self) -> Micros {
        self.calm.get().zip(self.least.get()).map_or(0, |(calm, least)| 2 * calm.saturating_sub(least))
    }

    /// How long a block and its report take with no queue, and a margin.
    pub fn calm_timeout(&self, class: Class) -> Micros {
        self.calm.get().unwrap_or(self.round_trip) + self.jitter() + report_delay(class) + QUEUEING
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
        self.windows.get(class as usize).map_or(usize::MAX, |(window, _)| *window)
    }

    /// Sizes a class's window. Loss alone does not mean congestion on these links, and a busy processor causes delay alone.
    /// So both together halve it, and only `Bulk` gives way to delay.
    pub fn on_report(&mut self, now: Micros, class: Class, acknowledged: usize, in_flight: usize, lost: bool) {
        let (lane, crowded) = (class as usize, now < self.shadow_until);
        let full = lost && (crowded || now < self.queued_until);
        let delayed = class == Class::Bulk && self.queueing() >= QUEUEING;
        let (window, shrink_at) = &mut self.windows[lane];
        if !full && !delayed {
            *window += acknowledged / 4;
        } else if now >= *shrink_at && (full || acknowledged > 0) {
            *window = if full { in_flight.min(*window) / 2 } else { *window * 3 / 4 };
            *shrink_at = now + self.round_trip;
        }
        let least = if crowded { CROWDED_WINDOW_BYTES } else { LEAST_WINDOW_BYTES[lane] };
        *window = least.max(*window).min(MAX_WINDOW_BYTES[lane]);
    }

    /// Notes a block of so many data shards that needs repair. One that lacks them all may only have been overtaken.
    pub fn on_hole(&mut self, now: Micros, lacking: usize, shards: usize) {
        if lacking == shards {
            return;
        }
        self.verdict.lacking += lacking;
        self.verdict.shards += shards;
        if self.priority && now < self.queued_until && self.verdict.is_failing() {
            self.shadow_until = now + SHADOW;
        }
    }

    /// Tells the node's line what this link has met, if that is due, and forgets the losses that the line explains.
    pub fn give_verdict(&mut self, now: Micros, shared: &Shared) {
        if self.priority && now >= self.verdict_at {
            let (due, until) = shared.line.lock().hear(now, std::mem::take(&mut self.verdict));
            (self.verdict_at, self.shadow_until) = (due, until.max(self.shadow_until));
        }
        if now < self.shadow_until {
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
            shared.line.lock().prior.add(std::mem::take(&mut self.unshared).at_most(PRIOR_SHARE_DATAGRAMS));
            self.share_at = now + PRIOR_EVERY;
        }
    }

    pub fn loss(&mut self, now: Micros, shared: &Shared) -> Loss {
        if now >= self.estimate_at {
            let prior = shared.line.lock().prior;
            self.loss = Loss::estimate(self.own.aged(now), prior.aged(now));
            self.estimate_at = now + PRIOR_EVERY;
        }
        self.loss
    }

    /// How many shards of `bytes` each to send for `needed` to arrive, as far as the caps allow.
    pub fn shards(&mut self, now: Micros, shared: &Shared, class: Class, needed: usize, bytes: usize) -> usize {
        // At a full line a repair delays a long message less than its redundancy would delay the rest.
        let is_waiting = needed > 1 && now < self.shadow_until.min(self.queued_until);
        let wanted = self.loss(now, shared).shards(if is_waiting { Class::Bulk } else { class }, needed) - needed;
        if wanted == 0 {
            return needed;
        }
        let mut node = shared.redundancy.lock();
        // Only `Urgent` messages to peers with priority may use the last half of the node's allowance.
        let reserved = if self.priority && class.is_urgent() { 0 } else { shared.redundancy_reserve() };
        let allowed = self.redundancy.available(now).min(node.available(now).saturating_sub(reserved));
        // A peer that is short of processor time looks congested too. Followers live on `Gossip`, which is never
        // repaired, so their links keep the redundancy that they had before the delay.
        let extra = if self.priority && self.queueing() >= CONGESTED { 0 } else { wanted.min(allowed / bytes) };
        node.spend(extra * bytes);
        self.redundancy.spend(extra * bytes);
        shared.counters.redundant_bytes.add(extra * bytes);
        shared.counters.blocks_capped.add(usize::from(extra < wanted));
        needed + extra
    }
}
