//! The bundles that are passing through a node, and the memory of those that have passed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_rules::{Hash, PublicKey, Slot};

use crate::{
    MS,
    bundle::{Bundle, Stripe},
    io::Io,
};

/// How long shards are kept for repair. The protocol has fetched what is missing by then.
const KEEP: u64 = 500 * MS;
const MAX_KEPT: usize = 512;
const MAX_KEPT_BYTES: usize = 64 << 20;
/// A leader sends about 40 bundles a second. One that lies to two halves sends twice that, and is still relayed.
const BUNDLE_COST: u64 = 5 * MS;
/// Each this many bytes cost a further microsecond, which allows 250 MB a second.
const BYTES_PER_MICRO: u64 = 250;
const BURST: u64 = 1_000 * MS;
const MAX_PER_SLOT: usize = 8_192;

/// A bundle and what the node has done about it. The `u8` fields hold one bit for each stripe.
pub(crate) struct Passing {
    pub bundle: Bundle,
    pub first_seen: u64,
    pub delivered: bool,
    /// Sent on to the children.
    pub pushed: u8,
    /// Sent on to a group of gateways.
    pub spread: u8,
    /// The parent sent its shard in time.
    pub punctual: u8,
    pub judged: bool,
    /// Peers that sent a shard, and so are alive and likely to have the rest soon.
    pub sources: Vec<PublicKey>,
    /// Peers that wait for a shard which this node lacks.
    pub waiting: Vec<(PublicKey, Stripe)>,
    /// When to ask for what is missing, and how often that has been done.
    pub ask_at: Option<u64>,
    pub asked: usize,
}

impl Passing {
    /// `base`, plus the time that the bundle takes at 200 Mbit/s.
    pub fn allow(&self, base: u64) -> u64 {
        base + u64::from(self.bundle.manifest.length) / 25
    }
}

#[derive(Default)]
struct Seen {
    ids: BTreeSet<Hash>,
    /// The time up to which the slot's leader has spent its rate.
    spent_until: u64,
}

#[derive(Default)]
pub(crate) struct Bundles {
    /// Oldest first.
    pub passing: VecDeque<Passing>,
    bytes: usize,
    seen: BTreeMap<Slot, Seen>,
}

impl Bundles {
    pub fn find(&self, id: &Hash) -> Option<usize> {
        self.passing.iter().rposition(|passing| passing.bundle.id == *id)
    }

    pub fn has_seen(&self, slot: Slot, id: &Hash) -> bool {
        self.seen.get(&slot).is_some_and(|seen| seen.ids.contains(id))
    }

    /// Whether the leader of `slot` may send another bundle now.
    pub fn has_room(&self, now: u64, slot: Slot) -> bool {
        self.seen.get(&slot).is_none_or(|seen| seen.ids.len() < MAX_PER_SLOT && seen.spent_until < now + BURST)
    }

    /// Adds a bundle whose signature is good, and gives its place in `passing`.
    pub fn insert(&mut self, io: &mut Io, bundle: Bundle) -> usize {
        let length = bundle.manifest.length;
        let seen = self.seen.entry(bundle.manifest.slot).or_default();
        seen.ids.insert(bundle.id);
        seen.spent_until = seen.spent_until.max(io.now) + BUNDLE_COST + u64::from(length) / BYTES_PER_MICRO;
        self.bytes += length as usize;
        self.expire(io);
        self.passing.push_back(Passing {
            bundle,
            first_seen: io.now,
            delivered: false,
            pushed: 0,
            spread: 0,
            punctual: 0,
            judged: false,
            sources: Vec::new(),
            waiting: Vec::new(),
            ask_at: None,
            asked: 0,
        });
        self.passing.len() - 1
    }

    pub fn expire(&mut self, io: &mut Io) {
        while let Some(oldest) = self.passing.front()
            && (oldest.first_seen + KEEP <= io.now || self.passing.len() >= MAX_KEPT || self.bytes > MAX_KEPT_BYTES)
        {
            io.stats.incomplete += u64::from(!oldest.delivered);
            self.bytes -= oldest.bundle.manifest.length as usize;
            self.passing.pop_front();
        }
    }

    /// Forgets the slots whose bundles would now be refused anyway.
    pub fn retain_slots(&mut self, open: impl Fn(Slot) -> bool) {
        self.seen.retain(|slot, _| open(*slot));
    }
}
