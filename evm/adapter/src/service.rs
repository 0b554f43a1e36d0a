//! `tidewater-evm run`: puts the adapter's parts together.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use alloy_primitives::U64;
use alloy_rpc_types_engine::JwtSecret;
use anyhow::{Context, Result};
use axum::serve::ListenerExt;
use futures_util::future::select_all;
use reqwest::Url;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tidewater_client::{Client, keys, read_genesis};
use tokio::{
    net::{TcpListener, TcpStream},
    signal::unix::{SignalKind, signal},
    time::sleep,
};
use tracing::warn;

use crate::{
    driver::{Driver, RETRY_PAUSE},
    engine::{Engine, NO_PARAMS},
    head::Head,
    pool::Pool,
    reader::Reader,
    rpc::{self, Methods, Preconfirmations},
    withdrawals::{Prover, reports},
};

/// For how long a connection may acknowledge nothing.
const SILENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    sources: Sources,
    #[command(flatten)]
    listen: Listen,
}

#[derive(clap::Args)]
pub(crate) struct Sources {
    /// Tidewater's genesis file.
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// A node to read the log from, best a follower of your own. Repeat it for more [default: the genesis file's gateways]
    #[arg(long = "node", value_name = "URL")]
    pub nodes: Vec<String>,
    /// A gateway to send to. Repeat it for more [default: the genesis file's gateways]
    #[arg(long = "gateway", value_name = "URL")]
    pub gateways: Vec<String>,
    /// The Tidewater key that signs the log's entries, and is paid for broken promises.
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    #[command(flatten)]
    pub engine: EngineArgs,
}

#[derive(clap::Args)]
pub struct EngineArgs {
    /// The engine, which only one adapter may drive.
    #[arg(long = "engine", value_name = "URL", default_value = "http://127.0.0.1:8551")]
    pub url: Url,
    /// The engine's secret.
    #[arg(long, value_name = "FILE")]
    pub jwt_secret: PathBuf,
}

impl EngineArgs {
    pub(crate) fn connect(&self) -> Result<Engine> {
        let secret = JwtSecret::from_file(&self.jwt_secret);
        let secret = secret.with_context(|| format!("cannot use the secret {}", self.jwt_secret.display()))?;
        Engine::new(self.url.clone(), secret)
    }
}

#[derive(clap::Args)]
pub(crate) struct Listen {
    /// Where wallets connect.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8545")]
    listen: SocketAddr,
}

impl Listen {
    pub async fn bind(&self) -> Result<TcpListener> {
        TcpListener::bind(self.listen).await.with_context(|| format!("cannot listen on {}", self.listen))
    }
}

pub async fn run(args: Args) -> Result<()> {
    let asked_to_end = any_signal([SignalKind::interrupt(), SignalKind::terminate()])?;
    let listener = args.listen.bind().await?;
    println!("http://{}", listener.local_addr()?);
    tokio::select! {
        failed = serve(args.sources, listener) => failed,
        () = asked_to_end => Ok(()),
    }
}

pub async fn report(engine: EngineArgs) -> Result<()> {
    let (asked_to_end, engine) = (any_signal([SignalKind::interrupt(), SignalKind::terminate()])?, engine.connect()?);
    tokio::select! {
        Err(error) = reports::write(&engine, tokio::io::stdout()) => Err(error),
        () = asked_to_end => Ok(()),
    }
}

/// A container's first process gets only the signals that it handles. These are handled from this call on.
pub(crate) fn any_signal(kinds: impl IntoIterator<Item = SignalKind>) -> Result<impl Future<Output = ()>> {
    let mut signals = kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
    Ok(async move { _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await })
}

/// Runs until it fails.
pub(crate) async fn serve(sources: Sources, listener: TcpListener) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the limit on files")?;
    let (genesis, key) = (read_genesis(&sources.genesis)?, keys::load(&sources.key)?);
    let (client, gateways) = (Client::new(genesis.clone(), sources.nodes)?, Client::new(genesis, sources.gateways)?);
    let engine = sources.engine.connect()?;
    let chain_id = chain_id(&engine).await;

    let head = Head::default();
    let heads = head.subscribe();
    let reader = Arc::new(Reader::new(engine.clone(), heads.clone()));
    let pool = Arc::new(Pool::new(gateways.clone(), key, chain_id, engine.clone(), heads));
    let preconfirmations = Preconfirmations::new(client.clone(), reader.clone());
    let router = rpc::router(
        Methods { reader, pool: pool.clone(), preconfirmations, last_pending: 0.into() },
        Prover::new(client.clone(), engine.clone()),
    );
    let driver = Driver { client, gateways, engine, chain_id, pool, head };
    tokio::select! {
        error = driver.run() => Err(error),
        served = axum::serve(listener.tap_io(|stream| _ = tune(stream)), router) => Ok(served?),
    }
}

/// Has the kernel close a connection whose wallet has vanished, or reads nothing.
fn tune(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE / 2).with_interval(SILENCE / 8))?;
    socket.set_tcp_user_timeout(Some(SILENCE))
}

async fn chain_id(engine: &Engine) -> u64 {
    loop {
        match engine.call::<U64>("eth_chainId", NO_PARAMS).await {
            Ok(id) => return id.to(),
            Err(error) => warn!("{error}"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_watches_for_wallets_that_vanish() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tune(&stream).unwrap();
        let socket = SockRef::from(&stream);
        assert_eq!((socket.keepalive().unwrap(), socket.tcp_user_timeout().unwrap()), (true, Some(SILENCE)));
    }
}
