//! Joins the protocol, the relay and the network into the core of a gateway or follower.
//!
//! The core does no I/O, and has no clock, threads or randomness of its own: it is given all of them. So a node's
//! process and the simulator run the same queues, checks and hand-overs.

use std::sync::{Arc, OnceLock};

use anyhow::{Error, Result, anyhow};
use bytes::Bytes;
use parking_lot::RwLock;
use tidewater_ledger_client::Clock;
use tidewater_names::Names;
use tidewater_net::{Entropy, Network, Socket};
use tidewater_protocol::{Client, Input, Message, RecentIds, Status, Submission, check};
use tidewater_relay::{Bulletin, Relay};
use tidewater_rules::{Board, Holdings, Offence, Recovered, Refusal, Schedule, SecretKey, Segment, Transaction};
use tidewater_runtime::{Runtime, Source};
use tidewater_settle::Update;
use tidewater_store::Notice;
use tokio::sync::{mpsc, watch};

use crate::{
    Config, Role, WrapMachine, WrapRelayed,
    driver::{Builder, Command, Driver, Outlets},
    environment::Clocks,
    event_loop::EventLoop,
    inbound::Inbound,
    linking::LinkReader,
    locator::Locator,
    metrics::{self, Metrics},
    outlets::{Audience, Journal, StoredLog},
    peers::Peers,
    relaying::{Job, RelayedJournal, Relayer},
    serving::Server,
    shared::Shared,
};

/// All that a gateway sends to other nodes than gateways. Among few gateways each feeds all five stripes, and this
/// carries three times the peak with the parity for heavy loss.
const FOLLOWERS_BYTES_PER_S: u64 = 48_000_000;

pub type DecodeBundle = Box<dyn Fn(&Bytes) -> Option<Segment> + Send + Sync>;

/// What a core is given.
pub struct Parts {
    pub key: SecretKey,
    pub schedule: Schedule,
    pub runtime: Runtime,
    pub entropy: Entropy,
    /// The wall clock, in Unix milliseconds.
    pub clock: Clock,
    pub names: Names,
    pub journal: Box<dyn Journal>,
    pub log: Box<dyn StoredLog>,
    pub recovered: Recovered,
    /// What [`crate::replay`] has read of the log. A follower needs none.
    pub recent_ids: RecentIds,
    pub audience: Box<dyn Audience>,
    pub machine: WrapMachine,
    pub relayed: WrapRelayed,
    /// Decodes a bundle or a chunk. Thousands of simulated followers share one result.
    pub decode_bundle: DecodeBundle,
    /// Gets the reason why the node cannot go on.
    pub failures: mpsc::Sender<Error>,
}

/// A core that has read its journal, and does not listen yet.
pub struct Unconnected {
    core: Core,
    driver: Driver,
    network: tidewater_net::Config,
    relay: tidewater_relay::Config,
    relayed: WrapRelayed,
    decode_bundle: DecodeBundle,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Core {
    pub(crate) shared: Arc<Shared>,
    locator: Arc<Locator>,
}

impl Unconnected {
    pub fn new(config: &Config, parts: Parts) -> Result<Unconnected> {
        let Parts { key, runtime, entropy, .. } = parts;
        let gateway = config.role == Role::Gateway;
        let clocks = Clocks::new(runtime, parts.clock);
        let shared = Arc::new(Shared {
            me: key.public(),
            gateway,
            runtime,
            clocks,
            schedule: RwLock::new(Arc::new(parts.schedule)),
            peers: Peers::default(),
            names: parts.names,
            network: OnceLock::new(),
            links: OnceLock::new(),
            protocol: EventLoop::new(runtime),
            relay: EventLoop::new(runtime),
            log: parts.log.into(),
            metrics: Metrics::new(),
            connectivity: Default::default(),
            hearing: Default::default(),
            calls: Default::default(),
            read_delay: Default::default(),
            held_slot: Default::default(),
            unread: Default::default(),
            unrelayed_records: Default::default(),
            assembling_since: Default::default(),
            unrelayed_bytes: Default::default(),
            bulletin: Default::default(),
            failures: parts.failures,
        });
        shared.protocol.set_brake(shared.log.clone());
        let listener = shared.clone();
        parts.journal.on_notice(Box::new(move |notice| hear_store(&listener, notice)));

        let mut network = tidewater_net::Config::on(runtime, entropy.clone(), &key, *shared.schedule().chain());
        network.datagram_bytes = config.network.datagram_bytes;
        network.line_bytes_per_s = Some(config.network.line_mbit_s as u64 * 1_000_000 / 8).filter(|rate| *rate > 0);
        network.max_strangers = config.network.max_strangers;
        if gateway {
            network.ration_bytes_per_s = Some(FOLLOWERS_BYTES_PER_S);
        }
        let mut relay = tidewater_relay::Config::new(key.clone(), entropy.u64());
        relay.gateway_fanout = config.network.relay_fanout;
        relay.datagram_bytes = config.network.datagram_bytes.saturating_sub(tidewater_net::PLAIN_OVERHEAD_BYTES);
        let protocol =
            tidewater_protocol::Config { key, gateway, seed: 0, max_backlog_bytes: config.gateway.max_backlog_bytes };

        let sponsored_bytes_per_s = config.gateway.sponsored_bytes_per_s;
        let builder = Builder { config: protocol, sponsored_bytes_per_s, entropy, wrap: parts.machine };
        let journal = Box::new(RelayedJournal::new(shared.clone(), parts.journal, &parts.recovered));
        let outlets = Outlets { journal, audience: parts.audience, server: Server::new(&shared) };
        let mut driver = Driver::new(shared.clone(), builder, parts.recovered, outlets)?;
        driver.machine().handle(shared.clocks.now(), Input::Replay(parts.recent_ids.into()));
        let core = Core { shared, locator: Arc::new(Locator::new(&config.network)) };
        Ok(Unconnected { core, driver, network, relay, relayed: parts.relayed, decode_bundle: parts.decode_bundle })
    }

    /// Starts the threads.
    pub fn connect(self, socket: Arc<dyn Socket>) -> Result<Core> {
        let shared = &self.core.shared;
        let inbound = Arc::new(Inbound::new(shared));
        let reader = LinkReader::new(shared.clone(), inbound.clone());
        let network = Network::start(self.network, socket, move |messages| inbound.receive(messages))?;
        let waker = shared.protocol.waker();
        shared.links.get_or_init(|| network.links(move || waker.wake_by_ref()).into());
        shared.network.get_or_init(|| Arc::new(network));
        shared.protocol.attend(Box::new(reader));
        self.core.locate_peers();
        shared.protocol.start("loop", self.driver)?;
        let relay = Relay::new(self.relay, (*shared.schedule()).clone(), shared.clocks.now());
        shared.relay.start("relay", Relayer::new(shared.clone(), relay, self.relayed, self.decode_bundle)?)?;
        Ok(self.core)
    }
}

impl Core {
    pub fn network(&self) -> Arc<Network> {
        self.shared.network.wait().clone()
    }

    pub fn status(&self) -> Status {
        self.shared.status()
    }

    /// The metrics that the core keeps itself, in Prometheus's text format.
    pub fn metrics(&self) -> String {
        metrics::scrape_core(&self.shared)
    }

    /// Has the node's loop read its clients' streams. They [submit](Core::submit) what they find.
    pub fn attend(&self, clients: Box<dyn Source>) {
        self.shared.protocol.attend(clients);
    }

    /// Queues transactions whose chain and signature have been checked, in order. An error refuses them all.
    pub fn submit(&self, transactions: Vec<Submission>) -> Result<(), Refusal> {
        let bytes = transactions.iter().map(|submission| submission.transaction.bytes().len()).sum();
        if self.shared.offer([Input::Submit(transactions)], bytes) { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    /// See [`tidewater_protocol::Machine::screen`].
    pub fn screen(&self, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let screen = |driver: &mut Driver| driver.machine().screen(self.shared.clocks.now(), client, transactions);
        self.shared.protocol.inspect(screen).unwrap_or_default()
    }

    /// See [`tidewater_protocol::Machine::holdings`].
    pub fn holdings(&self, board: &Board) -> Holdings {
        let ask = |driver: &mut Driver| driver.machine().holdings(self.shared.clocks.now(), board);
        self.shared.protocol.inspect(ask).unwrap_or_default()
    }

    /// Takes a proof of lying from a client.
    pub fn report_offence(&self, offence: Arc<Offence>) {
        let bytes = borsh::object_length(&offence).unwrap_or(0);
        self.shared.admit_own(Message::Offence(offence), bytes);
    }

    /// Takes no new duty and no new transaction. [`Status::safe_to_stop`] says when the old ones are done.
    pub fn drain(&self) {
        self.shared.give(Input::Drain);
    }

    /// Tells the network and the relay where the gateways and the seeds are, as far as their names are known.
    pub fn locate_peers(&self) {
        self.locator.locate(&self.shared);
    }

    /// What the relay brings of the ledger.
    pub fn bulletins(&self) -> watch::Receiver<Option<Arc<Bulletin>>> {
        self.shared.bulletin.subscribe()
    }

    /// Acts on what the ledger has to say.
    pub fn hear_ledger(&self, update: Update) {
        let shared = &self.shared;
        match update {
            Update::Schedule(schedule) => {
                // The protocol has to know an epoch before any message that was checked against it arrives.
                shared.give(Input::Schedule(schedule.clone()));
                let core = self.clone();
                shared.runtime.then(move || {
                    *core.shared.schedule.write() = Arc::new(schedule.clone());
                    core.shared.relay.give(Job::Schedule(schedule));
                    core.locate_peers();
                });
            }
            Update::Block(block) => shared.give(Input::Block(block)),
            Update::Funds(funds) => shared.give(Input::Funds(funds)),
            Update::Bulletin(bulletin) => shared.relay.give(Job::Announce(bulletin)),
            Update::Segment(segment) => shared.give(Input::Settled(segment)),
            Update::Board(board) => shared.give(Input::Board(board)),
            Update::Listed(list) => shared.give(Input::Listed(list)),
            Update::Posted(fragments) => shared.give(Input::Posted(fragments)),
            Update::Damaged { fragment, peer } => shared.ask_for_copy(fragment, peer),
            Update::Salvaged(run) => {
                shared.give(Input::Settled(run.segment));
                shared.give(Input::Witnessed(run.witnessed));
            }
            Update::StartFrom(checkpoint) => shared.protocol.give(Command::StartFrom(checkpoint)),
            Update::Offence(offence) => {
                let checked = check(&shared.schedule(), &shared.me, vec![(shared.me, Message::Offence(offence))]);
                checked.into_iter().flatten().for_each(|checked| shared.give(Input::Message(checked)));
            }
            Update::Diverged(position) => shared.fail(crate::exit::Diverged(position).into()),
        }
    }

    /// Ends the protocol's and the relay's turns, and drops the journal.
    pub fn stop(&self) {
        drop(self.shared.protocol.stop());
        drop(self.shared.relay.stop());
    }
}

fn hear_store(shared: &Shared, notice: Notice) {
    match notice {
        Notice::Synced(number) => shared.give(Input::Synced(number)),
        Notice::Stalled(cause) => {
            tracing::error!(cause, "cannot write the journal; the node does not vote until it can");
            shared.metrics.disk_stalled.set(1);
            shared.give(Input::DiskStalled(true));
        }
        Notice::Resumed => {
            tracing::info!("writing the journal again");
            shared.metrics.disk_stalled.set(0);
            shared.give(Input::DiskStalled(false));
        }
        Notice::Fatal(cause) => shared.fail(anyhow!("the journal has failed: {cause}")),
        Notice::Diverged(position) => shared.fail(crate::exit::Diverged(position).into()),
    }
}
