//! A whole cluster in one thread: the shipped gateways, followers, relay and inbox under seeded time, network and disks.
//!
//! A seed gives a [`Plan`]: a cluster, traffic and faults. A run plays the faults, heals the cluster, demands progress,
//! and holds everything that was signed and answered against the settled log.

mod disk;
mod faults;
mod host;
mod ledger;
mod oracle;
mod plan;
mod scheme;
mod world;

use std::collections::BTreeMap;

pub use plan::{Action, Fault, Plan, Target};
use rayon::prelude::*;
use tidewater_rules::Hash;

/// Paths that ordinary traffic never takes. A campaign fails if one of them never ran.
pub const RARE_PATHS: [&str; 9] = [
    "takeover",
    "late seals",
    "adopted tail",
    "skipped slot",
    "stale disk",
    "empty disk",
    "set change",
    "answer from the log",
    "fetch from disk",
];

/// What one run showed.
#[derive(Debug, Default)]
pub struct Outcome {
    pub violations: Vec<String>,
    /// How often each path of interest ran, and how many faults and transactions there were.
    pub counts: BTreeMap<&'static str, u64>,
    /// The longest time in which no fragment was saved, in milliseconds.
    pub longest_gap_ms: u64,
    /// Two runs of one plan have the same digest.
    pub digest: Option<Hash>,
}

/// Plays a plan. With `trace`, it prints each fault and each node's events.
pub fn run(plan: &Plan, trace: bool) -> Outcome {
    world::World::new(plan, trace).run()
}

/// The sum of many runs.
#[derive(Debug, Default)]
pub struct Campaign {
    pub runs: u64,
    /// The seeds that failed, with their violations.
    pub failures: BTreeMap<u64, Vec<String>>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Campaign {
    /// Runs each seed's plan, on all cores.
    pub fn run(seeds: std::ops::Range<u64>) -> Campaign {
        let one = |seed| {
            let Outcome { violations, counts, .. } = run(&Plan::random(seed), false);
            Campaign {
                runs: 1,
                failures: (!violations.is_empty()).then_some((seed, violations)).into_iter().collect(),
                counts,
            }
        };
        seeds.into_par_iter().map(one).reduce(Campaign::default, Campaign::merge)
    }

    fn merge(mut self, other: Campaign) -> Campaign {
        self.runs += other.runs;
        self.failures.extend(other.failures);
        for (name, count) in other.counts {
            *self.counts.entry(name).or_default() += count;
        }
        self
    }

    pub fn paths_never_run(&self) -> Vec<&'static str> {
        RARE_PATHS.into_iter().filter(|path| !self.counts.contains_key(path)).collect()
    }
}

impl std::fmt::Display for Campaign {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (seed, violations) in self.failures.iter().take(30) {
            writeln!(f, "seed {seed}: {} ({} in all)", violations[0], violations.len())?;
        }
        for (name, count) in &self.counts {
            writeln!(f, "{count:>12}  {name}")?;
        }
        write!(f, "{} runs, {} with violations", self.runs, self.failures.len())
    }
}
