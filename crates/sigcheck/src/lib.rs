//! Checks Ed25519 signatures under the ZIP-215 rules, on x86 processors with AVX-512 IFMA.
//!
//! Its running time depends on its input, so it is for public data only. It cannot sign and never sees a secret key.

#![cfg(target_arch = "x86_64")]
#![deny(unsafe_code)]

mod batch;
mod chain;
mod challenge;
mod field;
#[expect(unsafe_code)]
mod lanes;
mod point;
mod regulars;
mod scalar;
mod sum;
mod table;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;

use smallvec::SmallVec;

use crate::{
    point::AffineRow,
    regulars::Regulars,
    scalar::Factor,
    table::{BaseTable, KeyTable},
};

/// Above this many signatures, one equation costs no more than tables that have left the cache.
const MAX_BY_TABLES: usize = 16;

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

/// Exists only on a processor that has the instructions.
pub struct Verifier {
    minus_base: AffineRow,
    minus_base_table: OnceLock<BaseTable>,
    regulars: Regulars,
}

#[expect(unsafe_code)]
impl Verifier {
    pub fn detect() -> Option<Verifier> {
        if !lanes::available() {
            return None;
        }
        // SAFETY: the instructions are available.
        let minus_base = unsafe { point::decompress(&[&(-ED25519_BASEPOINT_POINT).compress().0]) }[0];
        let minus_base = minus_base.expect("the base point is on the curve");
        Some(Verifier { minus_base, minus_base_table: OnceLock::new(), regulars: Regulars::default() })
    }

    /// Whether every signature is valid.
    pub fn verify(&self, batch: &[Signed]) -> bool {
        self.check(batch, false).is_empty()
    }

    /// The same answer as [`Verifier::verify`], sooner for keys from a set of at most 320 that sign again and again.
    pub fn verify_regulars(&self, batch: &[Signed]) -> bool {
        if batch.is_empty() || batch.len() > MAX_BY_TABLES {
            return self.verify(batch);
        }
        // SAFETY, for each block below: `detect` has found the instructions.
        let build = |key| unsafe { point::decompress(&[key])[0].map(|point| KeyTable::new(&point)) };
        let regulars: Few<_> = batch.iter().map(|signed| (self.regulars.get(signed.key), signed.key)).collect();
        let tables: Few<_> = regulars.iter().filter_map(|(regular, key)| regular.table(|| build(key))).collect();
        if tables.len() < batch.len() {
            return self.verify(batch);
        }
        let minus_base = self.minus_base_table.get_or_init(|| unsafe { BaseTable::new(&self.minus_base) });
        batch.chunks(8).zip(tables.chunks(8)).all(|(batch, keys)| unsafe { table::verify(minus_base, batch, keys) })
    }

    /// The indexes of the invalid signatures, in order.
    pub fn failures(&self, batch: &[Signed]) -> Vec<usize> {
        let mut failed = self.check(batch, true);
        failed.sort_unstable();
        failed
    }

    fn check(&self, batch: &[Signed], all: bool) -> Vec<usize> {
        if batch.is_empty() {
            return Vec::new();
        }
        // SAFETY: `detect` has found the instructions.
        unsafe { batch::failures(&self.minus_base, batch, all) }
    }
}
