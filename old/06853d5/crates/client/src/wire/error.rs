//! The errors that a node answers with.

use serde::{Deserialize, Serialize};
use tidewater_rules::Refusal;

/// Why a call failed. In JSON it is one `snake_case` word, for a refusal too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    ParseError,
    InvalidRequest,
    MethodNotFound,
    InvalidParams,
    /// The wait ended with no verdict. The request may yet take effect.
    Unknown,
    RateLimited,
    /// The ledger has not made its first block yet.
    NoBlockYet,
    /// A header, promise or offence does not verify.
    InvalidEvidence,
    Unauthorized,
    LedgerUnavailable,
    LedgerRejected,
    /// This submission will not be ordered.
    #[serde(untagged)]
    Refused(Refusal),
}

impl Cause {
    pub fn code(self) -> i32 {
        match self {
            Cause::ParseError => -32700,
            Cause::InvalidRequest => -32600,
            Cause::MethodNotFound => -32601,
            Cause::InvalidParams => -32602,
            Cause::Refused(_) => 1,
            Cause::Unknown => 2,
            Cause::RateLimited => 3,
            Cause::NoBlockYet => 4,
            Cause::InvalidEvidence => 5,
            Cause::Unauthorized => 6,
            Cause::LedgerUnavailable => 7,
            Cause::LedgerRejected => 8,
        }
    }

    fn retry_after_ms(self) -> Option<u64> {
        match self {
            Cause::Refused(refusal) => refusal.retry_after_ms(),
            Cause::Unknown => Some(0),
            Cause::RateLimited => Some(250),
            Cause::NoBlockYet | Cause::LedgerUnavailable => Some(2_000),
            _ => None,
        }
    }
}

/// A JSON-RPC error object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}", message.replace(char::is_control, " "))]
pub struct RpcError {
    pub code: i32,
    pub message: String,
    pub data: ErrorData,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorData {
    pub cause: Cause,
    /// When the same call is worth making again, if ever.
    pub retry_after_ms: Option<u64>,
}

impl RpcError {
    pub fn new(cause: Cause, message: impl ToString) -> RpcError {
        let data = ErrorData { cause, retry_after_ms: cause.retry_after_ms() };
        RpcError { code: cause.code(), message: message.to_string(), data }
    }

    pub fn cause(&self) -> Cause {
        self.data.cause
    }
}

impl From<Refusal> for RpcError {
    fn from(refusal: Refusal) -> RpcError {
        RpcError::new(Cause::Refused(refusal), refusal)
    }
}
