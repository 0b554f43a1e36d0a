//! What an attester signs.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{ChainId, EngineResult, Hash, Invalid, PublicKey, Purpose, SecretKey, Signature, Slot};

use crate::{Rejection, Request, rejection::ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// Its engine has come to this.
    Result(EngineResult),
    /// The result that the ledger has for this slot is false.
    Objection(Slot),
    /// It cannot check the results from this slot on yet, so they must not become payable. This replaces its last hold.
    Hold(Slot),
    /// It has checked the results up to this slot. That ends its hold of this slot, and from version 8 on it needs no hold.
    Lift(Slot),
}

impl Finding {
    pub fn slot(&self) -> Slot {
        match *self {
            Finding::Result(result) => result.slot,
            Finding::Objection(slot) | Finding::Hold(slot) | Finding::Lift(slot) => slot,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Attestation {
    pub attester: PublicKey,
    /// The [`crate::Bridge::mandate`] in which it counts. What a vote has voided cannot be brought again.
    pub mandate: u64,
    pub finding: Finding,
}

impl Attestation {
    fn digest(&self) -> Hash {
        Hash::tagged("attestation", self)
    }

    pub(crate) fn check(&self, chain: &ChainId, signature: &Signature) -> Result<(), Rejection> {
        ensure(self.attester.verify(Purpose::Ledger, chain, &self.digest().0, signature), Invalid::Signature.into())
    }
}

impl Request {
    pub fn attest(chain: &ChainId, key: &SecretKey, mandate: u64, finding: Finding) -> Request {
        let attestation = Attestation { attester: key.public(), mandate, finding };
        Request::Attest { signature: key.sign(Purpose::Ledger, chain, &attestation.digest().0), attestation }
    }
}
