//! The life of a gateway or follower: giving its core a disk, sockets and threads, and stopping it.

use std::{sync::Arc, time::Duration};

use anyhow::{Error, Result, anyhow};
use tidewater_api::{Answers, Identity};
use tidewater_names::Changes;
use tidewater_net::{Entropy, UdpSocket};
use tidewater_protocol::RecentIds;
use tidewater_rules::{Genesis, SecretKey};
use tidewater_runtime::Runtime;
use tidewater_settle::{FolderNotices, Settler, Update};
use tidewater_store::{Log, TenureFile};
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    Config, Core, Environment, Parts, Role, Unconnected,
    address_book::AddressBook,
    answering::AnswerQueue,
    attendance,
    backend::{NodeBackend, ask_inbox, watch_ledger},
    checkup::{calling, hearing},
    claiming::Claiming,
    data_folder,
    incarnation::Incarnations,
    outlets::ApiAndLedger,
    process::{Signals, Stop, bind_api, cannot_listen},
    promises::Promises,
    registration::OwnRegistration,
    warnings,
};

/// How long the ledger is tried on a client's behalf.
const CLIENT_LEDGER_WAIT: Duration = Duration::from_secs(4);
/// How many such calls run at once. Each takes a descriptor, here and on a replica.
const CLIENT_LEDGER_CALLS: usize = 64;
/// How many of the pieces that clients have read last are kept.
const CLIENT_LEDGER_PAGES: usize = 16;
const DRAIN_POLL: Duration = Duration::from_millis(10);
/// Lets the last answers and messages leave after a handover.
const LINGER: Duration = Duration::from_millis(100);
/// How long a node that cannot write its journal tries to tell a sign-off what that holds, before it gives up its start.
const LAST_NOTICE_WAIT: Duration = Duration::from_secs(4);
const FLUSH_WAIT: Duration = Duration::from_secs(3);

/// Clients are served on the threads of `api`, and all other tasks run where it is called.
pub async fn run(
    config: Config,
    genesis: Genesis,
    key: SecretKey,
    environment: Environment,
    mut signals: Signals,
    api: &Handle,
) -> Result<()> {
    let (failures, mut failed) = mpsc::channel(1);
    let (core, answered) = start(&config, genesis, key, environment, failures, api).await?;
    let life = async {
        if signals.next().await == Stop::AfterHandover && config.role == Role::Gateway {
            tokio::select! {
                () = hand_over(&core, &answered, Duration::from_millis(config.gateway.drain_timeout_ms)) => {}
                _ = signals.next() => {}
            }
        }
    };
    let outcome = tokio::select! {
        () = life => Ok(()),
        Some(cause) = failed.recv() => Err(cause),
        cause = data_folder::until_gone(&config.data_dir) => Err(cause),
    };
    // Dropping the driver syncs the journal. Nothing depends on that, so a disk that hangs does not hold up the stop.
    _ = timeout(FLUSH_WAIT, spawn_blocking(move || core.stop())).await;
    outcome
}

async fn hand_over(core: &Core, answered: &AnswerQueue, patience: Duration) {
    tracing::info!("handing over before stopping");
    core.drain();
    let done = async {
        sleep(DRAIN_POLL).await;
        while !core.status().safe_to_stop || !answered.is_empty() {
            sleep(DRAIN_POLL).await;
        }
    };
    match timeout(patience, done).await {
        Ok(()) => sleep(LINGER).await,
        Err(_) => tracing::warn!("stopping although the handover is not done"),
    }
}

async fn start(
    config: &Config,
    genesis: Genesis,
    key: SecretKey,
    environment: Environment,
    failures: mpsc::Sender<Error>,
    api: &Handle,
) -> Result<(Core, Arc<AnswerQueue>)> {
    let Environment { socket, network: on_network, disk, clock, ledger_gate, machine, relayed } = environment;
    let (me, gateway, dir) = (key.public(), config.role == Role::Gateway, config.data_dir.clone());
    let settings_hash = config.settings_hash(&key)?;
    let address_book = AddressBook::open(disk.clone(), &dir);
    let names = address_book.names.clone();
    let connect = || {
        tidewater_ledger_client::Client::new(genesis.clone())
            .with_names(names.clone())
            .with_gate(me, ledger_gate.clone())
    };
    let ledger = connect();
    let (starting, started) = watch::channel(());
    let notices = FolderNotices::new(ledger.clone(), key.clone(), dir.clone(), disk.clone());
    let notices = tokio::spawn(notices.give(move || started.has_changed().is_ok()));
    let options = data_folder::store_options(config);
    let (writer, log, recovered) = match data_folder::open_journal(&dir, me, &genesis, options, disk.clone()) {
        Err(error) if matches!(error.downcast_ref(), Some(tidewater_store::Error::Io(_))) => {
            drop(starting);
            _ = timeout(LAST_NOTICE_WAIT, notices).await;
            return Err(error);
        }
        opened => opened?,
    };
    if gateway && recovered.votes.is_none() {
        tracing::warn!(
            "the disk is empty or damaged, so the gateway recovers from its peers (a new chain needs `init`)"
        );
    }
    let incarnations = gateway
        .then(|| Incarnations::open(TenureFile::in_folder(&dir, disk.clone()), &recovered, key.clone()))
        .transpose()?;
    let claiming = gateway.then(|| (Promises::open(disk.clone(), &dir), connect(), key.clone()));
    let settings = config.settlement.clone();
    let settler = tidewater_settle::Config { key: key.clone(), gateway, dir, disk, clock: clock.clone(), settings };
    let settler = Settler::open(settler, ledger.clone());
    let answers = if gateway { Answers::of_gateway() } else { Answers::default() };
    let clients = answers.clone();
    let answered = Arc::new(AnswerQueue::new(log.clone(), move |answer| clients.deliver(answer)));
    let changed_addresses = names.changes();
    let parts = Parts {
        key: key.clone(),
        schedule: settler.schedule(),
        runtime: Runtime::system(),
        entropy: Entropy::system(),
        clock,
        names,
        journal: Box::new(writer),
        log: Box::new(log.clone()),
        recovered: tidewater_rules::Recovered { notes: settler.notes(), ..recovered },
        recent_ids: if gateway { recent_ids(log.clone())? } else { RecentIds::default() },
        audience: Box::new(ApiAndLedger {
            answers: answers.clone(),
            settler: settler.clone(),
            answered: answered.clone(),
        }),
        machine,
        relayed,
        decode_bundle: Box::new(|bundle| borsh::from_slice(bundle).ok()),
        failures,
    };
    let unconnected = Unconnected::new(config, parts)?;

    let listener = {
        let _there = api.enter();
        bind_api(config.api.listen)?
    };
    let listen = config.network.listen;
    let udp = UdpSocket::bind(listen).map_err(|error| cannot_listen("network.listen", listen, error))?;
    let core = unconnected.connect(socket(Arc::new(udp))?)?;
    on_network(core.network());

    let (updates, updated) = mpsc::channel(1);
    let holder = core.clone();
    settler.speak_for(move |board| holder.holdings(board));
    tokio::spawn(settler.clone().run(log.clone(), updates));
    tokio::spawn(hear_bulletins(core.clone(), settler.clone()));
    tokio::spawn(follow_ledger(core.clone(), updated, changed_addresses));
    tokio::spawn(address_book.keep());
    if let Some((promises, client, key)) = claiming {
        let answered = answered.clone();
        Claiming { core: core.clone(), key, log: log.clone(), settler: settler.clone(), answered, promises, client }
            .start()?;
    }
    let timekeeper = settler.clone();
    tokio::spawn(warnings::of_clock(move || timekeeper.clock_offsets()));
    let watched = core.shared.clone();
    tokio::spawn(warnings::of_loss(move || watched.network().usual_loss()));
    let registration = OwnRegistration::default();
    if gateway {
        tokio::spawn(registration.clone().follow(
            core.clone(),
            ledger.clone(),
            settler.clone(),
            config.name.clone(),
            key,
        ));
        tokio::spawn(hearing::tell(core.shared.clone()));
        tokio::spawn(calling::call_for_others(core.shared.clone(), listen.ip()));
        tokio::spawn(attendance::log_changes(core.shared.clone()));
    }
    let saved = log.lengths().saved;
    let identity = Identity { name: config.name.clone(), key: me, gateway };
    let backend = Arc::new(NodeBackend {
        core: core.clone(),
        log,
        settler,
        ledger: tidewater_ledger_client::PageCache::new(
            ledger.clone().for_users().with_timeout(CLIENT_LEDGER_WAIT).with_max_calls(CLIENT_LEDGER_CALLS),
            CLIENT_LEDGER_PAGES,
        ),
        registration,
        settings_hash,
        posted: Default::default(),
        is_superseded: Default::default(),
        status: Default::default(),
    });
    if let Some(incarnations) = incarnations {
        tokio::spawn(incarnations.keep(backend.clone(), ledger.clone()));
        tokio::spawn(watch_ledger(backend.clone()));
        tokio::spawn(ask_inbox(backend.clone(), ledger));
    }
    let _there = api.enter();
    tokio::spawn(tidewater_api::serve(
        listener,
        identity,
        config.api.limits.clone(),
        &config.admission,
        backend,
        answers,
    )?);
    tracing::info!(peers = %listen, api = %config.api.listen, saved, "listening");
    Ok((core, answered))
}

/// Acts on what the ledger has to say, one update at a time, and on changed addresses.
async fn follow_ledger(core: Core, mut updates: mpsc::Receiver<Update>, mut changed_addresses: Changes) {
    loop {
        tokio::select! {
            update = updates.recv() => {
                let Some(update) = update else {
                    return core.shared.fail(anyhow!("the link to the ledger has stopped"));
                };
                let core = core.clone();
                _ = spawn_blocking(move || core.hear_ledger(update)).await;
            }
            () = changed_addresses.next() => core.locate_peers(),
        }
    }
}

async fn hear_bulletins(core: Core, settler: Settler) {
    let mut bulletins = core.bulletins();
    bulletins.mark_changed();
    while bulletins.changed().await.is_ok() {
        bulletins.borrow_and_update().iter().for_each(|bulletin| settler.hear(bulletin.clone()));
    }
}

fn recent_ids(log: Log) -> Result<RecentIds> {
    let (done, replayed) = std::sync::mpsc::channel();
    crate::replay(Runtime::system(), move |share| log.replay(share), move |ids| _ = done.send(ids))?;
    replayed.recv()?
}
