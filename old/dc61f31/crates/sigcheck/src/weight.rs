//! The secret weight of one signature in a batch.
//!
//! The keys' factors need 252 doublings anyway, so a weight may be as long for nothing. What costs is each digit that is not
//! zero. So a weight has only 25 digits, each 1 or -1, and its randomness lies in their signs and places.

use crate::scalar::Factor;

pub const DIGITS: usize = 25;
/// This keeps a weight's size under half the order, so different weights differ modulo the order too.
const TOP: usize = 250;

/// No two digits are neighbours, and a number can be written so in only one way.
#[derive(Clone, Copy)]
pub struct Weight {
    positions: [u8; DIGITS],
    count: u8,
    negative: u32,
}

impl Weight {
    /// One signature of a batch needs no secret: only another's error could cancel its own.
    pub const ONE: Weight = Weight { positions: [0; DIGITS], count: 1, negative: 0 };

    /// A different weight for each value of the low 126 bits, or for two fifths of them none. So no weight is drawn with a
    /// chance above 2^-125.
    #[inline]
    pub fn new(random: u128) -> Option<Weight> {
        let (mut position, mut positions) = ((random >> 96) as usize % 32, [0; DIGITS]);
        positions[0] = position as u8;
        for (n, place) in positions[1..].iter_mut().enumerate() {
            position += 2 + (random >> (4 * n)) as usize % 16;
            *place = position as u8;
        }
        (position <= TOP).then_some(Weight { positions, count: DIGITS as u8, negative: (random >> 101) as u32 })
    }

    /// The bit position of each digit, and whether it is negative.
    #[inline]
    pub fn digits(&self) -> impl Iterator<Item = (usize, bool)> {
        (0..self.count.into()).map(|n: usize| (self.positions[n].into(), self.negative >> n & 1 == 1))
    }

    #[inline]
    pub fn factor(&self) -> Factor {
        let mut sums = [[0; 4]; 2];
        self.digits().for_each(|(bit, negative)| sums[usize::from(negative)][bit / 64] |= 1 << (bit % 64));
        Factor::difference(sums[0], sums[1])
    }
}

#[cfg(test)]
pub mod tests {
    use curve25519_dalek::Scalar;
    use fastrand::Rng;

    use super::{DIGITS, TOP, Weight};
    use crate::scalar::tests::factor;

    /// The sum of the sizes of its digits of one sign.
    pub fn part(weight: &Weight, sign: bool) -> Scalar {
        let power =
            |bit: usize| Scalar::from_bytes_mod_order(std::array::from_fn(|n| u8::from(n == bit / 8) << (bit % 8)));
        weight.digits().filter(|(_, negative)| *negative == sign).map(|(bit, _)| power(bit)).sum()
    }

    pub fn awkward_weight(random: &mut Rng) -> Weight {
        Weight::new([0, !0 << 96, random.u128(..), random.u128(..)][random.usize(..4)]).unwrap_or(Weight::ONE)
    }

    #[test]
    fn each_random_bit_changes_the_weight_and_most_draws_give_one() {
        let random = &mut Rng::with_seed(1);
        let drawn =
            Vec::from_iter((0..2_000).map(|_| random.u128(..)).filter_map(|bits| Some((bits, Weight::new(bits)?))));
        assert!(drawn.len() > 1_150);
        for (bits, weight) in drawn {
            let [positive, negative] = [false, true].map(|sign| part(&weight, sign));
            assert!(
                weight.positions.is_sorted_by(|a, b| a + 1 < *b) && usize::from(weight.positions[DIGITS - 1]) <= TOP
            );
            assert!(weight.factor() == factor(positive - negative) && positive != negative);
            let mut changed = (0..126).filter_map(|bit| Weight::new(bits ^ 1 << bit));
            assert!(changed.all(|other| other.factor() != weight.factor()));
        }
    }
}
