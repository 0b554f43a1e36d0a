//! The parts of a gateway's status that say who is down or slow, and how the gateway itself stands.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_inbox::{LastOrder, NextOwner, Standing};
use tidewater_rules::{GatewayId, PublicKey, Slot};

/// Another gateway, as this one sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: GatewayId,
    pub name: String,
    pub zone: String,
    pub state: PeerState,
    /// The chain has stopped, and waits for this gateway among others.
    pub missing: bool,
    /// Since its last sign of life. A gateway that is up gives one about every second.
    pub silent_ms: u64,
    /// `None` while there is no working link to it.
    pub round_trip_ms: Option<f64>,
    /// The share of datagrams lost on the way to it, from 0 to 1. `None` while there is no working link.
    pub loss: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    Up,
    /// It stutters or its line is thin, so it would rather not lead.
    Declining,
    /// It is starting, stopping or behind, or its disk is stuck.
    Unfit,
    /// It has no record of the slot that the chain waits for.
    LostDisk,
    Down,
    /// It has not been heard since this gateway started.
    Unheard,
}

impl PeerStatus {
    pub fn is_silent(&self) -> bool {
        matches!(self.state, PeerState::Down | PeerState::Unheard)
    }

    /// Its state and its link, in words.
    pub fn condition(&self) -> String {
        let seconds = self.silent_ms as f64 / 1e3;
        let state = match self.state {
            PeerState::Down => return format!("silent for {seconds:.0} s"),
            PeerState::Unheard => return format!("not heard in the {seconds:.0} s since this node started"),
            PeerState::Up => "up",
            PeerState::Declining => "declines to lead",
            PeerState::Unfit => "starting, stopping or behind",
            PeerState::LostDisk => "up, but without its old disk",
        };
        let link = match self.round_trip_ms.zip(self.loss) {
            Some((ms, loss)) => format!("round trip {ms:.1} ms, loss {:.1}%", loss * 100.0),
            None => "no link to it".into(),
        };
        format!("{state}, heard {seconds:.1} s ago, {link}")
    }
}

impl fmt::Display for PeerStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} ({})", self.name, self.condition())
    }
}

/// A gateway's own entry in the ledger's registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub id: GatewayId,
    pub stake: u64,
    pub standing: Standing,
    /// The block from which the stake can be withdrawn, once the gateway has left.
    pub unlock_height: Option<u64>,
    /// The block that showed all of the above.
    pub height: u64,
    pub owner: Option<PublicKey>,
    pub next_owner: Option<NextOwner>,
    pub last_order: Option<LastOrder>,
    /// The last block in which this process has seen the stake fall.
    pub stake_fell_height: Option<u64>,
}

/// A turn that the gateway did not lead to its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostTurn {
    pub slot: Slot,
    pub reason: String,
    pub unix_ms: u64,
}
