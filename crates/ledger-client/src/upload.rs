//! Posting the log a piece at a time. The ledger keeps each piece, so an upload may stop anywhere.

use std::{io, time::Duration};

use tidewater_inbox::Posting;
use tidewater_rules::{Header, Segment, encode};

use crate::{
    Client, Error,
    client::{Attempts, Route, exchange, unexpected},
    link::{BULK_PATIENCE, Link},
    wire::{Request, Response},
};

/// Finding out costs a gateway its turn, so it must still know at its next.
const AVOID_AFTER_STALL: Duration = Duration::from_secs(300);

/// An upload that the leader has admitted. Dropping it ends it.
pub struct Upload<'a> {
    attempts: Attempts<'a>,
    link: Link,
}

impl Client {
    /// The fragments that an upload can follow, after a short wait for those under way. The first is the inbox's tip. The
    /// others end what unfinished uploads have brought, and the caller must find one on its own log before it follows that.
    pub async fn upload_starts(&self) -> Result<Vec<Header>, Error> {
        let accept = |response| match response {
            Response::Starts(starts) if !starts.is_empty() => Ok(starts),
            _ => Err(unexpected()),
        };
        self.call(Route::Leader, Request::Starts, accept).await
    }

    /// Begins an upload that goes no further than the posting's checkpoint.
    pub async fn upload(&self, posting: &Posting) -> Result<Upload<'_>, Error> {
        let (request, mut attempts) = (Request::Post(posting.clone()), self.attempts(Route::Leader).await?);
        loop {
            let attempt = async {
                let mut link = attempts.link().await?;
                Ok((exchange(&mut link, &request, &[]).await?, link))
            };
            match attempt.await {
                Ok(((Response::Ready, _), mut link)) => {
                    link.patience = BULK_PATIENCE;
                    return Ok(Upload { attempts, link });
                }
                other => {
                    if attempts.judge(other).await?.is_some() {
                        attempts.failed(unexpected()).await?;
                    }
                }
            }
        }
    }
}

impl Upload<'_> {
    /// Returns when the next piece may follow. One that ends on a checkpoint, and carries it, ends a batch.
    pub async fn send(&mut self, piece: &Segment) -> Result<(), Error> {
        match self.ask(&Request::Step, &encode(piece)).await? {
            Response::Ready => Ok(()),
            _ => Err(broken(unexpected())),
        }
    }

    /// After the piece with the posting's checkpoint, waits until the inbox has accepted it.
    pub async fn finish(mut self) -> Result<(), Error> {
        match self.ask(&Request::End, &[]).await? {
            outcome @ Response::Outcome(_) => {
                self.attempts.judge(Ok(((outcome, Default::default()), self.link))).await.map(drop)
            }
            _ => Err(broken(unexpected())),
        }
    }

    async fn ask(&mut self, request: &Request, body: &[u8]) -> Result<Response, Error> {
        let reply = exchange(&mut self.link, request, body).await;
        // A path that took the posting may lose every large packet, so the next upload tries another.
        if reply.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            self.attempts.avoid_for(Some(AVOID_AFTER_STALL));
        }
        match reply.map_err(broken)?.0 {
            Response::Rejected(rejection) => Err(rejection.into()),
            Response::Unavailable { why, .. } => Err(Error::Unavailable(why)),
            response => Ok(response),
        }
    }
}

fn broken(error: io::Error) -> Error {
    Error::Unavailable(error.to_string())
}
