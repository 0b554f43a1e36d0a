//! Particular failures, each on several seeds. A run checks every promise and demands progress afterwards.

use tidewater_sim::{Action::*, Campaign, Outcome, Plan, Target::*, run};

fn each_seed(seeds: u64, plan: impl Fn(u64) -> Plan) -> Vec<Outcome> {
    let checked = |seed| {
        let outcome = run(&plan(seed), false);
        assert_eq!(outcome.violations, Vec::<String>::new(), "seed {seed}");
        outcome
    };
    (0..seeds).map(checked).collect()
}

fn short(seed: u64, gateways: usize) -> Plan {
    Plan { heal_ms: 9_000, ..Plan::calm(seed, gateways) }
}

fn count(outcomes: &[Outcome], path: &str) -> u64 {
    outcomes.iter().filter_map(|outcome| outcome.counts.get(path)).sum()
}

fn longest_gap(outcomes: &[Outcome]) -> u64 {
    outcomes.iter().map(|outcome| outcome.longest_gap_ms).max().unwrap()
}

#[test]
fn random_faults_break_no_promise_and_reach_every_rare_path() {
    let campaign = Campaign::run(0..64);
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert_eq!(campaign.paths_never_run(), Vec::<&str>::new());
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 100..103 {
        let (first, second) = (run(&Plan::random(seed), false), run(&Plan::random(seed), false));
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
fn several_leaders_known_to_be_dead_cost_no_gap() {
    let outcomes =
        each_seed(4, |seed| Plan { heal_ms: 12_000, ..short(seed, 64).with(2_200, Successors(3), PowerLoss, None) });
    assert!(count(&outcomes, "skipped slot") >= 4);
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

#[test]
fn what_is_saved_settles_when_its_signer_and_four_witnesses_are_destroyed() {
    let outcomes = each_seed(6, |seed| short(seed, 14).with(3_000, LeaderAndWitnesses(4), Wipe, None));
    assert_eq!(count(&outcomes, "late seals"), 6);
}

#[test]
fn with_five_witnesses_destroyed_the_chain_waits_for_a_sign_off() {
    let destroyed = |seed| short(seed, 24).with(3_000, LeaderAndWitnesses(5), Wipe, None);
    let waiting = run(&destroyed(0), false);
    assert!(waiting.violations.iter().any(|violation| violation.contains("has not resumed")));
    assert_eq!(count(&[waiting], "takeover"), 0);
    let outcomes = each_seed(3, |seed| destroyed(seed).with(8_000, All, SignOff, None));
    assert!(outcomes.iter().all(|outcome| outcome.longest_gap_ms > 4_900));
}

#[test]
fn a_sign_off_restarts_a_chain_that_has_lost_most_of_its_disks() {
    each_seed(3, |seed| short(seed, 12).with(3_000, Gateways(7), Wipe, Some(500)).with(8_000, All, SignOff, None));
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
fn a_few_clocks_an_hour_ahead_end_no_slot() {
    let plan = |seed| short(seed, 12).with(2_500, LeaderAndWitnesses(2), ClockJump, Some(5_000));
    assert_eq!(count(&each_seed(3, plan), "takeover"), 0);
}

#[test]
fn the_set_changes_at_a_boundary_while_the_ledger_stalls() {
    let plan = |seed| {
        let plan = Plan { epoch_slots: 1, lookahead_slots: 4, spares: 1, heal_ms: 24_000, ..Plan::calm(seed, 9) };
        plan.with(500, All, Join, None).with(600, Gateways(1), Leave, None).with(5_000, All, LedgerDown, Some(12_000))
    };
    assert!(count(&each_seed(3, plan), "set change") >= 3);
}
