//! `send` and `verify`.

mod pipe;

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use serde_json::json;
use tidewater_client::{Client, Error, Level, Preconfirmation, Verifier, keys, read_genesis};
use tidewater_rules::{Predecessor, Slot, Transaction};

use super::{LevelName, Network, Output, Payload, level_name};
use crate::supervisor::until_interrupted;

#[derive(Args)]
pub struct Send {
    #[command(flatten)]
    network: Network,
    /// The sender's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[arg(long, value_name = "LEVEL", default_value = "saved")]
    wait: LevelName,
    /// How long to try. By default 15 s, or 90 s for settled.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: Option<u64>,
    /// The transaction's nonce. By default the time in microseconds, so that each send is a new transaction.
    #[arg(long)]
    nonce: Option<u64>,
    /// A transaction that this one must follow in the log: a file with its preconfirmation, or ID:EXPIRY.
    #[arg(long, value_name = "PREDECESSOR")]
    after: Option<String>,
    /// Read requests such as {"payload": "pay Bob 5", "tag": 7} from standard input, one a line, and print a JSON line for each.
    #[arg(long, conflicts_with_all = ["payload", "hex", "file", "nonce", "after"])]
    pipe: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    payload: Option<Payload>,
}

impl Send {
    pub async fn run(self) -> Result<()> {
        let (level, key) = (Level::from(self.wait), keys::load(&self.key)?);
        let payload = self.payload.as_ref().map(Payload::bytes).transpose()?;
        let timeout = self.timeout.unwrap_or(if level == Level::Settled { 90 } else { 15 });
        let client = self.network.client()?.with_timeout(Duration::from_secs(timeout));
        let Some(payload) = payload else { return pipe::Pipe { client, key, level }.run().await };
        let nonce = self.nonce.unwrap_or(SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64);
        let transaction = match &self.after {
            Some(after) => {
                let after = read_predecessor(after, client.verifier())?;
                client.sign_after(&key, nonce, after, &payload).await.context("nothing was sent")?
            }
            None => client.sign(&key, nonce, &payload).await.context("nothing was sent")?,
        };
        let id = transaction.id();
        let doubt = |why: &dyn Display| {
            anyhow!("{why}\nSending again could pay twice. First run {}.", self.network.outcome_command(&transaction))
        };
        let submitted = until_interrupted(async { Ok(client.submit_new(&transaction, level).await) }).await?;
        let show = async |promise| print(&self.output, &client.preconfirmation(promise, Some(&transaction)).await?);
        let (broken, failure) = match submitted {
            Some(Ok(promise)) => {
                return show(promise)
                    .await
                    .with_context(|| format!("transaction {id} has a promise, which cannot be printed"));
            }
            Some(Err(ref error @ Error::Unknown { broken: None, held: Some(ref held), .. })) => {
                remark!("warning: the promise is only {}; keep it, in case it is broken", level_name(held.level()));
                show(*held.clone()).await.ok();
                (None, doubt(error))
            }
            Some(Err(ref error @ Error::Unknown { ref broken, .. })) => (broken.clone(), doubt(error)),
            Some(Err(Error::Lost(broken))) => (Some(broken.clone()), Error::Lost(broken).into()),
            Some(Err(error)) => (None, error.into()),
            None => (None, doubt(&format!("interrupted: transaction {id} may or may not be ordered"))),
        };
        if let Some(broken) = broken {
            remark!(
                "warning: the promise of index {} was broken; it is printed for \
                `tidewater claim --node URL --genesis FILE PROMISE_FILE`",
                broken.index
            );
            show(*broken).await.ok();
        }
        Err(failure)
    }
}

fn read_predecessor(text: &str, verifier: &Verifier) -> Result<Predecessor> {
    if let Some((id, expiry)) = text.split_once(':').filter(|_| !Path::new(text).exists()) {
        let named =
            id.parse().ok().zip(expiry.parse().ok()).map(|(id, expiry)| Predecessor { id, expiry: Slot(expiry) });
        return named.context("--after takes a file, or a transaction's id and expiry slot with a colon between");
    }
    let held = super::read_preconfirmation(Path::new(text), verifier)?.transaction;
    let bytes = held.with_context(|| format!("{text} lacks its transaction; give --after ID:EXPIRY"))?;
    Ok((&Transaction::parse(bytes.0)?).into())
}

/// Without `--json` it is the same document, laid out with one field a line.
pub fn print(output: &Output, preconfirmation: &Preconfirmation) -> Result<()> {
    let fields = json!(preconfirmation);
    let order = ["id", "index", "slot", "level", "sender", "chain", "version", "transaction", "evidence", "epochs"];
    let lines = order.iter().filter_map(|name| Some(format!("  \"{name}\": {}", fields.get(name)?)));
    output.print(preconfirmation, || format!("{{\n{}\n}}", lines.collect::<Vec<_>>().join(",\n")))
}

#[derive(Args)]
pub struct Verify {
    /// The chain's genesis file: the only thing that is trusted.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Where to fetch the schedule from, if the file leaves it out.
    #[arg(long, value_name = "URL")]
    node: Option<String>,
    #[command(flatten)]
    output: Output,
    /// What `send` printed, or - for standard input.
    #[arg(value_name = "PRECONFIRMATION.json")]
    file: PathBuf,
}

impl Verify {
    pub async fn run(self) -> Result<()> {
        let genesis = read_genesis(&self.genesis)?;
        let check = async {
            let read = Preconfirmation::from_json(&super::read_text(&self.file)?)?;
            match (read.verify(&Verifier::new(genesis.clone())), &self.node) {
                (Err(Error::Invalid(tidewater_rules::Invalid::UnknownSlot(_))), Some(node)) => {
                    let client = Client::new(genesis, [node])?;
                    client.verify(&read.evidence).await?;
                    read.verify(client.verifier())?;
                }
                (verdict, _) => verdict?,
            }
            anyhow::Ok(read)
        };
        let Preconfirmation { id, index, slot, level, .. } =
            check.await.with_context(|| format!("{} does not verify", self.file.display()))?;
        self.output.print(&json!({ "valid": true, "id": id, "index": index, "slot": slot, "level": level }), || {
            format!("valid: transaction {id} is {} at index {index}, in slot {slot}", level_name(level))
        })
    }
}
