//! Particular failures, each on several seeds. A run checks every promise and demands progress afterwards.

mod adoption;
mod backups;
mod benches;
mod campaigns;
mod claims;
mod clocks;
mod crashes;
mod dealing;
mod far_ledger;
mod fees;
mod hostile;
mod hubs;
mod liars;
mod messages;
mod nuisances;
mod readiness;
mod retired;
mod schedules;
mod sign_offs;
mod stalls;
mod wide;
mod witnesses;
mod zones;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;
use tidewater_rules::{Duty, Schedule, Slot, WitnessRule};
use tidewater_sim::{Outcome, Plan, first_schedule, run};

/// That of a set of eleven or more.
const RULE: WitnessRule = WitnessRule::LARGE;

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

/// The seeds whose first schedule is as a scene needs it. Duties are drawn from the chain's id, so they differ with each version.
fn seeds_with(plan: impl Fn(u64) -> Plan, suits: impl Fn(&Schedule) -> bool) -> impl Iterator<Item = u64> {
    (0..100_000).filter(move |seed| suits(&first_schedule(&plan(*seed))))
}

fn duty(schedule: &Schedule, slot: u64) -> &Duty {
    schedule.duty(Slot(slot)).unwrap()
}

fn witnesses_left(duty: &Duty, down: &[usize]) -> usize {
    duty.witnesses.iter().filter(|id| !down.contains(&(**id as usize))).count()
}

fn can_run(duty: &Duty, down: &[usize]) -> bool {
    !down.contains(&(duty.leader as usize)) && witnesses_left(duty, down) >= duty.rule.receipts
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
