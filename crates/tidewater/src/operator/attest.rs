//! `tidewater attest`: signs an engine's results for the ledger, and objects to false ones.

use std::{
    io::{self, BufRead},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Attester, Bridge, EngineReport, Finding, Query, Rejection, Request, Stop};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::{Block, SecretKey, Slot};
use tokio::{sync::mpsc, time::sleep};

/// The engine's lines that wait while the ledger is being asked. With more, the engine's writes block.
const LINES_AHEAD: usize = 256;
const RETRY: Duration = Duration::from_secs(1);

/// With its number, from 1.
type Line = (u64, io::Result<String>);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The attester's key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub async fn run(Args { genesis, key }: Args) -> Result<()> {
    let (ledger, key) = (Client::new(read_genesis(&genesis)?), keys::load(&key)?);
    let (mut attester, mut lines) = (Attester::new(key.public()), read_lines());
    let (mut batch, mut has_ended, mut last_trouble) = (Vec::new(), false, None);
    loop {
        // The block is read after the lines, so it has all that the engine can have seen settle.
        let latest = latest(&ledger, &key).await;
        let trouble = match &latest {
            Ok((block, bridge)) => {
                let added = batch.drain(..).try_for_each(|line| add(&mut attester, line, block, bridge));
                // It holds what it cannot check also when its engine has failed.
                let signed = sign(&ledger, &key, &mut attester, block, bridge).await;
                let is_done = has_ended && signed.is_ok() && attester.newest_slot() < Some(block.tip.position.slot);
                if is_done || added.is_err() {
                    return end(added, attester.held_from(bridge));
                }
                signed.err().map(|error| error.to_string())
            }
            Err(error) => Some(error.to_string()),
        };
        match &trouble {
            Some(trouble) if has_ended => bail!("{trouble}"),
            Some(new) if trouble != last_trouble => remark!("warning: {new}"),
            _ => {}
        }
        last_trouble = trouble;
        let next_block = async {
            match &latest {
                Ok((block, _)) if ledger.wait_above(block.height).await.is_ok() => {}
                _ => sleep(RETRY).await,
            }
        };
        let room = LINES_AHEAD - batch.len();
        tokio::select! {
            count = lines.recv_many(&mut batch, room), if !has_ended && room > 0 => has_ended = count == 0,
            () = next_block => {}
        }
    }
}

/// A hold outlasts the program and stops everybody's withdrawals, so leaving one behind is a failure.
fn end(added: Result<()>, held_from: Option<Slot>) -> Result<()> {
    let Some(slot) = held_from else { return added };
    let why = added.map_or_else(|error| format!("{error:#}"), |()| "the engine's reports have ended".into());
    bail!("{why}\nThe results from slot {slot} on stay held until this attester runs again, or operators vote.")
}

/// A thread does it, since a read of standard input cannot be cancelled.
fn read_lines() -> mpsc::Receiver<Line> {
    let (sender, lines) = mpsc::channel(LINES_AHEAD);
    std::thread::spawn(move || (1..).zip(io::stdin().lock().lines()).all(|line| sender.blocking_send(line).is_ok()));
    lines
}

/// The ledger's latest block and its bridge, if that has `key` as an attester.
async fn latest(ledger: &Client, key: &SecretKey) -> Result<(Block, Bridge)> {
    let (block, page) = ledger.query(Query::BRIDGE).await?.context("the ledger has not made its first block yet")?;
    let bridge = page.bridge.filter(|bridge| bridge.attesters.keys.contains(&key.public()));
    Ok((block.value, bridge.with_context(|| format!("the key {} is not one of the chain's attesters", key.public()))?))
}

fn add(attester: &mut Attester, (number, line): Line, block: &Block, bridge: &Bridge) -> Result<()> {
    let malformed = || format!("line {number} is not an engine's report");
    let line = line.with_context(malformed)?;
    let text = line.trim_start_matches('\u{feff}').trim_end();
    if text.is_empty() {
        return Ok(());
    }
    let report: EngineReport = serde_json::from_str(text).with_context(malformed)?;
    let refused = format!("the report of slot {} is refused", report.slot);
    attester.add(report, block.tip.position.slot, bridge.deposited).context(refused)
}

async fn sign(ledger: &Client, key: &SecretKey, attester: &mut Attester, block: &Block, bridge: &Bridge) -> Result<()> {
    if let Some(stop @ Stop::Dispute { .. }) = bridge.stopped {
        bail!("{stop}");
    }
    let chain = ledger.genesis().chain();
    for finding in attester.findings(bridge, block.height, block.tip.position.slot) {
        match (ledger.submit(&Request::attest(&chain, key, bridge.mandate, finding)).await, finding) {
            (Ok(_), Finding::Result(own)) => say!("Signed slot {}, with {} withdrawals in all.", own.slot, own.count),
            (Ok(_), Finding::Objection(slot)) => say!("Objected to the result of slot {slot}."),
            (Ok(_), Finding::Hold(slot)) => say!("Holding the result of slot {slot} until the engine gets there."),
            (Ok(_), Finding::Lift(slot)) if attester.held_from(bridge).is_some() => {
                say!("Lifted the hold of slot {slot}.")
            }
            (Ok(_), Finding::Lift(_)) | (Err(Error::Rejected(Rejection::NothingNew)), _) => {}
            (Err(error), _) => return Err(error.into()),
        }
        attester.note_sent(bridge, &finding);
    }
    Ok(())
}
