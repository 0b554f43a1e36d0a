//! The receiving half of one class in one session: drops repeats, assembles messages, and knows what is missing.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use bytes::Bytes;

use crate::{
    Class, MS, Micros, NEVER, SECOND,
    assembly::Assembly,
    limits::{Account, Pool},
    wire::{MAX_HOLES, Progress, Shard, WHOLE_BLOCK},
};

const MAX_ASSEMBLY_BYTES: usize = 24 << 20;
/// Longer than a sender keeps repairing a block.
const ASSEMBLY_IDLE: Micros = 4 * SECOND;
/// See [`Network::is_arriving`](crate::Network::is_arriving). On a slow line, repairs come up to this far apart.
const LONG_BYTES: usize = 16 << 10;
const ARRIVING_WITHIN: Micros = SECOND;

/// The longest that a receiver waits for a datagram to carry its report on a block.
pub fn report_delay(class: Class) -> Micros {
    if class == Class::Bulk { 120 * MS } else { 25 * MS }
}

pub struct Inbound {
    /// Blocks below this have arrived or were given up by the sender.
    base: u32,
    /// How many more shards each block from `base` on needs. The first entry is never 0.
    needs: VecDeque<u8>,
    /// Each with the time of its latest shard.
    assemblies: BTreeMap<u32, (Assembly, Micros)>,
    account: Account,
    sweep_at: Micros,
    /// When a shard of a long message last came.
    pub long_shard_at: Micros,
}

impl Inbound {
    pub fn new(pool: &Pool) -> Self {
        let account = Account::new(MAX_ASSEMBLY_BYTES, pool);
        Self {
            base: 0,
            needs: VecDeque::new(),
            assemblies: BTreeMap::new(),
            account,
            sweep_at: NEVER,
            long_shard_at: 0,
        }
    }

    /// Takes a shard, and returns the message that it completes. A sender with memory `reserved` does not depend on the
    /// pool.
    pub fn accept(&mut self, now: Micros, shard: &Shard, reserved: bool) -> Option<Bytes> {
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
            (self.needs[at], message) = self.assemble(now, shard, reserved);
        }
        while self.needs.pop_front_if(|need| *need == 0).is_some() {
            self.base += 1;
        }
        message
    }

    fn assemble(&mut self, now: Micros, shard: &Shard, reserved: bool) -> (u8, Option<Bytes>) {
        let shape = shard.shape;
        if shape.shards == 1 {
            return (0, Some(Bytes::copy_from_slice(shard.data)));
        }
        let mut entry = match self.assemblies.entry(shard.header.message) {
            Entry::Occupied(entry) if entry.get().0.shape == shape => entry,
            Entry::Occupied(_) => return (WHOLE_BLOCK, None),
            Entry::Vacant(entry) => {
                let Some(assembly) = Assembly::new(shape, &mut self.account, reserved) else {
                    return (WHOLE_BLOCK, None);
                };
                self.sweep_at = self.sweep_at.min(now + ASSEMBLY_IDLE);
                entry.insert_entry((assembly, now))
            }
        };
        let (assembly, touched) = entry.get_mut();
        *touched = now;
        if shape.message_bytes > LONG_BYTES {
            self.long_shard_at = now;
        }
        let need = assembly.add(shard, &mut self.account, reserved);
        if !assembly.is_complete() {
            return (need as u8, None);
        }
        let (assembly, _) = entry.remove();
        self.account.give(assembly.charged);
        (0, Some(assembly.into_message().into()))
    }

    /// Whether a long message is incomplete, and has had a shard lately.
    pub fn is_arriving(&self, now: Micros) -> bool {
        let is_long = |assembly: &Assembly| assembly.shape.message_bytes > LONG_BYTES;
        self.assemblies.values().any(|(assembly, touched)| is_long(assembly) && now < touched + ARRIVING_WITHIN)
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
        for (_, (stale, _)) in self.assemblies.extract_if(.., |_, (_, touched)| now >= *touched + ASSEMBLY_IDLE) {
            self.account.give(stale.charged);
        }
        self.sweep_at = if self.assemblies.is_empty() { NEVER } else { now + SECOND };
    }
}
