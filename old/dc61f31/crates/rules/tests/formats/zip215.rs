//! Single and batch checks of all implementations must agree on every edge case, or nodes could disagree.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
};
use ed25519_zebra::{SigningKey, VerificationKey};
use sha2::{Digest, Sha512};
use tidewater_rules::{Batch, ChainId, Hash, PublicKey, Purpose, SecretKey, Signature, ed25519};

const CHAIN: Hash = Hash([9; 32]);
const MESSAGE: &[u8] = b"an edge case";
/// The order of the base point.
const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

fn signed_bytes() -> Vec<u8> {
    let namespace = [b"tidewater/1/transaction", &CHAIN.0[..]].concat();
    [&[namespace.len() as u8], &namespace[..], MESSAGE].concat()
}

fn join(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].as_flattened().try_into().unwrap())
}

/// What ed25519-zebra says when it is called directly, which every scheme must say too.
fn verdict(key: PublicKey, signature: Signature) -> bool {
    let reference = VerificationKey::try_from(key.0).and_then(|key| key.verify(&signature.0.into(), &signed_bytes()));
    for (_, scheme) in ed25519::all() {
        agrees(ChainId::new(CHAIN).with_scheme(scheme), key, signature, reference.is_ok());
    }
    reference.is_ok()
}

/// Checks it alone and among good signatures, on both sides of each size at which the method changes.
fn agrees(chain: ChainId, key: PublicKey, signature: Signature, expected: bool) {
    assert_eq!(key.verify(Purpose::Transaction, &chain, MESSAGE, &signature), expected, "{key} {signature}");
    let honest = SecretKey::from_seed([1; 32]);
    let good = honest.sign(Purpose::Transaction, &chain, MESSAGE);
    for size in [2, 4, 5, 12, 70] {
        let mut batch = Batch::default();
        (1..size).for_each(|_| batch.push(Purpose::Transaction, honest.public(), MESSAGE, good));
        batch.push(Purpose::Transaction, key, MESSAGE, signature);
        batch.0.swap(size / 2, size - 1);
        assert_eq!(batch.verify(&chain).is_ok(), expected, "{key} {signature} among {size}");
        assert_eq!(chain.failures(&batch.0), Vec::from_iter((!expected).then_some(size / 2)));
    }
}

/// The eight points of small order, and their six other encodings.
fn small_order() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    let with_sign = |mut bytes: [u8; 32]| {
        bytes[31] |= 0x80;
        bytes
    };
    // A y of 0 or 1 can also be written with the field's prime added.
    let unreduced = [0xed, 0xee].map(|low| std::array::from_fn(|n| [low, 0xff, 0x7f][n.min(1) + n / 31]));
    let zero_x = [encodings[0], encodings[4]];
    encodings.extend(unreduced.into_iter().chain(unreduced.map(with_sign)).chain(zero_x.map(with_sign)));
    encodings
}

#[test]
fn signatures_are_those_of_plain_ed25519() {
    let (ours, reference) = (SecretKey::from_seed([3; 32]), SigningKey::from([3; 32]));
    let signature = ours.sign(Purpose::Transaction, &ChainId::new(CHAIN), MESSAGE);
    assert_eq!(signature.0, reference.sign(&signed_bytes()).to_bytes());
    assert!(verdict(ours.public(), signature) && !ours.public().is_weak());
    assert!(!ours.public().verify(Purpose::Header, &ChainId::new(CHAIN), MESSAGE, &signature));
    assert!(!ours.public().verify(Purpose::Transaction, &ChainId::new(Hash::ZERO), MESSAGE, &signature));
}

#[test]
fn all_196_signatures_of_small_order_pass() {
    let points = small_order();
    assert_eq!(points.iter().collect::<std::collections::BTreeSet<_>>().len(), 14);
    for key in points.iter().copied().map(PublicKey) {
        assert!(key.is_weak());
        assert!(points.iter().all(|r| verdict(key, join(*r, [0; 32]))));
    }
}

/// These are where a check without the cofactor, and a batch, part ways.
#[test]
fn keys_and_nonces_of_mixed_order_pass() {
    let (secret, nonce) = (Scalar::from(12_345_u32), Scalar::from(67_890_u32));
    let mixed = |scalar: Scalar, torsion: &EdwardsPoint| (scalar * ED25519_BASEPOINT_POINT + torsion).compress().0;
    for (key, r) in EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.iter().map(|b| (mixed(secret, a), mixed(nonce, b))))
    {
        let challenge = Sha512::digest([&r[..], &key, &signed_bytes()].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        assert!(verdict(PublicKey(key), join(r, s.to_bytes())));
        assert!(!verdict(PublicKey(key), join(r, (s + Scalar::ONE).to_bytes())));
    }
}

#[test]
fn an_unreduced_scalar_and_a_point_off_the_curve_fail() {
    let (neutral, order) = (small_order()[0], hex::decode(ORDER).unwrap().try_into().unwrap());
    let off_curve = std::array::from_fn(|n| if n == 0 { 2 } else { 0 });
    assert!(verdict(PublicKey(neutral), join(neutral, [0; 32])));
    assert!(!verdict(PublicKey(neutral), join(neutral, order)));
    assert!(!verdict(PublicKey(neutral), join(off_curve, [0; 32])));
    assert!(!verdict(PublicKey(off_curve), join(neutral, [0; 32])));
}

#[test]
fn any_flipped_bit_fails() {
    let key = SecretKey::from_seed([4; 32]);
    let signature = key.sign(Purpose::Transaction, &ChainId::new(CHAIN), MESSAGE);
    for bit in (0..768).step_by(5).chain([255, 511, 767]) {
        let (mut key, mut signature) = (key.public(), signature);
        *key.0.iter_mut().chain(&mut signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!verdict(key, signature));
    }
}
