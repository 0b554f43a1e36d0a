//! A chain takes on the newest rules while it runs.

use tidewater_rules::{LATEST_RULES, SLOT_MS};
use tidewater_sim::{
    Action::{self, *},
    Fault, Lie, Plan,
    Target::{self, *},
};

use crate::{count, each_seed, longest_gap};

/// The operators vote at once. If all are ready, the new rules begin with slot 6.
fn adopting(seed: u64, gateways: usize) -> Plan {
    let version = LATEST_RULES - 1;
    let plan = Plan { version, epoch_slots: 2, lookahead_slots: 4, bursts_per_s: 20, ..Plan::calm(seed, gateways) };
    plan.with(100, All, Adopt, None)
}

/// A fault this long into the last slot of the old rules.
fn at_the_change(at_ms: u64, target: Target, action: Action, for_ms: Option<u64>) -> Fault {
    Fault { at_ms, target, action, for_ms }
}

#[test]
fn a_calm_chain_changes_its_rules_in_a_clean_handoff() {
    let outcomes = each_seed(2, |seed| Plan { followers: 4, ..adopting(seed, 12) });
    assert_eq!(count(&outcomes, "change of rules"), 2);
    assert_eq!(count(&outcomes, "takeover across a change of rules"), 0);
    assert!(count(&outcomes, "ledger height raised") >= 6);
    assert!(longest_gap(&outcomes) < 500, "{} ms", longest_gap(&outcomes));
}

/// Two of those that have saved the tail lie about it.
#[test]
fn a_takeover_under_the_new_rules_keeps_what_the_old_ones_saved() {
    let outcomes = each_seed(4, |seed| {
        let at_ms = 300 + 500 * seed;
        let faults_at_resize = vec![
            at_the_change(at_ms - 100, Witnesses(2), Action::Lie(Lie::Lie), Some(3_000)),
            at_the_change(at_ms, Savers, Isolate, Some(60)),
            at_the_change(at_ms + 60, Leader, PowerLoss, Some(4_000)),
        ];
        Plan { faults_at_resize, bursts_per_s: 100, ..adopting(seed, 18) }
    });
    assert_eq!(count(&outcomes, "takeover across a change of rules"), 4);
}

#[test]
fn gateways_that_lag_are_dropped_before_the_rules_change_and_nobody_waits() {
    let outcomes = each_seed(2, |seed| {
        let plan = Plan { heal_ms: 40 * SLOT_MS, bursts_per_s: 5, ..adopting(seed, 16) };
        plan.with(0, Hosts(&[1, 6, 11]), OldProgram, None).with(
            39 * SLOT_MS,
            Hosts(&[1, 6, 11]),
            ExpectReady(false),
            None,
        )
    });
    assert_eq!(count(&outcomes, "change of rules"), 2);
    assert_eq!(count(&outcomes, "takeover from seven witnesses") + count(&outcomes, "takeover from more witnesses"), 0);
}

/// Five of the last old slot's ten witnesses have gone back to their old program, so no takeover can do without one of them.
#[test]
fn a_gateway_that_lacks_the_new_rules_still_seals_for_the_slots_that_it_knows() {
    let outcomes = each_seed(4, |seed| {
        let faults_at_resize =
            vec![at_the_change(500, Witnesses(5), OldProgram, None), at_the_change(1_000, Leader, PowerLoss, None)];
        Plan { faults_at_resize, ..adopting(seed, 24) }
    });
    assert_eq!(count(&outcomes, "takeover across a change of rules"), 4);
}

/// Four have left and gone back to their old program, and three others have died. The chain then waits from a slot of the
/// sixteen until the new rules have begun, and the nine that run those are no quorum of the sixteen.
#[test]
fn gateways_that_lack_the_new_rules_follow_a_takeover_that_needs_them_for_a_quorum() {
    let outcomes = each_seed(3, |seed| {
        let plan = Plan {
            // The seeds were found for this version.
            version: 6,
            epoch_slots: 2,
            lookahead_slots: 10,
            heal_ms: 24 * SLOT_MS,
            ..Plan::calm(seed, 16)
        };
        let leavers: [&[usize]; 4] = [&[0], &[1], &[2], &[3]];
        let plan = leavers.into_iter().fold(plan, |plan, leaver| plan.with(100, Hosts(leaver), Leave, None));
        plan.with(6 * SLOT_MS, All, Adopt, None)
            .with(9 * SLOT_MS, Hosts(&[0, 1, 2, 3]), OldProgram, None)
            .with(9 * SLOT_MS, Hosts(&[13, 14, 15]), PowerLoss, None)
            .with(9 * SLOT_MS + 1_000, All, Mute, Some(14 * SLOT_MS))
    });
    assert_eq!(count(&outcomes, "takeover across a change of rules"), 3);
}

#[test]
fn a_node_that_lacks_the_rules_serves_up_to_them_and_again_once_it_is_upgraded() {
    each_seed(2, |seed| {
        let follower = Hosts(&[12]);
        Plan { followers: 1, heal_ms: 14 * SLOT_MS, ..adopting(seed, 12) }
            .with(0, follower, OldProgram, Some(10 * SLOT_MS))
            .with(4 * SLOT_MS + 500, follower, ExpectReady(true), None)
            .with(9 * SLOT_MS, follower, ExpectReady(false), None)
            .with(13 * SLOT_MS, follower, ExpectReady(true), None)
    });
}
