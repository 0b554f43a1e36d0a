//! Why a call of the client failed.

use std::io;

use tidewater_rules::{Hash, Invalid, Promise, Refusal};

use crate::wire::{Cause, RpcError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No gateway took the transaction.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The transaction may or may not be in the log. Sending the same bytes again is safe.
    #[error("the outcome of transaction {id} is unknown: {last}")]
    Unknown { id: Hash, last: Box<Error> },
    /// Another entry took the promised position, and the transaction could not be ordered again.
    #[error("the promise of index {} was broken, and compensation can be claimed", .0.index)]
    Lost(Box<Promise>),
    /// The request never left.
    #[error("cannot reach {url}: {why}")]
    Unreachable { url: String, why: String },
    /// The request may have arrived.
    #[error("no usable answer from {url}: {why}")]
    NoAnswer { url: String, why: String },
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the evidence does not verify: {0}")]
    Invalid(#[from] Invalid),
    #[error("the field `{0}` does not match the evidence")]
    Mismatch(String),
    #[error("{url} serves chain {chain}, which is not that of the genesis file")]
    WrongChain { url: String, chain: Hash },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    pub(crate) fn timed_out(why: impl ToString) -> Error {
        RpcError::new(Cause::Unknown, why).into()
    }

    /// How long to wait before the same call is worth making again, if ever.
    pub fn retry_after_ms(&self) -> Option<u64> {
        match self {
            Error::Refused(refusal) => refusal.retry_after_ms(),
            Error::Rpc(error) => error.data.retry_after_ms,
            Error::Unknown { .. } | Error::NoAnswer { .. } => Some(0),
            _ => None,
        }
    }
}

pub(crate) fn require(condition: bool, otherwise: &'static str) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(Invalid::Malformed(otherwise).into()) }
}
