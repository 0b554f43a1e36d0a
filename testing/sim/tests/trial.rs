//! Counts the runs that stall when a gateway comes back empty beside dead ones.
use rayon::prelude::*;
use tidewater_sim::{Action, Plan, Target, run};

#[test]
fn stalls() {
    for (gateways, dead) in [(8, &[0usize, 1][..]), (8, &[0]), (9, &[0, 1])] {
        for away in [100, 1_000, 3_000] {
            let plan = |seed: u64| {
                Plan { version: 5, heal_ms: 14_000, ..Plan::calm(seed, gateways) }
                    .with(3_000, Target::Hosts(dead), Action::PowerLoss, None)
                    .with(8_000 + seed * 50, Target::Hosts(&[2]), Action::Wipe, Some(away))
            };
            let outcomes: Vec<_> = (0..40u64).into_par_iter().map(|seed| run(&plan(seed), false)).collect();
            let failed = outcomes.iter().filter(|outcome| !outcome.violations.is_empty());
            println!(
                "{gateways} gateways, {} dead, away {away} ms: {} of 40 {:?}",
                dead.len(),
                failed.clone().count(),
                failed.map(|o| &o.violations[0]).next()
            );
        }
    }
}
