//! `tidewater-evm devnet`: a Tidewater devnet, an engine and an attester as child processes, and the adapter in this one.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures_util::future::select_all;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde::Deserialize;
use tempfile::NamedTempFile;
use tidewater_client::keys;
use tokio::{
    io::{AsyncBufReadExt, BufReader, copy, sink},
    net::unix::pipe,
    process::{Child, ChildStdout, Command},
    signal::unix::SignalKind,
    time::timeout,
};

use crate::{
    genesis::{self, ACCOUNTS, CHAIN_ID, ETHER_EACH, MNEMONIC},
    service::{EngineArgs, Listen, Sources, any_signal, serve},
    withdrawals::reports,
};

const LAYOUT_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// Holds the chain. An earlier devnet's folder resumes its chain.
    #[arg(long)]
    dir: PathBuf,
    /// A new chain begins with no ether, so that all that is deposited can be withdrawn.
    #[arg(long)]
    unfunded: bool,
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
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    role: String,
    api: String,
}

pub async fn run(args: Args) -> Result<()> {
    let asked_to_end = any_signal([SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()])?;
    let mut children = Children::default();
    let ended = tokio::select! {
        biased;
        () = asked_to_end => Ok(()),
        failed = start(&args, &mut children) => failed,
    };
    children.stop().await;
    ended
}

async fn start(args: &Args, children: &mut Children) -> Result<()> {
    let listener = args.listen.bind().await?;
    let address = listener.local_addr()?;
    let mut nodes = Command::new(&args.tidewater);
    nodes.args(["devnet", "--dir"]).arg(&args.dir).args(&args.options);
    if !args.options.iter().any(|option| option.starts_with("--admission")) {
        nodes.args(["--admission", &format!("http://{address}/admission")]);
    }
    // The gateways are ready only once the adapter answers them, so it starts as soon as their addresses are known.
    let (nodes, layout) = (children.start(&mut nodes)?, args.dir.join("layout.json"));
    while !layout.exists() {
        timeout(LAYOUT_PAUSE, children.watch()).await.unwrap_or(Ok(()))?;
    }
    let cluster: Cluster = serde_json::from_slice(&fs::read(layout)?)?;

    let home = args.dir.join("evm");
    let [genesis, key, jwt_secret] = ["genesis.json", "adapter.key", "jwt.hex"].map(|name| home.join(name));
    fs::create_dir_all(&home)?;
    if !genesis.exists() {
        let file = NamedTempFile::new_in(&home)?;
        fs::write(
            &file,
            format!("{:#}\n", genesis::with_funds(CHAIN_ID, ACCOUNTS.into_iter().filter(|_| !args.unfunded))),
        )?;
        file.as_file().sync_all()?;
        file.persist(&genesis)?;
    }
    if !key.exists() {
        keys::create(&key)?;
    }
    let mut ethrex = Command::new(env::current_exe()?.with_file_name("tidewater-ethrex"));
    ethrex.args(["--listen", "127.0.0.1:0", "--genesis"]).arg(genesis).arg("--jwt-secret").arg(&jwt_secret);
    let engine = children.start(ethrex.arg("--dir").arg(home.join("ethrex")))?;
    let url = first_line(engine, "http").await.context("the engine ended before it was ready")?.parse()?;
    let (engine, genesis) = (EngineArgs { url, jwt_secret }, args.dir.join("genesis.json"));
    let reported = engine.connect()?;

    let followers = cluster.nodes.into_iter().filter(|node| node.role == "follower").map(|node| node.api).collect();
    let sources = Sources { genesis: genesis.clone(), nodes: followers, gateways: Vec::new(), key, engine };
    let attend = async {
        tokio::select! {
            Some(_) = first_line(nodes, "Ready") => {}
            failed = children.watch() => return failed,
        }
        println!("Ready: http://{address} serves chain {CHAIN_ID}. Ctrl-C stops it.");
        if !args.unfunded {
            println!("  The first ten accounts of this mnemonic began with {ETHER_EACH} ether each:\n  {MNEMONIC}");
        }
        // A devnet that an earlier release has founded has no attester.
        let attester_key = args.dir.join("attester.key");
        if !attester_key.exists() {
            return children.watch().await;
        }
        let (writer, reader) = pipe::pipe()?;
        let mut attester = Command::new(&args.tidewater);
        attester.args(["attest", "--genesis"]).arg(genesis).arg("--key").arg(attester_key);
        let mut signed = children.start(attester.stdin(reader.into_blocking_fd()?))?;
        tokio::spawn(async move { copy(&mut signed, &mut sink()).await });
        tokio::select! {
            failed = children.watch() => failed,
            Err(error) = reports::write(&reported, writer) => Err(error),
        }
    };
    tokio::select! {
        failed = serve(sources, listener) => failed,
        failed = attend => failed,
    }
}

/// Waits for the first line that begins with `start`. Later ones go to the log.
async fn first_line(output: ChildStdout, start: &str) -> Option<String> {
    let mut lines = BufReader::new(output).lines();
    while let Some(line) = lines.next_line().await.ok()? {
        if line.starts_with(start) {
            tokio::spawn(async move {
                while let Ok(Some(line)) = lines.next_line().await {
                    eprintln!("{line}");
                }
            });
            return Some(line);
        }
    }
    None
}

/// With their programs.
#[derive(Default)]
struct Children(Vec<(String, Child)>);

impl Children {
    fn start(&mut self, command: &mut Command) -> Result<ChildStdout> {
        let program = Path::new(command.as_std().get_program()).display().to_string();
        // SAFETY: the closure makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let mut child = command.stdout(Stdio::piped()).spawn().with_context(|| format!("cannot run {program}"))?;
        let output = child.stdout.take().expect("it is piped");
        self.0.push((program, child));
        Ok(output)
    }

    async fn watch(&mut self) -> Result<()> {
        let (status, place, _) = select_all(self.0.iter_mut().map(|(_, child)| Box::pin(child.wait()))).await;
        bail!("{} ended with {}", self.0[place].0, status?)
    }

    async fn stop(self) {
        for (_, mut child) in self.0.into_iter().rev() {
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                _ = kill_process(pid, Signal::TERM);
            }
            _ = child.wait().await;
        }
    }
}
