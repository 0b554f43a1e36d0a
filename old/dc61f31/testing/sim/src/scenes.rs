//! Combinations that faults drawn one by one would hardly ever make, and the clusters that they need.

use fastrand::Rng;
use tidewater_liars::Lie;
use tidewater_rules::{MAX_LIARS, SLOT_MS};

use crate::{
    Action::{self, *},
    Fault, Mix, Plan,
    Target::*,
    plan::{pick, random_fault},
    service::NUISANCES,
};

/// The largest set that has seven witnesses on any chain.
const SMALL_SET: usize = 10;

/// Gives some plans a set that changes its size, or a larger one, and adds scenes. The genesis has `version`, or 2 or 3.
pub fn add(mut plan: Plan, mix: Mix, version: Option<u32>) -> Plan {
    let rng = &mut Rng::with_seed(plan.seed ^ 0x7363_656e_6573_0000);
    plan.version = version.unwrap_or(pick(rng, [2, 3, 3, 3]));
    if mix == Mix::Losses {
        vary_losses(&mut plan, rng);
        vary_machines(&mut plan, rng);
        return plan;
    }
    if plan.gateways <= SMALL_SET && plan.spares == 0 {
        match rng.u32(..12) {
            0 | 1 => change_size(&mut plan, rng),
            // Only here can a quorum be had without enough of ten witnesses.
            2 => {
                plan.gateways = rng.usize(16..=19);
                plan.faults.truncate(3);
                end_early(&mut plan, 6 * SLOT_MS);
            }
            _ => {}
        }
    }
    let is_large = plan.gateways >= 14;
    if mix == Mix::Liars && rng.u32(..if is_large { 2 } else { 8 }) == 0 {
        partition(&mut plan, rng);
    } else if rng.u32(..4) == 0 {
        old_disks_in_a_takeover(&mut plan, rng);
    }
    if rng.u32(..10) == 0 {
        clock_blip(&mut plan, rng);
    }
    if mix == Mix::Liars && rng.u32(..10) == 0 {
        nuisances(&mut plan, rng);
    } else if rng.u32(..20) == 0 {
        start_on_wrong_clocks(&mut plan, rng);
    }
    // Their service is judged by the legs that saving takes without dealing.
    if !plan.has_only_nuisances() {
        vary_machines(&mut plan, rng);
    }
    plan
}

/// In a third of the plans some or all leaders deal, and payloads are long enough for that. A quarter are nearby.
fn vary_machines(plan: &mut Plan, rng: &mut Rng) {
    if rng.u32(..3) == 0 {
        (plan.thin_lines, plan.payload_bytes) = (pick(rng, [0.3, 0.6, 1.0]), pick(rng, [1_000, 3_000]));
    }
    plan.is_nearby = rng.u32(..4) == 0;
}

/// Loses up to all of ten witnesses. Some sign-offs meet a lying witness, or a change of size.
fn vary_losses(plan: &mut Plan, rng: &mut Rng) {
    let more = if plan.version >= 3 { rng.usize(..=3) } else { 0 };
    let loss = &mut plan.faults[0];
    if let Witnesses(count) | LeaderAndWitnesses(count) = &mut loss.target {
        *count += more;
    }
    let at_ms = loss.at_ms - 100;
    match rng.u32(..5) {
        0 => plan.add(at_ms, Witnesses(1), Action::Lie(Lie::Lie), Some(pick(rng, [3_000, 11_000]))),
        1 => {
            change_size(plan, rng);
            plan.faults_at_resize.clear();
            // If no disk of the set is left, no status can name the slot to sign off.
            if let Witnesses(count) | LeaderAndWitnesses(count) | Gateways(count) = &mut plan.faults[0].target {
                *count = (*count).min(SMALL_SET - 4);
            }
        }
        _ => {}
    }
}

/// Brings the faults forward, so that they are over by `heal_ms`.
fn end_early(plan: &mut Plan, heal_ms: u64) {
    for fault in &mut plan.faults {
        fault.at_ms %= heal_ms - SLOT_MS;
        fault.for_ms = fault.for_ms.map(|for_ms| for_ms.min(heal_ms - fault.at_ms));
    }
    plan.heal_ms = heal_ms;
}

/// How many witnesses a fault makes unreliable.
fn false_witnesses(fault: &Fault) -> usize {
    match (fault.action, fault.target) {
        (Action::Lie(Lie::Lie), Witnesses(count)) => count,
        (Action::Lie(Lie::Wild) | Twin | Wipe | Rollback(_), _) => 1,
        _ => 0,
    }
}

/// Drops faults until `count` more witnesses can lie or lose their disks.
fn make_room(plan: &mut Plan, count: usize) {
    let mut used = count;
    plan.faults.retain(|fault| {
        let fits = used + false_witnesses(fault) <= MAX_LIARS;
        used += if fits { false_witnesses(fault) } else { 0 };
        fits
    });
}

/// A time at which a slot is under way or about to be handed over, early enough for a scene.
fn moment(plan: &Plan, rng: &mut Rng) -> u64 {
    rng.u64(1..plan.heal_ms / SLOT_MS - 3) * SLOT_MS + pick(rng, [0, 300, 1_000, 1_700, 1_950]) + rng.u64(..40)
}

/// The set goes from ten gateways to eleven and back, or the other way, with faults where the slots of the two sizes meet.
fn change_size(plan: &mut Plan, rng: &mut Rng) {
    let grows_first = rng.bool();
    (plan.version, plan.gateways, plan.spares) = (plan.version.max(3), SMALL_SET + usize::from(!grows_first), 1);
    (plan.epoch_slots, plan.lookahead_slots) = (rng.u64(1..=2), rng.u64(2..=3));
    let (first_ms, second_ms) = (rng.u64(..1_000), rng.u64(4_000..9_000));
    let (join_ms, leave_ms) = if grows_first { (first_ms, second_ms) } else { (second_ms, first_ms) };
    plan.add(join_ms, All, Join, None);
    plan.add(leave_ms, Gateways(1), Leave, None);
    let at_ms = SLOT_MS + 30 - pick(rng, [0, 30, 100, 400, 1_000]) - rng.u64(..40);
    let action = pick(rng, [PowerLoss, PowerLoss, Isolate, Pause]);
    let takeover = Fault { at_ms, target: Leader, action, for_ms: Some(pick(rng, [600, 2_500])) };
    let other_ms = at_ms + pick(rng, [0, 100, 130]);
    let other = random_fault(rng, other_ms, plan.gateways, &mut 0);
    plan.faults_at_resize = vec![takeover, other];
}

/// The leader is cut off with about as many witnesses as it needs, and liars talk to both sides. That can last for the
/// rest of the run.
fn partition(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, liars) = (moment(plan, rng), rng.usize(1..=MAX_LIARS));
    let for_ms = pick(rng, [150, 600, 2_500, 6_000, u64::MAX]).min(plan.heal_ms - at_ms);
    let cut_off = if rng.u32(..4) == 0 { LeaderAndWitnesses(rng.usize(2..=6)) } else { Savers };
    make_room(plan, liars);
    plan.add(at_ms, Witnesses(liars), Action::Lie(Lie::Lie), Some(for_ms));
    plan.add(at_ms, cut_off, Isolate, Some(for_ms));
    if rng.bool() {
        plan.add(at_ms, Successors(2), Action::Lie(Lie::Fork), Some(for_ms));
    }
}

/// The leader fails. While the others take over, holders of its last fragment come back on old disks, and other witnesses
/// restart or stay away, so that those disks' seals are needed.
fn old_disks_in_a_takeover(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, disks) = (moment(plan, rng), rng.usize(1..=MAX_LIARS));
    make_room(plan, disks);
    // What is saved in the last moments is then known to few.
    let hidden_ms = pick(rng, [0, 60]);
    if hidden_ms > 0 {
        plan.add(at_ms - hidden_ms, Savers, Isolate, Some(hidden_ms));
    }
    plan.add(at_ms, Leader, PowerLoss, Some(pick(rng, [600, 2_500])));
    for _ in 0..disks {
        let old_disk = Rollback(pick(rng, [300, 300, 6_000]));
        plan.add(at_ms + pick(rng, [0, 60, 110, 140]), Holders(1), old_disk, Some(rng.u64(10..300)));
    }
    let (others, action) = (Holders(rng.usize(1..=5)), pick(rng, [PowerLoss, PowerLoss, Isolate, Pause]));
    plan.add(at_ms + rng.u64(..60), others, action, Some(pick(rng, [20, 150, 600, 2_500])));
}

/// Most clocks are wrong together for a while, so that their median is too.
fn clock_blip(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, seconds) = (moment(plan, rng), pick(rng, [5, 20, 120, 3_600, -5, -120]));
    let wrong = if rng.bool() { All } else { Gateways(plan.gateways / 2 + 1) };
    plan.add(at_ms, wrong, ClockJump(seconds), Some(pick(rng, [150, 1_200, 3_000])));
}

/// The whole set starts on clocks that are ahead, and some start again when those have been corrected.
fn start_on_wrong_clocks(plan: &mut Plan, rng: &mut Rng) {
    let (at_ms, wrong_ms) = (moment(plan, rng), pick(rng, [60, 120, 200, 1_500]) + rng.u64(..60));
    plan.add(at_ms - 500, All, PowerLoss, Some(550));
    plan.add(at_ms, All, ClockJump(pick(rng, [20, 44, 120, 280])), Some(wrong_ms));
    let restarted = pick(rng, [All, Leader, Gateways(plan.gateways / 2)]);
    plan.add(at_ms + wrong_ms + pick(rng, [0, 20, 1_000]), restarted, PowerLoss, Some(pick(rng, [20, 600])));
}

/// Half of the time they are all that happens, so that the service can be judged.
fn nuisances(plan: &mut Plan, rng: &mut Rng) {
    if rng.bool() {
        let Plan { epoch_slots, lookahead_slots, .. } = Plan::calm(plan.seed, plan.gateways);
        (plan.epoch_slots, plan.lookahead_slots, plan.spares) = (epoch_slots, lookahead_slots, 0);
        (plan.loss, plan.heal_ms) = (0.0, 6 * SLOT_MS);
        plan.faults.clear();
    }
    for action in rng.choose_multiple(NUISANCES, 3) {
        match action {
            SendExpired => plan.add(moment(plan, rng), All, action, None),
            _ => plan.add(moment(plan, rng), Gateways(1), action, Some(2_500)),
        }
    }
}
