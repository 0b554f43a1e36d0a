//! Gateways that come back on copies of their folders, or on snapshots of their disks.

use tidewater_sim::{Action::*, Plan, Target::*, run};

use crate::{count, each_seed, short};

/// Fragments are saved that only their holders hear of. Then all nodes restart, so that none remembers another's wish.
#[test]
fn witnesses_on_backups_or_old_snapshots_deny_no_receipt_after_a_restart_of_all_nodes() {
    for old_disk in [RestoreBackup, Restore(5_000)] {
        let outcomes = each_seed(4, |seed| {
            let plan = Plan { bursts_per_s: 100, heal_ms: 15_000, ..Plan::calm(seed, 20) };
            let plan = plan.with(1_000, All, BackUp, Some(200)).with(6_900, Savers, Isolate, Some(110));
            let plan =
                plan.with(7_000, Holders(4), old_disk, Some(300)).with(7_000, Holders(3), PowerLoss, Some(5_000));
            plan.with(7_000, Leader, PowerLoss, None).with(7_000, All, PowerLoss, Some(300))
        });
        assert_eq!(count(&outcomes, "stale disk"), 4 * 4, "{old_disk:?}");
    }
}

/// Only the ledger knows that the log has gone further.
#[test]
fn a_whole_set_on_backups_waits_for_its_operators() {
    let plan = Plan { heal_ms: 20_000, ..Plan::calm(0, 8) }.with(1_000, All, BackUp, Some(200));
    let outcome = run(&plan.with(9_000, All, RestoreBackup, Some(300)).with(18_000, All, SignOffHighest, None), false);
    assert!(outcome.longest_gap_ms >= 9_000 && outcome.counts["stale disk"] == 8, "{outcome:?}");
    assert_eq!(outcome.violations, Vec::<String>::new());
    assert!(outcome.counts.contains_key("settled log from the ledger"));
}

#[test]
fn a_whole_set_can_be_moved_at_any_moment_and_needs_no_sign_off() {
    each_seed(16, |seed| short(seed, [8, 14][seed as usize % 2]).with(3_300 + 50 * seed, All, Move, Some(1_000)));
}

#[test]
fn a_whole_set_can_be_moved_though_one_was_stopped_some_slots_earlier() {
    each_seed(4, |seed| {
        let plan = Plan { heal_ms: 12_000, ..Plan::calm(seed, 8) }.with(3_000, Hosts(&[0]), Move, Some(7_000));
        plan.with(9_000, Hosts(&[1, 2, 3, 4, 5, 6, 7]), Move, Some(1_000))
    });
}

#[test]
fn a_witness_that_the_chain_waits_for_can_be_moved() {
    each_seed(4, |seed| {
        let plan = short(seed, 20).with(3_000, LeaderAndWitnesses(4), PowerLoss, None);
        plan.with(2_990, Holders(7), Move, Some(4_000))
    });
}

/// The five that have stayed up have heard no other start.
#[test]
fn gateways_that_are_moved_while_the_chain_goes_on_keep_their_votes_for_the_next_crash() {
    let outcomes = each_seed(4, |seed| {
        let plan = short(seed, 8).with(3_000, Hosts(&[0, 1]), Move, Some(8_000));
        plan.with(10_000, Hosts(&[2]), PowerLoss, None)
    });
    assert_eq!(count(&outcomes, "stale disk"), 0);
}

/// The peers that have stayed up have heard its later wishes.
#[test]
fn a_backup_is_not_taken_for_a_move_while_the_chain_goes_on() {
    let outcomes = each_seed(4, |seed| {
        let plan = short(seed, 8).with(3_000, Hosts(&[0]), BackUp, Some(200));
        plan.with(7_000, Hosts(&[0]), RestoreBackup, Some(3_000))
    });
    assert_eq!(count(&outcomes, "stale disk"), 4);
}

/// The later run is cut off before it has wished for anything, so only its question shows it.
#[test]
fn a_backup_is_not_borne_out_by_peers_that_have_answered_a_later_start() {
    let outcomes = each_seed(8, |seed| {
        let plan = Plan { heal_ms: 12_000, ..Plan::calm(seed, 8) }.with(3_000, Hosts(&[0]), BackUp, Some(200));
        let plan = plan.with(3_205 + 20 * seed, Hosts(&[0]), Isolate, Some(4_000));
        plan.with(7_000, Hosts(&[0]), RestoreBackup, Some(3_000))
    });
    assert_eq!(count(&outcomes, "stale disk"), 8);
}

/// No node can tell these from disks on which nothing more was saved.
#[test]
#[should_panic(expected = "saved fragment")]
fn fresh_snapshots_of_all_holders_disks_lose_no_promise() {
    let plan = Plan { bursts_per_s: 100, ..short(0, 20) }.with(2_800, Savers, Isolate, Some(210));
    let plan = plan.with(3_000, Holders(7), Restore(190), Some(50)).with(3_000, Leader, PowerLoss, None);
    assert_eq!(run(&plan, false).violations, Vec::<String>::new());
}
