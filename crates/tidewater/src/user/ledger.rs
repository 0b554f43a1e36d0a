//! `claim`, `balance`, `offences` and `verify-offence`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail};
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewater_client::{Client, Fate, Verifier, keys, read_genesis, unix_ms, wire::Conviction};
use tidewater_rules::{Block, Offence, PublicKey, SignedEpoch};

use super::{Network, Output, read_preconfirmation, read_text};

pub fn describe(fate: Fate) -> String {
    let block = |height: Option<u64>| height.map_or("a block not yet known".into(), |height| format!("block {height}"));
    match fate {
        Fate::Pending => "pending: its position has not settled yet".into(),
        Fate::Settled => "settled: the promise was kept".into(),
        Fate::Lost => "lost: no stake is open to a claim; `tidewater claim --node URL --genesis FILE PROMISE_FILE` \
            reports the promise"
            .into(),
        Fate::Claimable { gateway, closes_height } => {
            format!("claimable: it lost, and gateway {gateway}'s stake is open until {}", block(closes_height))
        }
        Fate::Claimed { gateway, closes_height } => {
            format!("claimed: gateway {gateway}'s stake pays in {}", block(closes_height))
        }
        Fate::Paid { gateway, amount } => format!("paid: {amount} from gateway {gateway}'s stake"),
    }
}

pub fn warn_if_stale(client: &Client, block: &Block) {
    if client.is_stale(block) {
        let (height, age) = (block.height, unix_ms().saturating_sub(block.time_ms) / 1000);
        remark!("warning: block {height} is {age} s old by this machine's clock, and no node shows a newer one");
    }
}

#[derive(Args)]
pub struct Claim {
    #[command(flatten)]
    network: Network,
    /// Return once a block shows the claim, without waiting for the payment. A late claim never waits.
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    output: Output,
    /// What `send` printed, or - for standard input.
    #[arg(value_name = "PRECONFIRMATION.json")]
    file: PathBuf,
}

impl Claim {
    pub async fn run(self) -> Result<()> {
        let client = self.network.client()?;
        let preconfirmation = read_preconfirmation(&self.file, client.verifier())?;
        let transaction = preconfirmation.transaction().context("a claim needs the file's `transaction` field")?;
        let fate = match client.claim(&preconfirmation.evidence, &transaction).await? {
            Fate::Settled => bail!("the promise was kept, so there is nothing to claim"),
            Fate::Lost => bail!(
                "the promise was broken, and no stake is open to a claim; a later slashing of its leader can open one\n\
                 The transaction may have been ordered again. To find out, run {}.",
                self.network.outcome_command(&transaction)
            ),
            fate @ Fate::Claimed { gateway, closes_height }
                if !self.no_wait && !client.is_late(closes_height).await? =>
            {
                remark!("{}; waiting", describe(fate));
                Fate::Paid { gateway, amount: client.payment(&preconfirmation.evidence).await? }
            }
            fate => fate,
        };
        self.output.print(&fate, || describe(fate))
    }
}

#[derive(Args)]
pub struct Balance {
    #[command(flatten)]
    network: Network,
    /// A key file, in place of a public key.
    #[arg(long, value_name = "FILE", required_unless_present = "public", conflicts_with = "public")]
    key: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    /// A public key.
    public: Option<PublicKey>,
}

impl Balance {
    pub async fn run(self) -> Result<()> {
        let from_file = self.key.as_deref().map(keys::load).transpose()?.map(|key| key.public());
        let key = from_file.or(self.public).context("give a public key or --key")?;
        let client = self.network.client()?;
        let (block, balance) = client.balance(key).await?;
        warn_if_stale(&client, &block);
        let value = json!({ "key": key, "balance": balance, "height": block.height, "time_ms": block.time_ms });
        self.output.print(&value, || format!("{balance} as of block {}", block.height))
    }
}

/// A proof with the schedule that it needs.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OffenceFile {
    /// The offender's id, which must be the proof's if it is given.
    #[serde(default)]
    offender: Option<u32>,
    offence: Arc<Offence>,
    #[serde(default)]
    epochs: Vec<Arc<SignedEpoch>>,
}

impl OffenceFile {
    /// Verifies it, and says whom it convicts of what.
    fn verdict(&self, verifier: &Verifier) -> Result<(serde_json::Value, String)> {
        self.epochs.iter().try_for_each(|epoch| verifier.add_epoch(epoch.clone()))?;
        verifier.check(&*self.offence)?;
        let (schedule, kind, slot) = (verifier.schedule(), self.offence.kind(), self.offence.slot());
        let member = schedule.member(self.offence.offender(&schedule)?).context("the offender is not scheduled")?;
        let (id, name) = (member.id, member.name.escape_debug());
        anyhow::ensure!(self.offender.is_none_or(|named| named == id), "the proof convicts another gateway, {id}");
        let value = json!({ "valid": true, "offender": id, "name": member.name, "key": member.key, "kind": kind, "slot": slot });
        let finding = if self.offence.convicts() {
            format!("is guilty of {kind} in slot {slot}")
        } else {
            format!("was absent when slot {slot} was signed off, and shares the cost of its lost promises")
        };
        Ok((value, format!("gateway {id} ({name}) {finding}")))
    }
}

#[derive(Args)]
pub struct Offences {
    #[command(flatten)]
    network: Network,
    #[command(flatten)]
    output: Output,
}

impl Offences {
    pub async fn run(self) -> Result<()> {
        let client = self.network.client()?;
        for Conviction { offender, offence } in client.offences().await? {
            let epochs = client.checked(|verifier| verifier.epochs_for(&*offence)).await?;
            let file = OffenceFile { offender: Some(offender), offence, epochs };
            let (_, text) = file.verdict(client.verifier())?;
            self.output.print(&file, || text)?;
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct VerifyOffence {
    /// The chain's genesis file: the only thing that is trusted.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    output: Output,
    /// One line of `offences --json`, or - for standard input.
    #[arg(value_name = "OFFENCE.json")]
    file: PathBuf,
}

impl VerifyOffence {
    pub fn run(self) -> Result<()> {
        let verifier = Verifier::new(read_genesis(&self.genesis)?);
        let file: OffenceFile = serde_json::from_str(&read_text(&self.file)?).context("not a proof of lying")?;
        let (value, text) =
            file.verdict(&verifier).with_context(|| format!("{} does not verify", self.file.display()))?;
        self.output.print(&value, || format!("valid: {text}"))
    }
}
