//! Holds each layer against another implementation, with the bounds on limbs asserted at every operation.

mod arithmetic;
mod verdicts;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};

use crate::lanes::Lanes;

const ARE_FLOATS: bool = super::arithmetic::PRODUCTS_ARE_TIGHT;
const MAX_TIGHT: u64 = if ARE_FLOATS { (1 << 50) + (1 << 9) } else { (1 << 51) + (1 << 18) - 1 };
const MAX_PRODUCT: u64 = if ARE_FLOATS { MAX_TIGHT } else { (1 << 59) - 1 };
const MAX_LOOSE: u64 = if ARE_FLOATS { 7 * MAX_TIGHT } else { (1 << 63) - 1 };

/// Kept out of line, or the tests would take minutes to compile.
#[inline(never)]
pub fn assert_within_bounds<L: Lanes>(tight: bool, limbs: &[L; 5]) {
    super::vectorized!({
        let max = if tight { MAX_TIGHT } else { MAX_LOOSE };
        for &limb in limbs {
            // Without their signs, floats are in the order of their bits.
            let (size, max) = if ARE_FLOATS { (limb << 1 >> 1, L::float(max as f64)) } else { (limb, L::splat(max)) };
            assert_eq!((size | (max - size)).negative(), 0);
        }
    })
}

/// Defines a seeded test that may use the instructions. A processor without them never runs this copy of the engine.
macro_rules! engine_test {
    (fn $name:ident($random:ident) $body:block) => {
        #[test]
        fn $name() {
            if super::super::Engine::detect().is_none() {
                return eprintln!("not run: this processor lacks the instructions");
            }
            let $random = &mut fastrand::Rng::with_seed(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
            $body
        }
    };
}
use engine_test;

fn bytes<const N: usize>(random: &mut fastrand::Rng) -> [u8; N] {
    std::array::from_fn(|_| random.u8(..))
}

fn scalar(random: &mut fastrand::Rng) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&bytes(random))
}

/// The base point times `scalar`, plus any point of small order.
fn mixed(scalar: &Scalar, random: &mut fastrand::Rng) -> EdwardsPoint {
    EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[random.usize(..8)]
}

/// With both signs: the points of small order, each y below 20, and each y from p - 2 up.
fn edge_encodings() -> Vec<[u8; 32]> {
    let low = (0..20).map(|y| std::array::from_fn(|n| if n == 0 { y } else { 0 }));
    let high = (0xeb..=0xff).map(|y| std::array::from_fn(|n| [y, 0xff, 0x7f][n.min(1) + n / 31]));
    let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).chain(low).chain(high).collect();
    encodings.extend_from_within(..);
    encodings.iter_mut().skip(49).for_each(|encoding| encoding[31] ^= 0x80);
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}
