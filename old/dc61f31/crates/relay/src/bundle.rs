//! How a bundle is cut into shards, signed and put together again.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_rules::{ChainId, GatewayId, Hash, MAX_GATEWAYS, PublicKey, Purpose, SecretKey, Signature, Slot};

use crate::parcel::Topic;

/// The largest bundle that can be published.
pub const MAX_BUNDLE_BYTES: usize = 8 << 20;
/// A bundle up to this size goes whole, since shards would be under a datagram each.
const MAX_WHOLE_BYTES: usize = 3_000;
/// Up to this size it is cut in two: while the stream is thin, sends cost more than bytes.
const MAX_HALVED_BYTES: usize = 64 << 10;
/// A larger one is cut into shards of about this size. Each is one send, and a gateway can soon pass it to all the rest.
const SHARD_BYTES: usize = 28 << 10;
/// With its manifest and no parity, a shard of this size fills one send.
const FULL_SHARD_BYTES: usize = 59 << 10;
const MAX_DATA_SHARDS: usize = 32;
/// Even a bundle of two data shards has this many in all, so that it outlives the sudden death of many gateways.
const LEAST_SHARDS: usize = 8;

/// The number of a tree of followers.
pub(crate) type Stripe = u8;
/// The shards of any this many stripes make a large bundle.
pub(crate) const DATA_STRIPES: usize = 4;
pub(crate) const STRIPES: Stripe = DATA_STRIPES as Stripe + 1;

/// The one stripe in which a follower relays. Since it is a leaf in the others, no two stripes share a follower.
pub(crate) fn home_stripe(key: &PublicKey) -> Stripe {
    (u16::from_le_bytes([key.0[0], key.0[1]]) % u16::from(STRIPES)) as Stripe
}

/// The stripe that a follower can do without while the other four are sound. It is never its home.
pub(crate) fn standby_stripe(key: &PublicKey) -> Stripe {
    (home_stripe(key) + 1 + key.0[2] % (STRIPES - 1)) % STRIPES
}

/// How many data shards a bundle is cut into, if so many gateways can spread them.
pub(crate) fn data_shards_for(length: usize, spreaders: usize) -> usize {
    match length {
        ..=MAX_WHOLE_BYTES => 1,
        _ if length <= MAX_HALVED_BYTES => 2,
        _ => {
            let wanted = (length / SHARD_BYTES + DATA_STRIPES / 2).min(spreaders / 2);
            (wanted - wanted % DATA_STRIPES).clamp(DATA_STRIPES, MAX_DATA_SHARDS)
        }
    }
}

/// The fewest data shards of which each still leaves in one send, and no more than the `usual` number.
pub(crate) fn fewest_data_shards(length: usize, usual: usize) -> usize {
    length.div_ceil(FULL_SHARD_BYTES).next_multiple_of(DATA_STRIPES).min(usual)
}

/// The start of a shard's hash. Only the leader could gain by a collision, and it may sign what it likes anyway.
pub(crate) type Leaf = [u8; 16];

/// Every node hashes the whole stream for this, and BLAKE3 is four times as fast as SHA-256 there.
pub(crate) fn leaf(shard: &[u8]) -> Leaf {
    *blake3::hash(shard).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// What the leader says of a bundle. It travels with every shard, so each can be checked alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub slot: Slot,
    pub length: u32,
    /// Any this many shards make the bundle.
    pub data_shards: u8,
    /// How many shards the leader has spread among the gateways. The rest are for repair.
    pub spread_shards: u8,
    /// Gateways that need no delivery.
    pub holders: Vec<GatewayId>,
    /// One for each shard. They let a node check, and so pass on, a shard that it has rebuilt.
    pub leaves: Vec<Leaf>,
    pub signature: Signature,
}

impl Manifest {
    pub fn id(&self) -> Hash {
        let shape = (self.length, self.data_shards, self.spread_shards);
        Hash::tagged("bundle", &(self.slot, shape, &self.holders, &self.leaves))
    }

    pub fn is_whole(&self) -> bool {
        self.data_shards == 1
    }

    /// Whether each stripe carries a quarter of it.
    pub fn is_large(&self) -> bool {
        usize::from(self.data_shards) >= DATA_STRIPES
    }

    /// How many shards there are, parity included.
    fn shards(&self) -> usize {
        if self.is_whole() { 1 } else { LEAST_SHARDS.max(2 * usize::from(self.data_shards)) }
    }

    pub fn shard_bytes(&self) -> usize {
        (self.length as usize).div_ceil(self.data_shards.into())
    }

    /// How many shards a stripe carries, if it carries any.
    pub fn stripe_shards(&self) -> usize {
        usize::from(self.data_shards).div_ceil(DATA_STRIPES)
    }

    /// Whether the manifest is within the limits, and has up to a stripe's worth of shards with these indices and bytes.
    pub fn admits(&self, indices: &[u8], bytes: usize) -> bool {
        let (length, data_shards) = (self.length as usize, usize::from(self.data_shards));
        (1..=MAX_BUNDLE_BYTES).contains(&length)
            && [1, 2].map(|least| data_shards_for(length, 2 * data_shards).max(least)).contains(&data_shards)
            && self.holders.len() <= MAX_GATEWAYS
            && self.leaves.len() == self.shards()
            && (data_shards..=self.shards()).contains(&self.spread_shards.into())
            && (1..=self.stripe_shards()).contains(&indices.len())
            && indices.iter().all(|index| usize::from(*index) < self.shards())
            && bytes == indices.len() * self.shard_bytes()
    }
}

/// The shards of one bundle that a node holds.
pub(crate) struct Bundle {
    pub id: Hash,
    pub manifest: Manifest,
    /// Each matches its leaf.
    shards: Vec<Option<Bytes>>,
    /// The data shards end to end, once enough shards have come.
    data: Option<Bytes>,
    /// The leader's parity is wrong, so missing shards cannot be rebuilt.
    inconsistent: bool,
}

/// What the leader decides of a bundle.
pub(crate) struct Cut<'a> {
    pub slot: Slot,
    pub data_shards: usize,
    pub spread_shards: usize,
    pub holders: &'a [GatewayId],
}

impl Bundle {
    pub fn empty(id: Hash, manifest: Manifest) -> Bundle {
        Bundle { id, shards: vec![None; manifest.shards()], manifest, data: None, inconsistent: false }
    }

    /// Cuts and signs from 1 to [`MAX_BUNDLE_BYTES`] bytes.
    pub fn cut(key: &SecretKey, chain: &ChainId, bytes: &[u8], cut: Cut) -> Bundle {
        let mut manifest = Manifest {
            slot: cut.slot,
            length: bytes.len() as u32,
            data_shards: cut.data_shards as u8,
            spread_shards: 0,
            holders: cut.holders.to_vec(),
            leaves: Vec::new(),
            signature: Signature([0; 64]),
        };
        manifest.spread_shards = cut.spread_shards.min(manifest.shards()) as u8;
        let padding = vec![0; manifest.shard_bytes() * cut.data_shards - bytes.len()];
        let data = Bytes::from([bytes, &padding].concat());
        let shards = Vec::from_iter((0..manifest.shards()).map(|index| make_shard(&manifest, &data, index)));
        manifest.leaves = shards.iter().map(|shard| leaf(shard)).collect();
        let id = manifest.id();
        manifest.signature = key.sign(Purpose::Relay, chain, &id.0);
        Bundle { id, manifest, shards: shards.into_iter().map(Some).collect(), data: Some(data), inconsistent: false }
    }

    pub fn topic(&self) -> Topic {
        *self.id.0.first_chunk().expect("a hash has 32 bytes")
    }

    /// The shards that travel on `stripe`. A small bundle takes only two or three stripes, drawn from its id.
    pub fn on_stripe(&self, stripe: Stripe) -> Range<u8> {
        let drawn = (stripe + self.id.0[0] % STRIPES) % STRIPES;
        let each = self.manifest.stripe_shards() as u8;
        match self.manifest.data_shards {
            1 if drawn < 2 => 0..1,
            2 if drawn < 3 => drawn..drawn + 1,
            1 | 2 => 0..0,
            _ => stripe * each..(stripe + 1) * each,
        }
    }

    pub fn has(&self, index: u8) -> bool {
        self.data.is_some() || self.shards[usize::from(index)].is_some()
    }

    /// Takes a shard that matches its leaf. The data that it completes goes through `intern`.
    pub fn insert(&mut self, index: u8, shard: Bytes, intern: impl FnOnce(Bytes) -> Bytes) {
        if self.has(index) {
            return;
        }
        self.shards[usize::from(index)] = Some(shard);
        if self.needs() == 0 {
            let held = self.shards.iter().zip(0..).filter_map(|(shard, index)| Some((index, &shard.as_ref()?[..])));
            let data = intern(tidewater_erasure::assemble(&Vec::from_iter(held)).into());
            // The data shards then take no memory of their own.
            for (index, shard) in self.shards.iter_mut().enumerate().take(self.manifest.data_shards.into()) {
                *shard = shard.is_some().then(|| make_shard(&self.manifest, &data, index));
            }
            self.data = Some(data);
        }
    }

    pub fn missing(&self) -> impl Iterator<Item = u8> {
        (0..self.shards.len() as u8).filter(|index| !self.has(*index))
    }

    /// How many more shards it takes to read the bundle.
    pub fn needs(&self) -> usize {
        usize::from(self.manifest.data_shards).saturating_sub(self.shards.iter().flatten().count())
    }

    /// A shard that is held or can be rebuilt.
    pub fn shard(&mut self, index: u8) -> Option<Bytes> {
        let at = usize::from(index);
        if self.shards.get(at)?.is_none() && !self.inconsistent {
            let shard = make_shard(&self.manifest, self.data.as_ref()?, at);
            self.inconsistent = leaf(&shard) != self.manifest.leaves[at];
            self.shards[at] = Some(shard).filter(|_| !self.inconsistent);
        }
        self.shards[at].clone()
    }

    /// The bytes that were published, once [`Bundle::needs`] is zero.
    pub fn read(&self) -> Option<Bytes> {
        Some(self.data.as_ref()?.slice(..self.manifest.length as usize))
    }
}

fn make_shard(manifest: &Manifest, data: &Bytes, index: usize) -> Bytes {
    let size = manifest.shard_bytes();
    if index < manifest.data_shards.into() {
        return data.slice(index * size..(index + 1) * size);
    }
    let mut parity = vec![0; size];
    tidewater_erasure::encode(data, index as u8, &mut parity);
    parity.into()
}
