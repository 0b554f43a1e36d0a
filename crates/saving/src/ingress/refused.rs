//! What a gateway has lately refused for lack of room.
//!
//! It comes back for seconds after a flood. If it queued with new transactions, the flood would outlast its cause.

use tidewater_rules::Hash;

use tidewater_time::{Moment, Span};

/// The ids of transactions that were refused lately, as two Bloom filters that take turns.
#[derive(Default)]
pub(crate) struct Refused {
    /// Empty until needed.
    filters: [Vec<u64>; 2],
    count: usize,
    turn_at: Moment,
}

impl Refused {
    const WORDS: usize = 1 << 19;
    /// With this many ids in a filter, 1 in 300 others is taken for one of them.
    const MAX_COUNT: usize = 1 << 20;
    /// An id is remembered for this long at least, unless they come faster than that count in this time.
    const TURN: Span = Span::from_ms(3_000);

    /// Five bits of one word, so that a look-up misses the cache once.
    fn place(id: &Hash) -> (usize, u64) {
        let word = u32::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes")) as usize % Self::WORDS;
        (word, id.0[4..9].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }

    pub fn contains(&self, id: &Hash) -> bool {
        let (word, bits) = Self::place(id);
        self.filters.iter().any(|filter| filter.get(word).is_some_and(|word| word & bits == bits))
    }

    pub fn insert(&mut self, now: Moment, id: &Hash) {
        self.age(now);
        let (word, bits) = Self::place(id);
        if self.filters[0].is_empty() {
            self.filters[0] = vec![0; Self::WORDS];
        }
        self.count += usize::from(self.filters[0][word] & bits != bits);
        self.filters[0][word] |= bits;
    }

    pub fn age(&mut self, now: Moment) {
        if now >= self.turn_at || self.count >= Self::MAX_COUNT {
            self.filters.swap(0, 1);
            // Fresh pages cost more than clearing these, so they are kept while refusals go on.
            if self.count == 0 {
                self.filters[0] = Vec::new()
            } else {
                self.filters[0].fill(0)
            }
            (self.count, self.turn_at) = (0, now + Self::TURN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_remembered_for_one_turn_and_forgotten_after_two() {
        let (mut refused, id) = (Refused::default(), Hash([7; 32]));
        refused.insert(Moment::START, &id);
        refused.age(Moment::START + Refused::TURN);
        assert!(refused.contains(&id) && !refused.contains(&Hash([8; 32])));
        refused.age(Moment::START + 2 * Refused::TURN);
        assert!(!refused.contains(&id));
    }
}
