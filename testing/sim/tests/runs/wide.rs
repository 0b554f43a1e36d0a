//! Chains on which fewer than two thirds of the gateways are up, and liars that would make two quorums of them.

use rayon::prelude::*;
use tidewater_rules::{LATEST_RULES, WIDE_RULES, quorum};
use tidewater_sim::{Action::*, Lie as L, Plan, Target::*, run};

use crate::{can_run, count, duty, each_seed, longest_gap, seeds_with};

/// A quorum is 18, and a wide one 22.
fn chain(seed: u64) -> Plan {
    Plan { heal_ms: 12_000, ..Plan::calm(seed, 32) }
}

/// A bare quorum runs a slot. Four of those that have no duty in it then deny it to the rest, while the others are away.
fn hidden_slot(seed: u64) -> Plan {
    chain(seed)
        .with(4_800, Dispensable, PowerLoss, Some(1_600))
        .with(6_300, UntouchedBystanders(4), Deny, Some(100))
        .with(6_300, Untouched, Isolate, Some(5_500))
}

#[test]
fn four_liars_without_a_duty_hide_no_slot() {
    assert!(count(&each_seed(12, hidden_slot), "slot listed") >= 12);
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
    // The leader that fails must be one whose turn comes.
    let seeds = seeds_with(chain, |schedule| (1..=3).all(|slot| can_run(duty(schedule, slot), DOWN)));
    let seeds = Vec::from_iter(seeds.take(3));
    for action in [PowerLoss, Lie(L::Withhold), Lie(L::Fork)] {
        let outcomes = each_seed(3, |n| {
            chain(seeds[n as usize]).with(0, Hosts(DOWN), PowerLoss, None).with(
                5_900,
                Successors(1),
                action,
                Some(5_000),
            )
        });
        assert!(count(&outcomes, "slot listed") >= 6 && longest_gap(&outcomes) < 3_000, "{outcomes:?}");
    }
}

/// A chain whose set changes within a minute.
fn changing(seed: u64, version: u32, gateways: usize) -> Plan {
    Plan { version, epoch_slots: 8, lookahead_slots: 8, heal_ms: 40_000, ..Plan::calm(seed, gateways) }
}

/// A quorum of 14 is not wide, and one of 13 is. The new set's opening needs the list to pass the old set's last slots.
#[test]
fn a_bare_quorum_goes_on_when_its_set_shrinks_to_one_that_needs_no_list() {
    const DOWN: &[usize] = &[0, 1, 2, 3, 4];
    each_seed(4, |seed| {
        changing(seed, [WIDE_RULES, LATEST_RULES][seed as usize % 2], 14).with(0, Hosts(DOWN), PowerLoss, None).with(
            500,
            Hosts(&[0]),
            Leave,
            None,
        )
    });
}

/// Sets of 13 and 15 need no list, and those of 14 and 16 do. Once the change is published, both sets lose all that they can spare.
#[test]
fn a_bare_quorum_passes_each_change_of_size_with_and_without_new_rules() {
    const HOSTS: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
    const SIZES: [(usize, usize); 6] = [(13, 14), (14, 13), (14, 15), (15, 14), (15, 16), (16, 15)];
    let spare = |size| size - quorum(size);
    let plan = |seed: u64| {
        let (from, to) = SIZES[seed as usize / 2];
        let smaller = from.min(to);
        let mover = Hosts(&HOSTS[smaller..=smaller]);
        let mut plan = Plan { spares: usize::from(to > from), ..changing(seed, WIDE_RULES, from) }
            .with(500, mover, if to > from { Join } else { Leave }, None)
            // The first are benched by the time the rest die, since a takeover waits for five witnesses that die at once.
            .with(20_500, Hosts(&HOSTS[..3]), PowerLoss, None)
            .with(29_000, Hosts(&HOSTS[3..spare(smaller)]), PowerLoss, None);
        if spare(smaller + 1) > spare(smaller) {
            plan = plan.with(20_500, mover, PowerLoss, None);
        }
        if seed % 2 == 1 { plan.with(500, All, Adopt, None) } else { plan }
    };
    let outcomes: Vec<_> = (0..12).into_par_iter().map(|seed| run(&plan(seed), false)).collect();
    for (seed, outcome) in outcomes.iter().enumerate() {
        // In some draws no slot for a long stretch has a leader and seven witnesses that are up, and the chain waits for one.
        let smaller = SIZES[seed / 2].0.min(SIZES[seed / 2].1);
        let mover = (spare(smaller + 1) > spare(smaller)).then_some(smaller);
        let down = Vec::from_iter((0..spare(smaller)).chain(mover));
        let (schedule, opened) = (outcome.schedule.as_ref().unwrap(), &outcome.opened);
        let skipped =
            opened.windows(2).map(|pair| pair[0] + 1..pair[1]).max_by_key(|slots| slots.clone().count()).unwrap();
        let stretch_ms = tidewater_rules::SLOT_MS * (skipped.end - skipped.start);
        let none_can_run = !skipped.clone().any(|slot| can_run(duty(schedule, slot), &down));
        let is_that_wait = |violation: &String| {
            none_can_run && violation.contains("saving stopped for") && outcome.longest_gap_ms < stretch_ms.min(21_000)
        };
        assert!(outcome.violations.iter().all(is_that_wait), "seed {seed}: {:?}", outcome.violations);
    }
    let stalls = Vec::from_iter(outcomes.iter().map(|outcome| outcome.violations.len()).filter(|count| *count > 0));
    assert!(stalls.len() <= 2 && stalls.iter().all(|count| *count == 1), "{stalls:?}");
    assert!(count(&outcomes, "slot listed") >= 6, "{outcomes:?}");
    assert_eq!(["set change", "change of rules"].map(|path| count(&outcomes, path)), [12, 6]);
}
