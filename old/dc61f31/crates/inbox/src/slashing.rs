//! What happens to a liar's stake.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{GatewayId, Hash, PublicKey, Slot};

use crate::Window;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Slashing {
    pub gateway: GatewayId,
    pub name: String,
    /// [`tidewater_rules::Offence::kind`] of the proof.
    pub offence: String,
    /// The hash of the proof.
    pub proof: Hash,
    /// The block that records it.
    pub height: u64,
    /// The claim window starts to run once the settled log has passed this slot, as only then can victims know.
    pub slot: Slot,
    pub reporter: PublicKey,
    /// Always `reward + burnt + pool + paid`.
    pub stake: u64,
    pub reward: u64,
    pub burnt: u64,
    /// What is held for claims. After the first window it is what late claims may still get.
    pub pool: u64,
    pub paid: u64,
    pub saved_claims: u64,
    pub signed_claims: u64,
    /// The block that closes the first window and pays.
    pub closes_height: Option<u64>,
    /// Whether that block has come.
    pub closed: bool,
}

impl Slashing {
    /// The window in which it takes claims now.
    pub fn window(&self) -> Option<Window> {
        Window::open(self.closed, self.pool)
    }

    pub(crate) fn claims(&mut self, saved: bool) -> &mut u64 {
        if saved { &mut self.saved_claims } else { &mut self.signed_claims }
    }
}
