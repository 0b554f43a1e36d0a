//! One host's part in a run. On one machine, that host has every node.

mod aftermath;
mod diaries;
mod readers;
mod sharing;
mod site;
mod stretches;

use std::{
    collections::BTreeSet,
    path::Path,
    pin::pin,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

pub use aftermath::{Books, Judge, PROGRESS_US, Seen};
use anyhow::{Result, bail, ensure};
use futures_util::future::{join, select};
use rayon::prelude::*;
pub use readers::GLANCE_US;
use sharing::Share;
use tidewater_client::unix_ms;
use tidewater_node::{Role, cluster::Placement};
use tidewater_rules::{SLOT_MS, Slot};
use tokio::{
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
};

use crate::{
    chain::Chain,
    claims::Claimant,
    clock::{Clock, unix_micros},
    cluster::{Data, Keepers, Layout, Place},
    faults::{Fired, History, Player},
    floor::{self, Station},
    load::{self, Live, Offer, Setting, Signed, Signer},
    observe::{self, Effort, HostLoad, Lags, Sizes},
    report::{Part, faults_fired},
    scenario::Scenario,
    system::ClientCores,
};

/// How much later than planned a run may start, with its transactions' expiry still far enough ahead.
const MAX_DELAY_MS: u64 = 30_000;
pub const GATEWAYS_READY: Duration = Duration::from_secs(120);
pub const FOLLOWERS_READY: Duration = Duration::from_secs(45);
/// With many hosts, the genesis lies this long before the start, which all of them know.
const GENESIS_LEAD_MS: u64 = 20_000;

/// This host among others.
pub struct Host<'a> {
    pub name: &'a str,
    /// When the warm-up begins.
    pub start_unix_ms: u64,
    pub data_root: Option<&'a Path>,
}

pub struct Options {
    pub with_traffic: bool,
    pub keep_data: bool,
}

/// A cluster whose nodes are running, and whose traffic is signed. Dropping it kills the nodes and deletes their data.
pub struct Run {
    layout: Layout,
    keepers: Keepers,
    _data: Data,
    chain: Chain,
    clock: Clock,
    signer: Signer,
    /// The first stretch.
    traffic: Vec<Arc<Signed>>,
    client_cores: ClientCores,
    /// Which gateways get their traffic from this host.
    local: Vec<bool>,
    share: Share,
    busiest: usize,
    /// Measures the floor, in a run with traffic.
    station: Option<Station>,
    history: Mutex<History>,
    live: Arc<Live>,
    _runtime: Runtime,
}

impl Run {
    /// Lays the cluster out, signs the traffic, and starts the nodes.
    pub fn prepare(
        scenario: &Scenario,
        placements: Vec<Placement>,
        dir: &Path,
        host: Option<Host>,
        Options { with_traffic, keep_data }: Options,
    ) -> Result<Run> {
        tidewater_node::allow_many_files()?;
        let gateways = placements.iter().filter(|node| node.role == Role::Gateway && !node.spare);
        let is_local = |node: &Placement| with_traffic && host.as_ref().is_none_or(|host| host.name == node.host);
        let local: Vec<bool> = gateways.clone().map(is_local).collect();
        let hosts: BTreeSet<&str> = gateways.map(|node| &*node.host).collect();
        let place = host.as_ref().map_or(0, |host| hosts.range(..host.name).count());
        let share = Share { place: place as u64, hosts: hosts.len() as u64 };
        let draw = load::draw(scenario, scenario.stretches().swap_remove(0), &local);
        let signer = Signer::new(scenario, draw.offers.len());
        let busiest = draw.busiest();
        let probes = with_traffic.then(|| floor::timetable(scenario, &draw.by_gateway));
        let warmup_ms = scenario.measured().start / 1000;
        let (time_ms, planned_ms) = match &host {
            // Measured time has to start where a slot does.
            Some(host) => (host.start_unix_ms - GENESIS_LEAD_MS - (SLOT_MS - warmup_ms % SLOT_MS), host.start_unix_ms),
            None => {
                let signed_ms = unix_ms() + signer.estimate(&draw.offers).as_millis() as u64;
                (signed_ms - SLOT_MS, signed_ms + lead_us(with_traffic) / 1000)
            }
        };
        let data_root = host.as_ref().and_then(|host| host.data_root);
        let place = Place { dir, data_root, host: host.as_ref().map(|host| host.name) };
        let layout = Layout::write(scenario, placements, time_ms, &place)?;
        let data = layout.data(keep_data);
        let station = probes.map(|probes| Station::open(&layout, probes)).transpose()?.flatten();
        if with_traffic {
            eprintln!("signing {} transactions", draw.offers.len());
        }
        let traffic = sign(&signer, &layout, planned_ms, load::deal(scenario, draw, &local));

        let nodes = layout.nodes.iter().filter(|node| node.is_local()).count();
        eprintln!("starting {nodes} nodes");
        let client_cores = ClientCores::reserve(traffic.len(), nodes)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let (keepers, chain) = (Keepers::start(&layout)?, Chain::watch(runtime.handle(), &layout.genesis));
        end_on_signal(&runtime, &keepers, &data)?;
        crate::clock::START.store(planned_ms * 1000, std::sync::atomic::Ordering::Relaxed);
        let (clock, (history, live)) = (Clock::starting_at(planned_ms * 1000), Default::default());
        let mut run = Run {
            layout,
            keepers,
            _data: data,
            chain,
            clock,
            signer,
            traffic,
            client_cores,
            local,
            share,
            busiest,
            station,
            history,
            live,
            _runtime: runtime,
        };
        if host.is_some() {
            ensure!(
                unix_ms() < planned_ms,
                "the start passed {} ms before this host was prepared",
                unix_ms() - planned_ms
            );
        } else {
            run.start_when_ready(planned_ms)?;
        }
        // It waits for the processes to have been started.
        run.keepers.usage();
        run.layout.publish(&run.keepers)?;
        Ok(run)
    }

    /// Sets the clock so that measured time starts with a slot, soon after every node is ready.
    fn start_when_ready(&mut self, mut planned_ms: u64) -> Result<()> {
        self.until_ready()?;
        let lead_us = lead_us(self.station.is_some());
        if unix_ms() + lead_us / 1000 > planned_ms + MAX_DELAY_MS {
            eprintln!("signing again, since the start was slow");
            let lanes: Vec<_> = std::mem::take(&mut self.traffic).iter().map(|lane| lane.offers.clone()).collect();
            let time: Duration = lanes.iter().map(|offers| self.signer.estimate(offers)).sum();
            planned_ms = unix_ms() + time.as_millis() as u64 + lead_us / 1000;
            self.traffic = sign(&self.signer, &self.layout, planned_ms, lanes);
        }
        let (genesis, warmup_us) = (&self.layout.genesis, self.layout.scenario.measured().start);
        let earliest_us = (unix_micros() + 200_000 + lead_us).max(planned_ms * 1000) + warmup_us;
        self.clock =
            Clock::starting_at(genesis.slot_start_ms(genesis.slot_at(earliest_us / 1000) + 1) * 1000 - warmup_us);
        crate::clock::START.store(self.clock.start_unix_us, std::sync::atomic::Ordering::Relaxed);
        Ok(())
    }

    /// Followers that are not ready in time are the run's to show, as lag. Gateways make it fail.
    fn until_ready(&self) -> Result<()> {
        let started = Instant::now();
        for node in self.layout.readers().filter(|node| !node.spare) {
            while node.role == Role::Gateway || started.elapsed() < FOLLOWERS_READY {
                let status = self.chain.runtime.block_on(node.rpc.status());
                if let Some(trouble) = self.keepers.errors().into_iter().chain(self.keepers.deaths()).next() {
                    bail!("the cluster did not start: {trouble}");
                }
                if status.as_ref().is_ok_and(|status| status.ready && status.slot > Slot(0)) {
                    break;
                }
                let state = status.map_or_else(|error| Some(error.to_string()), |status| status.waiting_for);
                ensure!(
                    started.elapsed() < GATEWAYS_READY,
                    "{} is not ready: {}",
                    node.name,
                    state.as_deref().unwrap_or("see its log")
                );
                std::thread::sleep(Duration::from_millis(50));
            }
        }
        Ok(())
    }

    fn history(&self) -> History {
        self.history.lock().unwrap().clone()
    }

    fn setting(&self, keeper: Option<mpsc::Sender<load::Kept>>) -> Setting {
        Setting::new(&self.layout, keeper, self.live.clone())
    }

    /// When measured time starts.
    pub fn measured_unix_ms(&self) -> u64 {
        self.clock.unix_ms(self.layout.scenario.measured().start)
    }

    /// Plays the faults, keeping `cluster.json` and `faults.json` up to date. Returns why some did not fire.
    pub fn play(&self) -> Vec<String> {
        let (changes, pending) = mpsc::channel::<Fired>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for fired in pending {
                    eprintln!("{}", describe_change(&fired, &self.layout.scenario));
                    if let Err(error) = self.publish() {
                        eprintln!("{error:#}");
                    }
                }
            });
            let changed = move |fired: &Fired| drop(changes.send(fired.clone()));
            let Run { layout, history, clock, busiest, .. } = self;
            crate::system::make_thread_punctual();
            Player { layout, site: self, history, clock: *clock, busiest: *busiest, changed: &changed }
                .play(|run_us| clock.sleep_until(run_us))
        })
    }

    pub fn publish(&self) -> Result<()> {
        self.keepers.usage();
        self.layout.publish(&self.keepers)?;
        let faults = faults_fired(&self.history(), &self.layout.scenario);
        let state = serde_json::json!({ "measured_from_unix_ms": self.measured_unix_ms(), "faults": faults });
        tidewater_node::write_json(&self.layout.dir.join("faults.json"), &state)
    }

    fn judge(&self) -> Judge<'_> {
        let Run { layout, history, .. } = self;
        Judge { layout, site: self, clock: self.clock, history, has_clients: !self.traffic.is_empty() }
    }

    fn show_progress(&self) {
        let measured = self.layout.scenario.measured();
        for at_us in (PROGRESS_US..=measured.end).step_by(PROGRESS_US as usize).filter(|_| !self.traffic.is_empty()) {
            self.clock.sleep_until(at_us);
            self.judge().show_progress(&self.live);
        }
    }

    /// Sends the traffic, plays the faults, waits for settlement and checks.
    pub fn execute(&self) -> Result<Part> {
        let (layout, clock, chain) = (&self.layout, self.clock, &self.chain);
        let mut claimant = Claimant::new(layout, self);
        let (keeper, kept) = mpsc::channel();
        let setting = self.setting(layout.scenario.has_liars().then_some(keeper));
        let seen = std::thread::scope(|scope| {
            let (claimant, watch) =
                (&mut claimant, || join(Lags::sample(layout, clock), readers::glance(layout, &chain.verifier, clock)));
            scope.spawn(move || claimant.run(&kept));
            scope.spawn(|| self.show_progress());
            let player = scope.spawn(|| self.play());
            let cost = scope.spawn(|| observe::measure_cost(layout, &self.keepers, chain, clock));
            let watcher = scope.spawn(move || chain.runtime.block_on(watch()));
            let sizes = scope.spawn(|| Sizes::sample(layout, &self.keepers, clock));
            let efforts = scope.spawn(|| Effort::sample(layout, &self.keepers, clock));
            let floor = self.station.as_ref().map(|station| scope.spawn(move || station.run(layout, chain, clock)));
            let duty = scope.spawn(move || chain.runtime.block_on(observe::duty_packets_per_s(layout, chain, clock)));
            let host = scope.spawn(move || HostLoad::sample(layout, clock));
            let sent = self.send(&setting);
            drop(setting);
            let (lags, views) = watcher.join().expect("no panic");
            let (mut books, outcomes) = sent?;
            books.findings.floor = floor.map(|floor| floor.join().expect("no panic")).transpose()?.unwrap_or_default();
            books.findings.duty_packets_per_s = duty.join().expect("no panic");
            match host.join().expect("no panic") {
                Ok(load) => books.findings.hosts.push(load),
                Err(error) => books.findings.warnings.push(format!("cannot read the machine's load: {error}")),
            }
            anyhow::Ok(Seen {
                books,
                outcomes,
                sizes: sizes.join().expect("no panic"),
                lags,
                efforts: efforts.join().expect("no panic"),
                views,
                unfired: player.join().expect("no panic"),
                cost: cost.join().expect("no panic"),
            })
        })?;
        let mut findings = self.judge().conclude(seen, &mut claimant)?;
        self.read_diaries(&mut findings);
        self.judge().say("done");
        Ok(Part::new(layout, findings))
    }
}

/// The line that tells of a fault's start or end.
pub fn describe_change(fired: &Fired, scenario: &Scenario) -> String {
    let fault = &faults_fired(&History(vec![fired.clone()]), scenario)[0];
    let (at_s, verb) = fault.ended_s.filter(|end| *end > fault.at_s).map_or((fault.at_s, ""), |end| (end, "end of "));
    format!("{at_s:7.2} s  {verb}{}", fault.describe())
}

/// How long before the traffic the nodes have to be ready.
fn lead_us(with_probes: bool) -> u64 {
    if with_probes { floor::LEAD_US } else { 0 }
}

fn sign(signer: &Signer, layout: &Layout, start_unix_ms: u64, lanes: Vec<Vec<Offer>>) -> Vec<Arc<Signed>> {
    lanes.into_par_iter().map(|offers| Arc::new(signer.sign(&layout.genesis, start_unix_ms, offers))).collect()
}

/// On SIGINT or SIGTERM, kills the nodes, deletes their data and exits.
fn end_on_signal(runtime: &Runtime, keepers: &Keepers, data: &Data) -> Result<()> {
    let _entered = runtime.enter();
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (kill, delete) = (keepers.killer(), data.deleter());
    runtime.spawn(async move {
        select(pin!(interrupt.recv()), pin!(terminate.recv())).await;
        kill();
        delete();
        eprintln!("error: interrupted");
        std::process::exit(130)
    });
    Ok(())
}
