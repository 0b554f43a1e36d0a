//! One host's part in a run. On one machine, that host has every node.

mod aftermath;
mod readers;

use std::{
    path::Path,
    pin::pin,
    sync::{Arc, Mutex, atomic::Ordering, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures_util::future::{join, select};
use rayon::prelude::*;
use tidewater_client::unix_ms;
use tidewater_node::{Role, cluster::Placement};
use tidewater_rules::SLOT_MS;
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
    load::{self, Lane, Live, Setting, Signed, Signer},
    observe::{self, Lags},
    report::{Part, faults_fired},
    scenario::Scenario,
};

/// How much later than planned a run may start, with its transactions' expiry still far enough ahead.
const MAX_DELAY_MS: u64 = 36_000;
/// With many hosts, the genesis lies this long before the start, which all of them know.
const GENESIS_LEAD_MS: u64 = 20_000;
const PROGRESS_US: u64 = 2_000_000;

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
    traffic: Vec<Arc<Signed>>,
    busiest: usize,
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
        crate::system::allow_many_files()?;
        let gateways = placements.iter().filter(|node| node.role == Role::Gateway && !node.spare);
        let is_local = |node: &Placement| with_traffic && host.as_ref().is_none_or(|host| host.name == node.host);
        let local: Vec<bool> = gateways.map(is_local).collect();
        let draw = load::draw(scenario, &local);
        let signer = Signer::new(scenario, draw.offers.len());
        let busiest = (0..local.len()).max_by_key(|gateway| draw.by_gateway[*gateway]).unwrap_or(0);
        let warmup_ms = scenario.measured().start / 1000;
        let (time_ms, planned_ms) = match &host {
            // Measured time has to start where a slot does.
            Some(host) => (host.start_unix_ms - GENESIS_LEAD_MS - (SLOT_MS - warmup_ms % SLOT_MS), host.start_unix_ms),
            None => {
                let signed_ms = unix_ms() + signer.estimate(&draw.offers).as_millis() as u64;
                (signed_ms - SLOT_MS, signed_ms)
            }
        };
        let data_root = host.as_ref().and_then(|host| host.data_root);
        let place = Place { dir, data_root, host: host.as_ref().map(|host| host.name) };
        let layout = Layout::write(scenario, placements, time_ms, &place)?;
        let data = layout.data(keep_data);
        if with_traffic {
            eprintln!("signing {} transactions", draw.offers.len());
        }
        let lanes = load::deal(scenario, draw, &local).into_par_iter();
        let traffic = lanes.map(|offers| Arc::new(signer.sign(&layout.genesis, planned_ms, offers))).collect();

        eprintln!("starting {} nodes", layout.nodes.iter().filter(|node| node.is_local()).count());
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let (keepers, chain) = (Keepers::start(&layout)?, Chain::watch(runtime.handle(), &layout.genesis));
        end_on_signal(&runtime, &keepers, &data)?;
        let (clock, (history, live)) = (Clock::starting_at(planned_ms * 1000), Default::default());
        let mut run = Run {
            layout,
            keepers,
            _data: data,
            chain,
            clock,
            signer,
            traffic,
            busiest,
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
            run.until_ready(planned_ms + MAX_DELAY_MS)?;
            let earliest_us = (unix_micros() + 200_000).max(planned_ms * 1000) + scenario.measured().start;
            let slot = run.layout.genesis.slot_at(earliest_us / 1000) + 1;
            run.clock = Clock::starting_at(run.layout.genesis.slot_start_ms(slot) * 1000 - scenario.measured().start);
        }
        // It waits for the processes to have been started.
        run.keepers.usage();
        run.layout.publish(&run.keepers)?;
        Ok(run)
    }

    fn until_ready(&self, deadline_ms: u64) -> Result<()> {
        for node in self.layout.readers().filter(|node| !node.spare) {
            loop {
                let status = self.chain.runtime.block_on(node.rpc.status());
                if let Some(trouble) = self.keepers.errors().into_iter().chain(self.keepers.deaths()).next() {
                    bail!("the cluster did not start: {trouble}");
                }
                let state = || status.as_ref().map(|status| (status.slot, status.gateways_alive, &status.waiting_for));
                ensure!(unix_ms() < deadline_ms, "{} is not ready in time: {:?}", node.name, state());
                if status.is_ok_and(|status| status.ready && status.slot > 0) {
                    break;
                }
                std::thread::sleep(Duration::from_millis(50));
            }
        }
        Ok(())
    }

    fn history(&self) -> History {
        self.history.lock().unwrap().clone()
    }

    fn setting(&self, keeper: Option<mpsc::Sender<load::Kept>>) -> Setting {
        Setting {
            gateways: self.layout.gateways().map(|gateway| gateway.api).collect(),
            slack_us: 3 * self.layout.scenario.network.longest_round_trip().as_micros() as u64,
            signed_notices: keeper.is_some(),
            keeper,
            live: self.live.clone(),
        }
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
                    let fault = &faults_fired(&History(vec![fired]), &self.layout.scenario)[0];
                    let (at_s, verb) =
                        fault.ended_s.filter(|end| *end > fault.at_s).map_or((fault.at_s, ""), |end| (end, "end of "));
                    eprintln!("{at_s:7.2} s  {verb}{}", fault.describe());
                    if let Err(error) = self.publish() {
                        eprintln!("{error:#}");
                    }
                }
            });
            let changed = move |fired: &Fired| drop(changes.send(fired.clone()));
            let Run { layout, keepers, chain, history, .. } = self;
            Player { layout, keepers, chain, history, clock: self.clock, busiest: self.busiest, changed: &changed }
                .play()
        })
    }

    pub fn publish(&self) -> Result<()> {
        self.keepers.usage();
        self.layout.publish(&self.keepers)?;
        let faults = faults_fired(&self.history(), &self.layout.scenario);
        let state = serde_json::json!({ "measured_from_unix_ms": self.measured_unix_ms(), "faults": faults });
        tidewater_node::write_json(&self.layout.dir.join("faults.json"), &state)
    }

    fn show_progress(&self) {
        let (measured, mut before) = (self.layout.scenario.measured(), [0; 2]);
        for at_us in (PROGRESS_US..=measured.end).step_by(PROGRESS_US as usize).filter(|_| !self.traffic.is_empty()) {
            self.clock.sleep_until(at_us);
            let now = [&self.live.sent, &self.live.saved].map(|count| count.load(Ordering::Relaxed));
            let [sent, saved] = [0, 1].map(|n| (now[n] - before[n]) * 1_000_000 / PROGRESS_US);
            let longest_ms = self.live.longest_wait_us.swap(0, Ordering::Relaxed) as f64 / 1e3;
            let (second, settled) =
                ((at_us as f64 - measured.start as f64) / 1e6, self.chain.latest().map(|block| block.settled));
            eprintln!(
                "{second:7.2} s  sent {sent}/s, saved {saved}/s, longest wait {longest_ms:.1} ms, settled {}",
                settled.unwrap_or(0)
            );
            before = now;
        }
    }

    /// Sends the traffic, plays the faults, waits for settlement and checks.
    pub fn execute(&self) -> Result<Part> {
        let (layout, clock, chain) = (&self.layout, self.clock, &self.chain);
        let mut claimant = Claimant::new(layout, chain);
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
            let outcomes =
                load::run(self.traffic.iter().map(|lane| Lane::new(&setting, lane.clone())).collect(), clock);
            drop(setting);
            let (lags, views) = watcher.join().expect("no panic");
            aftermath::Seen {
                outcomes,
                lags,
                views,
                unfired: player.join().expect("no panic"),
                cost: cost.join().expect("no panic"),
            }
        });
        let started = Instant::now();
        let findings = self.conclude(seen, &mut claimant)?;
        eprintln!("settled and checked in {:.1} s", started.elapsed().as_secs_f64());
        let (scenario, chain, cluster_size) =
            (layout.scenario.clone(), layout.genesis.chain().hash, layout.nodes.len());
        Ok(Part { version: Part::VERSION, scenario, chain, cluster_size, findings })
    }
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
