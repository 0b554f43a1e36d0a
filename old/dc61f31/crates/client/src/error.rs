//! Why a call of the client failed.

use std::io;

use tidewater_rules::{Hash, Invalid, Promise, Refusal, Slot};

use crate::wire::{Cause, RpcError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// From a submission this is proved: the transaction is invalid, or it has expired and is not in the log. From
    /// [`crate::Rpc`] it is one node's word on one submission.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The transaction may or may not be in the log. Sending the same bytes again is safe, and
    /// [`crate::Client::outcome_of`] settles it.
    #[error("transaction {id} may or may not be ordered ({last})")]
    Unknown {
        id: Hash,
        expiry: Slot,
        /// A promise for it that has lost, for which compensation can be claimed.
        broken: Option<Box<Promise>>,
        /// A promise for it that has not reached the level asked for. A claim will need it, if it loses.
        held: Option<Box<Promise>>,
        last: Box<Error>,
    },
    /// The promise has lost, and the final log proves that the transaction has expired unordered.
    #[error("the promise of index {} was broken and its transaction has expired; compensation can be claimed", .0.index)]
    Lost(Box<Promise>),
    /// A feed cannot tell how far to rewind.
    #[error("neither that cursor nor the block before it is on this chain's final log; resume after a final event")]
    LostCursor,
    /// The request never left.
    #[error("cannot reach {url}: {why}")]
    Unreachable { url: String, why: String },
    /// The request may have arrived.
    #[error("no usable answer from {url}: {why}")]
    NoAnswer { url: String, why: String },
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the evidence does not verify: {0}")]
    Invalid(Invalid),
    #[error("the field `{0}` does not match the evidence")]
    Mismatch(String),
    #[error("{url} serves chain {chain}, which is not that of the genesis file")]
    WrongChain { url: String, chain: Hash },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Invalid> for Error {
    fn from(why: Invalid) -> Error {
        Error::Invalid(why)
    }
}

impl Error {
    pub(crate) fn timed_out(why: impl ToString) -> Error {
        RpcError::new(Cause::Unknown, why).into()
    }

    /// How long to wait before the same call is worth making again, if ever.
    pub fn retry_after_ms(&self) -> Option<u64> {
        match self {
            Error::Refused(refusal) => Cause::Refused(*refusal).retry_after_ms(),
            Error::Rpc(error) => error.data.retry_after_ms,
            Error::Unknown { .. } | Error::NoAnswer { .. } => Some(0),
            _ => None,
        }
    }
}

pub(crate) fn require(condition: bool, otherwise: &'static str) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(Invalid::Malformed(otherwise).into()) }
}
