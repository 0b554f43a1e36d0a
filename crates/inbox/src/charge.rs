//! What absent witnesses owe when a sign-off has lost a saved promise. They have not lied, so they pay its victims
//! and no more.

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

/// A witness that the sign-off did without, and what it has paid.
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
        let mut poorest_first: Vec<&mut Share> = self.witnesses.iter_mut().collect();
        poorest_first.sort_by_key(|share| means(share.gateway));
        let mut left = total;
        let mut debits = Vec::new();
        for (payers, share) in (1..=poorest_first.len() as u64).rev().zip(poorest_first) {
            let paid = means(share.gateway).min(left / payers);
            left -= paid;
            share.paid += paid;
            debits.push(Share { gateway: share.gateway, paid });
        }
        assert_eq!(left, 0, "the witnesses' means cover the payment");
        self.pool -= total;
        self.paid += total;
        debits
    }
}
