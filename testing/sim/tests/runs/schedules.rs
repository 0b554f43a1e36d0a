//! Nodes whose place in the schedule changes, or who cannot get the schedule from the ledger.

use tidewater_sim::{Action::*, Plan, Target::*};

use crate::{count, each_seed};

/// In the end seven of nine are up, which is a quorum only with the one that came back. Users repeat transactions throughout.
#[test]
fn a_gateway_that_registers_again_votes_under_its_new_id() {
    for restart in [None, Some(PowerLoss), Some(Wipe)] {
        let outcomes = each_seed(2, |seed| {
            let plan =
                Plan { epoch_slots: 2, lookahead_slots: 4, claim_blocks: 1, heal_ms: 62_000, ..Plan::calm(seed, 9) }
                    .with(1_000, Hosts(&[8]), Leave, None)
                    .with(36_000, Hosts(&[8]), RegisterAgain, None)
                    .with(56_000, Hosts(&[0, 1]), PowerLoss, None);
            restart.into_iter().fold(plan, |plan, action| plan.with(34_000, Hosts(&[8]), action, Some(500)))
        });
        assert_eq!(count(&outcomes, "new id"), 2);
    }
}
