//! `tidewater enqueue`: a message to the chain by way of the ledger.

use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, Outcome};
use tidewater_ledger_client::Client;

use super::membership::{Repeat, Retry};
use crate::user::Payload;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The sender's key, whose balance on the ledger pays.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// What to deposit with it, beside the fee.
    #[arg(long, default_value_t = 0)]
    amount: u64,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    retry: Retry,
    #[command(flatten)]
    payload: Payload,
}

pub async fn run(Args { genesis, key, amount, json, retry, payload }: Args) -> Result<()> {
    let payload = payload.bytes()?;
    // In hex, since a pipe can be read only once, a file can change, and not all bytes can be printed.
    let (hex, paths) =
        (hex::encode(&payload), [format!("--genesis={}", genesis.display()), format!("--key={}", key.display())]);
    let mut words = vec!["enqueue", &paths[0], &paths[1], "--hex", &hex];
    words.extend(json.then_some("--json"));
    let (repeat, action) = (Repeat::of(&words).with("--amount", amount), Action::Enqueue { amount, payload });
    let (ledger, key) = (Client::new(read_genesis(&genesis)?), keys::load(&key)?);
    let Outcome::Queued(number) = retry.place(&ledger, &key, action, &[], repeat).await? else {
        bail!("the ledger has taken the order, and has not said the message's number");
    };
    if json {
        say!("{}", json!({ "number": number, "sender": key.public(), "amount": amount }));
    } else {
        say!("Queued as message {number}. The next block commits to it.");
    }
    if amount > 0 && ledger.adoption().await.is_ok_and(|status| status.terms.attesters().is_none()) {
        remark!("warning: {}", super::withdraw::NO_ATTESTERS);
    }
    Ok(())
}
