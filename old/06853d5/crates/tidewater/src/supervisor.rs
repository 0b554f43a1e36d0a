//! Runs some of a cluster's nodes as child processes.

use std::{
    fs::File,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tidewater_node::cluster::NodeEntry;
use tokio::signal::unix::{SignalKind, signal};

/// How long nodes get to stop before they are killed.
const STOP_WAIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);

/// Dropping it stops the nodes.
#[derive(Default)]
pub struct Supervisor {
    running: Vec<(NodeEntry, Child)>,
}

impl Supervisor {
    /// Starts a node, with its output appended to `node.log` in its folder, and returns its process id.
    pub fn start(&mut self, node: &NodeEntry) -> Result<u32> {
        let path = log_file(node);
        let log = File::options().create(true).append(true).open(&path);
        let log = log.with_context(|| format!("cannot write {}", path.display()))?;
        let (program, arguments) = node.command.split_first().context("a node's command is empty")?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = command.spawn().with_context(|| format!("cannot start {} with {program}", node.name))?;
        let pid = child.id();
        self.running.push((node.clone(), child));
        Ok(pid)
    }

    /// Waits until every node has once said that it is ready. Fails if one ends first.
    pub async fn until_ready(&mut self, patience: Duration) -> Result<()> {
        let http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http::<String>();
        let started = Instant::now();
        for node in self.running.iter().map(|(node, _)| node.clone()).collect::<Vec<_>>() {
            let url: hyper::Uri = format!("{}/readyz", node.api).parse()?;
            let ask = || tokio::time::timeout(Duration::from_secs(2), http.get(url.clone()));
            while !matches!(ask().await, Ok(Ok(answer)) if answer.status().is_success()) {
                if let Some(ending) = self.reap().first() {
                    bail!("{ending}");
                }
                if started.elapsed() > patience {
                    bail!("{} is not ready after {patience:?}; see {}", node.name, log_file(&node).display());
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Reports each node that ends, for ever. None is restarted.
    pub async fn watch(&mut self) -> Result<()> {
        let mut endings = signal(SignalKind::child())?;
        loop {
            self.reap().iter().for_each(|ending| eprintln!("{ending}"));
            endings.recv().await;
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
        // SIGINT skips the handover, which is of no use when everyone stops. SIGCONT wakes a paused node.
        for (_, child) in &self.running {
            for signal in [Signal::INT, Signal::CONT] {
                _ = kill_process(Pid::from_child(child), signal);
            }
        }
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

fn log_file(node: &NodeEntry) -> PathBuf {
    node.config.with_file_name("node.log")
}

fn last_line(node: &NodeEntry) -> Option<String> {
    std::fs::read_to_string(log_file(node)).ok()?.lines().next_back().map(str::to_owned)
}

/// Runs `work` until it ends or SIGINT or SIGTERM comes, which gives `None`.
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
        outcome = work => outcome.map(Some),
    }
}
