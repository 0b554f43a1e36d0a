//! Following a change of the rules, and telling the ledger which rules a node runs.

use tidewater_inbox::{AdoptionStatus, Release};
use tidewater_rules::{LATEST_RULES, SecretKey};

use crate::{
    Client, Error,
    client::{Route, unexpected},
    wire::{Request, Response},
};

impl Client {
    /// Where a change of the rules or settings stands, on one replica's word.
    pub async fn adoption(&self) -> Result<AdoptionStatus, Error> {
        let accept = |response| if let Response::Adoption(status) = response { Ok(*status) } else { Err(unexpected()) };
        self.call(Route::Any, Request::Adoption, accept).await
    }

    /// Signs which release and rules this program has, if by `status` the ledger lacks that word from the node with `key`.
    pub async fn give_readiness(&self, status: &AdoptionStatus, key: &SecretKey) -> Result<(), Error> {
        if status.awaits_word(&key.public(), LATEST_RULES) || status.lacks_release(&key.public(), Release::own()) {
            let chain = self.shared.base.chain();
            self.submit(&tidewater_inbox::Request::readiness(chain, key, LATEST_RULES, status.height)).await?;
        }
        Ok(())
    }
}
