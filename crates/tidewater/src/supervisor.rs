//! Runs some of a cluster's nodes as child processes.

use std::{
    convert::Infallible,
    fs::File,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, bail, ensure};
use http_body_util::{BodyExt, Limited};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tidewater_node::{Config, cluster::NodeEntry};
use tokio::signal::unix::{self, SignalKind, signal};

/// How long nodes get to stop before they are killed.
const STOP_WAIT: Duration = Duration::from_secs(5);
const READINESS_WAIT: Duration = Duration::from_secs(2);
const MAX_REASON_BYTES: usize = 64 << 10;
const POLL: Duration = Duration::from_millis(50);

/// Dropping it stops the nodes.
#[derive(Default)]
pub struct Supervisor {
    running: Vec<(NodeEntry, Child)>,
    /// A lock on each node's log, which keeps other supervisors from starting that node.
    locks: Vec<File>,
    /// The longest that a node may take to hand its duties over.
    drain_time: Duration,
}

impl Supervisor {
    /// Starts a node, with its output appended to `node.log` in its folder, and returns its process id.
    ///
    /// It runs this program. The one in the node's `command` may be of an earlier release.
    pub fn start(&mut self, node: &NodeEntry) -> Result<u32> {
        let drain_time = Duration::from_millis(Config::load(&node.config)?.gateway.drain_timeout_ms);
        self.drain_time = self.drain_time.max(drain_time);
        let path = log_file(node);
        let open = || {
            File::options()
                .create(true)
                .append(true)
                .open(&path)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        let (lock, log) = (open()?, open()?);
        lock.try_lock().ok().with_context(|| format!("another `cluster run` or devnet is running {}", node.name))?;
        self.locks.push(lock);
        let program = std::env::current_exe()?;
        let mut command = Command::new(&program);
        command.args(["run", "--config"]).arg(&node.config).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // A signal to this process's group would otherwise reach the node twice, and a second one ends its handover.
        command.process_group(0);
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child =
            command.spawn().with_context(|| format!("cannot start {} with {}", node.name, program.display()))?;
        let pid = child.id();
        self.running.push((node.clone(), child));
        Ok(pid)
    }

    /// Waits until every node has once said that it is ready. Fails if one ends first.
    pub async fn until_ready(&mut self, patience: Duration) -> Result<()> {
        let started = Instant::now();
        self.poll_until_ready(|supervisor, node| {
            if let Some(ending) = supervisor.reap().first() {
                bail!("{ending}");
            }
            if started.elapsed() > patience {
                bail!("{} is not ready after {patience:?}; see {}", node.name, log_file(node).display());
            }
            Ok(())
        })
        .await
    }

    /// Like [`Supervisor::watch`], until every node has once said that it is ready, which may be never.
    /// Fails once none is left.
    pub async fn watch_until_ready(&mut self) -> Result<()> {
        self.poll_until_ready(|supervisor, _| {
            let mut endings = supervisor.reap();
            let last = endings.pop_if(|_| supervisor.running.is_empty());
            report(endings);
            last.map_or(Ok(()), |ending| bail!("{ending}"))
        })
        .await
    }

    /// Calls `meanwhile` each time that it finds a node not ready.
    async fn poll_until_ready(&mut self, meanwhile: impl Fn(&mut Self, &NodeEntry) -> Result<()>) -> Result<()> {
        for node in self.nodes() {
            while readiness(&node.api).await.is_err() {
                meanwhile(self, &node)?;
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Reports each node that ends, for ever. None is restarted.
    pub async fn watch(&mut self) -> Result<Infallible> {
        let mut endings = signal(SignalKind::child())?;
        loop {
            report(self.reap());
            endings.recv().await;
        }
    }

    fn nodes(&self) -> Vec<NodeEntry> {
        self.running.iter().map(|(node, _)| node.clone()).collect()
    }

    /// Passes a SIGTERM on, and waits while the nodes hand their duties over, or until the next signal.
    /// SIGINT is left to [`Drop`].
    pub async fn pass_on(&mut self, stop: Signal, mut signals: Signals) {
        if stop != Signal::TERM {
            return;
        }
        self.signal_all(stop);
        let handovers = tokio::time::timeout(self.drain_time, async {
            while !self.running.is_empty() {
                tokio::time::sleep(POLL).await;
                self.reap();
            }
        });
        tokio::select! {
            _ = handovers => {}
            _ = signals.next() => {}
        }
    }

    fn signal_all(&self, stop: Signal) {
        for (_, child) in &self.running {
            // SIGCONT wakes a paused node.
            for signal in [stop, Signal::CONT] {
                _ = kill_process(Pid::from_child(child), signal);
            }
        }
    }

    pub fn kill(&mut self, name: &str) -> Result<()> {
        let place = self.running.iter().position(|(node, _)| node.name == name);
        let (_, mut child) = self.running.remove(place.with_context(|| format!("{name} is not running"))?);
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    /// Forgets the nodes that have ended, and says how each did.
    fn reap(&mut self) -> Vec<String> {
        let mut endings = Vec::new();
        self.running.retain_mut(|(node, child)| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let cause = status.code().filter(|code| *code != 0).and_then(|_| last_line(node));
            let cause = cause.map(|line| format!(": {line}")).unwrap_or_default();
            endings.push(format!("{} has ended ({status}){cause}", node.name));
            false
        });
        endings
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.signal_all(Signal::INT);
        let started = Instant::now();
        while !self.running.is_empty() && started.elapsed() < STOP_WAIT {
            std::thread::sleep(POLL);
            self.reap();
        }
        for (_, child) in &mut self.running {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

/// What `/readyz` says at a plain HTTP address.
pub async fn readiness(api: &str) -> Result<()> {
    let http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http::<String>();
    let ask = async {
        let (head, body) = http.get(format!("{api}/readyz").parse()?).await?.into_parts();
        let text = Limited::new(body, MAX_REASON_BYTES).collect().await.map_err(Error::from_boxed)?.to_bytes();
        ensure!(head.status.is_success(), "{}", String::from_utf8_lossy(&text));
        Ok(())
    };
    tokio::time::timeout(READINESS_WAIT, ask).await?
}

fn report(endings: Vec<String>) {
    endings.iter().for_each(|ending| remark!("{ending}"));
}

fn log_file(node: &NodeEntry) -> PathBuf {
    node.config.with_file_name("node.log")
}

fn last_line(node: &NodeEntry) -> Option<String> {
    std::fs::read_to_string(log_file(node)).ok()?.lines().next_back().map(str::to_owned)
}

/// The SIGINT and SIGTERM that this process gets.
pub struct Signals {
    interrupt: unix::Signal,
    terminate: unix::Signal,
}

impl Signals {
    pub fn listen() -> Result<Signals> {
        let (interrupt, terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        crate::first_process::leave_signals_to_command();
        Ok(Signals { interrupt, terminate })
    }

    pub async fn next(&mut self) -> Signal {
        tokio::select! {
            biased;
            _ = self.interrupt.recv() => Signal::INT,
            _ = self.terminate.recv() => Signal::TERM,
        }
    }

    /// Runs `work` until it fails or a signal comes.
    pub async fn during(&mut self, work: impl Future<Output = Result<Infallible>>) -> Result<Signal> {
        tokio::select! {
            biased;
            signal = self.next() => Ok(signal),
            Err(error) = work => Err(error),
        }
    }
}

/// Runs `work` until it ends or SIGINT or SIGTERM comes, which gives `None`.
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let mut signals = Signals::listen()?;
    tokio::select! {
        biased;
        _ = signals.next() => Ok(None),
        outcome = work => outcome.map(Some),
    }
}
