//! A gateway's word for the bytes that it has brought in a slot, without which the slot's leader pays for them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    Batch, ChainId, GatewayId, Hash, Invalid, Purpose, Schedule, SecretKey, Signature, Slot, Verify,
};

/// The most totals in one request.
pub const MAX_TOTALS: usize = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Total {
    pub gateway: GatewayId,
    pub slot: Slot,
    /// The hash of the last fragment with entries that it counts. It is void unless that settles, so a leader cannot charge
    /// it for another branch.
    pub fragment: Hash,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedTotal {
    pub total: Total,
    pub signature: Signature,
}

impl Total {
    fn digest(&self) -> Hash {
        Hash::tagged("total", self)
    }

    pub fn sign(self, chain: &ChainId, key: &SecretKey) -> SignedTotal {
        SignedTotal { total: self, signature: key.sign(Purpose::Ledger, chain, &self.digest().0) }
    }
}

impl Verify for SignedTotal {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let Total { gateway, slot, .. } = self.total;
        let signer = schedule.epoch(slot)?.member(gateway).ok_or(Invalid::WrongSigner(gateway))?;
        batch.push(Purpose::Ledger, signer.key, self.total.digest().0.to_vec(), self.signature);
        Ok(())
    }
}
