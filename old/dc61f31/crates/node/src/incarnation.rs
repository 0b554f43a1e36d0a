//! Drives a gateway's [`Keeper`] with the file `incarnation` and the ledger.

use std::{sync::Arc, time::Duration};

use tidewater_inbox::{Outcome, Request};
use tidewater_ledger_client::Client;
use tidewater_protocol::Keeper;
use tidewater_rules::{Hash, Incarnation, Recovered, SecretKey, Tenure};
use tidewater_store::TenureFile;
use tokio::{task::spawn_blocking, time::sleep};

use crate::backend::NodeBackend;

const POLL: Duration = Duration::from_millis(200);

pub struct Incarnations {
    keeper: Keeper,
    file: Arc<TenureFile>,
    stored: Tenure,
    key: SecretKey,
}

fn random() -> Hash {
    Hash(rand::random())
}

impl Incarnations {
    /// Call it before the gateway can vote.
    pub fn open(file: TenureFile, recovered: &Recovered, key: SecretKey) -> std::io::Result<Incarnations> {
        let mut stored = file.read()?;
        let keeper = Keeper::new(stored, recovered, random());
        // A full disk must not keep a node from starting, so `keep` tries again.
        if keeper.tenure != stored && file.write(&keeper.tenure).is_ok() {
            stored = keeper.tenure;
        }
        if recovered.ticket.is_some() {
            tracing::info!("the folder was marked for a move, so the gateway votes once the ledger has agreed");
        }
        Ok(Incarnations { keeper, file: Arc::new(file), stored, key })
    }

    pub async fn keep(mut self, backend: Arc<NodeBackend>, ledger: Client) {
        loop {
            backend.tell_of_folder(self.keeper.is_superseded);
            self.keeper.follow(backend.core.shared.status().record_from, random());
            let has_news = self.store().await && self.keeper.has_question() && self.ask(&ledger).await.is_some();
            if !has_news {
                sleep(POLL).await;
            }
        }
    }

    /// Says whether the tenure is on disk. The store logs a disk that fails.
    async fn store(&mut self) -> bool {
        let (file, tenure) = (self.file.clone(), self.keeper.tenure);
        if tenure != self.stored && matches!(spawn_blocking(move || file.write(&tenure)).await, Ok(Ok(()))) {
            self.stored = tenure;
            if !tenure.is_pending {
                tracing::info!("the ledger has taken this folder for the gateway's own");
            }
        }
        tenure == self.stored
    }

    /// The settler logs a ledger that cannot be reached.
    async fn ask(&mut self, ledger: &Client) -> Option<()> {
        let (chain, mut raise) = (ledger.genesis().chain(), None::<Incarnation>);
        loop {
            let Ok(Outcome::Incarnation(current)) =
                ledger.submit(&Request::incarnation(&chain, &self.key, raise)).await
            else {
                return None;
            };
            raise = self.keeper.hear(current);
            if self.keeper.is_superseded == Some(true) {
                tracing::warn!("the folder is out of date: the ledger shows that the gateway has since run on another");
            }
            if raise.is_none() {
                return Some(());
            }
        }
    }
}
