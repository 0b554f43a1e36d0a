//! Starting processes and waiting for them.

use std::{
    path::Path,
    process::{Child, Command, ExitStatus, Output, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tidewater_client::{
    Client, Level, Promise, Rpc, keys, read_genesis, unix_ms,
    wire::{SlotDuty, Status},
};
use tidewater_node::{
    Config, Role,
    cluster::{Cluster, NodeEntry, Plan, Ports, Shape},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Semaphore, SemaphorePermit},
};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// Only a test that fails waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const TRIES: usize = 4;
/// How long a command waits for the ledger.
const LEDGER_WAIT: Duration = Duration::from_secs(10);

pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split_whitespace());
    command
}

/// A busy disk can stall the ledger for longer than a command waits. This then does what an operator would: it runs the retry
/// that the command has printed, or else the same line. Any other failure stands, and so does giving up early.
pub fn outcome(dir: &Path, line: &str) -> Output {
    let (began, mut next) = (Instant::now(), command(dir, line));
    loop {
        let started = Instant::now();
        let output = next.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        let has_stalled = said.contains("the ledger is unavailable") && started.elapsed() >= LEDGER_WAIT;
        if output.status.success() || !has_stalled || began.elapsed() > PATIENCE {
            return output;
        }
        eprintln!("`{line}` met a stall: {said}");
        if let Some([program, words @ ..]) = said.lines().last().and_then(shlex::split).as_deref()
            && program == PROGRAM
        {
            next = command(dir, "");
            next.args(words);
        }
    }
}

/// Runs `tidewater LINE` in `dir`, and returns its output.
#[track_caller]
pub fn succeeds(dir: &Path, line: &str) -> String {
    let output = outcome(dir, line);
    assert!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn fails(dir: &Path, line: &str, cause: &str) {
    let output = outcome(dir, line);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(cause), "`{line}` gave {}: {said}", output.status);
}

/// A child process, which is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(dir: &Path, line: &str) -> Process {
        Process(command(dir, line).stdout(Stdio::null()).stderr(log_in(dir)).spawn().unwrap())
    }

    pub fn spawn(command: &mut Command) -> Process {
        Process(command.spawn().unwrap())
    }

    pub fn of(node: &NodeEntry) -> Process {
        let mut command = Command::new(&node.command[0]);
        Process(command.args(&node.command[1..]).stderr(log_in(node.config.parent().unwrap())).spawn().unwrap())
    }

    /// With its standard output in the file `out`.
    pub fn printing(dir: &Path, line: &str, out: &str) -> Process {
        let out = std::fs::File::create(dir.join(out)).unwrap();
        Process(command(dir, line).stdout(out).stderr(log_in(dir)).spawn().unwrap())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub async fn stop(self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.exit().await
    }

    pub fn has_ended(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    pub async fn exit(mut self) -> ExitStatus {
        eventually("the process ends", async || self.0.try_wait().unwrap()).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub fn log_in(dir: &Path) -> std::fs::File {
    std::fs::File::options().create(true).append(true).open(dir.join("node.log")).unwrap()
}

/// Waits until this test is among the dozen that may run. With more, their nodes' syncs hold each other up on the one disk.
fn take_turn() {
    static TURNS: Semaphore = Semaphore::const_new(12);
    thread_local! {
        /// It is given back when the test's thread ends.
        static TURN: SemaphorePermit<'static> = loop {
            match TURNS.try_acquire() {
                Ok(turn) => break turn,
                Err(_) => std::thread::sleep(Duration::from_millis(50)),
            }
        };
    }
    TURN.with(|_| {});
}

/// A temporary folder, which is kept for its logs if the test fails.
pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Folder {
        take_turn();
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

pub async fn eventually<T>(what: &str, probe: impl AsyncFnMut() -> Option<T>) -> T {
    within(PATIENCE, what, probe).await
}

pub async fn within<T>(patience: Duration, what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = probe().await {
            return found;
        }
        assert!(started.elapsed() < patience, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The status of a gateway or follower, once it is ready.
pub async fn ready(api: &str) -> Status {
    let rpc = Rpc::new(api).unwrap();
    eventually(&format!("{api} is ready"), async || rpc.status().await.ok().filter(|status| status.ready)).await
}

/// Waits until the ledger serves a current block. Gateways can be ready before that, and commands give up on it after 10 s.
pub async fn ledger_runs(genesis: &Path) {
    let ledger = tidewater_ledger_client::Client::new(read_genesis(genesis).unwrap());
    eventually("the ledger runs", async || ledger.latest().await.ok().flatten()).await;
}

/// Whether a gateway leads in its first turn once it is ready. The draw can give it none for minutes.
pub async fn leads_its_next_turn(api: &str) -> bool {
    let (rpc, first) = (Rpc::new(api).unwrap(), ready(api).await);
    // The next slot's leader may have been agreed on already.
    let mut slot = first.slot + 1;
    loop {
        let now = eventually("a slot begins", async || rpc.status().await.ok().filter(|now| now.slot > slot)).await;
        let passed = json!({ "slot": slot + 1, "count": now.slot - slot });
        let duties: Vec<SlotDuty> = rpc.call("tw_schedule", passed).await.unwrap();
        if let Some(turn) = duties.iter().find(|duty| duty.leader == first.name) {
            return turn.slot == now.slot;
        }
        slot = now.slot;
        // A member of a set of nine has no turn in so many slots once in 10^11 times.
        assert!(slot < first.slot + 200, "{} is not in the schedule", first.name);
    }
}

/// Tries something from its start until it works. A machine that stands still at the wrong moment spoils one try.
pub async fn some_try<T>(what: &str, mut attempt: impl AsyncFnMut(usize) -> Option<T>) -> T {
    for number in 0..TRIES {
        if let Some(result) = attempt(number).await {
            return result;
        }
    }
    panic!("in none of {TRIES} tries {what}");
}

/// The whole HTTP response to a GET, if the node answers.
pub async fn get(api: &str, path: &str) -> Option<String> {
    let (mut socket, mut response) = (TcpStream::connect(api.trim_start_matches("http://")).await.ok()?, String::new());
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
    socket.read_to_string(&mut response).await.ok().map(|_| response)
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
        let mut bench = Bench::planned(gateways, followers, |_| {});
        bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
        for node in bench.cluster.nodes.iter().filter(|node| node.role != Role::Ledger) {
            ready(&node.api).await;
        }
        bench
    }

    /// With its files in place, and no process yet.
    pub fn planned(gateways: usize, followers: usize, edit: impl FnOnce(&mut Plan)) -> Bench {
        let shape = Shape { gateways, spare_gateways: 0, followers, ledger_replicas: 3, zones: 4 };
        let ((placements, ports), folder) = (shape.on_loopback().unwrap(), Folder::new());
        let mut plan = Plan::new("test", unix_ms(), rand::random(), placements);
        plan.genesis.block_ms = 1_000;
        edit(&mut plan);
        plan.charge_fees(plan.genesis.founders_balance());
        if plan.genesis.terms().fees().is_some() {
            plan.sponsor_everyone();
        }
        let cluster = plan.write(folder.path(), folder.path(), PROGRAM.as_ref()).unwrap();
        for node in &cluster.nodes {
            tidewater_node::init(&Config::load(&node.config).unwrap()).unwrap();
        }
        Bench { processes: Vec::new(), cluster, folder, _ports: ports }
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

    /// Waits until the node stops by itself.
    pub async fn exit_of(&mut self, name: &str) -> ExitStatus {
        let place = self.place(name);
        self.processes[place].take().unwrap().exit().await
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        self.processes[self.place(name)].as_ref().unwrap().signal(signal);
    }

    /// Pauses the first five witnesses of a running slot, and returns the status in that slot.
    pub async fn pause_five_witnesses(&self) -> Status {
        let api = &self.node("gateway-0").api;
        let attempt = async |_| {
            let earlier = ready(api).await.slot;
            let running =
                eventually("a slot begins", async || Some(ready(api).await).filter(|now| now.slot > earlier)).await;
            let paused = &running.witnesses[..5];
            paused.iter().for_each(|name| self.signal(name, Signal::STOP));
            for node in self.cluster.with_role(Role::Gateway).filter(|node| !paused.contains(&node.name)) {
                let rpc = Rpc::new(&node.api).unwrap();
                let has_reached = async || rpc.status().await.ok().filter(|now| now.slot >= running.slot);
                // A leader may hand its turn on at once, so the signals can come too late.
                if eventually("the others are in the slot", has_reached).await.slot > running.slot {
                    paused.iter().for_each(|name| self.signal(name, Signal::CONT));
                    return None;
                }
            }
            Some(running)
        };
        some_try("the witnesses were paused within their slot", attempt).await
    }

    pub fn restart(&mut self, name: &str) {
        let place = self.place(name);
        self.processes[place] = Some(Process::of(self.node(name)));
    }
}
