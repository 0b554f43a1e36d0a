//! The genesis file: the one thing that a reader has to trust.

mod name;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ChainId, Epoch, Fees, GatewayId, Hash, Invalid, LATEST_RULES, Member, Money, PublicKey, SLOT_MS, Slot, Terms,
    error::require, layout::is_zero, naming,
};

/// The first version of the file whose founders' names are checked.
const CHECKED_NAMES_VERSION: u32 = 5;

/// A replica of the base ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    pub name: String,
    pub key: PublicKey,
    /// `host:port` of its service, which is QUIC.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The version of the rules that the chain starts on. Later epochs may name a higher one, and other settings.
    pub version: u32,
    pub name: String,
    /// When slot 0 starts, in Unix milliseconds.
    pub time_ms: u64,
    pub block_ms: u64,
    /// The usual length of an epoch.
    pub epoch_slots: u64,
    /// How far ahead the ledger keeps the schedule, and so how long it can stall unnoticed.
    pub lookahead_slots: u64,
    /// Has no effect. It is part of the id of the chains that name it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub grace_ms: u64,
    /// How many blocks victims have for their claims.
    pub claim_blocks: u64,
    /// What a gateway must stake. Those of the genesis start with this stake.
    pub stake: u64,
    pub ledger: Vec<Replica>,
    pub gateways: Vec<Member>,
    /// Opening balances on the ledger.
    pub balances: Vec<(PublicKey, u64)>,
    /// The keys that decide about the founders' stakes from the first block, in the order of the gateways' ids.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owners: Option<Vec<(GatewayId, PublicKey)>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub money: Option<Money>,
    /// Stands for `version` in the chain's id, which seeds the draw. No file can set it. The simulators do, so that the seed
    /// which a test keeps for an old bug draws the same duties under later rules.
    #[serde(skip)]
    pub version_in_id: Option<u32>,
}

impl Genesis {
    /// A genesis with the default settings.
    pub fn new(name: &str, time_ms: u64, ledger: Vec<Replica>, gateways: Vec<Member>) -> Genesis {
        Genesis {
            version: LATEST_RULES,
            name: name.into(),
            time_ms,
            block_ms: 12_000,
            epoch_slots: 32,
            lookahead_slots: 150,
            grace_ms: 0,
            claim_blocks: 5,
            stake: 1_000_000_000,
            ledger,
            gateways,
            balances: Vec::new(),
            owners: None,
            money: None,
            version_in_id: None,
        }
    }

    /// What a founding gateway gets for its fees.
    pub fn founders_balance(&self) -> u64 {
        Fees::usual_balance(self.stake)
    }

    /// Gives it the default fees, and each of its gateways `balance` to pay them from, unless that has one.
    pub fn charge_fees(&mut self, balance: u64) {
        self.money.get_or_insert_default().fees = Some(Fees::for_stake(self.stake));
        let keys = self.gateways.iter().map(|gateway| gateway.key);
        let unfunded = Vec::from_iter(keys.filter(|key| self.balances.iter().all(|(funded, _)| funded != key)));
        self.balances.extend(unfunded.into_iter().map(|key| (key, balance)));
    }

    /// Reads and validates the JSON of a genesis file.
    pub fn from_json(text: &str) -> Result<Genesis, String> {
        let genesis: Genesis = serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|e| e.to_string())?;
        genesis.validate().map_err(|e| e.to_string())?;
        // Chains of earlier versions may be running with such a file.
        if genesis.version >= 3 {
            genesis.check_for_slips()?;
        }
        if genesis.version >= CHECKED_NAMES_VERSION {
            naming::check_founders(&genesis)?;
        }
        if genesis.version >= name::CHECKED_VERSION {
            Genesis::check_name(&genesis.name)?;
        }
        Ok(genesis)
    }

    /// Finds the mistakes of someone who has edited the file, which cannot be mended once the chain has begun.
    fn check_for_slips(&self) -> Result<(), String> {
        naming::check_time(self.time_ms).map_err(|why| format!("time_ms: {why}"))?;
        self.ledger.iter().try_for_each(|replica| naming::check_address(&replica.address))?;
        for gateway in &self.gateways {
            naming::check_address(&gateway.address)?;
            let first = naming::zone_among(self.gateways.iter().map(|other| &*other.zone), &gateway.zone);
            if first != gateway.zone {
                return Err(format!(
                    "the zones `{first}` and `{}` differ only in case; spell them alike",
                    gateway.zone
                ));
            }
        }
        Ok(())
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        require(self.version > 0, "the genesis version is 0")?;
        if self.version > LATEST_RULES {
            return Err(Invalid::UnknownRules { slot: Slot(0), version: self.version });
        }
        require(!self.ledger.is_empty(), "the ledger has no replica")?;
        let replicas: BTreeSet<_> = self.ledger.iter().map(|replica| replica.key).collect();
        require(replicas.len() == self.ledger.len(), "two ledger replicas share a key")?;
        let weak = replicas.iter().chain(self.gateways.iter().map(|gateway| &gateway.key)).any(PublicKey::is_weak);
        require(!weak, "a key has small order, so anyone can sign for it")?;
        require((100..=600_000).contains(&self.block_ms), "block_ms must be from 100 to 600000")?;
        require((1..=10_000).contains(&self.epoch_slots), "epoch_slots must be from 1 to 10000")?;
        require(self.money != Some(Money::default()), "`money` sets nothing; leave it out")?;
        self.terms().money()?;
        self.terms().validate(self.block_ms)?;
        require(self.supply().is_some(), "the stakes and balances add up to more than 64 bits hold")?;
        self.validate_owners()?;
        self.first_epoch().validate()
    }

    fn validate_owners(&self) -> Result<(), Invalid> {
        let Some(owners) = &self.owners else { return Ok(()) };
        require(!owners.is_empty(), "the list of owners is empty; leave it out")?;
        require(owners.is_sorted_by(|a, b| a.0 < b.0), "the owners must be in the order of the ids, each id once")?;
        let nodes = self.ledger.iter().map(|node| node.key).chain(self.gateways.iter().map(|node| node.key));
        let nodes: BTreeSet<_> = nodes.collect();
        owners.iter().try_for_each(|(id, owner)| {
            require(self.gateways.iter().any(|gateway| gateway.id == *id), "an owner has the id of no gateway")?;
            require(!owner.is_weak(), "an owner's key has small order, so anyone can sign for it")?;
            require(!nodes.contains(owner), "an owner's key cannot be a node's")
        })
    }

    /// The owner that a founding gateway starts with.
    pub fn owner_of(&self, gateway: GatewayId) -> Option<PublicKey> {
        self.owners.iter().flatten().find(|(id, _)| *id == gateway).map(|(_, owner)| *owner)
    }

    /// All the money that there will ever be, unless the sum overflows.
    pub fn supply(&self) -> Option<u64> {
        let stakes = self.stake.checked_mul(self.gateways.len() as u64)?;
        self.balances.iter().try_fold(stakes, |sum, (_, balance)| sum.checked_add(*balance))
    }

    pub fn chain(&self) -> ChainId {
        match self.version_in_id {
            None => ChainId::new(Hash::tagged("genesis", self)),
            Some(version) => Genesis { version, version_in_id: None, ..self.clone() }.chain(),
        }
    }

    /// The terms of every epoch that names none.
    pub fn terms(&self) -> Terms {
        let Genesis { version: rules, stake, lookahead_slots, claim_blocks, .. } = *self;
        let extension = self.money.as_ref().map(Money::to_extension).unwrap_or_default();
        Terms { rules, stake, lookahead_slots, claim_blocks, extension }
    }

    /// The epoch that needs no word from the ledger.
    pub fn first_epoch(&self) -> Epoch {
        let end_slot = self.lookahead_slots + self.epoch_slots;
        Epoch {
            number: 0,
            first_slot: Slot(0),
            end_slot: Slot(end_slot),
            seed: self.chain().hash,
            members: self.gateways.clone(),
            terms: None,
        }
    }

    pub fn slot_at(&self, unix_ms: u64) -> Slot {
        Slot(unix_ms.saturating_sub(self.time_ms) / SLOT_MS)
    }

    pub fn slot_start_ms(&self, slot: Slot) -> u64 {
        self.time_ms.saturating_add(slot.0.saturating_mul(SLOT_MS))
    }

    /// How many replicas must sign a statement of the ledger.
    pub fn ledger_majority(&self) -> usize {
        self.ledger.len() / 2 + 1
    }
}
