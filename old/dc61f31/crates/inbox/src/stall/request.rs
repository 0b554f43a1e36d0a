//! What nodes and operators send to the board.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tidewater_rules::{
    ChainId, Hash, Invalid, Position, Post, PublicKey, Purpose, Schedule, SecretKey, Signature, Slot, Verify, encode,
};

use crate::{Rejection, rejection::ensure};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StallRequest {
    Post(Post),
    /// An operator's order to sign off `slot` and all before it. It names the board's round, so that it cannot be sent again
    /// once it has lapsed.
    SignOff {
        slot: Slot,
        round: u64,
        signer: PublicKey,
        signature: Signature,
    },
    /// A second of a grace period has passed. Only the ledger's leader proposes this.
    Tick,
    /// An operator's further order: the sign-off is to do without what is missing up to this fragment.
    GiveUp {
        through: Position,
        round: u64,
        signer: PublicKey,
        signature: Signature,
    },
}

fn digest(slot: Slot, round: u64) -> Hash {
    Hash::tagged("sign-off", &(slot, round))
}

fn give_up_digest(through: Position, round: u64) -> Hash {
    Hash::tagged("give-up", &(through, round))
}

impl StallRequest {
    pub fn give_up(chain: &ChainId, key: &SecretKey, through: Position, round: u64) -> StallRequest {
        let signature = key.sign(Purpose::Ledger, chain, &give_up_digest(through, round).0);
        StallRequest::GiveUp { through, round, signer: key.public(), signature }
    }

    pub fn sign_off(chain: &ChainId, key: &SecretKey, slot: Slot, round: u64) -> StallRequest {
        let signature = key.sign(Purpose::Ledger, chain, &digest(slot, round).0);
        StallRequest::SignOff { slot, round, signer: key.public(), signature }
    }

    pub(crate) fn check(&self, schedule: &Schedule) -> Result<(), Rejection> {
        let (digest, signer, signature) = match self {
            StallRequest::Tick => return Err(Rejection::Invalid("only the ledger keeps its time".into())),
            StallRequest::Post(post) => return Ok(post.verify(schedule)?),
            StallRequest::SignOff { slot, round, signer, signature } => (digest(*slot, *round), signer, signature),
            StallRequest::GiveUp { through, round, signer, signature } => {
                (give_up_digest(*through, *round), signer, signature)
            }
        };
        ensure(signer.verify(Purpose::Ledger, schedule.chain(), &digest.0, signature), Invalid::Signature.into())
    }
}

// Fragments have only their Borsh form, so that stands for the whole request.

impl PartialEq for StallRequest {
    fn eq(&self, other: &StallRequest) -> bool {
        encode(self) == encode(other)
    }
}

impl Eq for StallRequest {}

impl Serialize for StallRequest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&encode(self), serializer)
    }
}

impl<'de> Deserialize<'de> for StallRequest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<StallRequest, D::Error> {
        borsh::from_slice(&<Vec<u8> as Deserialize>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
