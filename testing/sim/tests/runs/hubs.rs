//! Hubs that die, freeze or lie, in a set that is large enough to have them.

use tidewater_sim::{Action::*, Lie as L, Plan, Target::*};

use crate::{count, each_seed, longest_gap, short};

#[test]
fn hubs_that_fail_or_lie_depose_no_leader_and_hardly_pause_saving() {
    for action in [PowerLoss, Pause, Mute, Deafen, Lie(L::Wild)] {
        // Slot 1 runs until 4 s.
        let plan = |seed| Plan { zones: 2, bursts_per_s: 100, heal_ms: 3_800, ..short(seed, 24) };
        let outcomes = each_seed(3, |seed| plan(seed).with(2_800, Hubs(2), action, Some(900)));
        assert!(count(&outcomes, "pool") > 300 && count(&outcomes, "takeover") == 0, "{action:?}: {outcomes:?}");
        assert!(longest_gap(&outcomes) < 100, "{action:?}: {} ms", longest_gap(&outcomes));
    }
}

#[test]
fn hubs_that_confirm_batches_and_hold_them_back_are_soon_left() {
    for (lie, path) in [(L::TricklePools, "trickle"), (L::ShufflePools, "shuffle")] {
        let plan = |seed| Plan { zones: 2, bursts_per_s: 1_500, heal_ms: 3_900, ..short(seed, 24) };
        let outcomes = each_seed(3, |seed| plan(seed).with(2_400, Hubs(2), Lie(lie), Some(1_400)));
        assert!(count(&outcomes, path) >= 3 && count(&outcomes, "takeover") == 0, "{lie:?}: {outcomes:?}");
        let slowest_ms = Vec::from_iter(outcomes.iter().map(|outcome| outcome.slowest_answer_ms));
        assert!(slowest_ms.iter().all(|ms| *ms < 350), "{lie:?}: {slowest_ms:?}");
    }
}

/// Whoever sees a later transaction before the leader has the earlier one can send it ahead. Only those on duty may.
#[test]
fn no_liar_off_duty_reorders_a_connection_and_no_hub_a_successor() {
    let plan = |liars, successors_percent, seed| {
        let calm = Plan { zones: 2, bursts_per_s: 300, successors_percent, heal_ms: 3_800, ..short(seed, 24) };
        calm.with(2_800, liars, Lie(L::Overtake), Some(900))
    };
    let outcomes = each_seed(3, |seed| plan(Bystanders(24), 0, seed));
    assert!(count(&outcomes, "pool") > 300 && count(&outcomes, "copy passed off as its own") == 0, "{outcomes:?}");
    let outcomes = each_seed(3, |seed| plan(Hubs(1), 100, seed));
    assert!(count(&outcomes, "copy passed off as its own") >= 3 && count(&outcomes, "successors settled") >= 100);
}
