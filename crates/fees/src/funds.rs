//! What gateways need to know of the ledger's accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Fees, GatewayId, Genesis, Member, Schedule, Slot};

use crate::{Allowance, Total, fees_of};

/// An item of the ledger's state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Funds {
    /// What a MiB costs in the newest slot that has a bill.
    pub price: u64,
    /// The slots from this one on have not been charged yet.
    pub open_from: Slot,
    /// One for each registered gateway, in the order of the ids.
    pub purses: Vec<Purse>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Purse {
    pub gateway: GatewayId,
    /// The id that has its stake, which is a later one once its key has been replaced.
    pub staker: GatewayId,
    /// Its balance, less its debt.
    pub available: u64,
}

impl Funds {
    /// Those before the first block, if the chain starts with fees.
    pub fn at_genesis(genesis: &Genesis) -> Option<Funds> {
        let balance = |key| genesis.balances.iter().filter(|(of, _)| *of == key).map(|(_, amount)| amount).sum();
        let purse = |member: &Member| Purse { gateway: member.id, staker: member.id, available: balance(member.key) };
        let purses = genesis.gateways.iter().map(purse).collect();
        Some(Funds { price: genesis.terms().fees()?.least_price, open_from: Slot(0), purses })
    }

    fn purse(&self, gateway: GatewayId) -> Option<&Purse> {
        self.purses.binary_search_by_key(&gateway, |purse| purse.gateway).ok().map(|place| &self.purses[place])
    }

    pub fn of(&self, gateway: GatewayId) -> u64 {
        self.purse(gateway).map_or(0, |purse| purse.available)
    }

    /// What is left once those of these totals are paid that the ledger has yet to charge. They are one key's, in the order of
    /// their slots. Its allowance is taken to have been spent when the first began.
    pub fn less(mut self, totals: &[Total], schedule: &Schedule) -> Funds {
        let start_ms = |slot| schedule.genesis().slot_start_ms(slot);
        let mut allowance = Allowance { free_from_ms: totals.first().map_or(0, |first| start_ms(first.slot)) };
        for &Total { gateway, slot, bytes, .. } in totals {
            let cover = |fees| allowance.cover(bytes, &fees, start_ms(slot), start_ms(slot + 1));
            let cost = Fees::cost(fees_of(schedule, slot).map_or(bytes, cover), self.price);
            for purse in self.purses.iter_mut().filter(|purse| purse.gateway == gateway && slot >= self.open_from) {
                purse.available = purse.available.saturating_sub(cost);
            }
        }
        self
    }

    pub fn staker(&self, gateway: GatewayId) -> GatewayId {
        self.purse(gateway).map_or(gateway, |purse| purse.staker)
    }
}
