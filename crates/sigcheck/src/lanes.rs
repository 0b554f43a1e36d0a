//! Eight 64-bit words in one register. Every processor instruction that the crate names is in this file.
//!
//! The type is private to the crate, whose only way in is a [`crate::Verifier`], and that exists only if [`available`]
//! has said yes. This is what makes the `unsafe` blocks here sound.
//!
//! The methods are fast only when inlined into a function that enables the instructions. A closure that is handed to
//! the standard library may not be, so the arithmetic in this crate is written with plain loops.

use std::{
    arch::x86_64::*,
    mem::transmute,
    ops::{Add, BitAnd, BitOr, Mul, Shl, Shr, Sub},
};

pub fn available() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// One bit for each lane, the first lane lowest.
pub type Mask = u8;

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

    /// Adds the low 52 bits of `a * b`. Bits of `a` and `b` above the 52nd are ignored.
    #[inline(always)]
    pub fn add_low(self, a: Lanes, b: Lanes) -> Lanes {
        #[cfg(test)]
        assert_below(52, &[a, b]);
        Lanes(unsafe { _mm512_madd52lo_epu64(self.0, a.0, b.0) })
    }

    /// Adds `a * b >> 52`, likewise.
    #[inline(always)]
    pub fn add_high(self, a: Lanes, b: Lanes) -> Lanes {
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

/// Kept out of line, or the tests would take minutes to compile.
#[cfg(test)]
#[inline(never)]
pub fn assert_below(bits: u32, registers: &[Lanes]) {
    assert!(registers.iter().flat_map(Lanes::words).all(|word| word >> bits == 0));
}

/// Word `j` of register `i` becomes word `i` of register `j`.
#[inline(always)]
pub fn transpose(rows: [Lanes; 8]) -> [Lanes; 8] {
    /// Exchanges one bit of the register's number with the same bit of the word's.
    #[inline(always)]
    fn exchange(mut rows: [Lanes; 8], bit: usize, lower: [u64; 8], upper: [u64; 8]) -> [Lanes; 8] {
        for n in 0..8 {
            if n & bit == 0 {
                let (a, b) = (rows[n], rows[n | bit]);
                (rows[n], rows[n | bit]) = (a.merge(b, lower), a.merge(b, upper));
            }
        }
        rows
    }
    let rows = exchange(rows, 1, [0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]);
    let rows = exchange(rows, 2, [0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]);
    exchange(rows, 4, [0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15])
}

/// The array of `$body` for each `$n` below `$count`, as straight-line code.
macro_rules! each {
    ($n:ident < 4 => $body:expr) => { each!($n in 0 1 2 3 => $body) };
    ($n:ident < 5 => $body:expr) => { each!($n in 0 1 2 3 4 => $body) };
    ($n:ident < 8 => $body:expr) => { each!($n in 0 1 2 3 4 5 6 7 => $body) };
    ($n:ident in $($value:literal)* => $body:expr) => { [$({ let $n: usize = $value; $body }),*] };
}
pub(crate) use each;
