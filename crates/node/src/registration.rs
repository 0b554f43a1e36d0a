//! Keeps a gateway's own stake and standing at hand, so that its status shows them while the ledger is out of reach.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_client::wire::Registration;
use tidewater_inbox::{Key, Query, Standing};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::PublicKey;
use tidewater_settle::Settler;
use tokio::time::sleep;

/// The ledger is asked this often at most, and only after a new block.
const CHECK_EVERY: Duration = Duration::from_secs(3);

/// `None` until a block has listed the gateway's key. Clones share it.
#[derive(Clone, Default)]
pub struct OwnRegistration(Arc<Mutex<Option<Registration>>>);

impl OwnRegistration {
    pub fn get(&self) -> Option<Registration> {
        *self.0.lock()
    }

    pub async fn follow(self, key: PublicKey, ledger: Client, settler: Settler) {
        let mut read_at_height = 0;
        loop {
            let (height, before) = (settler.status().height, self.get());
            // The settler logs a ledger that cannot be reached.
            if height > read_at_height
                && let Ok(now) = read(key, &ledger, before).await
            {
                log_change(before, now);
                *self.0.lock() = now;
                read_at_height = height;
            }
            sleep(CHECK_EVERY).await;
        }
    }
}

async fn read(key: PublicKey, ledger: &Client, known: Option<Registration>) -> Result<Option<Registration>, Error> {
    // A key that has left may register again, under a new id.
    let id = known.filter(|known| known.standing == Standing::Active).map(|known| Key::Gateway(known.id));
    let query = id.map_or(Query::GATEWAYS, |id| Query { first: id, last: id });
    let Some((block, page)) = ledger.query(query).await? else { return Ok(None) };
    Ok(page.gateways.into_iter().rfind(|gateway| gateway.member.key == key).map(|gateway| Registration {
        id: gateway.member.id,
        stake: gateway.stake,
        standing: gateway.standing,
        unlock_height: gateway.unlock_height,
        height: block.value.height,
    }))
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
