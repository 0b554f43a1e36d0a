//! Holds each layer against another implementation, with the bounds on limbs asserted at every operation.

mod arithmetic;
mod verdicts;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};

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
