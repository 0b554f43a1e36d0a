//! The tasks that tie a gateway or a follower to the base ledger.
//!
//! They follow its blocks and epochs, post batches when the node's gateway is scheduled, hand in proofs of lying, and
//! fetch what the node lacks of the settled log. None of them is on the path of a preconfirmation.

mod board;
mod bulletins;
mod catch_up;
mod epochs;
mod file;
mod follow;
mod last_block;
mod listing;
mod money;
mod notice;
mod post;
mod repair;
mod report;
mod salvage;
mod slashings;
mod time;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_inbox::{AdoptionStatus, Funds};
use tidewater_ledger_client::{Client, Clock, ClockOffsets};
use tidewater_relay::Bulletin;
use tidewater_rules::{
    ArmVote, ArmedSlots, Block, Board, Certificate, Errand, Fragment, FragmentId, GatewayId, Genesis, Offence,
    Position, PublicKey, Schedule, SecretKey, Segment, SignedBlock, SignedEpoch, Slot,
};
use tidewater_store::{Disk, Log, Salvaged};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Instant, timeout},
};

pub use crate::{bulletins::bulletin_patience, notice::FolderNotices};
use crate::{
    epochs::{Epochs, Past},
    file::File,
    last_block::Kept,
    money::Money,
    report::Reports,
    time::LedgerTimes,
};

/// The folder, in a node's own, for what it could not compare with the settled log before it skipped ahead.
pub const UNCOMPARED: &str = "uncompared";
/// How long a new schedule waits for the disk.
const DISK_WAIT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A node that is further behind the settled log than this skips ahead, and leaves the part between to the ledger.
    pub max_catch_up_slots: u64,
    /// The most that a gateway posts in one piece. It sends less on a slow or lossy line, and never much over 2 MiB.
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
    /// An existing folder, for the files `epochs`, `ledger.block`, `ledger.state`, `notes`, `proofs` and `totals`.
    pub dir: PathBuf,
    pub disk: Arc<dyn Disk>,
    pub clock: Clock,
    pub settings: Settings,
}

/// What the node has to act on, in this order. All of it has been verified.
#[derive(Debug)]
pub enum Update {
    /// It names the slashed gateways too, and comes before anything that needs its new epochs.
    Schedule(Schedule),
    /// The latest block, for a gateway.
    Block(Arc<SignedBlock>),
    /// What the gateways can pay, for a gateway.
    Funds(Arc<Funds>),
    /// What a gateway tells its followers of that block.
    Bulletin(Arc<Bulletin>),
    /// Settled fragments that continue the final log or the segment before. A batch's last segment has its checkpoint.
    Segment(Segment),
    /// The node is far behind, and should start its log anew at this checkpoint. It lies far enough below the settled
    /// tip for a gateway to learn every transaction that could still be repeated.
    StartFrom(Arc<Certificate>),
    /// A proof that the ledger has slashed a gateway on, or has yet to.
    Offence(Arc<Offence>),
    /// The ledger has settled another fragment here than the final log has.
    Diverged(Position),
    /// The board as it was just read. The node answers with [`Settler::run_errand`].
    Board(Arc<Board>),
    /// The answer to an [`Errand::List`].
    Listed(ArmedSlots),
    /// Fragments that it has asked the board for.
    Posted(Vec<Arc<Fragment>>),
    /// The node should ask `peer` for this fragment, and give the answer to [`Log::offer_copy`].
    Damaged { fragment: FragmentId, peer: PublicKey },
    /// Part of what a start has cut off the journal.
    Salvaged(Salvaged),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Status {
    /// Whether the last attempt to follow the ledger worked.
    pub connected: bool,
    /// Whether it has failed. Neither is true before the first has ended.
    pub is_cut_off: bool,
    /// The settled log is over a minute behind the final one.
    pub is_late: bool,
    /// How the ledger has contradicted what this node holds, until it is followed again.
    pub contradiction: Option<String>,
    /// Of the latest block seen.
    pub height: u64,
    /// The length of the settled log, by that block.
    pub settled: u64,
    /// The slot in which it ends.
    #[serde(skip)]
    pub settled_slot: Slot,
    /// It is reading the settled log from the ledger.
    pub behind: bool,
    pub posted_batches: u64,
    pub posted_bytes: u64,
    pub failed_posts: u64,
    pub fetched_bytes: u64,
    /// How often it has accepted a block though the ledger did not give the one after its last.
    pub unlinked_blocks: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Settler(Arc<Shared>);

struct Shared {
    config: Config,
    client: Client,
    epochs: Mutex<Epochs>,
    epochs_file: File,
    past: Past,
    /// The node lacks the latest schedule.
    epochs_offered: Notify,
    /// The highest block that the node has accepted.
    block: Mutex<Option<Block>>,
    /// The same with its signatures.
    last: Kept,
    /// The highest block, and the slashed gateways.
    ledger_file: File,
    notes_file: File,
    reports: Reports,
    money: Money,
    errands: Mutex<Vec<Errand>>,
    holdings: OnceLock<board::AskHoldings>,
    /// The votes of the last [`Errand::List`].
    unlisted: Mutex<Vec<ArmVote>>,
    listing_wanted: Notify,
    status: Mutex<Status>,
    adoption: Mutex<Option<AdoptionStatus>>,
    times: LedgerTimes,
    /// The last of its slots for which the gateway posts nothing.
    declined: Mutex<Option<Slot>>,
    /// Until when the pages of the settled log need the line.
    line_until: Mutex<Option<Instant>>,
    /// The end of the settled log, as far as the node has been given its epochs.
    tip: watch::Sender<Position>,
    /// The last block that was accepted, for those who wait for the next.
    heads: watch::Sender<Option<Block>>,
    /// The latest that the relay has brought.
    bulletin: watch::Sender<Option<Arc<Bulletin>>>,
}

impl Shared {
    fn schedule(&self) -> Schedule {
        self.epochs.lock().schedule.clone()
    }

    /// Takes verified epochs up to the first that contradicts those held, and says whether any was new.
    fn add_epochs(&self, offered: Vec<Arc<SignedEpoch>>, forget_before: Slot) -> Result<bool, String> {
        let (mut epochs, mut any) = (self.epochs.lock(), false);
        let outcome = offered.into_iter().try_for_each(|epoch| epochs.insert(epoch).map(|is_new| any |= is_new));
        if any {
            self.past.put(&epochs);
            epochs.forget_before(forget_before);
            self.epochs_file.put_bytes(epochs.encode());
        }
        outcome.map(|()| any)
    }

    /// Keeps a folder whose epochs all come from peers from passing for one that has forgotten the slashings.
    fn record_no_block(&self) {
        let block = self.block.lock();
        if block.is_none() && !self.schedule().has_forgotten_slashed() {
            self.ledger_file.put(&());
        }
    }

    fn record(&self, block: Block) {
        let schedule = self.schedule();
        if !schedule.has_forgotten_slashed() {
            self.ledger_file.put(&(block, schedule.slashed()));
        }
    }
}

/// What the tasks share while they run.
struct Tasks<'a> {
    shared: &'a Shared,
    log: Log,
    updates: mpsc::Sender<Update>,
    /// As it was last read.
    board: watch::Sender<Option<Arc<Board>>>,
    /// The node has been offered what a start had cut off its journal, if anything.
    has_salvaged: AtomicBool,
}

impl Tasks<'_> {
    async fn send(&self, update: Update) {
        // If the receiver has gone, `Settler::run` is about to end.
        self.updates.send(update).await.ok();
    }

    /// It is read when there is room for it, so that no schedule follows a newer one.
    async fn send_schedule(&self) {
        // On disk first, so that a restart finds the epochs of everything that the node has stored.
        timeout(DISK_WAIT, self.shared.epochs_file.written()).await.ok();
        if let Ok(room) = self.updates.reserve().await {
            room.send(Update::Schedule(self.shared.schedule()));
        }
    }

    async fn pass_on_offered_epochs(&self) {
        loop {
            self.shared.epochs_offered.notified().await;
            // Without the ledger it hears of nothing settled, so it would keep every epoch. The ledger gives back what it needs later.
            if !self.shared.status.lock().connected {
                let kept = epochs::kept_slots(&self.shared.schedule());
                let oldest = self.log.checkpoint().position().slot.saturating_sub(2 * kept);
                self.shared.epochs.lock().forget_before(oldest);
            }
            self.send_schedule().await;
        }
    }
}

/// Sleeps for a random time, so that many nodes do not act at once.
async fn scatter(ms: std::ops::Range<u64>) {
    tokio::time::sleep(Duration::from_millis(rand::random_range(ms))).await;
}

/// The schedule that a data folder has cached.
pub fn cached_schedule(genesis: &Genesis, disk: &dyn Disk, dir: &Path) -> Schedule {
    Epochs::load(genesis, disk, dir).schedule
}

impl Settler {
    /// Reads what the node has kept. It needs no word from the ledger.
    pub fn open(config: Config, client: Client) -> Settler {
        let file = |path| File::new(config.disk.clone(), path);
        let (mut epochs, ledger_file) =
            (Epochs::load(client.genesis(), &*config.disk, &config.dir), file(config.dir.join("ledger.state")));
        let (block, slashed) = ledger_file.read::<(Block, BTreeSet<GatewayId>)>().unzip();
        let is_told = slashed.is_some() || ledger_file.read::<()>().is_some();
        epochs.schedule.set_slashed(slashed.unwrap_or_default());
        // Releases up to 0.2.0 kept the epochs on disk, but not the slashings. A damaged file says no more.
        if epochs.schedule.epochs().any(|epoch| epoch.number > 0) && !is_told {
            tracing::info!("the data folder does not say whom the ledger has slashed, so the node asks it");
            epochs.schedule.forget_slashed();
        }
        block.into_iter().for_each(|block| client.hold(block));
        let (status, times, declined, line_until, tip, epochs_offered) = Default::default();
        Settler(Arc::new(Shared {
            past: Past::open(&config.disk, &config.dir, &mut epochs),
            epochs: Mutex::new(epochs),
            epochs_file: file(epochs::path(&config.dir)),
            block: Mutex::new(block),
            last: Kept::open(file(config.dir.join("ledger.block")), client.genesis().ledger.len()),
            heads: watch::Sender::new(block),
            bulletin: watch::Sender::new(None),
            reports: Reports::open(file(config.dir.join("proofs"))),
            money: Money::open(file(config.dir.join("totals")), file(config.dir.join("funds"))),
            notes_file: file(config.dir.join("notes")),
            errands: Mutex::default(),
            holdings: OnceLock::new(),
            unlisted: Mutex::default(),
            listing_wanted: Notify::new(),
            config,
            client,
            epochs_offered,
            ledger_file,
            status,
            adoption: Mutex::default(),
            times,
            declined,
            line_until,
            tip,
        }))
    }

    pub fn schedule(&self) -> Schedule {
        self.0.schedule()
    }

    /// Takes verified epochs that did not come from the ledger. If any is new, an [`Update::Schedule`] follows.
    pub fn offer_epochs(&self, epochs: Vec<Arc<SignedEpoch>>) {
        self.0.record_no_block();
        for epoch in epochs {
            match self.0.add_epochs(vec![epoch], Slot(0)) {
                Ok(true) => self.0.epochs_offered.notify_one(),
                Ok(false) => {}
                Err(why) => tracing::debug!(why, "a peer has an epoch of another ledger"),
            }
        }
    }

    /// `None` for epoch 0, and for epochs that this node does not hold.
    pub fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        self.0.epochs.lock().signed(slot)
    }

    /// Queues a verified proof for the ledger, and returns at once.
    pub fn report(&self, offence: Arc<Offence>) {
        let schedule = self.schedule();
        if let Ok(offender) = offence.offender(&schedule)
            && !schedule.slashed().contains(&offender)
        {
            self.0.reports.add(offender, offence);
        }
    }

    /// The gateway was too weak to lead `slot`, so it leaves the uploads to others.
    pub fn leave_posting(&self, slot: Slot) {
        *self.0.declined.lock() = Some(slot);
    }

    /// Whether the node reads the settled log on a slow line. Its peers would send the same, and crowd the ledger out.
    pub fn needs_the_line(&self) -> bool {
        *self.0.line_until.lock() > Some(Instant::now())
    }

    pub fn status(&self) -> Status {
        self.0.status.lock().clone()
    }

    /// The highest block that the node has accepted.
    pub fn head(&self) -> watch::Receiver<Option<Block>> {
        self.0.heads.subscribe()
    }

    /// As a gateway last read it from the ledger.
    pub fn adoption(&self) -> Option<AdoptionStatus> {
        self.0.adoption.lock().clone()
    }

    /// See [`Client::requests`].
    pub fn requests(&self) -> u64 {
        self.0.client.requests()
    }

    pub fn clock_offsets(&self) -> ClockOffsets {
        self.0.times.now().offsets((self.0.config.clock)())
    }

    /// Runs until it is dropped or `updates` is closed. A full channel holds it up.
    pub async fn run(self, log: Log, updates: mpsc::Sender<Update>) {
        let tasks = Tasks { shared: &self.0, log, updates, board: Default::default(), has_salvaged: false.into() };
        tokio::select! {
            () = tasks.updates.closed() => {}
            () = tasks.follow() => {}
            () = tasks.watch_settlement() => {}
            () = tasks.catch_up() => {}
            () = tasks.salvage() => {}
            () = tasks.report() => {}
            () = tasks.watch_board() => {}
            () = tasks.list_slots() => {}
            () = tasks.pass_on_offered_epochs() => {}
            () = self.0.epochs_file.keep() => {}
            () = self.0.past.keep() => {}
            () = self.0.ledger_file.keep() => {}
            () = self.0.last.file.keep() => {}
            () = self.0.notes_file.keep() => {}
            () = self.0.reports.file.keep() => {}
            () = self.0.money.totals_file.keep() => {}
            () = self.0.money.funds_file.keep() => {}
            () = self.0.money.store_totals() => {}
            () = tasks.deal_in_money(), if self.0.config.gateway => {}
            () = tasks.report_clock(), if self.0.config.gateway => {}
            () = tasks.show_last_block() => {}
            () = tasks.announce(), if self.0.config.gateway => {}
            () = tasks.repair(), if self.0.config.gateway => {}
            () = tasks.post(), if self.0.config.gateway => {}
        }
    }
}
