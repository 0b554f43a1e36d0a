//! What the signers of a saved promise owe when a sign-off or a hidden slot has lost it. They have not lied, so they pay its
//! victims and no more.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{GatewayId, Hash, Slot};

use crate::Window;

/// It holds no money: each payment is taken from the witnesses' stakes when it is made.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Charge {
    /// The slot whose saved promises were lost.
    pub slot: Slot,
    /// The hash of the first proof.
    pub proof: Hash,
    /// The block that records it.
    pub height: u64,
    /// The first window starts to run once the settled log has passed this slot.
    pub reported_slot: Slot,
    /// In order of gateway.
    pub witnesses: Vec<Share>,
    /// The most that it may still pay.
    pub pool: u64,
    /// The sum of the witnesses' shares.
    pub paid: u64,
    pub claims: u64,
    /// The most that a claim gets. The first payment lowers it to what its own claims got.
    pub rate: u64,
    /// The block that closes the first window and pays.
    pub closes_height: Option<u64>,
    /// Whether that block has come.
    pub closed: bool,
}

/// A gateway that is charged, and what it has paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Share {
    pub gateway: GatewayId,
    pub paid: u64,
}

impl Charge {
    /// The window in which it takes claims now.
    pub fn window(&self) -> Option<Window> {
        Window::open(self.closed, self.pool)
    }

    pub fn lists(&self, gateway: GatewayId) -> bool {
        self.witnesses.iter().any(|share| share.gateway == gateway)
    }

    /// Divides `total` evenly among the witnesses, each up to its `means`. Those must add up to `total` or more.
    pub(crate) fn divide(&mut self, total: u64, means: impl Fn(GatewayId) -> u64) -> Vec<Share> {
        let debits = even_shares(total, self.witnesses.iter().map(|share| (share.gateway, means(share.gateway))));
        self.witnesses.iter_mut().for_each(|share| share.paid += debits[&share.gateway]);
        self.pool -= total;
        self.paid += total;
        debits.into_iter().map(|(gateway, paid)| Share { gateway, paid }).collect()
    }
}

/// Divides `total` evenly among gateways, each up to its limit. The limits must add up to `total` or more.
pub(crate) fn even_shares(total: u64, limits: impl IntoIterator<Item = (GatewayId, u64)>) -> BTreeMap<GatewayId, u64> {
    let mut lowest_first = Vec::from_iter(limits);
    lowest_first.sort_by_key(|(gateway, limit)| (*limit, *gateway));
    let (mut shares, mut left) = (BTreeMap::new(), total);
    for (sharers, (gateway, limit)) in (1..=lowest_first.len() as u64).rev().zip(lowest_first) {
        let share = limit.min(left / sharers);
        left -= share;
        shares.insert(gateway, share);
    }
    assert_eq!(left, 0, "the limits cover the total");
    shares
}
