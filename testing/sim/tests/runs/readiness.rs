//! A node says that it is ready when it can do its job, and only then.

use tidewater_rules::Schedule;
use tidewater_sim::{Action::*, Plan, Target::*};

use crate::{can_run, count, duty, each_seed, seeds_with, short};

const DOWN: &[usize] = &[0, 1, 2, 3, 4, 5];

fn six_of_sixteen_down(seed: u64) -> Plan {
    let plan = Plan { followers: 1, heal_ms: 80_000, bursts_per_s: 1, ..Plan::calm(seed, 16) };
    plan.with(2_500, Hosts(DOWN), PowerLoss, Some(77_000))
}

/// The first slot can go on, even without gateway 9, and the next twenty cannot run. One soon after can, or the first would be overdue.
fn long_slot() -> Plan {
    let suits = |schedule: &Schedule| {
        let runs = |slot| can_run(duty(schedule, slot), DOWN);
        can_run(duty(schedule, 1), &[DOWN, &[9]].concat()) && !(2..22).any(runs) && (22..28).any(runs)
    };
    six_of_sixteen_down(seeds_with(six_of_sixteen_down, suits).next().unwrap())
}

/// With other draws the follower can stand still for a second when the chain leaps to a far slot.
#[test]
fn nodes_stay_ready_while_a_sound_leader_outlasts_its_slot() {
    let expect = |plan: Plan, slot: u64| plan.with(2_000 * slot + 1_000, All, ExpectReady(true), None);
    each_seed(1, |_| (5..39).fold(long_slot(), expect));
}

#[test]
fn a_gateway_whose_disk_takes_no_sync_is_not_ready() {
    each_seed(2, |seed| {
        let plan = short(seed, 9).with(3_000, Hosts(&[4]), FullDisk, Some(4_000));
        plan.with(6_500, Hosts(&[4]), ExpectReady(false), None).with(8_900, All, ExpectReady(true), None)
    });
}

/// Expected to fail. A gateway sits out the slot in which it starts, however long that runs.
#[test]
#[should_panic(expected = "SitsOut")]
fn a_gateway_that_restarts_during_a_long_slot_is_ready_within_ten_seconds() {
    let plan = long_slot().with(10_000, Hosts(&[9]), PowerLoss, Some(100));
    each_seed(1, |_| plan.clone().with(20_100, Hosts(&[9]), ExpectReady(true), None));
}

/// A gateway that takes itself for cut off closes its users' streams.
#[test]
fn a_takeover_on_slow_disks_has_no_gateway_take_itself_for_cut_off() {
    let outcomes = each_seed(6, |seed| {
        short(seed, 8).with(1_000, All, SlowDisk, Some(7_500)).with(4_700, Leader, PowerLoss, Some(3_000))
    });
    assert_eq!((count(&outcomes, "cut off"), count(&outcomes, "takeover") >= 6), (0, true));
}

/// Two zones are a round trip of 280 ms apart, and neither is a quorum. The dead leader's neighbours miss it first.
#[test]
fn a_takeover_between_far_zones_has_no_gateway_take_itself_for_cut_off() {
    let outcomes = each_seed(8, |seed| {
        let plan = Plan { zones: 2, delay_us: 140_000, bursts_per_s: 1, ..short(seed, 13) };
        plan.with(6_900, Leader, PowerLoss, Some(2_000))
    });
    assert_eq!((count(&outcomes, "cut off"), count(&outcomes, "takeover") >= 8), (0, true));
}
