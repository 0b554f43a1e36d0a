//! How long a transfer may take. No fixed limit suits both a hung archive and a slow line.

use std::{
    future::Future,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::StreamExt;
use object_store::{GetResultPayload, ObjectStore, ObjectStoreExt, collect_bytes, path::Path};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

/// How long an archive may give no sign of progress.
pub const SILENCE: Duration = Duration::from_secs(60);
/// What an upload is expected to reach at first, and at the least.
const FIRST_BYTES_PER_S: u64 = 128_000;
const SLOWEST_BYTES_PER_S: u64 = 500;

/// A call sends one for each step of progress. The channel closes when its caller has given up.
pub type Signs = mpsc::Sender<()>;

pub fn overdue() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "it does not answer")
}

pub async fn while_alive<T>(
    patience: Duration,
    mut signs: mpsc::Receiver<()>,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let mut work = pin!(work);
    loop {
        tokio::select! {
            biased;
            outcome = &mut work => return Ok(outcome),
            Some(()) = signs.recv() => {}
            () = sleep(patience) => return Err(overdue()),
        }
    }
}

pub async fn download(
    store: Arc<dyn ObjectStore>,
    path: Path,
    max_bytes: u64,
    signs: Signs,
) -> object_store::Result<Option<Bytes>> {
    let found = match store.get(&path).await {
        Err(object_store::Error::NotFound { .. }) => return Ok(None),
        Ok(found) if found.meta.size > max_bytes => return Ok(None),
        found => found?,
    };
    match found.payload {
        GetResultPayload::Stream(parts) => {
            collect_bytes(parts.inspect(|_| _ = signs.try_send(())), Some(found.meta.size)).await.map(Some)
        }
        GetResultPayload::File(..) => found.bytes().await.map(Some),
    }
}

/// The rate that uploads are given time for. `object_store` does not tell how far one has come, so each that runs out of time
/// leaves more for the next.
pub struct Pace(AtomicU64);

impl Default for Pace {
    fn default() -> Pace {
        Pace(FIRST_BYTES_PER_S.into())
    }
}

impl Pace {
    /// `upload` takes its time limit.
    pub async fn time<U: Future<Output = io::Result<()>>>(
        &self,
        bytes: u64,
        upload: impl FnOnce(Duration) -> U,
    ) -> io::Result<()> {
        let (began, expected) = (Instant::now(), self.0.load(Relaxed));
        let outcome = upload(SILENCE + Duration::from_secs(bytes / expected)).await;
        match &outcome {
            Ok(()) => {
                let reached = bytes / (began.elapsed().as_secs() + 1);
                self.0.fetch_max((reached / 4).min(FIRST_BYTES_PER_S), Relaxed);
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                self.0.fetch_min((expected / 4).max(SLOWEST_BYTES_PER_S), Relaxed);
            }
            Err(_) => {}
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        chunked::ChunkedStore,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_download_may_take_any_time_but_not_fall_silent() {
        for (wait_get_per_byte, arrives) in [(SILENCE / 2, true), (SILENCE * 2, false)] {
            let bytewise = ChunkedStore::new(Arc::new(InMemory::new()), 1);
            let store = ThrottledStore::new(bytewise, ThrottleConfig { wait_get_per_byte, ..Default::default() });
            store.put(&"a".into(), "twenty bytes of text".into()).await.unwrap();
            let (signs, heard) = mpsc::channel(1);
            let outcome = while_alive(SILENCE, heard, download(Arc::new(store), "a".into(), 20, signs)).await;
            assert_eq!(outcome.is_ok_and(|found| found.unwrap().is_some()), arrives);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_get_the_time_that_a_slow_line_needs_until_it_is_fast_again() {
        let (pace, bytes) = (Pace::default(), 2 << 20);
        let passes = async |bytes_per_s: u64| {
            let upload = async |limit| Ok(timeout(limit, sleep(Duration::from_secs(bytes / bytes_per_s))).await?);
            pace.time(bytes, upload).await.is_ok()
        };
        let mut outcomes = Vec::new();
        for bytes_per_s in [8_000, 8_000, 8_000, 8_000, 1 << 20, 8_000] {
            outcomes.push(passes(bytes_per_s).await);
        }
        assert_eq!(outcomes, [false, false, true, true, true, false]);
    }
}
