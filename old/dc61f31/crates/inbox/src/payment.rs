//! When a pool pays its claims, and how much. Slashings and charges follow the same rules.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Genesis, Hash, Slot};

use crate::{ClaimRecord, accounts::Accounts, places::Places};

/// The reporter gets one part in this many of the stake.
const REWARD_PARTS: u64 = 20;
/// One part in this many is burnt at once, so a liar that reports and compensates itself still loses that.
const BURN_PARTS: u64 = 2;
/// A saved promise is worth one part in this many of the stake, if the pool suffices.
const SAVED_PARTS: u64 = 100;
/// The same for a promise that was only signed.
const SIGNED_PARTS: u64 = 10_000;
/// The first payment leaves at least one part in this many of the pool for late claims.
pub(crate) const RESERVE_PARTS: u64 = 5;
/// How long late claims are taken.
pub const DAY_MS: u64 = 24 * 60 * 60 * 1_000;

/// Whether the pools of a slot with this version of the rules have a late window, and evidence about it is taken for a day.
pub(crate) fn has_late_window(rules: u32) -> bool {
    rules >= 3
}

/// How many blocks a late window lasts.
pub(crate) fn day_blocks(genesis: &Genesis) -> u64 {
    DAY_MS.div_ceil(genesis.block_ms)
}

/// The parts of a slashed stake.
pub(crate) struct Split {
    pub reward: u64,
    pub burnt: u64,
    pub pool: u64,
}

impl Split {
    pub fn of(stake: u64) -> Split {
        let reward = stake / REWARD_PARTS;
        let burnt = stake.div_ceil(BURN_PARTS);
        Split { reward, burnt, pool: stake - reward - burnt }
    }
}

/// The time in which a pool takes claims. Each window ends with a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Window {
    First,
    /// The day after the first, under version 3 or later.
    Late,
}

impl Window {
    /// The open window of a pool with this much left, whose first window may have `closed`.
    pub(crate) fn open(closed: bool, pool: u64) -> Option<Window> {
        if closed { (pool > 0).then_some(Window::Late) } else { Some(Window::First) }
    }

    /// The block that ends it, given the one that ends the first window.
    pub(crate) fn closes_height(self, genesis: &Genesis, first_closes_height: Option<u64>) -> Option<u64> {
        match self {
            Window::First => first_closes_height,
            Window::Late => Some(first_closes_height? + day_blocks(genesis)),
        }
    }

    pub(crate) fn last(rules: u32) -> Window {
        if has_late_window(rules) { Window::Late } else { Window::First }
    }

    /// Whether no window follows it.
    pub(crate) fn is_last(self, rules: u32) -> bool {
        self == Window::last(rules)
    }

    /// How much of `pool` its payment may use.
    pub(crate) fn budget(self, rules: u32, pool: u64) -> u64 {
        if self.is_last(rules) { pool } else { pool - pool / RESERVE_PARTS }
    }
}

/// The amount for one claim of each kind.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rates {
    pub saved: u64,
    pub signed: u64,
}

/// What unpaid claims for saved promises have been paid already, as signed ones.
pub(crate) type Advances = BTreeMap<(Hash, Slot), u64>;

/// What one window has paid.
pub(crate) struct Payment {
    pub rates: Rates,
    pub total: u64,
}

impl Rates {
    pub fn full(stake: u64) -> Rates {
        Rates { saved: stake / SAVED_PARTS, signed: stake / SIGNED_PARTS }
    }

    /// Pays `claims` out of `budget` at these rates or, if it runs short, saved promises first and in equal shares, and then signed ones by `places`.
    pub fn pay(
        self,
        budget: u64,
        claims: Vec<&mut ClaimRecord>,
        places: &Places,
        advances: &mut Advances,
        accounts: &mut Accounts,
    ) -> Payment {
        let saved_claims = claims.iter().filter(|claim| claim.saved).count() as u64;
        let signed_claims = claims.iter().filter(|claim| !claim.saved).map(|claim| (claim.id, claim.slot)).collect();
        let saved = self.saved.min(budget / saved_claims.max(1));
        let left = budget - saved * saved_claims;
        let amounts = places.amounts(&signed_claims, left, self.signed);
        let signed = amounts.values().max().copied().unwrap_or(self.signed.min(left));
        let mut total = 0;
        for claim in claims {
            let advance = advances.remove(&(claim.id, claim.slot)).unwrap_or(0);
            let amount = if claim.saved { saved } else { amounts[&(claim.id, claim.slot)] };
            let due = *claim.paid.insert(amount.max(advance)) - advance;
            accounts.credit(claim.sender, due);
            total += due;
        }
        Payment { rates: Rates { saved, signed }, total }
    }
}
