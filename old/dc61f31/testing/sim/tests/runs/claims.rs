//! Victims are paid without acting. Each run fails if a gateway that could have claimed for a lost promise has not.

use tidewater_sim::{Action::*, Lie as L, Outcome, Plan, Target::*};

use crate::{CHAINS, count, each_seed, short};

fn busy(seed: u64, version: u32, gateways: usize) -> Plan {
    Plan { version, bursts_per_s: 100, claim_blocks: 2, ..short(seed, gateways) }
}

fn counts<const N: usize>(outcomes: &[Outcome], paths: [&str; N]) -> [u64; N] {
    paths.map(|path| count(outcomes, path))
}

/// The leader goes on saving for a while behind a partition, and the operators on the other side sign its slot off.
fn signed_off(seed: u64, version: u32) -> Plan {
    let plan = Plan { heal_ms: 15_000, ..busy(seed, version, 32) }.with(3_000, Savers, Isolate, Some(11_500));
    plan.with(6_000, Bystanders(32), SignOff, None)
}

#[test]
fn a_sign_off_is_paid_for_with_no_user_claiming_and_costs_no_stake() {
    for outcome in CHAINS.into_iter().flat_map(|(version, _)| each_seed(3, |seed| signed_off(seed, version))) {
        let [charges, slashings, by_users, by_gateways, paid] = counts(
            &[outcome],
            ["charge", "slashing", "claim by a user", "claim by a gateway", "claim paid for a saved promise"],
        );
        assert_eq!([charges, slashings, by_users], [1, 0, 0]);
        assert!(paid > 0 && paid == by_gateways, "{paid} of {by_gateways}");
    }
}

#[test]
fn gateways_claim_after_a_restart_and_an_outage_of_the_ledger() {
    for (version, _) in CHAINS {
        let plan = |seed| {
            let plan = busy(seed, version, 12).with(3_000, All, LedgerDown, Some(4_000));
            plan.with(3_100, Leader, Lie(L::Equivocate), Some(2_000)).with(5_500, All, PowerLoss, Some(300))
        };
        let [by_gateways, paid] = counts(&each_seed(6, plan), ["claim by a gateway", "claim paid"]);
        assert!(by_gateways > 0 && paid >= by_gateways, "{paid} and {by_gateways}");
    }
}

#[test]
fn gateways_that_are_away_for_the_first_window_claim_in_the_late_one() {
    let plan = |seed| {
        let plan = Plan { claim_blocks: 1, heal_ms: 12_000, ..busy(seed, 3, 24) };
        plan.with(3_000, Leader, Lie(L::Equivocate), Some(2_000)).with(3_150, Bystanders(8), PowerLoss, Some(8_000))
    };
    assert!(count(&each_seed(16, plan), "claim left waiting") > 0);
}

/// In these, an old chain's only window ran out before a sound gateway's own final log had passed its promise.
#[test]
fn a_gateway_whose_final_log_trails_the_ledger_claims_in_time() {
    let seeds = [2_002_990, 2_007_646, 2_014_958, 2_016_398];
    let outcomes = each_seed(4, |n| Plan::pinned(seeds[n as usize], tidewater_sim::Mix::Liars));
    assert!(count(&outcomes, "claim by a gateway") > 0);
}

/// Most gateways come back on disks from before they armed a slot, and take that for empty. That is more liars than the promises
/// bear, so the run breaks some. The two others then restart, before the ledger is back to hear their claims.
#[test]
fn those_who_hid_a_slot_are_slashed_after_every_gateway_that_saw_it_has_restarted() {
    const OTHERS: &[usize] = &[2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
    let run = |seed| {
        let plan = Plan { heal_ms: 16_000, ..busy(seed, 3, 16) }
            .with(3_000, All, LedgerDown, Some(12_000))
            .with(4_150, Hosts(&[0, 1]), Isolate, Some(5_000))
            .with(4_150, Hosts(OTHERS), Restore(800), Some(100))
            .with(12_000, Hosts(&[0, 1]), PowerLoss, Some(100));
        tidewater_sim::run(&plan, false)
    };
    let [slashed, paid] = counts(&Vec::from_iter((0..3).map(run)), ["slashing for a hidden slot", "claim paid"]);
    assert!(slashed > 0 && paid > 0, "{slashed} and {paid}");
}

#[test]
fn a_gateway_that_loses_its_disk_still_has_its_users_paid() {
    for crash in [PowerLoss, Wipe] {
        let outcomes = each_seed(1, |seed| signed_off(seed, 3).with(5_900, Leader, crash, Some(100)));
        assert_eq!(count(&outcomes, "lost promise without a claim"), 0, "nobody has claimed for some lost promises");
        assert!(count(&outcomes, "claim paid for a saved promise") > 0);
    }
}

/// Paid claims for signed promises are raised to saved ones, and the run ends before the rest is paid.
#[test]
fn a_user_keeps_what_it_was_paid_while_its_raised_claim_waits() {
    each_seed(1, |_| Plan { version: 5, ..Plan::of(1_100_004_139, tidewater_sim::Mix::Liars) });
}
