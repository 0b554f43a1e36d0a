//! The engine on AVX2: eight 64-bit words in two registers, multiplied by the floating-point unit.
//! Each public item means what it does in [`crate::ifma`].
//!
//! The `unsafe` blocks here need the instructions and nothing else. Only the engine uses this module, and its only way in
//! is [`engine::Engine::detect`], which asks [`available`] first.

use std::{
    arch::x86_64::*,
    mem::transmute,
    ops::{Add, BitAnd, BitOr, Shl, Shr, Sub},
};

use crate::{Mask, each::each};

#[path = "engine/mod.rs"]
#[allow(clippy::duplicate_mod)]
#[deny(unsafe_code)]
pub mod engine;

pub fn available() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

/// Calls `work` from a function that enables the instructions.
#[inline(always)]
pub fn with_instructions<T>(work: impl FnOnce() -> T) -> T {
    #[target_feature(enable = "avx2,fma")]
    fn enabled<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    unsafe { enabled(work) }
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Lanes([__m256i; 2]);

macro_rules! halves {
    ($h:ident => $body:expr) => { Lanes(unsafe { each!($h < 2 => $body) }) };
}

macro_rules! lanewise {
    ($($trait:ident $method:ident $instruction:ident),*) => {$(
        impl $trait for Lanes {
            type Output = Lanes;

            #[inline(always)]
            fn $method(self, other: Lanes) -> Lanes {
                halves!(h => $instruction(self.0[h], other.0[h]))
            }
        }
    )*};
}

lanewise!(Add add _mm256_add_epi64, Sub sub _mm256_sub_epi64, Shr shr _mm256_srlv_epi64);
lanewise!(BitAnd bitand _mm256_and_si256, BitOr bitor _mm256_or_si256);

impl Shr<u64> for Lanes {
    type Output = Lanes;

    #[inline(always)]
    fn shr(self, bits: u64) -> Lanes {
        self >> Lanes::splat(bits)
    }
}

impl Shl<u64> for Lanes {
    type Output = Lanes;

    #[inline(always)]
    fn shl(self, bits: u64) -> Lanes {
        halves!(h => _mm256_sllv_epi64(self.0[h], Lanes::splat(bits).0[h]))
    }
}

impl Lanes {
    pub const ZERO: Lanes = Lanes::splat(0);

    #[inline(always)]
    pub const fn new(words: [u64; 8]) -> Lanes {
        unsafe { transmute::<[u64; 8], Lanes>(words) }
    }

    #[inline(always)]
    pub const fn splat(word: u64) -> Lanes {
        Lanes::new([word; 8])
    }

    #[inline(always)]
    pub fn words(&self) -> &[u64; 8] {
        unsafe { transmute::<&Lanes, &[u64; 8]>(self) }
    }

    #[inline(always)]
    fn floats(self, half: usize) -> __m256d {
        unsafe { _mm256_castsi256_pd(self.0[half]) }
    }

    /// Takes `other` in the lanes where `signs` has its top bit set.
    #[inline(always)]
    fn select(self, signs: Lanes, other: Lanes) -> Lanes {
        halves!(h => _mm256_castpd_si256(_mm256_blendv_pd(self.floats(h), other.floats(h), signs.floats(h))))
    }

    #[inline(always)]
    pub fn add_product(self, a: Lanes, b: Lanes) -> Lanes {
        self + halves!(h => _mm256_mul_epu32(a.0[h], b.0[h]))
    }

    #[inline(always)]
    pub fn abs(self) -> Lanes {
        self.select(self, Lanes::ZERO - self)
    }

    #[inline(always)]
    pub fn negative(self) -> Mask {
        unsafe { (_mm256_movemask_pd(self.floats(0)) | _mm256_movemask_pd(self.floats(1)) << 4) as Mask }
    }

    #[inline(always)]
    pub fn equals(self, other: Lanes) -> Mask {
        halves!(h => _mm256_cmpeq_epi64(self.0[h], other.0[h])).negative()
    }

    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Lanes) -> Lanes {
        self.select((Lanes::splat(mask.into()) >> Lanes::new([0, 1, 2, 3, 4, 5, 6, 7])) << 63, other)
    }

    #[inline(always)]
    pub fn permute(self, from: Lanes) -> Lanes {
        // The instruction moves 32 bits at a time, and reads one register.
        let even = (from & Lanes::splat(3)) << 1;
        let pairs = even | (even + Lanes::splat(1)) << 32;
        let [low, high] = each!(source < 2 => halves!(h => _mm256_permutevar8x32_epi32(self.0[source], pairs.0[h])));
        low.select(from << 61, high)
    }

    #[inline(always)]
    pub fn merge(self, other: Lanes, from: [u64; 8]) -> Lanes {
        let from = Lanes::new(from);
        self.permute(from).select(from << 60, other.permute(from))
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self).cast()) }
    }
}

/// From here to twice as much, floats are 2^51 apart.
const HIGH: f64 = (1_u128 << 103) as f64;
/// Within 2^51 of this, floats are one apart.
const LOW: f64 = (3_u64 << 51) as f64;

/// For each limb of a product: that of 64p, less the bits of [`HIGH`] and [`LOW`] that [`product`] has summed into it.
const OFFSETS: [u64; 5] = {
    let mut offsets = [((1_u64 << 51) - 1) * 64; 5];
    offsets[0] -= 18 * 64;
    each!(i < 5 => each!(j < 5 => each!(is_high < 2 => {
        let (column, bits) = (i + j + is_high, [LOW, HIGH][is_high].to_bits());
        offsets[column % 5] = offsets[column % 5].wrapping_sub(bits.wrapping_mul(if column < 5 { 1 } else { 19 }));
    })));
    offsets
};

/// The product in four of the lanes.
///
/// Two tight limbs are exact as floats, and ab < 2^103. So ab + HIGH is rounded to HIGH + 2^51 h, whose bits are those of
/// HIGH plus h. Then l = ab - 2^51 h lies within 2^50 of zero, so a second fused operation gives LOW + l exactly, whose
/// bits are those of LOW plus l. The bits are summed as wrapping integers, and [`OFFSETS`] takes the constants off.
///
/// With 2^255 = 19, a limb gathers l at most 77 times and h, which is under 2^51 + 2^20, at most 95 times. The 128 * 2^50
/// that 64p adds keeps it above zero, and it stays under 400 * 2^50.
#[inline(always)]
fn product<const SQUARE: bool>(a: &[Lanes; 5], b: &[Lanes; 5], half: usize) -> [__m256i; 5] {
    unsafe {
        let unit = _mm256_set1_pd((1_u64 << 52) as f64);
        let a = each!(n < 5 => _mm256_sub_pd(_mm256_or_pd(a[n].floats(half), unit), unit));
        let b = each!(n < 5 => _mm256_sub_pd(_mm256_or_pd(b[n].floats(half), unit), unit));
        let mut columns = [_mm256_setzero_si256(); 10];
        each!(i < 5 => each!(j < 5 => if !SQUARE || i < j {
            add_term(&mut columns, i + j, a[i], b[j]);
        }));
        if SQUARE {
            columns = each!(n < 10 => _mm256_add_epi64(columns[n], columns[n]));
            each!(i < 5 => add_term(&mut columns, 2 * i, a[i], a[i]));
        }
        each!(n < 5 => {
            let (upper, offset) = (columns[n + 5], _mm256_set1_epi64x(OFFSETS[n] as i64));
            let eighteen = _mm256_add_epi64(_mm256_slli_epi64::<1>(upper), opaque(_mm256_slli_epi64::<4>(upper)));
            _mm256_add_epi64(_mm256_add_epi64(columns[n], offset), _mm256_add_epi64(upper, eighteen))
        })
    }
}

#[inline(always)]
fn add_term(columns: &mut [__m256i; 10], at: usize, a: __m256d, b: __m256d) {
    unsafe {
        let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(HIGH));
        let low = _mm256_fmadd_pd(a, b, _mm256_sub_pd(_mm256_set1_pd(HIGH + LOW), high));
        columns[at] = _mm256_add_epi64(columns[at], _mm256_castpd_si256(low));
        columns[at + 1] = _mm256_add_epi64(columns[at + 1], _mm256_castpd_si256(high));
    }
}

/// Hides a value from the optimiser, which would turn the shifts above into a slower multiplication by 19.
#[target_feature(enable = "avx2")]
#[inline]
fn opaque(mut value: __m256i) -> __m256i {
    unsafe { std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(pure, nomem, nostack, preserves_flags)) };
    value
}

#[inline(always)]
fn both_halves<const SQUARE: bool>(a: &[Lanes; 5], b: &[Lanes; 5]) -> [Lanes; 5] {
    let [low, high] = each!(half < 2 => product::<SQUARE>(a, b, half));
    each!(n < 5 => Lanes([low[n], high[n]]))
}

/// Kept out of line, because one addition of points would otherwise be 40 KB of code.
#[inline(never)]
pub fn multiply(a: &[Lanes; 5], b: &[Lanes; 5]) -> [Lanes; 5] {
    with_instructions(
        #[inline(always)]
        || both_halves::<false>(a, b),
    )
}

#[inline(always)]
pub fn square(a: &[Lanes; 5]) -> [Lanes; 5] {
    both_halves::<true>(a, a)
}
