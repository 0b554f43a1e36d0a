//! Has the ledger list a slot that lacks a wide quorum. A handoff waits for that, so it queues behind no other errand.

use tidewater_inbox::{Request, StallRequest};
use tidewater_ledger_client::Error;
use tidewater_rules::{ArmedSlots, Post};

use crate::{Tasks, Update};

impl Tasks<'_> {
    pub async fn list_slots(&self) {
        loop {
            self.shared.listing_wanted.notified().await;
            if let Err(error) = self.list_slot().await {
                tracing::debug!(%error, "cannot have the ledger list a slot");
            }
        }
    }

    async fn list_slot(&self) -> Result<(), Error> {
        // A witness usually finds that its leader has been there.
        let list = self.read_list().await?;
        let votes = self.shared.unlisted.lock().clone();
        if list.lacks(&votes, &self.shared.schedule()).is_none() {
            return Ok(());
        }
        match self.shared.client.submit(&Request::Stall(StallRequest::Post(Post::Armed(votes)))).await {
            Ok(_) | Err(Error::Rejected(_)) => self.read_list().await.map(drop),
            Err(error) => Err(error),
        }
    }

    async fn read_list(&self) -> Result<ArmedSlots, Error> {
        let list = self.shared.client.board().await?.armed.unwrap_or_default();
        self.send(Update::Listed(list.clone())).await;
        Ok(list)
    }
}
