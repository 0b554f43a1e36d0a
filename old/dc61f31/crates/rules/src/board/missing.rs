//! The part of the log that a sign-off has evidence of, and lacks.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{GatewayId, Position};

/// The sign-off waits until it has come, or a quorum of operators has given it up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Missing {
    /// Its last fragment, which an order to give it up must reach.
    pub end: Position,
    /// The length of the log that the sign-off would keep now.
    pub kept: u64,
    /// The lengths that certificates show to be final, and saved. Neither is below `kept`.
    pub finalized: u64,
    pub saved: u64,
    /// Some node has said that it holds a part.
    pub is_offered: bool,
    /// The gateways whose operators have given it up.
    pub given_up_by: Vec<GatewayId>,
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let levels = [("final", self.kept..self.finalized), ("saved", self.finalized..self.saved)];
        let known = levels.into_iter().filter(|(_, entries)| !entries.is_empty());
        let parts = Vec::from_iter(known.map(|(level, entries)| match entries.end - 1 {
            last if last == entries.start => format!("the {level} entry {last}"),
            last => format!("the {level} entries {} to {last}", entries.start),
        }));
        match parts[..] {
            [] => write!(f, "the fragments that follow the first {} entries", self.kept),
            _ => f.write_str(&parts.join(" and ")),
        }
    }
}
