//! Whether slots can still run after a stop. A quorum is not enough for that, since each zone has only so many of a slot's seats.

use std::collections::BTreeSet;

use tidewater_client::wire::{PeerState, Status};
use tidewater_rules::{Epoch, GatewayId, MAX_EARLY_SLOTS, Schedule, Slot};

use super::{Check, Finding, Patient, Verdict};

/// Makes a note of a `chain` finding that would allow a stop which the slots do not bear.
pub fn qualify(chain: Finding, patient: &Patient, schedule: &Schedule, view: Option<&Status>) -> Finding {
    let Some(status) = view.filter(|_| chain.verdict == Verdict::Ok) else { return chain };
    let peers = status.peers.iter().filter(|peer| matches!(peer.state, PeerState::Up | PeerState::Declining));
    let up = peers.map(|peer| peer.id).chain(schedule.id_of(&status.key));
    let left = BTreeSet::from_iter(up.filter(|id| Some(*id) != schedule.id_of(&patient.key)));
    if schedule.epochs().filter(|epoch| epoch.end_slot > status.slot).all(|epoch| keeps_running(schedule, epoch, &left))
    {
        return chain;
    }
    Check::Chain
        .note(format!("{}; but without this node too few slots have a leader and enough witnesses up", chain.found))
        .then("Stop no gateway that is up. `tidewater status` shows which are down: have their operators mend them.")
}

/// Whether the chain can always leap from one slot that those `up` can run to the next. Duties repeat once all have led.
fn keeps_running(schedule: &Schedule, epoch: &Epoch, up: &BTreeSet<GatewayId>) -> bool {
    let can_run = |slot: Slot| {
        schedule.duty(slot).is_ok_and(|duty| {
            up.contains(&duty.leader)
                && duty.witnesses.iter().filter(|id| up.contains(id)).count() >= duty.rule.receipts
        })
    };
    let turns = Vec::from_iter(epoch.first_slot.until(epoch.end_slot).take(epoch.members.len()).map(can_run));
    let slots = (epoch.end_slot - epoch.first_slot).min(turns.len() as u64 + MAX_EARLY_SLOTS);
    let slots = Vec::from_iter(turns.iter().cycle().take(slots as usize));
    slots.split(|runs| **runs).all(|gap| gap.len() as u64 <= MAX_EARLY_SLOTS)
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Genesis, Member, SecretKey};

    use super::*;

    #[test]
    fn a_quorum_in_two_capped_zones_runs_no_slot() {
        let member = |(id, zone): (GatewayId, char)| Member {
            id,
            name: id.to_string(),
            key: SecretKey::from_seed([id as u8; 32]).public(),
            zone: zone.into(),
            address: String::new(),
            api: String::new(),
        };
        let genesis = Genesis::new("rig", 0, Vec::new(), (0..).zip("aaaaaabbbbcccddd".chars()).map(member).collect());
        let (epoch, schedule) = (genesis.first_epoch(), Schedule::new(genesis));
        assert_eq!(epoch.quorum(), 10);
        assert_eq!([10, 15].map(|up| keeps_running(&schedule, &epoch, &(0..up).collect())), [false, true]);
    }
}
