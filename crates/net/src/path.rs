//! What is known of the way to one peer, and what may be sent on it. It outlives sessions.

use std::sync::Arc;

use tidewater_rules::PublicKey;

use crate::{
    Class, Config, MS, Micros, SECOND,
    distance::{Delays, DeliverySample, Lengthening},
    endpoint::Shared,
    inbound::report_delay,
    limits::Bucket,
    message::Shape,
    offload::Offload,
    pacer::{Evidence, QUEUED},
    plan::Plan,
    redundancy::{Loss, Tally},
    throttle::Throttle,
};

/// For `Urgent` and `Bulk`.
const MAX_WINDOW_BYTES: [usize; 2] = [4 << 20, 2 << 20];
const LEAST_WINDOW_BYTES: [usize; 2] = [256 << 10, 128 << 10];
/// The queueing delay at which windows shrink.
const QUEUEING: Micros = 25 * MS;
/// A link gives way only to a queue that has stood for this long. A machine that stalls leaves one that is gone sooner.
const LASTING: Micros = 120 * MS;
/// A line that drops most of a window has a queue too short for it, and perhaps too short to show as delay. For this
/// long `Bulk` then goes a block at a time.
const CHOKED_FOR: Micros = SECOND;
/// How much longer a link may get after it was found to be longer. Growth without end is a queue that the cut was too small for.
const MOST_GROWTH: Micros = 100 * MS;
/// A path has got longer once every round trip of this time has exceeded the least by [`QUEUEING`].
const LONGER_AFTER: Micros = 2 * SECOND;
const LEAST_REORDERING: Micros = 3 * MS;
/// A link whose redundancy was cut to nothing has all of it again after this long without a queue.
const SHARE_RECOVERY: Micros = SECOND;
/// A message of one datagram keeps this share, which is one copy where the loss is heavy.
const LEAST_WHOLE_SHARE: f32 = 0.3;
/// A link is quiet if a report covers fewer datagrams than this.
const QUIET_DATAGRAMS: f32 = 10.0;
/// How often a link adds to the node's prior and consults it, and the most that it adds. No one link can dominate.
const PRIOR_EVERY: Micros = 100 * MS;
const PRIOR_SHARE_DATAGRAMS: f32 = 32.0;

/// The lowest value of about half a minute, and when it was seen.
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
    least: Least,
    /// Since when every round trip has been much longer than that.
    longer_since: Option<Micros>,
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
    /// The standing queue on the way to the peer, by its last report.
    queueing: Micros,
    /// Since when every report has shown one.
    queued_since: Option<Micros>,
    /// The part of the reported delay that is taken for distance, and the budget's verdict that this follows.
    added_length: Micros,
    most_added_length: Micros,
    lengthening: Option<Lengthening>,
    reported_at: Micros,
    /// By how much the `Bulk` bytes lost lately exceed those that have arrived.
    excess_lost_bytes: usize,
    choked_until: Option<Micros>,
    /// How much of the redundancy that the loss calls for is sent, and when that may next be halved.
    redundancy_share: f32,
    halve_at: Micros,
    pub pace: Bucket,
    pub offload: Offload,
    pub throttle: Arc<Throttle>,
}

impl Path {
    pub fn new(config: &Config) -> Self {
        Self {
            priority: false,
            round_trip: 30 * MS,
            deviation: 5 * MS,
            least: Least::default(),
            longer_since: None,
            calm: Least::default(),
            samples: 0,
            own: Tally::default(),
            unshared: Tally::default(),
            loss: Loss::default(),
            estimate_at: 0,
            share_at: 0,
            windows: [(MAX_WINDOW_BYTES[0], 0), (512 << 10, 0)],
            queueing: 0,
            queued_since: None,
            added_length: 0,
            most_added_length: 0,
            lengthening: None,
            reported_at: 0,
            excess_lost_bytes: 0,
            choked_until: None,
            redundancy_share: 1.0,
            halve_at: 0,
            pace: Bucket::new(config.bulk_bytes_per_s, 256 << 10),
            offload: Offload::default(),
            throttle: Arc::default(),
        }
    }

    pub fn on_round_trip(&mut self, now: Micros, measured: Micros) {
        if self.samples == 0 {
            (self.round_trip, self.deviation) = (measured, measured / 8);
        }
        // A sample that spans a pause of either process says little about the next.
        let sample = measured.min(4 * self.round_trip + 100 * MS);
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(sample)) / 4;
        self.round_trip = (7 * self.round_trip + sample) / 8;
        self.samples = self.samples.saturating_add(1);
        let is_longer = self.least.get().is_some_and(|least| sample > least + QUEUEING);
        self.longer_since = is_longer.then(|| self.longer_since.unwrap_or(now));
        if self.longer_since.take_if(|since| now >= *since + LONGER_AFTER).is_some() {
            (self.least, self.calm) = Default::default();
        }
        self.least.add(now, sample);
        if self.samples >= 8 {
            self.calm.add(now, self.round_trip);
        }
    }

    /// Takes a report's word on the standing queue, and on the bytes that it covers since the last one.
    ///
    /// The queue may be on the peer's line, which many senders share, so each halves its redundancy and regains it slowly.
    /// A peer without priority is often just short of processor time, and lives on `Gossip`, so it keeps its redundancy.
    pub fn on_queueing(
        &mut self,
        now: Micros,
        shared: &Shared,
        peer: PublicKey,
        delay: Micros,
        sample: DeliverySample,
    ) {
        self.queueing = delay;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.reported_at, now));
        if !self.priority {
            return;
        }
        let carried_bytes = (sample.arrived_bytes as f32 / (1.0 - self.loss(now, shared).rate.min(0.5))) as usize;
        let mut pacer = shared.pacer.lock();
        let queueing = self.less_distance(delay, elapsed, pacer.lengthening());
        let delays = Delays { added: delay, queueing, round_trip: self.round_trip };
        pacer.hear(now, Evidence { peer, delays, sample, carried_bytes });
        self.queueing = queueing;
        self.queued_since = (queueing >= QUEUED).then(|| self.queued_since.unwrap_or(now));
        if queueing < QUEUED {
            self.redundancy_share = (self.redundancy_share + elapsed as f32 / SHARE_RECOVERY as f32).min(1.0);
        } else if now >= self.halve_at && self.has_lasting_queue() {
            self.redundancy_share /= 2.0;
            self.halve_at = now + self.timeout(Class::Urgent);
        }
    }

    fn has_lasting_queue(&self) -> bool {
        self.queued_since.is_some_and(|since| self.reported_at >= since + LASTING)
    }

    /// The link's new length is the least delay that it has reported since the verdict, and the growth that this allows.
    fn less_distance(&mut self, delay: Micros, elapsed: Micros, lengthening: Option<Lengthening>) -> Micros {
        let is_new = std::mem::replace(&mut self.lengthening, lengthening) != lengthening;
        if is_new {
            self.most_added_length = delay + MOST_GROWTH;
        }
        let most = delay.min(self.most_added_length);
        self.added_length = match lengthening {
            None => 0,
            Some(_) if is_new => delay,
            Some(verdict) => most.min(self.added_length + (verdict.growth * elapsed as f64) as Micros),
        };
        delay - self.added_length
    }

    pub fn least_round_trip(&self) -> Option<Micros> {
        self.least.get()
    }

    /// How many of the redundant datagrams that the loss calls for are sent.
    pub fn thin(&self, wanted: usize, is_small: bool) -> usize {
        (wanted as f32 * self.redundancy_share.max(if is_small { LEAST_WHOLE_SHARE } else { 0.0 })).round() as usize
    }

    fn jitter(&self) -> Micros {
        self.calm.get().zip(self.least.get()).map_or(0, |(calm, least)| 2 * calm.saturating_sub(least))
    }

    /// How long after a block was sent a report that lacks it means loss rather than reordering.
    pub fn loss_delay(&self) -> Micros {
        self.round_trip + (2 * self.deviation).max(LEAST_REORDERING)
    }

    /// By how much a later datagram can overtake an earlier one, once the link's jitter is known.
    pub fn reordering(&self) -> Option<Micros> {
        self.calm.get().map(|_| self.jitter().max(LEAST_REORDERING))
    }

    /// How long after a block was sent its report is overdue.
    pub fn timeout(&self, class: Class) -> Micros {
        self.loss_delay() + report_delay(class)
    }

    /// How long a block may go without a report before the path counts as backed up: a timeout, and a short queue.
    pub fn patience(&self, class: Class) -> Micros {
        self.timeout(class) + QUEUEING
    }

    /// Whether the node's ration lets a short or a `long` transmission start.
    pub fn may_send(&self, now: Micros, shared: &Shared, long: bool) -> bool {
        self.priority || shared.ration.allows(now, long)
    }

    /// Takes what a report has `acknowledged` of `Bulk`, and what it says is `needed` of the bytes still `in_flight`.
    pub fn on_bulk_losses(
        &mut self,
        now: Micros,
        shared: &Shared,
        acknowledged: usize,
        needed: usize,
        in_flight: usize,
    ) {
        let lane = Class::Bulk as usize;
        self.excess_lost_bytes = (self.excess_lost_bytes + needed).saturating_sub(acknowledged);
        // A stream cannot live on one block at a time, and any queue drops a burst now and then. So its repairs must be lost too.
        let bearable = if self.priority { in_flight / 2 } else { in_flight };
        if self.excess_lost_bytes > bearable.max(LEAST_WINDOW_BYTES[lane] * 3 / 4) {
            self.excess_lost_bytes = 0;
            self.windows[lane].0 = self.windows[lane].0.min(in_flight / 2).max(LEAST_WINDOW_BYTES[lane]);
            self.choked_until = Some(now + CHOKED_FOR);
            shared.counters.chokes.add(1);
        }
        self.choked_until.take_if(|until| now >= *until);
    }

    /// The plan of a `Bulk` block, less the redundancy that would only push the block itself out of a short queue.
    pub fn fit_bulk(&self, plan: Plan) -> Plan {
        let most_shards = plan.needed + plan.needed.div_ceil(8);
        if self.choked_until.is_some() { Plan::at_once(plan.needed, plan.shards.min(most_shards)) } else { plan }
    }

    pub fn window(&self, class: Class) -> usize {
        if class == Class::Bulk && self.choked_until.is_some() {
            return 1;
        }
        self.windows.get(class as usize).map_or(usize::MAX, |(window, _)| *window)
    }

    /// Sizes a class's window. Loss alone does not mean congestion on these links, and a busy processor causes delay alone.
    /// So both together halve it, and only `Bulk` gives way to delay.
    pub fn on_report(&mut self, now: Micros, class: Class, acknowledged: usize, in_flight: usize, lost: bool) {
        let gives_way = class == Class::Bulk || !self.priority || self.has_lasting_queue();
        let (lane, queued) = (class as usize, gives_way && self.queueing >= QUEUEING);
        let (full, delayed) = (lost && queued, class == Class::Bulk && queued);
        let (window, shrink_at) = &mut self.windows[lane];
        if !full && !delayed {
            *window += acknowledged / 4;
        } else if now >= *shrink_at && (full || acknowledged > 0) {
            *window = if full { in_flight.min(*window) / 2 } else { *window * 3 / 4 };
            *shrink_at = now + self.round_trip;
        }
        *window = (*window).clamp(LEAST_WINDOW_BYTES[lane], MAX_WINDOW_BYTES[lane]);
    }

    /// A receiver leaves out what a queue has dropped, by the delay of the datagrams around it. On a quiet link those are
    /// too far apart to show it, so its counts are left out here if this node's line has been full.
    pub fn on_counts(&mut self, shared: &Shared, new: Tally) {
        let was_full = shared.pacer.lock().was_full(new.at);
        if new.datagrams < QUIET_DATAGRAMS && was_full {
            return;
        }
        self.estimate_at = 0;
        // Drops beside a queue are the budget's and the windows' to answer.
        let may_be_limited = self.priority && !was_full && self.queueing < QUEUED;
        // What a higher rate has lost would bring back the redundancy that has caused it.
        if may_be_limited && self.throttle.on_counts(new, self.round_trip, &shared.call_for_lull) {
            (self.own, self.unshared) = Default::default();
            return;
        }
        self.own.add(new);
        self.unshared.add(new);
    }

    /// Adds this link's news to the node's prior. Only for peers that the node chose.
    pub fn share(&mut self, now: Micros, shared: &Shared) {
        if now >= self.share_at && self.unshared.datagrams > 0.0 {
            shared.prior_loss.lock().add(std::mem::take(&mut self.unshared).at_most(PRIOR_SHARE_DATAGRAMS));
            self.share_at = now + PRIOR_EVERY;
        }
    }

    pub fn loss(&mut self, now: Micros, shared: &Shared) -> Loss {
        if now >= self.estimate_at {
            let prior = *shared.prior_loss.lock();
            let own = self.own.aged(now);
            self.loss = Loss::estimate(own, prior.aged(now)).at_most(self.throttle.most_loss().unwrap_or(1.0));
            self.estimate_at = now + PRIOR_EVERY;
        }
        self.loss
    }

    /// Plans the shards of a block of which `needed` must arrive, as reliably as for `class`.
    pub fn plan(&mut self, now: Micros, shared: &Shared, class: Class, shape: Shape, needed: usize) -> Plan {
        let (loss, is_whole) = (self.loss(now, shared), shape.shards == 1);
        let plan = if class == Class::Urgent || (self.priority && is_whole) {
            loss.plan_prompt(class, needed, is_whole)
        } else {
            loss.plan_unhurried(class, needed)
        };
        let thinned = plan.thinned(self.redundancy_share.max(if is_whole { LEAST_WHOLE_SHARE } else { 0.0 }));
        shared.counters.blocks_capped.add(usize::from(thinned.shards < plan.shards));
        thinned
    }
}
