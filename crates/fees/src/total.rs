//! A gateway's word for the bytes that it has brought in a slot, without which the slot's leader pays for them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    Batch, ChainId, GatewayId, Hash, Invalid, PublicKey, Purpose, Schedule, SecretKey, Signature, Slot, Verify,
};

/// The most totals in one request.
pub const MAX_TOTALS: usize = 1_024;
/// A node keeps so many for the ledger, which is over four hours' worth.
const MAX_KEPT: usize = 16 * MAX_TOTALS;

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

    /// A gateway serves users from the time that an epoch names it, so it may sign for the slots before its own.
    pub(crate) fn signer(&self, schedule: &Schedule) -> Result<PublicKey, Invalid> {
        let mut epochs = schedule.epochs().rev().take_while(|epoch| epoch.end_slot > self.slot);
        let member = epochs.find_map(|epoch| epoch.member(self.gateway));
        member.map(|member| member.key).ok_or(Invalid::WrongSigner(self.gateway))
    }

    pub fn sign(self, chain: &ChainId, key: &SecretKey) -> SignedTotal {
        SignedTotal { total: self, signature: key.sign(Purpose::Ledger, chain, &self.digest().0) }
    }
}

impl Verify for SignedTotal {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        batch.push(Purpose::Ledger, self.total.signer(schedule)?, self.total.digest().0.to_vec(), self.signature);
        Ok(())
    }
}

/// Those that wait for their slots to settle: the highest of each gateway.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct WaitingTotals(BTreeMap<(Slot, GatewayId), SignedTotal>);

impl WaitingTotals {
    pub fn add(&mut self, signed: SignedTotal) {
        let kept = self.0.entry((signed.total.slot, signed.total.gateway)).or_insert(signed);
        if kept.total.bytes < signed.total.bytes {
            *kept = signed;
        }
        if self.0.len() > MAX_KEPT {
            self.0.pop_first();
        }
    }

    /// One request's worth of those that the ledger can take once its log ends in slot `settled`.
    pub fn due(&self, settled: Slot) -> Vec<SignedTotal> {
        self.0.range(..(settled, 0)).map(|(_, signed)| *signed).take(MAX_TOTALS).collect()
    }

    /// The ledger has answered for these.
    pub fn remove(&mut self, answered: &[SignedTotal]) {
        for signed in answered {
            let place = (signed.total.slot, signed.total.gateway);
            if self.0.get(&place) == Some(signed) {
                self.0.remove(&place);
            }
        }
    }
}
