//! The engine on AVX-512 IFMA: eight 64-bit words in one register, and a multiplier for 52 bits of each.
//!
//! The `unsafe` blocks here need the instructions and nothing else. Only the engine uses this module, and its only way in
//! is [`engine::Engine::detect`], which asks [`available`] first.

use std::{
    arch::x86_64::*,
    mem::transmute,
    ops::{Add, BitAnd, BitOr, Mul, Shl, Shr, Sub},
};

use crate::{Mask, each::each};

#[path = "engine/mod.rs"]
#[allow(clippy::duplicate_mod)]
#[deny(unsafe_code)]
pub mod engine;

pub fn available() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// Calls `work` from a function that enables the instructions.
#[inline(always)]
pub fn with_instructions<T>(work: impl FnOnce() -> T) -> T {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn enabled<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    unsafe { enabled(work) }
}

#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Lanes(__m512i);

macro_rules! operator {
    ($trait:ident, $method:ident, $right:ty, |$a:ident, $b:ident| $body:expr) => {
        impl $trait<$right> for Lanes {
            type Output = Lanes;

            #[inline(always)]
            fn $method(self, $b: $right) -> Lanes {
                let $a = self.0;
                Lanes(unsafe { $body })
            }
        }
    };
}

operator!(Add, add, Lanes, |a, b| _mm512_add_epi64(a, b.0));
operator!(Sub, sub, Lanes, |a, b| _mm512_sub_epi64(a, b.0));
operator!(Mul, mul, Lanes, |a, b| _mm512_mullo_epi64(a, b.0));
operator!(BitAnd, bitand, Lanes, |a, b| _mm512_and_si512(a, b.0));
operator!(BitOr, bitor, Lanes, |a, b| _mm512_or_si512(a, b.0));
operator!(Shr, shr, Lanes, |a, b| _mm512_srlv_epi64(a, b.0));
operator!(Shr, shr, u64, |a, b| _mm512_srlv_epi64(a, Lanes::splat(b).0));
operator!(Shl, shl, u64, |a, b| _mm512_sllv_epi64(a, Lanes::splat(b).0));

impl Lanes {
    pub const ZERO: Lanes = Lanes::splat(0);

    #[inline(always)]
    pub const fn new(words: [u64; 8]) -> Lanes {
        // SAFETY: both types are 64 bytes that may hold anything.
        Lanes(unsafe { transmute::<[u64; 8], __m512i>(words) })
    }

    #[inline(always)]
    pub const fn splat(word: u64) -> Lanes {
        Lanes::new([word; 8])
    }

    #[inline(always)]
    pub fn words(&self) -> &[u64; 8] {
        // SAFETY: as in `new`, and a register's alignment is the stricter.
        unsafe { transmute::<&Lanes, &[u64; 8]>(self) }
    }

    /// Adds `a * b`, for `a` and `b` below 2^16.
    #[inline(always)]
    pub fn add_product(self, a: Lanes, b: Lanes) -> Lanes {
        self.add_low(a, b)
    }

    /// Adds the low 52 bits of `a * b`. Bits of `a` and `b` above the 52nd are ignored.
    #[inline(always)]
    fn add_low(self, a: Lanes, b: Lanes) -> Lanes {
        Lanes(unsafe { _mm512_madd52lo_epu64(self.0, a.0, b.0) })
    }

    /// Adds `a * b >> 52`, likewise.
    #[inline(always)]
    fn add_high(self, a: Lanes, b: Lanes) -> Lanes {
        Lanes(unsafe { _mm512_madd52hi_epu64(self.0, a.0, b.0) })
    }

    /// The size of each word, read as signed.
    #[inline(always)]
    pub fn abs(self) -> Lanes {
        Lanes(unsafe { _mm512_abs_epi64(self.0) })
    }

    #[inline(always)]
    pub fn negative(self) -> Mask {
        unsafe { _mm512_cmplt_epi64_mask(self.0, Lanes::ZERO.0) }
    }

    #[inline(always)]
    pub fn equals(self, other: Lanes) -> Mask {
        unsafe { _mm512_cmpeq_epi64_mask(self.0, other.0) }
    }

    /// Takes `other` in the lanes of `mask`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Lanes) -> Lanes {
        Lanes(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    /// Lane `n` takes lane `from[n] % 8`.
    #[inline(always)]
    pub fn permute(self, from: Lanes) -> Lanes {
        Lanes(unsafe { _mm512_permutexvar_epi64(from.0, self.0) })
    }

    /// Lane `n` takes lane `from[n]` of the sixteen in `self` and `other`.
    #[inline(always)]
    pub fn merge(self, other: Lanes, from: [u64; 8]) -> Lanes {
        Lanes(unsafe { _mm512_permutex2var_epi64(self.0, Lanes::new(from).0, other.0) })
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self).cast()) }
    }
}

/// Folds the ten columns of a product into five, as 2^255 = 19.
///
/// Two tight limbs multiply to a low half under 2^52 and a high half under 2^50 + 2^19, which counts double in the next
/// column. The fullest result is the first: one low half, plus 19 times four low and five high halves. That is under
/// 125 * 2^52.
#[inline(always)]
fn fold(columns: [Lanes; 10]) -> [Lanes; 5] {
    each!(n < 5 => columns[n] + columns[n + 5] * Lanes::splat(19))
}

#[inline(always)]
fn doubled(columns: [Lanes; 10]) -> [Lanes; 10] {
    each!(n < 10 => columns[n] + columns[n])
}

/// The product modulo 2^255 - 19 of two numbers with tight limbs.
#[inline(always)]
pub fn multiply(a: &[Lanes; 5], b: &[Lanes; 5]) -> [Lanes; 5] {
    let mut columns = [Lanes::ZERO; 10];
    each!(i < 5 => each!(j < 5 => columns[i + j + 1] = columns[i + j + 1].add_high(a[i], b[j])));
    columns = doubled(columns);
    each!(i < 5 => each!(j < 5 => columns[i + j] = columns[i + j].add_low(a[i], b[j])));
    fold(columns)
}

/// The same columns, with each product of two different limbs taken once and doubled.
#[inline(always)]
pub fn square(a: &[Lanes; 5]) -> [Lanes; 5] {
    let mut columns = [Lanes::ZERO; 10];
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
