//! Parity over the copied shares of a fragment, which mends whichever of them a witness lacks.
//!
//! The shares are laid end to end and cut into rows that fit a datagram. Each column of bytes is a code word of its own, so a
//! short share that is missing costs a row of parity only in the columns that it covers.

use std::ops::Range;

use tidewater_erasure::{MAX_DATA_SHARDS, encode, rebuild};
use tidewater_rules::MAX_FRAGMENT_BYTES;

use crate::Loss;

/// With its headers, a row of this size fills a datagram of 1,200 bytes.
const ROW_BYTES: usize = 1_136;
/// A large fragment has longer rows, since their number is limited.
pub(crate) const MAX_ROW_BYTES: usize = MAX_FRAGMENT_BYTES / MAX_DATA_SHARDS;
pub(crate) const MAX_PARITY_ROWS: usize = most_rows(MAX_DATA_SHARDS);
/// While fewer copies than this are lost, witnesses seldom lack one, and borrow it.
const LEAST_FAILURE: f32 = 0.04;
/// In standard deviations.
const MARGIN: f32 = 2.5;

/// Every witness gets the rows, so more would fill the leader's line. What they leave open, a witness borrows.
const fn most_rows(data_rows: usize) -> usize {
    data_rows * 3 / 20 + 2
}

/// How data of some length is cut into rows.
#[derive(Clone, Copy)]
pub(crate) struct Grid {
    rows: usize,
    pub row_bytes: usize,
}

impl Grid {
    /// `None` if no fragment has that much, or there is nothing.
    pub fn of(bytes: usize) -> Option<Grid> {
        let rows = bytes.div_ceil(ROW_BYTES).min(MAX_DATA_SHARDS);
        (1..=MAX_FRAGMENT_BYTES).contains(&bytes).then(|| Grid { rows, row_bytes: bytes.div_ceil(rows) })
    }

    /// The parity row with this `number`, which is below [`MAX_PARITY_ROWS`].
    pub fn parity(self, data: &[u8], number: u8) -> Vec<u8> {
        let mut row = vec![0; self.row_bytes];
        encode(data, self.rows as u8 + number, &mut row);
        row
    }

    /// How many parity rows to send, so that nearly every witness gets enough for the shares of these sizes that it lacks.
    /// Where losses take whole sends it is none, since the rows would be lost together.
    pub fn rows_to_send(self, share_bytes: impl Iterator<Item = usize>, loss: Loss) -> usize {
        let failure = loss.fleeting.unwrap_or(0.0);
        if failure < LEAST_FAILURE {
            return 0;
        }
        let (mut mean, mut variance) = (0.0, 0.0);
        for rows in share_bytes.map(|bytes| bytes as f32 / self.row_bytes as f32) {
            mean += failure * rows;
            variance += failure * rows * rows.max(1.0);
        }
        let needed = mean + MARGIN * variance.sqrt();
        // The rows themselves are lost too, in runs.
        variance += needed.max(1.0) * loss.datagrams * (2.0 * loss.run - 1.0);
        let rows = (mean + MARGIN * variance.sqrt()) / (1.0 - loss.datagrams);
        (rows.ceil() as usize).min(most_rows(self.rows))
    }

    /// Stretches of columns, each with the rows that `gaps` cover in all of it, as bits.
    fn erasures(self, gaps: &[Range<usize>]) -> Vec<(Range<usize>, u64)> {
        let ends = gaps.iter().flat_map(|gap| [gap.start, gap.end]).map(|end| end % self.row_bytes);
        let mut edges: Vec<usize> = ends.chain([0, self.row_bytes]).collect();
        edges.sort_unstable();
        edges.dedup();
        let rows_at = |column: usize| {
            let first_row_from = |offset: usize| offset.saturating_sub(column).div_ceil(self.row_bytes);
            let rows = gaps.iter().flat_map(|gap| first_row_from(gap.start)..first_row_from(gap.end));
            rows.fold(0, |bits, row| bits | 1 << row)
        };
        edges.windows(2).map(|edge| (edge[0]..edge[1], rows_at(edge[0]))).filter(|(_, rows)| *rows != 0).collect()
    }

    /// How many parity rows it takes to fill these gaps.
    pub fn rows_needed(self, gaps: &[Range<usize>]) -> usize {
        self.erasures(gaps).iter().map(|(_, rows)| rows.count_ones() as usize).max().unwrap_or(0)
    }

    /// Fills the `gaps` of `data`, which hold zeros, from at least as many `parity` rows as are needed.
    pub fn mend(self, data: &mut Vec<u8>, gaps: &[Range<usize>], parity: &[(u8, Vec<u8>)]) {
        data.resize(self.rows * self.row_bytes, 0);
        for (columns, erased) in self.erasures(gaps) {
            let cut = |row: &[u8]| row[columns.clone()].to_vec();
            let mut part = Vec::with_capacity(self.rows * columns.len());
            data.chunks(self.row_bytes).for_each(|row| part.extend_from_slice(&row[columns.clone()]));
            let used = parity.iter().take(erased.count_ones() as usize);
            let mut used: Vec<_> = used.map(|(number, row)| (self.rows as u8 + number, cut(row))).collect();
            rebuild(&mut part, !erased, &mut used);
            for (row, mended) in data.chunks_mut(self.row_bytes).zip(part.chunks(columns.len())) {
                row[columns.clone()].copy_from_slice(mended);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_gaps_are_mended_by_as_many_rows_as_they_overlap_in_a_column() {
        let mut state = 1u64;
        let mut random = |below: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % below
        };
        let mut mended = 0;
        for length in [1, 200, 1_136, 1_137, 33_000, 72_704, 72_705, MAX_FRAGMENT_BYTES].repeat(12) {
            let (grid, data) = (Grid::of(length).unwrap(), Vec::from_iter((0..length).map(|_| random(256) as u8)));
            let mut edges = Vec::from_iter((0..3).map(|_| random(length)));
            edges.sort_unstable();
            let ends = edges.iter().skip(1).copied().chain([length]);
            let gaps = Vec::from_iter(edges.iter().zip(ends).map(|(at, next)| *at..next.min(at + 1 + random(2_500))));
            let needed = grid.rows_needed(&gaps);
            let numbers = (0..MAX_PARITY_ROWS as u8).rev().take(needed);
            let parity = Vec::from_iter(numbers.map(|number| (number, grid.parity(&data, number))));
            let mut damaged = data.clone();
            gaps.iter().for_each(|gap| damaged[gap.clone()].fill(0));
            mended += usize::from(damaged != data);
            grid.mend(&mut damaged, &gaps, &parity);
            assert!(damaged[..length] == data, "{gaps:?} of {length}");
        }
        assert!(mended > 90);
    }

    #[test]
    fn short_gaps_in_different_columns_share_a_row() {
        let grid = Grid::of(10 * ROW_BYTES).unwrap();
        let gap = |row: usize, column: usize| row * ROW_BYTES + column..row * ROW_BYTES + column + 200;
        assert_eq!(grid.rows_needed(&[gap(0, 0), gap(3, 200), gap(7, 900)]), 1);
        assert_eq!(grid.rows_needed(&[gap(0, 0), gap(3, 199), gap(7, 1_000)]), 2);
    }
}
