//! `tidewater-lab node`: the real node, inside a worse network, a failing disk and a wrong clock.

mod control;
mod tap;

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    path::Path,
    pin::Pin,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result};
pub use control::Switches;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
pub use tap::{Note, read_notes};
use tidewater_client::unix_ms;
use tidewater_faultdisk::FaultDisk;
use tidewater_ledger_client::{Direction, Gate};
use tidewater_liars::Liar;
use tidewater_net::{self as net, Socket};
use tidewater_netem::{Blocked, Conditions, Netem};
use tidewater_node::{Config, Environment, Role};
use tidewater_rules::PublicKey;
use tokio::sync::watch;

use crate::{
    load::seeded,
    scenario::{Action, Network, millis},
};

const CLOCK_JUMP_MS: u64 = 3_600_000;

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
}

/// The parts of a node's environment that faults act on.
struct Rig {
    surroundings: Surroundings,
    me: Peer,
    switches: watch::Sender<Switches>,
    disk: Arc<FaultDisk>,
    netem: Mutex<Option<Arc<Netem>>>,
    network: OnceLock<Arc<net::Network>>,
}

pub fn run(config_file: &Path) -> Result<()> {
    let config = Config::load(config_file)?;
    let surroundings: Surroundings = tidewater_node::read_json(&config.genesis.with_file_name(Surroundings::FILE))?;
    let me = surroundings.peers.iter().find(|peer| peer.name == config.name).cloned();
    let me = me.with_context(|| format!("{} does not list {}", Surroundings::FILE, config.name))?;
    let skew_ms = surroundings.network.clock_skew_ms;
    let skew_ms = seeded(surroundings.seed, &me.name, 1).random_range(-skew_ms..=skew_ms).round() as i64;
    let notes = surroundings.liars.then(|| tap::Notes::open(config_file)).transpose()?;
    let (switches, for_clock) = watch::channel(Switches::default());
    let rig = Arc::new(Rig {
        surroundings,
        me,
        switches,
        disk: FaultDisk::new(),
        netem: Mutex::default(),
        network: OnceLock::new(),
    });
    let [for_control, for_socket, for_network, for_machine] = [(); 4].map(|()| rig.clone());
    control::listen(config_file, config.api.listen, move |switches| for_control.apply(switches))?;
    let clock = move || {
        let jump_ms = if for_clock.borrow().has(Action::ClockJump) { CLOCK_JUMP_MS } else { 0 };
        unix_ms().saturating_add_signed(skew_ms) + jump_ms
    };
    let environment = Environment {
        socket: Box::new(move |socket| for_socket.wrap(socket)),
        network: Box::new(move |network| drop(for_network.network.set(network))),
        disk: rig.disk.clone(),
        clock: Arc::new(clock),
        ledger_gate: Some(rig),
        machine: Box::new(move |node, config, schedule| match &notes {
            Some(notes) => {
                Box::new(tap::Tap::new(Liar::new(node, config, schedule), for_machine.clone(), notes.clone()))
            }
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
        self.switches.send_replace(switches);
        self.block();
    }

    fn block(&self) {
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

    fn one_way(&self, peer: &Peer) -> Duration {
        self.surroundings.network.round_trip(self.me.zone, peer.zone) / 2
    }

    fn wrap(&self, socket: Arc<dyn Socket>) -> std::io::Result<Arc<dyn Socket>> {
        let Network { jitter_ms, loss_percent, loss_burst, duplicate_percent, reorder_percent, .. } =
            self.surroundings.network;
        let (jitter, seed) = (millis(jitter_ms), seeded(self.surroundings.seed, &self.me.name, 2).next_u64());
        let conditions = Conditions { jitter, loss_percent, loss_burst, duplicate_percent, reorder_percent, seed };
        let delays: HashMap<_, _> =
            self.surroundings.peers.iter().map(|peer| (peer.address, self.one_way(peer))).collect();
        let netem = Arc::new(Netem::new(socket, conditions, move |to| delays.get(&to).copied().unwrap_or_default())?);
        *self.netem.lock().unwrap() = Some(netem.clone());
        self.block();
        Ok(netem)
    }
}

/// The ledger's traffic is TCP, so it is cut and delayed frame by frame, and loses nothing.
impl Gate for Rig {
    fn pass(&self, peer: Option<PublicKey>, direction: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async move {
            // Whoever is not a node is a client, which faults of the network leave alone.
            let Some(peer) = self.surroundings.peers.iter().find(|known| Some(known.key) == peer) else { return };
            let is_open = |switches: &Switches| {
                let muted = direction == Direction::Out && switches.has(Action::Mute);
                !muted && (!switches.has(Action::Isolate) || switches.isolated.contains(&peer.name))
            };
            _ = self.switches.subscribe().wait_for(is_open).await;
            if direction == Direction::Out && !self.one_way(peer).is_zero() {
                tokio::time::sleep(self.one_way(peer)).await;
            }
        })
    }
}
