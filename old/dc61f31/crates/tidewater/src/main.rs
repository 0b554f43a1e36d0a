//! The `tidewater` command.

#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod output;

mod demo;
mod devnet;
mod funding;
mod operator;
mod supervisor;
mod user;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sequencing network with signed preconfirmations.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small cluster, kill its leader, and see that every promise settles.
    Demo,
    /// Run a whole cluster on this machine, each node as its own process.
    Devnet(devnet::Args),
    #[command(flatten)]
    User(user::Command),
    #[command(flatten)]
    Operator(operator::Command),
}

/// Runs on the main thread, which child processes are tied to.
fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Demo => block_on(demo::run()),
        Command::Devnet(args) => block_on(devnet::run(args)),
        Command::User(command) => command.run(),
        Command::Operator(command) => command.run(),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            remark!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
