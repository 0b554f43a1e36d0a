//! `tidewater-lab node`: the real node, inside a worse network, a failing disk and a wrong clock.

mod control;
mod diary;
mod tap;

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    path::Path,
    pin::Pin,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
pub use control::Switches;
use diary::Meter;
pub use diary::{Diary, Entry};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
pub use tap::{Backstage, Note, Tap, read_notes};
use tidewater_client::unix_ms;
use tidewater_faultdisk::{FaultDisk, drop_unsynced_appends};
use tidewater_ledger_client::{Direction, Gate, quic::AsyncUdpSocket};
use tidewater_liars::Liar;
use tidewater_net::{self as net, Socket};
use tidewater_netem::{Blocked, Lines, Netem, quic::Impaired};
use tidewater_node::{Config, Environment, Role};
use tidewater_rules::PublicKey;
use tokio::sync::watch;

use crate::{
    clock::unix_micros,
    load::seeded,
    scenario::{Action, Network},
};

pub const CLOCK_JUMP_MS: u64 = 3_600_000;
/// A stream offers its next piece when the last is this near to being through, since a sleep may run over by as much.
pub const STREAM_LEAD: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    pub name: String,
    pub role: Role,
    pub key: PublicKey,
    pub address: SocketAddr,
    pub zone: usize,
}

/// What every wrapped node is told of the cluster, in a file beside the genesis.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surroundings {
    pub seed: u64,
    pub network: Network,
    /// Keep unsynced writes in memory, so that a kill loses them.
    pub power_loss: bool,
    /// Be ready to lie, and note the headers that the node sends and the proofs that it holds.
    pub liars: bool,
    pub peers: Vec<Peer>,
}

impl Surroundings {
    pub const FILE: &str = "lab.json";

    /// How far a node's clock is off.
    pub fn skew_ms(&self, node: &str) -> i64 {
        let most_ms = self.network.clock_skew_ms;
        seeded(self.seed, node, 1).random_range(-most_ms..=most_ms).round() as i64
    }
}

/// The parts of a node's environment that faults act on.
struct Rig {
    surroundings: Surroundings,
    me: Peer,
    switches: watch::Sender<Switches>,
    disk: Arc<FaultDisk>,
    diary: Arc<Diary>,
    lines: Arc<Lines>,
    netem: Mutex<Option<Arc<Netem>>>,
    network: OnceLock<Arc<net::Network>>,
    /// Counts the connections to replicas.
    dials: AtomicU64,
    /// Only among liars.
    notes: Option<tap::Notes>,
}

pub fn run(config_file: &Path) -> Result<()> {
    let config = Config::load(config_file)?;
    let surroundings: Surroundings = tidewater_node::read_json(&config.genesis.with_file_name(Surroundings::FILE))?;
    let me = surroundings.peers.iter().find(|peer| peer.name == config.name).cloned();
    let me = me.with_context(|| format!("{} does not list {}", Surroundings::FILE, config.name))?;
    let skew_ms = surroundings.skew_ms(&me.name);
    let notes = surroundings.liars.then(|| tap::Notes::open(config_file)).transpose()?;
    if config.data_dir.exists() {
        drop_unsynced_appends(&config.data_dir)?;
    }
    let (switches, for_clock) = watch::channel(Switches::default());
    let lines = Arc::<Lines>::default();
    let rig = Arc::new(Rig {
        surroundings,
        me,
        switches,
        disk: FaultDisk::with_early_appends(),
        diary: Diary::open(config_file, lines.clone())?,
        lines,
        netem: Mutex::default(),
        network: OnceLock::new(),
        dials: AtomicU64::new(0),
        notes,
    });
    let [for_control, for_socket, for_network, for_machine] = [(); 4].map(|()| rig.clone());
    control::listen(config_file, config.api.listen, move |switches| for_control.apply(switches))?;
    let for_relay = for_clock.clone();
    let clock = move || {
        let jump_ms = if for_clock.borrow().has(Action::ClockJump) { CLOCK_JUMP_MS } else { 0 };
        unix_ms().saturating_add_signed(skew_ms) + jump_ms
    };
    let listen = config.network.listen;
    let environment = Environment {
        socket: Box::new(move |socket| for_socket.impair(socket, listen)),
        network: Box::new(move |network| drop(for_network.network.set(network))),
        disk: rig.disk.clone(),
        clock: Arc::new(clock),
        ledger_gate: Some(rig),
        relayed: Box::new(move |message| for_relay.borrow().relayed(message)),
        machine: Box::new(move |node, config, schedule| match for_machine.notes {
            Some(_) => Box::new(Tap::new(Liar::new(node, config, schedule), for_machine.clone())),
            None => Box::new(node),
        }),
    };
    tidewater_node::run(config, environment)
}

impl Rig {
    fn apply(&self, switches: Switches) {
        self.disk.set_volatile(self.surroundings.power_loss && !switches.write_through);
        self.disk.set_slow(switches.has(Action::SlowDisk));
        self.disk.set_full(switches.has(Action::FullDisk));
        self.lines.set_outgoing(self.surroundings.network.outgoing_line(switches.has(Action::Throttle)));
        self.lines.set_incoming(self.surroundings.network.line());
        self.switches.send_replace(switches);
        self.set_links();
    }

    fn set_links(&self) {
        let (netem, switches) = (self.netem.lock().unwrap(), self.switches.borrow());
        let Some(netem) = &*netem else { return };
        let fellows = self.surroundings.peers.iter().filter(|peer| switches.isolated.contains(&peer.name));
        let cut = match switches.has(Action::Isolate) {
            true => Blocked::AllBut(fellows.map(|peer| peer.address).collect()),
            false => Blocked::Nobody,
        };
        netem.block_incoming(cut.clone());
        netem.block_outgoing(if switches.has(Action::Mute) { Blocked::AllBut(HashSet::new()) } else { cut });
    }

    /// Whoever is not a node is a client, which faults of the network leave alone.
    fn node_with(&self, key: Option<PublicKey>) -> Option<&Peer> {
        self.surroundings.peers.iter().find(|known| Some(known.key) == key)
    }

    fn one_way(&self, peer: &Peer) -> Duration {
        self.surroundings.network.round_trip(self.me.zone, peer.zone) / 2
    }

    fn impair(&self, socket: Arc<dyn Socket>, listen: SocketAddr) -> std::io::Result<Arc<dyn Socket>> {
        let seed = seeded(self.surroundings.seed, &self.me.name, 2).next_u64();
        let conditions = self.surroundings.network.conditions(seed);
        let delays: HashMap<_, _> =
            self.surroundings.peers.iter().map(|peer| (peer.address, self.one_way(peer))).collect();
        let netem = Netem::new(socket, conditions, move |to| delays.get(&to).copied().unwrap_or_default())?;
        let netem = Arc::new(netem.with_lines(self.lines.clone()).with_mailbox(listen)?);
        *self.netem.lock().unwrap() = Some(netem.clone());
        self.set_links();
        let followers = self.surroundings.peers.iter().filter(|peer| peer.role == Role::Follower);
        let followers = followers.map(|peer| peer.address).collect();
        Ok(Arc::new(Meter { socket: netem, followers, diary: self.diary.clone() }))
    }
}

impl Backstage for Rig {
    fn switches(&self) -> watch::Receiver<Switches> {
        self.switches.subscribe()
    }

    fn network(&self) -> Option<&Arc<net::Network>> {
        self.network.get()
    }

    fn peers(&self) -> &[Peer] {
        &self.surroundings.peers
    }

    fn unix_micros(&self) -> u64 {
        unix_micros()
    }

    fn note(&self, note: Note) {
        self.notes.iter().for_each(|notes| notes.write(&note));
    }
}

/// The ledger's traffic is cut frame by frame, and shares the line as a stream. Its packets are lost and delayed like all others.
impl Gate for Rig {
    fn pass(&self, peer: Option<PublicKey>, direction: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async move {
            let Some(peer) = self.node_with(peer) else { return };
            let is_open = |switches: &Switches| {
                let muted = direction == Direction::Out && switches.has(Action::Mute);
                !muted && (!switches.has(Action::Isolate) || switches.isolated.contains(&peer.name))
            };
            _ = self.switches.subscribe().wait_for(is_open).await;
        })
    }

    fn wrap(&self, replica: PublicKey, socket: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
        let Some(peer) = self.node_with(Some(replica)) else { return socket };
        let seed = seeded(self.surroundings.seed, &self.me.name, 3).next_u64() ^ self.dials.fetch_add(1, Relaxed);
        let network = &self.surroundings.network;
        Impaired::wrap(socket, network.conditions(seed), self.one_way(peer) + network.ledger_distance())
    }

    fn carry(
        &self,
        peer: Option<PublicKey>,
        direction: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        let wait = self.node_with(peer).map(|_| match direction {
            Direction::Out => self.lines.stream_out(bytes),
            Direction::In => self.lines.stream_in(bytes),
        });
        Box::pin(async move {
            if let Some(sleep) = wait.and_then(|wait| wait.checked_sub(STREAM_LEAD)) {
                tokio::time::sleep(sleep).await;
            }
        })
    }
}
