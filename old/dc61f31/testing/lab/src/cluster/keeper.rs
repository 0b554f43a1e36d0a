//! One thread for each node's process, so that a slow copy or stop of one node delays no fault of another.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    net::SocketAddr,
    path::Path,
    process::{Child, Command, Stdio},
    sync::{Arc, Mutex, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tidewater_node::{Role, cluster::NodeEntry};

use super::{EARLIER_PROGRAM, Layout, PROGRAM, folders};
use crate::{faults::Stutter, scenario::Action, system, wrapped::Switches};

/// How often a keeper looks whether its process has ended, and how often while it is being stopped.
const LOOK: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(10));

/// Followers that outnumber the cores give way to gateways, as they would on machines of their own.
const CROWD_NICENESS: i32 = 15;

/// The state that the faults in force ask of a node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    pub actions: BTreeSet<Action>,
    /// The nodes that it still reaches, if it is isolated.
    pub isolated: Vec<String>,
}

enum Order {
    Become(Wanted),
    /// Loses or damages the data of a node that has been told to be down.
    Harm(Action, u64),
    /// A kill is coming that must leave the unsynced writes.
    WriteThrough,
    Snapshot,
    Measure(mpsc::Sender<Usage>),
}

/// What a node's processes have used so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub node: String,
    pub role: Role,
    pub cpu_s: f64,
    pub max_rss_mb: f64,
}

#[derive(Default)]
struct Shared {
    pids: BTreeMap<String, u32>,
    deaths: Vec<String>,
    errors: Vec<String>,
}

/// Dropping it kills the nodes.
pub struct Keepers {
    orders: BTreeMap<String, mpsc::Sender<Order>>,
    threads: Vec<JoinHandle<()>>,
    shared: Arc<Mutex<Shared>>,
}

impl Keepers {
    /// Starts this host's nodes.
    pub fn start(layout: &Layout) -> Result<Keepers> {
        let mut keepers = Keepers { orders: BTreeMap::new(), threads: Vec::new(), shared: Arc::default() };
        let followers = layout.readers().filter(|node| node.role == Role::Follower).count();
        let crowded = followers > std::thread::available_parallelism()?.get();
        for node in &layout.nodes {
            let Some(entry) = node.entry.clone() else { continue };
            let keeper = Keeper {
                usage: Usage { node: entry.name.clone(), role: entry.role, cpu_s: 0.0, max_rss_mb: 0.0 },
                control: layout.scenario.needs_injection().then_some(node.api),
                niceness: if crowded && node.role == Role::Follower { CROWD_NICENESS } else { 0 },
                entry,
                shared: keepers.shared.clone(),
                wanted: Wanted::default(),
                switches: Switches::default(),
                child: None,
                twin: None,
                stutter: Stutter::new(layout.scenario.seed, &node.name),
                spell_ends: None,
                stopping: false,
                died: false,
            };
            let (sender, orders) = mpsc::channel();
            keepers.threads.push(std::thread::Builder::new().spawn(move || keeper.run(&orders))?);
            keepers.orders.insert(node.name.clone(), sender);
            keepers.set(&node.name, Wanted::default());
        }
        Ok(keepers)
    }

    /// An order for a node of another host is that host's to give.
    fn order(&self, node: &str, order: Order) {
        if let Some(orders) = self.orders.get(node) {
            _ = orders.send(order);
        }
    }

    pub fn set(&self, node: &str, wanted: Wanted) {
        self.order(node, Order::Become(wanted));
    }

    pub fn harm(&self, node: &str, action: Action, seed: u64) {
        self.order(node, Order::Harm(action, seed));
    }

    pub fn write_through(&self, node: &str) {
        self.order(node, Order::WriteThrough);
    }

    pub fn snapshot(&self, node: &str) {
        self.order(node, Order::Snapshot);
    }

    /// In order of name. It returns once every earlier order has been carried out.
    pub fn usage(&self) -> Vec<Usage> {
        let (sender, answers) = mpsc::channel();
        self.orders.keys().for_each(|node| self.order(node, Order::Measure(sender.clone())));
        drop(sender);
        let mut usage: Vec<Usage> = answers.iter().collect();
        usage.sort_by(|a, b| a.node.cmp(&b.node));
        usage
    }

    pub fn pid(&self, node: &str) -> Option<u32> {
        self.shared.lock().unwrap().pids.get(node).copied()
    }

    /// A way to kill the nodes from another thread, for a lab that is about to exit.
    pub fn killer(&self) -> impl FnOnce() + Send + use<> {
        let shared = self.shared.clone();
        move || {
            let pids =
                shared.lock().unwrap().pids.values().filter_map(|pid| Pid::from_raw(*pid as i32)).collect::<Vec<_>>();
            pids.into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
        }
    }

    /// The processes that have ended by themselves.
    pub fn deaths(&self) -> Vec<String> {
        self.shared.lock().unwrap().deaths.clone()
    }

    /// The orders that could not be carried out.
    pub fn errors(&self) -> Vec<String> {
        self.shared.lock().unwrap().errors.clone()
    }
}

impl Drop for Keepers {
    fn drop(&mut self) {
        self.orders.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

struct Keeper {
    entry: NodeEntry,
    control: Option<SocketAddr>,
    niceness: i32,
    shared: Arc<Mutex<Shared>>,
    wanted: Wanted,
    switches: Switches,
    child: Option<Child>,
    twin: Option<Child>,
    stutter: Stutter,
    /// While it stutters: when to freeze or wake it next.
    spell_ends: Option<Instant>,
    /// The process has been asked to stop, and has not yet.
    stopping: bool,
    /// The process has ended by itself. Only the end of a fault starts it again.
    died: bool,
    /// Of the processes that are gone.
    usage: Usage,
}

impl Keeper {
    fn run(mut self, orders: &mpsc::Receiver<Order>) {
        loop {
            let look = if self.stopping { LOOK.1 } else { LOOK.0 };
            let outcome = match orders.recv_timeout(self.stutter().unwrap_or(look)) {
                Ok(order) => self.obey(order),
                Err(mpsc::RecvTimeoutError::Timeout) => self.reconcile(),
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            };
            if let Err(error) = outcome {
                let error = format!("{}: {error:#}", self.entry.name);
                eprintln!("{error}");
                self.shared.lock().unwrap().errors.push(error);
            }
        }
        kill(&mut self.child);
        kill(&mut self.twin);
    }

    /// Freezes or wakes a process that stutters, if its spell is over. Returns how long the spell still lasts.
    fn stutter(&mut self) -> Option<Duration> {
        let (actions, now) = (&self.wanted.actions, Instant::now());
        if actions.contains(&Action::Pause) {
            self.spell_ends = None;
        } else if !actions.contains(&Action::Stutter) {
            self.spell_ends.take().inspect(|_| self.signal(Signal::CONT));
        } else if self.spell_ends.is_none_or(|end| end <= now) {
            let spell = self.stutter.next_spell();
            self.signal(if spell.frozen { Signal::STOP } else { Signal::CONT });
            self.spell_ends = Some(now + spell.length);
        }
        self.spell_ends.map(|end| end - now)
    }

    fn obey(&mut self, order: Order) -> Result<()> {
        let data = self.entry.data_dir.clone();
        match order {
            Order::Become(wanted) => self.change_to(wanted)?,
            Order::Harm(Action::Rollback, _) => folders::copy(&folders::snapshot(&self.entry), &data)?,
            Order::Harm(Action::Corrupt, seed) => tidewater_faultdisk::corrupt(&data, seed)?,
            Order::Harm(..) => folders::remove(&data).and_then(|()| Ok(fs::create_dir(&data)?))?,
            Order::WriteThrough => self.switch(Switches { write_through: true, ..self.switches.clone() })?,
            Order::Snapshot => folders::copy(&data, &folders::snapshot(&self.entry))?,
            Order::Measure(answer) => _ = answer.send(self.usage_now()),
        }
        Ok(())
    }

    fn change_to(&mut self, wanted: Wanted) -> Result<()> {
        let before = std::mem::replace(&mut self.wanted, wanted).actions;
        let actions = self.wanted.actions.clone();
        let begins = |action| actions.contains(&action) && !before.contains(&action);
        if actions.iter().any(|action| action.ends_process() && !action.hands_over()) {
            self.notice_end()?;
            self.note_end();
            kill(&mut self.child);
        }
        // The rest is done even if this fails, or a paused node would never be woken.
        let isolated = self.wanted.isolated.clone();
        let switched = self.switch(Switches { actions: actions.clone(), isolated, write_through: false });
        for (action, program) in [(Action::Upgrade, PROGRAM), (Action::Downgrade, EARLIER_PROGRAM)] {
            if begins(action) {
                self.entry.command[0] = Path::new(&self.entry.command[0]).with_file_name(program).display().to_string();
            }
        }
        if actions.iter().any(|action| action.hands_over() && begins(*action)) && self.child.is_some() {
            self.signal(Signal::TERM);
            self.stopping = true;
        }
        if begins(Action::Pause) {
            self.signal(Signal::STOP);
        } else if before.contains(&Action::Pause) && !actions.contains(&Action::Pause) {
            self.signal(Signal::CONT);
        }
        if begins(Action::Twin) {
            self.twin = Some(spawn(&folders::make_twin(&self.entry)?, self.niceness)?);
        } else if !actions.contains(&Action::Twin) {
            kill(&mut self.twin);
        }
        self.died &= !before.iter().any(|action| action.ends_process());
        self.reconcile().and(switched)
    }

    /// Notices a process that has ended.
    fn notice_end(&mut self) -> Result<()> {
        let usage = self.stopping.then(|| self.usage_now());
        if let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.child = None;
            self.died = !self.stopping;
            if self.died || !status.success() {
                eprintln!("{} has ended ({status})", self.entry.name);
                let log = fs::read_to_string(self.entry.config.with_file_name("node.log")).unwrap_or_default();
                let last: Vec<&str> = log.lines().rev().take(3).collect();
                let last = last.into_iter().rev().collect::<Vec<_>>().join(" | ");
                self.shared.lock().unwrap().deaths.push(format!("{} ended with {status}: {last}", self.entry.name));
            }
            self.note_end();
        }
        if let Some(usage) = usage.filter(|_| self.child.is_none()) {
            self.usage = usage;
        }
        Ok(())
    }

    /// Starts a process if one is wanted and none is running.
    fn reconcile(&mut self) -> Result<()> {
        self.notice_end()?;
        if self.child.is_none() && !self.died && !self.wanted.actions.iter().any(|action| action.ends_process()) {
            self.died = true;
            let child = spawn(&self.entry, self.niceness)?;
            self.shared.lock().unwrap().pids.insert(self.entry.name.clone(), child.id());
            (self.child, self.died) = (Some(child), false);
            if self.wanted.actions.contains(&Action::Pause) {
                self.signal(Signal::STOP);
            }
        }
        Ok(())
    }

    fn note_end(&mut self) {
        (self.usage, self.stopping) = (self.usage_now(), false);
        self.shared.lock().unwrap().pids.remove(&self.entry.name);
    }

    fn usage_now(&self) -> Usage {
        let (cpu_s, rss_mb) = self.child.as_ref().and_then(|child| system::usage(child.id())).unwrap_or_default();
        Usage { cpu_s: self.usage.cpu_s + cpu_s, max_rss_mb: self.usage.max_rss_mb.max(rss_mb), ..self.usage.clone() }
    }

    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            _ = kill_process(Pid::from_child(child), signal);
        }
    }

    fn switch(&mut self, switches: Switches) -> Result<()> {
        let Some(api) = self.control.filter(|_| switches != self.switches) else { return Ok(()) };
        self.switches = switches;
        self.switches.set(&self.entry.config, api)
    }
}

fn spawn(node: &NodeEntry, niceness: i32) -> Result<Child> {
    let log = File::options().create(true).append(true).open(node.config.with_file_name("node.log"))?;
    // The lab's own path stops naming it when a build replaces the file during a run.
    let mut command = Command::new("/proc/self/exe");
    command.args(["exec", &std::process::id().to_string(), &niceness.to_string(), "--"]).args(&node.command);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn().context("cannot start the process")
}

fn kill(process: &mut Option<Child>) {
    if let Some(mut child) = process.take() {
        _ = child.kill();
        _ = child.wait();
    }
}
