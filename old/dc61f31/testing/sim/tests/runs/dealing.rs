//! Leaders whose lines cannot afford a copy for each witness.

use tidewater_sim::{Action::*, Lie as L, Plan, Target::*};

use crate::{count, each_seed, short};

fn thin(seed: u64, thin_lines: f64) -> Plan {
    Plan { thin_lines, payload_bytes: 3_000, bursts_per_s: 60, heal_ms: 7_000, ..short(seed, 12) }
}

#[test]
fn witnesses_that_pass_on_false_shards_or_restart_depose_no_leader() {
    for action in [Lie(L::Junk), Lie(L::Wild), PowerLoss] {
        // Slot 1 runs until 4 s.
        let plan = |seed| Plan { heal_ms: 3_000, ..thin(seed, 1.0) }.with(2_200, Witnesses(2), action, Some(700));
        let outcomes = each_seed(3, plan);
        assert!(count(&outcomes, "dealt message") > 1_000 && count(&outcomes, "takeover") == 0, "{outcomes:?}");
    }
}

#[test]
fn a_leader_that_deals_false_shards_breaks_no_promise() {
    let outcomes = each_seed(6, |seed| thin(seed, 0.6).with(1_000, Leader, Lie(L::Wild), Some(3_000)));
    assert!(count(&outcomes, "dealt message") > 0 && count(&outcomes, "wild") > 0, "{outcomes:?}");
}
