//! Random plans in which a leader and two other gateways lie, while one or two honest gateways lose their disks.

use fastrand::Rng;
use tidewater_liars::Lie;
use tidewater_rules::{MAX_LIARS, SLOT_MS};

use crate::{
    Action::{self, *},
    Plan,
    Target::*,
    plan::{pick, random_fault},
};

pub fn plan(seed: u64) -> Plan {
    let rng = &mut Rng::with_seed(seed ^ 0x6465_6e69_616c_7300);
    let mut plan = Plan { claim_blocks: 1, ..Plan::random_cluster(seed, rng) };
    let slot_ms = rng.u64(2..5) * SLOT_MS;
    let at_ms = if rng.bool() { hidden_slot(&mut plan, rng, slot_ms) } else { collusion(&mut plan, rng, slot_ms) };
    // A set of eight bears no third.
    if rng.bool() {
        let target = pick(rng, [Holders(1), Holders(1), Successors(1), Gateways(1)]);
        lose_disk(&mut plan, at_ms + pick(rng, [0, 100, 450, 900, 2_500]), target, rng);
    }
    if rng.u32(..3) == 0 {
        let near_ms = at_ms + rng.u64(..3_000);
        plan.faults.push(random_fault(rng, near_ms, plan.gateways, &mut 0));
    }
    // A liar that is exposed gives up its record, and the chain may then rightly wait for its operators.
    let ends_ms = plan.faults.iter().map(|fault| fault.at_ms + fault.for_ms.unwrap_or(0));
    let order_ms = ends_ms.max().expect("it has faults") + 7_000;
    Plan { heal_ms: order_ms, ..plan }.with(order_ms, All, SignOffHighest, None)
}

fn lose_disk(plan: &mut Plan, at_ms: u64, target: crate::Target, rng: &mut Rng) {
    plan.add(at_ms, target, pick(rng, [Wipe, Wipe, Wipe, Copy]), Some(pick(rng, [20, 20, 150, 600, 2_500])));
}

/// As many gateways as the chain can spare miss a slot. Its leader and two holders then deny it to those, and to a holder that has lost
/// its disk, while all who could tell the truth are away. Gives the time of that.
fn hidden_slot(plan: &mut Plan, rng: &mut Rng, slot_ms: u64) -> u64 {
    let (from_ms, at_ms) = (slot_ms - rng.u64(600..1_500), slot_ms + pick(rng, [100, 300, 1_000]) + rng.u64(..100));
    let (away, away_ms) =
        (pick(rng, [Isolate, Isolate, Partition, PowerLoss, Pause]), pick(rng, [2_500, 6_000, 9_000]));
    plan.add(from_ms, Dispensable, PowerLoss, Some(at_ms - from_ms + rng.u64(20..2_500)));
    if rng.u32(..4) > 0 {
        plan.add(from_ms, Hosts(&[]), LedgerDown, Some(at_ms - from_ms + away_ms));
    }
    let down_ms = Some(rng.u64(20..2_500));
    plan.add(at_ms, Leader, Deny, down_ms);
    plan.add(at_ms, Holders(MAX_LIARS), Deny, down_ms);
    lose_disk(plan, at_ms, Holders(1), rng);
    plan.add(at_ms, Untouched, away, Some(away_ms));
    at_ms
}

/// A leader lies with the help of two witnesses, and a disk is lost, most often during the round of wishes. Gives the time of that.
fn collusion(plan: &mut Plan, rng: &mut Rng, slot_ms: u64) -> u64 {
    let at_ms = slot_ms + pick(rng, [100, 1_000, 1_450, 1_550, 1_900]) + rng.u64(..80);
    let lie = pick(rng, [Lie::Withhold, Lie::Withhold, Lie::CloseEarly, Lie::Equivocate, Lie::EquivocateSaved]);
    plan.add(at_ms, Witnesses(MAX_LIARS), Action::Lie(Lie::Lie), Some(6_000));
    plan.add(at_ms, Leader, Action::Lie(lie), Some(pick(rng, [500, 4_000])));
    if rng.bool() {
        plan.add(at_ms, Successors(2), Action::Lie(Lie::Fork), Some(6_000));
    }
    let lost_ms = at_ms + rng.u64(..400);
    lose_disk(plan, lost_ms, Holders(1), rng);
    lost_ms
}
