//! How much a gateway lets wait. Past what the network can carry, a quick refusal is better than a late answer.

use foldhash::HashMap;
use tidewater_rules::{PublicKey, Transaction};

use crate::context::MS;

const MAX_WAITING: usize = 100_000;
const MAX_WAITING_BYTES: usize = 48 << 20;
/// The queue is congested once its oldest transaction has waited this long while the log grows.
const CONGESTED_WAIT: u64 = 150 * MS;
/// A congested queue holds what was served in this time, and `SLACK` more.
const WINDOW: u64 = 400 * MS;
const SLACK: usize = 256;
/// Once half of the room is used, a sender may have this many waiting.
const FAIR_SHARE: u32 = 16;

#[derive(Default)]
pub(super) struct Load {
    waiting: usize,
    bytes: usize,
    by_sender: HashMap<PublicKey, u32>,
    /// How many left the queue in the last whole window, and so far in this one.
    served: [usize; 2],
    window_end: u64,
}

impl Load {
    pub fn add(&mut self, transaction: &Transaction) {
        self.waiting += 1;
        self.bytes += transaction.bytes().len();
        *self.by_sender.entry(transaction.fields().sender()).or_default() += 1;
    }

    pub fn remove(&mut self, transaction: &Transaction) {
        self.waiting -= 1;
        self.bytes -= transaction.bytes().len();
        self.served[1] += 1;
        let sender = transaction.fields().sender();
        if self.by_sender.get_mut(&sender).is_some_and(|count| std::mem::replace(count, *count - 1) == 1) {
            self.by_sender.remove(&sender);
        }
    }

    /// Called when something is saved, so that a stall does not count as slow service.
    pub fn tick(&mut self, now: u64) {
        if now >= self.window_end {
            (self.served, self.window_end) = ([self.served[1], 0], now + WINDOW);
        }
    }

    pub fn has_room_for(&self, transaction: &Transaction, oldest_wait: u64) -> bool {
        let served = self.served[0].max(self.served[1]);
        let room = if oldest_wait > CONGESTED_WAIT { MAX_WAITING.min(served + SLACK) } else { MAX_WAITING };
        let fits = |share: usize| self.waiting < room / share && self.bytes < MAX_WAITING_BYTES / share;
        let is_small = || self.by_sender.get(&transaction.fields().sender()).is_none_or(|count| *count < FAIR_SHARE);
        fits(2) || (fits(1) && is_small())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{ChainId, Hash, SecretKey};

    use super::*;

    fn from(sender: u8) -> Transaction {
        Transaction::sign(&ChainId::new(Hash::ZERO), &SecretKey::from_seed([sender; 32]), 0, 1, b"").unwrap()
    }

    #[test]
    fn a_congested_queue_turns_away_heavy_senders_first_and_then_all() {
        let (heavy, light, mut load) = (from(1), from(2), Load::default());
        (0..SLACK / 2).for_each(|_| load.add(&heavy));
        assert!(load.has_room_for(&heavy, CONGESTED_WAIT));
        assert!(!load.has_room_for(&heavy, CONGESTED_WAIT + 1) && load.has_room_for(&light, CONGESTED_WAIT + 1));
        (0..SLACK / 2).for_each(|_| load.add(&heavy));
        assert!(!load.has_room_for(&light, CONGESTED_WAIT + 1));
        (0..SLACK / 2).for_each(|_| load.remove(&heavy));
        assert!(load.has_room_for(&heavy, CONGESTED_WAIT + 1));
    }
}
