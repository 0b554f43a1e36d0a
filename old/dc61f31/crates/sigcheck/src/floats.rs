//! Arithmetic modulo p = 2^255 - 19 on five limbs that are floats, for processors without IFMA.
//! Each public item means what it does in [`crate::integers`].
//!
//! Limbs are whole numbers of either sign. A float holds every such number up to 2^53, which is eight **units** of 2^50. A
//! tight limb is at most one unit and 2^9 in size, so a sum of up to seven is exact. The bounds below leave that 2^9 out, and
//! each has half a unit to spare.

use crate::{each::each, integers::BIAS, lanes::Lanes};

pub const PRODUCTS_ARE_TIGHT: bool = true;

pub const BASE: f64 = (1_u64 << 51) as f64;
/// Within 2^51 of this, floats are one apart.
pub const LOW: f64 = 3.0 * BASE;
/// Within 2^102 of this, floats are 2^51 apart.
pub const HIGH: f64 = LOW * BASE;

pub const fn constant(limbs: [u64; 5]) -> [u64; 5] {
    each!(n < 5 => {
        let carried = (limbs[(n + 4) % 5] >> 50) * if n == 0 { 19 } else { 1 };
        ((limbs[n] + carried) as f64 - (limbs[n] >> 50) as f64 * BASE).to_bits()
    })
}

#[inline(always)]
pub fn from_integers<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    carry(each!(n < 5 => (limbs[n] + L::float(LOW)).float_sub(L::float(LOW))))
}

#[inline(always)]
pub fn to_integers<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    each!(n < 5 => limbs[n].float_add(L::float(LOW)) - L::float(LOW) + L::splat(BIAS[n]))
}

#[inline(always)]
pub fn add<L: Lanes>(a: [L; 5], b: [L; 5]) -> [L; 5] {
    each!(n < 5 => a[n].float_add(b[n]))
}

#[inline(always)]
pub fn subtract<L: Lanes>(a: [L; 5], b: [L; 5]) -> [L; 5] {
    each!(n < 5 => a[n].float_sub(b[n]))
}

/// Minus the nearest multiple of 2^51.
#[inline(always)]
fn surplus<L: Lanes>(limb: L) -> L {
    L::float(HIGH).float_sub(limb.float_add(L::float(HIGH)))
}

/// Gives each limb the [`surplus`] that was taken off the one below.
#[inline(always)]
fn pass_up<L: Lanes>(kept: [L; 5], surplus: [L; 5]) -> [L; 5] {
    each!(n < 5 => kept[n].fused(surplus[(n + 4) % 5], L::float(if n == 0 { -19.0 } else { -1.0 } / BASE)))
}

#[inline(always)]
pub fn carry<L: Lanes>(limbs: [L; 5]) -> [L; 5] {
    let surplus = each!(n < 5 => surplus(limbs[n]));
    pass_up(add(limbs, surplus), surplus)
}

/// Folds the ten columns of a product into five tight limbs, as 2^255 = 19.
///
/// A limb's sum is too large to be exact, but near enough to tell its surplus. Without that and the lower column it is at most
/// a unit larger than that column. Only the fifth column, with five low and four high parts, is too large for this. There the
/// step is taken with 18 times the upper one, since floats hold even numbers up to sixteen units.
#[inline(always)]
fn fold<L: Lanes>([lower, upper]: [[L; 5]; 2]) -> [L; 5] {
    let surplus = each!(n < 5 => surplus(lower[n].fused(upper[n], L::float(19.0))));
    let kept = each!(n < 5 => match n {
        4 => surplus[n].fused(upper[n], L::float(18.0)).float_add(lower[n].float_add(upper[n])),
        _ => surplus[n].fused(upper[n], L::float(19.0)).float_add(lower[n]),
    });
    pass_up(kept, surplus)
}

#[inline(always)]
pub fn multiply<L: Lanes>(a: &[L; 5], b: &[L; 5]) -> [L; 5] {
    fold(L::product_columns(*a, b))
}

#[inline(always)]
pub fn square<L: Lanes>(a: &[L; 5]) -> [L; 5] {
    fold(L::square_columns(*a))
}
