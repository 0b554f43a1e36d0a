//! Finding the stake that an operator means, and showing it.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_client::read_genesis;
use tidewater_inbox::{Gateway, Ownership, Query, Rejection, Standing};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::{GatewayId, PublicKey};

use super::OwnerKey;
use crate::operator::place::Place;

#[derive(clap::Args)]
pub struct Target {
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// The gateway's name, or its node's public key. What reads as a key is never taken for a name.
    #[arg(long, value_name = "NAME")]
    gateway: String,
}

/// One stake, as the ledger has it.
pub struct Holding {
    pub ledger: Client,
    pub name: String,
    pub staker: GatewayId,
    pub ownership: Ownership,
    /// The key that it was found by, if its owner has only named that.
    pub awaited: Option<PublicKey>,
    height: u64,
    /// The registry's entries under its name, oldest first.
    entries: Vec<Gateway>,
}

impl Target {
    pub async fn find(&self) -> Result<Holding> {
        let (ledger, wanted) = (Client::new(read_genesis(&self.genesis)?), &self.gateway);
        // Anybody can register under a name that spells another's key.
        let key = wanted.parse::<PublicKey>().ok();
        loop {
            let (block, page) = ledger.query(Query::GATEWAYS).await?.context("the ledger has no block yet")?;
            let (height, mut entries) = (block.value.height, page.gateways);
            let (found, awaited) = match key.map(|key| Place::of(&entries, &key)) {
                None => (entries.iter().rfind(|entry| entry.member.name == *wanted), None),
                Some(Place::Awaited(entry)) => (Some(entry), key),
                Some(place) => (place.listed(), None),
            };
            let member = found.with_context(|| format!("the latest block lists no gateway {wanted}"))?.member.clone();
            entries.retain(|entry| entry.member.name == member.name);
            match ledger.ownership(member.id).await {
                // An order has ended that id since the block.
                Err(Error::Rejected(Rejection::NotRegistered)) => _ = ledger.wait_above(height).await?,
                answer => {
                    let (staker, ownership) = answer?;
                    return Ok(Holding { ledger, name: member.name, staker, ownership, awaited, height, entries });
                }
            }
        }
    }
}

impl Holding {
    pub fn describe(&self) -> String {
        let Ownership { owner, next_owner, last_order, .. } = self.ownership;
        let owner = owner.map_or("none, so its node's key decides".into(), |key| OwnerKey(key).to_string());
        let stake: u64 = self.entries.iter().map(|entry| entry.stake).sum();
        let mut rows = vec![("block", self.height.to_string()), ("stake", stake.to_string()), ("owner", owner)];
        rows.extend(
            next_owner.map(|next| ("next owner", format!("{}, from block {}", OwnerKey(next.key), next.height))),
        );
        for entry @ Gateway { member, standing, first_slot, end_slot, unlock_height, .. } in &self.entries {
            let slots = first_slot.map_or("in no epoch".into(), |first| format!("slots {first} to {}", *end_slot - 1));
            let lock = unlock_height.filter(|_| *standing != Standing::Slashed);
            let lock = lock.map(|height| format!(", locked until block {height}")).unwrap_or_default();
            let state = format!("id {}, {}, {slots}{lock}", member.id, standing.name());
            rows.push(if entry.has_placeholder() {
                let key =
                    self.awaited.filter(|key| entry.awaits(key)).map(|key| format!("{key}: ")).unwrap_or_default();
                ("named key", format!("{key}{state}; no node has run with it as {} yet", member.name))
            } else {
                ("node's key", format!("{}: {state}", member.key))
            });
        }
        rows.extend(last_order.map(|last| ("last order", format!("{}, in block {}", last.kind.name(), last.height))));
        Vec::from_iter(rows.iter().map(|(name, text)| format!("{name:<11} {text}"))).join("\n")
    }
}
