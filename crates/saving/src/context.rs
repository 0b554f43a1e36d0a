//! What all parts of the saving path share: identity, schedule, time, what is known of the network, and the way out.
//!
//! The rest of a node sends through it too, so that all outputs keep their order.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Deref,
};

use tidewater_fees::{Budget, Collector, Meter};
use tidewater_messages::{Delivery, Event, Message, Output};
use tidewater_rules::{Duty, GatewayId, Hash, PublicKey, Slot};
use tidewater_safety::{Core, Signer, Unsynced};
use tidewater_time::Moment;

use crate::{Client, Distance, Loss, Uplink};

/// A statement that waits for the disk, where it then goes if it is for peers, and when it began to wait.
pub struct Deferred {
    pub statement: Unsynced,
    pub to: Vec<GatewayId>,
    pub delivery: Delivery,
    pub began: Moment,
}

pub struct Context {
    /// The node's identity, schedule and time are read through this.
    pub signer: Signer,
    outputs: Vec<Output>,
    /// Messages to itself.
    pub loopback: VecDeque<Message>,
    /// Oldest first.
    pub deferred: VecDeque<Deferred>,
    pub loss: Loss,
    pub distance: Distance,
    pub uplink: Uplink,
    /// Its part in fees. Only a gateway has a meter.
    pub budget: Budget<Client>,
    pub meter: Option<Meter>,
    pub collector: Collector,
    /// The gateways that its links have found to be near.
    pub(crate) neighbours: BTreeSet<GatewayId>,
    /// What it shares with each gateway, for the tags of pooled batches.
    secrets: BTreeMap<GatewayId, Option<Hash>>,
    random: u64,
}

impl Deref for Context {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.signer
    }
}

impl Context {
    pub fn new(signer: Signer, seed: u64) -> Context {
        let (outputs, loopback, deferred, loss, distance, uplink, neighbours, secrets) = Default::default();
        let (budget, meter, collector) = Default::default();
        Context {
            signer,
            outputs,
            loopback,
            deferred,
            loss,
            distance,
            uplink,
            budget,
            meter,
            collector,
            neighbours,
            secrets,
            random: seed,
        }
    }

    /// SplitMix64.
    pub fn random(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ (self.random >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub(crate) fn secret_with(&mut self, gateway: GatewayId) -> Option<Hash> {
        let key = self.schedule.key(gateway).ok()?;
        *self.secrets.entry(gateway).or_insert_with(|| self.signer.secret_with(&key))
    }

    /// Works out a few of the secrets that it lacks. All at once would hold up the start of its turn to lead.
    pub(crate) fn prepare_secrets(&mut self, audience: &[GatewayId]) {
        self.secrets.retain(|id, _| audience.binary_search(id).is_ok());
        let lacking = Vec::from_iter(audience.iter().filter(|id| !self.secrets.contains_key(id)).take(4));
        lacking.into_iter().for_each(|id| _ = self.secret_with(*id));
    }

    /// Gateways in one zone are taken to be near each other. That only ever bears on speed.
    pub(crate) fn share_a_zone(&self, one: GatewayId, other: GatewayId) -> bool {
        let zone = |id: GatewayId| self.schedule.member(id).map(|member| member.whole_zone());
        zone(one) == zone(other)
    }

    /// The other witnesses of `duty`: those in the zone of `witness` first, and each kind from the one after it on.
    pub(crate) fn neighbours(&self, duty: &Duty, witness: GatewayId) -> impl Iterator<Item = GatewayId> {
        let place = duty.witnesses.iter().position(|id| *id == witness);
        let others =
            place.into_iter().flat_map(|place| duty.witnesses[place + 1..].iter().chain(&duty.witnesses[..place]));
        let is_near = move |id: &GatewayId| self.share_a_zone(*id, witness);
        others.clone().copied().filter(is_near).chain(others.copied().filter(move |id| !is_near(id)))
    }

    pub fn keys(&self, gateways: impl IntoIterator<Item = GatewayId>) -> Vec<PublicKey> {
        let others = gateways.into_iter().filter(|id| Some(*id) != self.me);
        others.filter_map(|id| self.schedule.key(id).ok()).collect()
    }

    /// Sends to gateways in this order, among which it may be itself.
    pub fn send(&mut self, to: impl IntoIterator<Item = GatewayId>, delivery: Delivery, message: Message) {
        let mut named = BTreeSet::new();
        let to = Vec::from_iter(to.into_iter().filter(|id| named.insert(*id)));
        if self.me.is_some_and(|me| to.contains(&me)) {
            self.loopback.push_back(message.clone());
        }
        self.send_keys(self.keys(to), delivery, message);
    }

    pub fn send_keys(&mut self, to: Vec<PublicKey>, delivery: Delivery, message: Message) {
        if !to.is_empty() {
            self.outputs().push(Output::Send { to, delivery, message });
        }
    }

    /// All that is to be done so far, in order, with the core's effects in their places.
    pub fn outputs(&mut self) -> &mut Vec<Output> {
        self.outputs.extend(self.signer.effects().map(Output::from));
        &mut self.outputs
    }

    pub fn event(&mut self, event: Event) {
        self.outputs().push(Output::Event(event));
    }

    pub fn stage(&mut self, stage: &'static str, began: Moment) {
        self.event(Event::Stage { stage, took: self.since(began) });
    }

    /// Sends a vote to the leader of `slot`, once the journal is on disk. Under rules that it lacks, any member may be that.
    pub fn tell_leader(&mut self, slot: Slot, vote: Unsynced) {
        let members =
            || self.schedule.epoch(slot).iter().flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
        let to = self.leader(slot).map_or_else(members, |leader| vec![leader]);
        self.send_when_synced(to, Delivery::Urgent, vote);
    }

    pub fn send_when_synced(&mut self, to: Vec<GatewayId>, delivery: Delivery, statement: Unsynced) {
        // A disk that is stuck for long loses nothing by dropping what is repeated. The rest each have a record, and the journal
        // bounds those. The first shows how long the disk has been stuck.
        if self.deferred.len() >= 4_096
            && let Some(place) = self.deferred.iter().skip(1).position(|next| next.statement.is_repeated())
        {
            self.deferred.remove(1 + place);
        }
        self.deferred.push_back(Deferred { statement, to, delivery, began: self.now });
    }
}
