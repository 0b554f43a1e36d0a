//! The field against big integers, and the curve against `curve25519-dalek`.

use std::array::from_fn;

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::VartimeMultiscalarMul};
use fastrand::Rng;
use num_bigint::BigUint;
use sha2::{Digest, Sha512};

use super::super::{
    Engine, LANES, Wide, buckets,
    chain::Chain,
    challenge::challenges,
    field::{Limbs, Loose, Product, Tight},
    point::{Point, decompress},
    sum::{Points, Sum},
};
use super::{ARE_FLOATS, MAX_LOOSE, MAX_PRODUCT, MAX_TIGHT, bytes, edge_encodings, engine_test, mixed, scalar};
use crate::{
    Signed,
    lanes::Four,
    scalar::{Factor, tests::{awkward, factor}},
    weight::tests::{awkward_weight, part},
};

const ALL_LANES: u8 = u8::MAX >> (8 - LANES);

fn prime() -> BigUint {
    (BigUint::from(1_u8) << 255) - 19_u8
}

fn limb(word: u64) -> i128 {
    assert!(!ARE_FLOATS || f64::from_bits(word).fract() == 0.0);
    if ARE_FLOATS { f64::from_bits(word) as i128 } else { word.into() }
}

fn residue(limbs: &[Wide; 5], lane: usize) -> BigUint {
    let part = |sign: i128| (0..5).map(|n| BigUint::from((sign * limb(limbs[n].words()[lane])).max(0) as u128) << (51 * n)).sum::<BigUint>();
    (part(1) + (prime() << 4) - part(-1)) % prime()
}

fn integer(canonical: &[Wide; 5], lane: usize) -> BigUint {
    (0..5).map(|n| BigUint::from(canonical[n].words()[lane]) << (51 * n)).sum()
}

fn largest(limbs: &[Wide; 5]) -> u64 {
    limbs.iter().flat_map(|limb| limb.words()).map(|word| limb(word).unsigned_abs() as u64).max().unwrap()
}

/// Limbs up to `max` in size, mostly at the ends of their range or next to those of p. The first lane's are all about `max`,
/// and of one sign.
fn extreme<const TIGHT: bool>(max: u64, random: &mut Rng) -> Limbs<TIGHT> {
    let lanes: [[u64; 5]; LANES] = from_fn(|lane| {
        let (near_prime, slack) = (random.u8(..4) == 0, random.choice([0, 1 << 10, 1 << 27]).unwrap());
        let signs = [0, !0, random.u8(..)][random.usize(..if lane == 0 { 2 } else { 3 })];
        from_fn(|n| {
            let size = match random.u8(..5) {
                _ if lane == 0 => max - random.u64(..=slack),
                _ if near_prime && ARE_FLOATS => random.u64(..22) * u64::from(n == 0),
                _ if near_prime => (1 << 51) - if n == 0 { random.u64(..22) } else { 1 },
                0 => random.u64(..2),
                1 => (1 << MAX_TIGHT.ilog2()) - random.u64(..2),
                2 | 3 => max - random.u64(..2),
                _ => random.u64(..=max),
            };
            if ARE_FLOATS { (size as f64).to_bits() | u64::from(signs >> n) << 63 } else { size }
        })
    });
    Limbs(from_fn(|n| Wide::new(lanes.map(|limbs| limbs[n]))))
}

engine_test! { fn the_field_is_right_and_within_its_bounds_on_extreme_limbs(random) {
    let p = prime();
    for _ in 0..48_000 / LANES {
        let (a, b): (Tight, Tight) = (extreme(MAX_TIGHT, random), extreme(MAX_TIGHT, random));
        let any: Loose = extreme(if ARE_FLOATS { MAX_LOOSE } else { u64::MAX }, random);
        let products: Loose = extreme(3 * MAX_PRODUCT, random);
        let (product, square) = (a * b, a.square());
        assert!(largest(&product.0).max(largest(&square.0)) <= MAX_PRODUCT);
        assert!(largest(&any.carry().0) <= MAX_TIGHT);
        let ours = [product.0, square.0, (a + b).0, (a - products).0, any.0].map(Limbs::<false>);
        let ours = ours.map(|ours| (ours.canonical(), ours.is_zero(), ours.is_odd()));
        for lane in 0..LANES {
            let [x, y, products, any] = [a.0, b.0, products.0, any.0].map(|limbs| residue(&limbs, lane));
            for ((canonical, zero, odd), expected) in ours.iter().zip([&x * &y, &x * &x, &x + &y, &x + &p - products, any]) {
                let expected = expected % &p;
                assert_eq!(integer(canonical, lane), expected);
                assert_eq!(zero >> lane & 1 == 1, expected == BigUint::ZERO);
                assert_eq!(odd >> lane & 1 == 1, expected.bit(0));
            }
        }
    }
}}

engine_test! { fn the_constants_and_inverses_are_what_they_claim(random) {
    let number = |n| Tight::constant([n, 0, 0, 0, 0]);
    assert_eq!((Tight::D * number(121_666) + number(121_665)).is_zero(), ALL_LANES);
    assert_eq!((Tight::D + Tight::D - Tight::TWO_D).is_zero(), ALL_LANES);
    assert_eq!((Tight::SQRT_MINUS_ONE.square() + Tight::ONE).is_zero(), ALL_LANES);
    assert_eq!((Tight::D * Tight::INVERSE_D - Tight::ONE).is_zero(), ALL_LANES);
    for _ in 0..50 {
        let x: Tight = extreme(MAX_TIGHT, random);
        assert_eq!((x * x.invert() - Tight::ONE).is_zero(), ALL_LANES ^ x.is_zero());
    }
}}

/// The canonical encoding of a lane's point, which must be consistent with its T.
fn encode(point: &Point, lane: usize) -> [u8; 32] {
    let [x, y, z, t] = [point.x, point.y, point.z, point.t].map(Product::carry);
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
        let ours = decompress(&encodings[..size].iter().collect::<Vec<_>>(), 0);
        assert!(ours.rows.len() == size && ours.invalid.is_sorted() && ours.invalid.last() < Some(&size));
        for (place, (row, encoding)) in ours.rows.iter().zip(&encodings).enumerate() {
            let ours = (!ours.invalid.contains(&place)).then(|| Chain::NEUTRAL.add(row, false).point());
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
        let (addend, negate) = (b.addend(), random.u8(..));
        let together = a.add_addend(&addend, negate);
        for (lane, row) in addend.rows().iter().enumerate() {
            let start = Chain(Limbs(from_fn(|n| Four::new([a.x, a.y, a.z, a.t].map(|c| c.0[n].words()[lane])))));
            let alone = start.add(row, negate >> lane & 1 == 1).point();
            for (one, other) in [(alone.x, together.x), (alone.y, together.y), (alone.z, together.z), (alone.t, together.t)] {
                assert_eq!((one - other).is_zero() >> lane & 1, 1);
            }
            let affine = a.add_affine(&addend.scaled, negate);
            for point in [alone, start.double().point(), together, affine, addend.negated(negate).point()] {
                assert!([point.x, point.y, point.z, point.t].iter().all(|c| largest(&c.0) <= MAX_PRODUCT));
            }
        }
    }
}}

engine_test! { fn sums_agree_with_dalek(random) {
    let minus_base = Engine::detect().unwrap().minus_base;
    for (weighted, keys) in (0..40).map(|n| (n * 7 % 23, n / 2)).chain([(100, 70), (Sum::MAX_TERMS, Sum::MAX_TERMS)]) {
        // Points repeat and cancel, and some have small order, so that additions meet all their special cases.
        let few = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, scalar(random)];
        let multiples = Vec::from_iter((0..weighted + keys).map(|_| few.get(random.usize(..8)).copied().unwrap_or(scalar(random))));
        let points: Vec<_> = multiples.iter().map(|multiple| mixed(multiple, random)).collect();
        let encodings: Vec<_> = points.iter().map(|point| point.compress().0).collect();
        let rows = Points::new(decompress(&Vec::from_iter(&encodings), 0).rows, weighted, &minus_base);

        let weights: Vec<_> = (0..weighted).map(|_| awkward_weight(random)).collect();
        let (scalars, of_base) = (Vec::from_iter((0..keys).map(|_| awkward(random))), awkward(random));
        let mut sum = Sum::new(&rows, weighted.max(keys));
        weights.iter().enumerate().for_each(|(place, weight)| sum.add_weighted(place, weight));
        scalars.iter().enumerate().for_each(|(key, scalar)| sum.add_key(key, &factor(*scalar)));
        sum.add_base(&factor(of_base));
        let parts = |sign| weights.iter().map(move |weight| part(weight, sign));
        let expected = EdwardsPoint::vartime_multiscalar_mul(parts(false).chain(scalars), &points) - EdwardsPoint::vartime_multiscalar_mul(parts(true), &points[..weighted]) - EdwardsPoint::mul_base(&of_base);
        assert_eq!(encode(&sum.total(), keys % LANES), expected.compress().0, "{weighted} and {keys} terms");
    }
}}

engine_test! { fn sums_by_buckets_agree_with_dalek(random) {
    for size in (0..=12).chain([100, 700]) {
        let (short, few) = (random.usize(..=size), [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, scalar(random)]);
        let multiples: Vec<_> = (0..size).map(|_| few.get(random.usize(..8)).copied().unwrap_or(scalar(random))).collect();
        let points: Vec<_> = multiples.iter().map(|multiple| mixed(multiple, random)).collect();
        let (scalars, factors): (Vec<_>, Vec<_>) = (0..size).map(|n| {
            let (long, all_ones) = (awkward(random), random.u8(..8) == 0);
            let bits = if all_ones { !0 } else { u128::from_le_bytes(long.as_bytes().as_chunks().0[0]) };
            if n < short { (Scalar::from((bits / 4).max(1)), Factor::short_weight(bits)) } else { (long, factor(long)) }
        }).unzip();
        let encodings: Vec<_> = points.iter().map(|point| point.compress().0).collect();
        let ours = buckets::sum(&decompress(&Vec::from_iter(&encodings), 0).rows, &factors, short);
        assert_eq!(encode(&ours, size % LANES), EdwardsPoint::vartime_multiscalar_mul(&scalars, &points).compress().0);
    }
}}

engine_test! { fn challenges_agree_with_sha2_at_every_length_and_in_any_company(random) {
    let (key, signature, text) = (bytes(random), bytes(random), bytes::<5_000>(random));
    let mut batch = Vec::from_iter((0..400).chain([5_000]).map(|length| {
        let (prefix, message) = text[..length].split_at(random.usize(..=length));
        Signed { key: &key, signature: &signature, prefix, message }
    }));
    for size in [1, 3, 9, 401] {
        random.shuffle(&mut batch);
        for (signed, ours) in batch.iter().zip(batch.chunks(size).flat_map(challenges)) {
            assert_eq!(ours, factor(Scalar::from_bytes_mod_order_wide(&Sha512::digest(signed.hashed().concat()).into())));
        }
    }
}}
