//! The gateways that have staked, and what the settled log shows of their presence.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{FIRST_NAMED_RULES, GatewayId, Genesis, MAX_GATEWAYS, Member, PublicKey, Schedule, Slot, Terms};

use crate::{
    BatchSummary, Rejection, adoption::Lagging, doubt::Doubt, history::TermsHistory, owners::Owners, rejection::ensure,
    replacement::RETIRING_RULES,
};

/// The most registrations: a full set, and room for those that are joining or leaving.
const MAX_REGISTERED: usize = 4 * MAX_GATEWAYS;
/// An absent gateway has missed at least this many turns as leader in a row.
const ABSENT_TURNS: u32 = 3;
/// A longer run of empty slots means that the whole chain stood still, which says nothing about their leaders.
const MAX_SKIPPED_SLOTS: u64 = 32;
/// A stake stays locked for this many claim windows after its last duty has settled, so that proofs can arrive.
pub(crate) const LOCKED_WINDOWS: u64 = 10;
/// Twice the default lookahead: ten minutes.
const MAX_ABSENT_SLOTS: u64 = 300;

/// How long a gateway may be silent, or lack ordered rules, before it is dropped.
pub(crate) fn absent_slots(terms: &Terms) -> u64 {
    (2 * terms.lookahead_slots).min(if terms.rules >= FIRST_NAMED_RULES { MAX_ABSENT_SLOTS } else { u64::MAX })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// In the set, or waiting for a place in it.
    Active,
    Leaving,
    /// Silent for long while the chain ran, or without rules that a quorum has ordered. It keeps its stake, and may rejoin.
    Absent,
    Slashed,
}

impl Standing {
    pub const ALL: [Standing; 4] = [Standing::Active, Standing::Leaving, Standing::Absent, Standing::Slashed];

    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            Standing::Active => "active",
            Standing::Leaving => "leaving",
            Standing::Absent => "absent",
            Standing::Slashed => "slashed",
        }
    }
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
        let (end_slot, quiet_slots, missed_turns) = (Slot(0), 0, 0);
        Gateway { member, stake, standing, first_slot, end_slot, unlock_height, seen: false, quiet_slots, missed_turns }
    }

    /// Whether the evidence says that it can be counted on for a quorum.
    pub(crate) fn is_live(&self) -> bool {
        self.seen && self.missed_turns == 0 && self.standing != Standing::Slashed
    }

    pub(crate) fn unslashed(&self) -> Result<&Gateway, Rejection> {
        ensure(self.standing != Standing::Slashed, Rejection::Slashed).map(|()| self)
    }

    pub(crate) fn is_unlocked(&self, height: u64) -> bool {
        self.unlock_height.is_some_and(|unlock| unlock <= height)
    }

    pub(crate) fn rejoin(&mut self) {
        if self.standing != Standing::Active {
            (self.standing, self.unlock_height) = (Standing::Active, None);
            self.seen &= self.missed_turns == 0;
            self.end_silence();
        }
    }

    pub(crate) fn end_silence(&mut self) {
        (self.quiet_slots, self.missed_turns) = (0, 0);
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registry {
    pub gateways: BTreeMap<GatewayId, Gateway>,
    next_id: u64,
    /// A snapshot has it at its end.
    #[borsh(skip)]
    pub doubt: Doubt,
    /// And this.
    #[borsh(skip)]
    pub lagging: Lagging,
    /// And these three.
    #[borsh(skip)]
    pub owners: Owners,
    /// For each id that has no stake of its own since a key was replaced, the id that has it.
    #[borsh(skip)]
    pub stakers: BTreeMap<GatewayId, GatewayId>,
    #[borsh(skip)]
    pub unproven: BTreeSet<GatewayId>,
    /// The new keys whose nodes answer the roll call, as of the block that is being sealed. No snapshot has it.
    #[borsh(skip)]
    pub answering: BTreeSet<GatewayId>,
}

impl Registry {
    pub fn new(genesis: &Genesis) -> Registry {
        let end_slot = genesis.first_epoch().end_slot;
        let founder = |member: &Member| {
            let gateway = Gateway::new(member.clone(), genesis.stake);
            (member.id, Gateway { first_slot: Some(Slot(0)), end_slot, seen: true, ..gateway })
        };
        let next_id = genesis.gateways.last().map_or(0, |member| u64::from(member.id) + 1);
        Registry {
            gateways: genesis.gateways.iter().map(founder).collect(),
            next_id,
            doubt: Doubt::default(),
            lagging: Lagging::default(),
            owners: Owners::default(),
            stakers: BTreeMap::new(),
            unproven: BTreeSet::new(),
            answering: BTreeSet::new(),
        }
    }

    pub fn by_key(&self, key: &PublicKey) -> Option<&Gateway> {
        self.gateways.values().find(|gateway| gateway.member.key == *key)
    }

    /// The gateway that may give orders with this key.
    pub fn operated_by(&mut self, key: &PublicKey) -> Result<&mut Gateway, Rejection> {
        let gateway = self.gateways.values_mut().find(|gateway| gateway.member.key == *key);
        let gateway = gateway.ok_or(Rejection::NotRegistered)?;
        gateway.unslashed()?;
        Ok(gateway)
    }

    /// The id that a new gateway with this key and name would get.
    pub fn vacancy(&self, genesis: &Genesis, key: &PublicKey, name: Option<&str>) -> Result<GatewayId, Rejection> {
        let key_free = self.by_key(key).is_none() && genesis.ledger.iter().all(|replica| replica.key != *key);
        ensure(key_free, Rejection::Taken("key".into()))?;
        let name_free = self.gateways.values().all(|gateway| Some(&*gateway.member.name) != name);
        ensure(name_free, Rejection::Taken("name".into()))?;
        let id = GatewayId::try_from(self.next_id).ok().filter(|_| self.gateways.len() < MAX_REGISTERED);
        id.ok_or(Rejection::TooMany("gateways".into()))
    }

    pub fn register(&mut self, member: Member, stake: u64) -> &mut Gateway {
        self.next_id = u64::from(member.id) + 1;
        self.gateways.entry(member.id).or_insert(Gateway::new(member, stake))
    }

    /// Starts the last wait of each gateway whose duties all lie before the settled checkpoint in slot `settled`.
    pub fn start_unlocking(&mut self, genesis: &Genesis, history: &TermsHistory, settled: Slot, height: u64) {
        let retires_keys = history.at(genesis, Slot::MAX).rules >= RETIRING_RULES;
        for gateway in self.gateways.values_mut() {
            if gateway.standing != Standing::Active && gateway.end_slot <= settled {
                let last_duty = history.at(genesis, gateway.end_slot.saturating_sub(1));
                let full_wait = height + LOCKED_WINDOWS * last_duty.claim_blocks;
                let unlock_height = gateway.unlock_height.get_or_insert(full_wait);
                // Under earlier rules, a charge may have lengthened a replaced key's wait.
                if retires_keys && self.stakers.contains_key(&gateway.member.id) {
                    *unlock_height = full_wait.min(*unlock_height);
                }
            }
        }
    }

    /// Learns who is present from a batch that continues a log which ended in slot `last`.
    ///
    /// Silence is counted in slots that ran, never in time, so a ledger that hears nothing concludes nothing. A
    /// certificate shows only the fastest signers, so silence alone is not enough either: a gateway that is merely slow
    /// still leads its slots.
    pub fn observe(&mut self, schedule: &Schedule, mut last: Slot, batch: &BatchSummary) {
        self.doubt.note_batch(schedule, last, batch);
        for &slot in &batch.opened[batch.opened.partition_point(|slot| *slot <= last)..] {
            let skipped = if slot - last <= MAX_SKIPPED_SLOTS { (last + 1).until(slot) } else { slot.until(slot) };
            for duty in skipped.filter_map(|skipped| schedule.duty(skipped).ok()) {
                self.gateways.entry(duty.leader).and_modify(|gateway| gateway.missed_turns += 1);
            }
            for member in schedule.epoch(slot).iter().flat_map(|epoch| &epoch.members) {
                self.gateways.entry(member.id).and_modify(|gateway| gateway.quiet_slots += 1);
            }
            last = slot;
        }
        let absent_slots = absent_slots(&schedule.newest_terms());
        for gateway in self.gateways.values_mut() {
            if batch.signers.contains(&gateway.member.id) {
                gateway.seen = true;
                gateway.end_silence();
            }
            let silent = gateway.missed_turns >= ABSENT_TURNS && gateway.quiet_slots >= absent_slots;
            match gateway.standing {
                Standing::Active if silent => gateway.standing = Standing::Absent,
                Standing::Absent if !silent && !self.lagging.has(gateway) => {
                    (gateway.standing, gateway.unlock_height) = (Standing::Active, None)
                }
                _ => {}
            }
        }
    }
}
