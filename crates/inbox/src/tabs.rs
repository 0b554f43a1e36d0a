//! What each stake's gateway has brought, paid and earned, and what it owes.
//!
//! What a balance cannot pay becomes a debt, which the stake backs. The stake itself is not touched until it is withdrawn, so
//! a liar cannot spend what its victims are owed.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_fees::Allowance;
use tidewater_rules::{Fees, GatewayId};

use crate::{Standing, accounts::Accounts, registry::Registry};

/// A signer's debt may reach one part in this many of its stake.
const CREDIT_PARTS: u64 = 8;
/// A gateway that owes more than one part in this many has to leave.
const LEAVING_PARTS: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Tab {
    /// The id that has the stake.
    pub gateway: GatewayId,
    /// Those that it has signed for, and those of its own slots that nobody has.
    pub brought_bytes: u64,
    pub paid: u64,
    pub earned: u64,
    pub debt: u64,
    /// How high its totals may take its debt. A slashing leaves this as it was, or the liar's bytes would fall on honest leaders.
    pub credit: u64,
    /// Its allowance is used up to this time of the log.
    pub free_from_ms: u64,
}

impl Tab {
    /// Covers what it can of `bytes` from the allowance, in a slot from `start_ms` to `end_ms`. Gives the rest.
    pub(crate) fn beyond_allowance(&mut self, bytes: u64, fees: &Fees, start_ms: u64, end_ms: u64) -> u64 {
        let mut allowance = Allowance { free_from_ms: self.free_from_ms };
        let rest = allowance.cover(bytes, fees, start_ms, end_ms);
        self.free_from_ms = allowance.free_from_ms;
        rest
    }

    /// Adds `cost` to the debt, and pays as much of that as `balance` allows. Gives what it has paid.
    pub(crate) fn charge(&mut self, cost: u64, balance: u64) -> u64 {
        let owed = self.debt.saturating_add(cost);
        let paid = owed.min(balance);
        (self.debt, self.paid) = (owed - paid, self.paid.saturating_add(paid));
        paid
    }
}

impl Registry {
    /// That of the stake which answers for this id.
    pub fn tab(&mut self, id: GatewayId) -> &mut Tab {
        let gateway = self.staker(id);
        self.tabs.entry(gateway).or_insert(Tab { gateway, ..Tab::default() })
    }

    /// Brings every gateway's credit up to date.
    pub fn open_tabs(&mut self) {
        let staked = self.gateways.iter().filter(|(_, gateway)| gateway.stake > 0);
        for (id, stake) in Vec::from_iter(staked.map(|(id, gateway)| (*id, gateway.stake))) {
            self.tab(id).credit = stake / CREDIT_PARTS;
        }
    }

    /// Takes debts out of balances, and has those leave who owe too much. Gives what it has taken.
    pub fn collect_debts(&mut self, accounts: &mut Accounts) -> u64 {
        let mut collected = 0;
        for (id, tab) in &mut self.tabs {
            let Some(gateway) = self.gateways.get_mut(id) else { continue };
            collected += accounts.take(gateway.member.key, |balance| tab.charge(0, balance));
            if tab.debt > gateway.stake / LEAVING_PARTS && gateway.standing != Standing::Slashed {
                gateway.standing = Standing::Leaving;
            }
        }
        collected
    }
}
