//! Vector registers of 64-bit words.
//!
//! The `unsafe` blocks here need their instructions and nothing else. Only the engines use this module, each within the
//! instructions that it has detected.

use std::{
    arch::x86_64::*,
    mem::transmute,
    ops::{Add, BitAnd, BitOr, BitXor, Shl, Shr, Sub},
};

use crate::{columns::Columns, each::each};

/// One bit for each lane, the first lane lowest.
pub type Mask = u8;

pub trait Lanes:
    Copy
    + Columns
    + Add<Output = Self>
    + Sub<Output = Self>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
    + BitXor<Output = Self>
    + Shl<u64, Output = Self>
    + Shr<u64, Output = Self>
{
    const COUNT: usize;

    fn splat(word: u64) -> Self;
    /// The lanes whose top bit is set.
    fn negative(self) -> Mask;
    fn equals(self, other: Self) -> Mask;
    /// Takes `other` in the lanes of `mask`.
    fn blend(self, mask: Mask, other: Self) -> Self;
    /// The even lanes of `self` and then of `other`, and the odd ones likewise.
    fn unzip(self, other: Self) -> [Self; 2];

    /// The product of the low 32 bits.
    fn times(self, other: Self) -> Self;
    /// Adds the low 52 bits of `a * b`, with IFMA. Bits of `a` and `b` above the 52nd are ignored.
    fn add_low(self, a: Self, b: Self) -> Self;
    /// Adds `a * b >> 52`, likewise.
    fn add_high(self, a: Self, b: Self) -> Self;

    /// These three read the words as floats.
    fn float_add(self, other: Self) -> Self;
    fn float_sub(self, other: Self) -> Self;
    /// `self + a * b`, rounded once.
    fn fused(self, a: Self, b: Self) -> Self;

    #[inline(always)]
    fn rotate_right(self, bits: u64) -> Self {
        self >> bits | self << (64 - bits)
    }

    #[inline(always)]
    fn float(value: f64) -> Self {
        Self::splat(value.to_bits())
    }
}

macro_rules! methods {
    ($($name:ident($($argument:ident),*) => $body:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: Self),*) -> Self {
            #[allow(clippy::missing_transmute_annotations, clippy::useless_transmute)]
            Self(unsafe { transmute($body(transmute(self.0), $(transmute($argument.0)),*)) })
        }
    )*};
}

macro_rules! register {
    ($name:ident($raw:ty; $count:literal), $left:ident, $right:ident, $($trait:ident $method:ident $instruction:ident),*) => {
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub struct $name($raw);

        impl $name {
            #[inline(always)]
            pub const fn new(words: [u64; $count]) -> $name {
                // SAFETY: both types are as many bytes, which may hold anything.
                $name(unsafe { transmute::<[u64; $count], $raw>(words) })
            }

            #[inline(always)]
            pub fn words(self) -> [u64; $count] {
                // SAFETY: as in `new`.
                unsafe { transmute::<$raw, [u64; $count]>(self.0) }
            }
        }

        $(impl $trait for $name {
            type Output = $name;

            methods!($method(other) => $instruction;);
        })*

        register!($name Shl shl $left);
        register!($name Shr shr $right);
    };
    ($name:ident $trait:ident $method:ident $instruction:ident) => {
        impl $trait<u64> for $name {
            type Output = $name;

            #[inline(always)]
            fn $method(self, bits: u64) -> $name {
                $name(unsafe { $instruction(self.0, $name::splat(bits).0) })
            }
        }
    };
}

register!(
    Four(__m256i; 4), _mm256_sllv_epi64, _mm256_srlv_epi64, Add add _mm256_add_epi64, Sub sub _mm256_sub_epi64,
    BitAnd bitand _mm256_and_si256, BitOr bitor _mm256_or_si256, BitXor bitxor _mm256_xor_si256
);
register!(
    Eight(__m512i; 8), _mm512_sllv_epi64, _mm512_srlv_epi64, Add add _mm512_add_epi64, Sub sub _mm512_sub_epi64,
    BitAnd bitand _mm512_and_si512, BitOr bitor _mm512_or_si512, BitXor bitxor _mm512_xor_si512
);

impl Lanes for Four {
    const COUNT: usize = 4;

    methods! {
        times(other) => _mm256_mul_epu32;
        add_low(a, b) => _mm256_madd52lo_epu64;
        add_high(a, b) => _mm256_madd52hi_epu64;
        float_add(other) => _mm256_add_pd;
        float_sub(other) => _mm256_sub_pd;
    }

    #[inline(always)]
    fn fused(self, a: Four, b: Four) -> Four {
        Four(unsafe { _mm256_castpd_si256(_mm256_fmadd_pd(a.floats(), b.floats(), self.floats())) })
    }

    #[inline(always)]
    fn splat(word: u64) -> Four {
        Four::new([word; 4])
    }

    #[inline(always)]
    fn negative(self) -> Mask {
        unsafe { _mm256_movemask_pd(self.floats()) as Mask }
    }

    #[inline(always)]
    fn equals(self, other: Four) -> Mask {
        Four(unsafe { _mm256_cmpeq_epi64(self.0, other.0) }).negative()
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Four) -> Four {
        let signs = Four::new(each!(lane < 4 => u64::from(mask) << (63 - lane)));
        Four(unsafe { _mm256_castpd_si256(_mm256_blendv_pd(self.floats(), other.floats(), signs.floats())) })
    }

    #[inline(always)]
    fn unzip(self, other: Four) -> [Four; 2] {
        let (a, b) = (self.words(), other.words());
        each!(odd < 2 => Four::new([a[odd], a[odd + 2], b[odd], b[odd + 2]]))
    }
}

impl Four {
    #[inline(always)]
    fn floats(self) -> __m256d {
        unsafe { _mm256_castsi256_pd(self.0) }
    }

    #[inline(always)]
    pub fn big_endian(bytes: &[u8; 32]) -> Four {
        let order = Four::new(each!(n < 4 => [0x0001020304050607, 0x08090a0b0c0d0e0f][n % 2]));
        Four(unsafe { _mm256_shuffle_epi8(transmute::<[u8; 32], __m256i>(*bytes), order.0) })
    }

    /// Lane `n` takes lane `from[n]`.
    #[inline(always)]
    pub fn permute(self, from: [u64; 4]) -> Four {
        let halves = Four::new(each!(n < 4 => (2 * from[n]) | (2 * from[n] + 1) << 32));
        Four(unsafe { _mm256_permutevar8x32_epi32(self.0, halves.0) })
    }

    /// Word `n` of each lane's own four goes to that lane of register `n`.
    #[inline(always)]
    pub fn gather([a, b, c, d]: [Four; 4]) -> [Four; 4] {
        unsafe {
            let (low_ac, low_bd) =
                (_mm256_permute2x128_si256::<0x20>(a.0, c.0), _mm256_permute2x128_si256::<0x20>(b.0, d.0));
            let (high_ac, high_bd) =
                (_mm256_permute2x128_si256::<0x31>(a.0, c.0), _mm256_permute2x128_si256::<0x31>(b.0, d.0));
            let low = [_mm256_unpacklo_epi64(low_ac, low_bd), _mm256_unpackhi_epi64(low_ac, low_bd)];
            let high = [_mm256_unpacklo_epi64(high_ac, high_bd), _mm256_unpackhi_epi64(high_ac, high_bd)];
            [Four(low[0]), Four(low[1]), Four(high[0]), Four(high[1])]
        }
    }

    /// The inverse of [`Four::gather`].
    #[inline(always)]
    pub fn scatter(registers: [Four; 4]) -> [Four; 4] {
        Four::gather(registers)
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self).cast()) }
    }
}

impl Lanes for Eight {
    const COUNT: usize = 8;

    methods! {
        times(other) => _mm512_mul_epu32;
        add_low(a, b) => _mm512_madd52lo_epu64;
        add_high(a, b) => _mm512_madd52hi_epu64;
        float_add(other) => _mm512_add_pd;
        float_sub(other) => _mm512_sub_pd;
    }

    #[inline(always)]
    fn fused(self, a: Eight, b: Eight) -> Eight {
        unsafe {
            let (a, b) = (_mm512_castsi512_pd(a.0), _mm512_castsi512_pd(b.0));
            Eight(_mm512_castpd_si512(_mm512_fmadd_pd(a, b, _mm512_castsi512_pd(self.0))))
        }
    }

    #[inline(always)]
    fn splat(word: u64) -> Eight {
        Eight::new([word; 8])
    }

    #[inline(always)]
    fn negative(self) -> Mask {
        unsafe { _mm512_movepi64_mask(self.0) }
    }

    #[inline(always)]
    fn equals(self, other: Eight) -> Mask {
        unsafe { _mm512_cmpeq_epi64_mask(self.0, other.0) }
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Eight) -> Eight {
        Eight(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    #[inline(always)]
    fn unzip(self, other: Eight) -> [Eight; 2] {
        [self.merge(other, [0, 2, 4, 6, 8, 10, 12, 14]), self.merge(other, [1, 3, 5, 7, 9, 11, 13, 15])]
    }
}

impl Eight {
    /// Lane `n` takes lane `from[n]` of the sixteen in `self` and `other`.
    #[inline(always)]
    fn merge(self, other: Eight, from: [u64; 8]) -> Eight {
        Eight(unsafe { _mm512_permutex2var_epi64(self.0, Eight::new(from).0, other.0) })
    }

    /// [`Four::gather`] within each half.
    #[inline(always)]
    fn transpose_halves([a, b, c, d]: [Eight; 4]) -> [Eight; 4] {
        let (even, odd) = ([0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]);
        let (low, high) = ([0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]);
        let [a, b, c, d] = [a.merge(b, even), a.merge(b, odd), c.merge(d, even), c.merge(d, odd)];
        [a.merge(c, low), b.merge(d, low), a.merge(c, high), b.merge(d, high)]
    }

    /// See [`Four::gather`].
    #[inline(always)]
    pub fn gather(lanes: [Four; 8]) -> [Eight; 4] {
        Eight::transpose_halves(each!(n < 4 => {
            Eight(unsafe { _mm512_inserti64x4::<1>(_mm512_castsi256_si512(lanes[n].0), lanes[n + 4].0) })
        }))
    }

    /// The inverse of [`Eight::gather`].
    #[inline(always)]
    pub fn scatter(registers: [Eight; 4]) -> [Four; 8] {
        let pairs = Eight::transpose_halves(registers);
        each!(n < 8 => Four(unsafe {
            if n < 4 { _mm512_castsi512_si256(pairs[n % 4].0) } else { _mm512_extracti64x4_epi64::<1>(pairs[n % 4].0) }
        }))
    }
}
