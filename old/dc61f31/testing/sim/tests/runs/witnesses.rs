//! The three numbers of the takeover rule: where the chain goes on, where it waits, and that nothing saved is lost.

use tidewater_rules::SLOT_MS;
use tidewater_sim::{Action::*, Campaign, Fault, Lie as L, Plan, Target::*, run};

use crate::{CHAINS, count, each_seed, longest_gap, short};

#[test]
fn saving_goes_on_without_the_spare_witnesses() {
    for (version, rule) in CHAINS {
        let plan = |seed| Plan { version, ..short(seed, 24) }.with(2_500, Witnesses(rule.spare()), PowerLoss, None);
        let outcomes = each_seed(4, plan);
        assert!(longest_gap(&outcomes) < 50 && count(&outcomes, "takeover") == 0, "{outcomes:?}");
    }
}

#[test]
fn a_leader_that_has_lost_four_of_ten_witnesses_does_not_put_off_its_takeover() {
    let outcomes = each_seed(4, |seed| short(seed, 24).with(2_500, Witnesses(4), PowerLoss, None));
    assert_eq!(count(&outcomes, "takeover on the fewest seals"), 4);
    assert!(longest_gap(&outcomes) < 550, "{} ms", longest_gap(&outcomes));
}

#[test]
fn what_is_saved_settles_when_its_signer_and_all_the_witnesses_that_a_takeover_can_spare_are_destroyed() {
    for (version, rule) in CHAINS {
        let destroyed = LeaderAndWitnesses(rule.witnesses - rule.seals);
        let outcomes = each_seed(6, |seed| Plan { version, ..short(seed, 16) }.with(3_000, destroyed, Wipe, None));
        assert!(count(&outcomes, "takeover on the fewest seals") >= 6 && longest_gap(&outcomes) <= 250, "{outcomes:?}");
    }
}

#[test]
fn with_one_witness_more_destroyed_the_chain_waits_for_a_sign_off() {
    for (version, rule) in CHAINS {
        let too_many = LeaderAndWitnesses(rule.witnesses - rule.seals + 1);
        let destroyed = |seed| Plan { version, ..short(seed, 24) }.with(3_000, too_many, Wipe, None);
        let waiting = run(&destroyed(0), false);
        assert!(waiting.violations.iter().any(|violation| violation.contains("has not resumed")));
        assert_eq!(count(&[waiting], "takeover"), 0);
        let outcomes = each_seed(3, |seed| destroyed(seed).with(8_000, All, SignOff, None));
        assert!(outcomes.iter().all(|outcome| outcome.longest_gap_ms > 4_900));
    }
}

#[test]
fn witnesses_that_come_back_with_their_disks_end_the_wait_at_once() {
    for (version, rule) in CHAINS {
        let plan = |seed| {
            let plan = Plan { version, ..short(seed, 24) }.with(3_000, Leader, PowerLoss, None);
            plan.with(3_000, Witnesses(rule.witnesses), PowerLoss, Some(3_000))
        };
        let outcomes = each_seed(3, plan);
        assert_eq!(count(&outcomes, "takeover on restarted seals"), 3);
        assert!(outcomes.iter().all(|outcome| (3_000..4_000).contains(&outcome.longest_gap_ms)), "{outcomes:?}");
    }
}

/// The leader is cut off with just enough honest witnesses to go on saving, and the rest of the set is a quorum.
fn partition(seed: u64, version: u32, liars: usize, for_ms: u64) -> Plan {
    let plan = Plan { version, bursts_per_s: 20, heal_ms: 2_400 + for_ms, ..Plan::calm(seed, 18) };
    let plan = plan.with(2_300, Witnesses(liars), Lie(L::Lie), Some(for_ms));
    plan.with(2_300, Savers, Isolate, Some(for_ms))
}

#[test]
fn a_partition_of_any_length_loses_nothing_though_liars_talk_to_both_sides() {
    for ((version, _), liars) in CHAINS.into_iter().flat_map(|chain| [(chain, 1), (chain, 2)]) {
        let lengths_ms = [150, 700, 2_500, 7_000, 70_000];
        let outcomes = each_seed(lengths_ms.len() as u64, |n| partition(n, version, liars, lengths_ms[n as usize]));
        assert!(outcomes.iter().all(|outcome| outcome.counts.contains_key("saved across a partition")), "{outcomes:?}");
        assert!(count(&outcomes, "false seal") >= 3);
    }
}

fn claiming_no_sign_off(plan: Plan) -> Plan {
    plan.with(2_300, All, Lie(L::ClaimNoSignOff), Some(4_000))
}

#[test]
fn two_liars_lose_nothing_in_the_runs_in_which_three_can() {
    for (version, _) in CHAINS {
        let campaign = Campaign::run(0..48, |seed| claiming_no_sign_off(partition(seed, version, 2, 4_000)));
        assert!(campaign.failures.is_empty() && campaign.counts["false seal"] >= 48, "{campaign}");
    }
}

/// The promise's own limit, which also shows that the partition above is the one that matters.
#[test]
fn a_third_lying_witness_can_lose_a_saved_fragment_and_the_run_says_so() {
    for (version, _) in CHAINS {
        // The takeover waits instead if news of the other side's receipts reaches its leader first, so seeds differ.
        let loses = |seed: &u64| {
            let violations = run(&claiming_no_sign_off(partition(*seed, version, 3, 4_000)), false).violations;
            violations.iter().any(|violation| violation.starts_with("saved fragment"))
        };
        assert_eq!((0..96).filter(loses).take(12).count(), 12, "about a quarter of the seeds should lose one");
    }
}

/// Fragments are saved that nobody else hears of. Then two of their holders lie, and the others go away.
#[test]
fn a_fragment_outlasts_any_absence_of_its_honest_holders() {
    for (version, rule) in CHAINS {
        for away_ms in [1_500, 3_000, 12_000] {
            let plan = |seed| {
                let plan = Plan { version, bursts_per_s: 100, heal_ms: 4_000 + away_ms, ..Plan::calm(seed, 18) };
                let plan = plan.with(3_000, Savers, Isolate, Some(150)).with(3_140, Leader, PowerLoss, None);
                let plan = plan.with(3_140, Holders(2), Lie(L::Lie), Some(away_ms));
                plan.with(3_140, Holders(rule.receipts - 2), [PowerLoss, Isolate][seed as usize % 2], Some(away_ms))
            };
            assert!(each_seed(2, plan).iter().all(|outcome| outcome.longest_gap_ms >= away_ms));
        }
    }
}

#[test]
fn what_five_of_ten_witnesses_hold_is_found_though_it_was_never_saved() {
    let plan = |seed| {
        let plan = short(seed, 20).with(3_000, LeaderAndWitnesses(5), Isolate, Some(3_000));
        plan.with(3_100, Leader, PowerLoss, None)
    };
    for outcome in each_seed(4, plan) {
        assert!(outcome.counts.contains_key("five copies kept without a certificate"), "{outcome:?}");
    }
}

/// Half of the witnesses hold a rival that is one fragment long. The other half's later fragments have no rival, and
/// in about half of the runs one of their holders goes unheard.
#[test]
fn a_short_rival_with_as_many_holders_drops_nothing_above_it() {
    let outcomes = each_seed(6, |seed| {
        let plan = short(seed, 16).with(3_000, Leader, Lie(L::EquivocateOnce), Some(1_000));
        plan.with(3_000, Witnesses(1), Mute, Some(2_000))
    });
    assert!(
        count(&outcomes, "equivocate-once") == 6 && count(&outcomes, "five copies kept without a certificate") >= 6
    );
}

/// All but one of the honest holders are away, so the takeover needs the old disks' seals and that one's.
#[test]
fn two_holders_that_come_back_on_old_disks_during_a_takeover_lose_nothing() {
    const WITH_OLD_SEAL: &str = "takeover with an old disk's seal";
    for (version, rule) in CHAINS {
        let plan = |seed, old_disk| {
            let plan = Plan { version, bursts_per_s: 100, ..short(seed, 18) }.with(2_900, Savers, Isolate, Some(100));
            let plan = plan.with(3_000, Leader, PowerLoss, None).with(3_000, Holders(2), old_disk, Some(50));
            plan.with(3_000, Holders(rule.witnesses - rule.seals), Pause, Some(3_000))
        };
        // The last holder has certificates that refute most of these.
        each_seed(6, |seed| plan(seed, Rollback(300)));
        // Now and then even a receipt of the last 3 ms is in a certificate. If both disks lack one, too few witnesses have a record,
        // and the takeover must wait for the paused ones.
        for outcome in each_seed(6, |seed| plan(seed, Restore(3))) {
            let are_both_refuted = outcome.counts.get("stale disk") == Some(&2);
            let has_waited = outcome.longest_gap_ms >= 3_000;
            assert!(outcome.counts.contains_key(WITH_OLD_SEAL) || (are_both_refuted && has_waited), "{outcome:?}");
        }
        // None of those receipts arrives, so nothing can refute the disks.
        let unrefuted =
            each_seed(6, |seed| plan(seed, Restore(3)).with(2_996, Witnesses(rule.witnesses), Mute, Some(4)));
        assert_eq!((count(&unrefuted, WITH_OLD_SEAL), count(&unrefuted, "stale disk")), (6, 0));
        assert!(longest_gap(&unrefuted) < 1_000, "{unrefuted:?}");
    }
}

#[test]
fn a_leader_that_dies_just_before_the_number_of_witnesses_changes_is_taken_over() {
    for (gateways, change) in [(10, Join), (11, Leave)] {
        let plan = |seed| {
            let at_ms = SLOT_MS - [10, 100, 400, 1_000][seed as usize];
            let faults =
                [Leader, Witnesses(2)].map(|target| Fault { at_ms, target, action: PowerLoss, for_ms: Some(500) });
            let plan = Plan { epoch_slots: 1, lookahead_slots: 2, spares: 1, heal_ms: 12_000, ..short(seed, gateways) };
            Plan { faults_at_resize: faults.into(), ..plan }.with(100, Gateways(1), change, None)
        };
        assert_eq!(count(&each_seed(4, plan), "takeover across a change of size"), 4);
    }
}

/// They answer the roll call and then die, with the first successor. A slot soon after has under six witnesses left.
#[test]
fn a_repeated_takeover_arms_no_slot_whose_witnesses_have_died_since_the_first() {
    const SEEDS_AND_DEAD: [(u64, &[usize]); 3] = [
        (4, &[1, 2, 8, 9, 14, 18, 20, 27, 31, 32, 33, 35, 36, 37, 41, 44, 45, 46, 48, 52, 54, 59, 60]),
        (5, &[1, 2, 3, 4, 7, 8, 12, 16, 17, 18, 22, 23, 24, 26, 30, 32, 34, 36, 45, 52, 56, 59, 62]),
        (9, &[0, 5, 6, 22, 25, 26, 28, 30, 35, 36, 37, 38, 42, 43, 46, 47, 48, 49, 52, 54, 55, 61, 63]),
    ];
    let outcomes = each_seed(3, |n| {
        let (seed, dead) = SEEDS_AND_DEAD[n as usize];
        let plan = Plan { heal_ms: 12_000, ..Plan::calm(seed, 64) }.with(3_000, Leader, PowerLoss, None);
        plan.with(3_080, Successors(1), PowerLoss, None).with(3_080, Hosts(dead), PowerLoss, None)
    });
    assert!(longest_gap(&outcomes) < 4_000, "{} ms", longest_gap(&outcomes));
}
