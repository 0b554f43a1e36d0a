//! Tidewater's formats and rules of validity.
//!
//! Gateways, followers, the inbox and clients all judge signed data through this crate, so each rule exists once.
//! Nothing here does I/O. Every structure is encoded with Borsh, and JSON shows bytes as hex.

mod arming;
mod block;
mod certificate;
mod crypto;
mod error;
mod fragment;
mod genesis;
mod hash;
mod header;
pub mod merkle;
mod offence;
mod opening;
mod promise;
mod record;
mod refusal;
mod schedule;
mod seal;
mod transaction;
pub mod walk;

pub use arming::ArmVote;
pub use block::{Block, LedgerSigned, LedgerStatement, SignedBlock, SignedEpoch};
pub use certificate::{Certificate, Vote, VoteKind};
pub use crypto::{Batch, ChainId, PublicKey, Purpose, Scheme, SecretKey, Signature, SignatureCheck, Verify};
pub use error::Invalid;
pub use fragment::{Fragment, MAX_FRAGMENT_BYTES, Segment};
pub use genesis::{Genesis, Replica};
pub use hash::{Hash, encode};
pub use header::{FragmentId, Header, Position, SignedHeader};
pub use offence::{Fork, LostPromise, Offence, Statement};
pub use opening::{Basis, Opening};
pub use promise::{Backing, Level, Promise};
pub use record::{Record, Recovered, Votes};
pub use refusal::Refusal;
pub use schedule::{Duty, Epoch, GatewayId, Member, Schedule, Slot, quorum};
pub use seal::{MAX_REPORT_HEADERS, Report, Seal, SignedSeal};
pub use transaction::{Entries, MAX_EXPIRY_SLOTS, MAX_PAYLOAD_BYTES, Transaction, TransactionRef, VALIDITY_SLOTS};

/// Length of a slot.
pub const SLOT_MS: u64 = 2_000;
/// Witnesses of each slot.
pub const WITNESSES: usize = 7;
/// Receipts that save a fragment. Two such sets share three witnesses, so one is honest even if two lie.
pub const RECEIPTS: usize = 5;
/// The smallest gateway set: a leader and its witnesses.
pub const MIN_GATEWAYS: usize = WITNESSES + 1;
/// The largest gateway set.
pub const MAX_GATEWAYS: usize = 256;
