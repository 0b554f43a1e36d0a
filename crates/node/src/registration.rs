//! A gateway's copy of the ledger's registry: its own stake and standing, which its status shows while the ledger is out of
//! reach, and the other gateways' addresses, which epochs bring only a minute later.
//!
//! It is also where a new node sees that its gateway's owner has named its key, and agrees.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_client::wire::Registration;
use tidewater_inbox::{Gateway, Ownership, Query, Request, Standing};
use tidewater_ledger_client::Client;
use tidewater_rules::{LATEST_RULES, SecretKey};
use tidewater_settle::Settler;
use tokio::time::sleep;

use crate::Core;

/// The ledger is asked this often at most, and only after a new block.
const CHECK_EVERY: Duration = Duration::from_secs(3);

/// `None` until a block has listed the gateway's key. Clones share it.
#[derive(Clone, Default)]
pub struct OwnRegistration(Arc<Mutex<Option<Registration>>>);

impl OwnRegistration {
    pub fn get(&self) -> Option<Registration> {
        *self.0.lock()
    }

    pub async fn follow(self, core: Core, ledger: Client, settler: Settler, name: String, key: SecretKey) {
        let mut read_at_height = 0;
        loop {
            _ = settler.head().wait_for(|head| head.is_some_and(|block| block.height > read_at_height)).await;
            // The settler logs a ledger that cannot be reached. A replica that is behind must not undo a move.
            if let Ok(Some((block, page))) = ledger.query(Query::GATEWAYS).await
                && block.value.height > read_at_height
            {
                read_at_height = block.value.height;
                let addresses =
                    page.gateways.iter().map(|gateway| (gateway.member.key, gateway.member.address.clone()));
                if core.shared.peers.set_registered(addresses.collect()) {
                    core.locate_peers();
                }
                // A key that has left may register again, under a later id.
                let own = page.gateways.iter().rfind(|gateway| gateway.member.key == core.shared.me);
                let now = match own {
                    Some(own) => {
                        registration(&ledger, own, &page.gateways, read_at_height, self.get()).await.or(self.get())
                    }
                    None => {
                        consent(&ledger, &page.gateways, read_at_height, &name, &key).await;
                        None
                    }
                };
                log_change(self.get(), now);
                *self.0.lock() = now;
            }
            sleep(CHECK_EVERY).await;
        }
    }
}

/// Agrees to be the gateway `name`, if that waits for this key. Any owner can name any key, so no other gateway gets it.
async fn consent(ledger: &Client, registry: &[Gateway], height: u64, name: &str, key: &SecretKey) {
    for Gateway { member, .. } in registry.iter().filter(|gateway| gateway.awaits(&key.public())) {
        if member.name != name {
            tracing::warn!(
                gateway = member.name,
                "an owner has named this node's key; set `name` to that if it is yours"
            );
            continue;
        }
        let request = Request::consent(&ledger.genesis().chain(), key, name, LATEST_RULES, height);
        if let Err(error) = ledger.submit(&request).await {
            tracing::warn!(%error, "cannot tell the ledger that this node takes the gateway over");
        }
    }
}

/// A key that has been replaced shows the stake that answers for it. `None` until the ledger says, and a block has, where that is.
async fn registration(
    ledger: &Client,
    own: &Gateway,
    registry: &[Gateway],
    height: u64,
    before: Option<Registration>,
) -> Option<Registration> {
    let (id, Gateway { standing, unlock_height, .. }) = (own.member.id, own.clone());
    let (staker, Ownership { owner, next_owner, last_order, .. }) = ledger.ownership(id).await.ok()?;
    let stake = registry.iter().find(|gateway| gateway.member.id == staker)?.stake;
    let stake_fell_height =
        before.and_then(|before| (stake < before.stake).then_some(height).or(before.stake_fell_height));
    Some(Registration { id, stake, standing, unlock_height, height, owner, next_owner, last_order, stake_fell_height })
}

fn log_change(before: Option<Registration>, now: Option<Registration>) {
    let Some(Registration { stake, standing, last_order, .. }) = now else { return };
    if let Some(order) = last_order.filter(|_| before.is_some_and(|before| before.last_order != last_order)) {
        tracing::warn!(
            order = order.kind.name(),
            order.height,
            "the ledger has carried out an order about this gateway"
        );
    }
    if before.is_some_and(|before| before.stake == stake && before.standing == standing) {
        return;
    }
    let has_lost_stake = before.is_some_and(|before| stake < before.stake);
    if has_lost_stake || matches!(standing, Standing::Absent | Standing::Slashed) {
        tracing::warn!(stake, standing = standing.name(), "this gateway has lost stake or standing on the ledger");
    } else {
        tracing::info!(stake, standing = standing.name(), "the ledger lists this gateway");
    }
}
