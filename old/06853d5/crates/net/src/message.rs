//! How a message is cut into blocks and shards.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::{RwLock, RwLockWriteGuard};

use crate::{
    code::{self, MAX_DATA_SHARDS, MAX_SHARDS},
    wire::SHARD_OVERHEAD_BYTES,
};

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// A message up to this size is cheap enough to skip queues, windows and worker threads.
pub const SMALL_BYTES: usize = 2048;
/// A block is sent in one go, so large shards make blocks of fewer shards.
const MAX_BLOCK_BYTES: usize = 256 << 10;
/// Shards of a message that is cut are whole SIMD words, and not so small that their bookkeeping outweighs them.
const SHARD_ALIGN: usize = 32;
const MIN_SHARD_BYTES: usize = 224;

/// How hard the network tries for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    /// Sent at once, with enough redundancy that about 1 in 3,000 needs repair.
    Urgent,
    /// Paced, lightly coded and repaired.
    Bulk,
    /// Lightly repeated, never acknowledged or repaired.
    Gossip,
}

impl Class {
    pub(crate) const ALL: [Class; 3] = [Class::Urgent, Class::Bulk, Class::Gossip];
    pub(crate) const REPAIRED: [Class; 2] = [Class::Urgent, Class::Bulk];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub message_bytes: usize,
    pub shard_bytes: usize,
    pub shards: usize,
    per_block: usize,
}

impl Shape {
    pub fn new(message_bytes: usize, shard_bytes: usize) -> Option<Self> {
        let whole = shard_bytes == message_bytes && shard_bytes > 0;
        if !whole && !(MIN_SHARD_BYTES..message_bytes).contains(&shard_bytes) {
            return None;
        }
        let shards = message_bytes.div_ceil(shard_bytes);
        let blocks = shards.div_ceil((MAX_BLOCK_BYTES / shard_bytes).clamp(1, MAX_DATA_SHARDS));
        Some(Self { message_bytes, shard_bytes, shards, per_block: shards.div_ceil(blocks) })
    }

    /// The fewest shards that fit `datagram_bytes`, as even as can be.
    fn fitting(message_bytes: usize, datagram_bytes: usize) -> Option<Self> {
        let room = datagram_bytes - SHARD_OVERHEAD_BYTES;
        if message_bytes <= room {
            return Self::new(message_bytes, message_bytes);
        }
        let shards = message_bytes.div_ceil(room - room % SHARD_ALIGN);
        Self::new(message_bytes, message_bytes.div_ceil(shards).next_multiple_of(SHARD_ALIGN))
    }

    pub fn blocks(&self) -> usize {
        self.shards.div_ceil(self.per_block)
    }

    pub fn data_shards(&self, block: usize) -> usize {
        self.per_block.min(self.shards - block * self.per_block)
    }

    /// Where a block lies in the message, with the last shard's padding.
    pub fn span(&self, block: usize) -> Range<usize> {
        let start = block * self.per_block * self.shard_bytes;
        start..start + self.data_shards(block) * self.shard_bytes
    }

    pub fn datagram_bytes(&self) -> usize {
        self.shard_bytes + SHARD_OVERHEAD_BYTES
    }
}

/// A message on its way out, shared by all its receivers. Parity is made when the first of them needs it.
pub struct Outgoing {
    pub class: Class,
    pub shape: Shape,
    bytes: Bytes,
    parity: Box<[RwLock<Vec<u8>>]>,
}

impl Outgoing {
    /// `None` if the message is empty or too large.
    pub fn new(class: Class, bytes: Bytes, datagram_bytes: usize) -> Option<Self> {
        let shape = Shape::fitting(bytes.len(), datagram_bytes).filter(|_| bytes.len() <= MAX_MESSAGE_BYTES)?;
        let coded_blocks = if shape.shards == 1 { 0 } else { shape.blocks() };
        Some(Self { class, shape, bytes, parity: (0..coded_blocks).map(|_| RwLock::default()).collect() })
    }

    /// Calls `each(index, shard)` for the given shards of a block. Indices wrap, and the last data shard is unpadded.
    pub fn for_shards(&self, block: usize, indices: Range<usize>, mut each: impl FnMut(u8, &[u8])) {
        let Some(parity) = self.parity.get(block) else {
            return indices.for_each(|_| each(0, &self.bytes));
        };
        let (span, size) = (self.shape.span(block), self.shape.shard_bytes);
        let data = &self.bytes[span.start..span.end.min(self.bytes.len())];
        let data_shards = self.shape.data_shards(block);
        let wanted = indices.end.min(MAX_SHARDS).saturating_sub(data_shards) * size;

        let mut made = parity.read();
        if made.len() < wanted {
            drop(made);
            let mut all = parity.write();
            let start = all.len();
            all.resize(wanted.max(start), 0);
            for (at, shard) in all.chunks_mut(size).enumerate().skip(start / size) {
                code::encode(data, (data_shards + at) as u8, shard);
            }
            made = RwLockWriteGuard::downgrade(all);
        }
        for index in indices.map(|index| index % MAX_SHARDS) {
            match index.checked_sub(data_shards) {
                Some(at) => each(index as u8, &made[at * size..][..size]),
                None => each(index as u8, &data[index * size..data.len().min((index + 1) * size)]),
            }
        }
    }
}
