//! What a sign-off must keep.

use tidewater_sim::{Action::*, Plan, Target::*, run};

use crate::{CHAINS, count, each_seed};

/// Only one holder keeps its disk. That is stuck as the others sign off, so its seal is too late for the first leader.
#[test]
fn a_sign_off_keeps_what_a_witness_in_reach_holds_though_the_next_leader_lacks_its_seal() {
    for (version, rule) in CHAINS {
        let outcomes = each_seed(6, |seed| {
            let plan = Plan { version, bursts_per_s: 100, heal_ms: 12_000, ..Plan::calm(seed, 24) };
            let plan = plan.with(2_900, Savers, Isolate, Some(110)).with(3_000, Leader, Wipe, None);
            let plan = plan.with(3_000, Holders(rule.receipts - 1), Wipe, None);
            plan.with(7_990, Holders(1), FullDisk, Some(2_000)).with(8_000, All, SignOffHighest, None)
        });
        assert_eq!(count(&outcomes, "saved fragment signed off"), 0);
    }
}

/// The operators sign off the highest slot that any status names.
#[test]
fn one_fast_clock_among_empty_gateways_does_not_raise_the_slot_to_sign_off() {
    let outcomes = each_seed(3, |seed| {
        Plan { heal_ms: 30_000, bursts_per_s: 1, ..Plan::calm(seed, 8) }
            .with(5_000, Hosts(&[0, 1, 2, 3, 4, 5]), Wipe, Some(500))
            .with(5_000, Hosts(&[0]), ClockJump(200), Some(20_000))
            .with(9_000, All, SignOffHighest, None)
    });
    assert!(count(&outcomes, "takeover") >= 3);
}

/// A quorum starts on clocks that are a minute ahead, and loses its disks before the ledger has heard of that leap.
#[test]
fn a_sign_off_reuses_no_slot_of_a_leap_that_nobody_remembers() {
    let plan = Plan { heal_ms: 70_000, bursts_per_s: 1, ..Plan::calm(0, 8) }
        .with(0, All, LedgerDown, Some(6_000))
        .with(0, All, ClockJump(60), Some(5_000))
        .with(10, All, PowerLoss, Some(100))
        .with(5_000, All, Wipe, Some(500))
        .with(9_000, All, SignOffHighest, None);
    let mut violations = run(&plan, false).violations;
    // What had not settled is gone with the disks.
    violations.retain(|found| ["contradicted", "convicted", "resumed", "ahead of"].iter().any(|it| found.contains(it)));
    assert_eq!(violations, Vec::<String>::new());
}
