//! Starting a replica, keeping its Raft node running, and stopping it.

use std::{
    future::Future,
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use futures_util::StreamExt;
use openraft::{Instant as _, ServerState, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::{Clock, Gate, Status, link::invalid, wire::Response};
use tidewater_rules::{Genesis, Hash, Schedule, SecretKey, encode};
use tidewater_store::Disk;
use tokio::{
    net::TcpSocket,
    sync::{oneshot, watch},
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    archive::{Archive, Key, blocking},
    clock::LedgerClock,
    heal::{self, Healing},
    lead,
    lookup::Trees,
    peer::{Message, Peers, Pulse},
    raft::{
        self, Encoded, Raft,
        journal::Journal,
        machine::{Machine, Views},
        network::Network,
        rejoin::{self, Standing},
    },
    serve::{self, Limits},
    state::{Command, State},
    upload::Uploads,
};

const PING_EVERY: Duration = Duration::from_millis(250);
/// How long a replica that has started waits for all the others, before it makes do with a majority.
const REJOIN_GRACE: Duration = Duration::from_secs(2);
/// A replica is not ready after this long without its leader, or as leader without a majority.
const CONTACT: Duration = Duration::from_millis(1_500);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Connections from clients. Each follower keeps one.
    pub max_clients: usize,
    /// Raft entries between snapshots, which bounds the journal's size and the time that a restart takes.
    pub snapshot_entries: u64,
    /// How fast the archive is read back to find damage, after each start and then weekly.
    pub scrub_bytes_per_s: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { max_clients: 8_192, snapshot_entries: 256, scrub_bytes_per_s: 32 << 20 }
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
    pub archive: Archive,
    pub views: Views,
    pub peers: Peers,
    pub limits: Limits,
    pub uploads: Uploads,
    pub trees: Trees,
    pub healing: Healing,
    wall: Clock,
    clock: Mutex<LedgerClock>,
    /// The Raft node, or why there is none.
    raft: Mutex<Result<Raft, String>>,
    forgetful: AtomicBool,
    /// The highest block that had a file at the start.
    found_height: u64,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl Replica {
    /// Opens the data folder and listens. It joins the other replicas in the background: see [`Replica::status`].
    pub async fn start(config: Config, disk: Arc<dyn Disk>) -> io::Result<Replica> {
        let (listen, (release, released)) = (config.listen, oneshot::channel());
        let shared = Arc::new(blocking(move || Shared::open(config, disk, release)).await?);
        let bind = || {
            let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(listen)?;
            socket.listen(4_096)
        };
        let listener = bind().map_err(|e| io::Error::new(e.kind(), format!("cannot listen on {listen}: {e}")))?;
        shared.spawn(serve::accept(shared.clone(), listener));
        (0..shared.base.genesis().ledger.len()).for_each(|replica| shared.spawn(shared.clone().ping(replica)));
        shared.spawn(lead::run(shared.clone()));
        shared.spawn(heal::fill(shared.clone()));
        shared.spawn(heal::scrub(shared.clone()));
        shared.tasks.spawn(shared.clone().supervise());
        Ok(Replica { shared, released: Some(released) })
    }

    pub fn status(&self) -> Status {
        self.shared.status()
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
        let Config { genesis, key, dir, clock: wall, gate, settings, .. } = config;
        genesis.validate()?;
        if settings.max_clients == 0 || settings.snapshot_entries == 0 || settings.scrub_bytes_per_s == 0 {
            return Err(invalid("max_clients, snapshot_entries and scrub_bytes_per_s must be above zero"));
        }
        let me = genesis.ledger.iter().position(|replica| replica.key == key.public());
        let me = me.ok_or_else(|| invalid("the key belongs to no ledger replica of the genesis file"))?;
        let (replicas, base) = (genesis.ledger.len(), Schedule::new(genesis.clone()));
        disk.create_dir(&dir)?;
        let lock =
            disk.lock(&dir).map_err(|e| io::Error::new(e.kind(), format!("cannot lock {}: {e}", dir.display())))?;
        let claim = Arc::new((lock, release));
        let journal = Journal::open(disk.clone(), dir.join("raft"), (me, replicas), claim.clone())?;
        let owner = journal.image().owner;
        if owner.is_some_and(|owner| owner != Self::owner(&base, &key)) {
            return Err(invalid(format!("{} belongs to another chain or another replica", dir.display())));
        }
        let archive = Archive::open(disk, &dir, claim)?;
        let found_height = archive.highest_block();
        let head = watch::Sender::new(archive.decode(Key::Block(found_height)));
        Ok(Shared {
            peers: Peers::new(base.clone(), key.clone(), me, gate.clone()),
            views: Views { state: watch::Sender::new(State::new(genesis)), head },
            limits: Limits::new(settings.max_clients),
            uploads: Uploads::new(replicas),
            trees: Trees::default(),
            healing: Healing::new(archive.decode(Key::Whole).unwrap_or(0)),
            clock: Mutex::new(LedgerClock::new(replicas, Instant::now())),
            raft: Mutex::new(Err("it has just started".into())),
            forgetful: AtomicBool::new(owner.is_none()),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            base,
            key,
            me,
            gate,
            settings,
            journal,
            archive,
            wall,
            found_height,
        })
    }

    fn owner(base: &Schedule, key: &SecretKey) -> Hash {
        Hash::tagged("replica", &(base.chain().hash, key.public()))
    }

    /// Runs a task until the replica stops.
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let stop = self.stop.clone();
        self.tasks.spawn(async move { drop(stop.run_until_cancelled(task).await) });
    }

    pub fn raft(&self) -> Option<Raft> {
        self.raft.lock().as_ref().ok().cloned()
    }

    /// Ledger time.
    pub fn now(&self) -> Option<u64> {
        self.clock.lock().read(Instant::now())
    }

    pub fn height(&self) -> u64 {
        self.views.head.borrow().as_ref().map_or(0, |head| head.block().height)
    }

    pub fn pulse(&self) -> Pulse {
        Pulse { wall_ms: (self.wall)(), ledger_ms: self.now(), mark: self.journal.marks()[self.me] }
    }

    pub fn standing(&self) -> Standing {
        let (marks, height) = (self.journal.marks().clone(), self.height().max(self.found_height));
        let image = self.journal.image();
        Standing { vote: image.vote, reach: image.reach(), marks, forgetful: self.forgetful.load(Relaxed), height }
    }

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
        let contact = if is_leader { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let alone = is_leader && self.peers.others().next().is_none();
        let in_touch = alone || contact.is_some_and(|at| at.into_inner().elapsed() < CONTACT);
        // An entry of the leader's own term comes after all that were committed before it led.
        let current = metrics.last_applied.is_some_and(|applied| applied.leader_id == metrics.vote.leader_id);
        let waiting_for = match (in_touch, current) {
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
        let raft = self.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"))?;
        let written = timeout(COMMIT_TIMEOUT, raft.client_write(Encoded(encode(command).into()))).await?;
        Response::try_from_slice(&written.map_err(io::Error::other)?.data.0)
    }

    async fn ping(self: Arc<Self>, replica: usize) {
        loop {
            let (sent, own) = (Instant::now(), replica == self.me);
            let pulse = if own {
                Ok(self.pulse())
            } else {
                self.peers.call(replica, &Message::Ping, &[]).await.map(|(p, _)| p)
            };
            if let Ok(Pulse { wall_ms, ledger_ms, mark }) = pulse {
                // A reading that was held up says nothing about the time now.
                if sent.elapsed() < 2 * PING_EVERY {
                    self.clock.lock().observe(Instant::now(), replica, wall_ms, ledger_ms);
                }
                let known = &mut self.journal.marks()[replica];
                *known = mark.max(*known);
            }
            sleep(PING_EVERY).await;
        }
    }

    /// Raft stops for good on a disk error, so it is started anew until the disk works again.
    async fn supervise(self: Arc<Self>) {
        while let Some(rejoined) = self.stop.run_until_cancelled(self.rejoin()).await {
            let Err(error) = async { self.run_raft(rejoined?).await }.await else { return };
            if self.wait_for(format!("Raft has stopped: {error}")) {
                tracing::error!(%error, "Raft has stopped and will be started again");
            }
            self.stop.run_until_cancelled(sleep(Duration::from_millis(500))).await;
        }
    }

    /// Notes why there is no Raft node, and says whether that is news.
    fn wait_for(&self, why: String) -> bool {
        std::mem::replace(&mut *self.raft.lock(), Err(why.clone())).err() != Some(why)
    }

    /// Says whether the chain has yet to begin.
    async fn rejoin(&self) -> io::Result<bool> {
        let started = Instant::now();
        loop {
            let others: Vec<Standing> = self.peers.ask_all(&Message::Stand).map(|(_, other)| other).collect().await;
            let mark = others.iter().filter_map(|other| other.marks.get(self.me).copied()).max().unwrap_or(0);
            if mark > self.journal.marks()[self.me] && !self.forgetful.swap(true, Relaxed) {
                tracing::warn!("the Raft journal is older than what other replicas have seen of it");
            }
            match rejoin::decide(&self.standing(), &others, started.elapsed() >= REJOIN_GRACE) {
                Ok(rejoin::Rejoin { vote, floor }) => {
                    let owner = Some(Self::owner(&self.base, &self.key));
                    let own = self.journal.marks()[self.me];
                    self.journal.marks()[self.me] = own.max(mark);
                    self.journal.rewrite(|image| (image.owner, image.vote, image.floor) = (owner, vote, floor)).await?;
                    self.forgetful.store(false, Relaxed);
                    return Ok(floor.is_none() && vote.is_none());
                }
                Err(why) if self.wait_for(why.into()) => tracing::info!(why, "waiting to rejoin"),
                Err(_) => {}
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Returns `Ok` when the replica stops.
    async fn run_raft(self: &Arc<Self>, first_boot: bool) -> io::Result<()> {
        let machine =
            Machine::new(self.base.genesis(), self.views.clone(), self.journal.clone(), self.archive.clone())?;
        let config = Arc::new(raft::config(self.settings.snapshot_entries));
        let raft = Raft::new(self.me as u64, config, Network(self.clone()), self.journal.clone(), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        let run = async {
            if first_boot && !raft.is_initialized().await.map_err(io::Error::other)? {
                let members = (0..self.base.genesis().ledger.len() as u64).map(|id| (id, openraft::EmptyNode {}));
                raft.initialize(members.collect::<std::collections::BTreeMap<_, _>>())
                    .await
                    .map_err(io::Error::other)?;
            }
            *self.raft.lock() = Ok(raft.clone());
            let mut metrics = raft.metrics();
            while metrics.borrow_watched().running_state.is_ok() && metrics.changed().await.is_ok() {}
            let state = metrics.borrow_watched().running_state.clone();
            Err(io::Error::other(state.err().map_or("it has ended".into(), |fatal| fatal.to_string())))
        };
        let result = self.stop.run_until_cancelled(run).await.unwrap_or(Ok(()));
        self.wait_for("Raft is stopping".into());
        raft.shutdown().await.ok();
        result
    }
}
