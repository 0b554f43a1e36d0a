//! How peers tell a gateway's folders apart while the ledger is down.
//!
//! A gateway numbers the records that it begins, and begins none until a quorum of others has the number on disk. Those who answer any later
//! start include four of that quorum. The number is signed, so one of them is enough to refute a folder with a lower one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Batch, ChainId, Hash, Invalid, PublicKey, Purpose, Schedule, SecretKey, Signature, Verify};

/// "All my folders with a lower number are out of date." A key's first folder has the number zero, which nobody signs.
///
/// A gateway takes a number above every slot that those folders can have wished for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    pub key: PublicKey,
    pub number: u64,
    pub signature: Signature,
}

/// The highest of each gateway.
pub type Generations = BTreeMap<PublicKey, Generation>;

fn digest(number: u64) -> [u8; 32] {
    Hash::tagged("generation", &number).0
}

impl Generation {
    pub fn sign(chain: &ChainId, key: &SecretKey, number: u64) -> Generation {
        Generation { key: key.public(), number, signature: key.sign(Purpose::Seal, chain, &digest(number)) }
    }
}

impl Verify for Generation {
    fn collect(&self, _: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        batch.push(Purpose::Seal, self.key, digest(self.number).to_vec(), self.signature);
        Ok(())
    }
}
