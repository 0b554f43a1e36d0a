//! Following a change of the rules, and telling the ledger which rules a node runs.

use tidewater_inbox::{AdoptionStatus, Key, Query, Release};
use tidewater_rules::{LATEST_RULES, SecretKey};

use crate::{
    Client, Error,
    client::{Route, unexpected},
    wire::{Request, Response},
};

impl Client {
    /// Where a change of the rules or settings stands, on one replica's word.
    pub async fn adoption(&self) -> Result<AdoptionStatus, Error> {
        self.adoption_since(0).await
    }

    /// The same as of the latest block at least. A vote that is made from an older one may undo what that block has ordered.
    pub async fn latest_adoption(&self) -> Result<AdoptionStatus, Error> {
        let latest = self.query(Query { first: Key::Totals, last: Key::Totals }).await?;
        self.adoption_since(latest.map_or(0, |(block, _)| block.value.height)).await
    }

    async fn adoption_since(&self, height: u64) -> Result<AdoptionStatus, Error> {
        let accept = |response| match response {
            Response::Adoption(status) if status.height >= height => Ok(*status),
            _ => Err(unexpected()),
        };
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
