//! What points are multiplied by.

use std::ops::{Add, Mul};

use crate::each::each;

/// A number modulo the order of the base point, the least word first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Factor([u64; 4]);

/// The order of the base point.
const ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];

/// 2^512 divided by the order, rounded down.
const RECIPROCAL: [u64; 5] = [0xed9ce5a30a2c131b, 0x2106215d086329a7, 0xffffffffffffffeb, 0xffffffffffffffff, 0xf];

/// Adds `a * b`, and drops what does not fit.
#[inline(always)]
fn multiply_add(sum: &mut [u64], a: &[u64], b: &[u64]) {
    for (shift, a) in a.iter().enumerate() {
        let mut carry = 0;
        for (n, word) in sum[shift..].iter_mut().enumerate() {
            (*word, carry) = a.carrying_mul_add(*b.get(n).unwrap_or(&0), *word, carry);
        }
    }
}

/// The difference modulo 2^256, and whether it is negative.
fn subtract(mut a: [u64; 4], b: [u64; 4]) -> ([u64; 4], bool) {
    let mut borrow = false;
    for (a, b) in a.iter_mut().zip(b) {
        (*a, borrow) = a.borrowing_sub(b, borrow);
    }
    (a, borrow)
}

impl Factor {
    pub const ZERO: Factor = Factor([0; 4]);

    /// `None` unless it is below the order, as a signature's second half must be.
    pub fn canonical(bytes: &[u8; 32]) -> Option<Factor> {
        let words = std::array::from_fn(|n| u64::from_le_bytes(bytes.as_chunks().0[n]));
        subtract(words, ORDER).1.then_some(Factor(words))
    }

    /// Barrett's reduction. The quotient is estimated as (x / 2^192) * (2^512 / order) / 2^320, rounded down at each
    /// step. The first rounding loses under 2^-60 and the second under 0.23, so it is right or one too small.
    pub fn remainder(x: [u64; 8]) -> Factor {
        let (mut estimate, mut multiple) = ([0; 10], [0; 4]);
        multiply_add(&mut estimate, &x[3..], &RECIPROCAL);
        // What is left is below twice the order, so it is enough to work modulo 2^256.
        multiply_add(&mut multiple, &estimate[5..9], &ORDER);
        let (left, _) = subtract([x[0], x[1], x[2], x[3]], multiple);
        let (less, negative) = subtract(left, ORDER);
        Factor(if negative { left } else { less })
    }

    /// The weight of a signature in a batch where every digit costs the same: not zero, and below 2^126.
    pub fn short_weight(random: u128) -> Factor {
        let weight = (random >> 2).max(1);
        Factor([weight as u64, (weight >> 64) as u64, 0, 0])
    }

    /// Both must be below the order.
    pub fn difference(positive: [u64; 4], negative: [u64; 4]) -> Factor {
        Factor(positive) + Factor(subtract(ORDER, negative).0)
    }

    /// Its 64 bits from number `bit` up.
    #[inline(always)]
    fn bits(&self, bit: usize) -> u64 {
        let word = |n: usize| u128::from(*self.0.get(n).unwrap_or(&0));
        ((word(bit / 64 + 1) << 64 | word(bit / 64)) >> (bit % 64)) as u64
    }

    /// Digit number `n` in base 2^`width`, where digits run from minus to plus half the base.
    ///
    /// A window whose top bit is set counts as negative, and the next makes up for that.
    #[inline(always)]
    pub fn digit(&self, width: usize, n: usize) -> i64 {
        let below = if n == 0 { self.0[0] << 1 } else { self.bits(n * width - 1) };
        ((below << (63 - width)) as i64 >> (64 - width)) + (below & 1) as i64
    }

    /// Its digits in base 256, from -128 to 127. Below 2^126 it has only zeros after the sixteenth.
    pub fn signed_bytes(&self) -> [i8; 32] {
        // Half the base is added to every digit, and taken off again once the carries are done.
        let mut raised = self.0;
        multiply_add(&mut raised, &[1], &[0x8080808080808080; 4]);
        std::array::from_fn(|n| (raised[n / 8].to_le_bytes()[n % 8] ^ 0x80) as i8)
    }

    /// Calls `each` with the bit position and value of each digit of its non-adjacent form. The digits are odd and under
    /// 2^(`width` - 1) in size, and one in `width + 1` positions has one on average. No position is above 253.
    #[inline(always)]
    pub fn sparse_digits(&self, width: usize, mut each: impl FnMut(usize, i64)) {
        /// A word holds this many positions, and the bits that their digits reach.
        const STEP: usize = 52;
        let mut carried = 0;
        for start in (0..256).step_by(STEP) {
            let given = (self.bits(start) % (1 << (STEP + width))) as i64;
            let mut left = given + carried;
            while left % (1 << STEP) != 0 {
                let (bit, lowest) = (left.trailing_zeros() as usize, left & -left);
                each(start + bit, left << (64 - width - bit) >> (64 - width));
                // Taking the digit off rounds to the nearest multiple of the bit above it.
                left = (left + (lowest << (width - 1))) & -(lowest << width);
            }
            carried = (left >> STEP) - (given >> STEP);
        }
    }
}

impl Add for Factor {
    type Output = Factor;

    #[inline]
    fn add(mut self, other: Factor) -> Factor {
        multiply_add(&mut self.0, &[1], &other.0);
        let (less, negative) = subtract(self.0, ORDER);
        Factor(std::hint::select_unpredictable(negative, self.0, less))
    }
}

impl Mul for Factor {
    type Output = Factor;

    fn mul(self, other: Factor) -> Factor {
        let mut product = [0; 8];
        each!(n < 4 => multiply_add(&mut product[n..n + 5], &[self.0[n]], &other.0));
        Factor::remainder(product)
    }
}

#[cfg(test)]
pub mod tests {
    use std::array::from_fn;

    use curve25519_dalek::Scalar;
    use fastrand::Rng;
    use num_bigint::{BigInt, BigUint, Sign};

    use super::Factor;

    pub fn factor(scalar: Scalar) -> Factor {
        Factor::canonical(scalar.as_bytes()).unwrap()
    }

    /// Often one whose digits are all zero, all at an end of their range, or carry all the way.
    pub fn awkward(random: &mut Rng) -> Scalar {
        let (filler, drawn_in_four) = (random.choice([0, 0x77, 0x78, 0x7f, 0x80, 0x88, 0xff]).unwrap(), random.u8(..5));
        let mut bytes = from_fn(|_| if random.u8(..4) < drawn_in_four { random.u8(..) } else { filler });
        bytes[31] &= 0x0f;
        if random.u8(..8) == 0 { -Scalar::ONE } else { Scalar::from_bytes_mod_order(bytes) }
    }

    #[test]
    fn sums_and_products_agree_with_dalek_and_digits_add_up() {
        let random = &mut Rng::with_seed(1);
        for _ in 0..5_000 {
            let (a, b) = (awkward(random), awkward(random));
            assert_eq!((factor(a) + factor(b), factor(a) * factor(b)), (factor(a + b), factor(a * b)));
            for width in 4..=8 {
                let (mut sparse, mut dense) = (BigInt::ZERO, BigInt::ZERO);
                factor(a).sparse_digits(width, |position, digit| {
                    assert!(position <= 253 && digit % 2 != 0 && digit.abs() < 1 << (width - 1));
                    sparse += BigInt::from(digit) << position;
                });
                for n in 0..254_usize.div_ceil(width) {
                    assert!(factor(a).digit(width, n).abs() <= 1 << (width - 1));
                    dense += BigInt::from(factor(a).digit(width, n)) << (n * width);
                }
                assert!(sparse == dense && dense == BigInt::from_bytes_le(Sign::Plus, a.as_bytes()));
            }
        }
    }

    #[test]
    fn reduction_agrees_with_dalek_on_extreme_words_and_around_multiples_of_the_order() {
        let (random, order) = (&mut Rng::with_seed(1), BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1_u8);
        for _ in 0..50_000 {
            let words: [u64; 8] = from_fn(|_| [0, u64::MAX, u64::MAX, random.u64(..)][random.usize(..4)]);
            let drawn = BigUint::from_bytes_le(words.map(u64::to_le_bytes).as_flattened());
            let multiple = (&drawn / &order).max(1_u8.into()) * &order;
            for number in [drawn, &multiple - 1_u8, &multiple + 1_u8, multiple] {
                let words = from_fn(|n| number.iter_u64_digits().nth(n).unwrap_or(0));
                let bytes = words.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
                assert_eq!(Factor::remainder(words), factor(Scalar::from_bytes_mod_order_wide(&bytes)));
            }
        }
    }
}
