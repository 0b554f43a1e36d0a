//! All that works on lanes. It is compiled once for each instruction set, as a child of that set's module.
//!
//! Arithmetic is fast only when inlined into a [`vectorized`] block. A closure that is handed to the standard library may
//! not be, so the engine is written with plain loops.

mod batch;
mod buckets;
mod chain;
mod challenge;
mod field;
mod point;
mod regulars;
mod senders;
mod sum;
mod table;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use self::{
    point::decompress,
    sum::Multiples,
    regulars::Regulars,
    senders::Senders,
    table::{BaseTable, KeyTable},
};
use super::{Wide, arithmetic, each_lane, with_instructions};
use crate::{Few, Signed, Verifier, lanes::Lanes};

const LANES: usize = Wide::COUNT;

/// Makes a block a function of its own that may use the instructions.
macro_rules! vectorized {
    ($body:block) => {
        super::with_instructions(
            #[inline(always)]
            move || $body,
        )
    };
}
use vectorized;

/// Above this many signatures, one equation costs no more than tables that have left the cache.
const MAX_BY_TABLES: usize = 16;

/// The encoding of the base point, whose y is 4/5, with the other sign.
const MINUS_BASE: [u8; 32] = {
    let mut encoding = [0x66; 32];
    (encoding[0], encoding[31]) = (0x58, 0xe6);
    encoding
};

/// Exists only on a processor that has the instructions.
pub struct Engine {
    minus_base: Multiples,
    minus_base_table: OnceLock<BaseTable>,
    regulars: Regulars,
    senders: Senders,
}

impl Engine {
    pub fn detect() -> Option<Engine> {
        super::available().then(|| Engine {
            minus_base: sum::multiples(decompress(&[&MINUS_BASE], 0).rows[0]),
            minus_base_table: OnceLock::new(),
            regulars: Regulars::default(),
            senders: Senders::default(),
        })
    }
}

impl Verifier for Engine {
    fn verify(&self, batch: &[Signed]) -> bool {
        batch.is_empty() || batch::verify(self, batch)
    }

    fn verify_regulars(&self, batch: &[Signed]) -> bool {
        if batch.is_empty() || batch.len() > MAX_BY_TABLES {
            return self.verify(batch);
        }
        let build = |key| {
 let point = decompress(&[key], 0);
 point.invalid.is_empty().then(|| KeyTable::new(&point.rows[0]))
};
        let regulars: Few<_> = batch.iter().map(|signed| (self.regulars.get(signed.key), signed.key)).collect();
        let tables: Few<_> = regulars.iter().filter_map(|(regular, key)| regular.table(|| build(key))).collect();
        if tables.len() < batch.len() {
            return self.verify(batch);
        }
        let minus_base = self.minus_base_table.get_or_init(|| BaseTable::new(&self.minus_base[0]));
        table::verify(minus_base, batch, &tables)
    }

    fn failures(&self, batch: &[Signed]) -> Vec<usize> {
        let mut failed = if batch.is_empty() { Vec::new() } else { batch::failures(self, batch) };
        failed.sort_unstable();
        failed
    }
}
