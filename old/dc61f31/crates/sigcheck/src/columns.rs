//! The ten columns of a product of limbs that are floats. See [`crate::floats`] for the units.
//!
//! A sum of up to three products is kept exactly, as `high - HIGH + low`. A fused operation adds a product to `high`, which
//! rounds it to a multiple of 2^51. A second finds what the rounding lost, which is a unit at most, and that goes to `low`.
//! The next column then takes in `high`, as half a unit for each product. Columns with more products have two such sums.
//!
//! It is assembly because the compiler starts all terms at once, and then keeps them in memory, as there are 16 registers.

use std::{
    arch::{asm, x86_64::*},
    mem::transmute,
};

use crate::{
    floats::{BASE, HIGH, LOW},
    lanes::{Eight, Four, Lanes},
};

pub trait Columns: Sized {
    fn product_columns(a: [Self; 5], b: &[Self; 5]) -> [[Self; 5]; 2];
    fn square_columns(a: [Self; 5]) -> [[Self; 5]; 2];
}

/// A named register, a limb of `b`, or 2^-51.
#[rustfmt::skip]
macro_rules! operand {
    (scale) => { "[{scale}]" };
    ($limb:literal) => { concat!("[{b} + {size} * ", $limb, "]") };
    ($name:ident) => { concat!("{", stringify!($name), "}") };
}

macro_rules! instructions {
    ($($name:ident($first:tt $(, $rest:tt)*)),*) => {
        concat!($(stringify!($name), " ", operand!($first), $(", ", operand!($rest),)* "\n"),*)
    };
}

macro_rules! step {
    // Starts a sum.
    (start $high:tt $low:tt = $a:tt * $b:tt) => {
        instructions!(
            vmovapd($high, $b),
            vfmadd213pd($high, $a, high),
            vsubpd($low, high, $high),
            vfmadd231pd($low, $a, $b)
        )
    };
    // The same, and takes in a high part. That brings LOW along, which is taken off beforehand and leaves seven units at most.
    (start $high:tt $low:tt = $a:tt * $b:tt above $below:tt) => {
        instructions!(
            vmovapd($high, $b),
            vfmadd213pd($high, $a, high),
            vsubpd($low, lowered, $high),
            vfmadd231pd($low, $a, $b),
            vfmadd231pd($low, $below, scale)
        )
    };
    // Adds a product to a sum, whose high part moves to another register.
    (add $high:tt $low:tt = $a:tt * $b:tt + $old:tt) => {
        instructions!(
            vmovapd($high, $b),
            vfmadd213pd($high, $a, $old),
            vsubpd($old, $old, $high),
            vfmadd231pd($old, $a, $b),
            vaddpd($low, $low, $old)
        )
    };
    (take $low:tt $below:tt) => {
        instructions!(vsubpd($below, $below, high), vfmadd231pd($low, $below, scale))
    };
    (top $low:tt $below:tt) => {
        instructions!(vsubpd($below, $below, high), vmulpd($low, $below, scale))
    };
    (sum $to:tt = $a:tt + $b:tt) => {
        instructions!(vaddpd($to, $a, $b))
    };
}

/// Runs the steps. Columns 0 to 4 end in `c0` to `c4`, and 5 to 9 in `a0` to `a4`, each when its limb has been used up.
macro_rules! run {
    ($lanes:ty, $raw:ty, $class:ident, $a:ident, {$($operands:tt)*}, $([$($step:tt)*])*) => {{
        let scale = const { &<$lanes>::new([(1.0 / BASE).to_bits(); _]) };
        // SAFETY: it reads `b` and `scale`, writes only the registers named here, and `$lanes` is laid out as `$raw`.
        unsafe {
            let [high, lowered] = transmute::<[$lanes; 2], [$raw; 2]>([Lanes::float(HIGH), Lanes::float(HIGH - LOW)]);
            let mut upper = transmute::<[$lanes; 5], [$raw; 5]>($a);
            let (mut lower, mut _spare) = (upper, upper);
            asm!(
                $(step!($($step)*),)*
                a0 = inout($class) upper[0], a1 = inout($class) upper[1], a2 = inout($class) upper[2],
                a3 = inout($class) upper[3], a4 = inout($class) upper[4],
                c0 = out($class) lower[0], c1 = out($class) lower[1], c2 = out($class) lower[2],
                c3 = out($class) lower[3], c4 = out($class) lower[4],
                x = out($class) _spare[0], y = out($class) _spare[1], z = out($class) _spare[2], t = out($class) _spare[3],
                high = in($class) high, lowered = in($class) lowered, scale = in(reg) scale,
                $($operands)*
                options(pure, readonly, nostack, preserves_flags),
            );
            transmute::<[[$raw; 5]; 2], [[$lanes; 5]; 2]>([lower, upper])
        }
    }};
}

macro_rules! columns {
    ($lanes:ty, $raw:ty, $class:ident, $features:literal) => {
        impl Columns for $lanes {
            #[inline(always)]
            fn product_columns(a: [Self; 5], b: &[Self; 5]) -> [[Self; 5]; 2] {
                #[target_feature(enable = $features)]
                #[inline]
                fn enabled(a: [$lanes; 5], b: &[$lanes; 5]) -> [[$lanes; 5]; 2] {
                    run! { $lanes, $raw, $class, a, { b = in(reg) b, size = const size_of::<$lanes>(), },
                        [start x c0 = a0 * 0]
                        [start y c1 = a0 * 1 above x] [add x c1 = a1 * 0 + y]
                        [start y c2 = a0 * 2 above x] [add x c2 = a1 * 1 + y] [add y c2 = a2 * 0 + x]
                        [start x c3 = a0 * 3 above y] [add y c3 = a1 * 2 + x] [add x c3 = a2 * 1 + y]
                            [start z t = a3 * 0] [sum c3 = c3 + t]
                        [start y c4 = a0 * 4 above x] [add x c4 = a1 * 3 + y] [add y c4 = a2 * 2 + x]
                            [start x t = a3 * 1 above z] [add z t = a4 * 0 + x] [sum c4 = c4 + t]
                        [start x a0 = a1 * 4 above y] [add y a0 = a2 * 3 + x] [add x a0 = a3 * 2 + y]
                            [start y t = a4 * 1 above z] [sum a0 = a0 + t]
                        [start z a1 = a2 * 4 above x] [take a1 y] [add x a1 = a3 * 3 + z] [add z a1 = a4 * 2 + x]
                        [start x a2 = a3 * 4 above z] [add y a2 = a4 * 3 + x]
                        [start x a3 = a4 * 4 above y]
                        [top a4 x]
                    }
                }
                // SAFETY: as in `crate::lanes`.
                unsafe { enabled(a, b) }
            }

            #[inline(always)]
            fn square_columns(a: [Self; 5]) -> [[Self; 5]; 2] {
                /// A limb is doubled once it has been squared, and a product with a doubled limb counts as two.
                #[target_feature(enable = $features)]
                #[inline]
                fn enabled(a: [$lanes; 5]) -> [[$lanes; 5]; 2] {
                    run! { $lanes, $raw, $class, a, {},
                        [start x c0 = a0 * a0] [sum a0 = a0 + a0]
                        [start y c1 = a0 * a1 above x]
                        [start x c2 = a0 * a2 above y] [add y c2 = a1 * a1 + x] [sum a1 = a1 + a1]
                        [start x c3 = a0 * a3 above y] [start z t = a1 * a2] [sum c3 = c3 + t]
                        [start y c4 = a0 * a4 above x] [add x c4 = a2 * a2 + y] [sum a2 = a2 + a2]
                            [start y t = a1 * a3 above z] [sum c4 = c4 + t]
                        [start z a0 = a1 * a4 above x] [start x t = a2 * a3 above y] [sum a0 = a0 + t]
                        [start y a1 = a2 * a4 above z] [take a1 x] [add x a1 = a3 * a3 + y] [sum a3 = a3 + a3]
                        [start y a2 = a3 * a4 above x]
                        [start x a3 = a4 * a4 above y]
                        [top a4 x]
                    }
                }
                // SAFETY: as in `crate::lanes`.
                unsafe { enabled(a) }
            }
        }
    };
}

columns!(Four, __m256d, ymm_reg, "avx2,fma");
columns!(Eight, __m512d, zmm_reg, "avx512f");
