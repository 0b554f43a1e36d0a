//! Gateways that are away from the start, so that a plan's other faults meet benched witnesses.

use tidewater_rules::BENCH_RULES;

use crate::{Action, Mix, Plan, Target};

/// Lower seeds keep the plans that tests and the journal name.
const FIRST_SEED: u64 = 1_000_000_000;

/// In one plan of three, up to a quarter of the set is away for some time. The plans with losses need every operator.
pub fn add(plan: Plan, mix: Mix) -> Plan {
    let rng = &mut fastrand::Rng::with_seed(plan.seed ^ 0x6265_6e63_6800_0000);
    if plan.seed < FIRST_SEED || plan.version < BENCH_RULES || mix == Mix::Losses || rng.u32(..3) > 0 {
        return plan;
    }
    let action = [Action::PowerLoss, Action::Pause, Action::Isolate, Action::Mute][rng.usize(..4)];
    let away = Target::Gateways(plan.gateways / 4 - rng.usize(..2));
    let for_ms = rng.u64(plan.heal_ms / 2..plan.heal_ms) - 300;
    plan.with(300, away, action, Some(for_ms))
}
