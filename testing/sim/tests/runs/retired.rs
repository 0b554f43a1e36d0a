//! A chain that was left on retired rules waits, and goes on with all that it has saved once it has adopted newer ones.

use tidewater_rules::{OLDEST_RUNNING_RULES, SLOT_MS};
use tidewater_sim::{Action::*, Lie, Outcome, Plan, Target::*};

use crate::{count, each_seed, sign_offs::assert_keeps_tails};

/// All nodes get today's program a second after the start. The operators vote a slot later.
fn upgraded(seed: u64, version: u32, gateways: usize) -> Plan {
    let plan = Plan { version, epoch_slots: 2, lookahead_slots: 2, bursts_per_s: 20, ..Plan::calm(seed, gateways) };
    plan.with(0, All, OldProgram, Some(1_000)).with(1_000 + SLOT_MS, All, Adopt, None)
}

fn on_each_version(plan: impl Fn(u64, u32) -> Plan) -> Vec<Outcome> {
    let versions = Vec::from_iter(1..OLDEST_RUNNING_RULES);
    let outcomes = each_seed(2 * versions.len() as u64, |seed| plan(seed, versions[seed as usize / 2]));
    for outcome in &outcomes {
        assert_eq!(outcome.counts.get("takeover across a change of rules"), Some(&1), "{outcome:?}");
        let (schedule, later) = (outcome.schedule.as_ref().unwrap(), outcome.opened.iter().filter(|slot| **slot > 1));
        assert!(
            later.copied().all(|slot| schedule.rules(tidewater_rules::Slot(slot)).unwrap() >= OLDEST_RUNNING_RULES)
        );
    }
    outcomes
}

#[test]
fn nodes_are_not_ready_until_the_new_rules_begin() {
    on_each_version(|seed, version| {
        let plan = Plan { followers: 1, ..upgraded(seed, version, 12) };
        plan.with(2_900, All, ExpectReady(false), None).with(19_000, All, ExpectReady(true), None)
    });
}

/// Only its witnesses know what was saved last. Two of them lie about it, and the others restart.
#[test]
fn the_first_takeover_keeps_what_the_old_rules_have_saved() {
    let outcomes = on_each_version(|seed, version| {
        Plan { bursts_per_s: 100, ..upgraded(seed, version, 18) }
            .with(800, Witnesses(2), Lie(Lie::Lie), Some(15_000))
            .with(940, Savers, Isolate, Some(60))
            .with(1_000, All, PowerLoss, Some(500))
    });
    assert!(count(&outcomes, "adopted tail") > 0);
}

/// Every witness comes back on a copied folder, and most of them hold a tail that has no certificate.
#[test]
fn a_sign_off_after_the_adoption_keeps_a_tail_of_which_no_witness_has_a_record() {
    assert_keeps_tails(&on_each_version(|seed, version| {
        Plan { heal_ms: 26_000, ..upgraded(seed, version, 19) }
            .with(900, Witnesses(if version < 3 { 3 } else { 4 }), Deafen, Some(100))
            .with(1_000, Witnesses(10), Copy, Some(500))
            .with(15_000, All, SignOffHighest, None)
    }));
}

/// The ledger then signs off by the old rules, which wait for witnesses to report the tail as their own.
#[test]
fn a_sign_off_from_before_the_adoption_keeps_that_tail_too() {
    assert_keeps_tails(&on_each_version(|seed, version| {
        Plan { heal_ms: 26_000, ..upgraded(seed, version, 19) }
            .with(900, Witnesses(if version < 3 { 3 } else { 4 }), Deafen, Some(100))
            .with(1_000, Witnesses(10), Copy, Some(500))
            .with(2_000, All, SignOffSlot(3), None)
    }));
}
