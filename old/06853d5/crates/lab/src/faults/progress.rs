//! Whether the design lets a chain wait.

use std::collections::BTreeSet;

use tidewater_rules::{GatewayId, RECEIPTS, Schedule, Slot};

use super::History;
use crate::scenario::Action;

/// A takeover makes do with this many of a slot's witnesses if they have run all along, and otherwise needs five.
const WITNESSES_HEARD: usize = 3;

/// Why the faults that have no end leave too few nodes for progress after `slot`, if they do.
pub fn too_few_nodes(history: &History, schedule: &Schedule, slot: Slot) -> Option<String> {
    let is_out = |name: &str| history.active(name).iter().any(|action| action.silences() || action.is_lie());
    let genesis = schedule.genesis();
    let replicas = genesis.ledger.iter().filter(|replica| !history.is_silent(&replica.name)).count();
    if replicas < genesis.ledger_majority() {
        return Some(format!("only {replicas} of {} ledger replicas are up", genesis.ledger.len()));
    }
    let epoch = schedule.epoch(slot).ok()?;
    let up = epoch.members.iter().filter(|member| !is_out(&member.name));
    let up: BTreeSet<GatewayId> = up.map(|member| member.id).collect();
    if up.len() < epoch.quorum() {
        return Some(format!("only {} gateways are up and honest, and a quorum is {}", up.len(), epoch.quorum()));
    }
    let restarted = |id: &GatewayId| {
        let hits = epoch.member(*id).into_iter().flat_map(|member| history.on(&member.name));
        hits.filter(|fired| fired.slot >= slot).any(|fired| fired.action.ends_process() || fired.action == Action::Twin)
    };
    // The slot after the last may have been armed too.
    for armed in slot..slot + 2 {
        let Ok(duty) = schedule.duty(armed) else { break };
        let witnesses: Vec<&GatewayId> = duty.witnesses.iter().filter(|id| up.contains(id)).collect();
        let steady = witnesses.iter().filter(|id| !restarted(id)).count();
        if witnesses.len() < RECEIPTS && steady < WITNESSES_HEARD {
            return Some(format!("only {steady} witnesses of slot {armed} can speak for it"));
        }
    }
    let duties = (slot + 1..slot + 16).filter_map(|slot| schedule.duty(slot).ok());
    let mut staffed = duties.filter(|duty| duty.witnesses.iter().filter(|id| up.contains(id)).count() >= RECEIPTS);
    (!staffed.any(|duty| up.contains(&duty.leader))).then(|| "no coming slot has its leader and five witnesses".into())
}
