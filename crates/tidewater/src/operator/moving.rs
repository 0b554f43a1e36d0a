//! Two gateways that have both moved find each other only through the ledger, so a move ends with its block.

use std::time::Duration;

use anyhow::Result;
use tidewater_ledger_client::Client;
use tidewater_rules::{Member, PublicKey};
use tokio::time::{sleep, timeout};

use super::membership::registered;
use crate::supervisor::until_interrupted;

const POLL: Duration = Duration::from_millis(250);
/// How long a block may be overdue.
const GRACE: Duration = Duration::from_secs(15);

/// Waits for the block that has the gateway at `address` and `api`. The order stands even if none comes.
pub async fn until_listed(ledger: &Client, key: PublicKey, address: &str, api: &str) -> Result<()> {
    let has_moved = |member: &Member| member.address == address && member.api == api;
    let listed = async {
        while !matches!(registered(ledger, key).await, Ok(Some((entry, _))) if has_moved(&entry.member)) {
            sleep(POLL).await;
        }
    };
    let patience = Duration::from_millis(ledger.genesis().block_ms) + GRACE;
    match until_interrupted(async { Ok(timeout(patience, listed).await) }).await? {
        Some(Ok(())) => println!("A block has it."),
        _ => eprintln!("No block has it yet. Move no other gateway until `gateway show` does."),
    }
    Ok(())
}
