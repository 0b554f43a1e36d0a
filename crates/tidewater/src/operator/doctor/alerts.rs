//! The critical alerts of deploy/alerts.yml that can fire with no fault of the node's, such as after its operator's own order.
//! Each of the others is a fault on its own line.

use tidewater_client::wire::Status;
use tidewater_inbox::{Standing, Stop};
use tidewater_rules::SLOT_MS;

use super::{Check, Finding, Ledger, Patient, Process};

// The thresholds of those alerts.
const ORDER_BLOCKS: u64 = 300;
const STAKE_WINDOW_MS: u64 = 3_600_000;
const LEAST_SPARE: i64 = 2;
const LEAST_SCHEDULE_MS: u64 = 180_000;

/// `chain` is the status that tells how the chain stands.
pub fn examine(patient: &Patient, process: &Process, ledger: &Ledger, chain: Option<&Status>) -> Option<Finding> {
    let (own, height) = (process.status(), ledger.registry.as_ref().map_or(0, |(block, _)| block.height));
    let age = |then: u64| height.saturating_sub(then);
    let last_order = ledger.ownership.and_then(|ownership| ownership.last_order);
    let stake_fell = own.and_then(|own| own.registration?.stake_fell_height);
    let schedule_left_ms = own.map(|own| own.schedule_end.0.saturating_sub(own.clock_slot.0).saturating_mul(SLOT_MS));
    let is_running = matches!(process, Process::Running { .. });
    let alerts = [
        ("Down", !is_running),
        ("NotReady", matches!(process, Process::Running { readiness: Err(_), .. })),
        ("Leaving", ledger.entry(&patient.key).is_some_and(|entry| entry.standing == Standing::Leaving)),
        ("OrderGiven", last_order.is_some_and(|last| age(last.height) < ORDER_BLOCKS)),
        ("OwnerNamed", ledger.ownership.is_some_and(|ownership| ownership.next_owner.is_some())),
        (
            "StakeFell",
            stake_fell.is_some_and(|then| age(then).saturating_mul(patient.genesis.block_ms) < STAKE_WINDOW_MS),
        ),
        (
            "AttestersDispute",
            ledger.bridge.as_ref().is_some_and(|bridge| matches!(bridge.stopped, Some(Stop::Dispute { .. }))),
        ),
        (
            "QuorumAtRisk",
            chain.and_then(|status| status.margin.as_ref()).is_some_and(|margin| margin.spare < LEAST_SPARE),
        ),
        // The running slot is partly over.
        ("ScheduleRunningOut", schedule_left_ms.is_some_and(|ms| ms <= LEAST_SCHEDULE_MS)),
    ];
    let firing = Vec::from_iter(alerts.iter().filter(|(_, fires)| *fires).map(|(name, _)| format!("Tidewater{name}")));
    (!firing.is_empty()).then(|| {
        Check::Alerts
            .note(format!("these critical alerts would fire: {}", firing.join(", ")))
            .then("Unless you have caused that yourself, look each up in docs/operating/failures.md.")
    })
}
