//! Why the ledger refuses something.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{FragmentId, Invalid, Slot};

/// A refusal. It leaves the state as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("{0}")]
    Invalid(String),
    #[error("slot {0} is not scheduled yet, or is too old")]
    UnknownSlot(Slot),
    #[error("too many {0}")]
    TooMany(String),
    #[error("no block is due")]
    NotDue,
    #[error("the batch is signed for slot {signed}, but the ledger is in slot {now}")]
    OutOfTurn { signed: Slot, now: Slot },
    #[error("the settled log already reaches the end of the batch")]
    AlreadySettled,
    #[error("the batch does not continue the settled log, which ends at {tip:?}")]
    Disconnected { tip: FragmentId },
    #[error("the key has no account, because nobody has paid it yet")]
    NoAccount,
    #[error("the account's next nonce is {expected}")]
    WrongNonce { expected: u64 },
    #[error("the balance is {have}, and {need} is needed")]
    Funds { have: u64, need: u64 },
    #[error("a transfer must leave each balance at zero or at {least} or more")]
    Dust { least: u64 },
    #[error("the stake must be at least {least}")]
    SmallStake { least: u64 },
    #[error("the {0} is already registered")]
    Taken(String),
    #[error("the gateway is not registered")]
    NotRegistered,
    #[error("the gateway has been slashed")]
    Slashed,
    #[error("the stake is still locked")]
    Locked,
    #[error("the promised position has not settled yet")]
    NotSettled,
    #[error("nothing shows that the promised position settled otherwise")]
    NotLost,
    #[error("no gateway that signed the promise has been slashed")]
    NobodySlashed,
    #[error("the claim window has closed")]
    WindowClosed,
    #[error("the promise has already been claimed")]
    AlreadyClaimed,
    #[error("the order is too old to tell whether it was carried out")]
    Forgotten,
    #[error("the ledger has that already, or has no use for it")]
    NothingNew,
    #[error("only the gateway's owner can order that; see `tidewater owner draft --help`")]
    NeedsOwner,
    #[error("withdrawal {0} has been paid already")]
    AlreadyPaid(u64),
    #[error("the proof does not lead to the result that is payable now, which has the first {count} withdrawals")]
    WrongProof { count: u64 },
}

impl From<Invalid> for Rejection {
    fn from(invalid: Invalid) -> Rejection {
        match invalid {
            Invalid::UnknownSlot(slot) => Rejection::UnknownSlot(slot),
            other => Rejection::Invalid(other.to_string()),
        }
    }
}

pub(crate) fn ensure(condition: bool, otherwise: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(otherwise) }
}

pub(crate) fn valid(condition: bool, otherwise: &str) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(Rejection::Invalid(otherwise.into())) }
}
