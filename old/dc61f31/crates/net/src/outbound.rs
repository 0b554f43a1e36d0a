//! The sending half of one class in one session: the blocks that await a report.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    Class, Micros, SECOND,
    code::MAX_SHARDS,
    message::{Outgoing, SMALL_BYTES},
    plan::Plan,
    wire::{MAX_HOLES, Progress, ShardHeader, WHOLE_BLOCK, WINDOW_BLOCKS},
};

/// For `Bulk` both count from the last progress, since a page of the log may be on a slow line for far longer.
const MAX_REPAIRS: u8 = 10;
const GIVE_UP_AFTER: Micros = 3 * SECOND;
/// So a peer that reads slowly on purpose holds a block for no longer than this.
const LONGEST_STAY: Micros = 15 * SECOND;
/// Blocks that are never repaired are not kept, and may be overtaken by this many later ones.
const UNKEPT_REORDER_BLOCKS: u16 = 256;

/// One block of a message.
#[derive(Clone)]
pub struct Block {
    pub message: Arc<Outgoing>,
    /// The sequence number of the message's first block.
    pub id: u32,
    pub at: usize,
}

impl Block {
    pub fn data_shards(&self) -> usize {
        self.message.shape.data_shards(self.at)
    }

    pub fn bytes(&self) -> usize {
        self.message.shape.span(self.at).len()
    }
}

/// Shards of one block to send, from an index on.
pub struct Burst {
    pub message: Arc<Outgoing>,
    pub header: ShardHeader,
    pub first_index: usize,
}

/// When a burst left, and the number of its first datagram.
#[derive(Clone, Copy)]
pub struct Departure {
    pub at: Micros,
    pub number: u32,
}

struct Pending {
    block: Block,
    next_index: usize,
    first_at: Micros,
    last: Departure,
    repairs: u8,
    /// The fewest shards that it has been reported to need.
    need: u8,
}

#[derive(Default)]
pub struct Outbound {
    /// The sequence number of the first entry in `pending`, which is never `None`.
    base: u32,
    pending: VecDeque<Option<Pending>>,
    bytes: usize,
    /// When a `Bulk` block was last reported to have come nearer to completion.
    pub advanced_at: Micros,
}

impl Outbound {
    pub fn next_sequence(&self) -> u32 {
        self.base + self.pending.len() as u32
    }

    pub fn has_room(&self, window: usize) -> bool {
        self.bytes < window && self.pending.len() < WINDOW_BLOCKS
    }

    /// The size of the blocks that await a report.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps the `lost` blocks that may be repaired now, though `window` may have shrunk since they were sent: those
    /// within it, and small messages.
    pub fn keep_within(&self, window: usize, lost: &mut Vec<(u32, u8)>) {
        if self.bytes < window {
            return;
        }
        let mut bytes = 0;
        let fits = |slot: &&Option<Pending>| {
            let before = bytes;
            bytes += slot.as_ref().map_or(0, |pending| pending.block.bytes());
            before < window
        };
        let within = self.pending.iter().take_while(fits).count();
        let is_small = |pending: &Pending| pending.block.message.shape.message_bytes <= SMALL_BYTES;
        lost.retain(|(sequence, _)| {
            let at = sequence.wrapping_sub(self.base) as usize;
            at < within || self.pending.get(at).and_then(Option::as_ref).is_some_and(is_small)
        });
    }

    /// What the `lost` blocks still need.
    pub fn needed_bytes(&mut self, lost: &[(u32, u8)]) -> usize {
        let of = |block: &Block, need: u8| block.data_shards().min(need.into()) * block.message.shape.shard_bytes;
        lost.iter().filter_map(|(sequence, need)| Some(of(&self.get(*sequence)?.block, *need))).sum()
    }

    /// Whether a long block has been on its way since before `time`.
    pub fn is_late(&self, time: Micros) -> bool {
        let mut old = self.pending.iter().flatten().take_while(|pending| pending.first_at < time);
        old.any(|pending| pending.block.bytes() > SMALL_BYTES)
    }

    /// When the oldest block that awaits a report was last sent.
    pub fn waiting_since(&self) -> Option<Micros> {
        Some(self.pending.front()?.as_ref()?.last.at)
    }

    /// Numbers a new block, of which `shards` will be sent.
    pub fn push(&mut self, block: Block, shards: usize, departure: Departure) -> Burst {
        let mut burst = self.burst(self.next_sequence(), &block, 0);
        if !block.message.class.is_repaired() {
            burst.header.behind = UNKEPT_REORDER_BLOCKS;
            self.base += 1;
        } else {
            self.bytes += block.bytes();
            let pending = Pending {
                block,
                next_index: shards,
                first_at: departure.at,
                last: departure,
                repairs: 0,
                need: WHOLE_BLOCK,
            };
            self.pending.push_back(Some(pending));
        }
        burst
    }

    fn burst(&self, sequence: u32, block: &Block, first_index: usize) -> Burst {
        let header = ShardHeader {
            class: block.message.class,
            sequence,
            behind: (sequence - self.base) as u16,
            message: block.id,
            message_bytes: block.message.shape.message_bytes as u32,
            block: block.at as u16,
            index: 0,
        };
        Burst { message: block.message.clone(), header, first_index }
    }

    /// Forgets the blocks that have arrived, and returns their size. Adds to `lost` each other block that left before
    /// `overdue` in both time and number, with the shards that it needs.
    pub fn on_progress(
        &mut self,
        now: Micros,
        progress: &Progress,
        overdue: Departure,
        lost: &mut Vec<(u32, u8)>,
    ) -> usize {
        let before = self.bytes;
        let mut holes = progress.holes.iter().peekable();
        for (sequence, slot) in (self.base..).zip(&mut self.pending) {
            while holes.next_if(|hole| hole.0 < sequence).is_some() {}
            let Some(pending) = slot else { continue };
            let need = match holes.peek() {
                Some(&&(hole, need)) if hole == sequence => need,
                _ if sequence < progress.next => 0,
                // A full list says nothing of the blocks after it.
                _ if progress.holes.len() == MAX_HOLES || pending.first_at > overdue.at => break,
                _ => WHOLE_BLOCK,
            };
            if need < pending.need && pending.block.message.class == Class::Bulk {
                (pending.need, pending.repairs, self.advanced_at) = (need, 0, now);
            }
            if need == 0 {
                self.bytes -= pending.block.bytes();
                *slot = None;
            } else if pending.last.number < overdue.number && pending.last.at <= overdue.at {
                lost.push((sequence, need));
            }
        }
        self.trim();
        before - self.bytes
    }

    fn get(&mut self, sequence: u32) -> Option<&mut Pending> {
        self.pending.get_mut(sequence.checked_sub(self.base)? as usize)?.as_mut()
    }

    pub fn awaits_report(&mut self, sequence: u32) -> bool {
        self.get(sequence).is_some()
    }

    /// Notes that more of a block has left.
    pub fn on_sent(&mut self, sequence: u32, departure: Departure) {
        if let Some(pending) = self.get(sequence) {
            pending.last = departure;
        }
    }

    /// Picks new shards for a lost block. `allow(block, needed)` plans them, or gives `None` for none now.
    pub fn repair(
        &mut self,
        (sequence, need): (u32, u8),
        departure: Departure,
        allow: impl FnOnce(&Block, usize) -> Option<Plan>,
    ) -> Option<(Burst, Plan)> {
        let pending = self.get(sequence)?;
        let needed = pending.block.data_shards().min(need.into());
        let plan = (pending.repairs < MAX_REPAIRS).then(|| allow(&pending.block, needed))??;
        // A receiver that has nothing is best served by the data itself, which needs no decoding.
        let first = if need == WHOLE_BLOCK { 0 } else { pending.next_index % MAX_SHARDS };
        (pending.next_index, pending.last, pending.repairs) = (first + plan.shards, departure, pending.repairs + 1);
        let block = pending.block.clone();
        Some((self.burst(sequence, &block, first), plan))
    }

    /// The newest block again, if it is a small message: a probe can then mend a lost tail by itself.
    pub fn tail(&self) -> Option<Burst> {
        let block = &self.pending.back()?.as_ref()?.block;
        (block.message.shape.shards == 1 && block.bytes() <= SMALL_BYTES)
            .then(|| self.burst(self.next_sequence() - 1, block, 0))
    }

    /// Gives up the blocks that are too old, or all of them. Returns how many.
    pub fn abandon(&mut self, now: Micros, all: bool) -> usize {
        let mut count = 0;
        while let Some(Some(oldest)) = self.pending.front_mut() {
            let give_up_at =
                (oldest.first_at.max(self.advanced_at) + GIVE_UP_AFTER).min(oldest.first_at + LONGEST_STAY);
            if !all && now < give_up_at {
                break;
            }
            self.bytes -= oldest.block.bytes();
            self.pending[0] = None;
            self.trim();
            count += 1;
        }
        count
    }

    fn trim(&mut self) {
        while self.pending.pop_front_if(|slot| slot.is_none()).is_some() {
            self.base += 1;
        }
    }
}
