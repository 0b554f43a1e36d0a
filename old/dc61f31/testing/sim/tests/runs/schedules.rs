//! Nodes whose place in the schedule changes, or who cannot get the schedule from the ledger.

use tidewater_sim::{Action::*, Lie, Mix, Plan, Target::*};

use crate::{count, each_seed, longest_gap};

/// In the end seven of nine are up, which is a quorum only with the one that came back. Users repeat transactions throughout.
#[test]
fn a_gateway_that_registers_again_votes_under_its_new_id() {
    for restart in [None, Some(PowerLoss), Some(Wipe)] {
        let outcomes = each_seed(2, |seed| {
            let plan =
                Plan { epoch_slots: 2, lookahead_slots: 4, claim_blocks: 1, heal_ms: 62_000, ..Plan::calm(seed, 9) }
                    .with(1_000, Hosts(&[8]), Leave, None)
                    .with(36_000, Hosts(&[8]), RegisterAgain, None)
                    .with(56_000, Hosts(&[0, 1]), PowerLoss, None);
            restart.into_iter().fold(plan, |plan, action| plan.with(34_000, Hosts(&[8]), action, Some(500)))
        });
        assert_eq!(count(&outcomes, "new id"), 2);
    }
}

/// Three of ten gateways and both followers, whose schedules end 10 s later at most.
fn without_the_ledger(seed: u64) -> Plan {
    let plan = Plan { epoch_slots: 2, lookahead_slots: 3, followers: 2, heal_ms: 41_000, ..Plan::calm(seed, 10) };
    plan.with(1_000, Hosts(&[0, 1, 2, 10, 11]), LedgerCut, Some(40_000))
}

#[test]
fn saving_goes_on_while_a_minority_cannot_reach_the_ledger() {
    let outcomes = each_seed(2, without_the_ledger);
    assert!(longest_gap(&outcomes) < 500 && count(&outcomes, "epoch from a peer") >= 2 * 5 * 7, "{outcomes:?}");
}

#[test]
fn a_node_that_cannot_reach_the_ledger_gets_proofs_within_a_slot() {
    let outcomes = each_seed(2, |seed| without_the_ledger(seed).with(24_500, Leader, Lie(Lie::Equivocate), Some(500)));
    assert_eq!(count(&outcomes, "equivocator exposed"), 2);
    // The ledger goes down when only some gateways have had its last epoch.
    each_seed(1, |_| Plan::pinned(9_108_554, Mix::Liars));
}

/// The schedule ends at slot 68. A quorum is lost in slot 33, and is back in slot 54.
#[test]
fn without_the_ledger_saving_resumes_after_an_outage_near_the_schedules_end() {
    each_seed(1, |seed| {
        Plan { epoch_slots: 8, lookahead_slots: 60, heal_ms: 120_000, bursts_per_s: 1, ..Plan::calm(seed, 8) }
            .with(0, All, LedgerDown, Some(120_000))
            .with(67_000, Gateways(3), PowerLoss, Some(42_000))
            .with(119_000, All, ExpectReady(true), None)
    });
}
