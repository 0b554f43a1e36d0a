//! `tidewater-ethrex`: ethrex's storage, EVM and JSON-RPC as one program, with no peers.

mod block_logs;
mod build;
mod chain;
mod context;
mod correct;
mod fees;
mod filters;
mod genesis;
mod logs;
mod metrics;
mod notes;
mod open;
mod pending;
mod preload;
mod reads;
mod receipts;
mod recovery;
mod secret;
mod server;
mod shown;
mod steps;
mod trial;
mod view;

use std::{fs, io::IsTerminal, net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use ethrex_storage::STORE_METADATA_FILENAME;
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Run the ethrex execution client for tidewater-evm. Prints its URL. It is safe to kill.
#[derive(Parser)]
#[command(version)]
struct Args {
    /// An Ethereum genesis file, in geth's format.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Holds the blocks and the state.
    #[arg(long)]
    dir: PathBuf,
    /// The secret that every call must be signed with. It is made if it is missing.
    #[arg(long, value_name = "FILE")]
    jwt_secret: PathBuf,
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8551")]
    listen: SocketAddr,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Args { genesis, dir, jwt_secret, listen } = Args::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(std::io::stderr().is_terminal());
    // Reporting a failed write of the log would panic, as on a full disk.
    log.with_writer(std::io::stderr).log_internal_errors(false).init();

    // A container's first process gets only the signals that it handles.
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let mut signal = signal(kind)?;
        tokio::spawn(async move {
            signal.recv().await;
            recovery::exit(0)
        });
    }

    let read_genesis = || genesis::parse(&fs::read(&genesis)?, dir.join(STORE_METADATA_FILENAME).exists());
    let genesis = read_genesis().with_context(|| format!("{} is no Ethereum genesis file", genesis.display()))?;
    let contract = chain::withdrawal_contract(&genesis);
    let (store, blockchain) =
        chain::open(&dir, genesis, &contract).await.with_context(|| format!("cannot open {}", dir.display()))?;
    let secret = secret::load_or_create(&jwt_secret)
        .with_context(|| format!("cannot use the secret {}", jwt_secret.display()))?;
    let filters = filters::Filters::open(dir.join("filters"), notes::own_mark(&store)?)
        .context("cannot read the stored filters")?;
    let router = server::router(context::without_peers(store, blockchain)?, open::Open::new(contract), filters, secret);
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    println!("http://{}", listener.local_addr()?);
    Ok(axum::serve(listener, router).await?)
}
