use tidewater_inbox::GRACE_MS;
use tidewater_rules::{MAX_EARLY_SLOTS, Schedule};
use tidewater_sim::{Action::*, Campaign, Mix, Plan, Target::*, run};

use crate::{RULE, can_run, count, duty, each_seed, longest_gap, seeds_with, short};

#[test]
fn random_faults_break_no_promise_and_reach_every_rare_path() {
    let campaign = Campaign::run(0..64, |seed| Plan::pinned(seed, Mix::Crashes));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert_eq!(campaign.paths_never_run(Mix::Crashes), Vec::<&str>::new());
}

#[test]
fn a_seed_replays_exactly() {
    for plan in (100..103).flat_map(|seed| [Mix::Crashes, Mix::Liars].map(|mix| Plan::pinned(seed, mix))) {
        let (first, second) = (run(&plan, false), run(&plan, false));
        assert_eq!((first.digest, first.counts), (second.digest, second.counts));
    }
}

#[test]
fn a_calm_cluster_hands_over_cleanly_and_every_promise_across_a_slot_end_settles() {
    let outcomes = each_seed(2, |seed| Plan { bursts_per_s: 200, followers: 3, ..short(seed, 12) });
    assert_eq!(count(&outcomes, "takeover"), 0);
    assert!(count(&outcomes, "slots opened") >= 8 && longest_gap(&outcomes) < 50);
}

#[test]
fn a_successor_that_lacks_the_tail_takes_over_a_leader_that_dies_at_1900_ms() {
    let plan =
        |seed| short(seed, 16).with(3_600, Successors(1), Deafen, Some(290)).with(3_900, Leader, PowerLoss, None);
    assert!(count(&each_seed(4, plan), "takeover") >= 4);
}

#[test]
fn a_successor_takes_over_whether_it_has_missed_one_fragment_or_the_whole_slot() {
    for deaf_ms in [10, 60, 1_900] {
        let deafened = |seed| short(seed, 12).with(3_900 - deaf_ms, Successors(1), Deafen, Some(deaf_ms));
        let outcomes = each_seed(2, |seed| deafened(seed).with(3_900, Leader, PowerLoss, None));
        assert!(count(&outcomes, "takeover") == 2 && longest_gap(&outcomes) <= 250, "{outcomes:?}");
    }
}

#[test]
fn a_leader_that_restarts_at_its_handoff_with_no_peer_in_reach_rejoins_later() {
    let crash = |seed| short(seed, 10).with(3_980 + 10 * seed, Leader, PowerLoss, Some(100));
    each_seed(4, |seed| crash(seed).with(3_980, Leader, Isolate, Some(3_000)));
}

#[test]
fn several_leaders_known_to_be_dead_cost_no_gap() {
    let outcomes =
        each_seed(4, |seed| Plan { heal_ms: 12_000, ..short(seed, 64).with(2_200, Successors(3), PowerLoss, None) });
    assert!(count(&outcomes, "skipped slot") >= 4);
    assert!(longest_gap(&outcomes) < 50, "{} ms", longest_gap(&outcomes));
}

#[test]
fn losing_the_next_four_leaders_never_costs_the_running_slot_its_witnesses() {
    let outcomes = each_seed(16, |seed| short(seed, 24).with(2_200, Successors(4), PowerLoss, None));
    assert!(longest_gap(&outcomes) < 50, "{} ms", longest_gap(&outcomes));
}

#[test]
fn a_leader_that_is_up_but_cannot_be_heard_or_cannot_write_is_passed() {
    for action in [Mute, Deafen, FullDisk] {
        each_seed(2, |seed| short(seed, 12).with(3_700, Successors(1), action, Some(4_000)));
    }
}

#[test]
fn losing_a_zone_of_four_costs_under_250_ms() {
    let outcomes = each_seed(8, |seed| short(seed, 16).with(3_000 + 140 * seed, Zone, PowerLoss, None));
    assert!(longest_gap(&outcomes) <= 250, "{} ms", longest_gap(&outcomes));
}

/// Six witnesses are left, the fewest that can resolve the running slot.
#[test]
fn with_25_of_64_gateways_down_the_chain_keeps_saving() {
    let down = |seed| {
        let plan = Plan { heal_ms: 20_000, ..Plan::calm(seed, 64) };
        plan.with(3_000, Bystanders(20), PowerLoss, None).with(3_000, LeaderAndWitnesses(4), PowerLoss, None)
    };
    let outcomes = each_seed(3, down);
    assert!(longest_gap(&outcomes) < 1_000, "{} ms", longest_gap(&outcomes));
}

/// The others have seen receipts for fragments that none of them will ever get.
#[test]
fn a_sign_off_restarts_a_chain_whose_leader_and_all_witnesses_are_destroyed() {
    let calm = |seed| Plan { bursts_per_s: 100, ..short(seed, 17 + RULE.witnesses) };
    // With no slot that the rest can run by then, the chain waits for one, whatever operators do.
    let has_slot = |schedule: &Schedule| {
        let down = Vec::from_iter((0..64).filter(|id| duty(schedule, 1).involves(*id as u32)));
        (2..=4 + MAX_EARLY_SLOTS).any(|slot| can_run(duty(schedule, slot), &down))
    };
    let seeds = Vec::from_iter(seeds_with(calm, has_slot).take(10));
    let destroyed = |n| calm(seeds[n as usize]).with(3_000 + 25 * n, LeaderAndWitnesses(RULE.witnesses), Wipe, None);
    // That is a quorum of the 16 that are left, and often not all of them.
    let signers = Gateways(27);
    each_seed(10, |n| destroyed(n).with(8_000, signers, SignOffAsTold, None));
}

/// The others still wait for the lost fragments. In the last two runs some operators sign ahead of the rest.
#[test]
fn a_sign_off_by_a_bare_quorum_takes_effect_within_five_seconds() {
    let runs = [(16, 7, 0), (24, 12, 0), (24, 17, 0), (24, 74, 0), (24, 9, 3), (24, 131, 3)];
    let outcomes = each_seed(runs.len() as u64, |n| {
        let (gateways, seed, early_groups) = runs[n as usize];
        let plan = Plan { heal_ms: 15_000, bursts_per_s: 50, ..Plan::calm(seed, gateways) };
        let plan = plan.with(3_800 + seed % 25, LeaderAndWitnesses(RULE.witnesses), Wipe, Some(200));
        let plan =
            (0..early_groups).fold(plan, |plan, n| plan.with(7_000 + 2_000 * n, Gateways(4), SignOffHighest, None));
        plan.with(12_800, Gateways(gateways / 2 + 2), SignOffHighest, None)
    });
    for outcome in &outcomes {
        let effect_ms = 12_800 + outcome.grace_ms - 3_800;
        assert!(outcome.grace_ms <= GRACE_MS + 2_000);
        assert!((effect_ms..effect_ms + 5_000).contains(&outcome.longest_gap_ms), "{outcome:?}");
    }
}

/// Half of the gateways are blank, and can rejoin only once the others have signed. Some of them are a moment late.
#[test]
fn a_bare_quorum_tries_no_slot_before_all_its_blank_signers_have_rejoined() {
    let seeds = [25, 74, 80, 90];
    each_seed(seeds.len() as u64, |n| {
        let seed = seeds[n as usize];
        let plan = Plan { heal_ms: 15_000, bursts_per_s: 50, ..Plan::calm(seed, 16) };
        let plan = plan.with(3_800, LeaderAndWitnesses(7), Wipe, Some(200));
        plan.with(12_790, Gateways(3), Pause, Some(40 + seed)).with(12_800, Gateways(10), SignOffHighest, None)
    });
}

#[test]
fn a_sign_off_restarts_a_chain_that_has_lost_most_of_its_disks() {
    let outcomes = each_seed(3, |seed| {
        let plan = short(seed, 12);
        plan.with(3_000, Gateways(7), Wipe, Some(500)).with(8_000, All, SignOffHighest, None)
    });
    assert!(outcomes.iter().all(|run| run.longest_gap_ms < 5_000 + run.grace_ms + 2_000), "{outcomes:?}");
}

/// The leader and its witnesses go on saving, and the rest cannot rejoin, or rejoin with no record of the slot.
#[test]
fn a_status_names_the_slot_to_sign_off_though_its_leader_is_still_saving() {
    for (gateways, lost) in [(16, 8), (17, 7)] {
        let plan = |seed| short(seed, gateways).with(2_500, Bystanders(lost), Wipe, Some(500));
        each_seed(3, |seed| plan(seed).with(7_000, All, SignOffHighest, None));
    }
}

/// Its seal is not always among the first quorum to arrive.
#[test]
fn a_sign_off_keeps_what_the_last_witness_holds() {
    each_seed(32, |seed| {
        let plan = Plan { zones: 14, delay_us: 30_000, jitter_us: 20_000, bursts_per_s: 50, ..short(seed, 14) };
        let plan = plan.with(2_500, LeaderAndWitnesses(RULE.witnesses - 1), Wipe, Some(500));
        plan.with(7_000, All, SignOffHighest, None)
    });
}

#[test]
fn one_sign_off_of_the_slot_that_each_gateway_names_is_enough() {
    let outcomes = each_seed(24, |seed| {
        let (at_ms, back) = (3_500 + seed * 37 % 560, Some(seed * 53 % 300));
        let plan = Plan { heal_ms: 12_000, ..Plan::calm(seed, if seed % 4 == 3 { 20 } else { 8 }) };
        let plan = match seed % 4 {
            0 => plan.with(at_ms, LeaderAndWitnesses(2), Wipe, back),
            1 => plan.with(at_ms, Leader, PowerLoss, back).with(at_ms + 20, Witnesses(4), Wipe, back),
            2 => plan.with(at_ms, Gateways(3), Wipe, back).with(at_ms, Gateways(3), PowerLoss, Some(200)),
            _ => plan.with(at_ms, LeaderAndWitnesses(5), Wipe, None),
        };
        plan.with(11_000, All, SignOffAsTold, None)
    });
    assert!(outcomes.iter().filter(|outcome| outcome.longest_gap_ms > 6_000).count() >= 18);
}

#[test]
fn a_power_cut_of_every_node_at_a_handoff_recovers_by_itself() {
    each_seed(8, |seed| short(seed, 9).with(3_740 + 40 * seed, All, PowerLoss, Some(1_000)));
}

#[test]
fn a_stalled_disk_delays_receipts_and_nothing_else() {
    each_seed(3, |seed| short(seed, 10).with(3_000, Witnesses(4), FullDisk, Some(3_000)));
}

#[test]
fn a_leader_that_is_only_slow_keeps_its_slot() {
    let outcomes = each_seed(3, |seed| short(seed, 12).with(2_300, Witnesses(10), SlowDisk, Some(1_000)));
    assert!(count(&outcomes, "takeover") == 0 && longest_gap(&outcomes) > 150);
}

#[test]
fn the_set_changes_at_a_boundary_while_the_ledger_stalls() {
    let plan = |seed| {
        let plan = Plan { epoch_slots: 1, lookahead_slots: 4, spares: 1, heal_ms: 24_000, ..Plan::calm(seed, 9) };
        plan.with(500, All, Join, None).with(600, Gateways(1), Leave, None).with(5_000, All, LedgerDown, Some(12_000))
    };
    assert!(count(&each_seed(3, plan), "set change") >= 3);
}

/// Two gateways left the set while cut off together, and afterwards fetched only from each other.
#[test]
fn gateways_that_left_while_behind_catch_up() {
    each_seed(1, |_| Plan::drawn(102_634, Mix::Crashes));
}

/// In these, a few gateways sealed far ahead, and the rest tried slot after slot that needed them.
#[test]
fn seeds_that_once_failed_pass() {
    let seeds = [200_980, 203_302, 206_091, 222_844];
    let outcomes = each_seed(4, |n| Plan::drawn(seeds[n as usize], Mix::Crashes));
    assert_eq!(count(&outcomes, "stall of over 5 s"), 0);
}

/// The gateways with disks are a quorum only from the slot at which a wiped one has left the set.
#[test]
fn the_status_names_the_last_slot_of_a_set_that_has_no_quorum_of_disks() {
    each_seed(1, |_| Plan::pinned(2_007_536, Mix::Losses));
}

/// In the named seeds, the gateways' statuses once named different slots.
#[test]
fn a_sign_off_restarts_the_chain_after_random_losses() {
    let seeds = [65, 77, 136, 300, 424, 687, 1_201, 1_294, 1_349, 1_446];
    let mut outcomes = each_seed(10, |n| Plan::drawn(seeds[n as usize], Mix::Losses));
    outcomes.extend(each_seed(12, |seed| Plan::pinned(seed, Mix::Losses)));
    assert!(count(&outcomes, "saved fragment signed off") > 0);
}

/// The survivors, if any, have been away, so no disk shows how far the others have voted.
/// Operators sign off too low a slot first, or at once the one that the statuses name.
///
/// What became final just before the loss can be on those disks alone. Nothing else may be lost.
#[test]
fn no_sign_off_makes_gateways_contradict_the_votes_that_they_have_forgotten() {
    for (wiped, away) in [(&[0, 1, 2, 3, 4, 5, 6, 7][..], &[][..]), (&[0, 1, 2, 3, 4, 5], &[6, 7])] {
        for too_low_first in [false, true] {
            each_seed(16, |seed| {
                let plan = Plan { heal_ms: 26_000, may_destroy_final: true, ..Plan::calm(seed, 8) }
                    .with(2_500, Hosts(away), PowerLoss, Some(11_000))
                    .with(13_000, Hosts(wiped), Wipe, Some(500))
                    .with(23_000, All, SignOffHighest, None);
                if too_low_first { plan.with(15_000, All, SignOffSlot(2), None) } else { plan }
            });
        }
    }
}

/// Six of eight make entries final while the other two and the ledger are down. Gateway 5 then loses its disk like the rest,
/// or is away with it until after the sign-off.
#[test]
fn the_checks_excuse_the_loss_of_a_final_fragment_only_if_no_disk_has_it() {
    for (action, for_ms) in [(Wipe, 500), (BackUp, 22_000)] {
        let plan = Plan { heal_ms: 36_000, may_destroy_final: true, ..Plan::calm(0, 8) }
            .with(2_500, Hosts(&[6, 7]), PowerLoss, Some(11_000))
            .with(9_000, All, LedgerDown, Some(5_000))
            .with(13_000, Hosts(&[0, 1, 2, 3, 4]), Wipe, Some(500))
            .with(13_000, Hosts(&[5]), action, Some(for_ms))
            .with(23_000, All, SignOffHighest, None);
        let outcomes = [run(&plan, false)];
        let is_reported = outcomes[0].violations.iter().any(|found| found.contains("another final log"));
        assert_eq!((count(&outcomes, "final fragment destroyed") > 0, is_reported), (action == Wipe, action != Wipe));
    }
}
