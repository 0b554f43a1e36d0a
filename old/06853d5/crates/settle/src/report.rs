//! Handing proofs of lying to the ledger.
//!
//! A proof reaches every node at about the same time. So each waits for a random time, followers longer than gateways,
//! and asks any replica whether the offender is slashed before it troubles the leader.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_inbox::{Rejection, Request};
use tidewater_ledger_client::Error;
use tidewater_rules::{GatewayId, MAX_GATEWAYS, Offence};
use tokio::sync::Notify;

use crate::{Tasks, scatter};

/// Room for each kind of offence by each gateway.
const MAX_WAITING: usize = 4 * MAX_GATEWAYS;

#[derive(Default)]
pub struct Reports {
    waiting: Mutex<BTreeMap<(GatewayId, &'static str), Arc<Offence>>>,
    added: Notify,
}

impl Reports {
    pub fn add(&self, offender: GatewayId, offence: Arc<Offence>) {
        let mut waiting = self.waiting.lock();
        if waiting.len() < MAX_WAITING {
            waiting.entry((offender, offence.kind())).or_insert(offence);
            self.added.notify_one();
        }
    }
}

impl Tasks<'_> {
    pub async fn report(&self) {
        let reports = &self.shared.reports;
        loop {
            reports.added.notified().await;
            scatter(if self.shared.config.gateway { 0..1_000 } else { 2_000..10_000 }).await;
            let waiting = reports.waiting.lock().clone();
            for (key @ (offender, _), offence) in waiting {
                match self.hand_in(offender, offence).await {
                    Ok(()) | Err(Error::Rejected(Rejection::Slashed)) => {}
                    Err(Error::Rejected(rejection)) => tracing::warn!(%rejection, offender, "a proof was refused"),
                    Err(Error::Unavailable(_)) => {
                        reports.added.notify_one();
                        break;
                    }
                }
                reports.waiting.lock().remove(&key);
            }
        }
    }

    async fn hand_in(&self, offender: GatewayId, offence: Arc<Offence>) -> Result<(), Error> {
        let (client, reporter) = (&self.shared.client, self.shared.config.key.public());
        if client.proof(offender).await?.is_none() {
            client.submit(&Request::Report { offence, reporter }).await?;
            tracing::info!(offender, "the ledger has slashed a gateway on this node's proof");
        }
        Ok(())
    }
}
