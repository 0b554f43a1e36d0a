//! The commands for users. All but `status` verify what they print from the genesis file.

mod feed;
mod ledger;
mod log;
mod outcome;
mod payload;
mod promise;
mod status;

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum};
use serde::Serialize;
use tidewater_client::{Client, Level, Preconfirmation, Rpc, Transaction, Verifier, keys, read_genesis};

pub use self::payload::Payload;

#[derive(Subcommand)]
pub enum Command {
    /// Make a key, or show its public half.
    #[command(subcommand)]
    Key(KeyCommand),
    /// Sign and submit a transaction, and print its verified preconfirmation.
    Send(promise::Send),
    /// Check a preconfirmation against the genesis file.
    Verify(promise::Verify),
    /// Find a transaction by its id, or tell the fate of a preconfirmation.
    Lookup(outcome::Lookup),
    /// Settle whether a transaction went through: ordered, or never to be.
    Outcome(outcome::Settle),
    /// Print verified entries of the log, one a line.
    Log(log::Log),
    /// Print the verified feed for an execution engine: slots, messages, fragments, and how firm they are.
    Feed(feed::Feed),
    /// Show what a node says about itself.
    Status(status::Status),
    /// Claim compensation for a preconfirmation that was broken.
    Claim(ledger::Claim),
    /// Show a key's balance on the base ledger.
    Balance(ledger::Balance),
    /// List the proofs of lying that a node holds.
    Offences(ledger::Offences),
    /// Check a proof of lying against the genesis file, offline.
    VerifyOffence(ledger::VerifyOffence),
}

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Write a new key to a file that only you can read, and print its public key. Never overwrites.
    New(KeyFile),
    /// Print the public key of a key file.
    Show(KeyFile),
}

#[derive(Args)]
pub struct KeyFile {
    file: PathBuf,
    #[command(flatten)]
    output: Output,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let outcome = crate::block_on(async {
            match self {
                Command::Key(KeyCommand::New(key)) => key.print(keys::create),
                Command::Key(KeyCommand::Show(key)) => key.print(keys::load),
                Command::Send(command) => command.run().await,
                Command::Verify(command) => command.run().await,
                Command::Lookup(command) => command.run().await,
                Command::Outcome(command) => command.run().await,
                Command::Log(command) => command.run().await,
                Command::Feed(command) => command.run().await,
                Command::Status(command) => command.run().await,
                Command::Claim(command) => command.run().await,
                Command::Balance(command) => command.run().await,
                Command::Offences(command) => command.run().await,
                Command::VerifyOffence(command) => command.run(),
            }
        });
        // A reader such as `head` has seen enough.
        let is_closed_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
        outcome.or_else(|error| if error.downcast_ref().is_some_and(is_closed_pipe) { Ok(()) } else { Err(error) })
    }
}

impl KeyFile {
    fn print(self, open: fn(&Path) -> io::Result<tidewater_client::SecretKey>) -> Result<()> {
        let public = open(&self.file)?.public();
        self.output.print(&serde_json::json!({ "public": public }), || public.to_string())
    }
}

#[derive(Args)]
struct Network {
    /// A node's API. Give it several times to fail over.
    #[arg(long, value_name = "URL", required = true)]
    node: Vec<String>,
    /// The chain's genesis file: the only thing that is trusted.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Fail over to the gateways of the genesis file too.
    #[arg(long)]
    failover: bool,
}

impl Network {
    fn client(&self) -> Result<Client> {
        let (genesis, mut urls) = (read_genesis(&self.genesis)?, self.node.clone());
        urls.extend(Client::gateway_urls(&genesis).filter(|_| self.failover).map(String::from));
        Ok(Client::new(genesis, urls)?)
    }

    /// The command that settles whether `transaction` went through, in backquotes. It leaves out the URLs' credentials.
    fn outcome_command(&self, transaction: &Transaction) -> String {
        let mut words = format!("tidewater outcome {} --expiry {}", transaction.id(), transaction.fields().expiry());
        let urls = self.node.iter().filter_map(|url| Some(("--node", Rpc::new(url).ok()?.url())));
        for (option, value) in urls.chain([("--genesis", self.genesis.display().to_string())]) {
            words += &format!(" {option} {}", shlex::try_quote(&value).unwrap_or_default());
        }
        let failover = if self.failover { " --failover" } else { "" };
        let has_credentials = self.node.iter().any(|url| url.contains(['@', '?']));
        format!("`{words}{failover}`{}", if has_credentials { ", with your credentials in the URL" } else { "" })
    }
}

#[derive(Args)]
struct Output {
    /// Print JSON alone.
    #[arg(long)]
    json: bool,
}

impl Output {
    fn print(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text() };
        Ok(writeln!(io::stdout(), "{line}")?)
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum LevelName {
    Signed,
    Saved,
    Final,
    Settled,
}

impl From<LevelName> for Level {
    fn from(name: LevelName) -> Level {
        [Level::Signed, Level::Saved, Level::Final, Level::Settled][name as usize]
    }
}

fn level_name(level: Level) -> String {
    format!("{level:?}").to_lowercase()
}

/// Reads a file, or standard input for `-`.
pub fn read_text(path: &Path) -> Result<String> {
    if path == Path::new("-") {
        let text = io::read_to_string(io::stdin()).context("cannot read standard input")?;
        return Ok(text.trim_start_matches('\u{feff}').to_owned());
    }
    tidewater_node::read_text(path)
}

fn read_preconfirmation(path: &Path, verifier: &Verifier) -> Result<Preconfirmation> {
    let checked = Preconfirmation::from_json(&read_text(path)?).and_then(|read| read.verify(verifier).map(|()| read));
    checked.with_context(|| format!("{} is not valid for this genesis file", path.display()))
}
