//! Why a gateway turns a transaction down.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A refusal means that this submission will not be ordered.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the bytes are not one whole transaction")]
    Malformed,
    #[error("the chain's rules do not have the transaction's version")]
    UnknownVersion,
    #[error("the payload is larger than 128 KiB")]
    PayloadTooLarge,
    #[error("the transaction is for another chain")]
    WrongChain,
    #[error("the sender's signature is wrong")]
    BadSignature,
    #[error("the expiry slot has passed")]
    Expired,
    #[error("the expiry slot is more than 60 s ahead")]
    ExpiryTooFar,
    #[error("the gateway has too many transactions waiting")]
    Overloaded,
    #[error("too much of the log is waiting for the base ledger")]
    BacklogFull,
    #[error("the published schedule has run out")]
    ScheduleEnded,
    #[error("the gateway is not ready, as when it restarts, lags or lacks peers or its admission service; try another")]
    Unavailable,
    #[error("this node is not a gateway")]
    NotAGateway,
    #[error("the transaction that it must follow is neither in the log nor on its way from this gateway")]
    PredecessorMissing,
    #[error("the gateway's free allowance is used up, and it cannot pay for this or does not; try another")]
    AllowanceSpent,
}

impl Refusal {
    /// When the same transaction is worth sending here again, if ever.
    pub fn retry_after_ms(self) -> Option<u64> {
        match self {
            Refusal::Overloaded | Refusal::PredecessorMissing => Some(100),
            Refusal::Unavailable => Some(250),
            Refusal::AllowanceSpent => Some(1_000),
            Refusal::BacklogFull | Refusal::ScheduleEnded => Some(2_000),
            _ => None,
        }
    }
}
