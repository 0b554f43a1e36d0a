//! Switches for an experiment. Those in `TW_MIX` change at random with each quarter of a second, on all nodes alike.

use std::{sync::LazyLock, time::SystemTime};

fn mask(name: &str) -> u64 {
    let list = std::env::var(name).unwrap_or_default();
    list.split(',').filter_map(|bit| bit.parse::<u32>().ok()).map(|bit| 1 << bit).sum()
}

static MASKS: LazyLock<(u64, u64)> = LazyLock::new(|| (mask("TW_ON"), mask("TW_MIX")));

pub fn on(bit: u32) -> bool {
    let (always, mixed) = *MASKS;
    if mixed >> bit & 1 == 0 {
        return always >> bit & 1 == 1;
    }
    let window = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64 / 250;
    let mut hash = window.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (hash ^ hash >> 31) >> bit & 1 == 1
}
