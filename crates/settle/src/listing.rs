//! Has the ledger list a slot that lacks a wide quorum. A handoff waits for that, so it queues behind no other errand.

use tidewater_inbox::{Request, StallRequest};
use tidewater_ledger_client::Error;
use tidewater_rules::{ArmedSlots, Post};

use crate::{Tasks, Update};

impl Tasks<'_> {
    pub async fn list_slots(&self) {
        let mut list = ArmedSlots::default();
        loop {
            self.shared.listing_wanted.notified().await;
            if let Err(error) = self.list_slot(&mut list).await {
                tracing::debug!(%error, "cannot have the ledger list a slot");
            }
        }
    }

    /// `list` is the last one that it has read.
    async fn list_slot(&self, list: &mut ArmedSlots) -> Result<(), Error> {
        let (votes, schedule) = (std::mem::take(&mut *self.shared.unlisted.lock()), self.shared.schedule());
        let me = schedule.id_of(&self.shared.config.key.public());
        let leads = |(slot, _)| schedule.duty(slot).is_ok_and(|duty| Some(duty.leader) == me);
        // A witness usually finds that its leader has been there.
        if !list.lacks(&votes, &schedule).is_some_and(leads) {
            *list = self.read_list().await?;
        }
        if list.lacks(&votes, &schedule).is_some() {
            match self.shared.client.submit(&Request::Stall(StallRequest::Post(Post::Armed(votes)))).await {
                Ok(_) | Err(Error::Rejected(_)) => *list = self.read_list().await?,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn read_list(&self) -> Result<ArmedSlots, Error> {
        let list = self.shared.client.board().await?.armed.unwrap_or_default();
        self.send(Update::Listed(list.clone())).await;
        Ok(list)
    }
}
