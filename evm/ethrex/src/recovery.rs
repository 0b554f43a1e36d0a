//! Keeps a passing fault of the disk from stopping the engine for good.

use std::io::{Write, stderr};

use ethrex_rpc::RpcErr;
use ethrex_storage::{Store, api::tables::MISC_VALUES};
use serde_json::Value;

/// Takes the result of a call that writes.
pub fn written(result: Result<Value, RpcErr>, store: &Store) -> Result<Value, RpcErr> {
    // After one failed write, RocksDB refuses all until it is opened anew.
    if let Err(error) = store.delete(MISC_VALUES, b"tidewater/probe".to_vec()) {
        _ = writeln!(
            stderr(),
            "Error: cannot write to the engine's folder; mend the disk, and start it again: {error}"
        );
        exit(1)
    }
    result
}

/// Ends the process as a kill would. The usual `exit` would tear RocksDB's statics down under its running threads.
pub fn exit(status: i32) -> ! {
    // SAFETY: it only ends the process.
    unsafe { libc::_exit(status) }
}
