//! A gateway's owner: a key that never has to be on a network, and that alone decides about the stake.
//!
//! Its orders need no account. Each names one registration and a number, so anyone can bring it, and only once.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    ChainId, GatewayId, Hash, Invalid, PublicKey, Purpose, SLOT_MS, Schedule, SecretKey, Signature, Terms,
};

use crate::{
    Action, Gateway, Rejection, Vote,
    penalties::KEPT_BLOCKS,
    registry::LOCKED_WINDOWS,
    rejection::ensure,
    request::{check_addresses, check_key},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum OwnerAction {
    Leave,
    Rejoin,
    /// Pays the unlocked stake to an account, and ends the registration.
    Withdraw {
        to: PublicKey,
    },
    /// [`OwnerAction::Vote`] on a chain below [`crate::VOTE_RULES`].
    Adopt(Terms),
    /// Gives the gateway's name, zone and stake to another node's key, under a new id.
    ReplaceKey {
        key: PublicKey,
        address: String,
        api: String,
    },
    HandOver {
        owner: PublicKey,
    },
    Vote(Vote),
}

impl OwnerAction {
    pub(crate) fn kind(&self) -> OrderKind {
        match self {
            OwnerAction::Leave => OrderKind::Leave,
            OwnerAction::Rejoin => OrderKind::Rejoin,
            OwnerAction::Withdraw { .. } => OrderKind::Withdraw,
            OwnerAction::Adopt(_) | OwnerAction::Vote(_) => OrderKind::Adopt,
            OwnerAction::ReplaceKey { .. } => OrderKind::ReplaceKey,
            OwnerAction::HandOver { .. } => OrderKind::HandOver,
        }
    }

    /// Refuses what the ledger would refuse in any state.
    pub fn check(&self) -> Result<(), Rejection> {
        match self {
            OwnerAction::Leave | OwnerAction::Rejoin => Ok(()),
            OwnerAction::Withdraw { to } => check_key("receiving", to),
            OwnerAction::Adopt(terms) | OwnerAction::Vote(Vote { to: terms, .. }) => {
                Action::Adopt(terms.clone()).check()
            }
            OwnerAction::ReplaceKey { key, address, api } => check_key("new", key).and(check_addresses(address, api)),
            OwnerAction::HandOver { owner } => check_key("owner's", owner),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnerOrder {
    pub owner: PublicKey,
    pub gateway: GatewayId,
    /// The ledger checks it, so that a signer with no network can rely on it.
    pub name: String,
    /// The gateway's [`Ownership::orders`].
    pub number: u64,
    /// When it lapses, by the ledger's clock. A signed order that was put aside must not stay a threat.
    pub until_ms: u64,
    pub action: OwnerAction,
}

impl OwnerOrder {
    pub(crate) fn hash(&self) -> Hash {
        Hash::tagged("owner's order", self)
    }

    pub fn sign(&self, chain: &ChainId, key: &SecretKey) -> Signature {
        key.sign(Purpose::Ledger, chain, &self.hash().0)
    }

    pub fn check(&self, chain: &ChainId, signature: &Signature) -> Result<(), Rejection> {
        self.action.check()?;
        ensure(self.owner.verify(Purpose::Ledger, chain, &self.hash().0, signature), Invalid::Signature.into())
    }
}

/// The orders that an operator is alerted to, whichever key has given them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderKind {
    ChangeAddress,
    Leave,
    Rejoin,
    Withdraw,
    Adopt,
    ReplaceKey,
    NameOwner,
    HandOver,
    NameProvider,
}

impl OrderKind {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            OrderKind::ChangeAddress => "change_address",
            OrderKind::Leave => "leave",
            OrderKind::Rejoin => "rejoin",
            OrderKind::Withdraw => "withdraw",
            OrderKind::Adopt => "adopt",
            OrderKind::ReplaceKey => "replace_key",
            OrderKind::NameOwner => "name_owner",
            OrderKind::HandOver => "hand_over",
            OrderKind::NameProvider => "name_provider",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LastOrder {
    pub kind: OrderKind,
    /// The block that shows its effect.
    pub height: u64,
}

/// An owner that the node's key has named, and can still take back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NextOwner {
    pub key: PublicKey,
    /// The block from which it owns the gateway.
    pub height: u64,
}

/// Who decides about a gateway's stake. It is in no block's state, since no reader of the log needs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ownership {
    /// Without one, the node's key does.
    pub owner: Option<PublicKey>,
    pub next_owner: Option<NextOwner>,
    /// How many orders of its owners have been carried out.
    pub orders: u64,
    /// Older snapshots lack this, so without an owner it depends on where a replay began.
    pub last_order: Option<LastOrder>,
}

/// By the id that has the stake, with the hash of its owner's last order.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owners(BTreeMap<GatewayId, (Ownership, Option<Hash>)>);

impl Owners {
    pub fn of(&self, gateway: GatewayId) -> Ownership {
        self.0.get(&gateway).map(|(ownership, _)| *ownership).unwrap_or_default()
    }

    pub fn has(&self, gateway: GatewayId) -> bool {
        self.0.contains_key(&gateway)
    }

    fn edit(&mut self, gateway: GatewayId) -> &mut Ownership {
        &mut self.0.entry(gateway).or_default().0
    }

    pub fn set(&mut self, gateway: GatewayId, owner: PublicKey) {
        self.edit(gateway).owner = Some(owner);
    }

    /// The ledger cannot tell the thief of a node's key from its operator. So naming an owner takes as long as leaving and
    /// withdrawing does, and the key can undo either meanwhile. A thief thus gains no faster way to the stake.
    pub fn name(&mut self, gateway: GatewayId, owner: Option<PublicKey>, schedule: &Schedule, height: u64) {
        let terms = schedule.newest_terms();
        let lookahead_blocks = (terms.lookahead_slots * SLOT_MS).div_ceil(schedule.genesis().block_ms);
        let height = height + lookahead_blocks + LOCKED_WINDOWS * terms.claim_blocks;
        let next = &mut self.edit(gateway).next_owner;
        if next.map(|next| next.key) != owner {
            *next = owner.map(|key| NextOwner { key, height });
        }
    }

    pub fn note(&mut self, gateway: GatewayId, kind: OrderKind, height: u64) {
        self.edit(gateway).last_order = Some(LastOrder { kind, height });
    }

    pub fn note_done(&mut self, gateway: GatewayId, order: &OwnerOrder) {
        let (ownership, last) = self.0.entry(gateway).or_default();
        (ownership.orders, *last) = (order.number + 1, Some(order.hash()));
    }

    /// The gateway whose last order this is.
    pub fn repeated(&self, order: &OwnerOrder) -> Option<GatewayId> {
        let hash = Some(order.hash());
        self.0.iter().find(|(_, (_, last))| *last == hash).map(|(id, _)| *id)
    }

    pub fn pass_on(&mut self, from: GatewayId, to: GatewayId) {
        if let Some(entry) = self.0.remove(&from) {
            self.0.insert(to, entry);
        }
    }

    pub fn note_block(&mut self, gateways: &BTreeMap<GatewayId, Gateway>, height: u64) {
        self.0.retain(|id, (ownership, _)| {
            if let Some(next) = ownership.next_owner.take_if(|next| next.height <= height) {
                ownership.owner = Some(next.key);
            }
            // Whoever has lost the answer to a withdrawal can ask again for a while.
            gateways.contains_key(id) || ownership.last_order.is_some_and(|last| height < last.height + KEPT_BLOCKS)
        });
    }
}
