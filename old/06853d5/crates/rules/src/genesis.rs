//! The genesis file: the one thing that a reader has to trust.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChainId, Epoch, Hash, Invalid, Member, PublicKey, SLOT_MS, Slot, error::require};

/// A replica of the base ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    pub name: String,
    pub key: PublicKey,
    /// `host:port` of its TCP service.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u32,
    pub name: String,
    /// When slot 0 starts, in Unix milliseconds.
    pub time_ms: u64,
    pub block_ms: u64,
    /// The usual length of an epoch.
    pub epoch_slots: u64,
    /// How far ahead the ledger keeps the schedule, and so how long it can stall unnoticed.
    pub lookahead_slots: u64,
    /// How long a takeover waits for missing witnesses before it makes do with three.
    pub grace_ms: u64,
    /// How many blocks victims have for their claims.
    pub claim_blocks: u64,
    /// What a gateway must stake. Those of the genesis start with this stake.
    pub stake: u64,
    pub ledger: Vec<Replica>,
    pub gateways: Vec<Member>,
    /// Opening balances on the ledger.
    pub balances: Vec<(PublicKey, u64)>,
}

impl Genesis {
    /// A genesis with the default settings.
    pub fn new(name: &str, time_ms: u64, ledger: Vec<Replica>, gateways: Vec<Member>) -> Genesis {
        Genesis {
            version: 1,
            name: name.into(),
            time_ms,
            block_ms: 12_000,
            epoch_slots: 32,
            lookahead_slots: 150,
            grace_ms: 2_000,
            claim_blocks: 5,
            stake: 1_000_000_000,
            ledger,
            gateways,
            balances: Vec::new(),
        }
    }

    /// Reads and validates the JSON of a genesis file.
    pub fn from_json(text: &str) -> Result<Genesis, String> {
        let genesis: Genesis = serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|e| e.to_string())?;
        genesis.validate().map_err(|e| e.to_string())?;
        Ok(genesis)
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        require(self.version == 1, "the genesis version is not 1")?;
        require(!self.ledger.is_empty(), "the ledger has no replica")?;
        let replicas: BTreeSet<_> = self.ledger.iter().map(|replica| replica.key).collect();
        require(replicas.len() == self.ledger.len(), "two ledger replicas share a key")?;
        let weak = replicas.iter().chain(self.gateways.iter().map(|gateway| &gateway.key)).any(PublicKey::is_weak);
        require(!weak, "a key has small order, so anyone can sign for it")?;
        require((100..=600_000).contains(&self.block_ms), "block_ms must be from 100 to 600000")?;
        require((1..=10_000).contains(&self.epoch_slots), "epoch_slots must be from 1 to 10000")?;
        require((1..=100_000).contains(&self.lookahead_slots), "lookahead_slots must be from 1 to 100000")?;
        require(self.lookahead_slots * SLOT_MS > self.block_ms, "lookahead_slots must cover more than one block")?;
        require(self.grace_ms <= 600_000, "grace_ms must be at most 600000")?;
        require((1..=1_000_000).contains(&self.claim_blocks), "claim_blocks must be from 1 to 1000000")?;
        require(self.supply().is_some(), "the stakes and balances add up to more than 64 bits hold")?;
        self.first_epoch().validate()
    }

    /// All the money that there will ever be, unless the sum overflows.
    pub fn supply(&self) -> Option<u64> {
        let stakes = self.stake.checked_mul(self.gateways.len() as u64)?;
        self.balances.iter().try_fold(stakes, |sum, (_, balance)| sum.checked_add(*balance))
    }

    pub fn chain(&self) -> ChainId {
        ChainId::new(Hash::tagged("genesis", self))
    }

    /// The epoch that needs no word from the ledger.
    pub fn first_epoch(&self) -> Epoch {
        let end_slot = self.lookahead_slots + self.epoch_slots;
        Epoch { number: 0, first_slot: 0, end_slot, seed: self.chain().hash, members: self.gateways.clone() }
    }

    pub fn slot_at(&self, unix_ms: u64) -> Slot {
        unix_ms.saturating_sub(self.time_ms) / SLOT_MS
    }

    pub fn slot_start_ms(&self, slot: Slot) -> u64 {
        self.time_ms.saturating_add(slot.saturating_mul(SLOT_MS))
    }

    /// How many replicas must sign a statement of the ledger.
    pub fn ledger_majority(&self) -> usize {
        self.ledger.len() / 2 + 1
    }
}
