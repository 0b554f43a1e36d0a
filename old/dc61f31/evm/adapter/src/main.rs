//! The command line of `tidewater-evm`.

use std::io::{IsTerminal, Write, stderr, stdout};

use alloy_primitives::Address;
use clap::Parser;
use tidewater_evm::{devnet, genesis, service};
use tracing_subscriber::EnvFilter;

/// Ethereum wallets and an execution client on top of Tidewater
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a Tidewater devnet, an engine and this adapter, with ten funded accounts
    Devnet(devnet::Args),
    /// Serve wallets, and have an engine execute the log. Prints its URL. It is safe to kill
    Run(service::Args),
    /// Print an Ethereum genesis file for the engines of a new chain
    Genesis {
        #[arg(long, value_name = "N")]
        chain_id: u64,
        /// The accounts that begin with 10,000 ether each
        #[arg(required = true)]
        accounts: Vec<Address>,
    },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(stderr().is_terminal());
    // Reporting a failed write of the log would panic, as on a full disk.
    log.with_writer(stderr).log_internal_errors(false).init();
    match Command::parse() {
        Command::Devnet(args) => devnet::run(args).await,
        Command::Run(args) => service::run(args).await,
        Command::Genesis { chain_id, accounts } => {
            Ok(writeln!(stdout(), "{:#}", genesis::with_funds(chain_id, accounts))?)
        }
    }
}
