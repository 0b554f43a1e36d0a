//! Stands in for a gateway's book of promises: an answer leaves only once its record has been synced.

use std::sync::{Arc, Mutex, OnceLock};

use tidewater_protocol::Output;
use tidewater_runtime::{Next, Priority, Thread};

use super::{
    costs::Unit,
    step::{RUNTIME, charge},
    storage::Storage,
};

#[derive(Default)]
struct Batch {
    bytes: usize,
    answers: Vec<Output>,
}

#[derive(Default)]
pub struct Promises {
    batch: Mutex<Batch>,
    writer: OnceLock<Arc<dyn Thread>>,
}

impl Promises {
    /// Starts the thread that syncs all that has come meanwhile, and then hands the answers to `deliver`.
    pub fn start(storage: Arc<Mutex<Storage>>, deliver: impl Fn(Output) + Clone + Send + 'static) -> Arc<Promises> {
        let promises = Arc::<Promises>::default();
        let for_writer = promises.clone();
        let writer = RUNTIME.spawn("promises", Priority::Inherited, move || {
            let Batch { bytes, answers } = std::mem::take(&mut *for_writer.batch.lock().unwrap());
            if answers.is_empty() {
                return Next::WhenWoken;
            }
            let (mut storage, deliver) = (storage.lock().unwrap(), deliver.clone());
            if bytes > 0 && !storage.full {
                charge(Unit::StoredByte, bytes);
                storage.wait_for_sync(bytes);
            }
            drop(storage);
            RUNTIME.then(move || answers.into_iter().for_each(deliver));
            Next::Now
        });
        promises.writer.get_or_init(|| writer.expect("a simulated thread always starts"));
        promises
    }

    pub fn push(&self, output: Output) {
        let mut batch = self.batch.lock().unwrap();
        match output {
            Output::Promised(promised) => {
                batch.bytes += promised.transactions.iter().map(|(_, sent)| sent.bytes().len()).sum::<usize>();
            }
            Output::Saved { .. } | Output::Signed { .. } | Output::Found { .. } => {
                batch.answers.push(output);
                self.writer.wait().wake();
            }
            _ => {}
        }
    }
}
