//! `tidewater-evm devnet`: a Tidewater devnet and an engine as child processes, and the adapter in this one.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, bail};
use futures_util::future::select_all;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde::Deserialize;
use tempfile::NamedTempFile;
use tidewater_client::keys;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    signal::unix::{SignalKind, signal},
};

use crate::{
    genesis::{self, ACCOUNTS, CHAIN_ID, ETHER_EACH, MNEMONIC},
    service::{Listen, Sources, serve},
};

#[derive(clap::Args)]
pub struct Args {
    /// Holds the chain. An earlier devnet's folder resumes its chain.
    #[arg(long)]
    dir: PathBuf,
    /// The node's program.
    #[arg(long, value_name = "PROGRAM", default_value = "tidewater")]
    tidewater: PathBuf,
    #[command(flatten)]
    listen: Listen,
    /// More options for `tidewater devnet`.
    #[arg(last = true)]
    options: Vec<String>,
}

#[derive(Deserialize)]
struct Cluster {
    genesis: PathBuf,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    role: String,
    api: String,
}

pub async fn run(args: Args) -> Result<()> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let mut signals = kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
    let mut children = Children::default();
    let ended = tokio::select! {
        biased;
        _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))) => Ok(()),
        failed = start(&args, &mut children) => failed,
    };
    children.stop().await;
    ended
}

async fn start(args: &Args, children: &mut Children) -> Result<()> {
    let listener = args.listen.bind().await?;
    let mut nodes = Command::new(&args.tidewater);
    children.start(nodes.args(["devnet", "--dir"]).arg(&args.dir).args(&args.options), "Ready").await?;
    let cluster: Cluster = serde_json::from_slice(&fs::read(args.dir.join("cluster.json"))?)?;

    let home = args.dir.join("evm");
    let [genesis, key, jwt_secret] = ["genesis.json", "adapter.key", "jwt.hex"].map(|name| home.join(name));
    fs::create_dir_all(&home)?;
    if !genesis.exists() {
        let file = NamedTempFile::new_in(&home)?;
        fs::write(&file, format!("{:#}\n", genesis::with_funds(CHAIN_ID, ACCOUNTS)))?;
        file.as_file().sync_all()?;
        file.persist(&genesis)?;
    }
    if !key.exists() {
        keys::create(&key)?;
    }
    let mut ethrex = Command::new(env::current_exe()?.with_file_name("tidewater-ethrex"));
    ethrex.args(["--listen", "127.0.0.1:0", "--genesis"]).arg(genesis).arg("--jwt-secret").arg(&jwt_secret);
    let engine = children.start(ethrex.arg("--dir").arg(home.join("ethrex")), "http").await?.parse()?;

    let nodes = cluster.nodes.into_iter().filter(|node| node.role == "follower").map(|node| node.api).collect();
    let sources = Sources { genesis: cluster.genesis, nodes, gateways: Vec::new(), key, engine, jwt_secret };
    let address = listener.local_addr()?;
    let announce = || {
        println!("Ready: http://{address} serves chain {CHAIN_ID}. Ctrl-C stops it.");
        println!("  The first ten accounts of this mnemonic began with {ETHER_EACH} ether each:\n  {MNEMONIC}");
    };
    tokio::select! {
        failed = serve(sources, listener, announce) => failed,
        failed = children.watch() => failed,
    }
}

/// With their programs.
#[derive(Default)]
struct Children(Vec<(String, Child)>);

impl Children {
    /// Waits for the child's first line that begins with `ready`, and returns it.
    async fn start(&mut self, command: &mut Command, ready: &str) -> Result<String> {
        let program = Path::new(command.as_std().get_program()).display().to_string();
        // SAFETY: the closure makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let mut child = command.stdout(Stdio::piped()).spawn().with_context(|| format!("cannot run {program}"))?;
        let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        self.0.push((program.clone(), child));
        while let Some(line) = lines.next_line().await? {
            if line.starts_with(ready) {
                tokio::spawn(async move {
                    while let Ok(Some(line)) = lines.next_line().await {
                        eprintln!("{line}");
                    }
                });
                return Ok(line);
            }
        }
        bail!("{program} ended before it was ready")
    }

    async fn watch(&mut self) -> Result<()> {
        let (status, place, _) = select_all(self.0.iter_mut().map(|(_, child)| Box::pin(child.wait()))).await;
        bail!("{} ended with {}", self.0[place].0, status?)
    }

    async fn stop(self) {
        for (_, mut child) in self.0 {
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                _ = kill_process(pid, Signal::TERM);
            }
            _ = child.wait().await;
        }
    }
}
