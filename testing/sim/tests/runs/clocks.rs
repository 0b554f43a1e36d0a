//! Wrong clocks cost little, and only while they are wrong. A run demands that saving resumes within 10 s of the last fault.

use tidewater_sim::{Action::*, Mix, Plan, Target::*};

use crate::{count, each_seed, short};

#[test]
fn a_few_clocks_an_hour_ahead_end_no_slot() {
    let plan = |seed| short(seed, 12).with(2_500, LeaderAndWitnesses(2), ClockJump(3_600), Some(5_000));
    assert_eq!(count(&each_seed(3, plan), "takeover"), 0);
}

/// Most or all clocks are off for three seconds. With `crashes`, the leader and its successor are later down for five.
fn blips(seconds: i32, crashes: bool) {
    each_seed(6, |seed| {
        let wrong = if seed % 3 == 0 { All } else { Gateways(6) };
        let plan = Plan::calm(seed, 10).with(3_000 + 300 * seed, wrong, ClockJump(seconds), Some(3_000));
        let down = [Leader, Successors(1)].into_iter().filter(|_| crashes);
        down.fold(plan, |plan, target| plan.with(15_000, target, PowerLoss, Some(5_000)))
    });
}

#[test]
fn saving_and_settlement_go_on_after_most_clocks_were_wrong() {
    [20, 120, 3_600, -20, -3_600].into_iter().for_each(|seconds| blips(seconds, false));
}

#[test]
fn two_crashes_after_most_clocks_were_wrong_stop_saving_only_while_they_last() {
    [20, 120, 3_600, -20, -3_600].into_iter().for_each(|seconds| blips(seconds, true));
}

#[test]
fn a_takeover_while_most_clocks_are_wrong_leaves_no_stall_behind() {
    for seconds in [120, 3_600, -120] {
        each_seed(4, |seed| {
            let plan = short(seed, 12).with(3_000, Gateways(8), ClockJump(seconds), Some(3_000));
            plan.with(3_000 + 700 * seed, LeaderAndWitnesses(2), PowerLoss, Some(1_000))
        });
    }
}

#[test]
fn gateways_that_start_while_all_clocks_are_wrong_do_not_take_the_others_along() {
    each_seed(12, |seed| {
        let plan = short(seed, 9).with(2_500, Gateways(4 + seed as usize % 3), PowerLoss, Some(2_550));
        plan.with(5_000, All, ClockJump(3_600), Some(1_200))
    });
}

#[test]
fn gateways_that_start_on_wrong_clocks_do_not_raise_the_horizon_of_later_restarts() {
    let seeds = [3_048_721, 3_050_090, 3_059_904];
    each_seed(3, |run| Plan::of(seeds[run as usize], Mix::Crashes));
}
