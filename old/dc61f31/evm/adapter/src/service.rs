//! `tidewater-evm run`: puts the adapter's parts together.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use alloy_primitives::U64;
use alloy_rpc_types_engine::JwtSecret;
use anyhow::{Context, Result};
use axum::serve::ListenerExt;
use reqwest::Url;
use tidewater_client::{Client, keys, read_genesis};
use tokio::{net::TcpListener, time::sleep};
use tracing::warn;

use crate::{
    driver::{Driver, RETRY_PAUSE},
    engine::{Engine, NO_PARAMS},
    head::Head,
    pool::Pool,
    reader::Reader,
    rpc::{self, Methods, Preconfirmations},
};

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
    /// The engine, which no other adapter may drive.
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:8551")]
    pub engine: Url,
    /// The engine's secret.
    #[arg(long, value_name = "FILE")]
    pub jwt_secret: PathBuf,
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
    let listener = args.listen.bind().await?;
    println!("http://{}", listener.local_addr()?);
    serve(args.sources, listener, || {}).await
}

/// Runs until it fails.
pub(crate) async fn serve(sources: Sources, listener: TcpListener, when_ready: impl FnOnce()) -> Result<()> {
    let (genesis, key) = (read_genesis(&sources.genesis)?, keys::load(&sources.key)?);
    let (client, gateways) = (Client::new(genesis.clone(), sources.nodes)?, Client::new(genesis, sources.gateways)?);
    let secret = JwtSecret::from_file(&sources.jwt_secret);
    let secret = secret.with_context(|| format!("cannot use the secret {}", sources.jwt_secret.display()))?;
    let engine = Engine::new(sources.engine, secret)?;
    let chain_id = chain_id(&engine).await;

    let head = Head::default();
    let mut heads = head.subscribe();
    let reader = Arc::new(Reader::new(engine.clone(), heads.clone()));
    let pool = Arc::new(Pool::new(gateways.clone(), key, chain_id, engine.clone(), heads.clone()));
    let preconfirmations = Preconfirmations::new(client.clone(), reader.clone());
    let router = rpc::router(Methods { reader, pool: pool.clone(), preconfirmations });
    let driver = Driver { client, gateways, engine, chain_id, pool, head };
    let announce = async {
        while heads.current().is_none() {
            heads.changed().await;
        }
        when_ready();
        std::future::pending().await
    };
    tokio::select! {
        error = driver.run() => Err(error),
        served = axum::serve(listener.tap_io(|stream| _ = stream.set_nodelay(true)), router) => Ok(served?),
        never = announce => never,
    }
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
