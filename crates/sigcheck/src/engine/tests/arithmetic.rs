//! The field against big integers, and the curve against `curve25519-dalek`.

use std::array::from_fn;

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::VartimeMultiscalarMul};
use fastrand::Rng;
use num_bigint::BigUint;

use super::super::{
    chain::Chain,
    field::{Limbs, Loose, Tight},
    lanes::Lanes,
    point::{Affine, Point, decompress},
    sum::{Term, by_buckets, by_tables},
};
use super::{bytes, edge_encodings, engine_test, mixed, scalar};
use crate::scalar::{Factor, Weight, WeightedSum};

const MAX_TIGHT: u64 = (1 << 51) + (1 << 18) - 1;
const MAX_PRODUCT: u64 = (1 << 59) - 1;

fn prime() -> BigUint {
    (BigUint::from(1_u8) << 255) - 19_u8
}

fn integer(limbs: &[Lanes; 5], lane: usize) -> BigUint {
    (0..5).map(|n| BigUint::from(limbs[n].words()[lane]) << (51 * n)).sum()
}

fn largest(limbs: &[Lanes; 5]) -> u64 {
    *limbs.iter().flat_map(Lanes::words).max().unwrap()
}

/// Limbs up to `max`, mostly at the ends of their range or next to those of p. The first lane's are all `max`.
fn extreme<const TIGHT: bool>(max: u64, random: &mut Rng) -> Limbs<TIGHT> {
    let mut lanes = [[max; 5]; 8];
    for limbs in &mut lanes[1..] {
        let near_prime = random.u8(..4) == 0;
        *limbs = from_fn(|n| match random.u8(..5) {
            _ if near_prime => (1 << 51) - if n == 0 { random.u64(..22) } else { 1 },
            0 => random.u64(..2),
            1 => (1 << 51) - random.u64(..2),
            2 | 3 => max - random.u64(..2),
            _ => random.u64(..=max),
        });
    }
    Limbs(from_fn(|n| Lanes::new(lanes.map(|limbs| limbs[n]))))
}

engine_test! { fn the_field_is_right_and_within_its_bounds_on_extreme_limbs(random) {
    let p = prime();
    for _ in 0..3_000 {
        let (a, b): (Tight, Tight) = (extreme(MAX_TIGHT, random), extreme(MAX_TIGHT, random));
        let (any, products): (Loose, Loose) = (extreme(u64::MAX, random), extreme(3 * MAX_PRODUCT, random));
        assert!(largest(&(a * b).0).max(largest(&a.square().0)) <= MAX_PRODUCT);
        assert!(largest(&any.carry().0) <= MAX_TIGHT);
        for lane in 0..8 {
            let (x, y) = (integer(&a.0, lane), integer(&b.0, lane));
            let is = |ours: Loose, expected: BigUint| {
                let expected = expected % &p;
                assert_eq!(integer(&ours.canonical(), lane), expected);
                assert_eq!(ours.is_zero() >> lane & 1 == 1, expected == BigUint::ZERO);
                assert_eq!(ours.is_odd() >> lane & 1 == 1, expected.bit(0));
            };
            is(a * b, &x * &y);
            is(a.square(), &x * &x);
            is(a + b, &x + &y);
            is(a - products, &x + (&p << 12) - integer(&products.0, lane));
            is(any, integer(&any.0, lane));
        }
    }
}}

engine_test! { fn the_constants_and_inverses_are_what_they_claim(random) {
    let number = |n| Tight::constant([n, 0, 0, 0, 0]);
    assert_eq!((Tight::D * number(121_666) + number(121_665)).is_zero(), !0);
    assert_eq!((Tight::D + Tight::D - Tight::TWO_D).is_zero(), !0);
    assert_eq!((Tight::SQRT_MINUS_ONE.square() + Tight::ONE).is_zero(), !0);
    for _ in 0..50 {
        let x: Tight = extreme(MAX_TIGHT, random);
        assert_eq!((x * x.invert() - Tight::ONE).is_zero(), !x.loose().is_zero());
    }
}}

/// The canonical encoding of a lane's point, which must be consistent with its T.
fn encode(point: &Point, lane: usize) -> [u8; 32] {
    let [x, y, z, t] = [point.x, point.y, point.z, point.t].map(Loose::carry);
    assert_eq!((x * y - z * t).is_zero() >> lane & 1, 1);
    let scale = z.invert();
    let mut encoding = integer(&(y * scale).canonical(), lane).to_bytes_le();
    encoding.resize(32, 0);
    encoding[31] |= ((x * scale).is_odd() >> lane & 1) << 7;
    encoding.try_into().unwrap()
}

engine_test! { fn decompression_agrees_on_edges_and_random_bytes_in_every_lane(random) {
    let mut encodings = edge_encodings();
    encodings.extend((0..100).map(|_| bytes::<32>(random)));
    for size in (1..=35).chain([encodings.len(); 16]) {
        encodings.rotate_left(1);
        let ours = decompress(&encodings[..size].iter().collect::<Vec<_>>());
        assert_eq!(ours.len(), size);
        for (ours, encoding) in ours.iter().zip(&encodings) {
            let ours = ours.map(|row| Point::NEUTRAL.add_affine(&Affine::splat(&row), 0));
            let theirs = CompressedEdwardsY(*encoding).decompress();
            assert_eq!(ours.map(|point| encode(&point, 0)), theirs.map(|point| point.compress().0));
            assert_eq!(ours.map(|point| point.has_small_order() != 0), theirs.map(|point| point.is_small_order()));
        }
    }
}}

engine_test! { fn the_formulas_stay_in_bounds_and_agree_on_extreme_limbs(random) {
    // These are not on the curve, but the two forms of addition are the same polynomials.
    for _ in 0..300 {
        let [a, b] = [(); 2].map(|()| {
            let [x, y, z, t] = [(); 4].map(|()| extreme(MAX_PRODUCT, random));
            Point { x, y, z, t }
        });
        let together = a.add_addend(&b.addend(), 0);
        for lane in 0..8 {
            let (alone, doubled) = (Chain::start(&a, lane).add(&b.addend(), lane).point(), Chain::start(&a, lane).double());
            for (one, other) in [(alone.x, together.x), (alone.y, together.y), (alone.z, together.z), (alone.t, together.t)] {
                assert_eq!((one - other).is_zero() >> lane & 1, 1);
            }
            for point in [alone, doubled.point(), together, a.add_affine(&b.addend().scaled, random.u8(..))] {
                assert!([point.x, point.y, point.z, point.t].iter().all(|c| largest(&c.0) <= MAX_PRODUCT));
            }
        }
    }
}}

/// Often one whose digits are all zero, all at an end of their range, or carry all the way.
fn awkward(short: bool, random: &mut Rng) -> Scalar {
    let filler = random.choice([0, 0x77, 0x78, 0x7f, 0x80, 0x88, 0xff]).unwrap();
    let mut bytes = if random.bool() { [filler; 32] } else { bytes(random) };
    bytes[31] &= 0x0f;
    if short {
        bytes[15] &= 0x3f;
        bytes[16..].fill(0);
    }
    if !short && random.u8(..8) == 0 { -Scalar::ONE } else { Scalar::from_bytes_mod_order(bytes) }
}

engine_test! { fn both_ways_to_sum_agree_with_dalek(random) {
    for size in (0..=40).chain([100, 700]) {
        let short = random.usize(..=size);
        // Points repeat and cancel, and some have small order, so that additions meet all their special cases.
        let few = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, scalar(random)];
        let multiples: Vec<_> = (0..size).map(|_| few.get(random.usize(..8)).copied().unwrap_or(scalar(random))).collect();
        let points: Vec<_> = multiples.iter().map(|multiple| mixed(multiple, random)).collect();
        let scalars: Vec<_> = (0..size).map(|n| awkward(n < short, random)).collect();
        let rows: Vec<_> = points.iter().map(|point| decompress(&[&point.compress().0])[0].unwrap()).collect();
        let factors = scalars.iter().map(|scalar| Factor::canonical(scalar.as_bytes()).unwrap());
        let terms: Vec<_> = rows.iter().zip(factors).map(|(point, factor)| Term { point, factor }).collect();
        let expected = EdwardsPoint::vartime_multiscalar_mul(&scalars, &points).compress().0;
        assert_eq!(encode(&by_tables(&terms, short), size % 8), expected, "{size} terms");
        assert_eq!(encode(&by_buckets(&terms, short), size % 8), expected, "{size} terms");
    }
}}

engine_test! { fn weighted_sums_agree_with_dalek(random) {
    let factor = |scalar: Scalar| Factor::canonical(scalar.as_bytes()).unwrap();
    let (mut ours, mut theirs) = (WeightedSum::default(), Scalar::ZERO);
    for _ in 0..5_000 {
        let (drawn, term) = (random.u128(..), awkward(false, random));
        let drawn = random.choice([0, u128::MAX, drawn]).unwrap();
        ours.add(Weight::new(drawn), &factor(term));
        theirs += Scalar::from((drawn / 4).max(1)) * term;
        assert_eq!(ours.reduce(), factor(theirs));
    }
}}

#[test]
fn reduction_agrees_with_dalek_on_extreme_words_and_around_multiples_of_the_order() {
    let (random, order) = (&mut Rng::with_seed(1), BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1_u8);
    for _ in 0..50_000 {
        let words: [u64; 8] = from_fn(|_| [0, u64::MAX, u64::MAX, random.u64(..)][random.usize(..4)]);
        let drawn = BigUint::from_bytes_le(words.map(u64::to_le_bytes).as_flattened());
        let multiple = (&drawn / &order).max(1_u8.into()) * &order;
        for number in [drawn, &multiple - 1_u8, &multiple + 1_u8, multiple] {
            let mut bytes = number.to_bytes_le();
            bytes.resize(64, 0);
            let bytes = bytes.try_into().unwrap();
            let expected = Factor::canonical(Scalar::from_bytes_mod_order_wide(&bytes).as_bytes());
            assert_eq!(Some(Factor::reduce(&bytes)), expected);
        }
    }
}
