//! A stand-in for Ed25519 that costs a hundredth as much. Anyone could forge it, and no simulated node tries.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tidewater_rules::{Hash, PublicKey, Purpose, Scheme, SecretKey, Signature, SignatureCheck};

pub struct Checksum;

fn checksum(purpose: Purpose, key: &PublicKey, message: &[u8]) -> Signature {
    let mut signature = Signature([0; 64]);
    signature.0[..8].copy_from_slice(&FixedState::with_seed(purpose as u64).hash_one((key, message)).to_le_bytes());
    signature
}

impl Scheme for Checksum {
    fn sign(&self, _: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        checksum(purpose, &key.public(), message)
    }

    fn verify(&self, _: &Hash, checks: &[SignatureCheck]) -> bool {
        checks.iter().all(|check| check.signature == checksum(check.purpose, &check.key, &check.message))
    }
}
