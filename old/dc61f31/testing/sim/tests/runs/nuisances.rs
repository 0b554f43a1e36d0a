//! No user and no single gateway can spoil a slot that is not its own. With no other fault, a run fails if an honest leader
//! is deposed or its users wait.

use tidewater_sim::{Action::*, Lie as L, Plan, Target::*};

use crate::{count, each_seed, short};

/// Each plan's runs must be judged for their service, and have the lie told in them.
fn bears(lie: L, path: &str, plan: impl Fn(u64) -> Plan) {
    let outcomes = each_seed(3, |seed| plan(seed).with(3_000, Gateways(1), Lie(lie), Some(6_000)));
    assert!(count(&outcomes, "runs with nuisances alone") == 3 && count(&outcomes, path) >= 9, "{outcomes:?}");
}

#[test]
fn a_transaction_that_has_just_expired_deposes_no_leader() {
    let plan = |seed| {
        let quiet = Plan { bursts_per_s: 1, ..short(seed, 8) };
        [4_025, 6_025, 8_025].into_iter().fold(quiet, |plan, at_ms| plan.with(at_ms, All, SendExpired, None))
    };
    let outcomes = each_seed(4, plan);
    assert_eq!((count(&outcomes, "runs with nuisances alone"), count(&outcomes, "takeover")), (4, 0));
}

#[test]
fn proposals_for_a_far_slot_delay_no_answer() {
    bears(L::FloodProposals, "flood of proposals", |seed| Plan { bursts_per_s: 50, ..short(seed, 12) });
}

#[test]
fn headers_for_a_far_slot_stop_no_checkpoint() {
    bears(L::FloodHeaders, "flood of headers", |seed| short(seed, 12));
}

/// A successor that is busy reads the true closing and a false one in one turn.
#[test]
fn closings_for_a_far_slot_delay_no_handoff() {
    bears(L::FloodClosings, "flood of closings", |seed| Plan { delay_us: 30_000, turn_us: 3_000, ..short(seed, 12) });
}

#[test]
fn an_oversized_piece_does_not_stop_a_leaders_batching() {
    bears(L::Oversize, "oversized piece", |seed| short(seed, 12));
}

/// Two gateways appeal. Distance makes transactions wait long enough to be suspected.
#[test]
fn false_appeals_depose_no_leader() {
    for delay_us in [2_000, 80_000] {
        let plan = |seed| Plan { delay_us, bursts_per_s: 100, ..short(seed, 12) };
        let outcomes = each_seed(3, |seed| plan(seed).with(3_000, Gateways(2), Lie(L::FalseAppeals), Some(6_000)));
        let counts = ["runs with nuisances alone", "takeover"].map(|path| count(&outcomes, path));
        assert!(counts == [3, 0] && count(&outcomes, "false appeal") >= 18, "{outcomes:?}");
    }
}

/// The running leader and the next declined within 2 ms, and the votes once split between two slots.
#[test]
fn two_declines_at_once_depose_no_leader() {
    let outcomes = each_seed(1, |_| Plan::pinned(2_003_139, tidewater_sim::Mix::Liars));
    assert_eq!((count(&outcomes, "runs with nuisances alone"), count(&outcomes, "takeover")), (1, 0));
}

/// A gateway that is about to lead works turn after turn, so each of its timers waits for one.
#[test]
fn a_busy_leader_keeps_its_slot() {
    for seed in [3_020_255, 3_062_759, 3_065_571] {
        let outcomes = each_seed(1, |_| Plan::pinned(seed, tidewater_sim::Mix::Liars));
        assert_eq!(count(&outcomes, "runs with nuisances alone"), 1);
    }
}
