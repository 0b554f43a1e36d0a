//! `tidewater withdraw` and `tidewater bridge`: money's way out of the chain. Neither needs a gateway.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tidewater_client::read_genesis;
use tidewater_inbox::{Bridge, DEPOSITS, Query, Request};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::{EngineResult, Withdrawal, WithdrawalProof};

use super::rules::attester_words;
use crate::user::read_text;

/// For whoever founds a chain without attesters, or deposits on one.
pub const NO_ATTESTERS: &str = "The chain has no attesters, so no deposit can leave it until its operators vote some in: see docs/using/withdrawals.md.";

#[derive(clap::Args)]
pub struct LedgerArgs {
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// Print JSON.
    #[arg(long)]
    pub json: bool,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    ledger: LedgerArgs,
    /// The proof that an engine gave, or - for standard input.
    #[arg(value_name = "PROOF.json")]
    file: PathBuf,
}

pub async fn run(Args { ledger: LedgerArgs { genesis, json }, file }: Args) -> Result<()> {
    let text = read_text(&file)?;
    // A server's refusal often comes in the proof's place, and is shown. JSON never is, since it may be a key file.
    let words = text.lines().next().filter(|_| !text.contains('{'));
    let quoted = words.map(|words| format!(": \"{:.200}\"", words.escape_debug().to_string())).unwrap_or_default();
    let proof: WithdrawalProof = serde_json::from_str(&text).context(format!("not a withdrawal's proof{quoted}"))?;
    let withdrawal @ Withdrawal { number, to, amount } = proof.withdrawal;
    match Client::new(read_genesis(&genesis)?).submit(&Request::Withdraw(proof)).await {
        Ok(_) if json => say!("{}", json!(withdrawal)),
        Ok(_) => say!("Paid withdrawal {number}: {amount} to {to}. The next block shows it."),
        Err(refusal @ Error::Rejected(_)) => return Err(refusal.into()),
        Err(unknown) => bail!("{unknown}\nIt may have been paid. Running this again is safe."),
    }
    Ok(())
}

pub async fn show(LedgerArgs { genesis, json }: LedgerArgs) -> Result<()> {
    let ledger = Client::new(read_genesis(&genesis)?);
    let read = async |query| ledger.query(query).await?.context("the ledger has not made its first block yet");
    let deposits = read(Query::account(DEPOSITS)).await?.1.accounts.first().map_or(0, |account| account.balance);
    let (block, page) = read(Query::BRIDGE).await?;
    let (height, bridge) = (block.value.height, page.bridge);
    if json {
        show!("{}", json!({ "height": height, "deposits": deposits, "bridge": bridge }))?;
    } else {
        let rest = bridge.as_ref().map_or("The chain has no attesters, so nothing can be withdrawn.".into(), describe);
        show!("As of block {height}, the deposits are {deposits}.\n{rest}")?;
    }
    Ok(())
}

fn describe(bridge: &Bridge) -> String {
    let words = |EngineResult { slot, state_root, count, .. }: &EngineResult| {
        format!("slot {slot}, {count} withdrawals, state root {state_root}.")
    };
    let mut lines = vec![format!("Since block {}: {}.", bridge.mandate, attester_words(&bridge.attesters))];
    lines.push(match bridge.pays_by() {
        Ok(payable) => format!("Payable: {}", words(payable)),
        Err(why) => format!("Nothing is payable: {why}."),
    });
    let waiting = bridge.waiting.iter().filter(|_| bridge.stopped.is_none());
    lines.extend(waiting.map(|next| format!("Payable from block {}: {}", next.ripe_height, words(&next.result))));
    let holds = bridge.holds.iter().filter(|hold| !hold.is_lifted);
    lines.extend(holds.map(|hold| format!("Attester {} holds the results from slot {} on.", hold.attester, hold.slot)));
    lines.join("\n")
}
