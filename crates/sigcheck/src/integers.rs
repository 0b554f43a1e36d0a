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

/// `small << bits`, as a rotation, since the optimiser would merge shifts and additions into a slower multiplication.
#[inline(always)]
fn raised<L: Lanes>(small: L, bits: u64) -> L {
    small.rotate_right(64 - bits)
}

/// Adds the low halves of the products of limbs that fall in `column`, or the high halves. `keep` chooses among the pairs.
#[inline(always)]
fn add_column<L: Lanes, const HIGH: bool>(
    mut sum: L,
    (a, b): (&[L; 5], &[L; 5]),
    column: usize,
    keep: impl Fn(&usize, &usize) -> bool,
) -> L {
    each!(i < 5 => {
        let j = column.wrapping_sub(i + usize::from(HIGH));
        if j < 5 && keep(&i, &j) {
            sum = if HIGH { sum.add_high(a[i], b[j]) } else { sum.add_low(a[i], b[j]) };
        }
    });
    sum
}

/// The product modulo 2^255 - 19 of two numbers with tight limbs.
///
/// Two tight limbs multiply to a low half under 2^52 and a high half under 2^50 + 2^19, which counts double in the next
/// column. The upper five columns count 19 times in the lower five, and one doubling serves both, as 19 = 2 * 9 + 1. The
/// fullest limb is the first: one low half, plus 19 times four low and five high halves. That is under 125 * 2^52.
#[inline(always)]
pub fn multiply<L: Lanes>(a: &[L; 5], b: &[L; 5]) -> [L; 5] {
    let all = |_: &usize, _: &usize| true;
    let twos = each!(n < 5 => add_column::<L, true>(L::splat(0), (a, b), n + 5, all));
    let upper = each!(n < 5 => add_column::<L, false>(twos[n] + twos[n], (a, b), n + 5, all));
    let twos = each!(n < 5 => add_column::<L, true>(raised(upper[n], 3) + upper[n], (a, b), n, all));
    each!(n < 5 => add_column::<L, false>(twos[n] + twos[n] + upper[n], (a, b), n, all))
}

/// The same limbs, with each product of two different limbs taken once and doubled, and 19 as 2 * (2 * 4 + 1) + 1.
#[inline(always)]
pub fn square<L: Lanes>(a: &[L; 5]) -> [L; 5] {
    #[inline(always)]
    fn columns<L: Lanes>(a: &[L; 5], first: usize, upper: [L; 5]) -> [L; 5] {
        let fours = each!(n < 5 => add_column::<L, true>(raised(upper[n], 2), (a, a), first + n, usize::lt));
        let twos = each!(n < 5 => add_column::<L, false>(fours[n] + fours[n] + upper[n], (a, a), first + n, usize::lt));
        let twos = each!(n < 5 => add_column::<L, true>(twos[n], (a, a), first + n, usize::eq));
        each!(n < 5 => add_column::<L, false>(twos[n] + twos[n] + upper[n], (a, a), first + n, usize::eq))
    }
    columns(a, 0, columns(a, 5, [L::splat(0); 5]))
}
