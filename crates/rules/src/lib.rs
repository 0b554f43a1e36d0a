//! Tidewater's formats and rules of validity.
//!
//! Gateways, followers, the inbox and clients all judge signed data through this crate, so each rule exists once.
//! Nothing here does I/O. Every structure is encoded with Borsh, and JSON shows bytes as hex.

mod arming;
mod bench;
mod block;
mod board;
mod certificate;
mod crypto;
mod duty;
pub mod ed25519;
mod error;
mod exposure;
mod fees;
pub mod fork_choice;
mod fragment;
mod generation;
mod genesis;
mod hash;
mod header;
mod incarnation;
mod layout;
mod lengths;
mod loss;
mod margin;
pub mod merkle;
mod money;
pub mod naming;
mod offence;
mod opening;
mod promise;
mod queue;
mod record;
mod refusal;
mod schedule;
mod seal;
mod seats;
mod slot;
mod terms;
mod transaction;
mod verified;
pub mod walk;
mod wide;
mod withdrawal;

pub use arming::ArmVote;
pub use bench::{BENCH_RULES, Bench};
pub use block::{Block, LedgerSigned, LedgerStatement, SignedBlock, SignedEpoch};
pub use board::{Anchor, Board, EVIDENCE_RULES, Errand, Holdings, Missing, POST_BYTES, Post, SignOff};
pub use certificate::{Certificate, Vote, VoteKind};
pub use crypto::{Batch, ChainId, PublicKey, Purpose, Scheme, SecretKey, Signature, SignatureCheck, Verify};
pub use duty::{Duty, MAX_WITNESSES, WitnessRule, Witnesses};
pub use error::Invalid;
pub use exposure::{Damage, Exposure, FailureDomain};
pub use fees::Fees;
pub use fragment::{Fragment, MAX_FRAGMENT_BYTES, Segment};
pub use generation::{Generation, Generations};
pub use genesis::{Genesis, Replica};
pub use hash::{Hash, encode};
pub use header::{FragmentId, Header, Position, SignedHeader};
pub use incarnation::{Incarnation, Succession, Tenure};
pub use layout::LAYOUT_MARK;
pub use lengths::Lengths;
pub use loss::{FinalOpening, HiddenSlot, LostPromise, MAX_PROOF_EPOCHS, Scene, Unkept};
pub use margin::{Margin, Voters};
pub use money::{Attesters, MONEY_RULES, Money};
pub use offence::{Fork, Offence, Statement};
pub use opening::{Basis, MAX_OPENING_BYTES, Opening};
pub use promise::{Backing, Level, Promise};
pub use queue::{MAX_BLOCK_MESSAGES, MAX_MESSAGE_BYTES, Queue, QueuedMessage};
pub use record::{Notes, Record, Recovered, Votes};
pub use refusal::Refusal;
pub use schedule::{Draw, Epoch, GatewayId, Member, Schedule, quorum};
pub use seal::{MAX_REPORT_HEADERS, MAX_SEAL_BYTES, Report, Seal, SignedSeal};
pub use seats::{PROVIDER_RULES, losses::LOSS_RULES};
pub use slot::Slot;
pub use terms::{FIRST_NAMED_RULES, LATEST_RULES, OLDEST_RUNNING_RULES, QUEUE_RULES, STAMPED_RULES, Terms};
pub use transaction::{
    Entries, MAX_EXPIRY_SLOTS, MAX_PAYLOAD_BYTES, Predecessor, SUCCESSOR_RULES, Transaction, TransactionRef,
    VALIDITY_SLOTS, first_valid_slot,
};
pub use verified::remember_valid_signatures;
pub use wide::{ArmedSlots, MAX_LISTED_SLOTS, Narrow, WIDE_RULES};
pub use withdrawal::{EngineResult, Withdrawal, WithdrawalList, WithdrawalProof};

/// Length of a slot.
pub const SLOT_MS: u64 = 2_000;
/// After a failure, a slot may start this many slots before its time.
pub const MAX_EARLY_SLOTS: u64 = 16;
/// The promises hold while at most this many gateways lie in a slot, besides its leader.
pub const MAX_LIARS: usize = 2;
/// The smallest gateway set: a leader and its witnesses.
pub const MIN_GATEWAYS: usize = WitnessRule::SMALL.witnesses + 1;
/// The largest gateway set.
pub const MAX_GATEWAYS: usize = 256;
