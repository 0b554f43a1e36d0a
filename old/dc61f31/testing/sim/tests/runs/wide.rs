//! Chains on which fewer than two thirds of the gateways are up, and liars that would make two quorums of them.

use rayon::prelude::*;
use tidewater_rules::WIDE_RULES;
use tidewater_sim::{Action::*, Lie as L, Plan, Target::*, run};

use crate::{count, each_seed, longest_gap};

/// A quorum is 18, and a wide one 22.
fn chain(seed: u64) -> Plan {
    Plan { version: WIDE_RULES, heal_ms: 12_000, ..Plan::calm(seed, 32) }
}

/// A bare quorum runs a slot. Four of those that have no duty in it then deny it to the rest, while the others are away.
fn hidden_slot(seed: u64) -> Plan {
    chain(seed)
        .with(4_800, Dispensable, PowerLoss, Some(1_600))
        .with(6_300, UntouchedBystanders(4), Deny, Some(100))
        .with(6_300, Untouched, Isolate, Some(5_500))
}

#[test]
fn four_liars_without_a_duty_hide_a_slot_only_under_older_rules() {
    (0..3).into_par_iter().for_each(|seed| {
        let violations = run(&Plan { version: WIDE_RULES - 1, ..hidden_slot(seed) }, false).violations;
        assert!(violations.iter().any(|violation| violation.contains("did not settle")), "{violations:?}");
    });
    assert!(count(&each_seed(3, hidden_slot), "slot listed") >= 3);
    each_seed(3, |seed| hidden_slot(seed).with(4_800, Hosts(&[]), LedgerDown, Some(1_600)));
    each_seed(3, |seed| hidden_slot(seed).with(6_300, Hosts(&[]), LedgerDown, Some(5_500)));
}

#[test]
fn a_lost_zone_and_then_a_lost_leader_need_no_ledger() {
    let outcomes = each_seed(4, |seed| {
        let plan = chain(seed).with(3_000 + 300 * seed, Zone, PowerLoss, None).with(9_000, Leader, PowerLoss, None);
        plan.with(1_000, Hosts(&[]), LedgerDown, Some(11_000))
    });
    assert!(count(&outcomes, "list asked for") == 0 && longest_gap(&outcomes) < 1_000, "{outcomes:?}");
}

#[test]
fn a_bare_quorum_hands_over_with_the_ledger_and_waits_without_it() {
    let bare = |seed| chain(seed).with(2_800, Dispensable, PowerLoss, None);
    let outcomes = each_seed(4, bare);
    assert!(count(&outcomes, "slot listed") >= 4 && longest_gap(&outcomes) < 300, "{outcomes:?}");
    let outcomes = each_seed(4, |seed| bare(seed).with(2_800, Hosts(&[]), LedgerDown, Some(9_000)));
    assert!(outcomes.iter().all(|outcome| (5_000..9_000).contains(&outcome.longest_gap_ms)), "{outcomes:?}");
}

#[test]
fn a_leader_that_has_its_slot_listed_and_vanishes_or_lies_costs_one_takeover() {
    const DOWN: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10];
    for action in [PowerLoss, Lie(L::Withhold), Lie(L::Fork)] {
        let outcomes = each_seed(3, |seed| {
            chain(seed).with(0, Hosts(DOWN), PowerLoss, None).with(5_900, Successors(1), action, Some(5_000))
        });
        assert!(count(&outcomes, "slot listed") >= 6 && longest_gap(&outcomes) < 3_000, "{outcomes:?}");
    }
}
