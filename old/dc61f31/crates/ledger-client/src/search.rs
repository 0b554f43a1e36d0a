//! A binary search among numbered files, which goes round those that are lost.

use std::{collections::BTreeSet, ops::Range};

/// Finding both ends of a gap of a billion files takes fewer misses.
const MAX_MISSES: usize = 64;

pub struct Search {
    /// The numbers that are still in question. None is 0.
    pub numbers: Range<u64>,
    pub lost: BTreeSet<u64>,
}

/// The roundest of the numbers. Unlike their middle it stays the same as the chain grows, so a cache has it.
fn pivot(Range { start, end }: Range<u64>) -> u64 {
    let differing = (start - 1) ^ (end - 1);
    (end - 1) >> differing.ilog2() << differing.ilog2()
}

impl Search {
    pub fn new(numbers: Range<u64>) -> Search {
        Search { numbers, lost: BTreeSet::new() }
    }

    /// Files between two lost ones are likely lost too, so it looks outside those first.
    pub fn next_to_read(&self) -> Option<u64> {
        let Range { start, end } = self.numbers;
        if start >= end || self.lost.len() >= MAX_MISSES {
            return None;
        }
        let lost = || self.lost.range(start..end).copied();
        let starts = [start].into_iter().chain(lost().map(|number| number + 1));
        let runs = starts.zip(lost().chain([end])).map(|(start, end)| start..end).filter(|run| !run.is_empty());
        runs.max_by_key(|run| (run.end == end, run.start == start, run.end - run.start)).map(pivot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(wanted: u64, end: u64, is_lost: impl Fn(u64) -> bool) -> bool {
        let mut search = Search::new(1..end);
        while let Some(number) = search.next_to_read() {
            match number {
                _ if is_lost(number) => _ = search.lost.insert(number),
                _ if number < wanted => search.numbers.start = number + 1,
                _ if number > wanted => search.numbers.end = number,
                _ => return true,
            }
        }
        false
    }

    #[test]
    fn it_finds_every_file_beside_a_long_gap_or_among_scattered_losses() {
        let gap = 77..5_000_001;
        for wanted in [1, 76, 77, 4_000_000, 5_000_000, 5_000_001, 8_999_999] {
            assert_eq!(finds(wanted, 9_000_000, |number| gap.contains(&number)), !gap.contains(&wanted));
        }
        let is_lost = |number: u64| number.is_multiple_of(3) || number.is_power_of_two();
        assert!((1..3_000).all(|wanted| finds(wanted, 3_000, is_lost) != is_lost(wanted)));
    }
}
