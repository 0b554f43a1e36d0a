//! Switches for a trial. `TW_X="a=1,b=2;a=2"` lists variants, which take turns every half second of the wall clock.

use std::{sync::LazyLock, time::SystemTime};

static VARIANTS: LazyLock<Vec<Vec<(String, u64)>>> = LazyLock::new(|| {
    let pair = |pair: &str| pair.split_once('=').map(|(name, value)| (name.to_owned(), value.parse().unwrap()));
    std::env::var("TW_X").unwrap_or_default().split(';').map(|all| all.split(',').filter_map(pair).collect()).collect()
});

pub fn variant_at(unix_ms: u64) -> Option<u64> {
    (VARIANTS.len() > 1).then(|| unix_ms / 500 % VARIANTS.len() as u64)
}

pub fn get(name: &str, usual: u64) -> u64 {
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 20;
    let at = if VARIANTS.len() > 1 { variant_at(now()).unwrap() } else { 0 };
    VARIANTS[at as usize].iter().find(|(known, _)| known == name).map_or(usual, |(_, value)| *value)
}
