//! A node says that it is ready when it can do its job, and only then.

use tidewater_sim::{Action::*, Plan, Target::*};

use crate::{each_seed, short};

/// Six of sixteen are down, and in this seed that leaves a run of over twenty slots that cannot run.
fn long_slot() -> Plan {
    let plan = Plan { followers: 1, heal_ms: 80_000, bursts_per_s: 1, ..Plan::calm(13, 16) };
    plan.with(2_500, Hosts(&[0, 1, 2, 3, 4, 5]), PowerLoss, Some(77_000))
}

#[test]
fn nodes_stay_ready_while_a_sound_leader_outlasts_its_slot() {
    let plan = (5..39).fold(long_slot(), |plan, slot| plan.with(2_000 * slot + 1_000, All, ExpectReady(true), None));
    each_seed(1, |_| plan.clone());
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
