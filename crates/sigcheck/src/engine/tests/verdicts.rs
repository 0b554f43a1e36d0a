//! Every way to ask for a verdict, against `ed25519-zebra` checking one signature at a time.

use curve25519_dalek::{Scalar, edwards::CompressedEdwardsY};
use ed25519_zebra::VerificationKey;
use fastrand::Rng;
use sha2::{Digest, Sha512};

use super::super::{
    Engine, MAX_BY_TABLES,
    regulars::{MAX_KEYS, USES_BEFORE_TABLE},
};
use super::{bytes, edge_encodings, engine_test, mixed, scalar};
use crate::{Signed, Verifier};

#[derive(Clone, Debug)]
struct Case {
    key: [u8; 32],
    signature: [u8; 64],
    message: Vec<u8>,
    valid: bool,
}

impl Case {
    fn new(key: [u8; 32], r: [u8; 32], s: [u8; 32], message: Vec<u8>) -> Case {
        let signature: [u8; 64] = [r, s].as_flattened().try_into().unwrap();
        let valid = VerificationKey::try_from(key).and_then(|key| key.verify(&signature.into(), &message)).is_ok();
        Case { key, signature, message, valid }
    }

    /// Signed with a nonce that may have a part of small order, in the name of `key`.
    fn sign(secret: &Scalar, key: [u8; 32], random: &mut Rng) -> Case {
        let length = if random.u8(..16) == 0 { random.usize(2_000..5_000) } else { random.usize(..300) };
        let (nonce, message): (_, Vec<u8>) = (scalar(random), (0..length).map(|_| random.u8(..)).collect());
        let r = mixed(&nonce, random).compress().0;
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&r, &key, &message[..]].concat()).into());
        Case::new(key, r, (nonce + k * secret).to_bytes(), message)
    }

    /// `key` is the secret's own, and may have a part of small order.
    fn good(secret: &Scalar, key: [u8; 32], random: &mut Rng) -> Case {
        let case = Case::sign(secret, key, random);
        assert!(case.valid);
        case
    }

    fn halves(&self) -> [[u8; 32]; 2] {
        self.signature.as_chunks().0.try_into().unwrap()
    }

    fn with_s_plus(&self, change: Scalar) -> Case {
        let [r, s] = self.halves();
        Case::new(self.key, r, (Scalar::from_bytes_mod_order(s) + change).to_bytes(), self.message.clone())
    }

    /// The same s modulo the order, written with the order added.
    fn unreduced(&self) -> Case {
        let ([r, mut s], mut carry) = (self.halves(), true);
        for (byte, order) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(order, carry);
        }
        Case::new(self.key, r, s, self.message.clone())
    }

    fn flipped(&self, bit: usize) -> Case {
        let (mut key, [mut r, mut s], mut message) = (self.key, self.halves(), self.message.clone());
        *key.iter_mut().chain(&mut r).chain(&mut s).chain(&mut message).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        Case::new(key, r, s, message)
    }

    fn spoilt(&self, random: &mut Rng) -> Case {
        match random.u8(..4) {
            0 => self.unreduced(),
            1 => self.with_s_plus(Scalar::ONE),
            _ => self.flipped(random.usize(..8 * (96 + self.message.len()))),
        }
    }

    fn signed(&self) -> Signed<'_> {
        let (prefix, message) = self.message.split_at(self.message.len() / 4);
        Signed { key: &self.key, signature: &self.signature, prefix, message }
    }
}

fn good_cases(count: usize, keys: usize, random: &mut Rng) -> Vec<Case> {
    let secrets: Vec<_> = (0..keys).map(|_| scalar(random)).collect();
    let keys: Vec<_> = secrets.iter().map(|secret| (secret, mixed(secret, random).compress().0)).collect();
    keys.iter().cycle().take(count).map(|(secret, key)| Case::good(secret, *key, random)).collect()
}

fn agrees(verifier: &Engine, cases: &[Case]) {
    let batch: Vec<_> = cases.iter().map(Case::signed).collect();
    let invalid: Vec<_> = (0..cases.len()).filter(|&n| !cases[n].valid).collect();
    assert_eq!(verifier.failures(&batch), invalid, "{cases:?}");
    assert_eq!(verifier.verify(&batch), invalid.is_empty(), "{cases:?}");
    // Often enough for the last answer to come from tables.
    for _ in 0..=if cases.len() <= MAX_BY_TABLES { USES_BEFORE_TABLE } else { 0 } {
        assert_eq!(verifier.verify_regulars(&batch), invalid.is_empty(), "{cases:?}");
    }
}

engine_test! { fn every_pair_of_edge_encodings_gets_the_same_verdict(random) {
    let (verifier, edges, good) = (Engine::detect().unwrap(), edge_encodings(), good_cases(8, 8, random));
    let small = |encoding: &&[u8; 32]| CompressedEdwardsY(**encoding).decompress().is_some_and(|p| p.is_small_order());
    let (mut passed, many) = (0, good_cases(200, 50, random));
    for (key, r) in edges.iter().flat_map(|key| edges.iter().map(move |r| (key, r))).filter(|(a, b)| small(a) || small(b)) {
        let case = Case::new(*key, *r, [0; 32], b"edge".to_vec());
        passed += usize::from(case.valid);
        if case.valid && random.u8(..8) == 0 {
            agrees(&verifier, &[&many[..], std::slice::from_ref(&case)].concat());
        }
        let mut cases = if case.valid { good[..random.usize(..=8)].to_vec() } else { Vec::new() };
        cases.insert(random.usize(..=cases.len()), case);
        agrees(&verifier, &cases);
    }
    assert_eq!(passed, 196);
    // Anyone can sign for a key of small order, however it is written.
    edges.iter().filter(small).for_each(|key| agrees(&verifier, &[Case::good(&Scalar::ZERO, *key, random)]));
}}

engine_test! { fn s_must_be_below_the_order(random) {
    let (verifier, neutral) = (Engine::detect().unwrap(), CompressedEdwardsY::default().0);
    for s in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, scalar(random)] {
        let case = Case::new(neutral, mixed(&s, random).compress().0, s.to_bytes(), Vec::new());
        assert!(case.valid && !case.unreduced().valid);
        for case in [case.unreduced(), case.flipped(767), case] {
            agrees(&verifier, &[case]);
        }
    }
}}

engine_test! { fn any_flipped_bit_fails(random) {
    let (verifier, good) = (Engine::detect().unwrap(), good_cases(1, 1, random).remove(0));
    for bit in 0..768 {
        let case = good.flipped(bit);
        assert!(!case.valid);
        agrees(&verifier, &[case]);
    }
}}

engine_test! { fn one_bad_signature_is_found_at_every_place_in_every_small_batch(random) {
    let (verifier, mut good) = (Engine::detect().unwrap(), good_cases(60, 30, random));
    for size in 0..=34 {
        random.shuffle(&mut good);
        agrees(&verifier, &good[..size]);
        for place in 0..size {
            let mut cases = good[..size].to_vec();
            cases[place] = cases[place].spoilt(random);
            agrees(&verifier, &cases);
        }
    }
}}

engine_test! { fn large_batches_agree_whatever_share_is_bad(random) {
    let verifier = Engine::detect().unwrap();
    for (size, keys) in [(64, 1), (150, 150), (192, 192), (193, 193), (298, 1), (700, 400)] {
        let good = good_cases(size, keys, random);
        for bad in [0, 1, 2, size / 3, size] {
            let mut cases = good.clone();
            cases[..bad].iter_mut().for_each(|case| *case = case.spoilt(random));
            random.shuffle(&mut cases);
            agrees(&verifier, &cases);
        }
    }
}}

engine_test! { fn errors_that_cancel_are_both_found(random) {
    let verifier = Engine::detect().unwrap();
    for (size, keys) in [(2, 1), (2, 2), (8, 8), (40, 3), (400, 400)] {
        let (mut cases, change) = (good_cases(size, keys, random), scalar(random));
        (cases[0], cases[size - 1]) = (cases[0].with_s_plus(change), cases[size - 1].with_s_plus(-change));
        assert!(!cases[0].valid && !cases[size - 1].valid);
        agrees(&verifier, &cases);
    }
}}

engine_test! { fn keys_that_start_alike_are_kept_apart(random) {
    let (verifier, good) = (Engine::detect().unwrap(), good_cases(4, 1, random));
    for bit in 248..256 {
        agrees(&verifier, &[good[0].clone(), good[1].flipped(bit), good[2].clone(), good[3].flipped(bit)]);
    }
}}

engine_test! { fn a_known_key_lends_its_point_to_no_other_and_a_key_with_no_point_stays_invalid(random) {
    for n in 0..12 {
        let (verifier, secret) = (Engine::detect().unwrap(), scalar(random));
        let mut key = mixed(&secret, random).compress().0;
        let mut cases = good_cases(20, 10, random);
        cases.push(Case::good(&secret, key, random));
        agrees(&verifier, &cases);
        assert!(verifier.senders.look_up(&[&key; 8])[0].is_some());
        // This key wants the same place, and would pass with the point that is there. About half of such keys have no point.
        key[2 + n] ^= 1;
        cases.extend(good_cases(n, n, random));
        cases.push(Case::sign(&secret, key, random));
        (0..3).for_each(|_| agrees(&verifier, &cases));
        cases.remove(20);
        (0..3).for_each(|_| agrees(&verifier, &cases));
    }
}}

engine_test! { fn more_keys_than_there_is_room_for_and_random_bytes_agree_across_threads(random) {
    let (verifier, mut cases) = (Engine::detect().unwrap(), good_cases(MAX_KEYS + 20, MAX_KEYS + 20, random));
    cases.extend((0..100).map(|_| Case::new(bytes(random), bytes(random), scalar(random).to_bytes(), Vec::new())));
    std::thread::scope(|scope| {
        for size in [1, 5] {
            let (verifier, cases) = (&verifier, &cases);
            scope.spawn(move || cases.chunks(size).for_each(|cases| agrees(verifier, cases)));
        }
    });
}}
