//! The node's status and the schedule.

use std::sync::Arc;

use tidewater_client::wire::{
    Cause, Conviction, KnownOffence, NextDuty, Remedy, RpcError, RulesStatus, SlotDuty, Slots, Status,
};
use tidewater_protocol::UnreadyReason;
use tidewater_rules::{GatewayId, Schedule, SignedEpoch, Slot};
use tokio::sync::SemaphorePermit;

use crate::{listener::Peer, server::Server};

const MAX_SLOTS: u64 = 256;
/// How far ahead the next duty is looked for: in any epoch, a member's turn to lead comes sooner.
const DUTY_HORIZON: u64 = 1024;

pub(crate) fn name(schedule: &Schedule, id: GatewayId) -> String {
    schedule.member(id).map_or_else(|| id.to_string(), |member| member.name.clone())
}

fn next_duty(schedule: &Schedule, id: GatewayId, from: Slot, unix_ms: u64) -> Option<NextDuty> {
    from.max(Slot(1)).until(from.saturating_add(DUTY_HORIZON)).find_map(|slot| {
        let duty = schedule.duty(slot).ok().filter(|duty| duty.involves(id))?;
        let in_ms = if slot == from { 0 } else { schedule.genesis().slot_start_ms(slot).saturating_sub(unix_ms) };
        Some(NextDuty { slot, role: if duty.leader == id { "leader" } else { "witness" }.into(), in_ms })
    })
}

fn remedy(node: &tidewater_protocol::Status) -> Remedy {
    match node.attendance.remedy {
        _ if node.hindrance == Some(UnreadyReason::LacksRules) => Remedy::Upgrade,
        tidewater_protocol::Remedy::Gateways => Remedy::Gateways,
        tidewater_protocol::Remedy::SignOff(slot) => Remedy::SignOff(slot),
        tidewater_protocol::Remedy::Ledger => Remedy::Ledger,
        tidewater_protocol::Remedy::Adoption => Remedy::Adoption,
    }
}

impl Server {
    pub fn status(&self) -> Status {
        let (node, schedule) = (self.backend.status(), self.backend.schedule());
        let now = node.stand_in_ms.unwrap_or_else(|| self.backend.unix_ms());
        let (leader, witnesses) = SlotDuty::of(&schedule, node.slot).map(|duty| (duty.leader, duty.witnesses)).unzip();
        let (events, offences, lost_turn) = {
            let history = self.answers.history.lock().unwrap();
            (history.events.clone(), history.offences.clone(), history.lost_turn.clone())
        };
        let events = events.into_iter().map(|(unix_ms, event)| {
            let mut event = serde_json::json!(event);
            event["unix_ms"] = unix_ms.into();
            event
        });
        let offences =
            offences.into_iter().map(|(unix_us, (held, name))| KnownOffence { offender: held.offender, name, unix_us });
        let lengths = self.lengths();
        let peers = self.backend.peers(&node);
        Status {
            name: self.identity.name.clone(),
            role: if self.identity.gateway { "gateway" } else { "follower" }.into(),
            key: self.identity.key,
            version: env!("CARGO_PKG_VERSION").into(),
            chain: self.chain.hash,
            settings_hash: self.backend.settings_hash(),
            ready: node.ready && self.admission_trouble().is_none(),
            slot: node.slot,
            leader,
            witnesses: witnesses.unwrap_or_default(),
            clock_slot: schedule.genesis().slot_at(now),
            clock_warning: self.backend.clock_warning(),
            network_warning: self.backend.network_warning(),
            schedule_end: schedule.end_slot(),
            rules: RulesStatus::of(&schedule, node.slot, self.backend.adoption().as_ref()),
            lengths,
            first_index: self.backend.log().first_index(),
            lag: node.known.saturating_sub(lengths.saved),
            idle_ms: node.idle_ms,
            next_duty: node.id.and_then(|id| next_duty(&schedule, id, node.slot, now)),
            pending: node.pending as u64,
            gateways_alive: node.gateways_alive as u64,
            margin: self.backend.margin(&node),
            ledger_height: Some(self.backend.ledger_head().borrow().as_ref().map_or(0, |block| block.height)),
            remedy: node.waiting_for.is_some().then(|| remedy(&node)),
            waiting_for: node.waiting_for,
            missing: peers.iter().filter(|peer| peer.missing).map(|peer| peer.name.clone()).collect(),
            peers,
            registration: self.backend.registration(),
            declines: node.attendance.declines.map(Into::into),
            lost_turn,
            safe_to_stop: node.safe_to_stop,
            offences: offences.collect(),
            events: events.collect(),
        }
    }

    pub fn why_not_ready(&self) -> Option<String> {
        self.hindrance().or_else(|| self.admission_trouble())
    }

    fn hindrance(&self) -> Option<String> {
        let node = Some(self.backend.status()).filter(|node| !node.ready)?;
        let (hindrance, lag) =
            (node.hindrance.unwrap_or(UnreadyReason::Starting), node.known.saturating_sub(node.held));
        let missing = self.backend.peers(&node).into_iter().filter(|peer| peer.missing);
        let missing: Vec<String> = missing.map(|peer| peer.to_string()).collect();
        let is_its_own = matches!(
            hindrance,
            UnreadyReason::Unregistered
                | UnreadyReason::Unscheduled
                | UnreadyReason::AwaitsSlashings
                | UnreadyReason::DiskStuck
        );
        let reason = match node.waiting_for {
            _ if is_its_own => hindrance.words().into(),
            Some(what) if !missing.is_empty() => format!("it is waiting for {what}; missing: {}", missing.join(", ")),
            Some(what) => format!("it is waiting for {what}"),
            None if hindrance == UnreadyReason::CatchingUp && lag > 0 => format!("it lacks {lag} saved entries"),
            None if hindrance == UnreadyReason::StandsStill => {
                format!("it has not seen the log grow for {} s", node.idle_ms / 1_000)
            }
            None => hindrance.words().into(),
        };
        Some(self.backend.network_warning().into_iter().fold(reason, |reason, warning| reason + "; " + &warning))
    }

    pub fn convictions(&self) -> Vec<Conviction> {
        self.answers.history.lock().unwrap().offences.values().map(|(held, _)| held.clone()).collect()
    }

    fn is_in_first_epoch(&self, slot: Slot) -> bool {
        let schedule = self.backend.schedule();
        slot.0 < schedule.genesis().lookahead_slots + schedule.genesis().epoch_slots
    }

    /// `None` for the epoch of the genesis, which nobody signs, and for a slot that is not scheduled.
    pub async fn signed_epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError> {
        if self.is_in_first_epoch(slot) {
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
}

impl Peer {
    /// One of the client's places at the ledger, if the epoch of `slot` has to be fetched from there.
    pub async fn place_for_epoch(&self, slot: Slot) -> Option<SemaphorePermit<'_>> {
        if self.is_in_first_epoch(slot) || self.backend.signed_epoch(slot).is_some() {
            return None;
        }
        self.quota.ledger_calls.acquire().await.ok()
    }

    /// The duties from a slot on, as far as the schedule goes.
    pub async fn duties(&self, Slots { slot, count }: Slots) -> Result<Vec<SlotDuty>, RpcError> {
        let (first, count) = (slot.unwrap_or_else(|| self.backend.status().slot), count.unwrap_or(32));
        if count > MAX_SLOTS {
            return Err(RpcError::new(Cause::InvalidParams, format!("count must be at most {MAX_SLOTS}")));
        }
        let (mut schedule, mut duties) = (self.backend.schedule(), Vec::new());
        for slot in first.until(first.saturating_add(count).min(schedule.end_slot())) {
            let _place = if schedule.epoch(slot).is_err() { self.place_for_epoch(slot).await } else { None };
            self.learn_slot(&mut schedule, slot).await?;
            duties.extend(SlotDuty::of(&schedule, slot));
        }
        Ok(duties)
    }
}
