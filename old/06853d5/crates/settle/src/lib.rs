//! The tasks that tie a gateway or a follower to the base ledger.
//!
//! They follow its blocks and epochs, post batches when the node's gateway is scheduled, hand in proofs of lying, and
//! fetch what the node lacks of the settled log. None of them is on the path of a preconfirmation.

mod catch_up;
mod epochs;
mod follow;
mod post;
mod report;

use std::{path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::{Client, Clock};
use tidewater_rules::{Certificate, Offence, Position, Schedule, SecretKey, Segment, SignedEpoch, Slot};
use tidewater_store::{Disk, Log};
use tokio::sync::{mpsc, watch};

use crate::{epochs::Epochs, report::Reports};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A node that is further behind the settled log than this skips ahead, and leaves the part between to the ledger.
    pub max_catch_up_slots: u64,
    /// The size of a batch while there is a backlog. It is passed only where checkpoints are further apart.
    pub batch_bytes: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { max_catch_up_slots: 150, batch_bytes: 16 << 20 }
    }
}

#[derive(Clone)]
pub struct Config {
    pub key: SecretKey,
    pub gateway: bool,
    /// An existing folder, for the file `epochs`.
    pub dir: PathBuf,
    pub disk: Arc<dyn Disk>,
    pub clock: Clock,
    pub settings: Settings,
}

/// What the node has to act on, in this order. Everything in it has been verified.
#[derive(Debug)]
pub enum Update {
    /// It comes before anything that needs its new epochs.
    Schedule(Schedule),
    /// Settled fragments that continue the final log or the segment before, up to a checkpoint.
    Segment(Segment),
    /// The node is far behind, and should start its log anew at this checkpoint. It lies far enough below the settled
    /// tip for a gateway to learn every transaction that could still be repeated.
    StartFrom(Arc<Certificate>),
    /// The proof that the ledger has slashed a gateway on.
    Offence(Arc<Offence>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Status {
    /// Whether the last attempt to follow the ledger worked.
    pub connected: bool,
    /// Of the latest block seen.
    pub height: u64,
    /// The length of the settled log, by that block.
    pub settled: u64,
    /// It is reading the settled log from the ledger.
    pub behind: bool,
    pub posted_batches: u64,
    pub posted_bytes: u64,
    pub failed_posts: u64,
    pub fetched_bytes: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Settler(Arc<Shared>);

struct Shared {
    config: Config,
    client: Client,
    epochs: Mutex<Epochs>,
    reports: Reports,
    status: Mutex<Status>,
    /// The end of the settled log, as far as the node has been given its epochs.
    tip: watch::Sender<Position>,
}

/// What the tasks share while they run.
struct Tasks<'a> {
    shared: &'a Shared,
    log: Log,
    updates: mpsc::Sender<Update>,
}

impl Tasks<'_> {
    async fn send(&self, update: Update) {
        // If the receiver has gone, `Settler::run` is about to end.
        self.updates.send(update).await.ok();
    }
}

/// Sleeps for a random time, so that many nodes do not act at once.
async fn scatter(ms: std::ops::Range<u64>) {
    tokio::time::sleep(Duration::from_millis(rand::random_range(ms))).await;
}

impl Settler {
    /// Reads the cached epochs. It needs no word from the ledger.
    pub fn open(config: Config, client: Client) -> Settler {
        let epochs = Mutex::new(Epochs::load(client.genesis(), &*config.disk, &config.dir));
        let (reports, status, tip) = Default::default();
        Settler(Arc::new(Shared { config, client, epochs, reports, status, tip }))
    }

    pub fn schedule(&self) -> Schedule {
        self.0.epochs.lock().schedule.clone()
    }

    /// `None` for epoch 0, and for epochs that this node does not hold.
    pub fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        self.0.epochs.lock().signed(slot)
    }

    /// Queues a verified proof for the ledger, and returns at once.
    pub fn report(&self, offence: Arc<Offence>) {
        if let Ok(offender) = offence.offender(&self.schedule()) {
            self.0.reports.add(offender, offence);
        }
    }

    pub fn status(&self) -> Status {
        self.0.status.lock().clone()
    }

    /// Runs until it is dropped or `updates` is closed. A full channel holds it up.
    pub async fn run(self, log: Log, updates: mpsc::Sender<Update>) {
        let tasks = Tasks { shared: &self.0, log, updates };
        tokio::select! {
            () = tasks.updates.closed() => {}
            () = tasks.follow() => {}
            () = tasks.catch_up() => {}
            () = tasks.report() => {}
            () = tasks.post(), if self.0.config.gateway => {}
        }
    }
}
