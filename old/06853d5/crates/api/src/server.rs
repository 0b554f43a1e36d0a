//! What all connections share.

use std::{num::NonZero, sync::Arc, thread, time::Duration};

use tidewater_rules::{ChainId, Refusal, Transaction};
use tokio::sync::Semaphore;

use crate::{Answers, Backend, Identity, Limits, metrics::Metrics, quota::Quotas};

/// Reads that may be on the disk or at the ledger at once. Each can hold a few MiB.
const READERS: usize = 8;
/// The most threads that check large arrivals of transactions: over a million signatures a second.
const MAX_CHECKERS: usize = 8;

pub(crate) struct Server {
    pub identity: Identity,
    pub chain: ChainId,
    pub backend: Arc<dyn Backend>,
    pub answers: Answers,
    pub quotas: Quotas,
    pub metrics: Metrics,
    pub stall: Duration,
    pub ledger_readers: Semaphore,
    readers: Arc<Semaphore>,
    checkers: Arc<Semaphore>,
}

impl Server {
    pub fn new(identity: Identity, limits: Limits, backend: Arc<dyn Backend>, answers: Answers) -> Server {
        Server {
            identity,
            chain: *backend.schedule().chain(),
            backend,
            answers,
            stall: Duration::from_millis(limits.stall_ms.clamp(1, 3_600_000)),
            quotas: Quotas::new(limits),
            metrics: Metrics::default(),
            ledger_readers: Semaphore::new(READERS),
            readers: Arc::new(Semaphore::new(READERS)),
            checkers: Arc::new(Semaphore::new(
                thread::available_parallelism().map_or(1, NonZero::get).min(MAX_CHECKERS),
            )),
        }
    }

    /// Runs work that may touch the disk or take a while, off the threads that answer submissions.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce(&dyn Backend) -> T + Send + 'static) -> T {
        let backend = self.backend.clone();
        run_limited(&self.readers, move || work(&*backend)).await
    }

    /// [`Transaction::check_each`] on a thread of its own.
    pub async fn check_aside(&self, transactions: Vec<Transaction>) -> (Vec<Transaction>, Vec<Result<(), Refusal>>) {
        let chain = self.chain;
        run_limited(&self.checkers, move || {
            let verdicts = Transaction::check_each(&chain, &transactions);
            (transactions, verdicts)
        })
        .await
    }
}

async fn run_limited<T: Send + 'static>(limit: &Arc<Semaphore>, work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = limit.clone().acquire_owned().await;
    match tokio::task::spawn_blocking(move || (work(), permit).0).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
