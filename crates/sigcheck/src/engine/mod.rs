//! All that works on lanes. It is compiled once for each instruction set, as a child of that set's module.

mod batch;
mod chain;
mod field;
mod lanes;
mod point;
mod regulars;
mod sum;
mod table;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use self::{
    point::{AffineRow, decompress},
    regulars::Regulars,
    table::{BaseTable, KeyTable},
};
use crate::{Few, Signed, Verifier};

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
    minus_base: AffineRow,
    minus_base_table: OnceLock<BaseTable>,
    regulars: Regulars,
}

impl Engine {
    pub fn detect() -> Option<Engine> {
        super::available().then(|| Engine {
            minus_base: decompress(&[&MINUS_BASE])[0].expect("the base point is on the curve"),
            minus_base_table: OnceLock::new(),
            regulars: Regulars::default(),
        })
    }
}

impl Verifier for Engine {
    fn verify(&self, batch: &[Signed]) -> bool {
        batch.is_empty() || batch::failures(&self.minus_base, batch, false).is_empty()
    }

    fn verify_regulars(&self, batch: &[Signed]) -> bool {
        if batch.is_empty() || batch.len() > MAX_BY_TABLES {
            return self.verify(batch);
        }
        let build = |key| decompress(&[key])[0].map(|point| KeyTable::new(&point));
        let regulars: Few<_> = batch.iter().map(|signed| (self.regulars.get(signed.key), signed.key)).collect();
        let tables: Few<_> = regulars.iter().filter_map(|(regular, key)| regular.table(|| build(key))).collect();
        if tables.len() < batch.len() {
            return self.verify(batch);
        }
        let minus_base = self.minus_base_table.get_or_init(|| BaseTable::new(&self.minus_base));
        batch.chunks(8).zip(tables.chunks(8)).all(|(batch, keys)| table::verify(minus_base, batch, keys))
    }

    fn failures(&self, batch: &[Signed]) -> Vec<usize> {
        let mut failed = if batch.is_empty() { Vec::new() } else { batch::failures(&self.minus_base, batch, true) };
        failed.sort_unstable();
        failed
    }
}
