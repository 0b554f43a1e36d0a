//! `lookup` and `outcome`: where a transaction is, and whether it went through.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use tidewater_client::{
    Client, Fate, Level, Outcome, Preconfirmation, Promise, Transaction, unix_ms,
    wire::{Finding, Hex, StageTime},
};
use tidewater_rules::{Hash, Slot};

use super::{
    Network, Output,
    ledger::{describe, warn_if_stale},
    level_name,
    promise::print,
    read_preconfirmation,
};

#[derive(Args)]
pub struct Lookup {
    #[command(flatten)]
    network: Network,
    #[command(flatten)]
    output: Output,
    /// A transaction's id, for its stage and strongest preconfirmation, or a preconfirmation's file, for its fate.
    #[arg(value_name = "ID|PRECONFIRMATION.json")]
    what: String,
}

impl Lookup {
    pub async fn run(self) -> Result<()> {
        let client = self.network.client()?;
        let Ok(id) = self.what.parse::<Hash>() else { return self.print_fate(&client).await };
        let progress = client.progress(id).await?;
        let stages = describe_stages(&progress.stages);
        match progress.finding {
            Finding::Ordered { promise } => {
                print(&self.output, &with_transaction(&client, *promise).await?)?;
                if !stages.is_empty() {
                    remark!("{stages}");
                }
                Ok(())
            }
            Finding::Pending => bail!("transaction {id} is pending, and not saved yet: {stages}"),
            Finding::NeverOrdered => {
                bail!(
                    "the node says that transaction {id} expired without being ordered; \
                     `tidewater outcome {id} --expiry SLOT --node URL --genesis FILE` checks that"
                )
            }
            Finding::Unknown { why } => bail!(
                "the node cannot tell whether transaction {id} was ordered: {}; \
                 `tidewater outcome {id} --expiry SLOT --node URL --genesis FILE` settles it",
                why.replace(char::is_control, " ")
            ),
        }
    }

    async fn print_fate(&self, client: &Client) -> Result<()> {
        let (what, path) = (&self.what, Path::new(&self.what));
        ensure!(what == "-" || path.exists(), "{what} is neither a transaction's id (64 hex digits) nor a file");
        let read = read_preconfirmation(path, client.verifier())?;
        let (block, fate) = client.fate_as_of(&read.evidence).await?;
        warn_if_stale(client, &block);
        if !matches!(fate, Fate::Pending | Fate::Settled) {
            remark!(
                "note: the transaction may have been ordered again; \
                `tidewater outcome ID --expiry SLOT --node URL --genesis FILE` tells"
            );
        }
        self.output.print(&fate, || describe(fate))
    }
}

/// For example "received 2.1 s ago; saved 14.2 ms later; final 640.0 ms later".
fn describe_stages(stages: &[StageTime]) -> String {
    let Some(received) = stages.first() else { return String::new() };
    let mut parts = vec![format!("received {} ago", span((unix_ms() * 1000).saturating_sub(received.unix_us)))];
    for [before, after] in stages.array_windows() {
        let name = format!("{:?}", after.stage).to_lowercase();
        parts.push(format!("{name} {} later", span(after.unix_us.saturating_sub(before.unix_us))));
    }
    parts.join("; ")
}

fn span(micros: u64) -> String {
    let ms = micros as f64 / 1000.0;
    if ms < 1000.0 { format!("{ms:.1} ms") } else { format!("{:.1} s", ms / 1000.0) }
}

/// Adds the transaction itself, which a claim needs, if the node's log has it.
async fn with_transaction(client: &Client, promise: Promise) -> Result<Preconfirmation> {
    let page = client.read(promise.index, Level::Saved).await.ok().flatten();
    let transaction = page.and_then(|page| page.entries(promise.index).next()).map(|entry| entry.transaction);
    let transaction = transaction.filter(|transaction| transaction.id() == promise.id);
    Ok(client.preconfirmation(promise, transaction.as_ref()).await?)
}

#[derive(Args)]
pub struct Settle {
    #[command(flatten)]
    network: Network,
    /// The transaction's expiry, as `send` printed it. Only an id needs it.
    #[arg(long, value_name = "SLOT")]
    expiry: Option<Slot>,
    /// How long to go on without coming nearer to an answer. A transaction can stay valid for a minute.
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: u64,
    #[command(flatten)]
    output: Output,
    /// The transaction's id, or the whole transaction in hex.
    #[arg(value_name = "ID|TRANSACTION")]
    what: String,
}

impl Settle {
    fn id_and_expiry(&self) -> Result<(Hash, Slot)> {
        if let Ok(id) = self.what.parse::<Hash>() {
            return Ok((id, self.expiry.context("an id needs --expiry, which says in which slots to look")?));
        }
        let transaction = self.what.parse::<Hex>().ok().and_then(|bytes| Transaction::parse(bytes.0).ok());
        let transaction = transaction.context("give a transaction's id (64 hex digits), or all of it in hex")?;
        let expiry = transaction.fields().expiry();
        ensure!(self.expiry.is_none_or(|given| given == expiry), "the transaction's own expiry is {expiry}");
        Ok((transaction.id(), expiry))
    }

    pub async fn run(self) -> Result<()> {
        let (id, expiry) = self.id_and_expiry()?;
        let client = self.network.client()?.with_timeout(Duration::from_secs(self.timeout));
        match client.outcome_of(id, expiry).await? {
            Outcome::Ordered(promise) => {
                let (index, level) = (promise.index, promise.level());
                let preconfirmation = with_transaction(&client, *promise).await?;
                let value =
                    json!({ "outcome": "ordered", "id": id, "index": index, "preconfirmation": preconfirmation });
                self.output
                    .print(&value, || format!("ordered: transaction {id} is {} at index {index}", level_name(level)))
            }
            Outcome::NeverOrdered => {
                self.output.print(&json!({ "outcome": "never_ordered", "id": id, "expiry": expiry }), || {
                    format!(
                        "never ordered: transaction {id} expired after slot {expiry}, so it is safe to sign it again"
                    )
                })
            }
        }
    }
}
