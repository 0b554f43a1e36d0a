//! The base ledger's deterministic state: registry, balances, schedule, inbox, slashing and claims.
//!
//! Input takes two steps. A costly check that needs only the schedule ([`Request::check`], [`BatchCheck`]) turns what a
//! client sent into a small [`Command`]. The replicas agree on the order of commands, and each gives them to
//! [`State::apply`], which is cheap and trusts them. A command must therefore never be accepted from a client.

mod accounts;
mod batch;
mod claim;
mod command;
mod epochs;
mod query;
mod registry;
mod rejection;
mod request;
mod slashing;
mod state;

pub use accounts::Account;
pub use batch::{BatchCheck, BatchSummary, MAX_BATCH_BYTES, Posting, check_batch};
pub use claim::{Claim, Fate, Loss, MAX_CLAIMS_PER_REQUEST};
pub use command::{Command, Outcome, Sealed};
pub use query::{Answer, Item, Key, MAX_ANSWER_ITEMS, Page, Query, Totals};
pub use registry::{Gateway, Standing};
pub use rejection::Rejection;
pub use request::{Action, Order, Request, SignedOrder};
pub use slashing::{ClaimRecord, Slashing};
pub use state::State;
