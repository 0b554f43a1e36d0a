//! Compares message patterns for a sequencer's saving path. docs/reference/lab.md says what is modelled.

mod disk;
mod duty;
mod link;
mod net;
mod node;
mod plan;
mod report;
mod slot;
mod util;

use std::{
    fs, io,
    net::UdpSocket,
    os::fd::OwnedFd,
    path::PathBuf,
    process::{Child, Command, ExitStatus},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
enum Cli {
    /// Runs one gateway through every run of a plan.
    Node(node::Args),
    /// Prints one row for each run in the nodes' output files.
    Merge { files: Vec<PathBuf> },
    /// Runs a plan on processes of this machine, and prints the rows.
    Local(Local),
    /// Lists the flags that a line of a plan may have.
    Flags,
}

#[derive(clap::Args)]
struct Local {
    #[arg(long)]
    plan: PathBuf,
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(16..=256))]
    nodes: u16,
    /// Takes the nodes' output, and a journal of 16 MiB for each.
    #[arg(long)]
    dir: PathBuf,
    /// Flags added to every run, such as `-- --delay`.
    #[arg(last = true)]
    extra: Vec<String>,
}

/// Each node inherits its socket, so nobody else can take the port between its choice and its use.
fn local(args: Local) -> Result<()> {
    plan::read(&args.plan, &args.extra)?;
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
    let sockets = (0..args.nodes).map(|_| UdpSocket::bind("127.0.0.1:0")).collect::<io::Result<Vec<_>>>()?;
    let lines: Result<String> = sockets.iter().map(|socket| Ok(format!("{}\n", socket.local_addr()?))).collect();
    let hosts = args.dir.join("hosts");
    fs::write(&hosts, lines?)?;
    let start = (util::clock(libc::CLOCK_REALTIME) / util::SECOND + 5).to_string();
    let (mut children, mut outs) = (Vec::new(), Vec::new());
    for (i, socket) in sockets.into_iter().enumerate() {
        let (mut node, out) = (Command::new(std::env::current_exe()?), args.dir.join(format!("{i}.json")));
        node.args(["node", "--socket-on-stdin", "--index", &i.to_string(), "--start", &start]);
        node.arg("--hosts").arg(&hosts).arg("--plan").arg(&args.plan).arg("--data").arg(&args.dir);
        children.push(node.arg("--out").arg(&out).arg("--").args(&args.extra).stdin(OwnedFd::from(socket)).spawn()?);
        outs.push(out);
    }
    let statuses = children.iter_mut().map(Child::wait).collect::<io::Result<Vec<_>>>()?;
    ensure!(statuses.iter().all(ExitStatus::success), "a node has failed");
    report::merge(&outs)
}

fn main() {
    let outcome = match Cli::parse() {
        Cli::Node(args) => node::main(args),
        Cli::Merge { files } => report::merge(&files),
        Cli::Local(args) => local(args),
        Cli::Flags => <plan::Run as clap::CommandFactory>::command().print_long_help().map_err(Into::into),
    };
    if let Err(error) = outcome {
        eprintln!("shapes: {error:#}");
        std::process::exit(1);
    }
}
