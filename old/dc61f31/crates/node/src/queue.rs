//! Bounded queues that no one sender can fill.

use std::collections::{BTreeSet, HashMap, VecDeque, hash_map::Entry};

use tidewater_rules::PublicKey;

/// What an item weighs beyond its own bytes, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy)]
pub struct Bounds {
    pub bytes: usize,
    /// A sender with this much waiting gets nothing more in. Its first item may be larger.
    pub sender_bytes: usize,
}

pub struct Queue<T> {
    bounds: Bounds,
    items: VecDeque<(PublicKey, T, usize)>,
    bytes: usize,
    by_sender: HashMap<PublicKey, usize>,
}

impl<T> Queue<T> {
    pub fn new(bounds: Bounds) -> Queue<T> {
        Queue { bounds, items: VecDeque::new(), bytes: 0, by_sender: HashMap::new() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns whether there was room.
    #[must_use]
    pub fn push(&mut self, from: PublicKey, item: T, bytes: usize) -> bool {
        let bytes = bytes + OVERHEAD_BYTES;
        if self.bytes >= self.bounds.bytes {
            return false;
        }
        let waiting = self.by_sender.entry(from).or_default();
        if *waiting >= self.bounds.sender_bytes {
            return false;
        }
        *waiting += bytes;
        self.bytes += bytes;
        self.items.push_back((from, item, bytes));
        true
    }

    /// The oldest items: as many as fit in `max_bytes`, and at least one if there is any.
    pub fn take(&mut self, max_bytes: usize) -> Vec<(PublicKey, T)> {
        let (mut taken, mut total) = (Vec::new(), 0);
        while let Some((from, item, bytes)) = self.items.pop_front_if(|next| total == 0 || total + next.2 <= max_bytes)
        {
            if let Entry::Occupied(mut waiting) = self.by_sender.entry(from) {
                *waiting.get_mut() -= bytes;
                if *waiting.get() == 0 {
                    waiting.remove();
                }
            }
            total += bytes;
            taken.push((from, item));
        }
        self.bytes -= total;
        taken
    }
}

/// For senders who cost nothing to make. They take turns, and when it is full the one with most loses its newest item.
pub struct RoundRobin<T> {
    bounds: Bounds,
    by_sender: HashMap<PublicKey, Backlog<T>>,
    by_turn: BTreeSet<(u64, PublicKey)>,
    by_size: BTreeSet<(usize, PublicKey)>,
    turns: u64,
    bytes: usize,
}

struct Backlog<T> {
    items: VecDeque<(T, usize)>,
    bytes: usize,
    turn: u64,
}

impl<T> RoundRobin<T> {
    pub fn new(bounds: Bounds) -> RoundRobin<T> {
        let (by_sender, by_turn, by_size) = Default::default();
        RoundRobin { bounds, by_sender, by_turn, by_size, turns: 0, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes a sender's backlog, and brings its places in the two orders up to date.
    fn update<R>(&mut self, sender: PublicKey, change: impl FnOnce(&mut Backlog<T>) -> R) -> R {
        self.turns += 1;
        let new = Backlog { items: VecDeque::new(), bytes: 0, turn: self.turns };
        let backlog = self.by_sender.entry(sender).or_insert(new);
        self.by_turn.remove(&(backlog.turn, sender));
        self.by_size.remove(&(backlog.bytes, sender));
        self.bytes -= backlog.bytes;
        let result = change(backlog);
        self.bytes += backlog.bytes;
        if backlog.items.is_empty() {
            self.by_sender.remove(&sender);
        } else {
            self.by_turn.insert((backlog.turn, sender));
            self.by_size.insert((backlog.bytes, sender));
            if backlog.items.capacity() > 4 * backlog.items.len() + 8 {
                backlog.items.shrink_to_fit();
            }
        }
        result
    }

    /// Returns how many items were dropped, this one or others for its sake.
    #[must_use]
    pub fn push(&mut self, from: PublicKey, item: T, bytes: usize) -> usize {
        let (bytes, own) = (bytes + OVERHEAD_BYTES, self.by_sender.get(&from).map_or(0, |backlog| backlog.bytes));
        if own >= self.bounds.sender_bytes {
            return 1;
        }
        let mut dropped = 0;
        while self.bytes >= self.bounds.bytes {
            dropped += 1;
            let Some(&(_, greediest)) = self.by_size.last().filter(|(most, _)| *most > own + bytes || own == 0) else {
                return dropped;
            };
            self.update(greediest, |backlog| backlog.bytes -= backlog.items.pop_back().map_or(0, |(_, bytes)| bytes));
        }
        self.update(from, |backlog| {
            backlog.items.push_back((item, bytes));
            backlog.bytes += bytes;
        });
        dropped
    }

    /// One item of each sender in turn: as many as fit in `max_bytes`, and at least one if there is any.
    pub fn take(&mut self, max_bytes: usize) -> Vec<(PublicKey, T)> {
        let (mut taken, before) = (Vec::new(), self.bytes);
        while let Some(&(_, sender)) = self.by_turn.first()
            && (taken.is_empty() || before - self.bytes + self.by_sender[&sender].items[0].1 <= max_bytes)
        {
            let turn = self.turns + 1;
            taken.extend(self.update(sender, |backlog| {
                let (item, bytes) = backlog.items.pop_front()?;
                (backlog.bytes, backlog.turn) = (backlog.bytes - bytes, turn);
                Some((sender, item))
            }));
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_sender_leaves_room_for_others() {
        let mut queue = Queue::new(Bounds { bytes: 10_000, sender_bytes: 3_000 });
        let (flooder, other) = (PublicKey([1; 32]), PublicKey([2; 32]));
        assert_eq!((0..100).filter(|n| queue.push(flooder, *n, 1000)).count(), 3);
        assert!(queue.push(other, 100, 5_000));
        assert_eq!(queue.take(2_500), [(flooder, 0), (flooder, 1)]);
        assert!(queue.push(flooder, 3, 1000));
        assert_eq!(queue.take(0), [(flooder, 2)]);
        assert_eq!(queue.take(usize::MAX), [(other, 100), (flooder, 3)]);
        assert!(queue.bytes() == 0 && queue.by_sender.is_empty());
    }

    #[test]
    fn many_senders_of_empty_items_are_bounded() {
        let mut queue = Queue::new(Bounds { bytes: 10 * OVERHEAD_BYTES, sender_bytes: 1 });
        assert_eq!((0..=255).filter(|n| queue.push(PublicKey([*n; 32]), (), 0)).count(), 10);
    }

    #[test]
    fn senders_that_fill_a_round_robin_together_keep_a_newcomer_neither_out_nor_waiting() {
        let mut queue = RoundRobin::new(Bounds { bytes: 30 * OVERHEAD_BYTES, sender_bytes: 20 * OVERHEAD_BYTES });
        let key = |n| PublicKey([n; 32]);
        assert_eq!((0..300).map(|n| queue.push(key(n as u8 % 2), n, 0)).sum::<usize>(), 270);
        assert_eq!([300, 301].map(|n| queue.push(key(9), n, 0)), [1, 1]);
        let first = [(0, 0), (1, 1), (9, 300), (0, 2), (1, 3), (9, 301)].map(|(sender, n)| (key(sender), n));
        assert_eq!(queue.take(6 * OVERHEAD_BYTES), first);
        assert_eq!(queue.take(usize::MAX).len(), 24);
        assert!(queue.bytes() == 0 && queue.by_sender.is_empty() && queue.by_size.is_empty());
    }
}
