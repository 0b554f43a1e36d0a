//! Arming votes. No witness gives a receipt in a slot that a quorum has not armed.

use serde::{Deserialize, Serialize};

use crate::{
    BENCH_RULES, Batch, Bench, ChainId, GatewayId, Invalid, Purpose, Schedule, SecretKey, Signature, Slot, Verify,
    encode, error::require,
};

/// "Let `slot` run. I have armed nothing between `previous` and it, and never will."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArmVote {
    pub slot: Slot,
    /// The last slot that the signer armed or may have armed.
    pub previous: Slot,
    pub signer: GatewayId,
    pub signature: Signature,
    /// The slot's witnesses that the signer takes for dead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub benched: Option<Bench>,
}

fn message(slot: Slot, previous: Slot, benched: Option<Bench>) -> Vec<u8> {
    benched.map_or_else(|| encode(&(slot, previous)), |benched| encode(&(slot, previous, benched)))
}

impl ArmVote {
    pub fn sign(chain: &ChainId, key: &SecretKey, signer: GatewayId, slot: Slot, previous: Slot) -> ArmVote {
        ArmVote::benching(chain, key, signer, slot, previous, None)
    }

    pub fn benching(
        chain: &ChainId,
        key: &SecretKey,
        signer: GatewayId,
        slot: Slot,
        previous: Slot,
        benched: Option<Bench>,
    ) -> ArmVote {
        let signature = key.sign(Purpose::Arm, chain, &message(slot, previous, benched));
        ArmVote { slot, previous, signer, signature, benched }
    }
}

impl Verify for ArmVote {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.previous < self.slot, "an arming vote must name an earlier slot")?;
        schedule.epoch(self.slot)?;
        require(self.benched.is_none() || schedule.rules(self.slot)? >= BENCH_RULES, "these rules bench no witness")?;
        batch.push(
            Purpose::Arm,
            schedule.key(self.signer)?,
            message(self.slot, self.previous, self.benched),
            self.signature,
        );
        Ok(())
    }
}
