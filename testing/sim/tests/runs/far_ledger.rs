//! Takeovers that need the ledger's list, while the ledger is far, down, or out of some gateways' reach.

use rayon::prelude::*;
use tidewater_rules::WIDE_RULES;
use tidewater_sim::{Action::*, Plan, Target::*, run};

use crate::{count, each_seed, longest_gap};

/// Of 20 gateways, a quorum is 12 and a wide one 14. Host 6 and the six before it are down, so 13 are up.
fn narrow(seed: u64, heal_ms: u64, last_down_for_ms: Option<u64>) -> Plan {
    let plan = Plan { version: WIDE_RULES, heal_ms, bursts_per_s: 2, ..Plan::calm(seed, 20) };
    plan.with(0, Hosts(&[0, 1, 2, 3, 4, 5]), PowerLoss, None).with(3_000, Hosts(&[6]), PowerLoss, last_down_for_ms)
}

/// A call of 3 s is a round trip to the ledger and one among its replicas, on links of 750 ms. A takeover waits for up to three.
#[test]
fn takeovers_succeed_beside_a_far_ledger() {
    let outcomes = each_seed(4, |seed| Plan { ledger_call_us: 3_000_000, ..narrow(seed, 40_000, Some(37_000)) });
    assert!(count(&outcomes, "slot listed") >= 8 && longest_gap(&outcomes) < 10_000, "{outcomes:?}");
}

/// The ledger stays down after the gateway that makes two thirds has returned.
#[test]
fn takeovers_that_wait_for_an_absent_ledger_use_up_no_slots() {
    (0..4).into_par_iter().for_each(|seed| {
        let plan = narrow(seed, 60_000, Some(40_000)).with(3_000, Hosts(&[]), LedgerDown, Some(57_000));
        let outcome = run(&plan, false);
        // The oracle does not know that the chain has to wait until then.
        let is_only_that_wait = matches!(&outcome.violations[..], [wait] if wait.contains("saving stopped for"));
        assert!(is_only_that_wait && outcome.longest_gap_ms < 42_000 && outcome.most_armed <= 5, "{outcome:?}");
    });
}

/// A coming leader that cannot reach the ledger says that it is working and lists nothing, just as a liar would.
#[test]
fn a_leader_that_only_says_it_waits_for_the_ledger_is_passed_over() {
    let stalled = |seed| narrow(seed, 24_000, None).with(8_500, Successors(2), LedgerCut, Some(15_000));
    let outcomes = each_seed(4, |seed| stalled(seed).with(9_000, Leader, Pause, Some(500)));
    assert!(count(&outcomes, "takeover") >= 4 && longest_gap(&outcomes) < 4_000, "{outcomes:?}");
}
