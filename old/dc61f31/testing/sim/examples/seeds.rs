//! `seeds MIX FIRST COUNT` runs a campaign, and `seeds MIX SEED` traces one run. The mix is `crashes`, `liars` or `losses`.

use std::process::ExitCode;

use tidewater_sim::{Campaign, Mix, Plan, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let mix = arguments.next().and_then(|mix| mix.parse::<Mix>().ok());
    let numbers: Result<Vec<u64>, _> = arguments.map(|number| number.parse()).collect();
    let passed = match (mix, numbers.as_deref()) {
        (Some(mix), Ok(&[first, count])) => {
            let campaign = Campaign::run(first..first.saturating_add(count), |seed| Plan::of(seed, mix));
            println!("{campaign}");
            campaign.failures.is_empty()
        }
        (Some(mix), Ok(&[seed])) => {
            let plan = Plan::of(seed, mix);
            let outcome = run(&plan, true);
            println!("{plan:?}\n{outcome:#?}");
            outcome.violations.is_empty()
        }
        _ => {
            eprintln!("usage: seeds MIX FIRST COUNT, or seeds MIX SEED; MIX is crashes, liars or losses");
            return ExitCode::from(2);
        }
    };
    ExitCode::from(u8::from(!passed))
}
