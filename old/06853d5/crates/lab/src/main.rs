//! `tidewater-lab`: measures Tidewater and tries to break it. docs/lab.md is its manual.

mod chain;
mod check;
mod claims;
mod clock;
mod cluster;
mod faults;
mod load;
mod measure;
mod observe;
mod record;
mod report;
mod run;
mod scenario;
mod system;
mod wrapped;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tidewater_node::{
    Role,
    cluster::{Deal, Placement, Ports, Shape},
    read_json, read_text,
};
use tidewater_sim::{Campaign, Plan};

use crate::{
    report::{Part, Report},
    run::{Host, Options, Run},
    scenario::Scenario,
};

/// That of `tidewater`, so that a wrapped node behaves like a plain one.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A campaign of this many seeds has to reach every rare path.
const COVERING_RUNS: u64 = 1_000;

#[derive(Parser)]
#[command(version, about = "Measures Tidewater and tries to break it")]
enum Command {
    /// Run a scenario on this machine, check it, and write DIR/report.json. Fails if a promise was broken.
    Run(Common),
    /// Run the nodes' logic under simulated time, network and disks, with random faults. Fails if a promise was broken.
    Sim {
        /// The first seed.
        #[arg(long, value_name = "N", default_value_t = 1)]
        seed: u64,
        /// How many seeds, from the first on.
        #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
        runs: u64,
        /// Print the plan, the faults and the nodes' events of the first seed, and run no other.
        #[arg(long)]
        trace: bool,
    },
    /// Start a scenario's cluster and play its faults, with no traffic and no checks.
    ///
    /// DIR/cluster.json appears when the nodes are ready, and DIR/faults.json follows the faults.
    Cluster {
        #[command(flatten)]
        common: Common,
        /// How long the nodes run on after measured time [default: until this command is ended]
        #[arg(long, value_name = "SECONDS")]
        linger: Option<u64>,
    },
    /// Run one host's share of a scenario on many machines, and write DIR/part.json.
    Host {
        #[command(flatten)]
        common: Common,
        /// The list of hosts, as for `tidewater cluster new`. Every host needs the same.
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// This host, as the list spells it.
        #[arg(long, value_name = "HOST")]
        me: String,
        /// When the warm-up begins, in Unix seconds. Every host needs the same.
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1 << 30..1 << 40))]
        start: u64,
        /// Keep each node's data in DIR/NAME [default: in the node's folder]
        #[arg(long, value_name = "DIR")]
        data_root: Option<PathBuf>,
        /// How long the nodes run on after part.json is written, for the hosts that are still checking.
        #[arg(long, value_name = "SECONDS", default_value_t = 300)]
        linger: u64,
    },
    /// Add up the hosts' parts, check them, and write DIR/report.json. Fails if a promise was broken.
    Merge {
        #[arg(required = true, value_name = "PART.json")]
        parts: Vec<PathBuf>,
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Run one node of a lab's cluster, wrapped in its faults.
    Node {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    #[command(hide = true)]
    Exec { parent: i32, command: Vec<String> },
}

#[derive(clap::Args)]
struct Common {
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// For the nodes' folders and the results.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Instead of the scenario's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Override a key, such as `network.loss_percent=5`, or `rate`, `duration`, `gateways` or `followers`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Do not delete the nodes' data at the end.
    #[arg(long)]
    keep_data: bool,
}

impl Common {
    fn options(&self, with_traffic: bool) -> Options {
        Options { with_traffic, keep_data: self.keep_data }
    }

    fn scenario(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.scenario, &self.overrides)?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }
}

fn on_loopback(scenario: &Scenario) -> Result<(Vec<Placement>, Ports)> {
    let scenario::Size { gateways, followers, ledger_replicas, zones, spare_gateways } = scenario.cluster;
    Shape { gateways, spare_gateways, followers, ledger_replicas, zones }.on_loopback()
}

fn on_hosts(scenario: &Scenario, file: &Path) -> Result<Vec<Placement>> {
    let size = &scenario.cluster;
    let list = read_text(file)?;
    let counts = [size.ledger_replicas, size.gateways + size.spare_gateways, size.followers];
    let names_roles = list.lines().any(|line| line.split('#').next().unwrap_or(line).split_whitespace().count() > 2);
    let [ledger_replicas, gateways, followers] = counts.map(|count| Some(count as u16).filter(|_| !names_roles));
    let deal = Deal { ledger_replicas, gateways, followers, zones: Some(size.zones as u16), first_port: None };
    let mut placements = deal.place(&list).with_context(|| format!("bad list of hosts {}", file.display()))?;
    for (role, count) in [Role::Ledger, Role::Gateway, Role::Follower].into_iter().zip(counts) {
        let listed = placements.iter().filter(|node| node.role == role).count();
        ensure!(listed == count, "the hosts have {listed} {} nodes, and the scenario has {count}", role.name());
    }
    let gateways = placements.iter_mut().filter(|node| node.role == Role::Gateway);
    gateways.skip(size.gateways).for_each(|spare| spare.spare = true);
    Ok(placements)
}

fn publish(parts: Vec<Part>, out: &Path) -> Result<()> {
    let report = Report::new(parts)?;
    let summary = report.write(out)?;
    let kinds: Vec<String> = report.violations.kinds().iter().map(ToString::to_string).collect();
    if !kinds.is_empty() {
        eprintln!("promises were broken: {}; see {}", kinds.join(", "), out.join("report.json").display());
    }
    print!("{summary}");
    std::process::exit((!kinds.is_empty()).into())
}

fn simulate(seed: u64, runs: u64, trace: bool) -> Result<()> {
    if trace {
        let plan = Plan::random(seed);
        println!("{plan:?}");
        let outcome = tidewater_sim::run(&plan, true);
        println!("{outcome:#?}");
        ensure!(outcome.violations.is_empty(), "a promise was broken");
        return Ok(());
    }
    let campaign = Campaign::run(seed..seed.checked_add(runs).context("the last seed is too large")?);
    println!("{campaign}");
    ensure!(campaign.failures.is_empty(), "promises were broken; see one with --seed N --trace");
    let missed = campaign.paths_never_run();
    ensure!(runs < COVERING_RUNS || missed.is_empty(), "these rare paths never ran: {}", missed.join(", "));
    Ok(())
}

fn execute(command: Command) -> Result<()> {
    match command {
        Command::Run(common) => {
            let scenario = common.scenario()?;
            let (placements, _ports) = on_loopback(&scenario)?;
            let run = Run::prepare(&scenario, placements, &common.out, None, common.options(true))?;
            let part = run.execute()?;
            drop(run);
            publish(vec![part], &common.out)
        }
        Command::Sim { seed, runs, trace } => simulate(seed, runs, trace),
        Command::Cluster { common, linger } => {
            let scenario = common.scenario()?;
            let (placements, _ports) = on_loopback(&scenario)?;
            let run = Run::prepare(&scenario, placements, &common.out, None, common.options(false))?;
            run.publish()?;
            println!("ready; measured time starts at {} (Unix ms)", run.measured_unix_ms());
            let unfired = run.play();
            println!("the faults are over");
            unfired.iter().for_each(|why| eprintln!("{why}"));
            std::thread::sleep(linger.map_or(Duration::MAX, Duration::from_secs));
            ensure!(unfired.is_empty(), "a fault never fired");
            Ok(())
        }
        Command::Host { common, hosts, me, start, data_root, linger } => {
            let scenario = common.scenario()?;
            let host = Host { name: &me, start_unix_ms: start * 1000, data_root: data_root.as_deref() };
            let run =
                Run::prepare(&scenario, on_hosts(&scenario, &hosts)?, &common.out, Some(host), common.options(true))?;
            let part = serde_json::to_string(&run.execute()?)?;
            tidewater_node::write_atomically(&common.out.join(Part::FILE), &part)?;
            println!("wrote {}", common.out.join(Part::FILE).display());
            std::thread::sleep(Duration::from_secs(linger));
            Ok(())
        }
        Command::Merge { parts, out } => {
            publish(parts.iter().map(|part| read_json(part)).collect::<Result<_>>()?, &out)
        }
        Command::Node { config } => wrapped::run(&config),
        Command::Exec { parent, command } => system::exec_tethered(parent, &command),
    }
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
