//! A gateway's word for the bytes that it has brought in a slot, without which the slot's leader pays for them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    Batch, ChainId, GatewayId, Hash, Invalid, PublicKey, Purpose, Schedule, SecretKey, Signature, Slot, VALIDITY_SLOTS,
    Verify,
};

/// The first version of the rules in which a gateway can sign for the first slots after it has left.
pub const LEAVER_RULES: u32 = 8;
/// The most totals in one request.
pub const MAX_TOTALS: usize = 1_024;
/// A node keeps so many for the ledger, which is over four hours' worth.
const MAX_KEPT: usize = 16 * MAX_TOTALS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Covers {
    /// All of the gateway's bytes up to the fragment with this hash. It is void unless that settles, so a leader cannot
    /// charge it for another branch.
    Fragment(Hash),
    /// The appeal with this hash. A gateway's appeals add up, and stand in as far as the other kind falls short.
    Appeal(Hash),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Total {
    pub gateway: GatewayId,
    pub slot: Slot,
    pub covers: Covers,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedTotal {
    pub total: Total,
    pub signature: Signature,
}

/// A gateway's key, if it is in the set of `slot` or a later one.
fn key_from(schedule: &Schedule, gateway: GatewayId, slot: Slot) -> Option<PublicKey> {
    let mut epochs = schedule.epochs().rev().take_while(|epoch| epoch.end_slot > slot);
    epochs.find_map(|epoch| epoch.member(gateway)).map(|member| member.key)
}

/// Whether a gateway has left the set by `slot`.
pub fn has_left(schedule: &Schedule, gateway: GatewayId, slot: Slot) -> bool {
    slot < schedule.end_slot() && key_from(schedule, gateway, slot).is_none()
}

impl Total {
    fn digest(&self) -> Hash {
        Hash::tagged("total", self)
    }

    /// A gateway serves users from the time that an epoch names it, so it may sign for the slots before its own. One that has left
    /// still has ordered what it took before, so it may sign for as long as that is valid.
    pub fn signer(&self, schedule: &Schedule) -> Result<PublicKey, Invalid> {
        let has_grace = schedule.rules(self.slot).is_ok_and(|rules| rules >= LEAVER_RULES);
        let from = self.slot.saturating_sub(if has_grace { VALIDITY_SLOTS } else { 0 });
        key_from(schedule, self.gateway, from).ok_or(Invalid::WrongSigner(self.gateway))
    }

    /// Of the totals with one key, only the highest counts.
    fn key(&self) -> (Option<Hash>, Slot, GatewayId) {
        (if let Covers::Appeal(hash) = self.covers { Some(hash) } else { None }, self.slot, self.gateway)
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

/// Those that wait for their slots to settle: the highest of each gateway, and behind those the appeals.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct WaitingTotals(BTreeMap<(Option<Hash>, Slot, GatewayId), SignedTotal>);

impl WaitingTotals {
    pub fn add(&mut self, signed: SignedTotal) {
        let kept = self.0.entry(signed.total.key()).or_insert(signed);
        if kept.total.bytes < signed.total.bytes {
            *kept = signed;
        }
        if self.0.len() > MAX_KEPT {
            // Appeals go first, since liars can make many.
            match self.0.last_entry().filter(|last| last.key().0.is_some()) {
                Some(appeal) => _ = appeal.remove(),
                None => _ = self.0.pop_first(),
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedTotal> {
        self.0.values()
    }

    /// Drops those of the slots before `slot`.
    pub fn forget_before(&mut self, slot: Slot) {
        self.0.retain(|(_, of, _), _| *of >= slot);
    }

    /// One request's worth of those that the ledger can take once its log ends in slot `settled`.
    pub fn due(&self, settled: Slot) -> Vec<SignedTotal> {
        self.0.values().filter(|signed| signed.total.slot < settled).copied().take(MAX_TOTALS).collect()
    }

    /// The ledger has answered for these.
    pub fn remove(&mut self, answered: &[SignedTotal]) {
        for signed in answered {
            if self.0.get(&signed.total.key()) == Some(signed) {
                self.0.remove(&signed.total.key());
            }
        }
    }
}
