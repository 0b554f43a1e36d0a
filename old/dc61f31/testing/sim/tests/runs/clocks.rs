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
    each_seed(3, |run| Plan::pinned(seeds[run as usize], Mix::Crashes));
}

/// All gateways start on clocks that are `seconds` ahead, for so short a time that they may be corrected at any step of the
/// takeover.
fn start_ahead(seed: u64, gateways: usize, seconds: i32, wrong_ms: u64) -> Plan {
    let plan = Plan { heal_ms: 10_000, ..Plan::calm(seed, gateways) };
    plan.with(2_500, All, PowerLoss, Some(2_550)).with(5_000, All, ClockJump(seconds), Some(wrong_ms))
}

#[test]
fn restarts_do_not_stop_a_chain_whose_whole_set_started_on_clocks_that_were_ahead() {
    for seconds in [44, 120] {
        each_seed(12, |seed| {
            let wrong_ms = 70 + 10 * seed;
            start_ahead(seed, 9, seconds, wrong_ms).with(5_000 + wrong_ms, All, PowerLoss, Some(1_000))
        });
    }
}

/// After 30 s the chain follows the corrected clocks. Those that then restart leave enough witnesses to save, but no quorum.
#[test]
fn a_chain_that_is_far_ahead_goes_on_settling_after_restarts() {
    each_seed(2, |seed| {
        let plan = Plan { heal_ms: 42_000, ..start_ahead(seed, 16, 120, 2_000) };
        plan.with(40_000, Bystanders(5), PowerLoss, Some(500)).with(40_000, Witnesses(2), PowerLoss, Some(500))
    });
}

/// The schedule ends with slot 181, and the ledger adds to it after a minute.
#[test]
fn wrong_clocks_do_not_take_the_chain_to_the_end_of_its_schedule() {
    each_seed(4, |seed| start_ahead(seed, 9, 357, 1_000).with(7_500, Leader, PowerLoss, Some(500)));
}

/// The ledger keeps the true time. The clocks jump while the gateways run, or while they are down.
#[test]
fn saving_goes_on_while_all_clocks_are_at_or_beyond_the_schedules_end() {
    for seconds in [290, 330, 420, 86_400] {
        let outcomes = each_seed(2, |seed| {
            let running = Plan::calm(seed, 9).with(5_000, All, ClockJump(seconds), Some(70_000));
            let plan = if seed % 2 == 0 { running } else { start_ahead(seed, 9, seconds, 70_000) };
            let plan = Plan { heal_ms: 76_000, bursts_per_s: 1, ..plan }.with(45_000, Leader, PowerLoss, Some(500));
            plan.with(40_000, All, ExpectReady(true), None).with(70_000, All, ExpectReady(true), None)
        });
        assert!(outcomes.iter().all(|outcome| outcome.longest_gap_ms < 10_000), "{seconds}: {outcomes:?}");
    }
}

/// They are near the schedule's end in one part of each epoch only.
#[test]
fn leaders_keep_taking_turns_while_all_clocks_are_four_minutes_ahead() {
    let plan = |seed| Plan { heal_ms: 106_000, bursts_per_s: 1, ..Plan::calm(seed, 9) };
    let outcomes = each_seed(2, |seed| plan(seed).with(5_000, All, ClockJump(250), Some(100_000)));
    let calm = each_seed(2, plan);
    for (ahead, calm) in outcomes.iter().zip(&calm) {
        assert!(ahead.most_fragments < 3 * calm.most_fragments, "{ahead:?}");
    }
}

/// The chain has followed the first step when the second comes.
#[test]
fn leaders_keep_taking_turns_after_a_second_step_of_all_clocks() {
    let plan = |seed| Plan { heal_ms: 112_000, bursts_per_s: 1, ..Plan::calm(seed, 9) };
    let first_step = |seed| plan(seed).with(3_000, All, ClockJump(100), Some(107_000));
    let outcomes = each_seed(1, |seed| first_step(seed).with(38_000, All, ClockJump(110), Some(72_000)));
    assert!(count(&outcomes, "slots opened") > 50, "{outcomes:?}");
}

#[test]
fn leaders_that_are_deposed_one_after_another_do_not_run_away_from_the_clock() {
    let plan = |seed| Plan { bursts_per_s: 100, heal_ms: 16_000, ..Plan::calm(seed, 8) };
    let outcomes = each_seed(2, |seed| plan(seed).with(2_000, All, Lie(tidewater_sim::Lie::Censor), Some(14_000)));
    assert!(count(&outcomes, "takeover") > 2 * 16, "{outcomes:?}");
}

/// It is not ready until then, which would hold up a rolling restart for as long as the clocks were wrong by.
#[test]
fn a_gateway_that_restarts_while_the_chain_is_far_ahead_gets_a_slot_to_vote_in() {
    let plan = |seed| Plan { heal_ms: 48_000, ..start_ahead(seed, 16, 120, 2_000) };
    let undisturbed = each_seed(2, plan);
    let restarted = each_seed(2, |seed| plan(seed).with(40_000, Bystanders(1), PowerLoss, Some(500)));
    for (without, with) in undisturbed.iter().zip(&restarted) {
        // It sits out slot 79, which is armed or has just begun when the clocks are followed. Takeovers lead from there to 80.
        let more = |path| with.counts[path] - without.counts[path];
        // Long before, the leap has landed in slot 62 or passed it over, as the gateways' starts fell.
        let opens_from = |first| with.opened == Vec::from_iter([1].into_iter().chain(first..=80));
        assert!(opens_from(62) || opens_from(63), "{:?}", with.opened);
        assert!((1..=2).contains(&more("takeover")) && more("slots opened") > 0);
    }
}

/// What the others said as the pause began is the first that the paused read.
#[test]
fn saving_resumes_at_once_after_a_long_pause_of_a_blocking_minority() {
    each_seed(3, |seed| {
        let plan = Plan { heal_ms: 41_000, ..Plan::calm(seed, 8) }.with(3_000, Gateways(3), Pause, Some(35_000));
        plan.with(40_900, All, ExpectReady(true), None)
    });
}

/// All clocks are an hour short of the genesis time, and the leader restarts again and again.
#[test]
fn restarts_before_the_genesis_time_do_not_stop_saving() {
    let outcomes = each_seed(2, |seed| {
        let plan = Plan { heal_ms: 84_000, bursts_per_s: 1, ..Plan::calm(seed, 8) }.with(
            0,
            All,
            ClockJump(-3_600),
            Some(83_000),
        );
        let plan = (1..=24).fold(plan, |plan, n| plan.with(3_000 * n, Leader, PowerLoss, Some(100)));
        plan.with(82_000, All, ExpectReady(true), None)
    });
    assert!(count(&outcomes, "takeover") >= 2 * 24);
}

/// One gateway's clock is an hour ahead just as it, or its peers, start on empty disks.
#[test]
fn a_clock_that_was_wrong_for_a_moment_does_not_raise_the_slot_to_sign_off() {
    each_seed(2, |run| Plan::pinned([700_388, 700_560][run as usize], Mix::Losses));
}

/// All start on clocks that are 120 s fast, and then no takeover succeeds for 40 s.
#[test]
fn a_chain_that_started_on_fast_clocks_stays_within_its_head_start() {
    each_seed(1, |_| Plan::pinned(300_003_159, Mix::Crashes));
}

/// Expected to fail. Deposed leaders take the chain to its limit, and then all restart and take that lead for the clocks' doing.
#[test]
#[should_panic = "ahead of the clock"]
fn a_restart_of_all_adds_nothing_to_the_head_start_of_a_chain_that_started_on_fast_clocks() {
    each_seed(1, |seed| {
        let plan = Plan { bursts_per_s: 100, heal_ms: 56_000, ..start_ahead(seed, 8, 60, 2_000) };
        let censor = |plan: Plan, at_ms| plan.with(at_ms, All, Lie(tidewater_sim::Lie::Censor), Some(7_000));
        censor(censor(plan, 38_000).with(45_500, All, PowerLoss, Some(500)), 48_000)
    });
}

/// All have wished for slot 142 on fast clocks. Three restart and sit out every slot up to it, one of them with no record.
#[test]
fn an_emptied_gateway_counts_among_those_that_show_a_lead() {
    each_seed(1, |_| Plan { version: 5, ..Plan::of(2_270_109_285, Mix::Liars) });
}

/// The two that stay up wish for the next slot. Only six can answer, so each of the others must take that for its horizon.
#[test]
fn gateways_rejoin_a_chain_that_is_ahead_though_only_two_have_wished_for_its_next_slot() {
    for seconds in [40, 120] {
        each_seed(4, |seed| {
            let plan = start_ahead(seed, 8, seconds, 1_000).with(6_500, All, PowerLoss, Some(100));
            let plan = plan.with(9_000, Leader, PowerLoss, Some(900)).with(9_000, Holders(3), PowerLoss, Some(900));
            plan.with(9_000, Holders(2), Wipe, Some(900))
        });
    }
}
