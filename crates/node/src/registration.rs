//! A gateway's copy of the ledger's registry: its own stake and standing, which its status shows while the ledger is out of
//! reach, and the other gateways' addresses, which epochs bring only a minute later.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_client::wire::Registration;
use tidewater_inbox::{Gateway, Query, Standing};
use tidewater_ledger_client::Client;
use tidewater_settle::Settler;
use tokio::time::sleep;

use crate::Core;

/// The ledger is asked this often at most, and only after a new block.
const CHECK_EVERY: Duration = Duration::from_secs(3);
const BLOCK_POLL: Duration = Duration::from_millis(100);

/// `None` until a block has listed the gateway's key. Clones share it.
#[derive(Clone, Default)]
pub struct OwnRegistration(Arc<Mutex<Option<Registration>>>);

impl OwnRegistration {
    pub fn get(&self) -> Option<Registration> {
        *self.0.lock()
    }

    pub async fn follow(self, core: Core, ledger: Client, settler: Settler) {
        let mut read_at_height = 0;
        loop {
            while settler.status().height <= read_at_height {
                sleep(BLOCK_POLL).await;
            }
            // The settler logs a ledger that cannot be reached. A replica that is behind must not undo a move.
            if let Ok(Some((block, page))) = ledger.query(Query::GATEWAYS).await
                && block.value.height > read_at_height
            {
                read_at_height = block.value.height;
                // A key that has left may register again, under a later id.
                let own = page.gateways.iter().rfind(|gateway| gateway.member.key == core.shared.me);
                let now = own.map(|own| registration(own, read_at_height));
                log_change(self.get(), now);
                *self.0.lock() = now;
                let addresses = page.gateways.into_iter().map(|gateway| (gateway.member.key, gateway.member.address));
                if core.shared.peers.set_registered(addresses.collect()) {
                    core.locate_peers();
                }
            }
            sleep(CHECK_EVERY).await;
        }
    }
}

fn registration(gateway: &Gateway, height: u64) -> Registration {
    let Gateway { stake, standing, unlock_height, .. } = *gateway;
    Registration { id: gateway.member.id, stake, standing, unlock_height, height }
}

fn log_change(before: Option<Registration>, now: Option<Registration>) {
    let Some(Registration { stake, standing, .. }) = now else { return };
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
