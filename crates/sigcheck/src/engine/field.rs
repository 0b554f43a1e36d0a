//! Eight numbers modulo p = 2^255 - 19, one in each lane, as five limbs of weights 2^0, 2^51, ... 2^204.
//!
//! Limbs must be small to be multiplied, so only a [`Tight`] can be multiplied, and only [`Loose::carry`] makes one
//! from the result of arithmetic. Limbs never overflow, by these bounds:
//!
//! | value | each limb is below |
//! | --- | --- |
//! | a [`Tight`] | 2^51 + 2^18 |
//! | a product, as each `multiply` shows | 2^59 |
//! | what is subtracted: at most three products | 2^61 - 2^15, the least limb of the multiple of p that is added first |
//! | a sum or difference: at most four products and two such multiples | 2^63 |
//!
//! The tests of this crate assert the last two at each operation.

use std::ops::{Add, Mul, Sub};

use super::lanes::{Lanes, Mask, each, multiply, square, vectorized};

const LOW_51: u64 = (1 << 51) - 1;
const LIMB: Lanes = Lanes::splat(LOW_51);
const NINETEEN: Lanes = Lanes::splat(19);
/// 1024 p.
const BIAS: [u64; 5] = [(LOW_51 - 18) << 10, LOW_51 << 10, LOW_51 << 10, LOW_51 << 10, LOW_51 << 10];

#[derive(Clone, Copy)]
pub struct Limbs<const TIGHT: bool>(pub [Lanes; 5]);
pub type Tight = Limbs<true>;
pub type Loose = Limbs<false>;

impl<const TIGHT: bool> Limbs<TIGHT> {
    pub const ZERO: Self = Self::constant([0; 5]);
    pub const ONE: Self = Self::constant([1, 0, 0, 0, 0]);

    pub const fn constant(limbs: [u64; 5]) -> Self {
        Limbs(each!(n < 5 => Lanes::splat(limbs[n])))
    }

    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Limbs(each!(n < 5 => self.0[n].blend(mask, other.0[n])))
    }

    #[inline(always)]
    pub fn permute(self, from: Lanes) -> Self {
        Limbs(each!(n < 5 => self.0[n].permute(from)))
    }

    #[inline(always)]
    pub fn merge(self, other: Self, from: [u64; 8]) -> Self {
        Limbs(each!(n < 5 => self.0[n].merge(other.0[n], from)))
    }

    #[inline(always)]
    pub fn loose(self) -> Loose {
        Limbs(self.0)
    }
}

impl<const A: bool, const B: bool> Add<Limbs<B>> for Limbs<A> {
    type Output = Loose;

    #[inline(always)]
    fn add(self, other: Limbs<B>) -> Loose {
        let sum = each!(n < 5 => self.0[n] + other.0[n]);
        #[cfg(test)]
        super::lanes::assert_below(63, [self.0, other.0, sum].as_flattened());
        Limbs(sum)
    }
}

impl<const A: bool, const B: bool> Sub<Limbs<B>> for Limbs<A> {
    type Output = Loose;

    /// The sum with `other` negated, which asserts in tests that no limb of `other` is above the bias.
    #[inline(always)]
    fn sub(self, other: Limbs<B>) -> Loose {
        self + Limbs::<false>(each!(n < 5 => Lanes::splat(BIAS[n]) - other.0[n]))
    }
}

impl Loose {
    /// Right for any limbs: each keeps 51 bits and gains under 19 * 2^13.
    #[inline(always)]
    pub fn carry(self) -> Tight {
        let low = each!(n < 5 => self.0[n] & LIMB);
        let high = each!(n < 5 => self.0[n] >> 51);
        Limbs([
            low[0].add_product(high[4], NINETEEN),
            low[1] + high[0],
            low[2] + high[1],
            low[3] + high[2],
            low[4] + high[3],
        ])
    }

    /// The limbs of the one representative below p.
    #[inline(always)]
    pub fn canonical(self) -> [Lanes; 5] {
        // A tight value is below 2p, and it is p or more exactly if adding 19 reaches 2^255.
        let mut limbs = self.carry().0;
        let mut over = NINETEEN;
        for limb in limbs {
            over = (limb + over) >> 51;
        }
        let mut carry = Lanes::ZERO.add_product(over, NINETEEN);
        for limb in &mut limbs {
            (*limb, carry) = ((*limb + carry) & LIMB, (*limb + carry) >> 51);
        }
        limbs
    }

    #[inline(always)]
    pub fn is_zero(self) -> Mask {
        let [a, b, c, d, e] = self.canonical();
        (a | b | c | d | e).equals(Lanes::ZERO)
    }

    #[inline(always)]
    pub fn is_odd(self) -> Mask {
        (self.canonical()[0] << 63).negative()
    }
}

impl Mul for Tight {
    type Output = Loose;

    #[inline(always)]
    fn mul(self, other: Tight) -> Loose {
        #[cfg(test)]
        super::lanes::assert_below(52, [self.0, other.0].as_flattened());
        Limbs(multiply(&self.0, &other.0))
    }
}

impl Tight {
    /// The curve's constant, -121665/121666.
    pub const D: Tight =
        Tight::constant([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
    /// Twice that.
    pub const TWO_D: Tight =
        Tight::constant([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
    /// 2^((p-1)/4).
    pub const SQRT_MINUS_ONE: Tight =
        Tight::constant([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);

    /// The low 255 bits of four words, the least first.
    #[inline(always)]
    pub fn from_words([a, b, c, d]: [Lanes; 4]) -> Tight {
        let limbs = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
        Limbs(each!(n < 5 => limbs[n] & LIMB))
    }

    #[inline(always)]
    pub fn square(self) -> Loose {
        Limbs(square(&self.0))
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
