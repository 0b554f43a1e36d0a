//! What every lie needs: the key, the schedule, the peers, and the way out.

use std::collections::{BTreeSet, VecDeque};

use fastrand::Rng;
use tidewater_protocol::{Delivery, Message, Now, Output};
use tidewater_rules::{ChainId, Duty, GatewayId, PublicKey, Schedule, SecretKey, Slot};

use crate::{Deed, Lie, Signed};

const MAX_PEERS: usize = 4_096;
const MAX_DEEDS: usize = 256;

pub struct Stage {
    pub key: SecretKey,
    pub schedule: Schedule,
    pub lies: BTreeSet<Lie>,
    pub rng: Rng,
    pub now: Now,
    /// The slot that is extending the log.
    pub running: Slot,
    /// The gateways heard from lately.
    pub alive: Vec<GatewayId>,
    /// Nodes outside the schedule that it can reach.
    pub followers: BTreeSet<PublicKey>,
    pub outputs: Vec<Output>,
    pub deeds: VecDeque<Deed>,
    pub reported: BTreeSet<(Slot, Lie, bool)>,
}

impl Stage {
    pub fn is_on(&self, lie: Lie) -> bool {
        self.lies.contains(&lie)
    }

    pub fn chain(&self) -> &ChainId {
        self.schedule.chain()
    }

    pub fn me(&self) -> Option<GatewayId> {
        self.schedule.id_of(&self.key.public())
    }

    pub fn duty(&self, slot: Slot) -> Option<Duty> {
        self.schedule.duty(slot).ok().copied()
    }

    pub fn leads(&self, slot: Slot) -> bool {
        self.duty(slot).is_some_and(|duty| Some(duty.leader) == self.me())
    }

    pub fn keys(&self, gateways: impl IntoIterator<Item = GatewayId>) -> Vec<PublicKey> {
        gateways.into_iter().filter_map(|id| self.schedule.key(id).ok()).collect()
    }

    pub fn meet(&mut self, peer: PublicKey) {
        if self.followers.len() < MAX_PEERS && self.schedule.id_of(&peer).is_none() {
            self.followers.insert(peer);
        }
    }

    /// The running slot's gateways and the followers that it knows, without itself.
    pub fn peers(&self) -> Vec<PublicKey> {
        let members = self.schedule.epoch(self.running).into_iter().flat_map(|epoch| &epoch.members);
        let all = members.map(|member| member.key).chain(self.followers.iter().copied());
        all.filter(|key| *key != self.key.public()).collect()
    }

    pub fn send(&mut self, mut to: Vec<PublicKey>, message: Message) {
        to.sort_unstable();
        to.dedup();
        to.retain(|key| *key != self.key.public());
        if !to.is_empty() {
            self.outputs.push(Output::Send { to, delivery: Delivery::Urgent, message });
        }
    }

    pub fn report(&mut self, lie: Lie, slot: Slot, signed: Vec<Signed>) {
        let is_seal = matches!(signed.first(), Some(Signed::Seal(_)));
        if !self.reported.insert((slot, lie, is_seal)) {
            return;
        }
        if self.reported.len() > MAX_DEEDS {
            self.reported.pop_first();
        }
        if self.deeds.len() == MAX_DEEDS {
            self.deeds.pop_front();
        }
        self.deeds.push_back(Deed { lie, slot, unix_ms: self.now.unix_ms, signed });
    }
}
