//! Sets of milliseconds, for finding gaps in service across hosts.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// One bit for each millisecond of run time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Milliseconds(#[serde(with = "crate::packed")] Vec<u32>);

impl Milliseconds {
    pub fn insert(&mut self, range: Range<u64>) {
        self.0.resize(self.0.len().max(range.end.div_ceil(32) as usize), 0);
        let mut ms = range.start;
        while ms < range.end {
            let bits = (range.end - ms).min(32 - ms % 32);
            self.0[(ms / 32) as usize] |= (u32::MAX >> (32 - bits)) << (ms % 32);
            ms += bits;
        }
    }

    pub fn merge(&mut self, other: &Milliseconds) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    fn contains(&self, ms: u64) -> bool {
        self.0.get((ms / 32) as usize).is_some_and(|word| word >> (ms % 32) & 1 == 1)
    }

    /// The stretches of this set that have nothing of `other`.
    pub fn without(&self, other: &Milliseconds) -> Vec<Range<u64>> {
        let mut stretches: Vec<Range<u64>> = Vec::new();
        for ms in (0..self.0.len() as u64 * 32).filter(|ms| self.contains(*ms) && !other.contains(*ms)) {
            match stretches.last_mut() {
                Some(last) if last.end == ms => last.end += 1,
                _ => stretches.push(ms..ms + 1),
            }
        }
        stretches
    }
}
