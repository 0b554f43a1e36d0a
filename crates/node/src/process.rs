//! What a node's process does whatever its role.

mod code;
mod heap;

use std::{
    io::{self, Write},
    net::SocketAddr,
    thread,
};

use anyhow::Result;
use tidewater_client::{keys, read_genesis};
use tidewater_runtime::Priority;
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
    signal::unix::{Signal, SignalKind, signal},
};

use crate::{Config, Environment, Role, data_folder, descriptors, exit, logging, marks, replica, sequencer};

const REPLICA_THREADS: usize = 4;
const MAX_BLOCKING_THREADS: usize = 32;

/// Runs a node until SIGTERM or SIGINT, or until it cannot go on, and then ends the process. It returns only if the settings
/// are wrong.
pub fn run(config: Config, environment: Environment) -> Result<()> {
    config.validate()?;
    config.log.install()?;
    let outcome = live(config, environment);
    let status = outcome.as_ref().map_or_else(exit::exit_status, |()| 0);
    exit::at_the_latest(move || exit::at_once(status));
    logging::finish();
    if let Err(error) = outcome {
        // The status must say why it ended, even if the output has closed.
        _ = writeln!(io::stderr(), "error: {error:#}");
    }
    exit::at_once(status)
}

fn live(mut config: Config, mut environment: Environment) -> Result<()> {
    if config.role != Role::Gateway {
        heap::use_small_pages();
    }
    heap::return_in_background()?;
    if config.role == Role::Gateway {
        code::use_huge_pages()?;
        Priority::Brief.apply();
    }
    tidewater_rules::remember_valid_signatures();
    let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
    // A node that has lost a thread must not stay half alive.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        exit::at_the_latest(|| std::process::abort());
        logging::finish();
        report(panic);
        std::process::abort();
    }));

    let (name, role, version) = (&config.name, config.role.name(), env!("CARGO_PKG_VERSION"));
    tracing::info!(name, role, version, key = %key.public(), chain = %genesis.chain().hash, "starting");
    data_folder::has_journal(&config, &environment.disk)?;
    descriptors::allow_many_files()?;
    descriptors::fit_clients(&mut config);
    descriptors::make_room(&config);
    if config.role == Role::Follower && genesis.gateways.iter().any(|gateway| gateway.key == key.public()) {
        tracing::warn!("the key is a gateway's, but the role is follower, so the node does none of its duties");
    }
    if let Some(path) = &config.log.marks_file {
        environment.machine = marks::marking_in_file(environment.machine, path)?;
    }
    let outcome = if config.role == Role::Ledger {
        with_tasks("api", REPLICA_THREADS.min(cores()), |tasks| {
            tasks.block_on(async { replica::run(config, genesis, key, environment, Signals::listen()?).await })
        })
    } else {
        // A packet of the ledger's passes through three tasks. Among several threads, each would wake another.
        with_tasks("api", config.api.threads, |api| {
            with_tasks("ledger", 1, |own| {
                own.block_on(async { sequencer::run(config, genesis, key, environment, Signals::listen()?, api).await })
            })
        })
    };
    outcome.inspect(|()| tracing::info!("stopped"))
}

/// Lends `run` threads for its tasks, and does not wait for those afterwards.
fn with_tasks(name: &str, threads: usize, run: impl FnOnce(&Handle) -> Result<()>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(MAX_BLOCKING_THREADS).thread_name(name);
    let runtime = builder.enable_all().build()?;
    let outcome = run(runtime.handle());
    runtime.shutdown_background();
    outcome
}

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

pub fn bind_api(address: SocketAddr) -> Result<TcpListener> {
    tidewater_api::bind(address).map_err(|error| cannot_listen("api.listen", address, error))
}

pub fn cannot_listen(setting: &str, address: SocketAddr, error: io::Error) -> anyhow::Error {
    anyhow::Error::new(error).context(format!("cannot listen on {address} ({setting})"))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    AfterHandover,
    Now,
}

pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
    /// Left alone it would end the node without a word, when a terminal closes or an operator expects a reload.
    hangup: Signal,
}

impl Signals {
    fn listen() -> io::Result<Signals> {
        let (terminate, interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        Ok(Signals { terminate, interrupt, hangup: signal(SignalKind::hangup())? })
    }

    pub async fn next(&mut self) -> Stop {
        loop {
            let (signal, stop) = tokio::select! {
                _ = self.terminate.recv() => ("SIGTERM", Stop::AfterHandover),
                _ = self.interrupt.recv() => ("SIGINT", Stop::Now),
                _ = self.hangup.recv() => {
                    tracing::warn!("SIGHUP is ignored; new settings take a restart");
                    continue;
                }
            };
            tracing::info!(signal, "asked to stop");
            return stop;
        }
    }
}
