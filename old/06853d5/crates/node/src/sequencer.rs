//! The life of a gateway or follower: starting its parts, joining them up, and stopping.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Error, Result, anyhow};
use parking_lot::RwLock;
use tidewater_api::{Answers, Identity};
use tidewater_net::{Network, UdpSocket};
use tidewater_protocol::{Input, Message};
use tidewater_relay::Relay;
use tidewater_rules::{Genesis, SecretKey};
use tidewater_settle::{Settler, Update};
use tidewater_store::{Notice, Options, Store};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    Config, Environment, Role, WrapSocket,
    backend::NodeBackend,
    driver::{Builder, Command, Driver, Outlets},
    environment::Clocks,
    inbound::Inbound,
    metrics::Metrics,
    peers::{Peers, resolve},
    process::{Signals, Stop, bind_api, cannot_listen},
    pump::Pump,
    relaying::{Job, Relayer},
    serving::Server,
    shared::Shared,
};

/// How often gateways' host names are looked up again: while one is unknown, and otherwise.
const RESOLVE_AGAIN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// How long the ledger is tried on a client's behalf.
const CLIENT_LEDGER_WAIT: Duration = Duration::from_secs(4);
const DRAIN_POLL: Duration = Duration::from_millis(10);
/// Lets the last answers and messages leave after a handover.
const LINGER: Duration = Duration::from_millis(100);
const FLUSH_WAIT: Duration = Duration::from_secs(3);

pub async fn run(
    config: Config,
    genesis: Genesis,
    key: SecretKey,
    environment: Environment,
    mut signals: Signals,
) -> Result<()> {
    let (failures, mut failed) = mpsc::channel(1);
    let shared = start(&config, genesis, key, environment, failures)?;
    let life = async {
        if signals.next().await == Stop::AfterHandover && shared.gateway {
            tokio::select! {
                () = hand_over(&shared, Duration::from_millis(config.gateway.drain_timeout_ms)) => {}
                _ = signals.next() => {}
            }
        }
    };
    let outcome = tokio::select! {
        () = life => Ok(()),
        Some(cause) = failed.recv() => Err(cause),
    };
    // Dropping the driver syncs the journal. Nothing depends on that, so a disk that hangs does not hold up the stop.
    _ = timeout(FLUSH_WAIT, spawn_blocking(move || drop(shared.protocol.stop()))).await;
    outcome
}

async fn hand_over(shared: &Shared, patience: Duration) {
    tracing::info!("handing over before stopping");
    shared.give(Input::Drain);
    let done = async {
        sleep(DRAIN_POLL).await;
        while !shared.status().safe_to_stop {
            sleep(DRAIN_POLL).await;
        }
    };
    match timeout(patience, done).await {
        Ok(()) => sleep(LINGER).await,
        Err(_) => tracing::warn!("stopping although the handover is not done"),
    }
}

fn start(
    config: &Config,
    genesis: Genesis,
    key: SecretKey,
    environment: Environment,
    failures: mpsc::Sender<Error>,
) -> Result<Arc<Shared>> {
    let Environment { socket, network: on_network, disk, clock, ledger_gate, machine: wrap } = environment;
    let (me, gateway, dir) = (key.public(), config.role == Role::Gateway, config.data_dir.clone());
    let options = Options { check_replay: gateway, ..config.storage.clone() };
    let opened = Store::open(&dir, &genesis.chain(), options, disk.clone());
    let (writer, log, recovered) = opened.with_context(|| format!("cannot open {}", dir.display()))?;
    if gateway && recovered.votes.is_none() {
        tracing::warn!(
            "the disk is empty or damaged, so the gateway recovers from its peers (a new chain needs `init`)"
        );
    }
    let ledger = tidewater_ledger_client::Client::new(genesis).with_gate(me, ledger_gate);
    let (clocks, settings) = (Clocks::new(clock.clone()), config.settlement.clone());
    let settler = tidewater_settle::Config { key: key.clone(), gateway, dir, disk, clock, settings };
    let settler = Settler::open(settler, ledger.clone());
    let shared = Arc::new(Shared {
        me,
        gateway,
        schedule: RwLock::new(Arc::new(settler.schedule())),
        peers: Peers::default(),
        network: OnceLock::new(),
        protocol: Pump::new(clocks.clone())?,
        relay: Pump::new(clocks.clone())?,
        clocks,
        log,
        metrics: Metrics::new(),
        failures,
    });
    let listener = shared.clone();
    writer.on_notice(move |notice| hear_store(&listener, notice));

    let (answers, server) = (Answers::default(), Server::new(&shared, config.network.serve_bytes_per_s));
    let outlets = Outlets { writer, answers: answers.clone(), server, settler: settler.clone() };
    let max_backlog_bytes = config.gateway.max_backlog_bytes;
    let builder =
        Builder { config: tidewater_protocol::Config { key: key.clone(), gateway, seed: 0, max_backlog_bytes }, wrap };
    let driver = Driver::new(shared.clone(), builder, recovered, outlets)?;

    let listener = bind_api(config.api.listen)?;
    start_network(&shared, config, &key, socket)?;
    on_network(shared.network.wait().clone());
    let complete = locate_gateways(&shared, config.network.listen);
    shared.protocol.start("protocol", driver)?;
    start_relay(&shared, config, key)?;

    let (updates, updated) = mpsc::channel(1);
    tokio::spawn(settler.clone().run(shared.log.clone(), updates));
    tokio::spawn(follow_ledger(shared.clone(), updated, config.network.listen, complete));
    let identity = Identity { name: config.name.clone(), key: me, gateway };
    let backend =
        Arc::new(NodeBackend { shared: shared.clone(), settler, ledger: ledger.with_timeout(CLIENT_LEDGER_WAIT) });
    tokio::spawn(tidewater_api::serve(listener, identity, config.api.limits.clone(), backend, answers));
    let saved = shared.log.lengths().saved;
    tracing::info!(peers = %config.network.listen, api = %config.api.listen, saved, "listening");
    Ok(shared)
}

fn start_network(shared: &Arc<Shared>, config: &Config, key: &SecretKey, wrap: WrapSocket) -> Result<()> {
    let listen = config.network.listen;
    let socket = UdpSocket::bind(listen).map_err(|error| cannot_listen("network.listen", listen, error))?;
    let mut settings = tidewater_net::Config::new(key, *shared.schedule().chain());
    settings.datagram_bytes = config.network.datagram_bytes;
    settings.max_strangers = config.network.max_strangers;
    if !shared.gateway {
        settings.send_threads = 1;
    }
    let inbound = Inbound::new(shared);
    let network = Network::start(settings, wrap(Arc::new(socket))?, move |from, bytes| inbound.receive(from, bytes))?;
    shared.network.get_or_init(|| Arc::new(network));
    Ok(())
}

fn start_relay(shared: &Arc<Shared>, config: &Config, key: SecretKey) -> Result<()> {
    let mut settings = tidewater_relay::Config::new(key, rand::random());
    settings.gateway_fanout = config.network.relay_fanout;
    for seed in &config.network.seeds {
        match resolve(&seed.address, config.network.listen) {
            Some(address) => settings.seeds.push((seed.key, address)),
            None => tracing::warn!(address = seed.address, "cannot look up a seed"),
        }
    }
    let relay = Relay::new(settings, (*shared.schedule()).clone(), shared.clocks.now());
    Ok(shared.relay.start("relay", Relayer::new(shared.clone(), relay))?)
}

/// Returns whether every gateway has an address.
fn locate_gateways(shared: &Shared, local: SocketAddr) -> bool {
    let unresolved = shared.peers.set_gateways(shared.network(), &shared.schedule(), local, shared.gateway);
    if let Some(first) = unresolved.first() {
        tracing::warn!(count = unresolved.len(), first, "cannot look up some gateways");
    }
    unresolved.is_empty()
}

fn hear_store(shared: &Shared, notice: Notice) {
    match notice {
        Notice::Synced(number) => shared.give(Input::Synced(number)),
        Notice::Stalled(cause) => {
            tracing::error!(cause, "cannot write the journal; the node does not vote until it can");
            shared.metrics.disk_stalled.set(1);
        }
        Notice::Resumed => {
            tracing::info!("writing the journal again");
            shared.metrics.disk_stalled.set(0);
        }
        Notice::Fatal(cause) => shared.fail(anyhow!("the journal has failed: {cause}")),
    }
}

/// Acts on what the ledger has to say, one update at a time.
async fn follow_ledger(
    shared: Arc<Shared>,
    mut updates: mpsc::Receiver<Update>,
    local: SocketAddr,
    mut complete: bool,
) {
    loop {
        let update = match timeout(if complete { RESOLVE_AGAIN.1 } else { RESOLVE_AGAIN.0 }, updates.recv()).await {
            Ok(None) => return shared.fail(anyhow!("the link to the ledger has stopped")),
            outcome => outcome.ok().flatten(),
        };
        let shared = shared.clone();
        let work = move || {
            let relocate = matches!(update, None | Some(Update::Schedule(_)));
            update.into_iter().for_each(|update| apply(&shared, update));
            if relocate { locate_gateways(&shared, local) } else { complete }
        };
        complete = spawn_blocking(work).await.unwrap_or(complete);
    }
}

fn apply(shared: &Shared, update: Update) {
    match update {
        Update::Schedule(schedule) => {
            // The protocol has to know an epoch before any message that was checked against it arrives.
            shared.give(Input::Schedule(schedule.clone()));
            *shared.schedule.write() = Arc::new(schedule.clone());
            shared.relay.give(Job::Schedule(schedule));
        }
        Update::Segment(segment) => {
            let bytes = segment.size();
            shared.admit_own(Message::Log(segment), bytes);
        }
        Update::StartFrom(checkpoint) => shared.protocol.give(Command::StartFrom(checkpoint)),
        Update::Offence(offence) => shared.admit_own(Message::Offence(offence), 0),
    }
}
