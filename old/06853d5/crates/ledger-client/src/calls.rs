//! What a client can ask of the ledger, apart from pages of the log.
//!
//! An answer of `None` comes from a leader that has just confirmed its majority, so it is never merely stale.

use std::{io, sync::Arc, time::Duration};

use tidewater_inbox::{Action, Outcome, Posting, Query, Rejection};
use tidewater_rules::{
    Block, Fragment, GatewayId, Header, Offence, PublicKey, SecretKey, Segment, SignedBlock, SignedEpoch, Slot, Verify,
    encode,
};

use crate::{
    Client, Cursor, Error, Head, Status,
    client::{PATIENCE, Reply, Route, exchange, unexpected},
    link::{Link, MAX_REQUEST},
    wire::{Request, Response},
};

/// About how large the pieces of a batch are, and so the pages of the log.
pub const PIECE_BYTES: usize = 2 << 20;
/// An upload can be held up by the replicas' disks.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// What the replica at this place in the genesis file says of itself. There is no retry.
    pub async fn status(&self, replica: usize) -> io::Result<Status> {
        let mut link = self.link(replica, PATIENCE).await?;
        let (Response::Status(status), _) = exchange(&mut link, &Request::Status, &[]).await? else {
            return Err(unexpected());
        };
        self.release(replica, link);
        Ok(status)
    }

    /// The place in the genesis file of the replica that leads.
    pub async fn leader(&self) -> Result<usize, Error> {
        let mut attempts = self.attempts(Route::Leader);
        attempts.ask(&Request::Latest, &[]).await?;
        Ok(attempts.replica)
    }

    async fn head(&self, route: Route, request: Request, fits: impl Fn(&Block) -> bool) -> Result<Option<Head>, Error> {
        let accept = |response| match response {
            Response::Block(head) if fits(&head.block.value) => {
                head.block.verify(&self.shared.base)?;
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

    /// Waits, for as long as the ledger is up, until the epoch with this number (1 or more) is published.
    pub async fn wait_epoch(&self, number: u64) -> Result<Arc<SignedEpoch>, Error> {
        let mut height = 0;
        loop {
            let head = self.wait_above(height).await?;
            if head.epoch >= number
                && let Some(epoch) = self.epoch(number).await?
            {
                return Ok(epoch);
            }
            height = head.block.value.height;
        }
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
                block.verify(&self.shared.base)?;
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
        let accept = |response| match response {
            Response::Proof(offence) => Ok(Some(offence)),
            Response::Missing => Ok(None),
            _ => Err(unexpected()),
        };
        self.call(Route::Any, Request::Proof(gateway), accept).await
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
        let (body, mut attempts) = (encode(request), self.attempts(Route::Leader));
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

    /// Signs an action with the account's next nonce, and submits it.
    pub async fn order(&self, key: &SecretKey, action: Action) -> Result<Outcome, Error> {
        let nonce = self.nonce(key.public()).await?;
        self.submit(&tidewater_inbox::Request::order(self.shared.base.chain(), key, nonce, action)).await
    }

    /// The last fragment that the inbox has accepted, after a short wait for uploads under way.
    pub async fn tip(&self) -> Result<Header, Error> {
        let accept = |response| if let Response::Tip(tip) = response { Ok(tip) } else { Err(unexpected()) };
        self.call(Route::Leader, Request::Tip, accept).await
    }

    /// Posts the fragments from the one after [`Client::tip`] up to the posting's checkpoint.
    pub async fn post(&self, posting: &Posting, fragments: &[Arc<Fragment>]) -> Result<(), Error> {
        let mut attempts = self.attempts(Route::Leader);
        loop {
            let attempt = async {
                let mut link = attempts.link().await?;
                Ok((upload(&mut link, posting, fragments).await?, link))
            };
            match attempts.judge(attempt.await).await? {
                Some((Response::Outcome(_), _)) => return Ok(()),
                Some(_) => attempts.failed(unexpected()).await?,
                None => {}
            }
        }
    }
}

async fn upload(link: &mut Link, posting: &Posting, mut rest: &[Arc<Fragment>]) -> io::Result<Reply> {
    match exchange(link, &Request::Post(posting.clone()), &[]).await? {
        (Response::Ready, _) => link.patience = link.patience.max(UPLOAD_PATIENCE),
        refusal => return Ok(refusal),
    }
    let mut body = Vec::new();
    while !rest.is_empty() {
        let (mut piece, mut bytes) = (Segment::default(), 0);
        while bytes < PIECE_BYTES
            && let Some(fragment) = rest.split_off_first()
        {
            bytes += fragment.size();
            piece.fragments.push(fragment.clone());
        }
        piece.certificates.extend(rest.is_empty().then(|| posting.checkpoint.clone()));
        body.clear();
        borsh::to_writer(&mut body, &piece)?;
        link.send(&encode(&Request::Piece), &body).await?;
    }
    exchange(link, &Request::End, &[]).await
}
