//! Gateways that come back on copies of their folders, or on snapshots of their disks.

use tidewater_rules::LATEST_RULES;
use tidewater_sim::{Action::*, Campaign, Mix, Outcome, Plan, Target::*, run};

use crate::{count, each_seed, short};

fn records_lost(outcomes: &[Outcome]) -> u64 {
    count(outcomes, "stale disk") + count(outcomes, "empty disk")
}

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
        assert_eq!(records_lost(&outcomes), 4 * 4, "{old_disk:?}");
    }
}

#[test]
fn a_whole_set_on_backups_waits_for_its_operators() {
    let plan = Plan { heal_ms: 20_000, ..Plan::calm(0, 8) }.with(1_000, All, BackUp, Some(200));
    let outcome = run(&plan.with(9_000, All, RestoreBackup, Some(300)).with(18_000, All, SignOffHighest, None), false);
    assert!(outcome.longest_gap_ms >= 9_000 && records_lost(std::slice::from_ref(&outcome)) == 8, "{outcome:?}");
    assert_eq!(outcome.violations, Vec::<String>::new());
    assert!(outcome.counts.contains_key("settled log from the ledger"));
}

#[test]
fn a_whole_set_can_be_moved_at_any_moment_and_needs_no_sign_off() {
    each_seed(16, |seed| short(seed, [8, 14][seed as usize % 2]).with(3_300 + 50 * seed, All, Move, Some(1_000)));
}

#[test]
fn a_whole_set_can_be_moved_twice_on_a_chain_of_any_version_and_waits_only_for_the_ledger() {
    let outcomes = each_seed(LATEST_RULES.into(), |seed| {
        let plan = Plan { version: seed as u32 + 1, heal_ms: 11_000, ..Plan::calm(seed, 8) };
        plan.with(2_000, All, LedgerDown, Some(4_000)).with(3_000, All, Move, Some(500)).with(
            9_000,
            All,
            Move,
            Some(500),
        )
    });
    assert_eq!((records_lost(&outcomes), count(&outcomes, "incarnation")), (0, 2 * 8 * u64::from(LATEST_RULES)));
    assert!(outcomes.iter().all(|outcome| outcome.longest_gap_ms >= 3_000));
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

#[test]
fn gateways_that_are_moved_while_the_chain_goes_on_keep_their_votes_for_the_next_crash() {
    let outcomes = each_seed(4, |seed| {
        let plan = short(seed, 8).with(3_000, Hosts(&[0, 1]), Move, Some(8_000));
        plan.with(10_000, Hosts(&[2]), PowerLoss, None)
    });
    assert_eq!(records_lost(&outcomes), 0);
}

#[test]
fn a_backup_is_not_taken_for_a_move_while_the_chain_goes_on() {
    let outcomes = each_seed(4, |seed| {
        let plan = short(seed, 8).with(3_000, Hosts(&[0]), BackUp, Some(200));
        plan.with(7_000, Hosts(&[0]), RestoreBackup, Some(3_000))
    });
    assert_eq!(records_lost(&outcomes), 4);
}

/// The later run is cut off before it has wished for anything.
#[test]
fn a_backup_has_no_record_after_a_start_that_was_cut_off() {
    let outcomes = each_seed(8, |seed| {
        let plan = Plan { heal_ms: 12_000, ..Plan::calm(seed, 8) }.with(3_000, Hosts(&[0]), BackUp, Some(200));
        let plan = plan.with(3_205 + 20 * seed, Hosts(&[0]), Isolate, Some(4_000));
        plan.with(7_000, Hosts(&[0]), RestoreBackup, Some(3_000))
    });
    assert_eq!(records_lost(&outcomes), 8);
}

/// Every gateway has run since, so none may come back with a record. Only the ledger shows that of a folder that was marked.
#[test]
fn a_whole_set_on_backups_or_on_marked_folders_that_were_left_behind_gives_no_index_out_twice() {
    for first in [BackUp, Move] {
        let plan = Plan { bursts_per_s: 50, ..short(0, 8) }.with(1_000, All, first, Some(100));
        let plan = plan.with(2_000, All, LedgerDown, Some(1_700)).with(3_600, All, RestoreBackup, Some(300));
        let outcome = run(&plan, false);
        assert!(outcome.counts.get("takeover").is_none_or(|takeovers| *takeovers <= 1), "{outcome:?}");
        assert!(outcome.violations.iter().any(|found| found.contains("has not resumed")), "{first:?}: {outcome:?}");
        assert!(!outcome.violations.iter().any(|found| found.contains("contradicted")), "{first:?}: {outcome:?}");
    }
}

/// Fragments are saved that only their holders hear of, and nobody has their certificates.
#[test]
fn a_sign_off_keeps_every_promise_after_a_move_of_all_that_was_not_announced() {
    let outcomes = each_seed(6, |seed| {
        let plan =
            Plan { lookahead_slots: 16, epoch_slots: 4, bursts_per_s: 100, ..short(seed, [8, 14][seed as usize % 2]) };
        let plan = Plan { version: [LATEST_RULES, LATEST_RULES, 4][seed as usize % 3], ..plan };
        let plan = plan.with(2_900, Savers, Isolate, Some(110)).with(3_000, All, Copy, Some(300));
        plan.with(8_000, All, SignOffHighest, None)
    });
    assert_eq!(count(&outcomes, "saved fragment signed off"), 0);
}

/// Three of eight start on empty folders for some seconds, and then on their own again. The other five stay up.
#[test]
fn a_start_on_an_empty_folder_while_the_chain_waits_costs_no_votes() {
    let outcomes = each_seed(4, |seed| {
        let plan = Plan { heal_ms: 12_000, ..Plan::calm(seed, 8) }.with(
            2_500 + 300 * seed,
            Hosts(&[0, 1, 2]),
            Unmount,
            Some(200),
        );
        plan.with(11_000, Hosts(&[0, 1, 2]), Remount, Some(200))
    });
    assert_eq!((records_lost(&outcomes), count(&outcomes, "incarnation")), (0, 0));
}

/// The chain goes on with its votes, and later all restart, so that only the ledger knows of that run.
#[test]
fn a_folder_that_was_left_behind_has_no_record_once_the_gateway_has_voted_on_another() {
    let outcomes = each_seed(4, |seed| {
        let plan = short(seed, 14).with(2_500, Hosts(&[0]), Unmount, Some(200));
        plan.with(4_500, Hosts(&[0]), Remount, Some(200)).with(4_500, All, PowerLoss, Some(200))
    });
    assert_eq!((records_lost(&outcomes), count(&outcomes, "incarnation")), (2 * 4, 2 * 4));
}

/// The ledger is down at its return, or has been all along. It has been away for a while, so no late certificate has its vote.
#[test]
fn peers_refute_a_folder_that_was_left_behind_though_all_have_restarted_and_the_ledger_is_down() {
    let outcomes = each_seed(2, |seed| {
        let down_ms = [2_000, 7_900][seed as usize];
        Plan { heal_ms: 13_000, ..Plan::calm(seed, 14) }
            .with(down_ms, All, LedgerDown, Some(12_000 - down_ms))
            .with(2_500, Hosts(&[0]), Unmount, Some(200))
            .with(4_500, Hosts(&[0]), Remount, Some(3_700))
            .with(8_000, All, PowerLoss, Some(200))
    });
    assert_eq!((count(&outcomes, "empty disk"), count(&outcomes, "stale disk")), (2, 2));
    assert_eq!(count(&outcomes, "left-behind folder believed"), 0);
}

/// The old folder is put away just after a wish, and is back before the next. So it lacks no wish that a peer can have seen, and
/// the ledger is down all along. Two peers may lie about what they know.
#[test]
fn a_folder_that_was_left_behind_is_refuted_however_short_the_later_run_was() {
    let outcomes = each_seed(4, |seed| {
        Plan { version: [1, LATEST_RULES][seed as usize / 2], heal_ms: 6_000, ..Plan::calm(seed, 14) }
            .with(500, All, LedgerDown, Some(5_000))
            .with(1_700, Hosts(&[0]), Unmount, Some(100))
            .with(2_900, Hosts([&[][..], &[1, 2]][seed as usize % 2]), Lie(tidewater_sim::Lie::Lie), Some(2_000))
            .with(3_000, Hosts(&[0]), Remount, Some(200))
            .with(3_000, All, PowerLoss, Some(200))
    });
    assert_eq!(count(&outcomes, "left-behind folder believed"), 0);
    assert_eq!((count(&outcomes, "empty disk"), count(&outcomes, "stale disk")), (4, 4));
}

/// No node can tell such snapshots from disks on which nothing more was saved. The other holders are down for the takeover.
#[test]
fn fresh_snapshots_of_two_holders_disks_lose_no_promise_and_those_of_three_can() {
    let plan = |seed, snapshots| {
        let plan = Plan { bursts_per_s: 100, ..short(seed, 20) }.with(2_800, Savers, Isolate, Some(210));
        let plan = plan.with(3_000, Holders(snapshots), Restore(190), Some(50));
        plan.with(3_000, Holders(7 - snapshots), PowerLoss, Some(4_000)).with(3_000, Leader, PowerLoss, None)
    };
    each_seed(6, |seed| plan(seed, 2));
    for snapshots in [3, 7] {
        let loses = |seed| {
            run(&plan(seed, snapshots), false).violations.iter().any(|found| found.starts_with("saved fragment"))
        };
        assert!((0..6).any(loses), "{snapshots}");
    }
}

/// The run that the one above cannot be told from: the three only lose power, and the other four never return.
#[test]
fn a_takeover_goes_on_with_three_restarted_holders_and_four_dead_ones() {
    let outcomes = each_seed(2, |seed| {
        let plan = Plan { version: [3, LATEST_RULES][seed as usize], heal_ms: 4_000, ..Plan::calm(seed, 20) };
        let plan = plan.with(3_000, Holders(3), PowerLoss, Some(50));
        plan.with(3_000, Holders(4), PowerLoss, None).with(3_000, Leader, PowerLoss, None)
    });
    assert_eq!(count(&outcomes, "takeover on restarted seals"), 2);
}

/// Lower seeds have no moves.
#[test]
fn a_short_campaign_with_moves_and_copies_keeps_every_promise() {
    for mix in [Mix::Crashes, Mix::Losses] {
        let campaign = Campaign::run(734_000_000..734_000_024, |seed| Plan::of(seed, mix));
        assert!(campaign.failures.is_empty() && campaign.to_string().contains("incarnation"), "{mix:?}: {campaign}");
    }
}

/// Two of eight are cut off as the others restart. Two of those find their disks out of date, which leaves four records.
#[test]
fn the_chain_waits_for_a_quorum_of_records_though_refuted_disks_have_yet_to_rejoin() {
    let outcomes = each_seed(2, |seed| {
        Plan { heal_ms: 24_000, bursts_per_s: 2, ..Plan::calm(seed, 8) }
            .with(300, Hosts(&[0, 1]), Isolate, Some(23_000))
            .with(9_000, Hosts(&[2, 3]), Restore(5_000), Some(300))
            .with(9_000, Hosts(&[4, 5, 6, 7]), PowerLoss, Some(300))
    });
    assert!(records_lost(&outcomes) == 4 && outcomes.iter().all(|run| run.longest_gap_ms > 14_000), "{outcomes:?}");
}
