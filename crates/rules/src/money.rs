//! The settings for withdrawals and fees. The genesis can have them, and terms carry them in their `extension`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Fees, Invalid, PublicKey, Terms, encode, error::require};

/// The first version of the rules that has [`Money`].
pub const MONEY_RULES: u32 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Money {
    /// Without them no deposit can be withdrawn.
    pub attesters: Option<Attesters>,
    /// Without them the log's bytes are free.
    pub fees: Option<Fees>,
}

/// Those who tell the ledger what the engine owes. They are trusted with all deposits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attesters {
    /// In ascending order.
    pub keys: Vec<PublicKey>,
    /// How long a result waits before withdrawals are paid by it, so that a false one can be stopped.
    pub delay_blocks: u64,
    /// Any change of these settings voids all results. A vote raises this number to do that and nothing else.
    pub round: u32,
}

impl Attesters {
    /// With a delay of one day, for a ledger with blocks of `block_ms`.
    pub fn new(mut keys: Vec<PublicKey>, block_ms: u64) -> Attesters {
        keys.sort();
        Attesters { keys, delay_blocks: 86_400_000u64.div_ceil(block_ms), round: 0 }
    }

    /// How many must sign a result.
    pub fn majority(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    fn validate(&self) -> Result<(), Invalid> {
        require((1..=32).contains(&self.keys.len()), "there must be 1 to 32 attesters")?;
        require(self.keys.is_sorted_by(|a, b| a < b), "the attesters must be in ascending order, each once")?;
        require(!self.keys.iter().any(PublicKey::is_weak), "an attester's key has small order, so anyone can sign")?;
        require((1..=1_000_000).contains(&self.delay_blocks), "delay_blocks must be from 1 to 1000000")
    }
}

impl Money {
    /// As [`Terms::extension`] holds it. That is empty for the default, so no settings have two encodings.
    pub fn to_extension(&self) -> Vec<u8> {
        if *self == Money::default() { Vec::new() } else { encode(self) }
    }
}

impl Terms {
    /// The attesters, unchecked. Every version has them first in the extension, so replicas agree on those of ordered
    /// terms whose rules some of them lack.
    pub fn attesters(&self) -> Option<Attesters> {
        BorshDeserialize::deserialize(&mut &self.extension[..]).unwrap_or_default()
    }

    /// The fees of an epoch's terms, which were checked before anyone could vote for them.
    pub fn fees(&self) -> Option<Fees> {
        Money::try_from_slice(&self.extension).ok()?.fees
    }

    /// Reads and checks the extension, as this program's rules lay it out.
    pub fn money(&self) -> Result<Money, Invalid> {
        if self.extension.is_empty() {
            return Ok(Money::default());
        }
        require(self.rules >= MONEY_RULES, "attesters and fees need version 7 of the rules")?;
        let money = Money::try_from_slice(&self.extension).ok().filter(|money| *money != Money::default());
        let money = money.ok_or(Invalid::Malformed("the further settings are malformed"))?;
        money.attesters.iter().try_for_each(Attesters::validate)?;
        money.fees.iter().try_for_each(|fees| fees.validate(self.stake))?;
        Ok(money)
    }
}
