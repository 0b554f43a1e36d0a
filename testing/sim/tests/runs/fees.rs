//! Fees. Every run on the newest rules has them, and is judged by their invariants.

use tidewater_sim::{Action::*, Lie as L, Mix, Outcome, Plan, Target::*};

use crate::{count, duty, each_seed, longest_gap, seeds_with, short};

const MIB: u64 = 1 << 20;

#[test]
fn in_calm_and_with_joiners_every_byte_is_billed_to_the_gateway_that_brought_it() {
    let plan = |seed| Plan { payload_bytes: 2_000, bursts_per_s: 20, spares: 2, ..short(seed, 12) };
    let outcomes = each_seed(2, |seed| {
        Plan { epoch_slots: 2, lookahead_slots: 4, heal_ms: 20_000, ..plan(seed) }.with(1_000, All, Join, None)
    });
    assert_eq!(count(&outcomes, "bytes billed to an honest leader"), 0);
    assert!(count(&outcomes, "fees earned") > 0 && count(&outcomes, "set change") > 0, "{outcomes:?}");
}

#[test]
fn a_gateway_that_never_signs_costs_each_leader_one_margin() {
    let plan =
        |seed| Plan { payload_bytes: 120_000, bursts_per_s: 24, busiest: Some(0), heal_ms: 32_000, ..short(seed, 8) };
    let outcomes = each_seed(1, |seed| plan(seed).with(0, Hosts(&[0]), Lie(L::Freeload), None));
    let shifted = count(&outcomes, "bytes billed to an honest leader");
    assert!((7 * 3 * MIB..7 * 5 * MIB).contains(&shifted), "of about 80 MiB: {:?}", outcomes[0].counts);
}

#[test]
fn a_lying_leader_with_no_balance_owes_for_its_flood() {
    let plan = |seed| Plan { payload_bytes: 20_000, bursts_per_s: 100, has_balances: false, ..Plan::calm(seed, 8) };
    let outcomes = each_seed(1, |seed| plan(seed).with(0, Hosts(&[0]), Lie(L::Freeload), None));
    assert!(count(&outcomes, "liars' debt") > 0 && count(&outcomes, "fees paid") == 0, "{outcomes:?}");
}

#[test]
fn a_censor_loses_its_turn_with_every_balance_at_zero() {
    let plan = |seed| Plan { bursts_per_s: 30, has_balances: false, ..short(seed, 8) };
    let outcomes = each_seed(3, |seed| plan(seed).with(4_200, Leader, Lie(L::Censor), Some(1_700)));
    assert!(count(&outcomes, "takeover") >= 3 && longest_gap(&outcomes) < 1_000, "{outcomes:?}");
}

#[test]
fn the_invariants_hold_with_a_freeloader_among_liars_crashes_and_sign_offs() {
    let mixes = [Mix::Crashes, Mix::Liars, Mix::Losses, Mix::Denials];
    let outcomes = each_seed(8, |seed| {
        let plan = Plan::of(5_900_000 + seed, mixes[seed as usize % 4]);
        Plan { has_balances: seed % 3 > 0, ..plan }.with(0, Hosts(&[0]), Lie(L::Freeload), None)
    });
    assert!(count(&outcomes, "fees earned") > 0, "{outcomes:?}");
}

/// Its stake is locked until its last bills have closed.
#[test]
fn a_gateway_that_registers_again_signs_under_its_new_id() {
    let outcomes = each_seed(1, |seed| {
        Plan { epoch_slots: 2, lookahead_slots: 4, claim_blocks: 1, heal_ms: 72_000, ..Plan::calm(seed, 9) }
            .with(1_000, Hosts(&[8]), Leave, None)
            .with(51_000, Hosts(&[8]), RegisterAgain, None)
    });
    assert_eq!((count(&outcomes, "new id"), count(&outcomes, "bytes billed to an honest leader")), (1, 0));
}

/// All users are at one gateway, so only its appeals can depose a leader.
#[test]
fn a_censor_loses_its_turn_after_others_have_given_way_to_many_appeals() {
    let takeovers = [false, true].map(|has_fees| {
        let plan = |seed| {
            let users = Plan { payload_bytes: 12_000, bursts_per_s: 8, busiest: Some(0), ..short(seed, 8) };
            let gives_way = Lie(L::CensorOneGateway);
            Plan { heal_ms: 42_000, has_fees, busiest_gets_all: true, ..users }.with(
                0,
                Hosts(&[1, 2, 3, 4, 5, 6, 7]),
                gives_way,
                Some(36_000),
            )
        };
        let seed = seeds_with(plan, |schedule| duty(schedule, 19).leader != 0).next().unwrap();
        let outcomes = each_seed(1, |_| plan(seed).with(38_100, Leader, Lie(L::Censor), Some(1_800)));
        assert!(count(&outcomes, "censor at one gateway") >= 12 && count(&outcomes, "censor") > 0);
        count(&outcomes, "takeover")
    });
    assert_eq!(takeovers, [1, 1], "without fees and with them");
}

#[test]
fn liars_pay_for_all_that_they_appeal_and_get_nobody_barred() {
    let users = |seed| Plan { busiest: Some(2), busiest_gets_all: true, ..short(seed, 8) };
    let plan = |seed| Plan { has_balances: false, heal_ms: 50_000, ..users(seed) };
    let outcomes = each_seed(1, |seed| plan(seed).with(0, Hosts(&[0, 1]), Lie(L::FloodAppeals), Some(48_000)));
    let counts = &outcomes[0].counts;
    assert!(count(&outcomes, "billed bytes") > 30 * MIB && count(&outcomes, "liars' debt") > 0, "{counts:?}");
    assert_eq!(["bytes billed to an honest leader", "takeover"].map(|path| count(&outcomes, path)), [0, 0]);
    assert!(outcomes[0].slowest_answer_ms < 200, "{} ms", outcomes[0].slowest_answer_ms);
}

#[test]
fn what_a_leaver_has_paid_still_covers_what_the_others_have_earned() {
    let outcomes = each_seed(1, |seed| {
        let plan = Plan { epoch_slots: 2, lookahead_slots: 4, claim_blocks: 1, heal_ms: 54_000, ..Plan::calm(seed, 9) };
        Plan { busiest: Some(8), payload_bytes: 1_000, ..plan }.with(1_000, Hosts(&[8]), Leave, None).with(
            51_000,
            Hosts(&[8]),
            RegisterAgain,
            None,
        )
    });
    assert!(count(&outcomes, "new id") == 1 && count(&outcomes, "fees earned") > 0, "{outcomes:?}");
}

/// Strangers send gateway 1 several times its allowance.
fn crowded(seed: u64, gateways: usize, heal_ms: u64) -> Plan {
    let users = Plan { has_strangers: true, busiest: Some(1), bursts_per_s: 20, ..Plan::calm(seed, gateways) };
    Plan { payload_bytes: 4_000, has_balances: false, heal_ms, ..users }
}

fn assert_crowded(outcomes: &[Outcome]) {
    for outcome in outcomes.chunks(1) {
        assert!(count(outcome, "allowance spent") > 100 && count(outcome, "strangers' bytes") > 350_000, "{outcome:?}");
    }
}

#[test]
fn strangers_get_the_whole_allowance_and_no_more() {
    let outcomes = each_seed(2, |seed| crowded(seed, 8, 30_000));
    let whole = 2 * (12 + 30) * (16 << 10);
    assert!(
        count(&outcomes, "strangers' bytes") > whole * 9 / 10 && count(&outcomes, "bill compared") > 40,
        "{outcomes:?}"
    );
}

#[test]
fn a_restart_gives_strangers_no_new_allowance() {
    assert_crowded(&each_seed(6, |seed| {
        let stop = [PowerLoss, Rollback(3_000), Wipe][seed as usize % 3];
        crowded(seed, 8, 22_000).with(7_000, Hosts(&[1]), stop, Some(300)).with(
            14_000,
            Hosts(&[1]),
            PowerLoss,
            Some(50),
        )
    }));
}

#[test]
fn what_strangers_send_in_a_stall_costs_nothing() {
    let plan = |seed| crowded(seed, 16, 32_000).with(4_500, Witnesses(5), Pause, Some(24_000));
    let mut seeds = seeds_with(plan, |schedule| !duty(schedule, 2).involves(1));
    let seeds = [seeds.next().unwrap(), seeds.next().unwrap()];
    let outcomes = each_seed(2, |n| plan(seeds[n as usize]));
    assert_crowded(&outcomes);
    assert!(longest_gap(&outcomes) > 20_000);
}

#[test]
fn no_leader_pays_for_a_leavers_bytes() {
    let outcomes = each_seed(4, |seed| {
        let version = tidewater_fees::LEAVER_RULES - seed as u32 % 2;
        let plan = Plan { version, epoch_slots: 2, lookahead_slots: 4, heal_ms: 20_000, ..Plan::calm(seed, 9) };
        Plan { busiest: Some(8), bursts_per_s: 50, ..plan }.with(1_000, Hosts(&[8]), Leave, None)
    });
    assert_eq!((count(&outcomes, "set change"), count(&outcomes, "bytes billed to an honest leader")), (4, 0));
}
