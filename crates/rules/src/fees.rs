//! What the log's bytes cost. The price follows from the log alone, so gateways know it while the ledger is down.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Invalid, SLOT_MS, error::require};

/// Prices are for this many bytes.
const MIB: u128 = 1 << 20;
/// One slot moves the price by at most one part in this many, which is a fifth in a block of 12 s.
const PRICE_STEPS: u128 = 32;
/// A stake buys at least so many MiB. Even a whole backlog of unsigned bytes then costs honest leaders little of theirs.
const STAKE_MIB: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fees {
    /// What each gateway may bring for nothing.
    pub free_bytes_per_s: u64,
    /// The price rises while the log grows faster than this, and falls while it grows more slowly.
    pub target_bytes_per_s: u64,
    /// Both are for a MiB.
    pub least_price: u64,
    pub most_price: u64,
}

impl Fees {
    /// An allowance that is not used is kept for this long.
    pub const FREE_BURST_MS: u64 = 12_000;

    /// The defaults. The allowance holds the largest transaction, and the target is above 40,000 small ones a second.
    pub fn for_stake(stake: u64) -> Fees {
        let most_price = stake / STAKE_MIB;
        let least_price = (most_price / 150).max(1);
        Fees { free_bytes_per_s: 16 << 10, target_bytes_per_s: 16 << 20, least_price, most_price }
    }

    pub(crate) fn validate(&self, stake: u64) -> Result<(), Invalid> {
        let rates = [self.free_bytes_per_s, self.target_bytes_per_s];
        require(rates.iter().all(|rate| (1..=1 << 32).contains(rate)), "the rates of fees must be from 1 to 2^32")?;
        require(stake >= STAKE_MIB, "fees need a stake of 65536 or more")?;
        require((1..=self.most_price).contains(&self.least_price), "least_price must be from 1 to most_price")?;
        require(self.most_price <= stake / STAKE_MIB, "most_price must be at most a 65536th of the stake")
    }

    /// The price after a slot that had this one, and took `bytes` in `duration_ms`.
    pub fn next_price(&self, price: u64, bytes: u64, duration_ms: u64) -> u64 {
        let target = u128::from(self.target_bytes_per_s) * u128::from(duration_ms.max(SLOT_MS)) / 1_000;
        let off = u128::from(bytes).abs_diff(target).min(target);
        let step = (u128::from(price) * off).div_ceil(target * PRICE_STEPS) as u64;
        let moved = if u128::from(bytes) > target { price + step } else { price - step };
        moved.clamp(self.least_price, self.most_price)
    }

    /// Rounded up, so that no byte is free.
    pub fn cost(bytes: u64, price: u64) -> u64 {
        (u128::from(bytes) * u128::from(price)).div_ceil(MIB).try_into().unwrap_or(u64::MAX)
    }

    /// What a gateway's key should hold for its fees. It is small, since a thief with that key can take it.
    pub fn usual_balance(stake: u64) -> u64 {
        stake / 10
    }

    /// The most bytes whose [cost](Fees::cost) is within `amount`.
    pub fn bytes_for(amount: u64, price: u64) -> u64 {
        (u128::from(amount) * MIB / u128::from(price)).try_into().unwrap_or(u64::MAX)
    }

    /// The most that these bytes earn a slot's leader and witnesses: half of the least that they can cost. A share of the
    /// real price would pay them to drive it up.
    pub fn pay(&self, bytes: u64) -> u64 {
        (u128::from(bytes) * u128::from(self.least_price) / (2 * MIB)).try_into().unwrap_or(u64::MAX)
    }
}
