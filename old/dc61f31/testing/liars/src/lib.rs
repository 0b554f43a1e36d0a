//! A node that misbehaves on demand. Only the lab and the simulator use it.
//!
//! A [`Liar`] runs the honest node and sits between it and the world with the node's key. It holds back, drops or
//! rewrites what passes, and signs what the honest node never would. Liars need no channel to collude: a lying witness
//! signs for whatever any leader shows it, and a forking leader picks the seals that admit the least.

mod appeals;
mod branch;
mod contraband;
mod fork;
mod intake;
mod junk;
mod leader;
mod liar;
mod misorder;
mod nuisance;
mod stage;
mod wild;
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
    /// As leader, has just enough witnesses save a fragment, then shows the others and its successor a longer branch.
    EquivocateSaved,
    /// Like [`Lie::Equivocate`], but its second branch ends after one fragment, so later ones have no rival.
    EquivocateOnce,
    /// As leader, has its last fragments saved out of its successor's sight, and falls silent.
    Withhold,
    /// Like [`Lie::Withhold`] at the end of its slot, and shows its successor a closing below what it has hidden.
    CloseEarly,
    /// Opens its slot on the oldest fragment that it can make a case for, or with a false case.
    Fork,
    /// Votes for any fragment that it hears of, and owns up to nothing in its seals.
    Lie,
    /// As leader, leaves out the ten busiest senders.
    Censor,
    /// Sends malformed, oversized, replayed and wrongly signed messages.
    Junk,
    /// Also sends correctly signed copies of its messages whose numbers are off or extreme.
    Wild,
    /// Names each gateway on duty as the collector for hundreds of fragments of a far slot of its own.
    FloodProposals,
    /// Shows the running leader thousands of headers of that slot, over and over.
    FloodHeaders,
    /// Keeps sending that slot's closing to the next leader.
    FloodClosings,
    /// Forwards a piece that is larger than a leader takes at once.
    Oversize,
    /// Appeals against sound leaders with transactions that they cannot or need not order, and tells each gateway that
    /// the leader has taken all of its stream.
    FalseAppeals,
    /// As leader, leaves out all that one gateway forwards, and orders what that appeals.
    CensorOneGateway,
    /// As witness, forwards the last transaction of each copy as if its own user had sent it.
    Overtake,
    /// As witness, sends the leader a successor without its predecessor. As leader, signs fragments that have one early.
    Misorder,
    /// Beside [`Lie::Lie`]: its seals claim no sign-off. Three such claims make a takeover wait for the ledger.
    ClaimNoSignOff,
    /// As leader, names no newer block of the ledger than it had when it began to lie.
    OldHeights,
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
