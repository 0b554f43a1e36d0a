//! The shards that a session has yet to send, and when each may leave.
//!
//! A block's first send carries what its [`Plan`] says. The rest of its redundancy follows in later sends, so that neither a lost
//! send nor a spell of loss takes all of it. Those shards ride with new messages where they can, and else leave on a timer.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{
    Class, MS, Micros, NEVER, SECOND,
    budget::{Budget, Tier},
    message::{Outgoing, SMALL_BYTES},
    outbound::Burst,
    packer::Packer,
    plan::Plan,
    wire::{DATAGRAM_OVERHEAD_BYTES, ShardHeader, UDP_IP_HEADER_BYTES},
};

/// The usual time between two sends of one block.
pub const SPACING: Micros = 2 * MS;
/// Shards that are due this soon ride with a send that leaves anyway.
const EARLY: Micros = MS;
/// Timers fall on this grid, so that all links share their wake-ups.
const GRID: Micros = MS;
/// After a new message the timer waits this much longer, since a sender's next message is often due just then.
const GRACE: Micros = 300;
/// A longer `Bulk` message is a page of the log, and not a shard of the relay.
const MAX_RELAY_BYTES: usize = 256 << 10;
/// Redundancy that the budget has held up for this long is dropped: a repair would come as soon.
const REDUNDANCY_PATIENCE: Micros = 20 * MS;
/// So is a block of which nothing could be sent for this long.
const PATIENCE: Micros = SECOND;

struct Transmission {
    message: Arc<Outgoing>,
    header: ShardHeader,
    plan: Plan,
    /// The index of its first shard, and how many have been sent.
    first_index: usize,
    sent: usize,
    /// How many of its sends are complete.
    sends: u64,
    added_at: Micros,
    due_at: Micros,
    /// When any of it last left, or else when it was added.
    served_at: Micros,
    /// Until then, a whole message fills room that a datagram has to spare.
    linger_until: Micros,
}

impl Transmission {
    /// Whether the receiver cannot have enough yet, even if nothing was lost.
    fn is_unfinished(&self) -> bool {
        self.sent < self.plan.needed
    }

    fn has_shards(&self) -> bool {
        self.sent < self.plan.shards
    }

    fn is_stale(&self, now: Micros) -> bool {
        let is_urgent_redundancy = self.header.class == Class::Urgent && !self.is_unfinished();
        now > self.due_at.max(self.served_at) + if is_urgent_redundancy { REDUNDANCY_PATIENCE } else { PATIENCE }
    }

    fn tier(&self) -> Tier {
        let shape = self.message.shape;
        match self.header.class {
            _ if shape.message_bytes <= SMALL_BYTES && self.is_unfinished() => Tier::Small,
            Class::Urgent if self.is_unfinished() => Tier::Urgent,
            Class::Urgent => Tier::Redundancy,
            Class::Bulk if shape.message_bytes > MAX_RELAY_BYTES => Tier::CatchUp,
            Class::Bulk | Class::Gossip => Tier::Relay,
        }
    }

    /// What one of its shards takes of the line.
    fn shard_cost(&self) -> usize {
        let shape = self.message.shape;
        ShardHeader::frame_bytes(shape)
            + if shape.shards > 1 { DATAGRAM_OVERHEAD_BYTES + UDP_IP_HEADER_BYTES } else { 0 }
    }

    /// Asks the budget for the rest of the current send, and returns how many shards may leave. Only those that a small
    /// message needs go beyond `most`.
    fn claim(&mut self, now: Micros, budget: &Mutex<Budget>, most: usize) -> usize {
        let send_end = self.plan.shards.min(self.plan.first_send + self.sends as usize * self.plan.later_send);
        let (before, waited) = (self.sent, now.saturating_sub(self.added_at));
        // The shards that are needed, and then the redundancy, which may be of a lower tier.
        for end in [self.plan.needed.min(send_end), send_end] {
            if self.sent < end {
                let most =
                    if self.tier() == Tier::Small { usize::MAX } else { most.saturating_sub(self.sent - before) };
                self.sent +=
                    budget.lock().grant(now, self.tier(), waited, most.min(end - self.sent), self.shard_cost());
                if self.sent < end {
                    break;
                }
            }
        }
        if self.sent == send_end {
            self.due_at = now + SPACING + self.sends * self.plan.widening;
            self.sends += 1;
        }
        self.sent - before
    }
}

/// What one send holds.
#[derive(Default)]
pub struct Packed {
    /// The blocks of repaired classes that have shards in it.
    pub blocks: Vec<(Class, u32)>,
    pub granted_bytes: usize,
    pub redundant_bytes: usize,
    /// The frames of long `Gossip`, with their datagrams.
    pub long_gossip_bytes: usize,
}

pub struct Transmissions {
    list: Vec<Transmission>,
    /// A block was added since the last send.
    has_news: bool,
    timer_at: Micros,
}

impl Transmissions {
    pub fn new() -> Self {
        Self { list: Vec::new(), has_news: false, timer_at: NEVER }
    }

    /// Takes a repair, which replaces what is left of the block's redundancy.
    pub fn replace(&mut self, now: Micros, burst: Burst, plan: Plan) {
        self.retain(|class, sequence| (class, sequence) != (burst.header.class, burst.header.sequence));
        self.add(now, burst, plan);
    }

    /// Takes a new block.
    pub fn add(&mut self, now: Micros, burst: Burst, plan: Plan) {
        let Burst { message, header, first_index } = burst;
        let linger_until = now + plan.linger;
        self.list.push(Transmission {
            message,
            header,
            plan,
            first_index,
            sent: 0,
            sends: 0,
            added_at: now,
            due_at: now,
            served_at: now,
            linger_until,
        });
        self.has_news = true;
    }

    pub fn retain(&mut self, mut is_wanted: impl FnMut(Class, u32) -> bool) {
        self.list.retain(|entry| is_wanted(entry.header.class, entry.header.sequence));
        if self.list.is_empty() {
            self.timer_at = NEVER;
        }
    }

    pub fn blocks(&self) -> usize {
        self.list.len()
    }

    /// Whether a long block of this class has yet to leave in full.
    pub fn is_waiting(&self, class: Class) -> bool {
        let waits = |entry: &Transmission| entry.is_unfinished() && entry.message.shape.message_bytes > SMALL_BYTES;
        self.list.iter().any(|entry| entry.header.class == class && waits(entry))
    }

    pub fn is_unfinished(&self, class: Class, sequence: u32) -> bool {
        self.list
            .iter()
            .any(|entry| (entry.header.class, entry.header.sequence) == (class, sequence) && entry.is_unfinished())
    }

    pub fn is_due(&self, now: Micros) -> bool {
        self.has_news || now >= self.timer_at
    }

    pub fn deadline(&self) -> Micros {
        if self.has_news { 0 } else { self.timer_at }
    }

    /// Packs what may leave now into datagrams with `room` for frames. No two shards of a block share a datagram.
    pub fn pack(
        &mut self,
        now: Micros,
        budget: &Mutex<Budget>,
        mut most_shards: usize,
        room: usize,
        packer: &mut Packer,
    ) -> Packed {
        let mut packed = Packed::default();
        self.list.retain(|entry| !entry.is_stale(now));
        self.list.sort_by_key(|entry| entry.tier() as u8);
        for entry in self.list.iter_mut().filter(|entry| entry.has_shards() && entry.due_at <= now + EARLY) {
            let count = entry.claim(now, budget, most_shards);
            most_shards = most_shards.saturating_sub(count);
            if count == 0 {
                continue;
            }
            let (shape, header) = (entry.message.shape, entry.header);
            let (end, mut first_place) = (entry.first_index + entry.sent, 0);
            entry.message.for_shards(header.block.into(), end - count..end, |index, shard| {
                let place = packer.find(first_place, ShardHeader::frame_bytes(shape), room);
                ShardHeader { index, ..header }.encode(shape, shard, packer.frames(place));
                first_place = place + 1;
            });
            entry.served_at = now;
            packed.granted_bytes += count * entry.shard_cost();
            packed.redundant_bytes +=
                count.min(entry.sent.saturating_sub(entry.plan.needed)) * ShardHeader::frame_bytes(shape);
            if header.class.is_repaired() {
                packed.blocks.push((header.class, header.sequence));
            } else if header.class == Class::Gossip && shape.message_bytes > SMALL_BYTES {
                packed.long_gossip_bytes += count * (ShardHeader::frame_bytes(shape) + DATAGRAM_OVERHEAD_BYTES);
            }
        }
        self.fill_spare_room(now, budget, room, packer, &mut packed);
        self.list.retain(|entry| entry.has_shards() || entry.linger_until > now + EARLY);
        self.set_timer(now);
        packed
    }

    /// Where losses come in long runs, a thin link's messages go in every send for a while, as far as that adds no second
    /// datagram. Those that have been left out longest come first.
    fn fill_spare_room(
        &mut self,
        now: Micros,
        budget: &Mutex<Budget>,
        room: usize,
        packer: &mut Packer,
        packed: &mut Packed,
    ) {
        let lingers = |entry: &&mut Transmission| entry.linger_until > now && entry.served_at + SPACING <= now + EARLY;
        let mut lingering: Vec<_> = self.list.iter_mut().filter(lingers).collect();
        lingering.sort_by_key(|entry| entry.served_at);
        for entry in lingering {
            let (shape, bytes) = (entry.message.shape, entry.shard_cost());
            let place = packer.find(0, bytes, room);
            if (place == 0 || !packer.is_new(place)) && budget.lock().grant(now, Tier::Redundancy, 0, 1, bytes) == 1 {
                entry.message.for_shards(0, 0..1, |_, whole| entry.header.encode(shape, whole, packer.frames(place)));
                entry.served_at = now;
                packed.granted_bytes += bytes;
                packed.redundant_bytes += bytes;
            }
        }
    }

    fn set_timer(&mut self, now: Micros) {
        let next_of = |entry: &Transmission| {
            let needs_timer = entry.has_shards() && entry.sends < entry.plan.own_sends;
            let due_at = if needs_timer { entry.due_at } else { NEVER };
            if entry.linger_until > now { due_at.min(now + SPACING) } else { due_at }
        };
        self.timer_at = match self.list.iter().map(next_of).min() {
            None | Some(NEVER) => NEVER,
            Some(due_at) if self.has_news && due_at > now => (due_at + GRACE).next_multiple_of(GRID),
            Some(due_at) => due_at.saturating_sub(EARLY / 2).max(now + 1).next_multiple_of(GRID),
        };
        self.has_news = false;
    }
}
