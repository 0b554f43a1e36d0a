//! Starting a replica, keeping its Raft node running, and stopping it.

use std::{
    future::Future,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use openraft::{ServerState, async_runtime::WatchReceiver, errors::ForwardReason};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_archive::{Archive, Location};
use tidewater_ledger_client::{
    Clock, ClockOffsets, ClockReport, Gate, Status, Times, link::invalid, quic::Listener, wire::Response,
};
use tidewater_names::Names;
use tidewater_rules::{Genesis, Hash, PublicKey, Schedule, SecretKey, Slot, encode};
use tidewater_store::{Disk, Room, claim_folder};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{sleep, sleep_until, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    clock::LedgerClock,
    copied,
    files::{Files, Key, Record, blocking},
    gateway_clocks::GatewayClocks,
    heal::{self, Healing},
    history::{self, History},
    lead,
    lookup::Trees,
    peer::{Peers, Pulse},
    port,
    raft::{
        self, Encoded, Raft,
        contact::Contacts,
        image::Image,
        inquiry::START_PATIENCE,
        journal::{self, Journal},
        machine::{Alive, Machine, Views},
        making::Making,
        network::Network,
        quorum,
        replay::Mismatch,
        restore::Stamps,
        seen::Seen,
        stall::StallWatch,
        waiver::Waivers,
    },
    serve::Limits,
    state::Command,
    upload::{Uploads, commit_batches, restore_stage},
};

const JOURNAL: &str = "raft";
pub(crate) const PING_EVERY: Duration = Duration::from_millis(250);
/// With this round trip a reading of another's clock is off by 750 ms at worst, which is within the clocks' tolerance.
const FARTHEST_CLOCK: Duration = Duration::from_secs(1);
const WATCH_EVERY: Duration = Duration::from_millis(50);
const LEASE_POLL: Duration = Duration::from_millis(20);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Links from clients. Each follower keeps one.
    pub max_clients: usize,
    /// Raft entries between snapshots, which bounds the journal's size and the time that a restart takes.
    pub snapshot_entries: u64,
    /// How fast the files and each archive are read back to find damage, after each start and then weekly.
    pub scrub_bytes_per_s: u64,
    /// How fast all followers may read the log together.
    pub follower_read_bytes_per_s: u64,
    /// How much each gateway may have uploaded that is in no batch.
    pub unposted_bytes: u64,
    /// How much of the newest history stays on the disk, if there is an archive.
    pub keep_bytes: u64,
    /// The speed of the machine's line, or 0 if it is not stated. A node takes it from `network.line_mbit_s`.
    #[serde(skip)]
    pub line_bytes_per_s: u64,
    /// How long a start with no running leader waits for silent gateways and archives. Only tests change it.
    #[serde(skip)]
    pub start_patience: Duration,
    /// A file outside the data folder that keeps the replica's height, which exposes an old snapshot of the folder's volume.
    #[serde(skip)]
    pub height_note: Option<PathBuf>,
    /// Each gets all history. With none, nothing leaves the disk.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<Location>,
}

impl Settings {
    /// Lowers `max_clients` until clients take at most `descriptors`. Only a forwarded one takes one, and it counts twice.
    pub fn fit_connections(&mut self, descriptors: usize) {
        self.max_clients = self.max_clients.min(descriptors.saturating_mul(2).max(1));
    }

    pub fn validate(&self) -> io::Result<()> {
        self.archives.iter().try_for_each(Location::validate).map_err(|e| invalid(format!("ledger.archives: {e}")))?;
        let values = [
            ("max_clients", self.max_clients as u64),
            ("snapshot_entries", self.snapshot_entries),
            ("scrub_bytes_per_s", self.scrub_bytes_per_s),
            ("follower_read_bytes_per_s", self.follower_read_bytes_per_s),
            ("unposted_bytes", self.unposted_bytes),
        ];
        let zero = values.iter().find(|(_, value)| *value == 0);
        zero.map_or(Ok(()), |(key, _)| Err(invalid(format!("ledger.{key} is 0, but must be at least 1"))))
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            max_clients: 8_192,
            snapshot_entries: 256,
            scrub_bytes_per_s: 32 << 20,
            follower_read_bytes_per_s: 128 << 20,
            unposted_bytes: 512 << 20,
            keep_bytes: 16 << 30,
            line_bytes_per_s: 0,
            start_patience: START_PATIENCE,
            height_note: None,
            archives: Vec::new(),
        }
    }
}

#[derive(Clone)]
pub struct Config {
    pub genesis: Genesis,
    /// The key of one of the genesis file's replicas.
    pub key: SecretKey,
    /// The data folder. It is made if it is missing.
    pub dir: PathBuf,
    pub listen: SocketAddr,
    pub clock: Clock,
    pub gate: Option<Arc<dyn Gate>>,
    pub names: Names,
    pub settings: Settings,
}

/// A running replica. Dropping it stops it.
pub struct Replica {
    shared: Arc<Shared>,
    /// Closes when the data folder is free again.
    released: Option<oneshot::Receiver<()>>,
}

pub(crate) struct Shared {
    /// The genesis alone.
    pub base: Schedule,
    pub key: SecretKey,
    pub me: usize,
    pub gate: Option<Arc<dyn Gate>>,
    pub settings: Settings,
    pub journal: Journal,
    pub waivers: Waivers,
    pub files: Files,
    pub views: Views,
    pub peers: Arc<Peers>,
    pub limits: Limits,
    pub uploads: Uploads,
    pub trees: Trees,
    pub healing: Healing,
    pub archives: Vec<Archive>,
    pub history: History,
    pub started: Instant,
    wall: Clock,
    clock: Mutex<LedgerClock>,
    gateway_clocks: Mutex<GatewayClocks>,
    /// Committed entries are not being applied.
    stuck: AtomicBool,
    /// And another replica has long since applied them.
    stalled: AtomicBool,
    pub contacts: Mutex<Contacts>,
    pub making: Mutex<Making>,
    /// It leaves the lead to a replica that is better linked.
    yielding: AtomicBool,
    /// The term in which it leads and is ready.
    reign: watch::Sender<Option<u64>>,
    /// The Raft node, or why there is none.
    raft: Mutex<Result<Raft, String>>,
    /// What its journal is marked with.
    pub owner: Hash,
    /// The highest block that it had had before this start.
    pub found_height: u64,
    pub seen: Seen,
    pub stamps: Stamps,
    stop: CancellationToken,
    tasks: TaskTracker,
}

/// The place of `key` in the genesis file, and the mark of its journal.
pub(crate) fn identify(genesis: &Genesis, key: PublicKey) -> io::Result<(usize, Hash)> {
    let me = genesis.ledger.iter().position(|replica| replica.key == key);
    let me = me.ok_or_else(|| invalid("the key belongs to no ledger replica of the genesis file"))?;
    Ok((me, Hash::tagged("replica", &(genesis.chain().hash, key))))
}

fn check_owner(image: &Image, owner: Hash, dir: &Path) -> io::Result<()> {
    if image.owner.is_some_and(|found| found != owner) {
        return Err(invalid(format!("{} belongs to another chain or another replica", dir.display())));
    }
    Ok(())
}

impl Replica {
    /// Prepares the folder of a replica whose ledger has never run. A ledger begins only once a majority has had this.
    pub fn init(genesis: &Genesis, key: PublicKey, dir: &Path, disk: Arc<dyn Disk>) -> io::Result<()> {
        let (_, owner) = identify(genesis, key)?;
        let _lock = claim_folder(&*disk, dir).map_err(io::Error::other)?;
        if Replica::is_in(dir, &*disk)? {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it already holds a journal or blocks"));
        }
        journal::create(disk, dir.join(JOURNAL), owner)
    }

    /// Whether `dir` has any replica's journal or blocks. It changes nothing there.
    pub fn is_in(dir: &Path, disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list(dir)?.iter().any(|name| [JOURNAL, "blocks"].contains(&name.as_str())))
    }

    /// Refuses a folder whose journal is another replica's. It changes nothing there, and leaves damage for a start to mend.
    pub fn check_folder(genesis: &Genesis, key: PublicKey, dir: &Path, disk: &dyn Disk) -> io::Result<()> {
        let (path, (_, owner)) = (dir.join(JOURNAL), identify(genesis, key)?);
        let image = disk.read(&path).and_then(|bytes| journal::replay(&path, &bytes));
        image.map_or(Ok(()), |image| check_owner(&image, owner, dir))
    }

    /// Opens the data folder and listens. It joins the other replicas in the background: see [`Replica::status`].
    pub async fn start(config: Config, disk: Arc<dyn Disk>) -> io::Result<Replica> {
        let (listen, dir, (release, released)) = (config.listen, config.dir.clone(), oneshot::channel());
        let shared = Arc::new(blocking(move || Shared::open(config, disk, release)).await?);
        let listener = Listener::bind(listen, &shared.key);
        let listener = listener.map_err(|e| io::Error::new(e.kind(), format!("cannot listen on UDP {listen}: {e}")))?;
        let serving = shared.clone();
        shared.tasks.spawn(async move {
            serving.stop.run_until_cancelled(port::accept(&serving, &listener)).await;
            listener.close().await;
        });
        (0..shared.base.genesis().ledger.len()).for_each(|replica| shared.spawn(shared.clone().ping(replica)));
        shared.peers.others().for_each(|replica| shared.spawn(shared.clone().probe(replica)));
        shared.spawn(shared.clone().log_hangs(dir));
        shared.spawn(shared.clone().store_heights());
        shared.spawn(lead::run(shared.clone()));
        shared.spawn(quorum::run(shared.clone()));
        shared.spawn(restore_stage(shared.clone()));
        shared.spawn(commit_batches(shared.clone()));
        shared.spawn(heal::fill(shared.clone()));
        shared.spawn(heal::fill_pending(shared.clone()));
        shared.spawn(heal::patrol(shared.clone()));
        shared.spawn(heal::scrub(shared.clone()));
        history::start(&shared);
        shared.tasks.spawn(shared.clone().supervise());
        Ok(Replica { shared, released: Some(released) })
    }

    pub fn status(&self) -> Status {
        self.shared.report()
    }

    /// Waits until the replica has stopped taking part for good, and gives the cause.
    pub async fn mismatch(&self) -> Mismatch {
        let mut noted = self.shared.views.mismatch.subscribe();
        let noted = noted.wait_for(Option::is_some).await.ok().and_then(|mismatch| mismatch.clone());
        noted.expect("the sender lives as long as the replica")
    }

    pub fn disk_is_stalled(&self) -> bool {
        self.shared.stuck.load(Relaxed) || self.shared.stalled.load(Relaxed) || self.shared.journal.hangs()
    }

    pub fn room(&self) -> Option<Room> {
        self.shared.files.room()
    }

    /// The fewest that any archive's folder has left. Each file of history takes one there.
    pub fn archives_free_inodes(&self) -> Option<u64> {
        self.shared.archives.iter().filter_map(Archive::free_inodes).min()
    }

    pub fn clock_offsets(&self) -> ClockOffsets {
        self.shared.times().offsets((self.shared.wall)())
    }

    /// The last slot that the ledger has seen extend the log, and the schedule that it keeps.
    pub fn slot(&self) -> (Slot, Schedule) {
        let settled = self.shared.head().map_or(Slot(0), |head| head.block().tip.position.slot);
        let inbox = &self.shared.views.state.borrow().inbox;
        (inbox.tip().slot.max(settled), inbox.schedule().clone())
    }

    /// Prepares an orderly stop, so that the ledger depends on no replica that is silent now. It has no time limit.
    pub async fn hand_over(&self) {
        self.shared.hand_over().await;
    }

    /// Stops, and waits until the port and the data folder are free.
    pub async fn stop(mut self) {
        let (tasks, released) = (self.shared.tasks.clone(), self.released.take());
        drop(self);
        tasks.wait().await;
        if let Some(released) = released {
            released.await.ok();
        }
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.shared.stop.cancel();
        self.shared.tasks.close();
    }
}

impl Shared {
    fn open(config: Config, disk: Arc<dyn Disk>, release: oneshot::Sender<()>) -> io::Result<Shared> {
        let Config { genesis, key, dir, clock: wall, gate, names, settings, .. } = config;
        genesis.validate()?;
        settings.validate()?;
        if settings.archives.iter().any(|archive| archive.folder.as_ref().is_some_and(|it| it.starts_with(&dir))) {
            return Err(invalid("an archive lies inside the data folder, and would be lost with it"));
        }
        let (me, owner) = identify(&genesis, key.public())?;
        let (replicas, base) = (genesis.ledger.len(), Schedule::new(genesis.clone()));
        let lock = claim_folder(&*disk, &dir).map_err(io::Error::other)?;
        let claim = Arc::new((lock, release));
        let journal = Journal::open(disk.clone(), dir.join(JOURNAL), claim.clone())?;
        check_owner(&journal.image(), owner, &dir)?;
        if let Err(error) = copied::adopt(&*disk, &dir, copied::sync_file_system) {
            tracing::warn!(%error, "cannot make sure that the folder's files are on disk, and will try at the next start");
        }
        let stamps = Stamps::new(disk.clone(), &dir, claim.clone(), settings.height_note.clone(), owner);
        let files = Files::open(disk, &dir, claim)?;
        let open = |location| Archive::open(location, &base.chain().hash.to_string());
        let archives = settings.archives.iter().map(open).collect::<io::Result<_>>()?;
        let history = History::open(&settings, &base, me, &files)?;
        let filed_height = files.highest_block().max(history.floor().height);
        let head: Option<Arc<Record>> = files.decode(Key::Block(filed_height));
        let found_height = filed_height.max(files.decode(Key::Height).unwrap_or(0));
        let genesis_ms = genesis.time_ms;
        let last_block_ms = head.as_ref().map_or(genesis_ms, |head| head.block().time_ms);
        Ok(Shared {
            peers: Arc::new(Peers::new(base.clone(), key.clone(), me, gate.clone(), names)),
            views: Views::new(&genesis, head),
            limits: Limits::new(settings.max_clients),
            uploads: Uploads::new(replicas),
            trees: Trees::default(),
            seen: Seen::open(&files, replicas, me, stamps.read()),
            stamps,
            healing: Healing::new(history.floor().extent(), found_height),
            archives,
            history,
            clock: Mutex::new(LedgerClock::new(replicas, Instant::now(), last_block_ms).with_genesis(genesis_ms)),
            gateway_clocks: Mutex::default(),
            started: Instant::now(),
            stuck: false.into(),
            stalled: false.into(),
            contacts: Mutex::new(Contacts::new(replicas)),
            making: Mutex::default(),
            waivers: Waivers::default(),
            yielding: false.into(),
            reign: watch::Sender::default(),
            raft: Mutex::new(Err("it has just started".into())),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            base,
            key,
            me,
            gate,
            settings,
            journal,
            files,
            wall,
            owner,
            found_height,
        })
    }

    /// Runs a task until the replica stops.
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let stop = self.stop.clone();
        self.tasks.spawn(async move { drop(stop.run_until_cancelled(task).await) });
    }

    /// Sleeps until the next multiple of `period` since the start, so that periodic tasks share their wake-ups.
    pub async fn next_beat(&self, period: Duration) {
        let beats = self.started.elapsed().as_nanos() / period.as_nanos() + 1;
        sleep_until((self.started + Duration::from_nanos_u128(beats * period.as_nanos())).into()).await;
    }

    pub fn raft(&self) -> Option<Raft> {
        self.raft.lock().as_ref().ok().cloned()
    }

    pub fn takes_part(&self) -> bool {
        self.raft.lock().is_ok() && !self.stalled.load(Relaxed)
    }

    /// Waits until it leads in a term above `after`, and gives that. It may have lost the lead a moment ago.
    pub async fn until_leading(&self, after: u64) -> u64 {
        let term = self.reign.subscribe().wait_for(|term| *term > Some(after)).await.ok().and_then(|term| *term);
        term.expect("the sender lives as long as the replica")
    }

    /// Ledger time.
    pub fn now(&self) -> Option<u64> {
        self.clock.lock().read(Instant::now())
    }

    pub fn times(&self) -> Times {
        let state = self.views.state.borrow();
        let set = state.inbox.schedule().epochs().next_back();
        let gateways_ms = set.and_then(|epoch| self.gateway_clocks.lock().median_ms(Instant::now(), epoch));
        Times { ledger_ms: self.now(), gateways_ms }
    }

    pub fn hear_clock(&self, report: &ClockReport) {
        if self.is_gateway(&report.gateway) && report.is_signed(self.base.chain()) {
            self.gateway_clocks.lock().hear(Instant::now(), report.gateway, report.wall_ms);
        }
    }

    pub fn height(&self) -> u64 {
        self.views.head.borrow().as_ref().map_or(0, |head| head.block().height)
    }

    pub fn pulse(&self) -> Pulse {
        Pulse { wall_ms: (self.wall)(), ledger_ms: self.now() }
    }

    /// What operators and clients are told. A replica votes and leads without its files, or with an old head.
    pub fn report(&self) -> Status {
        let status = self.status();
        let lacks_files = !self.healing.census.lock().holds_all(status.height);
        let voted_out = self.raft().as_ref().map(quorum::voted_out).unwrap_or_default();
        let lacks_vote = self.raft().is_some_and(|raft| quorum::lacks_vote(&raft, self.me));
        let waiting_for = (self.stuck.load(Relaxed).then(|| "its disk does not answer".into()))
            .or(self.why_stale())
            .or(lacks_vote.then(|| "it was voted out, and has no vote yet".into()))
            .or(lacks_files.then(|| "it is counting its files, or fetching those that it lacks".into()))
            .map(|why| if self.journal.hangs() { "its disk does not answer".into() } else { why });
        let unchecked_height = self.healing.unchecked();
        Status {
            ready: waiting_for.is_none(),
            waiting_for,
            voted_out,
            history: self.history.status(),
            unchecked_height,
            ..status
        }
    }

    /// Here `ready` says only that it takes part in Raft, as it must to lead and seal. See [`Shared::report`].
    pub fn status(&self) -> Status {
        let settled = self.views.head.borrow().as_ref().map_or(0, |head| head.block().settled);
        let posted = self.views.state.borrow().inbox.tip().end_index().max(settled);
        let (height, whole_height, healed) = (self.height(), self.healing.whole(), self.healing.healed());
        let status = Status { height, settled, posted, whole_height, healed, ..Status::default() };
        let metrics = match &*self.raft.lock() {
            Ok(raft) => raft.metrics().borrow_watched().clone(),
            Err(why) => return Status { waiting_for: Some(why.clone()), ..status },
        };
        let is_leader = metrics.state == ServerState::Leader;
        let alone = is_leader && self.peers.others().next().is_none();
        let in_touch = alone || !self.silence_by(&metrics).is_too_long();
        // An entry of the leader's own term comes after all that were committed before it led.
        let current = metrics.last_applied.is_some_and(|applied| applied.leader_id == metrics.vote.leader_id);
        let waiting_for = match (in_touch, current) {
            _ if self.stalled.load(Relaxed) => Some("its disk does not answer".into()),
            _ if self.yielding.load(Relaxed) => Some("calls to or from most other replicas do not get through".into()),
            (false, _) => Some("it is in touch with no leader that has a majority".into()),
            (true, false) => Some("it is catching up".into()),
            (true, true) => None,
        };
        let leader = metrics.current_leader.filter(|_| in_touch).map(|leader| leader as u32);
        let (ready, term) = (waiting_for.is_none(), metrics.current_term);
        Status { ready, is_leader: is_leader && in_touch, leader, term, waiting_for, ..status }
    }

    /// Has Raft commit a command, and gives what came of it. After an error that is unknown.
    pub async fn propose(&self, command: &Command) -> io::Result<Response> {
        timeout(COMMIT_TIMEOUT + self.peers.longest_repair_time(), self.propose_without_limit(command)).await?
    }

    pub async fn propose_without_limit(&self, command: &Command) -> io::Result<Response> {
        let raft = self.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"))?;
        let (entry, term) = (Encoded(encode(command).into()), self.status().term);
        let still_leads = |status: Status| status.is_leader && status.ready && status.term == term;
        loop {
            match raft.client_write(entry.clone()).await {
                // On a far line the lease lapses between two heartbeats. Raft has then not taken the entry.
                Err(error)
                    if error.forward_to_leader().is_some_and(|it| it.reason == ForwardReason::LeaseExpired)
                        && still_leads(self.status()) =>
                {
                    sleep(LEASE_POLL).await
                }
                written => return Response::try_from_slice(&written.map_err(io::Error::other)?.data.0),
            }
        }
    }

    /// Names what hangs: the journal, or the folder if it is another of its files.
    async fn log_hangs(self: Arc<Self>, dir: PathBuf) {
        let mut was_hung = false;
        loop {
            let file = self.journal.hangs().then(|| dir.join(JOURNAL));
            let file = file.or_else(|| self.stuck.load(Relaxed).then(|| dir.clone()));
            if !std::mem::replace(&mut was_hung, file.is_some())
                && let Some(file) = file
            {
                tracing::warn!(file = %file.display(), "the disk does not answer");
            }
            self.next_beat(PING_EVERY).await;
        }
    }

    async fn ping(self: Arc<Self>, replica: usize) {
        loop {
            let (sent, own) = (Instant::now(), replica == self.me);
            let pulse = if own { Ok(self.pulse()) } else { self.exchange_words(replica).await.map(|(pulse, _)| pulse) };
            // A reading that was held up says nothing about the time now.
            if let Ok(Pulse { wall_ms, ledger_ms }) = pulse
                && sent.elapsed() < 2 * PING_EVERY + self.peers.dial(replica).line.usual_trip().min(FARTHEST_CLOCK)
            {
                let age = |ms: u64| ms.saturating_add(sent.elapsed().as_millis() as u64 / 2);
                let (wall_ms, ledger_ms) = (age(wall_ms), ledger_ms.map(age));
                let times = Times { ledger_ms, gateways_ms: self.times().gateways_ms };
                self.clock.lock().observe(Instant::now(), replica, wall_ms, times);
            }
            self.next_beat(PING_EVERY).await;
        }
    }

    /// Raft stops for good on a disk error, so it is started anew until the disk works again. The journal in memory forgets
    /// nothing meanwhile, so the others are asked only once.
    async fn supervise(self: Arc<Self>) {
        let Some(mut highest) = self.stop.run_until_cancelled(self.rejoin()).await else { return };
        self.wait_for("it is writing its Raft journal to its disk, and reading its state from that".into());
        let mut is_stamping = false;
        while let Some(written) = self.stop.run_until_cancelled(self.write_journal(std::mem::take(&mut highest))).await
        {
            if written.is_ok() && !std::mem::replace(&mut is_stamping, true) {
                self.stop.run_until_cancelled(self.begin_stamping()).await;
            }
            let (alive, mut machine) = mpsc::channel(1);
            let outcome = async { self.run_raft(written?, alive).await }.await;
            // Raft's shutdown does not wait for its state machine, which would apply what it has queued to the next one's state.
            machine.recv().await;
            let Err(error) = outcome else { return };
            if let Some(mismatch) = &*self.views.mismatch.borrow() {
                self.wait_for(mismatch.to_string());
                return;
            }
            self.stalled.store(true, Relaxed);
            if self.wait_for(format!("Raft has stopped: {error}")) {
                tracing::error!(%error, "Raft has stopped and will be started again");
            }
            self.stop.run_until_cancelled(sleep(Duration::from_millis(500))).await;
        }
    }

    /// Writes the journal anew, with what `other` has that is higher. Says whether the chain has yet to begin.
    async fn write_journal(&self, other: Image) -> io::Result<bool> {
        let mend = |own: &mut Image| {
            own.owner = Some(self.owner);
            own.catch_up(other);
        };
        self.journal.rewrite(mend).await?;
        let own = self.standing();
        Ok(own.reach.is_none() && own.vote.is_none())
    }

    /// Notes why there is no Raft node, and says whether that is news.
    pub fn wait_for(&self, why: String) -> bool {
        std::mem::replace(&mut *self.raft.lock(), Err(why.clone())).err() != Some(why)
    }

    /// Returns `Ok` when the replica stops.
    async fn run_raft(self: &Arc<Self>, first_boot: bool, alive: Alive) -> io::Result<()> {
        let machine =
            Machine::new(self.base.genesis(), self.views.clone(), self.journal.clone(), self.files.clone(), alive)?;
        let config = Arc::new(raft::config(self.settings.snapshot_entries)?);
        let network = Network(self.peers.clone(), self.journal.clone());
        let raft = Raft::new(self.me as u64, config, network, self.journal.clone(), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        let run = async {
            if first_boot && !raft.is_initialized().await.map_err(io::Error::other)? {
                let members = (0..self.base.genesis().ledger.len() as u64).map(|id| (id, openraft::EmptyNode {}));
                raft.initialize(members.collect::<std::collections::BTreeMap<_, _>>())
                    .await
                    .map_err(io::Error::other)?;
            }
            *self.raft.lock() = Ok(raft.clone());
            let (mut alone, mut beside_others) = (StallWatch::default(), StallWatch::default());
            let mut stands_at = None;
            loop {
                let metrics = raft.metrics().borrow_watched().clone();
                metrics.running_state.map_err(io::Error::other)?;
                self.journal.check()?;
                self.views.mismatch.borrow().clone().map_or(Ok(()), Err)?;
                let [applied, committed] = [metrics.last_applied, metrics.local_committed].map(|id| Some(id?.index));
                let now = Instant::now();
                self.stuck.store(alone.check(applied, committed, now), Relaxed);
                let stalled = beside_others.check(applied, committed.min(self.contacts.lock().most_applied(now)), now);
                if self.stalled.swap(stalled, Relaxed) != stalled && stalled {
                    tracing::error!("the disk does not answer, so this replica leaves the lead to others");
                }
                let yielding = self.contacts.lock().should_yield(Instant::now());
                if self.yielding.swap(yielding, Relaxed) != yielding && yielding {
                    tracing::warn!(
                        "calls to or from most other replicas fail or take too long, so this one leaves the lead to others"
                    );
                }
                // New entries would renew its lease too, but a replica that is not ready takes no request.
                let (is_fit, silence) = (!stalled && !yielding, self.silence(&raft));
                raft.runtime_config().heartbeat(is_fit && silence.allows_heartbeats());
                let is_alone = self.peers.others().next().is_none();
                let stands = is_fit && metrics.state != ServerState::Leader && (is_alone || silence.is_too_long());
                stands_at = stands.then(|| stands_at.unwrap_or(now + silence.pause()));
                if stands_at.take_if(|at| is_alone || *at <= now).is_some() {
                    timeout(WATCH_EVERY, self.end_lease(&raft)).await.ok();
                    // With a trial vote first, since a replica that is cut off must not unseat the leader.
                    timeout(WATCH_EVERY, raft.trigger().elect(true)).await.ok();
                }
                let status = self.status();
                let (sealed, unsigned) = {
                    let state = self.views.state.borrow();
                    (state.inbox.height(), state.unsigned.len() as u64)
                };
                let steps = sealed + sealed.saturating_sub(unsigned) + status.height;
                self.making.lock().note(status.ready.then_some(steps), now);
                let reign = (status.is_leader && status.ready).then_some(status.term);
                self.reign.send_if_modified(|known| std::mem::replace(known, reign) != reign);
                self.next_beat(WATCH_EVERY).await;
            }
        };
        let result = self.stop.run_until_cancelled(run).await.unwrap_or(Ok(()));
        self.stuck.store(false, Relaxed);
        self.reign.send_replace(None);
        self.wait_for("Raft is stopping".into());
        raft.shutdown().await.ok();
        result
    }
}
