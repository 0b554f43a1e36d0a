//! A whole cluster in one thread: the shipped gateways, followers, relay and inbox under seeded time, network and disks.
//!
//! A seed gives a [`Plan`]: a cluster, traffic and faults. A run plays the faults, heals the cluster, demands progress,
//! and holds everything that was signed and answered against the settled log.

mod absences;
mod adoption;
mod agenda;
mod board;
mod claimants;
mod claims;
mod denials;
mod disk;
mod faults;
mod folders;
#[cfg(test)]
mod health;
mod host;
mod intrigue;
mod justice;
mod ledger;
mod letter;
mod limits;
mod messages;
mod oracle;
mod plan;
mod receipts;
mod rounds;
mod scenes;
mod scheme;
mod second_chance;
mod service;
mod settled;
mod spells;
mod statements;
mod successors;
mod tape;
mod world;

use std::{cell::Cell, collections::BTreeMap, sync::Once};

pub use agenda::Agenda;
pub use disk::Disk;
pub use ledger::Ledger;
pub use plan::{Action, Fault, Mix, Plan, Target};
use rayon::prelude::*;
pub use scheme::Checksum;
pub use spells::FIRST_SPELL_SEED;
pub use tape::{Credulous, Tape};
pub use tidewater_liars::Lie;
use tidewater_rules::{Hash, LATEST_RULES};

/// Paths that ordinary traffic never takes. A campaign fails if one of them never ran.
const RARE_PATHS: &[&str] = &[
    "takeover from seven witnesses",
    "takeover from more witnesses",
    "takeover across a change of size",
    "takeover across a change of rules",
    "ledger height raised",
    "takeover on the fewest seals",
    "takeover on restarted seals",
    "takeover with an old disk's seal",
    "five copies kept without a certificate",
    "adopted tail",
    "skipped slot",
    "stale disk",
    "empty disk",
    "set change",
    "epoch from a peer",
    "answer from the log",
    "fetch from disk",
    "outline",
    "copy lacking",
    "dealt message",
];

/// The rare paths that need a disk to be rolled back.
const ROLLBACK_PATHS: [&str; 2] = ["takeover with an old disk's seal", "stale disk"];

/// Those that need a run on the newest rules, which pinned plans never are.
const NEWEST_PATHS: [&str; 2] = ["takeover across a change of rules", "ledger height raised"];

/// The same for a campaign with liars, beside those above.
const LIARS_PATHS: &[&str] = &[
    "dawdle",
    "equivocate",
    "equivocate-once",
    "equivocate-saved",
    "withhold",
    "close-early",
    "fork",
    "false vote",
    "false seal",
    "censor",
    "junk",
    "wild",
    "twin",
    "flood of proposals",
    "flood of headers",
    "flood of closings",
    "oversized piece",
    "false appeal",
    "expired transaction",
    "runs with nuisances alone",
    "saved across a partition",
    "fragment rejected",
    "equivocator exposed",
    "saved branch beat a longer one",
    "slashing",
    "claim by a gateway",
    "claim paid",
];

/// All that a campaign of [`Mix::Denials`] owes.
const DENIALS_PATHS: [&str; 5] = ["slot denied", "false seal", "withhold", "empty disk", "takeover on restarted seals"];

/// What one run showed.
#[derive(Debug, Default)]
pub struct Outcome {
    pub violations: Vec<String>,
    /// How often each path of interest ran, and how many faults and transactions there were.
    pub counts: BTreeMap<&'static str, u64>,
    /// The longest time in which no fragment was saved, in milliseconds.
    pub longest_gap_ms: u64,
    /// How long the ledger has waited between a quorum's orders and its sign-offs.
    pub grace_ms: u64,
    /// The longest time from two conflicting headers reaching honest nodes to a connected node holding a proof.
    pub slowest_proof_ms: u64,
    /// The longest time from a submission to its being answered as saved.
    pub slowest_answer_ms: u64,
    /// The most slots that an honest seal has listed as armed, and the most headers that one has reported.
    pub most_armed: usize,
    pub most_reported: usize,
    /// The most fragments that the log has of one slot.
    pub most_fragments: u32,
    /// The slots that leaders have opened, in order of time.
    pub opened: Vec<u64>,
    /// For each block that has queued messages, the time until a slot brought them into the log.
    pub message_waits_ms: Vec<u64>,
    /// Two runs of one plan have the same digest.
    pub digest: Option<Hash>,
}

/// Plays a plan. With `trace`, it prints each fault and each node's events.
pub fn run(plan: &Plan, trace: bool) -> Outcome {
    world::World::new(plan, trace).run()
}

/// Plays a plan's faults as far as the first violations, and gives those.
pub fn first_violations(plan: &Plan) -> Vec<String> {
    let mut world = world::World::new(plan, false);
    world.play_faults_until(|world| !world.oracle.outcome.violations.is_empty());
    world.oracle.outcome.violations
}

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// A panic in a node ends a release build at once, and the seed must not be lost with it.
fn name_seeds_in_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            SEED.get().into_iter().for_each(|seed| eprintln!("seed {seed}: a panic"));
            usual(panic);
        }));
    });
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
    pub fn run(seeds: std::ops::Range<u64>, plan: impl Fn(u64) -> Plan + Sync) -> Campaign {
        name_seeds_in_panics();
        let one = |seed| {
            SEED.set(Some(seed));
            let plan = plan(seed);
            let Outcome { violations, mut counts, .. } = run(&plan, false);
            counts.extend((plan.gateways == 64).then_some(("runs with 64 gateways", 1)));
            counts.extend((plan.version < LATEST_RULES).then_some(("runs on earlier rules", 1)));
            SEED.set(None);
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

    pub fn paths_never_run(&self, mix: Mix) -> Vec<&'static str> {
        if mix == Mix::Denials {
            return DENIALS_PATHS.into_iter().filter(|path| !self.counts.contains_key(path)).collect();
        }
        let liars = LIARS_PATHS.iter().filter(|_| mix == Mix::Liars);
        // The plans with losses only wipe disks.
        let is_possible = |path: &&str| mix != Mix::Losses || !ROLLBACK_PATHS.contains(path);
        let has_newest = self.counts.get("runs on earlier rules") != Some(&self.runs);
        let owed = RARE_PATHS.iter().chain(liars).copied().filter(is_possible);
        let owed = owed.filter(|path| has_newest || !NEWEST_PATHS.contains(path));
        owed.filter(|path| !self.counts.contains_key(path)).collect()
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
