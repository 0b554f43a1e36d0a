//! The ledger's messages get into the log, whoever leads.

use tidewater_rules::{LATEST_RULES, SLOT_MS};
use tidewater_sim::{Action, Action::*, Lie, Outcome, Plan, Target::*};

use crate::{count, each_seed, longest_gap};

/// A real ledger's. A message waits up to one for its block, so it has one more.
const BLOCK_MS: u64 = 12_000;

fn queueing(seed: u64, gateways: usize) -> Plan {
    let plan = Plan { version: LATEST_RULES, spares: 1, heal_ms: 12 * SLOT_MS, ..Plan::calm(seed, gateways) };
    plan.with(2_500, All, Enqueue, None)
}

fn longest_wait_ms(outcomes: &[Outcome]) -> u64 {
    outcomes.iter().map(|outcome| *outcome.message_waits_ms.iter().max().expect("no message")).max().unwrap()
}

/// The worst draw: they all lead in a row, from the message's block on.
#[test]
fn a_third_of_the_leaders_with_old_heights_keep_no_message_out_for_a_block() {
    let outcomes =
        each_seed(2, |seed| queueing(seed, 24).with(2_500, Successors(8), Action::Lie(Lie::OldHeights), None));
    assert!(count(&outcomes, "old height") >= 2 * 7);
    assert!(longest_wait_ms(&outcomes) < BLOCK_MS, "{} ms", longest_wait_ms(&outcomes));
    assert!(longest_gap(&outcomes) < 2_000, "{} ms", longest_gap(&outcomes));
}

#[test]
fn a_leader_that_cannot_reach_the_ledger_keeps_its_turn() {
    let takeovers = |outcomes: &[Outcome]| count(outcomes, "takeover from seven witnesses");
    let calm = each_seed(2, |seed| Plan { faults: Vec::new(), ..queueing(seed, 8) });
    let outcomes = each_seed(2, |seed| queueing(seed, 8).with(2_500, Successors(1), LedgerCut, Some(8_000)));
    assert!(longest_wait_ms(&outcomes) < BLOCK_MS);
    assert_eq!(takeovers(&outcomes), takeovers(&calm));
}
