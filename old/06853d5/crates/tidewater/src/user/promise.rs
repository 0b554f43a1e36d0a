//! `send`, `verify` and `lookup`.

use std::{
    ffi::OsString,
    fs::File,
    io::Read,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail};
use clap::Args;
use serde_json::json;
use tidewater_client::{Client, Error, Level, Preconfirmation, Verifier, keys, read_genesis};
use tidewater_rules::{Hash, MAX_PAYLOAD_BYTES};

use super::{LevelName, Network, Output, ledger::describe, level_name, read_preconfirmation};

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
    /// PAYLOAD is hex.
    #[arg(long, conflicts_with = "file")]
    hex: bool,
    /// PAYLOAD names a file that holds the bytes.
    #[arg(long)]
    file: bool,
    #[command(flatten)]
    output: Output,
    /// Up to 128 KiB, sent as they are typed.
    payload: OsString,
}

impl Send {
    fn payload(&self) -> Result<Vec<u8>> {
        if self.file {
            let (path, mut bytes) = (Path::new(&self.payload), Vec::new());
            let read =
                File::open(path).and_then(|file| file.take(MAX_PAYLOAD_BYTES as u64 + 1).read_to_end(&mut bytes));
            return read.map(|_| bytes).with_context(|| format!("cannot read {}", path.display()));
        }
        let typed = self.payload.clone().into_vec();
        if self.hex { hex::decode(typed).context("the payload is not hex") } else { Ok(typed) }
    }

    pub async fn run(self) -> Result<()> {
        let (level, key, payload) = (Level::from(self.wait), keys::load(&self.key)?, self.payload()?);
        let timeout = self.timeout.unwrap_or(if level == Level::Settled { 90 } else { 15 });
        let client = self.network.client()?.with_timeout(Duration::from_secs(timeout));
        let nonce = self.nonce.unwrap_or(SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64);
        let transaction = client.sign(&key, nonce, &payload).await?;
        let (promise, failure) = match client.submit(&transaction, level).await {
            Ok(promise) => (promise, Ok(())),
            // Printed all the same, since a claim needs it.
            Err(Error::Lost(promise)) => (*promise.clone(), Err(Error::Lost(promise))),
            Err(error) => return Err(error.into()),
        };
        print(&self.output, &client.preconfirmation(promise, Some(&transaction)).await?)?;
        Ok(failure?)
    }
}

/// Without `--json` it is the same document, laid out with one field a line.
fn print(output: &Output, preconfirmation: &Preconfirmation) -> Result<()> {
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

#[derive(Args)]
pub struct Lookup {
    #[command(flatten)]
    network: Network,
    #[command(flatten)]
    output: Output,
    /// A transaction's id, for its strongest preconfirmation, or a preconfirmation's file, for its fate.
    #[arg(value_name = "ID|PRECONFIRMATION.json")]
    what: String,
}

impl Lookup {
    pub async fn run(self) -> Result<()> {
        let client = self.network.client()?;
        let Ok(id) = self.what.parse::<Hash>() else {
            let promise = read_preconfirmation(self.what.as_ref(), client.verifier())?.evidence;
            let fate = client.fate(&promise).await?;
            return self.output.print(&fate, || describe(fate));
        };
        let Some(promise) = client.lookup(id).await? else { bail!("the node holds no transaction {id}") };
        let page = client.read(promise.index, Level::Saved).await?;
        let transaction = page.and_then(|page| page.entries(promise.index).next()).map(|entry| entry.transaction);
        let transaction = transaction.filter(|transaction| transaction.id() == id);
        print(&self.output, &client.preconfirmation(promise, transaction.as_ref()).await?)
    }
}
