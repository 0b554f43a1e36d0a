//! What a sign-off must keep.

use tidewater_sim::{Action::*, Lie as L, Plan, Target::*, run};

use crate::{RULE, count, each_seed};

/// Only one holder keeps its disk. That is stuck as the others sign off, so its seal is too late for the first leader.
#[test]
fn a_sign_off_keeps_what_a_witness_in_reach_holds_though_the_next_leader_lacks_its_seal() {
    let outcomes = each_seed(6, |seed| {
        let plan = Plan { bursts_per_s: 100, heal_ms: 12_000, ..Plan::calm(seed, 24) };
        let plan = plan.with(2_900, Savers, Isolate, Some(110)).with(3_000, Leader, Wipe, None);
        let plan = plan.with(3_000, Holders(RULE.receipts - 1), Wipe, None);
        plan.with(7_990, Holders(1), FullDisk, Some(2_000)).with(8_000, All, SignOffHighest, None)
    });
    assert_eq!(count(&outcomes, "saved fragment signed off"), 0);
}

/// The operators sign off the highest slot that any status names.
#[test]
fn one_fast_clock_among_empty_gateways_does_not_raise_the_slot_to_sign_off() {
    let outcomes = each_seed(3, |seed| {
        Plan { heal_ms: 30_000, bursts_per_s: 1, ..Plan::calm(seed, 8) }
            .with(5_000, Hosts(&[0, 1, 2, 3, 4, 5]), Wipe, Some(500))
            .with(5_000, Hosts(&[0]), ClockJump(200), Some(20_000))
            .with(9_000, All, SignOffHighest, None)
    });
    assert!(count(&outcomes, "takeover") >= 3);
}

/// A quorum starts on clocks that are a minute ahead, and loses its disks before the ledger has heard of that leap.
#[test]
fn a_sign_off_reuses_no_slot_of_a_leap_that_nobody_remembers() {
    let plan = Plan { heal_ms: 70_000, bursts_per_s: 1, ..Plan::calm(0, 8) }
        .with(0, All, LedgerDown, Some(6_000))
        .with(0, All, ClockJump(60), Some(5_000))
        .with(10, All, PowerLoss, Some(100))
        .with(5_000, All, Wipe, Some(500))
        .with(9_000, All, SignOffHighest, None);
    let mut violations = run(&plan, false).violations;
    // What had not settled is gone with the disks.
    violations.retain(|found| ["contradicted", "convicted", "resumed", "ahead of"].iter().any(|it| found.contains(it)));
    assert_eq!(violations, Vec::<String>::new());
}

/// The emptied witnesses are back, so takeovers are tried in vain until the sign-off. One holder is left, and it is so far from
/// the next leader that its fragments come later than a leader waits for them.
#[test]
fn a_sign_off_after_many_failed_takeovers_keeps_what_a_distant_last_holder_has() {
    let outcomes = each_seed(6, |seed| {
        let plan = Plan { zones: 24, delay_us: 70_000, bursts_per_s: 50, ..Plan::calm(seed, 24) };
        let plan = Plan { heal_ms: 12_000, ..plan }.with(2_600, Savers, Isolate, Some(410));
        let plan = plan.with(3_000, Leader, Wipe, Some(500)).with(3_000, Holders(RULE.receipts - 1), Wipe, Some(500));
        plan.with(11_500, All, SignOffHighest, None)
    });
    assert_eq!((count(&outcomes, "saved fragment signed off"), count(&outcomes, "sign-off") >= 6), (0, true));
}

/// The partition never ends, and no operator acts.
#[test]
fn witnesses_that_are_cut_off_from_their_peers_end_the_wait_through_the_ledger() {
    let outcomes = each_seed(4, |seed| {
        let plan = Plan { bursts_per_s: 50, heal_ms: 8_000, ..Plan::calm(seed, 32) };
        plan.with(2_900, Savers, Partition, None)
    });
    assert!(outcomes.iter().all(|run| run.longest_gap_ms < 6_000 && run.grace_ms == 0), "{outcomes:?}");
    assert!(count(&outcomes, "tail from the board") > 0 && count(&outcomes, "takeover") >= 4);
}

/// The only holder reaches the ledger and none of its peers. It may have no certificate for what was saved last.
#[test]
fn a_sign_off_keeps_what_a_holder_behind_a_partition_brings_to_the_ledger() {
    let outcomes = each_seed(6, |seed| {
        let plan = Plan { bursts_per_s: 100, heal_ms: 12_000, ..Plan::calm(seed, 32) };
        let plan = plan.with(2_900, Savers, Partition, None).with(3_000, Leader, Wipe, None);
        plan.with(3_000, Holders(6), Wipe, None).with(8_000, All, SignOffHighest, None)
    });
    assert_eq!((count(&outcomes, "saved fragment signed off"), count(&outcomes, "sign-off") >= 6), (0, true));
}

/// It brings its tail to the ledger, and never a seal.
#[test]
fn a_lying_holder_delays_a_sign_off_and_no_more() {
    each_seed(8, |seed| {
        let plan = Plan { bursts_per_s: 100, heal_ms: 14_000, ..Plan::calm(seed, 32) };
        let plan = plan.with(2_800, Witnesses(2), Lie(L::Lie), Some(30_000)).with(2_900, Savers, Isolate, Some(110));
        let plan = plan.with(3_000, Leader, Wipe, None).with(3_000, Holders(RULE.receipts), Wipe, None);
        plan.with(8_000, All, SignOffHighest, None)
    });
}

/// The ledger is down while the last entries become final, and then every gateway loses its disk.
#[test]
fn a_sign_off_keeps_the_final_entries_that_only_a_follower_holds() {
    let outcomes = each_seed(3, |seed| {
        let plan = Plan { followers: 1, heal_ms: 20_000, lookahead_slots: 12, epoch_slots: 4, ..Plan::calm(seed, 8) };
        let plan = plan.with(2_500, All, LedgerDown, Some(5_500)).with(7_000, Gateways(8), Wipe, Some(500));
        plan.with(12_000, Gateways(8), SignOffHighest, None)
    });
    assert!(count(&outcomes, "tail from the board") > 0);
}

/// One gateway keeps final entries that the ledger lacks, and is out of all reach until the ledger has signed off. It then posts
/// them in its turns, before the others have heard of the sign-off and gone on.
#[test]
fn a_late_batch_does_not_overturn_a_sign_off() {
    for seed in 0..3 {
        let plan =
            Plan { heal_ms: 70_000, bursts_per_s: 2, lookahead_slots: 40, epoch_slots: 4, ..Plan::calm(seed, 8) }
                .with(2_500, All, LedgerDown, Some(5_500))
                .with(7_000, Hosts(&[1, 2, 3, 4, 5, 6, 7]), Wipe, Some(500))
                .with(7_000, Hosts(&[0]), LedgerCut, Some(12_000))
                .with(7_000, Hosts(&[0]), Partition, None)
                .with(12_000, Hosts(&[1, 2, 3, 4, 5, 6, 7]), SignOffHighest, None)
                .with(16_000, Hosts(&[1, 2, 3, 4, 5, 6, 7]), LedgerCut, Some(40_000));
        let outcome = run(&plan, false);
        // The entries that only it holds are lost, and it finds that it has left the chain.
        let mut violations = outcome.violations.clone();
        violations.retain(|found| ["has not settled", "resumed", "contradicted"].iter().any(|it| found.contains(it)));
        assert_eq!(violations, Vec::<String>::new());
        assert!(count(&[outcome], "batch refused after a sign-off") > 0);
    }
}

/// The chain has gone on just before the orders, so no node has had a reason to expect them.
#[test]
fn a_sign_off_of_a_running_slot_loses_nothing() {
    let plan = |seed| Plan { bursts_per_s: 50, heal_ms: 12_000, ..Plan::calm(seed, 16) };
    let outcomes = each_seed(3, |seed| plan(seed).with(3_000, All, SignOffSlot(20), None));
    assert!(count(&outcomes, "saved fragment signed off") == 0 && outcomes.iter().all(|run| run.grace_ms > 0));
}

/// All restart before or after they have read the order, and a quorum comes back without the ledger. Later the chain needs the
/// other two, which have read the board first.
#[test]
fn gateways_that_restart_without_the_ledger_do_not_run_in_slots_that_are_signed_off() {
    let outcomes = each_seed(4, |seed| {
        let at_ms = [3_010, 4_500][seed as usize % 2];
        Plan { heal_ms: 20_000, bursts_per_s: 2, ..Plan::calm(seed, 8) }
            .with(3_005, All, SignOffSlot(20), None)
            .with(at_ms, All, LedgerCut, Some(14_000))
            .with(at_ms, Hosts(&[0, 1, 2, 3, 4, 5]), PowerLoss, Some(500))
            .with(at_ms, Hosts(&[6, 7]), PowerLoss, Some(14_000))
            .with(at_ms + 13_000, Hosts(&[6, 7]), Partition, Some(2_000))
            .with(at_ms + 14_000, Hosts(&[4, 5]), PowerLoss, None)
    });
    assert!(outcomes.iter().all(|run| run.counts["halt posted"] >= 6) && outcomes.iter().any(|run| run.grace_ms > 0));
}

/// The four that are left block any quorum of the eleven. Without the one that leaves, they do not block one of the ten. The disks are
/// lost well before that set's time, or as it is about to begin.
#[test]
fn one_sign_off_is_enough_though_a_gateway_with_its_disk_is_about_to_leave() {
    let plan = |seed| {
        let plan = Plan { epoch_slots: 2, lookahead_slots: 2, bursts_per_s: 1, ..Plan::calm(seed, 11) };
        let at_ms = 2_500 + 2_000 * seed;
        Plan { heal_ms: at_ms + 10_000, ..plan }
            .with(100, Hosts(&[0]), Leave, None)
            .with(at_ms, Hosts(&[4, 5, 6, 7, 8, 9, 10]), Wipe, Some(500))
            .with(at_ms + 5_000, All, SignOffHighest, None)
    };
    // Two leaders can open on one sign-off, so openings are not what is counted.
    assert_eq!(count(&each_seed(4, |seed| plan(seed).without_fees()), "sign-off by the ledger"), 4);
    assert_eq!(count(&each_seed(4, plan), "sign-off by the ledger"), 4);
}

/// All but one of those that saved the last fragments are destroyed. That one has not heard the others' receipts, and reaches
/// only the ledger.
fn last_holder(seed: u64) -> Plan {
    Plan { bursts_per_s: 20, heal_ms: 11_000, ..Plan::calm(seed, 28) }
        .with(900, Savers, Partition, None)
        .with(1_000, Leader, Wipe, None)
        .with(1_000, Holders(6), Wipe, None)
        .with(6_000, All, SignOffHighest, None)
}

pub fn assert_keeps_tails(outcomes: &[tidewater_sim::Outcome]) {
    assert_eq!(count(outcomes, "saved fragment signed off") + count(outcomes, "five copies signed off"), 0);
    assert!(count(outcomes, "adopted tail") > 0 && outcomes.iter().all(|run| run.grace_ms > 0));
}

#[test]
fn a_sign_off_keeps_the_tail_of_a_holder_that_posts_it_and_dies() {
    assert_keeps_tails(&each_seed(2, |seed| last_holder(seed).with(8_000, Holders(1), Wipe, None)));
    assert_keeps_tails(&each_seed(2, |seed| last_holder(seed).with(8_000, Witnesses(10), Wipe, None)));
}

/// Its holder has died, or is on a copied folder. Every coming leader leaves out the seals that carry it.
#[test]
fn a_lying_leader_cannot_drop_a_tail_that_a_sign_off_has_kept() {
    for (at_ms, fault, for_ms) in [(8_000, Wipe, None), (2_000, Copy, Some(100))] {
        assert_keeps_tails(&each_seed(2, |seed| {
            let plan = Plan { heal_ms: 17_000, ..last_holder(seed) }.with(at_ms, Holders(1), fault, for_ms);
            plan.with(9_000, Bystanders(28), Lie(L::Fork), Some(8_000))
        }));
    }
}

#[test]
fn a_sign_off_keeps_the_tail_on_a_copied_folder() {
    assert_keeps_tails(&each_seed(2, |seed| last_holder(seed).with(2_000, Holders(1), Copy, Some(100))));
}

/// It has synced its receipt, and no sync ends after that until long after the sign-off.
#[test]
fn a_sign_off_keeps_the_tail_of_a_holder_whose_disk_fails() {
    let failing = |seed| Plan { heal_ms: 17_000, ..last_holder(seed) }.with(1_500, Holders(1), FullDisk, Some(15_000));
    assert_keeps_tails(&each_seed(3, failing));
    assert_keeps_tails(&each_seed(3, |seed| failing(seed).with(1_600, Holders(1), PowerLoss, Some(4_000))));
}

/// It was down while the ledger published many epochs, and has none of them when it is back.
#[test]
fn a_sign_off_keeps_the_tail_of_a_holder_that_lacks_the_newest_epochs() {
    assert_keeps_tails(&each_seed(3, |seed| {
        Plan { heal_ms: 17_000, epoch_slots: 1, lookahead_slots: 12, ..last_holder(seed) }
            .with(1_100, Holders(1), LateEpochs, Some(15_000))
            .with(1_200, Holders(1), PowerLoss, Some(4_500))
    }));
}

/// The emptied witnesses are back, so takeovers are tried in vain until the sign-off. The last holder's disk hangs until 2 s after it.
#[test]
fn attempts_that_failed_before_a_sign_off_do_not_use_up_the_wait_for_its_last_holder() {
    let outcomes = each_seed(4, |seed| {
        Plan { bursts_per_s: 20, heal_ms: 14_000, ..Plan::calm(seed, 24) }
            .with(900, Savers, Isolate, Some(110))
            .with(1_000, Leader, Wipe, Some(500))
            .with(1_000, Holders(6), Wipe, Some(500))
            .with(1_001, Holders(1), FullDisk, Some(10_500))
            .with(9_510, All, SignOffHighest, None)
    });
    assert_eq!((count(&outcomes, "saved fragment signed off"), count(&outcomes, "sign-off") >= 4), (0, true));
}

/// A quorum has lost its disks, which neither side of a partition can know.
#[test]
fn statuses_count_the_lost_disks_soon_after_a_partition_has_ended() {
    each_seed(2, |seed| {
        let healed_ms = 3_850 + 250 * seed;
        Plan { lookahead_slots: 12, epoch_slots: 4, bursts_per_s: 1, heal_ms: 9_000, ..Plan::calm(seed, 8) }
            .with(900, Hosts(&[0, 1, 2, 3]), Partition, Some(healed_ms - 900))
            .with(1_000, Hosts(&[1, 2, 3, 4, 5, 6]), Wipe, Some(500))
            .with(healed_ms + 150, All, SignOffHighest, None)
    });
}

/// A quorum has lost its disks, and the operators look before the partition that hides this has ended.
fn ordered_too_low(seed: u64) -> Plan {
    let plan = Plan { lookahead_slots: 12, epoch_slots: 4, bursts_per_s: 1, ..Plan::calm(seed, 10) };
    Plan { heal_ms: 13_000, ..plan }
        .with(900, Hosts(&[0, 1]), Partition, Some(3_100))
        .with(1_000, Hosts(&[0, 1, 2, 3, 4, 5, 6]), Wipe, Some(500))
        .with(3_990, All, SignOffHighest, None)
}

#[test]
fn one_order_is_enough_though_a_partition_hid_the_lost_disks() {
    each_seed(1, ordered_too_low);
    each_seed(3, |n| {
        Plan::recorded([1_100_002_151, 1_100_004_874, 1_100_007_462][n as usize], tidewater_sim::Mix::Losses)
    });
}

/// All that was published is signed off, since the emptied gateways cannot be sure how far they have voted.
#[test]
fn saving_resumes_right_after_a_sign_off_of_the_whole_schedule() {
    let outcomes = each_seed(3, |seed| {
        Plan { heal_ms: 9_000, ..Plan::calm(seed, 8) }
            .with(3_000, Gateways([3, 6, 8][seed as usize]), Wipe, Some(500))
            .with(8_000, All, SignOffAsTold, None)
    });
    assert!(outcomes.iter().all(|run| run.longest_gap_ms < 5_000 + run.grace_ms + 2_000), "{outcomes:?}");
}

/// A gateway and a follower come back after it, while the ledger is down. The gateway first sits out the slots that the others have wished for.
fn missed_leap(seed: u64) -> Plan {
    Plan { followers: 1, heal_ms: 49_000, ..Plan::calm(seed, 10) }
        .with(2_000, Hosts(&[9, 10]), PowerLoss, Some(16_000))
        .with(3_000, Hosts(&[0, 1, 2, 3]), Wipe, Some(500))
        .with(8_000, All, SignOffHighest, None)
        .with(17_000, All, LedgerDown, Some(32_000))
        .with(26_000, Hosts(&[10]), ExpectReady(true), None)
        .with(48_000, Hosts(&[9]), ExpectReady(true), None)
}

#[test]
fn nodes_that_missed_that_leap_get_its_schedule_from_their_peers() {
    each_seed(1, missed_leap);
}

/// Expected to fail, as about one seed in a hundred does with the duties of version 6. Some have wished for a slot 15 further on,
/// and a chain that is ahead takes 6 s for each.
#[test]
#[should_panic(expected = "SitsOut")]
fn a_gateway_that_missed_that_leap_is_ready_within_half_a_minute() {
    each_seed(96, |seed| Plan { version: 6, ..missed_leap(seed) });
}

#[test]
fn a_second_order_resumes_the_chain_after_one_that_was_too_low() {
    each_seed(2, |seed| ordered_too_low(seed).with(12_000, All, SignOffIfHigher, None));
}

/// Only a follower has the last final entries. It crashes after the first operator's order, and is back long after the last one's.
#[test]
fn a_sign_off_waits_for_a_holder_that_it_has_heard_of() {
    let outcomes = each_seed(2, |seed| {
        let plan = Plan { followers: 1, lookahead_slots: 12, epoch_slots: 4, ..Plan::calm(seed, 8) };
        Plan { patience_ms: 100_000, heal_ms: 45_000, ..plan }
            .with(2_500, All, LedgerDown, Some(5_500))
            .with(7_000, Gateways(8), Wipe, Some(500))
            .with(11_000, Hosts(&[0]), SignOffHighest, None)
            .with(14_000, Followers(1), BackUp, Some(30_000))
            .with(15_000, Gateways(8), SignOffHighest, None)
    });
    assert!(outcomes.iter().all(|run| run.grace_ms > 29_000) && count(&outcomes, "order to give up") == 0);
}

/// All who hold the last saved fragments are destroyed, while other gateways have given out promises for them.
#[test]
fn a_loss_that_gateways_know_of_takes_a_further_order() {
    let outcomes = each_seed(3, |seed| {
        Plan { bursts_per_s: 200, lookahead_slots: 12, epoch_slots: 4, heal_ms: 8_000, ..Plan::calm(seed, 16) }
            .with(1_000, LeaderAndWitnesses(10), Wipe, Some(500))
            .with(5_000, All, SignOffHighest, None)
    });
    assert!(count(&outcomes, "order to give up") > 0 && count(&outcomes, "saved fragment signed off") > 0);
}

/// Slot 2 was armed before the order for slot 1. Its holders are only cut off, and its fate is for the operators to decide.
#[test]
fn a_sign_off_reaches_no_later_slot_whose_witnesses_are_merely_missing() {
    let outcomes = each_seed(2, |seed| {
        Plan { heal_ms: 22_000, ..Plan::calm(seed, 24) }.with(4_100, Savers, Isolate, Some(17_000)).with(
            7_000,
            All,
            SignOffSlot(1),
            None,
        )
    });
    assert!(outcomes.iter().all(|run| run.grace_ms > 0));
    assert_eq!(count(&outcomes, "saved fragment signed off"), 0);
}

/// All gateways are in reach on empty disks, and nothing shows that a follower holds later slots than the ordered one. An order that
/// was enough by itself would have to sign those off before the follower is back.
#[test]
fn an_order_that_is_too_low_loses_nothing_of_the_later_slots_that_an_absent_follower_holds() {
    let outcomes = each_seed(2, |seed| {
        let plan = Plan { followers: 1, lookahead_slots: 12, epoch_slots: 4, ..Plan::calm(seed, 8) };
        Plan { heal_ms: 42_000, ..plan }
            .with(2_500, All, LedgerDown, Some(7_500))
            .with(9_000, Gateways(8), Wipe, Some(500))
            .with(9_300, Followers(1), BackUp, Some(25_000))
            .with(13_000, Gateways(8), SignOffSlot(2), None)
            .with(38_000, Gateways(8), SignOffHighest, None)
    });
    assert_eq!(count(&outcomes, "order to give up"), 0);
}
