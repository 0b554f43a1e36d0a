//! Numbers modulo p = 2^255 - 19, one in each lane, as five limbs of weights 2^0, 2^51, ... 2^204.
//!
//! Limbs must be small to be multiplied, so only a [`Tight`] can be multiplied, and [`Limbs::carry`] makes one. No sum has
//! more than four products in it before that, and the tests assert the arithmetic's bounds at each operation.

use std::ops::{Add, Mul, Sub};

use super::{Wide, arithmetic, vectorized};
use crate::{
    each::each,
    integers::{LOW_51, canonical},
    lanes::{Lanes, Mask},
};

#[derive(Clone, Copy)]
pub struct Limbs<const TIGHT: bool, L = Wide>(pub [L; 5]);
pub type Tight<L = Wide> = Limbs<true, L>;
pub type Loose<L = Wide> = Limbs<false, L>;
pub type Product<L = Wide> = Limbs<{ arithmetic::PRODUCTS_ARE_TIGHT }, L>;

impl<const TIGHT: bool> Limbs<TIGHT> {
    pub const ZERO: Self = Self::constant([0; 5]);
    pub const ONE: Self = Self::constant([1, 0, 0, 0, 0]);
    pub const TWO: Self = Self::constant([2, 0, 0, 0, 0]);

    pub const fn constant(limbs: [u64; 5]) -> Self {
        Limbs(each!(n < 5 => Wide::new([arithmetic::constant(limbs)[n]; _])))
    }
}

impl<const TIGHT: bool, L: Lanes> Limbs<TIGHT, L> {
    #[inline(always)]
    fn checked(limbs: [L; 5]) -> Self {
        #[cfg(test)]
        super::tests::assert_within_bounds(TIGHT, &limbs);
        Limbs(limbs)
    }

    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Limbs(each!(n < 5 => self.0[n].blend(mask, other.0[n])))
    }

    #[inline(always)]
    pub fn carry(self) -> Tight<L> {
        if TIGHT { Limbs(self.0) } else { Limbs::checked(arithmetic::carry(self.0)) }
    }

    /// The unsigned limbs of the one representative below p.
    #[inline(always)]
    pub fn canonical(self) -> [L; 5] {
        canonical(arithmetic::to_integers(self.carry().0))
    }

    #[inline(always)]
    pub fn is_zero(self) -> Mask {
        let [a, b, c, d, e] = self.canonical();
        (a | b | c | d | e).equals(L::splat(0))
    }

    #[inline(always)]
    pub fn is_odd(self) -> Mask {
        (self.canonical()[0] << 63).negative()
    }
}

impl<const A: bool, const B: bool, L: Lanes> Add<Limbs<B, L>> for Limbs<A, L> {
    type Output = Loose<L>;

    #[inline(always)]
    fn add(self, other: Limbs<B, L>) -> Loose<L> {
        Limbs::checked(arithmetic::add(self.0, other.0))
    }
}

impl<const A: bool, const B: bool, L: Lanes> Sub<Limbs<B, L>> for Limbs<A, L> {
    type Output = Loose<L>;

    #[inline(always)]
    fn sub(self, other: Limbs<B, L>) -> Loose<L> {
        #[cfg(test)]
        Loose::checked(arithmetic::subtract([L::splat(0); 5], other.0));
        Limbs::checked(arithmetic::subtract(self.0, other.0))
    }
}

impl<L: Lanes> Mul for Tight<L> {
    type Output = Product<L>;

    #[inline(always)]
    fn mul(self, other: Tight<L>) -> Product<L> {
        self.times(&other)
    }
}

impl<L: Lanes> Tight<L> {
    /// With floats the second factor is read from memory, so this saves a copy of one that lies there.
    #[inline(always)]
    pub fn times(self, other: &Tight<L>) -> Product<L> {
        Limbs::checked(arithmetic::multiply(&self.0, &other.0))
    }

    #[inline(always)]
    pub fn square(self) -> Product<L> {
        Limbs::checked(arithmetic::square(&self.0))
    }

    #[inline(always)]
    pub fn product(self) -> Product<L> {
        Limbs(self.0)
    }
}

impl Tight {
    /// The curve's constant, -121665/121666.
    pub const D: Tight =
        Tight::constant([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
    /// Twice that.
    pub const TWO_D: Tight =
        Tight::constant([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
    /// 1/d.
    pub const INVERSE_D: Tight = Tight::constant([0xf276cdc9f843, 0x3084f2a85c4bc, 0x6e73d982d775a, 0x721958b108a66, 0x40907ed214d5c]);
    /// 2^((p-1)/4).
    pub const SQRT_MINUS_ONE: Tight =
        Tight::constant([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);

    /// The low 255 bits of four words, the least first.
    #[inline(always)]
    pub fn from_words([a, b, c, d]: [Wide; 4]) -> Tight {
        let limbs = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
        Limbs(arithmetic::from_integers(each!(n < 5 => limbs[n] & Wide::splat(LOW_51))))
    }

    /// 1/x, as x^(p-2) = (x^((p-5)/8))^8 * x^3.
    pub fn invert(self) -> Tight {
        shift_in(root_power([self]), 3, &shift_in([self], 1, &[self]))[0]
    }
}

/// x^(2^bits) * tail. Each squaring waits for the last, so two values at once cost little more than one.
fn shift_in<const N: usize>(mut x: [Tight; N], bits: usize, tail: &[Tight; N]) -> [Tight; N] {
    vectorized!({
        for _ in 0..bits {
            for x in &mut x {
                *x = x.square().carry();
            }
        }
        for (x, tail) in x.iter_mut().zip(tail) {
            *x = (*x * *tail).carry();
        }
        x
    })
}

/// x^((p-5)/8). In binary that exponent is 250 ones, a zero and a one.
pub fn root_power<const N: usize>(x: [Tight; N]) -> [Tight; N] {
    // The exponent so far is a run of ones, which doubles or grows by one to follow the bits of 250.
    let (mut power, mut ones) = (x, 1);
    for bit in (0..7).rev() {
        (power, ones) = (shift_in(power, ones, &power), 2 * ones);
        if 250 >> bit & 1 == 1 {
            (power, ones) = (shift_in(power, 1, &x), ones + 1);
        }
    }
    shift_in(power, 2, &x)
}
