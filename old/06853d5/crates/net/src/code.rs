//! A systematic Cauchy erasure code over GF(2^8): any `k` of a block's 256 shards rebuild its `k` data shards.
//!
//! A parity shard depends only on its own index, not on how many others are made. So one encoding serves receivers
//! that need different amounts of parity, and a repair sends new shards without knowing which were lost.

use fec_rs::galois::{div, mul_slice, mul_slice_xor};

/// The most data shards in a block, so that a `u64` can say which have arrived.
pub const MAX_DATA_SHARDS: usize = 64;
/// Data and parity shards of one block.
pub const MAX_SHARDS: usize = 256;

/// The weight of data shard `column` in parity shard `index`. Parity indices follow data indices, so the two differ.
fn weight(index: u8, column: usize) -> u8 {
    div(1, index ^ column as u8)
}

/// Adds parity shard `index` of `data` into `parity`. A short last shard counts as padded with zeros.
pub fn encode(data: &[u8], index: u8, parity: &mut [u8]) {
    for (column, shard) in data.chunks(parity.len()).enumerate() {
        mul_slice_xor(weight(index, column), shard, &mut parity[..shard.len()]);
    }
}

/// Fills in the shards of `data` whose bits in `present` are clear, and which must hold zeros. `parity` holds one
/// shard for each of them, with distinct indices.
pub fn rebuild(data: &mut [u8], present: u64, parity: &mut [(u8, Vec<u8>)]) {
    let Some(size) = parity.first().map(|(_, shard)| shard.len()) else { return };
    let missing: Vec<usize> = (0..data.len() / size).filter(|column| present >> column & 1 == 0).collect();
    for (index, remainder) in parity.iter_mut() {
        for (column, shard) in data.chunks(size).enumerate().filter(|(column, _)| present >> column & 1 == 1) {
            mul_slice_xor(weight(*index, column), shard, remainder);
        }
    }

    // Gauss-Jordan on [weights | identity]. Every square part of a Cauchy matrix is invertible, so no pivot is zero.
    let count = missing.len();
    let width = (2 * count).next_multiple_of(32);
    let mut matrix = vec![0; count * width];
    for (at, (row, (index, _))) in matrix.chunks_mut(width).zip(&*parity).enumerate() {
        row.iter_mut().zip(&missing).for_each(|(cell, &column)| *cell = weight(*index, column));
        row[count + at] = 1;
    }
    let mut pivot = vec![0; width];
    for at in 0..count {
        let row = &matrix[at * width..][..width];
        mul_slice(div(1, row[at]), row, &mut pivot);
        matrix.chunks_mut(width).for_each(|row| mul_slice_xor(row[at], &pivot, row));
        matrix[at * width..][..width].copy_from_slice(&pivot);
    }

    for (row, column) in matrix.chunks(width).zip(missing) {
        for (&factor, (_, remainder)) in row[count..].iter().zip(&*parity) {
            mul_slice_xor(factor, remainder, &mut data[column * size..][..size]);
        }
    }
}
