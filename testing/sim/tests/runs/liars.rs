use tidewater_sim::{Action::*, Campaign, Lie as L, Mix, Plan, Target::*};

use crate::{count, each_seed, longest_gap, short};

fn busy(seed: u64, gateways: usize) -> Plan {
    Plan { bursts_per_s: 100, claim_blocks: 1, heal_ms: 7_000, ..short(seed, gateways) }
}

#[test]
fn random_lies_break_no_promise_and_every_lie_fires() {
    let campaign = Campaign::run(0..40, |seed| Plan::pinned(seed, Mix::Liars));
    assert!(campaign.failures.is_empty(), "{campaign}");
    // These come once in some fifty runs, and have tests of their own.
    let too_rare = ["empty disk", "stale disk", "saved branch beat a longer one", "flood of proposals"];
    assert!(campaign.paths_never_run(Mix::Liars).iter().all(|path| too_rare.contains(path)), "{campaign}");
}

#[test]
fn a_witness_that_loses_its_disk_beside_a_lying_one_finds_out_and_no_hidden_fragment_is_lost() {
    for (loss, path) in [(Wipe, "empty disk"), (Rollback(6_000), "stale disk")] {
        let plan = |seed| {
            let plan = short(seed, 10).with(4_900, Witnesses(1), Lie(L::Lie), Some(3_000));
            plan.with(5_000, Leader, Lie(L::Withhold), Some(3_000)).with(5_080, Witnesses(1), loss, Some(300))
        };
        let outcomes = each_seed(6, plan);
        assert!(count(&outcomes, path) >= 3 && count(&outcomes, "withhold") == 6, "{outcomes:?}");
    }
}

#[test]
fn an_equivocator_is_proved_to_every_node_and_pays_its_victims() {
    let plan = |seed| Plan { followers: 20, ..busy(seed, 12) }.with(3_900, Leader, Lie(L::Equivocate), Some(2_000));
    for outcome in each_seed(3, plan) {
        assert_eq!((outcome.counts["equivocator exposed"], outcome.counts["slashing"]), (1, 1));
        assert!(outcome.counts["claim paid"] > 0 && outcome.slowest_proof_ms < 500, "{outcome:?}");
    }
}

#[test]
fn the_saved_branch_beats_a_longer_one() {
    for gateways in [10, 16] {
        let plan = |seed| busy(seed, gateways).with(3_000, Leader, Lie(L::EquivocateSaved), Some(2_000));
        assert_eq!(count(&each_seed(6, plan), "saved branch beat a longer one"), 6);
    }
}

/// The one seal that decides may be lost several times, and its witness may not have spoken yet.
#[test]
fn the_saved_branch_beats_a_longer_one_though_messages_are_lost() {
    let plan = |seed| {
        let plan = Plan { delay_us: 100, jitter_us: 10_000, loss: 0.05, heal_ms: 4_000, ..Plan::calm(seed, 8) };
        plan.with(2_300, Leader, Lie(L::EquivocateSaved), Some(1_000))
    };
    assert!(count(&each_seed(80, plan), "saved branch beat a longer one") >= 40);
}

#[test]
fn a_hidden_tail_survives_two_lying_witnesses_and_a_forking_successor() {
    let plan = |seed| {
        let plan = busy(seed, 12).with(3_000, Witnesses(2), Lie(L::Lie), Some(3_000));
        plan.with(3_000, Successors(1), Lie(L::Fork), Some(3_000)).with(3_100, Leader, Lie(L::Withhold), Some(3_000))
    };
    let outcomes = each_seed(8, plan);
    assert_eq!((count(&outcomes, "withhold"), count(&outcomes, "fork")), (8, 8));
    assert!(count(&outcomes, "false seal") >= 8 && count(&outcomes, "slashing") >= 8);
}

#[test]
fn a_leader_that_opens_on_an_older_fragment_at_a_clean_handoff_loses_its_slot_and_its_stake() {
    let outcomes = each_seed(4, |seed| busy(seed, 10).with(3_000, Successors(1), Lie(L::Fork), Some(3_000)));
    assert_eq!(["fork", "takeover", "slashing"].map(|path| count(&outcomes, path)), [4, 4, 4]);
}

#[test]
fn what_a_leader_censors_or_sits_on_is_saved_under_the_next() {
    for (lie, path) in [(L::Censor, "censor"), (L::Dawdle, "dawdle")] {
        let outcomes = each_seed(2, |seed| busy(seed, 10).with(2_500, Leader, Lie(lie), None));
        assert!(count(&outcomes, path) >= 2 && count(&outcomes, "slashing") == 0);
        let slowest = outcomes.iter().map(|outcome| outcome.slowest_answer_ms).max().unwrap();
        assert!((200..2_000).contains(&slowest), "{lie:?}: {slowest} ms");
    }
}

#[test]
fn a_twin_is_slashed_if_both_of_its_processes_lead() {
    for outcome in each_seed(3, |seed| busy(seed, 10).with(2_200, Successors(1), Twin, Some(4_000))) {
        let counts = ["equivocator exposed", "slashing"].map(|path| outcome.counts.get(path).copied());
        assert_eq!(counts, [Some(1), Some(1)], "{outcome:?}");
    }
}

#[test]
fn no_witness_signs_for_contraband_and_false_copies_only_cost_time() {
    let outcomes = each_seed(24, |seed| short(seed, 9).with(2_100, Leader, Lie(L::Wild), Some(2_000)));
    assert!(count(&outcomes, "fragment rejected") >= 24);
    // Witnesses copy nothing, so the liars must be among the others.
    let copier =
        |seed| Plan { bursts_per_s: 400, ..busy(seed, 20) }.with(2_100, Gateways(2), Lie(L::Wild), Some(4_000));
    // A missing copy is asked for too, so the false ones have a count of their own.
    let outcomes = each_seed(9, copier);
    let counts = ["false copy", "copy lacking"].map(|path| count(&outcomes, path));
    assert!(counts.iter().all(|count| *count >= 10), "{counts:?}");
}

#[test]
fn junk_from_every_node_changes_nothing() {
    let outcomes =
        each_seed(2, |seed| Plan { followers: 4, ..busy(seed, 9) }.with(3_000, All, Lie(L::Junk), Some(2_000)));
    assert!(count(&outcomes, "junk") >= 26 && longest_gap(&outcomes) < 50);
    assert_eq!(count(&outcomes, "takeover") + count(&outcomes, "slashing"), 0);
}

#[test]
fn a_closing_that_no_witness_has_saved_cuts_off_nothing() {
    let outcomes = each_seed(4, |seed| busy(seed, 20).with(3_000, Leader, Lie(L::CloseEarly), Some(2_000)));
    assert_eq!(count(&outcomes, "close-early"), 4);
}

/// It was in nobody's sample, so only the ledger told it.
#[test]
fn a_gateway_that_has_just_left_the_set_gets_the_proof() {
    let plan = |seed, followers| {
        let set = Plan { epoch_slots: 1, lookahead_slots: 2, followers, heal_ms: 10_000, ..short(seed, 10) };
        set.with(100, Gateways(1), Leave, None).with(9_000, Leader, Lie(L::EquivocateSaved), Some(500))
    };
    assert_eq!(count(&each_seed(6, |seed| plan(seed, 1)), "equivocator exposed"), 6);
    assert_eq!(count(&each_seed(12, |seed| plan(seed, 0)), "equivocator exposed"), 12);
}

#[test]
fn a_lone_follower_and_a_gateway_that_has_left_get_the_proof() {
    let plan = |seed| {
        let set =
            Plan { epoch_slots: 1, lookahead_slots: 2, followers: 1, loss: 0.05, heal_ms: 15_000, ..short(seed, 10) };
        set.with(100, Gateways(1), Leave, None).with(13_000, Leader, Lie(L::EquivocateSaved), Some(500))
    };
    // Under such loss a leader is now and then replaced before its lie is ready.
    let outcomes = each_seed(6, plan);
    let lies = count(&outcomes, "equivocate-saved");
    assert!(lies >= 4);
    assert_eq!((count(&outcomes, "set change"), count(&outcomes, "equivocator exposed")), (6 + lies, lies));
}

/// The log stands still from the lie on, and at most one honest gateway is left to compare with the follower.
#[test]
fn a_proof_comes_within_a_slot_while_nearly_all_gateways_are_away() {
    let outcomes = each_seed(48, |seed| {
        Plan { heal_ms: 7_000, followers: 1, loss: 0.02, ..Plan::calm(seed, 8) }
            .with(300, Gateways(2), Isolate, Some(6_500))
            .with(3_026, Leader, Lie(L::EquivocateOnce), Some(500))
            .with(3_029, Witnesses(4 + seed as usize % 2), Pause, Some(3_500))
    });
    assert!(count(&outcomes, "equivocator exposed") >= 24);
    each_seed(1, |_| Plan::recorded(1_400_006_363, Mix::Liars));
}

/// Two of eight have no record of the slot, and its leader hides its seals. With one disk more, the liar is not needed.
#[test]
fn a_liar_that_never_seals_stops_the_chain_only_if_the_rest_are_no_quorum() {
    let impasses = |lost_disks| {
        let plan = |seed| {
            let plan = busy(seed, 8).with(3_000, Leader, Lie(L::EquivocateSaved), Some(500));
            plan.with(3_030, Witnesses(lost_disks), Wipe, Some(100))
        };
        count(&each_seed(4, plan), "takeover needed a liar's seal")
    };
    assert_eq!(impasses(1), 0);
    assert!(impasses(2) > 0);
}

/// A holder stands still from about the moment of its receipt, so the first seals show too few holders to rule the rival out.
#[test]
fn the_saved_branch_beats_a_longer_one_though_a_holder_seals_seconds_late() {
    for (gateways, late_ms) in [(8, 1_500), (10, 3_000), (16, 3_000)] {
        let plan = |seed| {
            let plan = busy(seed, gateways).with(3_000, Leader, Lie(L::EquivocateSaved), Some(2_000));
            plan.with(3_030 + 4 * seed, Holders(1 + gateways / 16), Pause, Some(late_ms))
        };
        let outcomes = each_seed(32, plan);
        assert_eq!(count(&outcomes, "saved fragment lost to its signer's other one"), 0, "{gateways} gateways");
        assert!(longest_gap(&outcomes) > late_ms, "no takeover among {gateways} gateways waited for a holder");
    }
}

/// Expected to fail. The other gateways see only appeals that get ordered, as they would if the victim had accused a sound leader.
#[test]
#[should_panic(expected = "the victims wait")]
fn a_leader_that_censors_at_one_gateway_delays_nobody_for_long() {
    let plan = |seed| Plan { bursts_per_s: 200, payload_bytes: 2_000, heal_ms: 4_500, ..busy(seed, 8) };
    assert!(each_seed(1, plan)[0].slowest_answer_ms < 200);
    let outcomes = each_seed(1, |seed| plan(seed).with(2_100, Leader, Lie(L::CensorOneGateway), Some(2_000)));
    assert_eq!(count(&outcomes, "censor at one gateway"), 1);
    let slowest_ms = outcomes[0].slowest_answer_ms;
    assert!(slowest_ms < 500, "the victims wait for {slowest_ms} ms");
}

fn lie_in_a_row(version: u32) {
    let plan = |liars| {
        let plan = Plan { version, heal_ms: 18_000, bursts_per_s: 1, ..Plan::calm(0, 24) };
        plan.with(3_000, Successors(liars), Lie(L::Fork), Some(15_000)).with(3_100, Leader, PowerLoss, Some(100))
    };
    each_seed(1, |_| plan(3));
    let outcome = tidewater_sim::run(&plan(7), false);
    assert!(outcome.violations.iter().all(|found| found.contains("saving stopped")), "{outcome:?}");
    assert!(outcome.longest_gap_ms < 10_000, "the liars have stopped saving for {} ms", outcome.longest_gap_ms);
}

#[test]
fn successors_that_are_convicted_in_a_row_stop_saving_for_under_ten_seconds() {
    lie_in_a_row(8);
}

/// Expected to fail. Under version 7 nothing convicts them. Each says that it is working, as an honest successor on a slow line
/// would, and so gets as much time.
#[test]
#[should_panic(expected = "the liars have stopped saving")]
fn successors_that_lie_in_a_row_stop_saving_for_under_ten_seconds() {
    lie_in_a_row(7);
}

/// Expected to fail. Seven of eight gateways are convicted, and the eighth has used up its slots of the next 32 s.
#[test]
#[should_panic(expected = "saving has not resumed")]
fn saving_resumes_within_ten_seconds_when_only_one_leader_is_not_convicted() {
    each_seed(1, |seed| {
        let plan = Plan { heal_ms: 17_000, ..busy(seed, 8) };
        let plan = (1..=7).fold(plan, |plan, n| plan.with(1_000 * n, Leader, Lie(L::EquivocateOnce), Some(500)));
        [9_000, 16_500].into_iter().fold(plan, |plan, at_ms| plan.with(at_ms, Leader, PowerLoss, Some(100))).with(
            10_500,
            Leader,
            PowerLoss,
            Some(100),
        )
    });
}
