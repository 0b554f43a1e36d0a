//! Keeps a passing fault of the disk from stopping the engine for good.

use std::io::{Write, stderr};

use ethrex_common::H256;
use ethrex_rpc::{RpcApiContext, RpcErr, rpc::map_authrpc_requests, utils::RpcRequest};
use ethrex_storage::{
    Store,
    api::tables::{INVALID_CHAINS, MISC_VALUES},
};
use serde_json::Value;

/// Ethrex takes any error of the EVM, even a failed read, for proof that a block is invalid, and never tries it again.
/// Here a slot can become no other block.
pub async fn new_payload(call: &RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
    if let Some([payload, ..]) = call.params.as_deref() {
        let hash: H256 = serde_json::from_value(payload["blockHash"].clone())?;
        context.storage.delete(INVALID_CHAINS, hash.as_bytes().to_vec())?;
    }
    map_authrpc_requests(call, context.clone()).await
}

/// Takes the result of a call that writes. Ethrex reports some failed writes as a block's status, and not as errors.
pub fn written(result: Result<Value, RpcErr>, store: &Store) -> Result<Value, RpcErr> {
    // After one failed write, RocksDB refuses all until it is opened anew.
    if let Err(error) = store.delete(MISC_VALUES, b"tidewater/probe".to_vec()) {
        _ = writeln!(
            stderr(),
            "Error: cannot write to the engine's folder; mend the disk, and start it again: {error}"
        );
        // SAFETY: it only ends the process. `exit` would tear RocksDB's statics down under its running threads.
        unsafe { libc::_exit(1) }
    }
    result
}
