//! Switches for comparing the designs. They go once one is chosen.

use std::{env, sync::LazyLock};

pub(crate) struct Tuning {
    /// `old`, `leader`, `whole`, `coded`, `hub` or `hub-leader`.
    pub way: String,
    pub heavy: u64,
    pub batch_us: Option<u64>,
    pub pool_us: Option<u64>,
    pub cut_us: Option<u64>,
    pub patience_us: Option<u64>,
}

pub(crate) static TUNING: LazyLock<Tuning> = LazyLock::new(|| {
    let number = |name| env::var(name).ok().map(|text| text.parse().expect("a number"));
    let way = env::var("TW_ROUTE").unwrap_or("old".into());
    assert!(["old", "leader", "whole", "coded", "hub", "hub-leader"].contains(&&*way), "TW_ROUTE is unknown");
    Tuning {
        way,
        heavy: number("TW_HEAVY").unwrap_or(super::HEAVY_BYTES_PER_S),
        batch_us: number("TW_BATCH_US"),
        pool_us: number("TW_POOL_US"),
        cut_us: number("TW_CUT_US"),
        patience_us: number("TW_PATIENCE_US"),
    }
});

impl Tuning {
    pub fn has_hubs(&self) -> bool {
        self.way.starts_with("hub")
    }

    pub fn inlines_all(&self) -> bool {
        self.way != "old" && self.way != "hub"
    }
}

/// With `TW_COUNT`, prints the process's messages by kind now and then.
pub(crate) fn count(message: &tidewater_messages::Message, receivers: usize) {
    use tidewater_messages::Message::*;
    type Counts = (std::collections::BTreeMap<&'static str, usize>, usize);
    static COUNTS: LazyLock<Option<std::sync::Mutex<Counts>>> =
        LazyLock::new(|| env::var("TW_COUNT").ok().map(|_| Default::default()));
    let Some((counts, all)) = &mut COUNTS.as_ref().map(|counts| counts.lock().unwrap()).as_deref_mut().map(|counts| {
        let kind = match message {
            Forward { .. } => "forward",
            ToHub { .. } => "to-hub",
            Pool { .. } => "pool",
            Pooled { .. } => "pooled",
            Placed { .. } => "placed",
            Vote(_) => "vote",
            Compact(_) => "compact",
            Propose { .. } => "propose",
            Lacking { .. } => "lacking",
            Gap { .. } => "gap",
            PeerShard { .. } => "shard",
            _ => "other",
        };
        *counts.0.entry(kind).or_default() += receivers;
        counts.1 += 1;
        (if counts.1 % 5_000 == 0 { format!("{:?}", counts.0) } else { String::new() }, counts.1)
    }) else {
        return;
    };
    if !counts.is_empty() {
        eprintln!("counts {all} {counts}");
    }
}
