//! The receiving half of one class in one session: drops repeats, assembles messages, and knows what is missing.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use bytes::Bytes;

use crate::{
    Class, MS, Micros, NEVER, SECOND, code,
    limits::{Account, Pool},
    message::Shape,
    wire::{MAX_HOLES, Progress, Shard, WHOLE_BLOCK},
};

const MAX_ASSEMBLY_BYTES: usize = 24 << 20;
/// Charged for each assembly, block and parity shard on top of its data.
const BOOKKEEPING_BYTES: usize = 128;
/// Longer than a sender keeps repairing a block.
const ASSEMBLY_IDLE: Micros = 4 * SECOND;

/// The longest that a receiver waits for a datagram to carry its report on a block.
pub fn report_delay(class: Class) -> Micros {
    if class == Class::Bulk { 120 * MS } else { 25 * MS }
}

#[derive(Clone, Default)]
struct Block {
    present: u64,
    parity: Vec<(u8, Vec<u8>)>,
    complete: bool,
}

struct Assembly {
    shape: Shape,
    data: Vec<u8>,
    blocks: Vec<Block>,
    incomplete: usize,
    charged: usize,
    touched: Micros,
}

impl Assembly {
    /// Stores a shard, and returns how many more its block needs.
    fn add(&mut self, shard: &Shard, account: &mut Account, priority: bool) -> usize {
        let (at, index, size) = (usize::from(shard.header.block), shard.header.index, self.shape.shard_bytes);
        let (block, data) = (&mut self.blocks[at], &mut self.data[self.shape.span(at)]);
        let data_shards = self.shape.data_shards(at);
        if block.complete {
            return 0;
        }
        if usize::from(index) < data_shards {
            data[usize::from(index) * size..][..size].copy_from_slice(shard.data);
            block.present |= 1 << index;
        } else if block.parity.iter().all(|(held, _)| *held != index)
            && account.take(size + BOOKKEEPING_BYTES, priority)
        {
            self.charged += size + BOOKKEEPING_BYTES;
            block.parity.push((index, shard.data.to_vec()));
        }
        let need = data_shards - block.present.count_ones() as usize - block.parity.len();
        if need == 0 {
            code::rebuild(data, block.present, &mut std::mem::take(&mut block.parity));
            block.complete = true;
            self.incomplete -= 1;
        }
        need
    }
}

pub struct Inbound {
    /// Blocks below this have arrived or were given up by the sender.
    base: u32,
    /// How many more shards each block from `base` on needs. The first entry is never 0.
    needs: VecDeque<u8>,
    assemblies: BTreeMap<u32, Assembly>,
    account: Account,
    sweep_at: Micros,
}

impl Inbound {
    pub fn new(pool: &Pool) -> Self {
        let account = Account::new(MAX_ASSEMBLY_BYTES, pool);
        Self { base: 0, needs: VecDeque::new(), assemblies: BTreeMap::new(), account, sweep_at: NEVER }
    }

    /// Takes a shard, and returns the message that it completes.
    pub fn accept(&mut self, now: Micros, shard: &Shard, priority: bool) -> Option<Bytes> {
        let floor = shard.header.sequence.saturating_sub(shard.header.behind.into());
        if floor > self.base {
            self.needs.drain(..self.needs.len().min((floor - self.base) as usize));
            self.base = floor;
        }
        let at = shard.header.sequence.checked_sub(self.base)? as usize;
        if at >= self.needs.len() {
            self.needs.resize(at + 1, WHOLE_BLOCK);
        }
        let mut message = None;
        if self.needs[at] > 0 {
            (self.needs[at], message) = self.assemble(now, shard, priority);
        }
        while self.needs.pop_front_if(|need| *need == 0).is_some() {
            self.base += 1;
        }
        message
    }

    fn assemble(&mut self, now: Micros, shard: &Shard, priority: bool) -> (u8, Option<Bytes>) {
        let shape = shard.shape;
        if shape.shards == 1 {
            return (0, Some(Bytes::copy_from_slice(shard.data)));
        }
        let mut entry = match self.assemblies.entry(shard.header.message) {
            Entry::Occupied(entry) if entry.get().shape == shape => entry,
            Entry::Occupied(_) => return (WHOLE_BLOCK, None),
            Entry::Vacant(entry) => {
                let (bytes, blocks) = (shape.shards * shape.shard_bytes, shape.blocks());
                let charged = bytes + (blocks + 1) * BOOKKEEPING_BYTES;
                if !self.account.take(charged, priority) {
                    return (WHOLE_BLOCK, None);
                }
                self.sweep_at = self.sweep_at.min(now + ASSEMBLY_IDLE);
                let (data, incomplete, blocks) = (vec![0; bytes], blocks, vec![Block::default(); blocks]);
                entry.insert_entry(Assembly { shape, data, blocks, incomplete, charged, touched: now })
            }
        };
        entry.get_mut().touched = now;
        let need = entry.get_mut().add(shard, &mut self.account, priority);
        if entry.get().incomplete > 0 {
            return (need as u8, None);
        }
        let Assembly { mut data, charged, .. } = entry.remove();
        self.account.give(charged);
        data.truncate(shape.message_bytes);
        (0, Some(data.into()))
    }

    pub fn has_holes(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn progress(&self) -> Progress {
        let mut holes = (self.base..=u32::MAX).zip(self.needs.iter().copied()).filter(|(_, need)| *need > 0);
        let listed = holes.by_ref().take(MAX_HOLES).collect();
        Progress { next: holes.next().map_or(self.base + self.needs.len() as u32, |hole| hole.0), holes: listed }
    }

    pub fn deadline(&self) -> Micros {
        self.sweep_at
    }

    /// Frees the messages that will never be completed.
    pub fn sweep(&mut self, now: Micros) {
        if now < self.sweep_at {
            return;
        }
        for (_, stale) in self.assemblies.extract_if(.., |_, assembly| now >= assembly.touched + ASSEMBLY_IDLE) {
            self.account.give(stale.charged);
        }
        self.sweep_at = if self.assemblies.is_empty() { NEVER } else { now + SECOND };
    }
}
