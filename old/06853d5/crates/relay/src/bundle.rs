//! How a bundle is cut into shards, signed and put together again.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_rules::{ChainId, GatewayId, Hash, MAX_GATEWAYS, PublicKey, Purpose, SecretKey, Signature, Slot, merkle};

use crate::wire::Message;

/// The largest bundle that can be published.
pub const MAX_BUNDLE_BYTES: usize = 8 << 20;
/// A bundle up to this size goes whole, since shards would be under a datagram each.
const MAX_WHOLE_BYTES: usize = 3_000;

/// The number of a shard, and of the tree that carries it.
pub(crate) type Stripe = u8;
/// Any this many shards make the bundle.
pub(crate) const DATA_SHARDS: usize = 4;
/// The data shards and their exclusive or.
pub(crate) const STRIPES: Stripe = DATA_SHARDS as Stripe + 1;

/// The one stripe in which a follower relays. Since it is a leaf in the others, no two stripes share a follower.
pub(crate) fn home_stripe(key: &PublicKey) -> Stripe {
    (u16::from_le_bytes([key.0[0], key.0[1]]) % u16::from(STRIPES)) as Stripe
}

/// What the leader says of a bundle. Every shard carries it, so each can be checked alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub slot: Slot,
    pub length: u32,
    /// Gateways that need no delivery.
    pub holders: Vec<GatewayId>,
    /// The hash of each shard. They take little more room than a Merkle path, and let a node relay one that it rebuilt.
    pub leaves: Vec<Hash>,
    pub signature: Signature,
}

impl Manifest {
    pub fn id(&self) -> Hash {
        Hash::tagged("bundle", &(self.slot, self.length, &self.holders, merkle::root(&self.leaves)))
    }

    pub fn is_whole(&self) -> bool {
        self.length as usize <= MAX_WHOLE_BYTES
    }

    /// How many shards there are, and the length of each.
    fn shape(&self) -> (usize, usize) {
        let length = self.length as usize;
        if self.is_whole() { (1, length) } else { (STRIPES.into(), length.div_ceil(DATA_SHARDS)) }
    }

    /// Whether the manifest is within the limits and has a shard of this index and length.
    pub fn admits(&self, index: Stripe, length: usize) -> bool {
        (1..=MAX_BUNDLE_BYTES).contains(&(self.length as usize))
            && self.holders.len() <= MAX_GATEWAYS
            && self.shape() == (self.leaves.len(), length)
            && usize::from(index) < self.leaves.len()
    }
}

/// A shard's message, and the part of it that is the shard.
#[derive(Clone)]
pub(crate) struct Shard {
    pub message: Bytes,
    pub data: Bytes,
}

impl Shard {
    fn new(manifest: &Manifest, index: Stripe, data: &[u8]) -> Shard {
        let message = Message::Shard { manifest: manifest.clone(), index }.encode(data);
        Shard { data: message.slice(message.len() - data.len()..), message }
    }
}

/// The shards of one bundle that a node holds. Each matches its leaf.
pub(crate) struct Bundle {
    pub id: Hash,
    pub manifest: Manifest,
    shards: Vec<Option<Shard>>,
    /// The leader's parity is wrong, so the missing shard cannot be rebuilt.
    inconsistent: bool,
}

impl Bundle {
    pub fn empty(id: Hash, manifest: Manifest) -> Bundle {
        Bundle { id, shards: vec![None; manifest.leaves.len()], manifest, inconsistent: false }
    }

    /// Cuts and signs from 1 to [`MAX_BUNDLE_BYTES`] bytes.
    pub fn cut(key: &SecretKey, chain: &ChainId, slot: Slot, bytes: &Bytes, holders: &[GatewayId]) -> Bundle {
        let (length, holders) = (bytes.len() as u32, holders.to_vec());
        let mut manifest = Manifest { slot, length, holders, leaves: Vec::new(), signature: Signature([0; 64]) };
        let size = manifest.shape().1;
        let mut parts: Vec<Bytes> = bytes.chunks(size).map(|part| bytes.slice_ref(part)).collect();
        if !manifest.is_whole() {
            let mut last = parts[DATA_SHARDS - 1].to_vec();
            last.resize(size, 0);
            parts[DATA_SHARDS - 1] = last.into();
            parts.push(parity(size, parts.iter()).into());
        }
        manifest.leaves = parts.iter().map(|part| Hash::of(part)).collect();
        let id = manifest.id();
        manifest.signature = key.sign(Purpose::Relay, chain, &id.0);
        let shards = parts.iter().zip(0..).map(|(part, index)| Some(Shard::new(&manifest, index, part))).collect();
        Bundle { id, manifest, shards, inconsistent: false }
    }

    /// The shard that travels on `stripe`, if any. A whole bundle takes two stripes, drawn from its id.
    pub fn index_on(&self, stripe: Stripe) -> Option<Stripe> {
        if !self.manifest.is_whole() {
            return Some(stripe);
        }
        ((stripe + self.id.0[0] % STRIPES) % STRIPES < 2).then_some(0)
    }

    pub fn insert(&mut self, index: Stripe, shard: Shard) {
        self.shards[usize::from(index)].get_or_insert(shard);
    }

    pub fn missing(&self) -> impl Iterator<Item = Stripe> {
        self.shards.iter().zip(0..).filter(|(shard, _)| shard.is_none()).map(|(_, index)| index)
    }

    /// How many more shards it takes to read the bundle.
    pub fn needs(&self) -> usize {
        self.missing().count().saturating_sub(usize::from(!self.manifest.is_whole()))
    }

    fn rebuild(&self) -> Vec<u8> {
        parity(self.manifest.shape().1, self.shards.iter().flatten().map(|shard| &shard.data))
    }

    /// The message for a shard that is held or can be rebuilt.
    pub fn message(&mut self, index: Stripe) -> Option<Bytes> {
        let at = usize::from(index);
        if self.shards.get(at)?.is_none() && self.needs() == 0 && !self.inconsistent {
            let data = self.rebuild();
            self.inconsistent = Hash::of(&data) != self.manifest.leaves[at];
            self.shards[at] = (!self.inconsistent).then(|| Shard::new(&self.manifest, index, &data));
        }
        self.shards[at].as_ref().map(|shard| shard.message.clone())
    }

    /// The bytes that were published. [`Bundle::needs`] must be zero.
    pub fn read(&self) -> Bytes {
        if let [Some(whole)] = &self.shards[..] {
            return whole.data.clone();
        }
        let mut bytes = Vec::with_capacity(self.manifest.shape().1 * DATA_SHARDS);
        for shard in &self.shards[..DATA_SHARDS] {
            match shard {
                Some(shard) => bytes.extend_from_slice(&shard.data),
                None => bytes.append(&mut self.rebuild()),
            }
        }
        bytes.truncate(self.manifest.length as usize);
        bytes.into()
    }
}

fn parity<'a>(size: usize, parts: impl Iterator<Item = &'a Bytes>) -> Vec<u8> {
    let mut sum = vec![0; size];
    for part in parts {
        sum.iter_mut().zip(&part[..]).for_each(|(sum, byte)| *sum ^= byte);
    }
    sum
}
