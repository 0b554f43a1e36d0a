//! Handing proofs of lying to the ledger. Each stays on disk until a signed block shows its slashing.
//!
//! A proof reaches every node at about the same time. So each waits for a random time, followers longer than gateways,
//! and asks any replica whether the offender is slashed before it troubles the leader.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_inbox::{Rejection, Request};
use tidewater_ledger_client::Error;
use tidewater_rules::{GatewayId, MAX_GATEWAYS, Offence};
use tokio::sync::Notify;

use crate::{Tasks, Update, file::File, scatter};

/// Room for each kind of offence by each gateway.
const MAX_WAITING: usize = 4 * MAX_GATEWAYS;

/// By offender and kind.
type Waiting = BTreeMap<(GatewayId, String), Arc<Offence>>;

pub struct Reports {
    waiting: Mutex<Waiting>,
    added: Notify,
    pub file: File,
}

impl Reports {
    pub fn open(file: File) -> Reports {
        Reports { waiting: Mutex::new(file.read().unwrap_or_default()), added: Notify::new(), file }
    }

    pub fn add(&self, offender: GatewayId, offence: Arc<Offence>) {
        self.change(|waiting| {
            if waiting.len() < MAX_WAITING {
                waiting.entry((offender, offence.kind().into())).or_insert(offence);
            }
        });
        self.added.notify_one();
    }

    fn change(&self, change: impl FnOnce(&mut Waiting)) {
        let mut waiting = self.waiting.lock();
        let before = waiting.len();
        change(&mut waiting);
        if waiting.len() != before {
            self.file.put(&*waiting);
        }
    }
}

impl Tasks<'_> {
    /// A protocol that has started anew knows of no proof.
    pub async fn recall_proofs(&self) {
        let waiting = self.shared.reports.waiting.lock().clone();
        for offence in waiting.into_values() {
            self.send(Update::Offence(offence)).await;
        }
    }

    pub async fn report(&self) {
        let reports = &self.shared.reports;
        self.recall_proofs().await;
        loop {
            if reports.waiting.lock().is_empty() {
                reports.added.notified().await;
            }
            scatter(if self.shared.config.gateway { 100..1_000 } else { 2_000..10_000 }).await;
            // The slashing has to be on disk before its proof is not.
            let schedule = self.shared.schedule();
            if self.shared.ledger_file.is_written() {
                reports.change(|waiting| waiting.retain(|(offender, _), _| !schedule.slashed().contains(offender)));
            }
            let waiting = reports.waiting.lock().clone();
            for (key, offence) in waiting {
                match self.hand_in(key.0, offence).await {
                    Ok(()) | Err(Error::Rejected(Rejection::Slashed)) => {}
                    // A second ledger would refuse a true proof.
                    Err(Error::Rejected(rejection)) if self.shared.status.lock().connected => {
                        tracing::warn!(%rejection, offender = key.0, "a proof was refused");
                        reports.change(|waiting| drop(waiting.remove(&key)));
                    }
                    Err(_) => break,
                }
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
