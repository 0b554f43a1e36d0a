//! `tidewater rules`: seeing and ordering the rules and settings that coming epochs run under.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, AdoptionStatus, VOTE_RULES, Vote};
use tidewater_ledger_client::Client;
use tidewater_rules::{Attesters, Fees, Money, PublicKey, Terms};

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
    /// The public key of an attester, who is trusted with the deposits. Repeat it to name them all.
    #[arg(long, value_name = "KEY")]
    attester: Vec<PublicKey>,
    /// How many blocks the attesters' results wait before withdrawals are paid by them [at first: a day's]
    #[arg(long, value_name = "N")]
    delay_blocks: Option<u64>,
    /// A new number voids the attesters' results and ends a dispute, as any other change of theirs does.
    #[arg(long, value_name = "N")]
    attester_round: Option<u32>,
    /// Whether gateways pay for their bytes. Any of the four options below turns that on too.
    #[arg(long, value_name = "on|off", hide_possible_values = true, value_parser = clap::builder::BoolishValueParser::new())]
    fees: Option<bool>,
    /// What each gateway may bring for nothing [at first: 16384]
    #[arg(long, value_name = "N")]
    free_bytes_per_s: Option<u64>,
    /// The price rises while the log grows faster than this [at first: 16777216]
    #[arg(long, value_name = "N")]
    target_bytes_per_s: Option<u64>,
    /// The lowest price of a MiB [at first: a 150th of the highest]
    #[arg(long, value_name = "AMOUNT")]
    least_price: Option<u64>,
    /// The highest [at first, and at most: a 65536th of the stake]
    #[arg(long, value_name = "AMOUNT")]
    most_price: Option<u64>,
}

impl Changes {
    pub fn vote(&self, status: &AdoptionStatus, block_ms: u64) -> Result<Vote> {
        let coming = status.coming_terms();
        let Money { attesters, fees } = coming.money()?;
        let stake = self.stake.unwrap_or(coming.stake);
        let money = Money { attesters: self.attesters(attesters, block_ms)?, fees: self.fees(fees, stake)? };
        let terms = Terms {
            rules: self.version.unwrap_or(coming.rules),
            stake,
            lookahead_slots: self.lookahead_slots.unwrap_or(coming.lookahead_slots),
            claim_blocks: self.claim_blocks.unwrap_or(coming.claim_blocks),
            extension: money.to_extension(),
        };
        terms.money()?;
        Ok(status.vote_for(terms))
    }

    fn fees(&self, coming: Option<Fees>, stake: u64) -> Result<Option<Fees>> {
        let settings = [self.free_bytes_per_s, self.target_bytes_per_s, self.least_price, self.most_price];
        let has_settings = settings.iter().any(Option::is_some);
        ensure!(self.fees != Some(false) || !has_settings, "--fees off goes with no other option of the fees");
        let (usual, old) = (Fees::for_stake(stake), coming.unwrap_or(Fees::for_stake(stake)));
        // A lower stake takes the prices down with it.
        let most_price = self.most_price.unwrap_or(old.most_price.min(usual.most_price));
        Ok(self.fees.unwrap_or(coming.is_some() || has_settings).then_some(Fees {
            free_bytes_per_s: self.free_bytes_per_s.unwrap_or(old.free_bytes_per_s),
            target_bytes_per_s: self.target_bytes_per_s.unwrap_or(old.target_bytes_per_s),
            least_price: self.least_price.unwrap_or(old.least_price.min(most_price)),
            most_price,
        }))
    }

    fn attesters(&self, coming: Option<Attesters>, block_ms: u64) -> Result<Option<Attesters>> {
        let named = (!self.attester.is_empty()).then(|| Attesters::new(self.attester.clone(), block_ms));
        let Some(old) = coming.or(named.clone()) else {
            ensure!(self.delay_blocks.is_none() && self.attester_round.is_none(), "name the attesters with --attester");
            return Ok(None);
        };
        Ok(Some(Attesters {
            keys: named.map_or(old.keys, |named| named.keys),
            delay_blocks: self.delay_blocks.unwrap_or(old.delay_blocks),
            round: self.attester_round.unwrap_or(old.round),
        }))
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
        Command::Adopt { node, changes, retry } => {
            cast(&node, retry, |status, block_ms| changes.vote(status, block_ms)).await
        }
        Command::Keep { node, retry } => cast(&node, retry, |status, _| Ok(keep(status))).await,
    }
}

async fn cast(
    node: &NodeArgs,
    VoteRetry { retry, vote }: VoteRetry,
    make: impl FnOnce(&AdoptionStatus, u64) -> Result<Vote>,
) -> Result<()> {
    let config = node.gateway()?;
    let (ledger, key) = (Client::new(read_genesis(&config.genesis)?), keys::load(&config.key)?);
    let status = ledger.latest_adoption().await?;
    let vote = vote.map_or_else(|| make(&status, ledger.genesis().block_ms), Ok)?;
    let (repeat, bare) =
        (Repeat::as_typed().with("--vote", serde_json::to_string(&vote)?), Action::Adopt(vote.to.clone()));
    if status.terms.rules >= VOTE_RULES {
        retry.place(&ledger, &key, Action::Vote(vote.clone()), &[bare], repeat).await?;
    } else {
        // Under these rules the ledger is told only the terms, and cannot check this itself.
        vote.require_open(&status.terms, status.ordered.as_ref()).context("the vote is not sent again")?;
        retry.place(&ledger, &key, bare, &[], repeat).await?;
    }
    say!(
        "Voted for {}. It takes {} such votes; `tidewater rules show --genesis FILE` counts them.",
        words(&vote.to),
        status.quorum
    );
    Ok(())
}

/// Says all that the terms hold, since an owner signs a vote on the strength of it.
pub fn words(terms @ Terms { rules, stake, lookahead_slots, claim_blocks, extension }: &Terms) -> String {
    let further = match terms.money() {
        Ok(Money { attesters, fees }) => {
            let parts = attesters.iter().map(attester_words).chain(fees.iter().map(fee_words));
            parts.map(|part| format!(", {part}")).collect()
        }
        _ => format!(", further settings that this program cannot read: {}", hex::encode(extension)),
    };
    format!("version {rules}, stake {stake}, lookahead_slots {lookahead_slots}, claim_blocks {claim_blocks}{further}")
}

fn fee_words(Fees { free_bytes_per_s, target_bytes_per_s, least_price, most_price }: &Fees) -> String {
    let rates = format!("free_bytes_per_s {free_bytes_per_s}, target_bytes_per_s {target_bytes_per_s}");
    format!("fees with {rates}, least_price {least_price}, most_price {most_price}")
}

pub fn attester_words(Attesters { keys, delay_blocks, round }: &Attesters) -> String {
    let keys = Vec::from_iter(keys.iter().map(PublicKey::to_string)).join(" ");
    format!("attesters {keys}, delay_blocks {delay_blocks}, attester_round {round}")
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
