//! Throwaway: counts work by role in a simulation.
use std::{cell::Cell, sync::atomic::{AtomicU64, Ordering::Relaxed}};

thread_local!(pub static ROLE: Cell<usize> = const { Cell::new(0) });
pub static COUNTS: [[AtomicU64; 256]; 4] = [const { [const { AtomicU64::new(0) }; 256] }; 4];

pub fn add(what: usize, count: usize) {
    if ROLE.get() > 0 && count > 0 {
        COUNTS[ROLE.get()][what].fetch_add(count as u64, Relaxed);
    }
}

pub(crate) fn message(message: &tidewater_protocol::Message, to: usize) {
    let bytes = borsh::to_vec(message).unwrap();
    add(128 + bytes[0] as usize, to);
    add(192 + bytes[0] as usize, to * bytes.len());
}
