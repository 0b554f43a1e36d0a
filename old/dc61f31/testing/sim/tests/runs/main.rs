//! Particular failures, each on several seeds. A run checks every promise and demands progress afterwards.

mod adoption;
mod backups;
mod benches;
mod campaigns;
mod claims;
mod clocks;
mod crashes;
mod dealing;
mod hostile;
mod liars;
mod messages;
mod nuisances;
mod readiness;
mod schedules;
mod sign_offs;
mod stalls;
mod wide;
mod witnesses;
mod zones;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;
use tidewater_rules::WitnessRule;
use tidewater_sim::{Outcome, Plan, run};

/// Each version of the genesis, with the rule that it gives a set of eleven or more.
const CHAINS: [(u32, WitnessRule); 2] = [(2, WitnessRule::SMALL), (3, WitnessRule::LARGE)];

/// On all cores. It fails at the lowest seed that has a violation, and begins no higher one after that.
fn each_seed(seeds: u64, plan: impl Fn(u64) -> Plan) -> Vec<Outcome> {
    let failed = AtomicUsize::new(usize::MAX);
    let play = |(seed, plan): (usize, Plan)| {
        let outcome = (seed < failed.load(Relaxed)).then(|| run(&plan, false))?;
        if !outcome.violations.is_empty() {
            failed.fetch_min(seed, Relaxed);
        }
        Some((seed, outcome))
    };
    let plans = Vec::from_iter((0..seeds).map(plan)).into_par_iter().with_max_len(1);
    let outcomes: Vec<_> = plans.enumerate().filter_map(play).collect();
    let checked = |(seed, outcome): (usize, Outcome)| {
        assert_eq!(outcome.violations, Vec::<String>::new(), "seed {seed}");
        outcome
    };
    outcomes.into_iter().map(checked).collect()
}

fn short(seed: u64, gateways: usize) -> Plan {
    Plan { heal_ms: 9_000, ..Plan::calm(seed, gateways) }
}

fn count(outcomes: &[Outcome], path: &str) -> u64 {
    outcomes.iter().filter_map(|outcome| outcome.counts.get(path)).sum()
}

fn longest_gap(outcomes: &[Outcome]) -> u64 {
    outcomes.iter().map(|outcome| outcome.longest_gap_ms).max().unwrap()
}
