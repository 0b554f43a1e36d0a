//! The bundles that are passing through a node, and the memory of those that have passed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_rules::{Hash, PublicKey, Slot};
use tidewater_time::{Moment, RateLimiter, Span};

use crate::{MS, bundle::Bundle, io::Io, loss::Loss, parcel::Topic, spreading::Reserve};

/// How long shards are kept for repair. The protocol has fetched what is missing by then.
const KEEP: u64 = 1_000 * MS;
const MAX_KEPT: usize = 512;
const MAX_KEPT_BYTES: usize = 64 << 20;
/// A leader sends about 40 bundles a second. One that lies to two halves sends twice that, and is still relayed.
const BUNDLE_COST: u64 = 5 * MS;
/// Each this many bytes cost a further microsecond, which allows 250 MB a second.
const BYTES_PER_MICRO: u64 = 250;
const BURST: u64 = 1_000 * MS;
const MAX_PER_SLOT: usize = 8_192;
/// When all parents are slow, the load is the cause, and asking for shards or changing parents would add to it. So the
/// time limits grow by twice the usual wait, less the first of these and at most by the second.
const CALM_WAIT: u64 = 20 * MS;
const MAX_SLACK: u64 = 500 * MS;
/// A parent is late if its shards come this long after the bundle's first.
pub(crate) const LATE: u64 = 90 * MS;

/// A bundle and what the node has done about it. The `u8` fields hold a bit for each stripe, and the masks of
/// type `u64` one for each shard.
pub(crate) struct Passing {
    pub bundle: Bundle,
    pub first_seen: u64,
    slack: u64,
    /// This node is the bundle's leader or a witness, and had its contents already.
    pub held: bool,
    pub delivered: bool,
    /// Sent on to the children.
    pub pushed: u8,
    /// Sent on to the other gateways, or by the leader to a further spreader.
    pub spread: u64,
    /// A spare shard that this node was given to spread, and has held back.
    pub reserve: Option<Reserve>,
    /// Came without being asked for.
    arrived: u64,
    /// The parent sent its shard in time.
    pub punctual: u8,
    pub judged: bool,
    /// The parent has sent its shard.
    pub fed: u8,
    /// Peers that sent a shard, and so are alive and likely to have the rest soon.
    pub sources: Vec<PublicKey>,
    /// Peers that wait for a shard which this node lacks.
    pub waiting: Vec<(PublicKey, Vec<u8>)>,
    /// When to ask for what is missing, and how often that has been done.
    pub ask_at: Option<u64>,
    pub tries: usize,
    /// Peers that have been asked.
    pub helpers: Vec<PublicKey>,
}

impl Passing {
    /// `base`, plus the time that the bundle takes at 200 Mbit/s, plus what a slow network calls for.
    pub fn allow(&self, base: u64) -> u64 {
        base + u64::from(self.bundle.manifest.length) / 25 + self.slack
    }

    /// How many of the data shards have not come by themselves.
    pub fn absent_data_shards(&self) -> usize {
        (0..self.bundle.manifest.data_shards).filter(|index| self.arrived & 1 << index == 0).count()
    }
}

#[derive(Default)]
struct Seen {
    ids: BTreeSet<Hash>,
    /// The time up to which the slot's leader has spent its rate.
    limiter: RateLimiter,
}

pub(crate) struct Bundles {
    /// Oldest first.
    pub passing: VecDeque<Passing>,
    bytes: usize,
    /// The stream's rate. It rises at once and halves in about 7 s, so that places at gateways do not come and go.
    pub bytes_per_s: usize,
    seen: BTreeMap<Slot, Seen>,
    /// A moving average of the time from a bundle's first shard until half of those needed. Waiting for more would let
    /// a few slow parents pass for a slow network, and keep their places.
    usual_wait: u64,
    /// Of the shards that leaders have spread. A gateway takes its own to meet the same.
    pub path_loss: Loss,
    /// How many stripes had to be asked for and never came by themselves, since this was last taken.
    pub lost_stripes: usize,
}

impl Bundles {
    pub fn new() -> Bundles {
        let (passing, seen) = Default::default();
        Bundles {
            passing,
            bytes: 0,
            bytes_per_s: 0,
            seen,
            usual_wait: 0,
            path_loss: Loss::assume(0.05),
            lost_stripes: 0,
        }
    }

    pub fn find(&self, id: &Hash) -> Option<usize> {
        self.passing.iter().rposition(|passing| passing.bundle.id == *id)
    }

    pub fn is_complete(&self, topic: Topic) -> bool {
        self.passing.iter().any(|passing| passing.bundle.topic() == topic && passing.bundle.needs() == 0)
    }

    pub fn has_asked(&self, helper: &PublicKey) -> bool {
        self.passing.iter().any(|passing| passing.helpers.contains(helper))
    }

    /// Notes that shards have come unasked, and from the parents in `stripes` if from any.
    pub fn note_push(&mut self, io: &Io, at: usize, indices: &[u8], stripes: u8) {
        let passing = &mut self.passing[at];
        passing.fed |= stripes;
        if io.read_until() <= passing.first_seen + passing.allow(LATE) {
            passing.punctual |= stripes;
        }
        let (before, half) = (passing.arrived.count_ones(), u32::from(passing.bundle.manifest.data_shards / 2).max(2));
        passing.arrived |= indices.iter().fold(0, |mask, index| mask | 1 << index);
        if passing.absent_data_shards() == 0 {
            passing.reserve = None;
        }
        if before < half && passing.arrived.count_ones() >= half {
            self.usual_wait = (7 * self.usual_wait + io.now - passing.first_seen) / 8;
        }
    }

    pub fn has_seen(&self, slot: Slot, id: &Hash) -> bool {
        self.seen.get(&slot).is_some_and(|seen| seen.ids.contains(id))
    }

    /// Whether the leader of `slot` may send another bundle now.
    pub fn has_room(&self, now: u64, slot: Slot) -> bool {
        self.seen.get(&slot).is_none_or(|seen| {
            seen.ids.len() < MAX_PER_SLOT && seen.limiter.debt(Moment::from_micros(now)).micros() < BURST
        })
    }

    /// Adds a bundle whose signature is good, and gives its place in `passing`.
    pub fn insert(&mut self, io: &mut Io, bundle: Bundle) -> usize {
        let length = bundle.manifest.length;
        let seen = self.seen.entry(bundle.manifest.slot).or_default();
        seen.ids.insert(bundle.id);
        let cost = Span::from_micros(BUNDLE_COST + u64::from(length) / BYTES_PER_MICRO);
        seen.limiter.charge_time(Moment::from_micros(io.now), cost);
        self.bytes += length as usize;
        self.expire(io);
        self.passing.push_back(Passing {
            bundle,
            first_seen: io.now,
            slack: (2 * self.usual_wait).saturating_sub(CALM_WAIT).min(MAX_SLACK),
            held: false,
            delivered: false,
            pushed: 0,
            spread: 0,
            reserve: None,
            arrived: 0,
            punctual: 0,
            judged: false,
            fed: 0,
            sources: Vec::new(),
            waiting: Vec::new(),
            ask_at: None,
            tries: 0,
            helpers: Vec::new(),
        });
        self.passing.len() - 1
    }

    pub fn expire(&mut self, io: &mut Io) {
        while let Some(oldest) = self.passing.front()
            && (oldest.first_seen + KEEP <= io.read_until()
                || self.passing.len() >= MAX_KEPT
                || self.bytes > MAX_KEPT_BYTES)
        {
            io.stats.incomplete += u64::from(!oldest.delivered);
            if !oldest.held && !oldest.bundle.manifest.is_whole() {
                // Spare shards may have been held back.
                let lost = oldest.absent_data_shards();
                self.path_loss.add(oldest.bundle.manifest.data_shards.into(), lost, lost);
            }
            let manifest = &oldest.bundle.manifest;
            let short = usize::from(manifest.data_shards).saturating_sub(oldest.arrived.count_ones() as usize);
            self.lost_stripes += if oldest.delivered { short.div_ceil(manifest.stripe_shards()) } else { 0 };
            self.bytes -= oldest.bundle.manifest.length as usize;
            self.passing.pop_front();
        }
    }

    /// Call at each review. What is kept is the last second of the stream.
    pub fn gauge(&mut self) {
        self.bytes_per_s = self.bytes.max(self.bytes_per_s * 99 / 100);
    }

    /// Forgets the slots whose bundles would now be refused anyway.
    pub fn retain_slots(&mut self, open: impl Fn(Slot) -> bool) {
        self.seen.retain(|slot, _| open(*slot));
    }
}
