//! `tidewater-lab simulate`: a scenario in virtual time, on the nodes' own core. docs/internals/lab.md is its manual.
//!
//! | file | simulates |
//! | --- | --- |
//! | `step`, `processor`, `costs` | threads on a machine's cores, and what their work costs |
//! | `process`, `socket`, `storage`, `door`, `promises` | a node's process, and what its core is given |
//! | `host`, `line`, `tunnel`, `clients` | a machine, with its line, its faults and its users |
//! | `replicas`, `settling` | the ledger, and each node's link to it |
//! | `hosts`, `atlas`, `world` | all of them together |
//! | `site`, `watch`, `probes` | the lab's view of that |
//!
//! `benchmark` measures the costs, and `commons` and `interner` save memory.

mod atlas;
pub mod benchmark;
mod clients;
mod commons;
mod costs;
mod door;
mod host;
mod hosts;
mod interner;
mod line;
mod probes;
mod process;
mod processor;
mod promises;
#[cfg(test)]
mod relay_tests;
mod replicas;
mod settling;
mod site;
mod socket;
mod step;
mod storage;
mod tunnel;
mod watch;
mod world;

use std::{
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
        mpsc,
    },
};

use anyhow::{Context, Result, bail, ensure};
use tidewater_client::Verifier;
use tidewater_node::{Mark, Role};
use tidewater_rules::{SLOT_MS, Schedule, Slot};
use tidewater_sim::Checksum;

pub use self::costs::load_costs;
use self::{atlas::Atlas, watch::Watch, world::World};
use crate::{
    claims::Claimant,
    clock::Clock,
    cluster::{Layout, Place},
    faults::{Fired, History, Player},
    load::{self, Draw, Live, Offer, Setting, Signer},
    report::{Findings, Part},
    run::{Books, FOLLOWERS_READY, GATEWAYS_READY, Judge, PROGRESS_US, Seen, describe_change},
    scenario::Scenario,
    site::Site,
};

/// Virtual time since the simulation began, or a span of it.
type Nanos = u64;
const MS: Nanos = 1_000_000;
const NEVER: Nanos = Nanos::MAX;
/// The true wall clock when the simulation begins.
const EPOCH_MS: u64 = 1_800_000_000_000;
/// How often the lab looks whether the nodes are ready, and whether there is anything to claim.
const CHORES_US: u64 = 100_000;

struct Simulation {
    layout: Layout,
    atlas: Arc<Atlas>,
    world: Mutex<World>,
    /// When run time begins.
    origin: Nanos,
    clock: Clock,
    verifier: Arc<Verifier>,
    signer: Signer,
    live: Arc<Live>,
    lanes: AtomicU32,
}

/// Plays a scenario and checks it. The same scenario always gives the same part.
pub fn simulate(scenario: &Scenario) -> Result<Part> {
    // The work of each window is shared out from inside the pool, where that takes no wake-up of this thread.
    rayon::scope(|_| Simulation::start(scenario).and_then(|(simulation, draw)| simulation.play(draw)))
}

impl Simulation {
    /// Draws the traffic and starts the nodes. Measured time starts with a slot, soon after they are ready.
    fn start(scenario: &Scenario) -> Result<(Simulation, Draw)> {
        let mut at_once = scenario.clone();
        at_once.traffic.stretch_s = None;
        at_once.validate().context("a simulation keeps all its traffic in memory, whatever traffic.stretch_s is")?;
        let draw = load::draw(scenario, 0..u64::MAX, &vec![true; scenario.cluster.gateways]);
        let place = Place { dir: Path::new("."), data_root: None, host: None };
        let (mut layout, mut plan) = Layout::plan(scenario, atlas::place(scenario)?, EPOCH_MS - SLOT_MS, &place)?;
        [&mut layout.genesis, &mut plan.genesis].into_iter().for_each(tidewater_sim::keep_draws);
        plan.validate()?;
        let verifier = Arc::new(Verifier::starting_from(Schedule::new(layout.genesis.clone()).with_scheme(&Checksum)));
        let mut world = World::new(&layout, &plan, verifier.clone());
        until_ready(&layout, &mut world)?;
        let warmup = scenario.measured().start * 1_000;
        let origin = (world.now() + warmup + 1).next_multiple_of(SLOT_MS * MS) - warmup;
        eprintln!("ORIGIN {} {:?}", origin / 1000, scenario.measured()); // TK
        let mut signer = Signer::new(scenario, draw.offers.len());
        signer.scheme = Some(&Checksum);
        let simulation = Simulation {
            layout,
            atlas: world.hosts.atlas.clone(),
            world: Mutex::new(world),
            origin,
            clock: Clock::starting_at(EPOCH_MS * 1_000 + origin / 1_000),
            verifier,
            signer,
            live: Arc::default(),
            lanes: AtomicU32::new(0),
        };
        Ok((simulation, draw))
    }

    /// Each host's clients get a keeper of their own in place of this one, so that promises come in a fixed order.
    fn setting(&self, keeps_promises: bool) -> Setting {
        Setting::new(&self.layout, keeps_promises.then(|| mpsc::channel().0), self.live.clone())
    }

    /// Signs offers of one gateway, and puts their clients on its host, which it returns.
    fn add_lane(&self, setting: &Setting, offers: Vec<Offer>) -> usize {
        let host = self.atlas.gateways[usize::from(offers[0].gateway)];
        let traffic = self.signer.sign(&self.layout.genesis, self.clock.unix_ms(0), offers);
        let hosts = &mut self.world().hosts;
        let now = hosts.now();
        hosts[host].clients.add(host, self.lanes.fetch_add(1, Relaxed), setting, traffic, self.origin, now);
        host
    }

    fn play(&self, mut draw: Draw) -> Result<Part> {
        let (layout, scenario) = (&self.layout, &self.layout.scenario);
        let setting = self.setting(scenario.has_liars());
        draw.offers.sort_by_key(|offer| (offer.gateway, offer.hog));
        for offers in draw.offers.chunk_by(|one, next| (one.gateway, one.hog) == (next.gateway, next.hog)) {
            self.add_lane(&setting, offers.to_vec());
        }
        let history = Mutex::<History>::default();
        let judge = Judge { layout, site: self, clock: self.clock, history: &history, has_clients: true };
        let (mut claimant, mut watch) = (Claimant::new(layout, self), Watch::new(self));
        let mut run_until = |run_us: u64| {
            self.sleep_until(0);
            while self.now_us() < run_us {
                let now_us = run_us.min((self.now_us() + 1).next_multiple_of(CHORES_US));
                watch.run_until(now_us);
                let kept: Vec<_> = self.world().hosts.iter().flat_map(|host| host.clients.kept()).collect();
                kept.into_iter().for_each(|kept| claimant.keep(kept));
                claimant.claim();
                if now_us.is_multiple_of(PROGRESS_US) && now_us <= scenario.measured().end {
                    judge.show_progress(&self.live);
                }
            }
        };
        let changed = |fired: &Fired| eprintln!("{}", describe_change(fired, scenario));
        let player = Player {
            layout,
            site: self,
            clock: self.clock,
            busiest: draw.busiest(),
            history: &history,
            changed: &changed,
        };
        let unfired = player.play(&mut run_until);
        run_until(scenario.measured().end);
        while !self.world().hosts.iter().all(|host| host.clients.are_done()) {
            run_until(self.now_us() + CHORES_US);
        }

        let mut books = Books::default();
        let cost = watch.sum_up(&mut books.findings);
        books.findings.floor = probes::floor(layout, self.atlas.costs, &self.schedule(), &draw.by_gateway);
        let mut outcomes = Vec::new();
        for host in &self.atlas.gateways {
            outcomes.extend(self.world().hosts[*host].clients.take_outcomes());
        }
        let (lags, Watch { views, efforts, .. }) = (watch.lags(), watch);
        let seen = Seen { books, outcomes, sizes: Vec::new(), lags, efforts, views, unfired, cost };
        let mut findings = judge.conclude(seen, &mut claimant)?;
        self.read_marks(&mut findings);
        judge.say("done");
        Ok(Part::new(layout, findings))
    }

    fn read_marks(&self, findings: &mut Findings) {
        for node in self.layout.with_role(Role::Gateway) {
            let diary = self.world().hosts[self.host_of(node)].installation.diary.clone();
            let marks = std::mem::take(&mut diary.lock().unwrap().marks);
            let marks = marks.into_iter().map(|mark| Mark { at_us: self.clock.run_us(mark.at_us), ..mark });
            findings.trace.add(&node.name, marks.collect(), &findings.tally.samples);
        }
    }
}

/// Followers that are not ready in time are the run's to show, as lag. Gateways make it fail.
fn until_ready(layout: &Layout, world: &mut World) -> Result<()> {
    for (host, node) in layout.nodes.iter().enumerate().filter(|(_, node)| node.role != Role::Ledger && !node.spare) {
        while node.role == Role::Gateway || world.now() < FOLLOWERS_READY.as_nanos() as Nanos {
            let now = world.now();
            let status = world.hosts[host].inspect(now, |core| core.status()).unwrap_or_default();
            if let Some(death) = world.deaths.first() {
                bail!("the cluster did not start: {death}");
            }
            if status.ready && status.slot > Slot(0) {
                break;
            }
            let state = status.waiting_for.as_deref().unwrap_or("it does not say why");
            ensure!(now < GATEWAYS_READY.as_nanos() as Nanos, "{} is not ready: {state}", node.name);
            world.run_until(now + CHORES_US * 1_000);
        }
    }
    Ok(())
}
