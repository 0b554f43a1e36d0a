//! The gateways that have staked, and what the settled log shows of their presence.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{GatewayId, Genesis, MAX_GATEWAYS, Member, PublicKey, Schedule, Slot};

use crate::{BatchSummary, Rejection, rejection::ensure};

/// The most registrations: a full set, and room for those that are joining or leaving.
const MAX_REGISTERED: usize = 4 * MAX_GATEWAYS;
/// An absent gateway has missed at least this many turns as leader in a row.
const ABSENT_TURNS: u32 = 3;
/// A longer run of empty slots means that the whole chain stood still, which says nothing about their leaders.
const MAX_SKIPPED_SLOTS: Slot = 32;
/// A stake stays locked for this many claim windows after its last duty has settled, so that proofs can arrive.
const LOCKED_WINDOWS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// In the set, or waiting for a place in it.
    Active,
    Leaving,
    /// Silent for long while the chain ran. It keeps its stake, and may rejoin.
    Absent,
    Slashed,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Gateway {
    pub member: Member,
    pub stake: u64,
    pub standing: Standing,
    /// It answers for what its key signs from this slot on: the first of its first epoch.
    pub first_slot: Option<Slot>,
    /// One past the last slot of the last published epoch that has it. Zero if none has.
    pub end_slot: Slot,
    /// The block from which its stake can be withdrawn. Known once a checkpoint of a set without it has settled.
    pub unlock_height: Option<u64>,
    /// A settled batch has shown its signature since it last entered the set. True for those of the genesis.
    pub seen: bool,
    /// Slots that ran since its signature was last seen.
    pub quiet_slots: u64,
    /// Its own slots that were skipped in that time.
    pub missed_turns: u32,
}

impl Gateway {
    fn new(member: Member, stake: u64) -> Gateway {
        let (standing, first_slot, unlock_height) = (Standing::Active, None, None);
        let (end_slot, quiet_slots, missed_turns) = (0, 0, 0);
        Gateway { member, stake, standing, first_slot, end_slot, unlock_height, seen: false, quiet_slots, missed_turns }
    }

    /// Whether the evidence says that it can be counted on for a quorum.
    pub(crate) fn is_live(&self) -> bool {
        self.seen && self.missed_turns == 0 && self.standing != Standing::Slashed
    }

    pub(crate) fn end_silence(&mut self) {
        (self.quiet_slots, self.missed_turns) = (0, 0);
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registry {
    pub gateways: BTreeMap<GatewayId, Gateway>,
    next_id: u64,
}

impl Registry {
    pub fn new(genesis: &Genesis) -> Registry {
        let end_slot = genesis.first_epoch().end_slot;
        let founder = |member: &Member| {
            let gateway = Gateway::new(member.clone(), genesis.stake);
            (member.id, Gateway { first_slot: Some(0), end_slot, seen: true, ..gateway })
        };
        let next_id = genesis.gateways.last().map_or(0, |member| u64::from(member.id) + 1);
        Registry { gateways: genesis.gateways.iter().map(founder).collect(), next_id }
    }

    pub fn by_key(&self, key: &PublicKey) -> Option<&Gateway> {
        self.gateways.values().find(|gateway| gateway.member.key == *key)
    }

    /// The gateway that may give orders with this key.
    pub fn operated_by(&mut self, key: &PublicKey) -> Result<&mut Gateway, Rejection> {
        let gateway = self.gateways.values_mut().find(|gateway| gateway.member.key == *key);
        let gateway = gateway.ok_or(Rejection::NotRegistered)?;
        ensure(gateway.standing != Standing::Slashed, Rejection::Slashed)?;
        Ok(gateway)
    }

    /// The id that a new gateway with this key and name would get.
    pub fn vacancy(&self, genesis: &Genesis, key: &PublicKey, name: &str) -> Result<GatewayId, Rejection> {
        let key_free = self.by_key(key).is_none() && genesis.ledger.iter().all(|replica| replica.key != *key);
        ensure(key_free, Rejection::Taken("key".into()))?;
        ensure(self.gateways.values().all(|gateway| gateway.member.name != name), Rejection::Taken("name".into()))?;
        let id = GatewayId::try_from(self.next_id).ok().filter(|_| self.gateways.len() < MAX_REGISTERED);
        id.ok_or(Rejection::TooMany("gateways".into()))
    }

    pub fn register(&mut self, member: Member, stake: u64) {
        self.next_id = u64::from(member.id) + 1;
        self.gateways.insert(member.id, Gateway::new(member, stake));
    }

    /// Ends a registration whose stake is unlocked at `height`, and gives the stake.
    pub fn withdraw(&mut self, key: &PublicKey, height: u64) -> Result<u64, Rejection> {
        let gateway = self.operated_by(key)?;
        let unlocked = gateway.unlock_height.is_some_and(|unlock| unlock <= height);
        ensure(unlocked, Rejection::Locked)?;
        let (id, stake) = (gateway.member.id, gateway.stake);
        self.gateways.remove(&id);
        Ok(stake)
    }

    /// Starts the last wait of each gateway whose duties all lie before the settled checkpoint in slot `settled`.
    pub fn start_unlocking(&mut self, genesis: &Genesis, settled: Slot, height: u64) {
        for gateway in self.gateways.values_mut() {
            if gateway.standing != Standing::Active && gateway.end_slot <= settled {
                gateway.unlock_height.get_or_insert(height + Registry::locked_blocks(genesis));
            }
        }
    }

    pub fn locked_blocks(genesis: &Genesis) -> u64 {
        LOCKED_WINDOWS * genesis.claim_blocks
    }

    /// Learns who is present from a batch that continues a log which ended in slot `last`.
    ///
    /// Silence is counted in slots that ran, never in time, so a ledger that hears nothing concludes nothing. A
    /// certificate shows only the fastest signers, so silence alone is not enough either: a gateway that is merely slow
    /// still leads its slots.
    pub fn observe(&mut self, schedule: &Schedule, mut last: Slot, batch: &BatchSummary) {
        for &slot in &batch.opened[batch.opened.partition_point(|slot| *slot <= last)..] {
            let skipped = if slot - last <= MAX_SKIPPED_SLOTS { last + 1..slot } else { 0..0 };
            for duty in skipped.filter_map(|skipped| schedule.duty(skipped).ok()) {
                self.gateways.entry(duty.leader).and_modify(|gateway| gateway.missed_turns += 1);
            }
            for member in schedule.epoch(slot).iter().flat_map(|epoch| &epoch.members) {
                self.gateways.entry(member.id).and_modify(|gateway| gateway.quiet_slots += 1);
            }
            last = slot;
        }
        let absent_slots = 2 * schedule.genesis().lookahead_slots;
        for gateway in self.gateways.values_mut() {
            if batch.signers.contains(&gateway.member.id) {
                gateway.seen = true;
                gateway.end_silence();
            }
            let silent = gateway.missed_turns >= ABSENT_TURNS && gateway.quiet_slots >= absent_slots;
            match gateway.standing {
                Standing::Active if silent => gateway.standing = Standing::Absent,
                Standing::Absent if !silent => (gateway.standing, gateway.unlock_height) = (Standing::Active, None),
                _ => {}
            }
        }
    }
}
