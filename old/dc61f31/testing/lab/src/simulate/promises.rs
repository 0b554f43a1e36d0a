//! Stands in for a gateway's book of promises: answers leave at once, and their records are synced in batches.
//!
//! The wait of a signed answer for its record is left out.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tidewater_protocol::Output;
use tidewater_runtime::{Micros, Next, Priority};

use super::{
    costs::Unit,
    step::{RUNTIME, charge},
    storage::Storage,
};

/// As in the node.
const BATCH_PAUSE: Micros = 100_000;

pub struct Promises {
    unsynced_bytes: Arc<AtomicUsize>,
    deliver: Box<dyn Fn(Output) + Send + Sync>,
}

impl Promises {
    /// Starts the thread that syncs.
    pub fn start(storage: Arc<Mutex<Storage>>, deliver: impl Fn(Output) + Send + Sync + 'static) -> Arc<Promises> {
        let unsynced_bytes = Arc::<AtomicUsize>::default();
        let batch = unsynced_bytes.clone();
        let writer = RUNTIME.spawn("promises", Priority::Inherited, move || {
            let (bytes, mut storage) = (batch.swap(0, Relaxed), storage.lock().unwrap());
            if bytes > 0 && !storage.full {
                charge(Unit::StoredByte, bytes);
                storage.wait_for_sync(bytes);
            }
            Next::At(RUNTIME.micros() + BATCH_PAUSE)
        });
        writer.expect("a simulated thread always starts");
        Arc::new(Promises { unsynced_bytes, deliver: Box::new(deliver) })
    }

    pub fn push(&self, output: Output) {
        match output {
            Output::Promised(promised) => {
                let bytes = promised.transactions.iter().map(|(_, sent)| sent.bytes().len()).sum();
                charge(Unit::StoredByte, bytes);
                self.unsynced_bytes.fetch_add(bytes, Relaxed);
            }
            Output::Saved { .. } | Output::Signed { .. } | Output::Found { .. } => (self.deliver)(output),
            _ => {}
        }
    }
}
