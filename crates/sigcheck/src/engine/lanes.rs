//! What the engine takes from the instruction set that it is compiled for.
//!
//! Arithmetic is fast only when inlined into a [`vectorized`] block. A closure that is handed to the standard library may
//! not be, so the engine is written with plain loops.

pub(super) use super::super::{Lanes, multiply, square, with_instructions};
use crate::scalar::Digits;
pub(super) use crate::{Mask, each::each};

/// Makes a block a function of its own that may use the instructions.
macro_rules! vectorized {
    ($body:block) => {
        super::lanes::with_instructions(
            #[inline(always)]
            move || $body,
        )
    };
}
pub(super) use vectorized;

/// The digits from number `8 * run` up, as signed words.
#[inline(always)]
pub fn eight_digits<const BITS: u64>(digits: &Digits<BITS>, run: usize) -> Lanes {
    let shifted = Lanes::splat(digits.packed(run)) >> Lanes::new(each!(n < 8 => n as u64 * BITS));
    (shifted & Lanes::splat((1 << BITS) - 1)) - Lanes::splat(1 << (BITS - 1))
}

/// Kept out of line, or the tests would take minutes to compile.
#[cfg(test)]
#[inline(never)]
pub fn assert_below(bits: u32, registers: &[Lanes]) {
    assert!(registers.iter().flat_map(Lanes::words).all(|word| word >> bits == 0));
}

/// Word `j` of register `i` becomes word `i` of register `j`.
#[inline(always)]
pub fn transpose(rows: [Lanes; 8]) -> [Lanes; 8] {
    /// Exchanges one bit of the register's number with the same bit of the word's.
    #[inline(always)]
    fn exchange(mut rows: [Lanes; 8], bit: usize, lower: [u64; 8], upper: [u64; 8]) -> [Lanes; 8] {
        for n in 0..8 {
            if n & bit == 0 {
                let (a, b) = (rows[n], rows[n | bit]);
                (rows[n], rows[n | bit]) = (a.merge(b, lower), a.merge(b, upper));
            }
        }
        rows
    }
    let rows = exchange(rows, 1, [0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]);
    let rows = exchange(rows, 2, [0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]);
    exchange(rows, 4, [0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15])
}
