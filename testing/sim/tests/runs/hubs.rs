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
