//! `fleet [SEED]` takes 64 gateways and 2,000 followers through the three failures that appear at scale.

use std::{process::ExitCode, time::Instant};

use tidewater_sim::{Action::*, Lie as L, Plan, Target::*, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let Ok(seed) = std::env::args().nth(1).map_or(Ok(1), |seed| seed.parse()) else {
        eprintln!("usage: fleet [SEED]");
        return ExitCode::from(2);
    };
    let fleet = Plan { followers: 2_000, bursts_per_s: 100, claim_blocks: 1, heal_ms: 8_500, ..Plan::calm(seed, 64) };
    let cases = [
        (
            "the leader dies at 1.9 s, and its successor lacks the tail",
            fleet.clone().with(5_600, Successors(1), Deafen, Some(290)).with(5_900, Leader, PowerLoss, None),
        ),
        (
            "the leader shows two fragments to halves of the followers",
            fleet.clone().with(5_900, Leader, Lie(L::Equivocate), Some(2_000)),
        ),
        ("a fifth of all messages are lost, over four handoffs", Plan { loss: 0.2, ..fleet }),
    ];
    println!(
        "| failure | violations | takeovers | longest gap | slowest answer | slowest proof | claims paid | took |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    let mut passed = true;
    for (name, plan) in cases {
        let (started, outcome) = (Instant::now(), run(&plan, false));
        let count = |path| outcome.counts.get(path).copied().unwrap_or(0);
        println!(
            "| {name} | {} | {} | {} ms | {} ms | {} ms | {} | {} s |",
            outcome.violations.len(),
            count("takeover"),
            outcome.longest_gap_ms,
            outcome.slowest_answer_ms,
            outcome.slowest_proof_ms,
            count("claim paid"),
            started.elapsed().as_secs()
        );
        outcome.violations.iter().take(5).for_each(|violation| eprintln!("{violation}"));
        passed &= outcome.violations.is_empty();
    }
    ExitCode::from(u8::from(!passed))
}
