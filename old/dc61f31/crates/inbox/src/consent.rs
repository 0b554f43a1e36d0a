//! A new key's consent to being a gateway's.
//!
//! An owner can name any key, also a stranger's. So the registry holds a placeholder until that key has signed for the
//! gateway's name. Meanwhile the key is free to register, or to agree to another gateway, and no slashing lists it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{ChainId, GatewayId, Hash, Invalid, PublicKey, Purpose, SecretKey, Signature};

use crate::{
    Gateway, Readiness, Rejection, Release, Request,
    registry::Registry,
    rejection::{ensure, valid},
    request::check_key,
};

/// The first version of the rules under which a key is registered only with its own signature.
pub(crate) const CONSENT_RULES: u32 = 6;
/// A placeholder begins with these. Nobody can find a key that does, so nobody can sign for one.
const PLACEHOLDER_START: [u8; 16] = [0; 16];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Consent {
    /// The gateway that the node is configured to be.
    pub name: String,
    pub word: Readiness,
}

impl Consent {
    fn digest(&self) -> Hash {
        Hash::tagged("consent", self)
    }

    pub(crate) fn check(&self, chain: &ChainId, signature: &Signature) -> Result<(), Rejection> {
        check_key("new", &self.word.key)?;
        ensure(self.word.key.verify(Purpose::Ledger, chain, &self.digest().0, signature), Invalid::Signature.into())
    }
}

impl Request {
    /// Signs that `key` is to be that of the gateway `name`, along with what [`Request::readiness`] says.
    pub fn consent(chain: &ChainId, key: &SecretKey, name: &str, rules: u32, height: u64) -> Request {
        let word = Readiness { key: key.public(), rules, height, release: Release::own() };
        let consent = Consent { name: name.into(), word };
        Request::Consent { signature: key.sign(Purpose::Ledger, chain, &consent.digest().0), consent }
    }
}

pub(crate) fn placeholder(name: &str, key: &PublicKey) -> PublicKey {
    let mut bytes = Hash::tagged("awaited key", &(name, key)).0;
    bytes[..PLACEHOLDER_START.len()].copy_from_slice(&PLACEHOLDER_START);
    PublicKey(bytes)
}

impl Gateway {
    /// Whether its `member.key` only stands for a key that its owner has named, and that has yet to agree.
    pub fn has_placeholder(&self) -> bool {
        self.member.key.0.starts_with(&PLACEHOLDER_START)
    }

    /// Whether `key` is that one.
    pub fn awaits(&self, key: &PublicKey) -> bool {
        self.has_placeholder() && self.member.key == placeholder(&self.member.name, key)
    }
}

impl Registry {
    /// The id that a verified consent would give its key to.
    pub fn awaiting(&self, Consent { name, word }: &Consent) -> Result<GatewayId, Rejection> {
        ensure(self.by_key(&word.key).is_none(), Rejection::Taken("key".into()))?;
        let gateway = self.gateways.values().find(|gateway| gateway.member.name == *name && gateway.awaits(&word.key));
        let id = gateway.ok_or(Rejection::NotRegistered)?.unslashed()?.member.id;
        valid(self.owners.of(id).owner != Some(word.key), "an owner's key cannot be a node's").map(|()| id)
    }

    pub fn take_consent(&mut self, consent: &Consent) -> Result<GatewayId, Rejection> {
        let id = self.awaiting(consent)?;
        self.gateways.entry(id).and_modify(|gateway| gateway.member.key = consent.word.key);
        self.unproven.remove(&id);
        Ok(id)
    }
}
