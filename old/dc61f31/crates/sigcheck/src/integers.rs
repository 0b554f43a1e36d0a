//! Arithmetic modulo p = 2^255 - 19 on five limbs that are unsigned words. Only multiplication needs IFMA.
//!
//! | value | each limb is below |
//! | --- | --- |
//! | a tight one | 2^51 + 2^18 |
//! | a product | 2^59 |
//! | what is subtracted: at most three products | 2^61 - 2^15, the least limb of the multiple of p that is added first |
//! | a sum or difference: at most four products and two such multiples | 2^63 |

use crate::{each::each, lanes::Lanes};

pub const LOW_51: u64 = (1 << 51) - 1;
/// 1024 p.
pub const BIAS: [u64; 5] = [(LOW_51 - 18) << 10, LOW_51 << 10, LOW_51 << 10, LOW_51 << 10, LOW_51 << 10];
pub const PRODUCTS_ARE_TIGHT: bool = false;

/// The tight form of limbs below 2^51.
pub const fn constant(limbs: [u64; 5]) -> [u64; 5] {
    limbs
}

/// Likewise.
#[inline(always)]
pub fn from_integers<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    limbs
}

/// Unsigned limbs for the same number modulo p as these tight ones.
#[inline(always)]
pub fn to_integers<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    limbs
}

#[inline(always)]
pub fn add<L: Lanes>(a: [L; 5], b: [L; 5]) -> [L; 5] {
    each!(n < 5 => a[n] + b[n])
}

#[inline(always)]
pub fn subtract<L: Lanes>(a: [L; 5], b: [L; 5]) -> [L; 5] {
    each!(n < 5 => a[n] + L::splat(BIAS[n]) - b[n])
}

/// Right for any limbs: each keeps 51 bits and gains under 19 * 2^13.
#[inline(always)]
pub fn carry<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    let (low, high) = (each!(n < 5 => limbs[n] & L::splat(LOW_51)), each!(n < 5 => limbs[n] >> 51));
    [low[0].add_low(high[4], L::splat(19)), low[1] + high[0], low[2] + high[1], low[3] + high[2], low[4] + high[3]]
}

/// The limbs of the one representative below p, given limbs below 2^63.
#[inline(always)]
pub fn canonical<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    /// Adds `carried`, and gives 51 bits of each limb and 19 for each 2^255 that is left.
    #[inline(always)]
    fn ripple<L: Lanes>(mut limbs: [L; 5], mut carried: L) -> ([L; 5], L) {
        for limb in &mut limbs {
            (*limb, carried) = ((*limb + carried) & L::splat(LOW_51), (*limb + carried) >> 51);
        }
        (limbs, carried.times(L::splat(19)))
    }
    // Now `limbs + wrapped` is below 2p, and it is p or more exactly if adding 19 reaches 2^255.
    let (limbs, wrapped) = ripple(limbs, L::splat(0));
    let (_, excess) = ripple(limbs, wrapped + L::splat(19));
    ripple(limbs, wrapped + excess).0
}

/// Folds the ten columns of a product into five, as 2^255 = 19.
///
/// Two tight limbs multiply to a low half under 2^52 and a high half under 2^50 + 2^19, which counts double in the next
/// column. The fullest result is the first: one low half, plus 19 times four low and five high halves. That is under
/// 125 * 2^52.
#[inline(always)]
fn fold<L: Lanes>(columns: [L; 10]) -> [L; 5] {
    each!(n < 5 => columns[n] + (columns[n + 5] << 4) + (columns[n + 5] << 1) + columns[n + 5])
}

#[inline(always)]
fn doubled<L: Lanes>(columns: [L; 10]) -> [L; 10] {
    each!(n < 10 => columns[n] + columns[n])
}

/// The product modulo 2^255 - 19 of two numbers with tight limbs.
#[inline(always)]
pub fn multiply<L: Lanes>(a: &[L; 5], b: &[L; 5]) -> [L; 5] {
    let mut columns = [L::splat(0); 10];
    each!(i < 5 => each!(j < 5 => columns[i + j + 1] = columns[i + j + 1].add_high(a[i], b[j])));
    columns = doubled(columns);
    each!(i < 5 => each!(j < 5 => columns[i + j] = columns[i + j].add_low(a[i], b[j])));
    fold(columns)
}

/// The same columns, with each product of two different limbs taken once and doubled.
#[inline(always)]
pub fn square<L: Lanes>(a: &[L; 5]) -> [L; 5] {
    let mut columns = [L::splat(0); 10];
    each!(i < 5 => each!(j < 5 => if i < j {
        columns[i + j + 1] = columns[i + j + 1].add_high(a[i], a[j]);
    }));
    columns = doubled(columns);
    each!(i < 5 => each!(j < 5 => if i < j {
        columns[i + j] = columns[i + j].add_low(a[i], a[j]);
    } else if i == j {
        columns[i + j + 1] = columns[i + j + 1].add_high(a[i], a[j]);
    }));
    columns = doubled(columns);
    each!(i < 5 => columns[2 * i] = columns[2 * i].add_low(a[i], a[i]));
    fold(columns)
}
