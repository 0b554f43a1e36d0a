//! How a gateway claims compensation for the promises that it gave out, so that their holders need not act.
//!
//! The gateway puts what it has [`Given`] into its [`Book`], where it stays until its fragment is final. If the final
//! log passes that fragment over, it becomes a *suspect*. After each block the [`Claimant`] holds the suspects against
//! the settled log, reports whoever is to blame, and claims for each promise that lost.
//!
//! That gateway may be gone for good. So each gateway that holds a saved fragment which loses puts all its entries in the book
//! too, and claims in its turn for those that nobody has. Witnesses that never learnt whether it was saved pool their receipts.
//!
//! There is no I/O here. The caller stores the book and supplies the [`Ledger`].

mod batch;
mod book;
mod claimant;
mod file;
mod given;
mod holder;
mod usage;

pub use book::Book;
pub use claimant::{Claimant, Ledger, Unavailable};
pub use given::{Given, Role};
