//! Whether the design lets a chain wait.

use std::collections::BTreeSet;

use tidewater_rules::{GatewayId, Schedule, Slot};

use super::History;
use crate::scenario::Action;

/// Why the faults that have no end leave too few nodes for progress after `slot`, if they do.
///
/// Faults that have ended excuse nothing by themselves, even lost disks that call for a sign-off.
pub fn too_few_nodes(history: &History, schedule: &Schedule, slot: Slot) -> Option<String> {
    let ended = History(history.0.iter().filter(|fired| fired.ended_us.is_some()).cloned().collect());
    shortage(history, schedule, slot).filter(|_| shortage(&ended, schedule, slot).is_none())
}

fn shortage(history: &History, schedule: &Schedule, slot: Slot) -> Option<String> {
    let is_out = |name: &str| history.active(name).iter().any(|action| action.silences() || action.is_lie());
    let genesis = schedule.genesis();
    let replicas = genesis.ledger.iter().filter(|replica| !history.is_silent(&replica.name)).count();
    if replicas < genesis.ledger_majority() {
        return Some(format!("only {replicas} of {} ledger replicas are up", genesis.ledger.len()));
    }
    let epoch = schedule.epoch(slot).ok()?;
    // A disk that was lost since then stays lost, though its node is back.
    let hit_since =
        |name: &str, by: fn(Action) -> bool| history.on(name).any(|fired| fired.slot + 1 >= slot && by(fired.action));
    let up =
        epoch.members.iter().filter(|member| !is_out(&member.name) && !hit_since(&member.name, Action::harms_disk));
    let up: BTreeSet<GatewayId> = up.map(|member| member.id).collect();
    if up.len() < epoch.quorum() {
        return Some(format!(
            "only {} gateways are up, honest and whole, and a quorum is {}",
            up.len(),
            epoch.quorum()
        ));
    }
    // The slot after the last may have been armed too.
    for armed in [slot, slot + 1] {
        let Ok(duty) = schedule.duty(armed) else { break };
        let witnesses = duty.witnesses.iter().filter(|id| up.contains(id)).count();
        if witnesses < duty.rule.seals {
            return Some(format!("only {witnesses} witnesses of slot {armed} can speak for it"));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        check::fixture::{schedule, schedule_of},
        faults::{Fired, tests::fired},
    };

    #[test]
    fn a_wait_is_excused_only_with_fewer_witnesses_than_a_takeover_needs() {
        let schedule = schedule_of(64);
        let excuse = |down: Vec<u32>| {
            let names: Vec<String> = down.iter().map(|id| format!("gateway-{id}")).collect();
            let killed = fired(Action::Kill, &names.iter().map(String::as_str).collect::<Vec<_>>(), 0, None);
            too_few_nodes(&History(vec![killed]), &schedule, Slot(9))
        };
        let duty = schedule.duty(Slot(9)).unwrap();
        assert_eq!(excuse([&[duty.leader], &duty.witnesses[..4]].concat()), None);
        assert!(excuse(duty.witnesses[..5].to_vec()).unwrap().contains("only 5 witnesses of slot 9"));
    }

    #[test]
    fn only_lasting_losses_excuse_a_wait() {
        let excuse = |action, nodes: &[&str], slot, ended_us| {
            let fired = Fired { slot, ..fired(action, nodes, 0, ended_us) };
            too_few_nodes(&History(vec![fired]), &schedule(), Slot(9)).unwrap_or_default()
        };
        let three = ["gateway-0", "gateway-1", "gateway-2"];
        assert!(excuse(Action::Kill, &three, Slot(9), None).contains("quorum is 6"));
        assert_eq!(excuse(Action::Wipe, &three, Slot(9), Some(1)), "");
        assert!(excuse(Action::Pause, &["ledger-0"], Slot(9), None).contains("ledger"));
        assert_eq!(excuse(Action::Kill, &three[..2], Slot(9), None), "");
        assert_eq!(excuse(Action::Kill, &three, Slot(9), Some(1)), "");
        assert_eq!(excuse(Action::Wipe, &three, Slot(2), Some(1)), "");
        assert_eq!(excuse(Action::SlowDisk, &three, Slot(9), None), "");
    }
}
