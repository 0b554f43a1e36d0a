//! A bounded queue that no one sender can fill.

use std::collections::{HashMap, VecDeque, hash_map::Entry};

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
}
