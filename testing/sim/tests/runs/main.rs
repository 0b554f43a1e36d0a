//! Particular failures, each on several seeds. A run checks every promise and demands progress afterwards.

mod adoption;
mod backups;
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
mod witnesses;
mod zones;

use tidewater_rules::WitnessRule;
use tidewater_sim::{Outcome, Plan, run};

/// Each version of the genesis, with the rule that it gives a set of eleven or more.
const CHAINS: [(u32, WitnessRule); 2] = [(2, WitnessRule::SMALL), (3, WitnessRule::LARGE)];

fn each_seed(seeds: u64, plan: impl Fn(u64) -> Plan) -> Vec<Outcome> {
    let checked = |seed| {
        let outcome = run(&plan(seed), false);
        assert_eq!(outcome.violations, Vec::<String>::new(), "seed {seed}");
        outcome
    };
    (0..seeds).map(checked).collect()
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
