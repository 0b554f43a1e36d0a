//! A message of several shards that is arriving. Its memory grows with what has come, whatever its header claims.

use std::collections::BTreeMap;

use crate::{code, limits::Account, message::Shape, wire::Shard};

/// Charged for each assembly and each of its blocks, on top of their data.
const ASSEMBLY_BYTES: usize = 1024;
const BLOCK_BYTES: usize = 256;
/// A block has room for at most this many times the shards that it holds, unless its sender has memory reserved.
const GROWTH: usize = 4;

#[derive(Default)]
struct Block {
    /// Those of the shards that have arrived. The block is complete when they are as many as its data shards.
    indices: Vec<u8>,
    /// The shards in the same order, and once the block is complete its data.
    bytes: Vec<u8>,
}

pub struct Assembly {
    pub shape: Shape,
    blocks: BTreeMap<u16, Block>,
    complete_blocks: usize,
    /// What it has taken from its account.
    pub charged: usize,
}

impl Assembly {
    /// `None` if the account has no room.
    pub fn new(shape: Shape, account: &mut Account, reserved: bool) -> Option<Self> {
        let new = || Self { shape, blocks: BTreeMap::new(), complete_blocks: 0, charged: ASSEMBLY_BYTES };
        account.take(ASSEMBLY_BYTES, reserved).then(new)
    }

    /// Stores a shard of this shape if there is room, and returns how many more its block needs.
    pub fn add(&mut self, shard: &Shard, account: &mut Account, reserved: bool) -> usize {
        let (at, size) = (shard.header.block, self.shape.shard_bytes);
        let (data_shards, known) = (self.shape.data_shards(at.into()), self.blocks.get(&at));
        let held = known.map_or(0, |block| block.indices.len());
        if held == data_shards || known.is_some_and(|block| block.indices.contains(&shard.header.index)) {
            return data_shards - held;
        }
        let mut more_bytes = 0;
        if known.is_none_or(|block| block.bytes.len() == block.bytes.capacity()) {
            let room = if reserved { data_shards } else { data_shards.min(GROWTH * (held + 1)) };
            more_bytes = (room - held) * size;
            let cost = more_bytes + if known.is_none() { BLOCK_BYTES } else { 0 };
            if !account.take(cost, reserved) {
                return data_shards - held;
            }
            self.charged += cost;
        }
        let block = self.blocks.entry(at).or_default();
        block.bytes.reserve_exact(more_bytes);
        block.bytes.extend_from_slice(shard.data);
        block.indices.push(shard.header.index);
        if block.indices.len() == data_shards {
            block.bytes = code::decode(&block.indices, std::mem::take(&mut block.bytes));
            self.complete_blocks += 1;
        }
        data_shards - block.indices.len()
    }

    pub fn is_complete(&self) -> bool {
        self.complete_blocks == self.shape.blocks()
    }

    pub fn into_message(self) -> Vec<u8> {
        let mut blocks = self.blocks.into_values().map(|block| block.bytes);
        let mut message = blocks.next().unwrap_or_default();
        message.reserve_exact(self.shape.shards * self.shape.shard_bytes - message.len());
        blocks.for_each(|block| message.extend_from_slice(&block));
        message.truncate(self.shape.message_bytes);
        message
    }
}
