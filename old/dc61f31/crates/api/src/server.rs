//! What all connections share.

use std::{
    io,
    num::NonZero,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use tidewater_client::wire::LedgerState;
use tidewater_ledger_client::Cursor;
use tidewater_rules::{ChainId, Refusal, Transaction};
use tidewater_store::Log;
use tokio::sync::{Semaphore, oneshot};

use crate::{
    Answers, Backend, Identity, Limits,
    admission::{self, Admission},
    connections::Connections,
    gather::Gatherer,
    listener::Peer,
    messages::KeptMessages,
    metrics::Metrics,
    quota::{Quotas, Tier},
};

/// Reads that may be on the disk or at the ledger at once. Each can hold a few MiB. Those on the disk also get no more
/// than a quarter of the cores.
const READERS: usize = 8;
/// A read that takes longer waits for the disk, and needs no core.
const DISK_TIME: Duration = Duration::from_millis(250);
/// The most threads that check large arrivals of transactions: over a million signatures a second.
pub(crate) const MAX_CHECKERS: usize = 8;

pub(crate) struct Server {
    pub identity: Identity,
    pub chain: ChainId,
    pub backend: Arc<dyn Backend>,
    pub answers: Answers,
    pub admission: Option<Admission>,
    pub gatherer: Gatherer,
    pub quotas: Quotas,
    pub connections: Connections,
    pub messages: Arc<KeptMessages>,
    /// As the ledger last gave them. Thousands of claims can come within one block.
    pub penalties: Mutex<Option<Arc<LedgerState>>>,
    pub metrics: Metrics,
    pub stall: Duration,
    ledger_readers: Semaphore,
    /// Each also needs one of `readers`, until it has waited too long for the disk.
    disk_readers: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    checkers: Arc<Semaphore>,
}

impl Server {
    pub fn new(
        identity: Identity,
        limits: Limits,
        admission: &admission::Settings,
        backend: Arc<dyn Backend>,
        answers: Answers,
    ) -> io::Result<Server> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let readers = (cores / 4).clamp(1, READERS);
        if identity.gateway {
            let (recent, node) = (answers.recent.clone(), backend.clone());
            tokio::spawn(async move { tokio::join!(recent.follow(node.log()), recent.gap.watch(&*node)) });
        }
        let messages = Arc::<KeptMessages>::default();
        let (kept, node) = (messages.clone(), backend.clone());
        tokio::spawn(async move { kept.follow(&*node).await });
        let (node, routes) = (backend.clone(), answers.clone());
        let admission = Admission::start(admission, move |judged| admission::act_on(judged, &*node, &routes))?;
        let stall = Duration::from_millis(limits.stall_ms.clamp(1, 3_600_000));
        Ok(Server {
            identity,
            chain: *backend.schedule().chain(),
            gatherer: Gatherer::start(&*backend)?,
            backend,
            answers,
            admission,
            stall,
            connections: Connections::new(stall),
            quotas: Quotas::new(limits),
            messages,
            penalties: Mutex::default(),
            metrics: Metrics::default(),
            ledger_readers: Semaphore::new(READERS),
            disk_readers: Arc::new(Semaphore::new(readers)),
            readers: Arc::new(Semaphore::new(readers)),
            checkers: Arc::new(Semaphore::new(cores.min(MAX_CHECKERS))),
        })
    }

    pub fn admission_trouble(&self) -> Option<String> {
        self.admission.as_ref()?.trouble().map(|why| format!("its application for admission fails: {why}"))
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

impl Peer {
    /// Reads the log. What memory cannot serve is read again in a queue of its own, which alone waits for a disk that hangs.
    pub async fn read_store<T: Send + 'static>(&self, read: impl Fn(&Log) -> T + Send + 'static) -> T {
        let (found, read) = self.blocking(move |backend| (backend.log().in_memory(&read), read)).await;
        if let Some(found) = found {
            return found;
        }
        let _turn = self.quota.turn(Tier::Disk).await;
        let place = self.disk_readers.clone().acquire_owned().await;
        let (core, log) = (self.readers.clone().acquire_owned().await, self.backend.log().clone());
        let (done, ended) = oneshot::channel::<()>();
        tokio::spawn(async move { drop((tokio::time::timeout(DISK_TIME, ended).await, core)) });
        run_aside(move || (read(&log), place, done).0).await
    }

    /// Runs work that may take a while, in the client's turn, off the threads that answer submissions.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce(&dyn Backend) -> T + Send + 'static) -> T {
        let _turn = self.quota.turn(Tier::Memory).await;
        self.blocking_in_turn(work).await
    }

    /// The same, for a caller that has one of the client's turns.
    pub async fn blocking_in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Backend) -> T + Send + 'static,
    ) -> T {
        let backend = self.backend.clone();
        run_limited(&self.readers, move || work(&*backend)).await
    }

    /// Likewise for work that asks the ledger, which has turns of its own.
    pub async fn remote<T>(&self, work: impl Future<Output = T>) -> T {
        let _turn = (self.quota.turn(Tier::Ledger).await, self.ledger_readers.acquire().await);
        work.await
    }

    /// Likewise for a read of the settled log from `cursor`.
    pub async fn remote_read<T>(&self, cursor: Cursor, read: impl Future<Output = T>) -> T {
        let fetches = || self.backend.ledger().must_fetch(cursor);
        let _turn = (self.quota.ledger_turn(fetches).await, self.ledger_readers.acquire().await);
        read.await
    }
}

async fn run_limited<T: Send + 'static>(limit: &Arc<Semaphore>, work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = limit.clone().acquire_owned().await;
    run_aside(move || (work(), permit).0).await
}

async fn run_aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
