//! Reads the ids of the log's last minute at a gateway's start, on all cores. Saving waits for that after a blackout.

use std::{io, sync::Arc};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tidewater_protocol::RecentIds;
use tidewater_rules::Fragment;
use tidewater_runtime::{Next, Priority, Runtime};
use tidewater_store::{ReadError, Share};

/// Neighbouring shares have ids that expire in the same slots, and one thread has to join those.
const MAX_THREADS: usize = 8;

struct Progress<Done> {
    shares: Vec<Option<Result<RecentIds, ReadError>>>,
    done: Option<Done>,
}

/// `read` gives a share of the fragments, as [`tidewater_store::Log::replay`] does. The last thread to finish calls `done`.
pub fn replay<Fragments: Iterator<Item = Result<Arc<Fragment>, ReadError>>>(
    runtime: Runtime,
    read: impl Fn(Share) -> Fragments + Send + Sync + 'static,
    done: impl FnOnce(Result<RecentIds>) + Send + 'static,
) -> io::Result<()> {
    let (read, of) = (Arc::new(read), runtime.cores().min(MAX_THREADS));
    let progress = Arc::new(Mutex::new(Progress { shares: (0..of).map(|_| None).collect(), done: Some(done) }));
    for number in 0..of {
        let (read, progress) = (read.clone(), progress.clone());
        runtime.spawn("replay", Priority::Lengthy, move || {
            let (ids, progress) = (read(Share { number, of }).collect(), progress.clone());
            runtime.then(move || progress.lock().finish(number, ids));
            Next::Never
        })?;
    }
    Ok(())
}

impl<Done: FnOnce(Result<RecentIds>)> Progress<Done> {
    fn finish(&mut self, number: usize, ids: Result<RecentIds, ReadError>) {
        self.shares[number] = Some(ids);
        if let Some(done) = self.done.take_if(|_| self.shares.iter().all(Option::is_some)) {
            let mut shares = self.shares.drain(..).flatten();
            let all = shares.try_fold(RecentIds::default(), |earlier, later| later.map(|later| earlier.join(later)));
            done(all.context("cannot read the last minute of the log; restart the node"));
        }
    }
}
