//! The base ledger's deterministic state: registry, balances, schedule, inbox, slashing and claims.
//!
//! Input takes two steps. A costly check that needs only the schedule ([`Request::check`], [`BatchCheck`]) turns what a
//! client sent into a small [`Command`]. The replicas agree on the order of commands, and each gives them to
//! [`State::apply`], which is cheap and trusts them. A command must therefore never be accepted from a client.

mod accounts;
mod adoption;
mod batch;
mod charge;
mod claim;
mod command;
mod consent;
mod doubt;
mod epochs;
mod history;
mod horizon;
mod incarnations;
mod orders;
mod owners;
mod payer;
mod payment;
mod penalties;
mod places;
mod query;
mod queue;
mod refund;
mod registry;
mod rejection;
mod release;
mod replacement;
mod request;
mod sets;
mod slashing;
mod stall;
mod state;
mod trial;
mod vote;
mod zones;

pub use accounts::Account;
pub use adoption::{AdoptionStatus, NodeReadiness, Ordered, Program, Readiness};
pub use batch::{BYTES_PER_LATE_SLOT, BatchCheck, BatchSummary, Posting, check_batch};
pub use charge::{Charge, Share};
pub use claim::{Claim, Fate, Loss};
pub use command::{Command, Outcome, Sealed};
pub use consent::Consent;
pub use horizon::{horizon_height, short_evidence_blocks};
pub use incarnations::IncarnationRequest;
pub use orders::{MAX_VERDICTS, NamedOrder, OrderId};
pub use owners::{LastOrder, NextOwner, OrderKind, OwnerAction, OwnerOrder, Ownership};
pub use payer::{Payer, liable};
pub use payment::{DAY_MS, Window};
pub use penalties::ClaimRecord;
pub use places::GATEWAY_PLACES;
pub use query::{Answer, Item, Key, MAX_ANSWER_ITEMS, Page, Query, Totals};
pub use queue::DEPOSITS;
pub use registry::{Gateway, Standing};
pub use rejection::Rejection;
pub use release::Release;
pub use request::{Action, Order, Request, SignedOrder};
pub use slashing::Slashing;
pub use stall::{GRACE_MS, MAX_CERTIFIED_BYTES, MAX_UNCERTIFIED_BYTES, StallRequest};
pub use state::State;
pub use vote::{VOTE_RULES, Vote};
