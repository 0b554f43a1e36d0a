//! Faults that outlast a schedule or a timer, and uneven zones. They come on top of a plan's other faults.

use fastrand::Rng;
use tidewater_rules::SLOT_MS;

use crate::{Action::*, Mix, Plan, Target::*, plan::pick};

/// [`Plan::pinned`] gives lower seeds none of this.
pub const FIRST_SPELL_SEED: u64 = 100_000_000;

/// Gives most plans from genesis 3 on zones of any size, which need genesis 4, and one plan in four a spell.
pub fn add(mut plan: Plan, mix: Mix) -> Plan {
    let rng = &mut Rng::with_seed(plan.seed ^ 0x7370_656c_6c73_0000);
    if plan.version >= 3 && rng.u32(..3) > 0 {
        (plan.version, plan.zones) = (plan.version.max(4), pick(rng, [plan.zones, 2, 3, 5, 7]));
    }
    if mix == Mix::Losses || plan.has_only_nuisances() {
        return plan;
    }
    match rng.u32(..20) {
        0 => minority_without_the_ledger(&mut plan, rng),
        1 => large_packets_lost(&mut plan, rng),
        2 => long_pause(&mut plan, rng),
        3 => long_outage(&mut plan, rng),
        4 if plan.spares == 0 && plan.gateways > 8 => registering_again(&mut plan, rng),
        _ => {}
    }
    plan
}

/// In one plan of three that loses disks, some gateways are cut off from their peers through the sign-off, but not from the ledger.
pub fn add_partition(mut plan: Plan, mix: Mix) -> Plan {
    let rng = &mut Rng::with_seed(plan.seed ^ 0x626f_6172_6400_0000);
    if mix == Mix::Losses && rng.u32(..3) == 0 {
        let at_ms = plan.faults[0].at_ms.saturating_sub(rng.u64(..300));
        let (target, for_ms) =
            (pick(rng, [Savers, Witnesses(1), Witnesses(2), LeaderAndWitnesses(2)]), rng.u64(3_000..20_000));
        plan.heal_ms = plan.heal_ms.max(at_ms + for_ms);
        plan.add(at_ms, target, Partition, Some(for_ms));
        // No status can count the lost disks behind a partition. So, as the manual has it, operators who signed off during one
        // look again once it is over and that sign-off has taken effect.
        let ordered = plan.faults.iter().find(|fault| matches!(fault.action, SignOffHighest)).map(|fault| fault.at_ms);
        if let Some(ordered_ms) = ordered.filter(|ordered_ms| *ordered_ms < at_ms + for_ms) {
            let again_ms = (at_ms + for_ms).max(ordered_ms + 6_000) + 3_000;
            plan.add(again_ms, All, SignOffIfHigher, None);
        }
    }
    plan
}

/// The start and the length of a fault that begins among the plan's others. The plan lasts until it is over.
fn spell(plan: &mut Plan, rng: &mut Rng, lengths_s: [u64; 3]) -> (u64, Option<u64>) {
    let (at_ms, for_ms) = (rng.u64(SLOT_MS..plan.heal_ms - SLOT_MS), 1_000 * pick(rng, lengths_s));
    plan.heal_ms = plan.heal_ms.max(at_ms + for_ms);
    (at_ms, Some(for_ms))
}

fn minority_without_the_ledger(plan: &mut Plan, rng: &mut Rng) {
    (plan.epoch_slots, plan.lookahead_slots) = (plan.epoch_slots.min(2), plan.lookahead_slots.min(4));
    let (at_ms, for_ms) = spell(plan, rng, [12, 20, 30]);
    plan.add(at_ms, Gateways(rng.usize(1..=plan.gateways / 4)), LedgerCut, for_ms);
    plan.add(at_ms, Followers(1), LedgerCut, for_ms);
}

fn large_packets_lost(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, for_ms) = spell(plan, rng, [3, 12, 40]);
    plan.add(at_ms, pick(rng, [Leader, Successors(2), Witnesses(2), Zone, All]), SmallMtu, for_ms);
}

fn long_pause(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, for_ms) = spell(plan, rng, [15, 35, 70]);
    plan.add(at_ms, pick(rng, [Leader, Witnesses(2), LeaderAndWitnesses(4), Zone, All]), Pause, for_ms);
}

fn long_outage(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, for_ms) = spell(plan, rng, [35, 70, 400]);
    let (target, action) = pick(rng, [(All, PowerLoss), (Gateways(plan.gateways / 2), PowerLoss), (All, Mute)]);
    plan.add(at_ms, target, action, for_ms);
    if rng.bool() {
        plan.add(at_ms, All, LedgerDown, for_ms);
    }
}

/// One gateway leaves, and comes back under a new id once its stake is free. Others fail around that time.
fn registering_again(plan: &mut Plan, rng: &mut Rng) {
    (plan.epoch_slots, plan.lookahead_slots, plan.claim_blocks, plan.heal_ms) = (2, 4, 1, 62_000);
    plan.add(1_000, Hosts(&[0]), Leave, None);
    plan.add(40_000, Hosts(&[0]), RegisterAgain, None);
    for target in [Hosts(&[0]), Leader] {
        plan.add(rng.u64(38_000..58_000), target, pick(rng, [PowerLoss, Pause, Isolate]), Some(rng.u64(20..4_000)));
    }
}
