//! Which keys have earned a table.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use super::table::KeyTable;

/// Room for the largest gateway set and the ledger's replicas. Their tables take 21 MiB.
pub const MAX_KEYS: usize = 320;
/// A table costs as much as a few checks without one, so a program that checks one promise and ends builds none.
pub const USES_BEFORE_TABLE: u32 = 4;

#[derive(Default)]
pub struct Regular {
    uses: AtomicU32,
    /// `None` inside if the key is not on the curve.
    table: OnceLock<Option<KeyTable>>,
}

impl Regular {
    /// Counts a use, and gives the table if there have been enough.
    pub fn table(&self, build: impl FnOnce() -> Option<KeyTable>) -> Option<&KeyTable> {
        if self.table.get().is_none() && self.uses.fetch_add(1, Ordering::Relaxed) < USES_BEFORE_TABLE {
            return None;
        }
        self.table.get_or_init(build).as_ref()
    }
}

#[derive(Default)]
pub struct Regulars(Mutex<HashMap<[u8; 32], Arc<Regular>>>);

impl Regulars {
    /// When there is no room it starts afresh, which sheds the keys that have retired.
    pub fn get(&self, key: &[u8; 32]) -> Arc<Regular> {
        let mut known = self.0.lock().unwrap();
        if known.len() == MAX_KEYS && !known.contains_key(key) {
            known.clear();
        }
        known.entry(*key).or_default().clone()
    }
}
