//! The `tidewater` command.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tidewater_node::Config;

/// A sequencing network with signed preconfirmations.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Work with a node's configuration file.
    #[command(subcommand)]
    Config(ConfigCommand),
}

#[derive(Subcommand)]
enum ConfigCommand {
    /// Print every setting with its default.
    Defaults,
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Config(ConfigCommand::Defaults) => print!("{}", Config::default().to_toml()?),
    }
    Ok(())
}

fn main() -> ExitCode {
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
