//! Witnesses that were dead before their slot was armed.

use tidewater_sim::{Action::*, Lie as L, Plan, Target::*};

use crate::{count, each_seed, longest_gap};

const SHORT_HANDED: &str = "takeover without benched witnesses";

/// One zone of four is dead. The takeover from it may skip slots, but the one that runs at 10.5 s is armed seconds later.
fn zone_down(seed: u64) -> Plan {
    Plan { zones: 4, bursts_per_s: 20, heal_ms: 14_000, ..Plan::calm(seed, 40) }.with(500, Zone, PowerLoss, None)
}

#[test]
fn a_takeover_bears_four_dead_witnesses_beside_a_dead_zone() {
    let plan = |seed| {
        let plan = zone_down(seed).with(10_500, Holders(4), PowerLoss, Some(3_000));
        plan.with(10_500, Leader, PowerLoss, None).with(10_500, Successors(seed as usize % 2), PowerLoss, Some(3_000))
    };
    let outcomes = each_seed(4, plan);
    assert!(count(&outcomes, SHORT_HANDED) == 4 && longest_gap(&outcomes) < 1_000, "{outcomes:?}");
}

/// The leader and four of its witnesses die at that time, for 3 s.
fn bears_four_more_deaths(at_ms: u64, within_ms: u64, before: impl Fn(u64) -> Plan) {
    let outcomes = each_seed(3, |seed| {
        before(seed).with(at_ms, Holders(4), PowerLoss, Some(3_000)).with(at_ms, Leader, PowerLoss, Some(3_000))
    });
    let is_short_handed = outcomes.iter().all(|outcome| outcome.counts.contains_key(SHORT_HANDED));
    assert!(is_short_handed && longest_gap(&outcomes) < within_ms, "{outcomes:?}");
}

#[test]
fn the_dead_are_benched_in_a_slot_that_follows_a_failed_handoff() {
    bears_four_more_deaths(11_000, 2_000, |seed| zone_down(seed).with(9_900, Successors(1), PowerLoss, None));
}

#[test]
fn the_dead_are_benched_by_gateways_that_have_just_started_or_woken() {
    for action in [PowerLoss, Pause] {
        bears_four_more_deaths(11_000, 2_000, |seed| {
            zone_down(seed).without_fees().with(9_200, All, action, Some(700))
        });
    }
}

/// While gateways keep arriving, they choose among the next three slots only. In seed 2 all those have dead leaders.
#[test]
fn gateways_that_have_just_started_pass_over_three_dead_leaders_at_once() {
    let outcomes = each_seed(3, |seed| zone_down(seed).with(9_200, All, PowerLoss, Some(700)));
    assert!(longest_gap(&outcomes) < 1_500, "saving has paused for {} ms", longest_gap(&outcomes));
}

/// The same seed, where the four that die leave slots 9 to 12 unable to run.
#[test]
fn a_long_takeover_tries_no_slot_that_needs_those_who_have_died_during_it() {
    let outcomes = each_seed(1, |_| {
        let plan = zone_down(2).with(9_200, All, PowerLoss, Some(700));
        plan.with(11_000, Hosts(&[17, 22, 35, 37]), PowerLoss, Some(3_000)).with(11_000, Leader, PowerLoss, Some(3_000))
    });
    assert!(longest_gap(&outcomes) < 3_000, "saving has paused for {} ms", longest_gap(&outcomes));
}

/// As in the others, the takeover has 2 s. It has no quorum until the restart is over.
#[test]
fn benches_outlast_a_restart() {
    bears_four_more_deaths(10_500, 300 + 2_000, |seed| {
        zone_down(seed).with(10_500, Bystanders(20), PowerLoss, Some(300))
    });
}

/// The leader goes on saving behind a partition. The benched witnesses and the liars must not add up to a takeover.
#[test]
fn two_liars_beside_a_dead_zone_lose_nothing() {
    let outcomes =
        each_seed(4, |seed| {
            let plan = zone_down(seed).with(10_300, Holders(2), Lie(L::Lie), Some(3_000));
            plan.with(10_300, All, Lie(L::ClaimNoSignOff), Some(3_000))
                .with(10_500, Holders(5), Isolate, Some(2_000))
                .with(10_500, Leader, Isolate, Some(2_000))
        });
    assert!(count(&outcomes, "saved across a partition") > 0 && count(&outcomes, "false seal") >= 4, "{outcomes:?}");
}

/// They were only paused, and come back on the leader's side of a partition with four other witnesses. Had they signed, that side
/// would save, while the other takes over without them.
#[test]
fn benched_witnesses_that_come_back_sign_nothing_in_their_slot() {
    const ZONE: &[usize] = &[0, 4, 8, 12, 16, 20, 24, 28, 32, 36];
    let outcomes = each_seed(6, |seed| {
        Plan { zones: 4, bursts_per_s: 50, heal_ms: 8_000, ..Plan::calm(seed, 40) }
            .with(500, Hosts(ZONE), Pause, Some(5_550))
            .with(6_900, Hosts(ZONE), Isolate, Some(1_000))
            .with(6_900, Leader, Isolate, Some(1_000))
            .with(6_900, Holders(4), Isolate, Some(1_000))
    });
    assert!(count(&outcomes, SHORT_HANDED) >= 4 && count(&outcomes, "saved across a partition") == 0, "{outcomes:?}");
}
