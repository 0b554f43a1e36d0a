//! Parity over the copied shares of a fragment, which mends whichever of them a witness lacks.
//!
//! The shares are laid end to end and cut into rows that fit a datagram. Each column of bytes is a code word of its own, so a
//! short share that is missing costs a row of parity only in the columns that it covers.

use std::ops::Range;

use tidewater_erasure::{MAX_DATA_SHARDS, encode, rebuild};
use tidewater_rules::{MAX_FRAGMENT_BYTES, knob};

use crate::Loss;

/// With its headers, a row of this size fills a datagram of 1,200 bytes.
const ROW_BYTES: usize = 1_136;
/// A large fragment has longer rows, since their number is limited.
pub(crate) const MAX_ROW_BYTES: usize = MAX_FRAGMENT_BYTES / MAX_DATA_SHARDS;
pub(crate) const MAX_PARITY_ROWS: usize = 48;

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
    pub fn rows_to_send(self, share_bytes: impl Iterator<Item = usize>, loss: Loss) -> usize {
        let (mut mean, mut variance) = (0.0, 0.0);
        for rows in share_bytes.map(|bytes| bytes as f32 / self.row_bytes as f32) {
            mean += loss.fleeting * rows;
            variance += loss.fleeting * rows * rows.max(1.0);
        }
        if mean < knob!("PMIN", 99) as f32 {
            return 0;
        }
        let margin = knob!("Z", 2.5) as f32;
        let needed = mean + margin * variance.sqrt();
        // The rows themselves are lost too, in runs.
        variance += needed.max(1.0) * loss.datagrams * (2.0 * loss.run - 1.0);
        let rows = (mean + margin * variance.sqrt()) / (1.0 - loss.datagrams);
        (rows.ceil() as usize).min((self.rows as f64 * knob!("CAP", 0.15)) as usize + 2).min(MAX_PARITY_ROWS)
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
