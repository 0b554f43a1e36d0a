//! How much a gateway lets wait. Past what the network can carry, a quick refusal is better than a late answer.
//!
//! Senders share the room evenly. What was refused before comes back for seconds after a flood, so it gets only the room
//! that can be had without slowing the rest.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tidewater_rules::{Hash, PublicKey, Transaction};

use crate::{context::MS, pace::Throughput};

const MAX_WAITING: usize = 100_000;
const MAX_WAITING_BYTES: usize = 48 << 20;
/// The queue is congested once its oldest transaction has waited this much longer than usual while the log grows.
const CONGESTED_WAIT: u64 = 130 * MS;
/// A congested queue holds what was served in this time beyond the usual trip, and `SLACK` more.
const WINDOW: u64 = 300 * MS;
const SLACK: usize = 256;
/// A sender with fewer than this waiting is small, and is served while there is any room.
const SMALL: usize = 16;
/// The least room for repeats of refused transactions, and the most.
const REPEATS: [usize; 2] = [64, 32_768];
/// The usual trip is averaged over about this long, leaving out the times when refusals are recent.
const USUAL_OVER: u64 = 4_000 * MS;
const MAX_USUAL: u64 = 400 * MS;

/// The ids of transactions that were refused lately, as two Bloom filters that take turns.
#[derive(Default)]
struct Refused {
    /// Empty until needed.
    filters: [Vec<u64>; 2],
    count: usize,
    turn_at: u64,
}

impl Refused {
    const WORDS: usize = 1 << 19;
    /// With this many ids in a filter, 1 in 300 others is taken for one of them.
    const MAX_COUNT: usize = 1 << 20;
    /// An id is remembered for this long at least, unless they come faster than that count in this time.
    const TURN: u64 = 3_000 * MS;

    /// Five bits of one word, so that a look-up misses the cache once.
    fn place(id: &Hash) -> (usize, u64) {
        let word = u32::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes")) as usize % Self::WORDS;
        (word, id.0[4..9].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }

    fn contains(&self, id: &Hash) -> bool {
        let (word, bits) = Self::place(id);
        self.filters.iter().any(|filter| filter.get(word).is_some_and(|word| word & bits == bits))
    }

    fn insert(&mut self, now: u64, id: &Hash) {
        self.age(now);
        let (word, bits) = Self::place(id);
        if self.filters[0].is_empty() {
            self.filters[0] = vec![0; Self::WORDS];
        }
        self.count += usize::from(self.filters[0][word] & bits != bits);
        self.filters[0][word] |= bits;
    }

    fn age(&mut self, now: u64) {
        if now >= self.turn_at || self.count >= Self::MAX_COUNT {
            self.filters[1] = std::mem::take(&mut self.filters[0]);
            (self.count, self.turn_at) = (0, now + Self::TURN);
        }
    }

    fn is_empty(&self) -> bool {
        self.filters.iter().all(Vec::is_empty)
    }
}

/// What some transactions take of the room.
#[derive(Default)]
pub(super) struct Usage {
    waiting: usize,
    bytes: usize,
    repeats: usize,
    /// How many, and how many of them are repeats.
    by_sender: HashMap<PublicKey, (u32, u32)>,
}

impl Usage {
    pub fn add(&mut self, transaction: &Transaction, repeat: bool) {
        self.waiting += 1;
        self.bytes += transaction.bytes().len();
        self.repeats += usize::from(repeat);
        let own = self.by_sender.entry(transaction.fields().sender()).or_default();
        *own = (own.0 + 1, own.1 + u32::from(repeat));
    }

    /// The sender's transactions in this and in `other`, and its repeats among them.
    fn of(&self, other: &Usage, transaction: &Transaction) -> (usize, usize) {
        let found = [self, other].into_iter().filter_map(|usage| usage.by_sender.get(&transaction.fields().sender()));
        found.fold((0, 0), |sum, own| (sum.0 + own.0 as usize, sum.1 + own.1 as usize))
    }
}

pub(super) struct Load {
    pub usage: Usage,
    /// How many left the queue.
    served: Throughput,
    /// The time from forwarded to saved, when nothing is being refused.
    usual: u64,
    ticked_at: u64,
    /// Whether the last trip was not much longer than that.
    calm: bool,
    refused: Refused,
    /// The room for repeats, which senders share evenly too. It grows by about an eighth in a calm trip, and
    /// halves in any other.
    repeats: usize,
}

impl Default for Load {
    fn default() -> Load {
        let (usage, served, refused) = Default::default();
        Load { usage, served, usual: 20 * MS, ticked_at: 0, calm: true, refused, repeats: REPEATS[0] }
    }
}

impl Load {
    pub fn remove(&mut self, transaction: &Transaction, repeat: bool) {
        let usage = &mut self.usage;
        if repeat {
            let grows = 3 * usage.repeats >= self.repeats && self.served.current.is_multiple_of(4);
            let repeats = if self.calm { self.repeats + usize::from(grows) } else { self.repeats - 1 };
            self.repeats = repeats.clamp(REPEATS[0], REPEATS[1]);
            usage.repeats -= 1;
        }
        usage.waiting -= 1;
        usage.bytes -= transaction.bytes().len();
        self.served.current += 1;
        if let Entry::Occupied(mut own) = usage.by_sender.entry(transaction.fields().sender()) {
            match *own.get() {
                (1, _) => _ = own.remove(),
                (count, repeats) => _ = own.insert((count - 1, repeats - u32::from(repeat))),
            }
        }
    }

    /// Called when something is saved, so that a stall does not count as slow service. `trip` is a moving average.
    pub fn tick(&mut self, now: u64, trip: u64) {
        self.served.turn(now, WINDOW + self.usual);
        self.refused.age(now);
        let weight = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now)).min(USUAL_OVER / 8);
        if self.refused.is_empty() {
            // A burst must not become usual before it is over.
            let trip = trip.min(2 * self.usual + 10 * MS).min(MAX_USUAL);
            self.usual = (self.usual * (USUAL_OVER - weight) + trip * weight) / USUAL_OVER;
            self.repeats = REPEATS[0];
        }
        self.calm = trip < self.usual + self.usual / 8 + 2 * MS;
    }

    /// No trip can be quicker than this, refusals or not.
    pub fn expect_at_least(&mut self, trip: u64) {
        self.usual = self.usual.max(trip);
    }

    pub fn refuse(&mut self, now: u64, transaction: &Transaction) {
        self.refused.insert(now, &transaction.id());
    }

    pub fn is_repeat(&self, transaction: &Transaction) -> bool {
        self.refused.contains(&transaction.id())
    }

    /// Here and below, `ahead` is what will join the queue first.
    pub fn is_small(&self, transaction: &Transaction, ahead: &Usage) -> bool {
        self.usage.of(ahead, transaction).0 < SMALL
    }

    pub fn has_room_for(&self, transaction: &Transaction, ahead: &Usage, oldest_wait: u64) -> bool {
        let (served, congested) = (self.served.lately(), oldest_wait > self.usual + CONGESTED_WAIT);
        let room = if congested { MAX_WAITING.min(served + SLACK) } else { MAX_WAITING };
        let (free, bytes) = (room.saturating_sub(self.usage.waiting + ahead.waiting), self.usage.bytes + ahead.bytes);
        let (own, own_repeats) = self.usage.of(ahead, transaction);
        if own < SMALL {
            return free > 0 && bytes < MAX_WAITING_BYTES;
        }
        // However many large senders there are, they end up with equal shares, and one such share stays free.
        let held_back = own_repeats + self.usage.repeats + ahead.repeats >= self.repeats && self.is_repeat(transaction);
        own < free && bytes < MAX_WAITING_BYTES / 2 && !held_back
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{ChainId, SecretKey};

    use super::*;

    const LONG: u64 = 1_000 * MS;

    fn from(sender: u8, nonce: u64) -> Transaction {
        Transaction::sign(&ChainId::new(Hash::ZERO), &SecretKey::from_seed([sender; 32]), nonce, 1, b"").unwrap()
    }

    /// Offers each in turn until none is taken, and gives how many of each were.
    fn fill<const N: usize>(load: &mut Load, transactions: [&Transaction; N], oldest_wait: u64) -> [usize; N] {
        let mut counts = [0; N];
        loop {
            let before = counts;
            for (transaction, count) in transactions.iter().zip(&mut counts) {
                if load.has_room_for(transaction, &Usage::default(), oldest_wait) {
                    load.usage.add(transaction, load.is_repeat(transaction));
                    *count += 1;
                }
            }
            if counts == before {
                return counts;
            }
        }
    }

    #[test]
    fn a_congested_queue_is_shared_evenly_and_keeps_room_for_small_senders() {
        let (heavy, mut load) = ([1, 2, 3].map(|sender| from(sender, 0)), Load::default());
        assert_eq!(fill(&mut load, heavy.each_ref(), LONG), [SLACK / 4; 3]);
        let has_room_after = |wait| load.has_room_for(&heavy[0], &Usage::default(), load.usual + wait);
        assert!(has_room_after(CONGESTED_WAIT) && !has_room_after(CONGESTED_WAIT + 1));
        let light = [4, 5, 6, 7, 8].map(|sender| fill(&mut load, [&from(sender, 0)], LONG)[0]);
        assert_eq!((light[0], light.iter().sum::<usize>()), (SLACK / 8, SLACK / 4));
        (0..SLACK / 4).for_each(|_| load.remove(&heavy[0], false));
        assert!(load.has_room_for(&heavy[0], &Usage::default(), LONG));
    }

    /// Keeps the room for repeats full for one trip of this length, and gives the room afterwards.
    fn trip(load: &mut Load, refused: &Transaction, micros: u64) -> usize {
        fill(load, [refused], 0);
        load.tick(MS, micros);
        for _ in 0..load.usage.repeats {
            load.remove(refused, true);
            fill(load, [refused], 0);
        }
        assert!(load.has_room_for(&from(1, u64::MAX), &Usage::default(), 0), "a new transaction is held back");
        load.repeats
    }

    fn after_refusing(refused: &[Transaction]) -> Load {
        let mut load = Load::default();
        refused.iter().for_each(|transaction| load.refuse(0, transaction));
        load
    }

    #[test]
    fn the_room_for_repeats_grows_by_an_eighth_in_a_calm_trip_and_halves_in_any_other() {
        let refused = [from(1, 0)];
        let (mut load, [least, most]) = (after_refusing(&refused), REPEATS);
        let slow = load.usual + load.usual / 8 + 2 * MS;
        for _ in 0..60 {
            let expected = most.min(load.repeats + load.repeats / 8);
            assert!(trip(&mut load, &refused[0], slow - 1).abs_diff(expected) <= 2, "{} for {expected}", load.repeats);
        }
        assert_eq!(load.repeats, most);
        for halvings in 1..=10 {
            assert_eq!(trip(&mut load, &refused[0], slow), least.max(most >> halvings));
        }
    }

    #[test]
    fn the_room_for_repeats_is_shared_evenly_and_does_not_grow_unused() {
        let refused = [from(1, 0), from(2, 0)];
        let mut load = Load { repeats: 600, ..after_refusing(&refused) };
        assert_eq!(fill(&mut load, refused.each_ref(), 0), [200; 2]);
        (0..200).for_each(|_| load.remove(&refused[0], true));
        let room = load.repeats;
        (0..200).for_each(|_| load.remove(&refused[1], true));
        assert!(room > 600 && load.repeats == room, "{room}, then {}", load.repeats);
    }

    #[test]
    fn a_refusal_is_remembered_for_one_turn_and_forgotten_after_two() {
        let refused = [from(1, 0)];
        let mut load = after_refusing(&refused);
        load.tick(Refused::TURN, 20 * MS);
        assert!(load.is_repeat(&refused[0]));
        load.tick(2 * Refused::TURN, 20 * MS);
        assert!(!load.is_repeat(&refused[0]) && load.refused.is_empty());
    }
}
