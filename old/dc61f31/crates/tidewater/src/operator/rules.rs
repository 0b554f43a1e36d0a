//! `tidewater rules`: seeing and ordering the rules and settings that coming epochs run under.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, AdoptionStatus, VOTE_RULES, Vote};
use tidewater_ledger_client::Client;
use tidewater_rules::Terms;

use super::{
    NodeArgs,
    membership::{Repeat, Retry},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the newest rules and settings, the votes for others, and who runs what.
    Show {
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Vote for other rules or settings. A quorum's votes for the very same ones order them.
    ///
    /// What you leave out stays as it is, or as it has been ordered. A higher version cannot be undone once the
    /// ledger has published it, and clients that lack it can verify nothing from then on.
    Adopt {
        #[command(flatten)]
        node: NodeArgs,
        #[command(flatten)]
        changes: Changes,
        #[command(flatten)]
        retry: VoteRetry,
    },
    /// Take your vote back. If a quorum does this, so is an order that has not been carried out.
    Keep {
        #[command(flatten)]
        node: NodeArgs,
        #[command(flatten)]
        retry: VoteRetry,
    },
}

#[derive(clap::Args)]
pub struct VoteRetry {
    #[command(flatten)]
    retry: Retry,
    /// The vote of that earlier command, as it printed it. The same options may mean another by now.
    #[arg(long, value_name = "JSON", requires = "order", value_parser = |text: &str| serde_json::from_str::<Vote>(text))]
    vote: Option<Vote>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Changes {
    /// The version of the rules.
    #[arg(long, value_name = "N")]
    version: Option<u32>,
    /// What a new gateway must stake.
    #[arg(long, value_name = "AMOUNT")]
    stake: Option<u64>,
    /// How far ahead the ledger keeps the schedule.
    #[arg(long, value_name = "N")]
    lookahead_slots: Option<u64>,
    /// How many blocks a first window for claims lasts.
    #[arg(long, value_name = "N")]
    claim_blocks: Option<u64>,
}

impl Changes {
    pub fn vote(&self, status: &AdoptionStatus) -> Vote {
        let terms = status.coming_terms().clone();
        status.vote_for(Terms {
            rules: self.version.unwrap_or(terms.rules),
            stake: self.stake.unwrap_or(terms.stake),
            lookahead_slots: self.lookahead_slots.unwrap_or(terms.lookahead_slots),
            claim_blocks: self.claim_blocks.unwrap_or(terms.claim_blocks),
            ..terms
        })
    }
}

pub fn keep(status: &AdoptionStatus) -> Vote {
    status.vote_for(status.terms.clone())
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Show { genesis, json } => {
            let status = Client::new(read_genesis(&genesis)?).adoption().await?;
            show!("{}", if json { serde_json::to_string(&status)? } else { describe(&status) })?;
            Ok(())
        }
        Command::Adopt { node, changes, retry } => cast(&node, retry, |status| changes.vote(status)).await,
        Command::Keep { node, retry } => cast(&node, retry, keep).await,
    }
}

async fn cast(
    node: &NodeArgs,
    VoteRetry { retry, vote }: VoteRetry,
    make: impl FnOnce(&AdoptionStatus) -> Vote,
) -> Result<()> {
    let config = node.gateway()?;
    let (ledger, key) = (Client::new(read_genesis(&config.genesis)?), keys::load(&config.key)?);
    let status = ledger.latest_adoption().await?;
    let vote = vote.unwrap_or_else(|| make(&status));
    let (repeat, bare) =
        (Repeat::as_typed().with("--vote", serde_json::to_string(&vote)?), Action::Adopt(vote.to.clone()));
    if status.terms.rules >= VOTE_RULES {
        retry.place(&ledger, &key, Action::Vote(vote.clone()), &[bare], repeat).await?;
    } else {
        // Under these rules the ledger is told only the terms, and cannot check this itself.
        vote.require_open(&status.terms, status.ordered.as_ref()).context("the vote is not sent again")?;
        retry.place(&ledger, &key, bare, &[], repeat).await?;
    }
    say!("Voted for {}. It takes {} such votes; `tidewater rules show` counts them.", words(&vote.to), status.quorum);
    Ok(())
}

pub fn words(Terms { rules, stake, lookahead_slots, claim_blocks, .. }: &Terms) -> String {
    format!("version {rules}, stake {stake}, lookahead_slots {lookahead_slots}, claim_blocks {claim_blocks}")
}

fn describe(status: &AdoptionStatus) -> String {
    let mut lines = vec![format!("From slot {}: {}.", status.first_slot, words(&status.terms))];
    for (terms, voters) in &status.votes {
        lines.push(format!("{} of {} votes for {}: {}.", voters.len(), status.quorum, words(terms), voters.join(", ")));
    }
    let not_ready = Vec::from_iter(status.not_ready());
    if let Some(ordered) = &status.ordered {
        lines.push(format!("Ordered in block {}: {}.", ordered.height, words(&ordered.terms)));
        if let Some(height) = ordered.drop_height.filter(|_| !not_ready.is_empty()) {
            lines.push(format!(
                "Gateways that lag are dropped from block {height} on; this is block {}.",
                status.height
            ));
        }
    }
    if !not_ready.is_empty() {
        lines.push(format!("Not ready: {}.", not_ready.join(", ")));
    }
    lines.extend(status.programs().iter().map(|program| format!("Release {program}.")));
    lines.join("\n")
}
