//! The TCP port: tells replicas from clients, and answers the clients.

use std::{io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use openraft::ReadPolicy;
use tidewater_inbox::{Outcome, Query, Rejection};
use tidewater_ledger_client::{
    link::{Lengths, Link, MAX_REQUEST, invalid},
    wire::{Hello, Request, Response, VERSION},
};
use tidewater_rules::encode;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

use crate::{archive::blocking, peer, replica::Shared, secure::Handshake, state::Command, upload};

const HELLO: Lengths = Lengths { head: 256, body: 0 };
/// How long a connection has to say who it is.
const HELLO_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a client has to send one request, or to take one response.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A long poll ends after this many seconds.
const POLL_SECONDS: u32 = 30;
/// How long a request waits for its turn, or for the leader to confirm its majority.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// What a submission takes of [`Limits::submitted_bytes`] at the least, so that 256 run at once at most.
const LEAST_SUBMISSION_BYTES: usize = 256 << 10;

pub struct Limits {
    /// Connections that have not said who they are.
    strangers: Arc<Semaphore>,
    clients: Semaphore,
    /// Pages and answers to queries, which are large, from being made until they are sent.
    large_answers: Semaphore,
    submitted_bytes: Semaphore,
    /// Submissions whose signatures are being checked.
    checks: Semaphore,
}

impl Limits {
    pub fn new(clients: usize) -> Limits {
        Limits {
            strangers: Arc::new(Semaphore::new(1_024)),
            clients: Semaphore::new(clients.min(Semaphore::MAX_PERMITS)),
            large_answers: Semaphore::new(64),
            submitted_bytes: Semaphore::new(64 << 20),
            checks: Semaphore::new(2),
        }
    }
}

pub enum Failure {
    Rejected(Rejection),
    /// This replica cannot answer, and another may.
    Unavailable(String),
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Failure {
        Failure::Rejected(rejection)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::Unavailable(error.to_string())
    }
}

fn unavailable(why: &str) -> Failure {
    Failure::Unavailable(why.into())
}

type Reply = (Response, Bytes);

pub async fn accept(shared: Arc<Shared>, listener: TcpListener) {
    while let Ok(permit) = shared.limits.strangers.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => shared.spawn(greet(shared.clone(), stream, permit)),
            Err(error) => {
                tracing::warn!(%error, "a connection could not be accepted");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn greet(shared: Arc<Shared>, stream: TcpStream, stranger: OwnedSemaphorePermit) -> io::Result<()> {
    let mut link = Link::new(stream, TRANSFER_TIMEOUT)?;
    let (head, _) = timeout(HELLO_TIMEOUT, link.receive(HELLO_TIMEOUT, HELLO)).await??;
    if !head.starts_with(&VERSION.to_le_bytes()) {
        return refuse(link, "it speaks version 1 of the ledger's protocol").await;
    }
    let (hello, chain) = (Hello::try_from_slice(&head)?, shared.base.chain());
    if hello.chain != chain.hash {
        return refuse(link, "it serves another chain").await;
    }
    link.set_gate(shared.gate.clone(), hello.from);
    if let Some(exchange) = hello.exchange {
        let peer = shared.base.genesis().ledger.iter().map(|replica| replica.key).find(|key| Some(*key) == hello.from);
        let handshake = Handshake { chain, key: &shared.key, peer: peer.ok_or_else(|| invalid("it is no replica"))? };
        let link = timeout(HELLO_TIMEOUT, handshake.accept(link, exchange)).await??;
        drop(stranger);
        return peer::serve(shared, link).await;
    }
    let Ok(_client) = shared.limits.clients.try_acquire() else { return refuse(link, "it has too many clients").await };
    drop(stranger);
    loop {
        let lengths = link.next(IDLE_TIMEOUT).await?;
        if lengths.head > MAX_REQUEST.head || lengths.body > MAX_REQUEST.body {
            return refuse(link, "the request is too long").await;
        }
        let Ok(request) = Request::try_from_slice(&timeout(TRANSFER_TIMEOUT, link.read(lengths.head)).await??) else {
            return refuse(link, "the request is malformed").await;
        };
        shared.respond(&mut link, request, lengths.body).await?;
    }
}

/// Says why the connection ends. Closing with input unread would reset it, and could lose the message.
async fn refuse(mut link: Link, why: &str) -> io::Result<()> {
    let farewell = async {
        link.send(&encode(&Response::Unavailable { leader: None, why: why.into() }), &[]).await?;
        link.skip(MAX_REQUEST.head).await
    };
    timeout(Duration::from_millis(200), farewell).await?
}

impl Shared {
    /// Ledger time, if this replica leads.
    pub fn leading(&self) -> Result<u64, Failure> {
        let status = self.status();
        match status.waiting_for {
            Some(why) => Err(Failure::Unavailable(why)),
            None if status.is_leader => self.now().ok_or_else(|| unavailable("it does not know the time yet")),
            None => Err(unavailable("it does not lead")),
        }
    }

    /// Makes sure that this replica leads and has applied everything committed so far.
    async fn confirm(&self) -> Result<(), Failure> {
        self.leading()?;
        let raft = self.raft().ok_or_else(|| unavailable("it does not lead"))?;
        let confirmed = timeout(QUEUE_TIMEOUT, raft.ensure_linearizable(ReadPolicy::ReadIndex)).await;
        confirmed.ok().and_then(Result::ok).map(drop).ok_or_else(|| unavailable("it has lost its majority"))
    }

    async fn respond(self: &Arc<Self>, link: &mut Link, request: Request, body: usize) -> io::Result<()> {
        let (limit, weight) = match request {
            Request::Submit => (&self.limits.submitted_bytes, body.max(LEAST_SUBMISSION_BYTES)),
            _ if body > 0 => return Err(invalid("the request takes no body")),
            Request::Read(_) | Request::Query(_) => (&self.limits.large_answers, 1),
            _ => (&self.limits.large_answers, 0),
        };
        let permit = link.busy(timeout(QUEUE_TIMEOUT, limit.acquire_many(weight as u32))).await?;
        let plain = |response| (response, Bytes::new());
        let reply = match request {
            _ if permit.is_err() => {
                timeout(TRANSFER_TIMEOUT, link.skip(body)).await??;
                Err(unavailable("it is busy"))
            }
            Request::Submit => {
                let body = timeout(TRANSFER_TIMEOUT, link.read(body)).await??;
                link.busy(self.submit(body)).await?.map(plain)
            }
            Request::Post(posting) => upload::receive(self, link, posting).await?.map(plain),
            Request::Piece | Request::End => return Err(invalid("there is no upload")),
            request => link.busy(self.answer(&request)).await?,
        };
        let (response, body) = reply.unwrap_or_else(|failure| match failure {
            Failure::Rejected(rejection) => plain(Response::Rejected(rejection)),
            Failure::Unavailable(why) => plain(Response::Unavailable { leader: self.status().leader, why }),
        });
        timeout(TRANSFER_TIMEOUT, link.send(&encode(&response), &body)).await?
    }

    async fn answer(&self, request: &Request) -> Result<Reply, Failure> {
        let response = match *request {
            Request::Status => Some(Response::Status(self.status())),
            Request::BlockAbove(height) => self.block_above(height).await?,
            Request::Proof(gateway) => {
                self.status().waiting_for.map_or(Ok(()), |why| Err(Failure::Unavailable(why)))?;
                self.views.state.borrow().inbox.proof(gateway).cloned().map(Response::Proof)
            }
            Request::Latest => {
                self.confirm().await?;
                self.head().map(|record| Response::Block(record.head.clone()))
            }
            Request::Nonce(key) => {
                self.confirm().await?;
                Some(Response::Nonce(self.views.state.borrow().inbox.account(&key).ok_or(Rejection::NoAccount)?.nonce))
            }
            Request::Tip => {
                self.leading()?;
                self.uploads.quiet().await;
                Some(Response::Tip(*self.views.state.borrow().inbox.tip()))
            }
            Request::Query(query) => self.query(&query).await?,
            _ => {
                if let Some(reply) = self.archived(request).await? {
                    return Ok(reply);
                }
                self.confirm().await?;
                return Ok(self.archived(request).await?.unwrap_or((Response::Missing, Bytes::new())));
            }
        };
        Ok((response.unwrap_or(Response::Missing), Bytes::new()))
    }

    async fn archived(&self, request: &Request) -> io::Result<Option<Reply>> {
        let response = match *request {
            Request::Block(height) => self.block(height).await?.map(|record| Response::Block(record.head.clone())),
            Request::BlockFor(cursor) => {
                self.block_for(cursor).await?.map(|record| Response::Block(record.head.clone()))
            }
            Request::Epoch(number) => self.epoch(number).await?.map(Response::Epoch),
            Request::EpochAt(slot) => self.epoch_at(slot).await?.map(Response::Epoch),
            Request::Read(cursor) => {
                return Ok(self.page(cursor).await?.map(|(head, body)| (Response::Page(head), body)));
            }
            _ => None,
        };
        Ok(response.map(|response| (response, Bytes::new())))
    }

    /// A replica that falls out of touch sends its waiting clients elsewhere.
    async fn block_above(&self, height: u64) -> Result<Option<Response>, Failure> {
        let mut heads = self.views.head.subscribe();
        for _ in 0..POLL_SECONDS {
            if let Some(head) = heads.borrow_and_update().as_ref().filter(|head| head.block().height > height) {
                return Ok(Some(Response::Block(head.head.clone())));
            }
            if let Some(why) = self.status().waiting_for {
                return Err(Failure::Unavailable(why));
            }
            timeout(Duration::from_secs(1), heads.changed()).await.ok();
        }
        Ok(None)
    }

    async fn query(&self, query: &Query) -> Result<Option<Response>, Failure> {
        self.confirm().await?;
        let mut state = self.views.state.subscribe();
        let signed = timeout(QUEUE_TIMEOUT, state.wait_for(|state| state.unsigned.is_empty())).await;
        let state =
            signed.ok().and_then(Result::ok).ok_or_else(|| unavailable("the latest block is not signed yet"))?;
        let block = state.latest.as_ref().map(|record| record.head.block.clone());
        Ok(block.zip(state.inbox.answer(query)).map(|(block, answer)| Response::Answer(block, answer)))
    }

    async fn submit(&self, body: Bytes) -> Result<Response, Failure> {
        use tidewater_inbox::Command::{Claims, Order, Slash};
        self.leading()?;
        let schedule = self.views.state.borrow().inbox.schedule().clone();
        let turn = timeout(QUEUE_TIMEOUT, self.limits.checks.acquire()).await.map_err(|_| unavailable("it is busy"))?;
        let check = move || match tidewater_inbox::Request::try_from_slice(&body) {
            Ok(request) => request.check(&schedule),
            Err(error) => Err(Rejection::Invalid(format!("the request is malformed: {error}"))),
        };
        let command = blocking(check).await?;
        drop(turn);
        // What anyone can send for free, and is bound to fail, stays out of the Raft log.
        let failed = match (&command, &self.views.state.borrow().inbox) {
            (Slash { offender, .. }, state) if state.proof(*offender).is_some() => {
                return Err(Rejection::Slashed.into());
            }
            (Order(order), state) if state.account(&order.signer).is_none() => return Err(Rejection::NoAccount.into()),
            (Claims(losses), _) => losses.iter().map(|loss| loss.clone().err().map(Err)).collect::<Option<Vec<_>>>(),
            _ => None,
        };
        match failed {
            Some(verdicts) => Ok(Response::Outcome(Outcome::Claims(verdicts))),
            None => Ok(self
                .propose(&Command::Inbox { command: command.into(), time_ms: self.leading()?, pieces: Vec::new() })
                .await?),
        }
    }
}
