//! The safety core: what a gateway may sign, and what is saved or final.
//!
//! Only this crate signs fragments and votes, since a [`Core`] keeps its key to itself. It has no timers, and knows nothing
//! of lines, loss or routes. Whatever its caller sends, drops or delays can cost time, but no promise. The caller's part is to
//! give it only evidence whose signatures are checked, to store its [`Effect`]s in order, and to tell the truth about syncs.
//!
//! | Part | Ensures |
//! | --- | --- |
//! | [`Chain`] | The log follows the highest certificate, and never leaves a checkpoint |
//! | [`Voter`] | It arms and seals only what a quorum has [`Agreed`] on, never goes back, and opens a slot once |
//! | [`Proposer`] | A leader signs one branch, of entries that a [`Draft`] has taken |
//! | [`Witness`] | Receipts go to one valid branch in each slot, and to none that is sealed |
//! | [`Unsynced`] | No vote can be read before its record is on disk |
//! | [`horizon`], [`horizon_without_record`], [`Disk`] | A restarted gateway signs nothing that it may have contradicted |
//! | [`Watch`] | Two statements that contradict each other become a proof |

mod chain;
mod core;
mod disk;
mod dropped;
mod holders;
mod listed;
mod notes;
mod proposer;
mod recent;
mod seen;
mod tally;
#[cfg(test)]
mod tests;
mod void;
mod voter;
mod watch;
mod wishes;
mod witness;

pub use self::{
    chain::{Chain, Change, Link, Loser, MAX_LOOSE_FRAGMENTS, MAX_UNFINAL_FRAGMENTS},
    core::{Core, Effect, Statement, Unsynced},
    disk::Disk,
    dropped::{Dropped, Losses},
    holders::Objection,
    proposer::Proposer,
    seen::{Draft, RecentIds, Seen, Validity},
    tally::Tally,
    void::Testimony,
    voter::{MAX_ARMED, MAX_REPORTS, Voter},
    watch::Watch,
    wishes::{Agreed, horizon, horizon_without_record, ranked},
    witness::{Verdict, Witness},
};
