//! What points are multiplied by.

/// A number below 2^253, the least word first.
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

    pub fn reduce(bytes: &[u8; 64]) -> Factor {
        Factor::remainder(std::array::from_fn(|n| u64::from_le_bytes(bytes.as_chunks().0[n])))
    }

    /// Barrett's reduction. The quotient is estimated as (x / 2^192) * (2^512 / order) / 2^320, rounded down at each
    /// step. The first rounding loses under 2^-60 and the second under 0.23, so it is right or one too small.
    fn remainder(x: [u64; 8]) -> Factor {
        let (mut estimate, mut multiple) = ([0; 10], [0; 4]);
        multiply_add(&mut estimate, &x[3..], &RECIPROCAL);
        // What is left is below twice the order, so it is enough to work modulo 2^256.
        multiply_add(&mut multiple, &estimate[5..9], &ORDER);
        let (left, _) = subtract([x[0], x[1], x[2], x[3]], multiple);
        let (less, negative) = subtract(left, ORDER);
        Factor(if negative { left } else { less })
    }

    /// Its digits in base 2^BITS, each at least -2^(BITS-1) and below 2^(BITS-1).
    pub fn digits<const BITS: u64>(&self) -> Digits<BITS> {
        // Half the base is added to every digit here, and taken off again when it is read. That constant is under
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

    /// The digits from number `8 * run` up, each with half the base added.
    #[inline(always)]
    pub fn packed(&self, run: usize) -> u64 {
        let bit = run * 8 * BITS as usize;
        self.0[bit / 64] >> (bit % 64)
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
        multiply_add(&mut self.0, &weight.0, &factor.0);
    }

    pub fn reduce(&self) -> Factor {
        Factor::remainder(self.0)
    }
}
