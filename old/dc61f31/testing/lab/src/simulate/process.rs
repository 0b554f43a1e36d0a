//! A simulated gateway's or follower's process: the shipped core, on the simulator's threads, socket, disk and API.

use std::sync::{Arc, Mutex, OnceLock};

use anyhow::Error;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_liars::Liar;
use tidewater_net::{Entropy, Network};
use tidewater_node::{Config, Core, DecodeBundle, Mark, Parts, Role, Unconnected, WrapMachine, marking};
use tidewater_protocol::RecentIds;
use tidewater_rules::{Schedule, SecretKey};
use tokio::sync::{mpsc, watch};

use super::{
    Nanos,
    atlas::Atlas,
    commons::Commons,
    costs::Hardware,
    door::{Door, Inside},
    processor::Processor,
    socket::Socket,
    step::{self, Charged, Circumstances, RUNTIME},
    storage::{OpenJournal, Storage, StoredFragments},
    tunnel::Tunnel,
};
use crate::wrapped::{Backstage, Note, Peer, Switches, Tap};

/// What a node's processes have written down for the lab.
#[derive(Default)]
pub struct Diary {
    pub notes: Vec<Note>,
    pub marks: Vec<Mark>,
}

/// What a machine gives each process that it starts.
pub struct Installation {
    pub config: Config,
    pub key: SecretKey,
    /// As the node last got it from the ledger.
    pub schedule: Schedule,
    pub storage: Arc<Mutex<Storage>>,
    pub diary: Arc<Mutex<Diary>>,
    pub switches: watch::Sender<Switches>,
    pub hardware: Hardware,
    pub commons: Arc<Commons>,
    pub atlas: Arc<Atlas>,
}

struct Wings {
    switches: watch::Receiver<Switches>,
    network: OnceLock<Arc<Network>>,
    atlas: Arc<Atlas>,
    diary: Arc<Mutex<Diary>>,
}

impl Backstage for Wings {
    fn switches(&self) -> watch::Receiver<Switches> {
        self.switches.clone()
    }

    fn network(&self) -> Option<&Arc<Network>> {
        self.network.get()
    }

    fn peers(&self) -> &[Peer] {
        &self.atlas.surroundings.peers
    }

    fn unix_micros(&self) -> u64 {
        step::unix_micros()
    }

    fn note(&self, note: Note) {
        self.diary.lock().unwrap().notes.push(note);
    }
}

/// Wraps each state machine as a wrapped node of a real run does.
fn wrapping(wings: Arc<Wings>) -> WrapMachine {
    let diary = wings.diary.clone();
    let lying: WrapMachine = Box::new(move |node, config, schedule| match wings.atlas.surroundings.liars {
        true => Box::new(Tap::new(Liar::new(node, config, schedule), wings.clone())),
        false => Box::new(node),
    });
    marking(lying, step::unix_micros, move |mark| diary.lock().unwrap().marks.push(mark))
}

pub struct Process {
    pub processor: Processor,
    pub socket: Arc<Socket>,
    pub tunnel: Option<Arc<Tunnel>>,
    pub door: Arc<Door>,
    /// Set once the node has read its journal and listens.
    core: Arc<OnceLock<Core>>,
    failures: mpsc::Receiver<Error>,
}

impl Process {
    pub fn start(installation: &Installation, now: Nanos, seed: u64) -> Process {
        let Installation { config, key, storage, commons, .. } = installation;
        let (config, key, storage, commons) = (config.clone(), key.clone(), storage.clone(), commons.clone());
        let schedule = installation.schedule.clone().with_scheme(&Charged);
        let (failures, failed) = mpsc::channel(1);
        let wings = Arc::new(Wings {
            switches: installation.switches.subscribe(),
            network: OnceLock::new(),
            atlas: installation.atlas.clone(),
            diary: installation.diary.clone(),
        });
        let tunnel = installation.hardware.costs.tunnel.as_ref().map(Tunnel::new);
        let mut process = Process {
            processor: Processor::new(installation.hardware, now),
            socket: Arc::new(Socket::new(tunnel.is_none())),
            tunnel: tunnel.clone(),
            door: Door::new(config.api.limits.clone(), *schedule.chain(), storage.clone()),
            core: Arc::default(),
            failures: failed,
        };
        let (socket, door, started) = (process.socket.clone(), process.door.clone(), process.core.clone());
        let switches = installation.switches.subscribe();
        let (gateway, stored) = (config.role == Role::Gateway, storage.clone());
        let start = move |recent_ids: anyhow::Result<RecentIds>| {
            let random = Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed));
            let recovered = storage.lock().unwrap().recover();
            let parts = Parts {
                key,
                schedule,
                runtime: RUNTIME,
                entropy: Entropy::new(move |bytes| random.lock().unwrap().fill_bytes(bytes)),
                clock: Arc::new(step::unix_ms),
                names: Default::default(),
                journal: Box::new(OpenJournal::new(storage.clone(), commons.clone(), gateway)),
                log: Box::new(StoredFragments { storage, commons: commons.clone() }),
                recovered,
                recent_ids: recent_ids.expect("memory can be read"),
                audience: Box::new(Inside::new(door.clone())),
                machine: wrapping(wings.clone()),
                relayed: Box::new(move |message| switches.borrow().relayed(message)),
                decode_bundle: bundle_decoder(commons, gateway),
                failures: failures.clone(),
            };
            let unconnected = Unconnected::new(&config, parts);
            RUNTIME.then(move || match unconnected.and_then(|unconnected| unconnected.connect(socket)) {
                Ok(core) => {
                    wings.network.get_or_init(|| core.network());
                    door.open(core.clone());
                    started.get_or_init(|| core);
                }
                Err(error) => _ = failures.try_send(error),
            });
        };
        let main = move || {
            tunnel.iter().for_each(Tunnel::open);
            if gateway {
                let read = move |share| stored.lock().unwrap().replay(share);
                tidewater_node::replay(RUNTIME, read, start).expect("simulated threads start");
            } else {
                start(Ok(RecentIds::default()));
            }
        };
        process.processor.delegate(now, Box::new(main));
        process
    }

    pub fn core(&self) -> Option<&Core> {
        self.core.get()
    }

    /// Why the node cannot go on, if it cannot.
    pub fn failure(&mut self) -> Option<Error> {
        self.failures.try_recv().ok()
    }

    /// Frees what it holds. Dropping a network wakes its threads, which must not count as another process's doing.
    pub fn end(self) {
        step::record(&mut Circumstances::default(), &mut Vec::new(), move || {
            self.core().into_iter().for_each(Core::stop);
            drop(self);
        });
    }
}

fn bundle_decoder(commons: Arc<Commons>, gateway: bool) -> DecodeBundle {
    Box::new(move |bundle| if gateway { borsh::from_slice(bundle).ok() } else { commons.decode(bundle) })
}
