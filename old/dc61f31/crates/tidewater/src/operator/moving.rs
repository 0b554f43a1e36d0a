//! Two gateways that have both moved find each other only through the ledger, so a move ends with its block.

use std::time::Duration;

use anyhow::Result;
use tidewater_inbox::Gateway;
use tidewater_ledger_client::Client;
use tidewater_rules::{Member, PublicKey};
use tokio::time::{sleep, timeout};

use super::membership::registered;
use crate::supervisor::until_interrupted;

const POLL: Duration = Duration::from_millis(250);
/// How long a block may be overdue.
const GRACE: Duration = Duration::from_secs(15);

/// How long to wait for the next block.
pub fn patience(ledger: &Client) -> Duration {
    Duration::from_millis(ledger.genesis().block_ms) + GRACE
}

/// Waits for the block that has the gateway at `address` and `api`. The order stands even if none comes.
pub async fn until_listed(ledger: &Client, key: PublicKey, address: &str, api: &str) -> Result<()> {
    match await_entry(ledger, key, |member| member.address == address && member.api == api).await? {
        Some(_) => say!("A block has it."),
        None => remark!("No block has it yet. Move no other gateway until `gateway show` does."),
    }
    Ok(())
}

/// The key's entry in the registry, once a block has one that `fits`. `None` if that is overdue.
pub async fn await_entry(ledger: &Client, key: PublicKey, fits: impl Fn(&Member) -> bool) -> Result<Option<Gateway>> {
    let listed = async {
        loop {
            match registered(ledger, key).await {
                Ok(Some((entry, _))) if fits(&entry.member) => return entry,
                _ => sleep(POLL).await,
            }
        }
    };
    Ok(until_interrupted(async { Ok(timeout(patience(ledger), listed).await.ok()) }).await?.flatten())
}
