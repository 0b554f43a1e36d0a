//! `tidewater-lab`: measures Tidewater and tries to break it. docs/internals/lab.md is its manual.

mod bridge;
mod chain;
mod check;
mod claims;
mod clock;
mod cluster;
mod faults;
mod floor;
mod load;
mod measure;
mod observe;
mod packed;
mod record;
mod report;
mod rewinds;
mod run;
mod scenario;
mod simulate;
mod site;
mod system;
mod trace;
mod wrapped;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tidewater_node::{read_json, read_text};
use tidewater_sim::{Campaign, Mix, Plan};

use crate::{
    report::{Part, Report},
    run::{Host, Options, Run},
    scenario::Scenario,
};

/// That of `tidewater`, so that a wrapped node behaves like a plain one.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What one simulated node frees, the next soon needs. So the memory is kept, and in huge pages, which spares page faults.
fn tune_allocator_for_simulation() {
    use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay, mi_option_set};
    const NEVER: libc::c_long = -1;
    const ZERO: libc::c_ulong = 0;
    // SAFETY: these calls take only numbers, and no other thread allocates yet.
    unsafe {
        mi_option_set(mi_option_purge_delay, NEVER);
        mi_option_set(mi_option_allow_thp, 1);
        libc::prctl(libc::PR_SET_THP_DISABLE, ZERO, ZERO, ZERO, ZERO);
    }
}

/// A campaign of this many seeds has to reach every rare path.
const COVERING_RUNS: u64 = 1_000;

#[derive(Parser)]
#[command(version, about = "Measures Tidewater and tries to break it")]
enum Command {
    /// Run a scenario on this machine, check it, and write DIR/report.json. Fails if a promise was broken.
    Run(Common),
    /// Run a scenario in virtual time, with the same checks and report. A seed replays exactly.
    Simulate {
        #[command(flatten)]
        play: Play,
        /// What the machines' work costs, as `costs` prints it [default: that of the scenario's cluster.machines]
        #[arg(long, value_name = "FILE")]
        costs: Option<PathBuf>,
    },
    /// Measure what `simulate` charges for each kind of work on a machine like this one, and print it as a file of costs.
    Costs {
        /// Where `tidewater-lab echo` listens, on another machine in the same place.
        #[arg(long, value_name = "IP:PORT")]
        peer: SocketAddr,
        /// A folder on the disk to be measured.
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
    /// Send every datagram back, for `costs`. Listen on a private network only.
    Echo {
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
    },
    /// Carry the ledger's links between QUIC and plain TCP, for scripts that speak to a replica or stand before one.
    Bridge(bridge::Args),
    /// Serve a devnet's feed with branches that lose, to test how an engine rewinds. Prints the URL to read from.
    Rewinds(rewinds::Args),
    /// Run the nodes' logic under simulated time, network and disks, with random faults. Fails if a promise was broken.
    Sim {
        /// The faults: `crashes`, `liars` for every lie among crashes, `losses` for many lost disks and a sign-off, or `denials` for liars beside lost disks.
        #[arg(long, value_name = "MIX", default_value = "crashes")]
        mix: Mix,
        /// The first seed.
        #[arg(long, value_name = "N", default_value_t = 1)]
        seed: u64,
        /// How many seeds, from the first on.
        #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
        runs: u64,
        /// Print the plan, the faults and the nodes' events of the first seed, and run no other.
        #[arg(long)]
        trace: bool,
        /// Draw the plans as releases up to 0.3.0 did, to replay a seed that a test or the journal names.
        #[arg(long)]
        pinned: bool,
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
        /// Each node of a host takes the next two ports from here, and the probes the one below [default: one that follows from --start]
        #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(2..))]
        first_port: Option<u16>,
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
    Exec { parent: i32, niceness: i32, command: Vec<String> },
}

#[derive(clap::Args)]
struct Play {
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// For the results, and the folders of real nodes.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Instead of the scenario's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Override a key, such as `network.loss_percent=5`, or `rate`, `duration`, `gateways` or `followers`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    play: Play,
    /// Do not delete the nodes' data at the end.
    #[arg(long)]
    keep_data: bool,
}

impl Common {
    fn options(&self, with_traffic: bool) -> Options {
        Options { with_traffic, keep_data: self.keep_data }
    }
}

impl Play {
    fn scenario(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.scenario, &self.overrides)?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }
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

fn campaign(mix: Mix, seed: u64, runs: u64, trace: bool, pinned: bool) -> Result<()> {
    let plan = |seed| if pinned { Plan::pinned(seed, mix) } else { Plan::of(seed, mix) };
    if trace {
        let plan = plan(seed);
        println!("{plan:?}");
        let outcome = tidewater_sim::run(&plan, true);
        println!("{outcome:#?}");
        ensure!(outcome.violations.is_empty(), "a promise was broken");
        return Ok(());
    }
    let campaign = Campaign::run(seed..seed.checked_add(runs).context("the last seed is too large")?, plan);
    println!("{campaign}");
    ensure!(campaign.failures.is_empty(), "promises were broken; see one with the same --mix and --seed N --trace");
    let missed = campaign.paths_never_run(mix);
    ensure!(runs < COVERING_RUNS || missed.is_empty(), "these rare paths never ran: {}", missed.join(", "));
    Ok(())
}

fn execute(command: Command) -> Result<()> {
    match command {
        Command::Run(common) => {
            let scenario = common.play.scenario()?;
            let (placements, _ports) = scenario.cluster.shape().on_loopback()?;
            let run = Run::prepare(&scenario, placements, &common.play.out, None, common.options(true))?;
            let part = run.execute()?;
            drop(run);
            publish(vec![part], &common.play.out)
        }
        Command::Simulate { play, costs } => {
            tune_allocator_for_simulation();
            costs.as_deref().map(simulate::load_costs).transpose()?;
            let scenario = play.scenario()?;
            let replaces_programs = scenario.faults.iter().any(|fault| fault.action.replaces_program());
            ensure!(!replaces_programs, "a simulation has only one program; `run` plays upgrades");
            publish(vec![simulate::simulate(&scenario)?], &play.out)
        }
        Command::Costs { peer, dir } => simulate::benchmark::measure(peer, &dir).map(|costs| print!("{costs}")),
        Command::Bridge(args) => bridge::run(args),
        Command::Rewinds(args) => rewinds::run(args),
        Command::Echo { listen } => simulate::benchmark::echo(listen),
        Command::Sim { mix, seed, runs, trace, pinned } => campaign(mix, seed, runs, trace, pinned),
        Command::Cluster { common, linger } => {
            let scenario = common.play.scenario()?;
            let (placements, _ports) = scenario.cluster.shape().on_loopback()?;
            let run = Run::prepare(&scenario, placements, &common.play.out, None, common.options(false))?;
            run.publish()?;
            println!("ready; measured time starts at {} (Unix ms)", run.measured_unix_ms());
            let unfired = run.play();
            println!("the faults are over");
            unfired.iter().for_each(|why| eprintln!("{why}"));
            std::thread::sleep(linger.map_or(Duration::MAX, Duration::from_secs));
            ensure!(unfired.is_empty(), "a fault never fired");
            Ok(())
        }
        Command::Host { common, hosts, me, start, first_port, data_root, linger } => {
            let scenario = common.play.scenario()?;
            let placements = cluster::on_hosts(&scenario, &read_text(&hosts)?, first_port, start)
                .with_context(|| format!("bad list of hosts {}", hosts.display()))?;
            let _ports = cluster::claim_ports(&placements, &me)?;
            let host = Host { name: &me, start_unix_ms: start * 1000, data_root: data_root.as_deref() };
            let run = Run::prepare(&scenario, placements, &common.play.out, Some(host), common.options(true))?;
            let part = serde_json::to_string(&run.execute()?)?;
            tidewater_node::write_atomically(&common.play.out.join(Part::FILE), &part)?;
            println!("wrote {}", common.play.out.join(Part::FILE).display());
            std::thread::sleep(Duration::from_secs(linger));
            Ok(())
        }
        Command::Merge { parts, out } => {
            publish(parts.iter().map(|part| read_json(part)).collect::<Result<_>>()?, &out)
        }
        Command::Node { config } => wrapped::run(&config),
        Command::Exec { parent, niceness, command } => system::exec_tethered(parent, niceness, &command),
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
