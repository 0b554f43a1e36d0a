//! The node's status, the schedule, and the operator's sign-off.

use std::sync::Arc;

use tidewater_client::wire::{Cause, Conviction, KnownOffence, NextDuty, RpcError, SignOff, SlotDuty, Slots, Status};
use tidewater_rules::{GatewayId, Schedule, SignedEpoch, Slot};

use crate::server::Server;

const MAX_SLOTS: u64 = 256;
/// How far ahead the next duty is looked for: in any epoch, a member's turn to lead comes sooner.
const DUTY_HORIZON: Slot = 1024;
const SIGN_OFF_AGE_MS: u64 = 60_000;

fn name(schedule: &Schedule, id: GatewayId) -> String {
    schedule.member(id).map_or_else(|| id.to_string(), |member| member.name.clone())
}

fn duty(schedule: &Schedule, slot: Slot) -> Option<SlotDuty> {
    let (duty, start_ms) = (schedule.duty(slot).ok()?, schedule.genesis().slot_start_ms(slot));
    let witnesses = duty.witnesses.iter().map(|id| name(schedule, *id)).collect();
    Some(SlotDuty { slot, start_ms, leader: name(schedule, duty.leader), witnesses })
}

fn next_duty(schedule: &Schedule, id: GatewayId, from: Slot, unix_ms: u64) -> Option<NextDuty> {
    (from.max(1)..from.saturating_add(DUTY_HORIZON)).find_map(|slot| {
        let duty = schedule.duty(slot).ok().filter(|duty| duty.involves(id))?;
        let in_ms = if slot == from { 0 } else { schedule.genesis().slot_start_ms(slot).saturating_sub(unix_ms) };
        Some(NextDuty { slot, role: if duty.leader == id { "leader" } else { "witness" }.into(), in_ms })
    })
}

impl Server {
    pub fn status(&self) -> Status {
        let (node, schedule, now) = (self.backend.status(), self.backend.schedule(), self.backend.unix_ms());
        let (leader, witnesses) = duty(&schedule, node.slot).map(|duty| (duty.leader, duty.witnesses)).unzip();
        let (events, offences) = {
            let history = self.answers.history.lock().unwrap();
            (history.events.clone(), history.offences.clone())
        };
        let events = events.into_iter().map(|(unix_ms, event)| {
            let mut event = serde_json::json!(event);
            event["unix_ms"] = unix_ms.into();
            event
        });
        let offences = offences.into_iter().filter_map(|(unix_us, offence)| {
            let offender = offence.offender(&schedule).ok()?;
            Some(KnownOffence { offender, name: name(&schedule, offender), unix_us })
        });
        let lengths = self.lengths();
        Status {
            name: self.identity.name.clone(),
            role: if self.identity.gateway { "gateway" } else { "follower" }.into(),
            key: self.identity.key,
            version: env!("CARGO_PKG_VERSION").into(),
            chain: self.chain.hash,
            ready: node.ready,
            slot: node.slot,
            leader,
            witnesses: witnesses.unwrap_or_default(),
            clock_slot: schedule.genesis().slot_at(now),
            schedule_end: schedule.end_slot(),
            lengths,
            first_index: self.backend.log().first_index(),
            lag: node.known.saturating_sub(lengths.saved),
            idle_ms: node.idle_ms,
            next_duty: node.id.and_then(|id| next_duty(&schedule, id, node.slot, now)),
            pending: node.pending as u64,
            gateways_alive: node.gateways_alive as u64,
            waiting_for: node.waiting_for,
            safe_to_stop: node.safe_to_stop,
            offences: offences.collect(),
            events: events.collect(),
        }
    }

    pub fn convictions(&self) -> Vec<Conviction> {
        let (schedule, offences) = (self.backend.schedule(), self.answers.history.lock().unwrap().offences.clone());
        let convict = |offence: Arc<tidewater_rules::Offence>| {
            Some(Conviction { offender: offence.offender(&schedule).ok()?, offence })
        };
        offences.into_values().filter_map(convict).collect()
    }

    /// `None` for the epoch of the genesis, which nobody signs, and for a slot that is not scheduled.
    pub async fn signed_epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError> {
        let schedule = self.backend.schedule();
        let genesis = schedule.genesis();
        if slot < genesis.lookahead_slots + genesis.epoch_slots {
            return Ok(None);
        }
        match self.backend.signed_epoch(slot) {
            Some(epoch) => Ok(Some(epoch)),
            None => self.backend.ledger().epoch(slot).await,
        }
    }

    /// Adds the epoch of `slot`, which the node may have forgotten. False if there is none.
    pub async fn learn_slot(&self, schedule: &mut Schedule, slot: Slot) -> Result<bool, RpcError> {
        if schedule.epoch(slot).is_err() {
            let signed = self.signed_epoch(slot).await?;
            schedule.insert(signed.map_or_else(|| schedule.genesis().first_epoch(), |epoch| epoch.value.clone()));
        }
        Ok(schedule.epoch(slot).is_ok())
    }

    /// The duties from a slot on, as far as the schedule goes.
    pub async fn duties(&self, Slots { slot, count }: Slots) -> Result<Vec<SlotDuty>, RpcError> {
        let (first, count) = (slot.unwrap_or_else(|| self.backend.status().slot), count.unwrap_or(32));
        if count > MAX_SLOTS {
            return Err(RpcError::new(Cause::InvalidParams, format!("count must be at most {MAX_SLOTS}")));
        }
        let (mut schedule, mut duties) = (self.backend.schedule(), Vec::new());
        for slot in first..first.saturating_add(count).min(schedule.end_slot()) {
            self.learn_slot(&mut schedule, slot).await?;
            duties.extend(duty(&schedule, slot));
        }
        Ok(duties)
    }

    pub fn sign_off(&self, command: SignOff) -> Result<bool, RpcError> {
        let refuse = |why: &str| Err(RpcError::new(Cause::Unauthorized, why));
        if !command.is_signed_by(&self.chain, &self.identity.key) {
            return refuse("the command is not signed with this node's key for this chain");
        }
        if command.unix_ms.abs_diff(self.backend.unix_ms()) > SIGN_OFF_AGE_MS {
            return refuse("the command's time is more than a minute from this node's clock");
        }
        if !self.identity.gateway {
            return Err(tidewater_rules::Refusal::NotAGateway.into());
        }
        tracing::warn!(slot = command.slot, "the operator has signed a slot off");
        self.backend.sign_off(command.slot);
        Ok(true)
    }
}
