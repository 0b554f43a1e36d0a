//! Arming votes. No witness gives a receipt in a slot that a quorum has not armed.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, ChainId, GatewayId, Invalid, Purpose, Schedule, SecretKey, Signature, Slot, Verify, encode, error::require,
};

/// "Let `slot` run. I have armed nothing between `previous` and it, and never will."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ArmVote {
    pub slot: Slot,
    /// The last slot that the signer armed or may have armed.
    pub previous: Slot,
    pub signer: GatewayId,
    pub signature: Signature,
}

impl ArmVote {
    pub fn sign(chain: &ChainId, key: &SecretKey, signer: GatewayId, slot: Slot, previous: Slot) -> ArmVote {
        ArmVote { slot, previous, signer, signature: key.sign(Purpose::Arm, chain, &encode(&(slot, previous))) }
    }
}

impl Verify for ArmVote {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.previous < self.slot, "an arming vote must name an earlier slot")?;
        schedule.epoch(self.slot)?;
        batch.push(Purpose::Arm, schedule.key(self.signer)?, encode(&(self.slot, self.previous)), self.signature);
        Ok(())
    }
}
