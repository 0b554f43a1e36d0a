//! Starting processes and waiting for them.

use std::{
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidewater_client::{Client, Level, Promise, Rpc, keys, read_genesis, unix_ms, wire::Status};
use tidewater_node::{
    Config, Role,
    cluster::{Cluster, NodeEntry, Plan, Ports, Shape},
};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// Only a test that fails waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split_whitespace());
    command
}

/// Runs `tidewater LINE` in `dir`, and returns its output.
#[track_caller]
pub fn succeeds(dir: &Path, line: &str) -> String {
    let output = command(dir, line).output().unwrap();
    assert!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn fails(dir: &Path, line: &str, cause: &str) {
    let output = command(dir, line).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(cause), "`{line}` gave {}: {said}", output.status);
}

/// A child process, which is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(dir: &Path, line: &str) -> Process {
        Process(command(dir, line).stdout(Stdio::null()).stderr(log_in(dir)).spawn().unwrap())
    }

    pub fn of(node: &NodeEntry) -> Process {
        let mut command = Command::new(&node.command[0]);
        Process(command.args(&node.command[1..]).stderr(log_in(node.config.parent().unwrap())).spawn().unwrap())
    }

    pub async fn stop(mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        eventually("the process ends", async || self.0.try_wait().unwrap()).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn log_in(dir: &Path) -> std::fs::File {
    std::fs::File::options().create(true).append(true).open(dir.join("node.log")).unwrap()
}

/// A temporary folder, which is kept for its logs if the test fails.
pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Folder {
        Folder(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the logs are in {}", self.path().display());
        }
    }
}

pub async fn eventually<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = probe().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The status of a gateway or follower, once it is ready.
pub async fn ready(api: &str) -> Status {
    let rpc = Rpc::new(api).unwrap();
    eventually(&format!("{api} is ready"), async || rpc.status().await.ok().filter(|status| status.ready)).await
}

pub fn client(genesis: &Path, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Client {
    Client::new(read_genesis(genesis).unwrap(), urls).unwrap().with_timeout(PATIENCE)
}

pub fn gateways(cluster: &Cluster) -> Client {
    client(&cluster.genesis, cluster.with_role(Role::Gateway).map(|node| &node.api))
}

pub async fn save(client: &Client, payload: &str) -> Promise {
    client.send(&keys::generate(), 0, payload.as_bytes(), Level::Saved).await.unwrap().1
}

/// Checks that the reader's settled log holds exactly these promises, in their places.
pub async fn assert_settles(reader: &Client, promises: &[Promise]) {
    let mut settled = Vec::new();
    while settled.len() < promises.len() {
        let read = async || reader.read(settled.len() as u64, Level::Settled).await.ok().flatten();
        let page = eventually("the log settles", read).await;
        let from = settled.len() as u64;
        settled.extend(page.entries(from).map(|entry| (entry.index, entry.transaction.id())));
    }
    let mut promised: Vec<_> = promises.iter().map(|promise| (promise.index, promise.id)).collect();
    promised.sort();
    assert_eq!(settled, promised);
}

/// A small cluster with quick blocks, whose processes the test owns.
pub struct Bench {
    pub processes: Vec<Option<Process>>,
    pub cluster: Cluster,
    pub folder: Folder,
    _ports: Ports,
}

impl Bench {
    pub async fn start(gateways: usize, followers: usize) -> Bench {
        let shape = Shape { gateways, spare_gateways: 0, followers, ledger_replicas: 3, zones: 4 };
        let ((placements, ports), folder) = (shape.on_loopback().unwrap(), Folder::new());
        let mut plan = Plan::new("test", unix_ms(), rand::random(), placements);
        plan.genesis.block_ms = 1_000;
        let cluster = plan.write(folder.path(), folder.path(), PROGRAM.as_ref()).unwrap();
        for node in &cluster.nodes {
            tidewater_node::init(&Config::load(&node.config).unwrap()).unwrap();
        }
        let processes = cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
        let bench = Bench { processes, cluster, folder, _ports: ports };
        for node in bench.cluster.nodes.iter().filter(|node| node.role != Role::Ledger) {
            ready(&node.api).await;
        }
        bench
    }

    fn place(&self, name: &str) -> usize {
        self.cluster.nodes.iter().position(|node| node.name == name).unwrap()
    }

    pub fn node(&self, name: &str) -> &NodeEntry {
        &self.cluster.nodes[self.place(name)]
    }

    pub fn client(&self, name: &str) -> Client {
        client(&self.cluster.genesis, [&self.node(name).api])
    }

    pub async fn stop(&mut self, name: &str, signal: Signal) -> ExitStatus {
        let place = self.place(name);
        self.processes[place].take().unwrap().stop(signal).await
    }

    pub fn restart(&mut self, name: &str) {
        let place = self.place(name);
        self.processes[place] = Some(Process::of(self.node(name)));
    }
}
