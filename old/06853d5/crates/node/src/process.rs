//! What a node's process does whatever its role.

use std::{io, net::SocketAddr, thread};

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_client::{keys, read_genesis};
use tokio::{
    net::TcpListener,
    signal::unix::{Signal, SignalKind, signal},
};

use crate::{Config, Environment, Role, replica, sequencer};

const REPLICA_THREADS: usize = 4;
const MAX_BLOCKING_THREADS: usize = 32;

/// Runs a node until SIGTERM or SIGINT, or until it cannot go on. The process should end when this returns.
pub fn run(config: Config, environment: Environment) -> Result<()> {
    config.validate()?;
    config.log.install()?;
    let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
    // A node that has lost a thread must not stay half alive.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files })
        .context("cannot raise the limit on files")?;

    let (name, role, version) = (&config.name, config.role.name(), env!("CARGO_PKG_VERSION"));
    tracing::info!(name, role, version, key = %key.public(), chain = %genesis.chain().hash, "starting");
    let threads = if config.role == Role::Ledger { REPLICA_THREADS.min(cores()) } else { config.api.threads };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(MAX_BLOCKING_THREADS).thread_name("api");
    let runtime = builder.enable_all().build()?;
    let outcome = runtime.block_on(async {
        let signals =
            Signals { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? };
        match config.role {
            Role::Ledger => replica::run(config, genesis, key, environment, signals).await,
            Role::Gateway | Role::Follower => sequencer::run(config, genesis, key, environment, signals).await,
        }
    });
    runtime.shutdown_background();
    outcome.inspect(|()| tracing::info!("stopped"))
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
}

impl Signals {
    pub async fn next(&mut self) -> Stop {
        tokio::select! {
            _ = self.terminate.recv() => Stop::AfterHandover,
            _ = self.interrupt.recv() => Stop::Now,
        }
    }
}
