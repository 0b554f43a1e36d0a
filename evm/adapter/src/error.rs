//! JSON-RPC errors. Wallets recognise a refusal by geth's words, so those come first in its message.

use std::fmt::Display;

use alloy_primitives::{B256, U64};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct RpcError {
    pub code: i64,
    pub message: String,
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub data: Value,
}

impl RpcError {
    pub const REFUSED: i64 = -32000;
    pub const UNAVAILABLE: i64 = -32002;
    const OVERLOADED: i64 = -32005;
    pub const NONCE_GAP: i64 = 6;

    fn new(code: i64, message: impl Display) -> RpcError {
        RpcError { code, message: message.to_string(), data: Value::Null }
    }

    /// Whether it tells of the adapter's state, and nothing of the call.
    pub fn is_passing(&self) -> bool {
        [RpcError::UNAVAILABLE, RpcError::OVERLOADED].contains(&self.code)
    }

    /// A revert's data can have megabytes.
    pub fn bytes(&self) -> usize {
        self.message.len() + self.data.as_str().map_or(0, str::len)
    }

    pub fn not_json(why: impl Display) -> RpcError {
        RpcError::new(-32700, format_args!("the request is not JSON: {why}"))
    }

    pub fn invalid_request(why: impl Display) -> RpcError {
        RpcError::new(-32600, format_args!("invalid request: {why}"))
    }

    pub fn no_such_method(method: &str) -> RpcError {
        RpcError::new(-32601, format_args!("the method {method} does not exist/is not available"))
    }

    pub fn invalid_params(why: impl Display) -> RpcError {
        RpcError::new(-32602, format_args!("invalid params: {why}"))
    }

    pub fn refused(why: impl Display) -> RpcError {
        RpcError::new(RpcError::REFUSED, why)
    }

    pub fn bad_signature() -> RpcError {
        RpcError::refused("invalid sender: bad signature")
    }

    pub fn nonce_too_low(next: u64, nonce: u64) -> RpcError {
        RpcError::refused(format_args!("nonce too low: next nonce {next}, tx nonce {nonce}"))
    }

    pub fn nonce_taken(nonce: u64) -> RpcError {
        RpcError::refused(format_args!("nonce too low: {nonce} has a place in the log, which no fee can take"))
    }

    pub fn unavailable(why: impl Display) -> RpcError {
        RpcError::new(RpcError::UNAVAILABLE, why)
    }

    pub fn not_saved(why: impl Display) -> RpcError {
        RpcError::unavailable(format_args!("not saved, but it may run; send it again: {why}"))
    }

    pub fn predecessor_failed() -> RpcError {
        RpcError::not_saved("the account's entry before it has failed")
    }

    pub fn behind() -> RpcError {
        RpcError::unavailable("the engine has not caught up with the log")
    }

    pub fn overloaded(why: impl Display) -> RpcError {
        RpcError::new(RpcError::OVERLOADED, why)
    }

    /// From EIP-7966.
    pub fn no_receipt_yet(hash: B256) -> RpcError {
        RpcError { data: json!(hash), ..RpcError::new(4, "the transaction was sent, but has no receipt yet") }
    }

    /// From EIP-7966.
    pub fn nonce_gap(next: u64, nonce: u64) -> RpcError {
        let error =
            RpcError::new(RpcError::NONCE_GAP, format_args!("nonce too high: next nonce {next}, tx nonce {nonce}"));
        RpcError { data: json!(U64::from(next)), ..error }
    }
}
