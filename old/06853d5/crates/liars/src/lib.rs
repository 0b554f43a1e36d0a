//! A node that misbehaves on demand. Only the lab and the simulator use it.
//!
//! A [`Liar`] runs the honest node and sits between it and the world with the node's key. It holds back, drops or
//! rewrites what passes, and signs what the honest node never would. Liars need no channel to collude: a lying witness
//! signs for whatever any leader shows it, and a forking leader picks the seals that admit the least.

mod branch;
mod fork;
mod intake;
mod junk;
mod leader;
mod liar;
mod stage;
mod witness;

use std::sync::Arc;

pub use junk::damage;
pub use liar::Liar;
use serde::{Deserialize, Serialize};
use tidewater_rules::{SignedHeader, SignedSeal, Slot, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// As leader, holds every transaction for 500 ms.
    Dawdle,
    /// As leader, signs two branches, shows each to half of its peers, and gives promises from both.
    Equivocate,
    /// As leader, has five witnesses save a fragment, then shows the other two and its successor a longer branch.
    EquivocateSaved,
    /// As leader, has its last fragments saved out of its successor's sight, and falls silent.
    Withhold,
    /// Opens its slot on the oldest fragment that it can make a case for, or with a false case.
    Fork,
    /// Votes for any fragment that it hears of, and owns up to nothing in its seals.
    Lie,
    /// As leader, leaves out the ten busiest senders.
    Censor,
    /// Sends malformed, oversized, replayed and wrongly signed messages.
    Junk,
}

/// Something that the honest node did not sign.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Signed {
    Header(Box<SignedHeader>),
    Vote(Vote),
    Seal(Arc<SignedSeal>),
}

/// A lie that has fired. One that goes on is reported once a slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deed {
    pub lie: Lie,
    pub slot: Slot,
    /// By the node's wall clock.
    pub unix_ms: u64,
    /// An equivocation gives the honest header, then its rival.
    pub signed: Vec<Signed>,
}
