//! What a client can ask of the ledger, apart from pages of the log.
//!
//! An answer of `None` comes from a leader that has just confirmed its majority, so it is never merely stale.

use std::{io, sync::Arc};

use tidewater_inbox::{Outcome, Query, Rejection};
use tidewater_rules::{
    Block, GatewayId, Header, Offence, PublicKey, Queue, QueuedMessage, SignedBlock, SignedEpoch, Slot, Verify, encode,
};

use crate::{
    Client, Cursor, Error, Head, Status,
    client::{Route, unexpected},
    link::MAX_REQUEST,
    wire::{Request, Response},
};

impl Client {
    /// What the replica at this place in the genesis file says of itself. There is no retry. Its refusal is an inner [`Error`].
    pub async fn status(&self, replica: usize) -> io::Result<Status> {
        match self.ask_once(replica, self.link(replica).await?, &Request::Status).await?.0 {
            Response::Status(status) => Ok(status),
            Response::Unavailable { why, .. } => Err(io::Error::other(Error::Unavailable(why))),
            _ => Err(unexpected()),
        }
    }

    async fn head(&self, route: Route, request: Request, fits: impl Fn(&Block) -> bool) -> Result<Option<Head>, Error> {
        let check =
            if matches!(request, Request::BlockAbove(_)) { Client::check_next_block } else { Client::check_block };
        let accept = |response| match response {
            Response::Block(head) if fits(&head.block.value) => {
                check(self, &head.block)?;
                Ok(Some(head))
            }
            Response::Missing => Ok(None),
            _ => Err(unexpected()),
        };
        self.call(route, request, accept).await
    }

    pub async fn latest(&self) -> Result<Option<Head>, Error> {
        self.head(Route::Leader, Request::Latest, |_| true).await
    }

    pub async fn block(&self, height: u64) -> Result<Option<Arc<SignedBlock>>, Error> {
        let head = self.head(Route::Any, Request::Block(height), |block| block.height == height).await?;
        Ok(head.map(|head| head.block))
    }

    /// The messages that `block` has queued, checked against it and the queue of the block before.
    pub async fn messages(&self, before: Option<Queue>, block: &Block) -> Result<Vec<QueuedMessage>, Error> {
        let accept = |response| match response {
            Response::Messages(messages) if Queue::extended(before, &messages) == block.queue => Ok(messages),
            _ => Err(unexpected()),
        };
        if before == block.queue {
            Ok(Vec::new())
        } else {
            self.call(Route::Any, Request::Messages(block.height), accept).await
        }
    }

    /// The block that settled a fragment. That no earlier block has it is the replica's word.
    pub async fn block_for(&self, cursor: Cursor) -> Result<Option<Arc<SignedBlock>>, Error> {
        let fits = |block: &Block| cursor.is_within(block.tip.position, block.settled);
        Ok(self.head(Route::Any, Request::BlockFor(cursor), fits).await?.map(|head| head.block))
    }

    /// Waits, for as long as the ledger is up, until there is a block above `height`, and gives the latest.
    pub async fn wait_above(&self, height: u64) -> Result<Head, Error> {
        loop {
            let request = Request::BlockAbove(height);
            if let Some(head) = self.head(Route::Any, request, |block| block.height > height).await? {
                return Ok(head);
            }
        }
    }

    async fn find_epoch(
        &self,
        request: Request,
        fits: impl Fn(&SignedEpoch) -> bool,
    ) -> Result<Option<Arc<SignedEpoch>>, Error> {
        let accept = |response| match response {
            Response::Epoch(epoch) if fits(&epoch) => {
                epoch.verify(&self.shared.base)?;
                self.require_no_doubt()?;
                Ok(Some(Arc::new(epoch)))
            }
            Response::Missing => Ok(None),
            _ => Err(unexpected()),
        };
        self.call(Route::Any, request, accept).await
    }

    /// `None` also for epoch 0, which is not signed since it follows from the genesis.
    pub async fn epoch(&self, number: u64) -> Result<Option<Arc<SignedEpoch>>, Error> {
        self.find_epoch(Request::Epoch(number), |epoch| epoch.value.number == number).await
    }

    /// `None` also for the slots of epoch 0.
    pub async fn epoch_at(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, Error> {
        let holds = |epoch: &SignedEpoch| (epoch.value.first_slot..epoch.value.end_slot).contains(&slot);
        self.find_epoch(Request::EpochAt(slot), holds).await
    }

    /// Part of the state after the latest block, proved against that block. `None` before the first block.
    pub async fn query(&self, query: Query) -> Result<Option<(Arc<SignedBlock>, tidewater_inbox::Page)>, Error> {
        let answer = self.answer(query).await?;
        let page = |(block, answer): (Arc<SignedBlock>, tidewater_inbox::Answer)| {
            let page = answer.verify(&query, &block.value).expect("it has been verified");
            (block, page)
        };
        Ok(answer.map(page))
    }

    /// The same as [`Client::query`], with its proof, to be passed on.
    pub async fn answer(&self, query: Query) -> Result<Option<(Arc<SignedBlock>, tidewater_inbox::Answer)>, Error> {
        let accept = |response| match response {
            Response::Answer(block, answer) => {
                self.check_block(&block)?;
                answer.clone().verify(&query, &block.value)?;
                Ok(Some((block, answer)))
            }
            Response::Missing => Ok(None),
            _ => Err(unexpected()),
        };
        self.call(Route::Leader, Request::Query(query), accept).await
    }

    /// The proof that a gateway was slashed on, as one replica has it. The caller verifies it, and `None` may be stale.
    pub async fn proof(&self, gateway: GatewayId) -> Result<Option<Arc<Offence>>, Error> {
        self.offence(Request::Proof(gateway)).await
    }

    /// The same for the proof that a slot was hidden.
    pub async fn hidden_slot(&self, slot: Slot) -> Result<Option<Arc<Offence>>, Error> {
        self.offence(Request::HiddenSlot(slot)).await
    }

    async fn offence(&self, request: Request) -> Result<Option<Arc<Offence>>, Error> {
        let accept = |response| match response {
            Response::Proof(offence) => Ok(Some(offence)),
            Response::Missing => Ok(None),
            _ => Err(unexpected()),
        };
        self.call(Route::Any, request, accept).await
    }

    /// The nonce for an account's next order, counting those that no block shows yet.
    pub async fn nonce(&self, key: PublicKey) -> Result<u64, Error> {
        let accept = |response| if let Response::Nonce(nonce) = response { Ok(nonce) } else { Err(unexpected()) };
        self.call(Route::Leader, Request::Nonce(key), accept).await
    }

    /// Submits an order, an offence or claims. The outcome is the leader's word; the next block proves it.
    ///
    /// If a leader fails, the request is sent again, so the answer can be that it has been carried out already.
    pub async fn submit(&self, request: &tidewater_inbox::Request) -> Result<Outcome, Error> {
        let (body, mut attempts) = (encode(request), self.attempts(Route::Leader).await?);
        // A sign-off may need the last copy of a fragment from a follower on any line.
        attempts.is_gentle = matches!(request, tidewater_inbox::Request::Stall(_));
        if body.len() > MAX_REQUEST.body {
            return Err(Rejection::TooMany("bytes in one request".into()).into());
        }
        loop {
            match attempts.ask(&Request::Submit, &body).await?.0 {
                Response::Outcome(outcome) => return Ok(outcome),
                _ => attempts.failed(unexpected()).await?,
            }
        }
    }

    /// The last fragment that the inbox has accepted, after a short wait for what has been posted.
    pub async fn tip(&self) -> Result<Header, Error> {
        let accept = |response| if let Response::Tip(tip) = response { Ok(tip) } else { Err(unexpected()) };
        self.call(Route::Leader, Request::Tip, accept).await
    }
}
