//! Checks Ed25519 signatures under the ZIP-215 rules, on x86 processors with AVX2 or AVX-512. It also hashes transactions for their ids.
//!
//! Its running time depends on its input, so it is for public data only. It cannot sign and never sees a secret key.

#![cfg(target_arch = "x86_64")]
#![deny(unsafe_code)]

#[expect(unsafe_code)]
mod avx2;
#[expect(unsafe_code)]
mod avx512;
mod backend;
#[expect(unsafe_code)]
mod columns;
mod each;
mod floats;
#[expect(unsafe_code)]
mod ifma;
mod integers;
#[expect(unsafe_code)]
mod lanes;
mod scalar;
#[expect(unsafe_code)]
mod sha256;
mod weight;

use smallvec::SmallVec;

use crate::scalar::Factor;
pub use crate::sha256::sha256_each;

/// A list that stays on the stack for a small batch. In a node that has just woken, each allocation misses the cache.
type Few<T> = SmallVec<[T; 8]>;

/// A signature of `prefix` followed by `message`.
#[derive(Clone, Copy)]
pub struct Signed<'a> {
    pub key: &'a [u8; 32],
    pub signature: &'a [u8; 64],
    pub prefix: &'a [u8],
    pub message: &'a [u8],
}

impl Signed<'_> {
    fn r(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[0]
    }

    fn hashed(&self) -> [&[u8]; 4] {
        [self.r(), self.key, self.prefix, self.message]
    }

    fn s(&self) -> Option<Factor> {
        Factor::canonical(&self.signature.as_chunks().0[1])
    }
}

pub trait Verifier: Send + Sync {
    /// Whether every signature is valid.
    fn verify(&self, batch: &[Signed]) -> bool;

    /// The same answer, sooner for keys from a set of at most 320 that sign again and again.
    fn verify_regulars(&self, batch: &[Signed]) -> bool;

    /// The indexes of the invalid signatures, in order.
    fn failures(&self, batch: &[Signed]) -> Vec<usize>;
}

/// `None` if the processor lacks AVX-512 IFMA.
pub fn ifma() -> Option<Box<dyn Verifier>> {
    Some(Box::new(ifma::engine::Engine::detect()?))
}

/// `None` if the processor lacks AVX-512.
pub fn avx512() -> Option<Box<dyn Verifier>> {
    Some(Box::new(avx512::engine::Engine::detect()?))
}

/// `None` if the processor lacks AVX2 or FMA.
pub fn avx2() -> Option<Box<dyn Verifier>> {
    Some(Box::new(avx2::engine::Engine::detect()?))
}
