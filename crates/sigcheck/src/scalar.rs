//! What points are multiplied by. Reduction modulo the group's order is left to `curve25519-dalek`.

use curve25519_dalek::Scalar;

use crate::lanes::{Lanes, each};

/// A number below 2^253, the least word first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Factor([u64; 4]);

/// The order of the base point.
const ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];

impl Factor {
    pub const ZERO: Factor = Factor([0; 4]);

    /// `None` unless it is below the order, as a signature's second half must be.
    pub fn canonical(bytes: &[u8; 32]) -> Option<Factor> {
        let factor = Factor::read(bytes);
        factor.0.iter().rev().lt(ORDER.iter().rev()).then_some(factor)
    }

    pub fn reduce(bytes: &[u8; 64]) -> Factor {
        Factor::read(Scalar::from_bytes_mod_order_wide(bytes).as_bytes())
    }

    fn read(bytes: &[u8; 32]) -> Factor {
        Factor(std::array::from_fn(|n| u64::from_le_bytes(bytes.as_chunks().0[n])))
    }

    /// Its digits in base 2^BITS, each at least -2^(BITS-1) and below 2^(BITS-1).
    pub fn digits<const BITS: u64>(&self) -> Digits<BITS> {
        // Half the base is added to every digit here, and taken off again in `Digits::eight`. That constant is under
        // 0.54 * 2^256, so the sum fits. Likewise a factor below 2^126 has only zero digits from bit 128 up.
        let halves = (u64::MAX / ((1 << BITS) - 1)) << (BITS - 1);
        let (mut words, mut carry) = (self.0, false);
        for word in &mut words {
            (*word, carry) = word.carrying_add(halves, carry);
        }
        Digits(words)
    }
}

/// See [`Factor::digits`]. `BITS` is 4 or 8.
pub struct Digits<const BITS: u64>([u64; 4]);

impl<const BITS: u64> Digits<BITS> {
    /// How many runs of eight digits there are.
    pub const RUNS: usize = 32 / BITS as usize;

    /// The digits from number `8 * run` up, as signed words.
    #[inline(always)]
    pub fn eight(&self, run: usize) -> Lanes {
        let bit = run * 8 * BITS as usize;
        let shifts = Lanes::new(each!(n < 8 => n as u64 * BITS));
        let digits = (Lanes::splat(self.0[bit / 64] >> (bit % 64)) >> shifts) & Lanes::splat((1 << BITS) - 1);
        digits - Lanes::splat(1 << (BITS - 1))
    }
}

/// The secret weight of one signature in a batch: not zero, and below 2^126.
#[derive(Clone, Copy)]
pub struct Weight([u64; 2]);

impl Weight {
    pub fn new(random: u128) -> Weight {
        let weight = (random >> 2).max(1);
        Weight([weight as u64, (weight >> 64) as u64])
    }

    pub fn factor(self) -> Factor {
        Factor([self.0[0], self.0[1], 0, 0])
    }
}

/// A sum of weighted factors, reduced only at the end. Each is below 2^379, so 512 bits hold any number of them.
#[derive(Default)]
pub struct WeightedSum([u64; 8]);

impl WeightedSum {
    pub fn add(&mut self, weight: Weight, factor: &Factor) {
        for (shift, weight) in weight.0.into_iter().enumerate() {
            let mut carry = 0;
            for (n, word) in self.0[shift..].iter_mut().enumerate() {
                (*word, carry) = weight.carrying_mul_add(*factor.0.get(n).unwrap_or(&0), *word, carry);
            }
        }
    }

    pub fn reduce(&self) -> Factor {
        Factor::reduce(self.0.map(u64::to_le_bytes).as_flattened().try_into().expect("eight words have 64 bytes"))
    }
}
