//! The data folder on which each gateway has last begun to vote. See [`tidewater_rules::Tenure`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{ChainId, Hash, Incarnation, Invalid, PublicKey, Purpose, SecretKey, Signature};

use crate::{Rejection, Request, registry::Registry, rejection::ensure};

/// Asks for a key's incarnation. With `raise`, that one is taken first if its number is the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct IncarnationRequest {
    pub key: PublicKey,
    pub raise: Option<(Incarnation, Signature)>,
}

fn hash(key: PublicKey, raise: Incarnation) -> Hash {
    Hash::tagged("incarnation", &(key, raise))
}

impl IncarnationRequest {
    pub(crate) fn check(&self, chain: &ChainId) -> Result<(), Rejection> {
        let is_signed = |(raise, signature): (Incarnation, Signature)| {
            self.key.verify(Purpose::Ledger, chain, &hash(self.key, raise).0, &signature)
        };
        ensure(self.raise.is_none_or(is_signed), Invalid::Signature.into())
    }
}

impl Request {
    pub fn incarnation(chain: &ChainId, key: &SecretKey, raise: Option<Incarnation>) -> Request {
        let signed = |raise| (raise, key.sign(Purpose::Ledger, chain, &hash(key.public(), raise).0));
        Request::Incarnation(IncarnationRequest { key: key.public(), raise: raise.map(signed) })
    }
}

/// A key's entry outlives its registration, since its folders do. Each has cost a stake's time under lock.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Incarnations(BTreeMap<PublicKey, Incarnation>);

impl Incarnations {
    fn of(&self, key: &PublicKey) -> Incarnation {
        self.0.get(key).copied().unwrap_or_default()
    }

    /// The answer to a request that changes nothing.
    pub fn screen(&self, registry: &Registry, request: &IncarnationRequest) -> Result<Option<Incarnation>, Rejection> {
        let current = self.of(&request.key);
        if request.raise.is_none_or(|(raise, _)| raise.number.checked_sub(1) != Some(current.number)) {
            return Ok(Some(current));
        }
        ensure(registry.by_key(&request.key).is_some(), Rejection::NotRegistered).map(|()| None)
    }

    pub fn apply(&mut self, registry: &Registry, request: &IncarnationRequest) -> Result<Incarnation, Rejection> {
        if self.screen(registry, request)?.is_none() {
            self.0.extend(request.raise.map(|(raise, _)| (request.key, raise)));
        }
        Ok(self.of(&request.key))
    }
}
