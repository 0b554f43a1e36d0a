//! The TCP port: tells replicas from clients, and bounds what the clients can use.

use std::{io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_ledger_client::{
    link::{Lengths, Link, MAX_REQUEST, invalid},
    wire::{Hello, Request, Response, VERSION},
};
use tidewater_rules::{PublicKey, encode};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    answer::{Failure, QUEUE_TIMEOUT, unavailable},
    forward::forward,
    peer,
    replica::Shared,
    secure::Handshake,
    upload,
};

const HELLO: Lengths = Lengths { head: 256, body: 0 };
/// How long a connection has to say who it is.
const HELLO_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a client has to send one request, or to take one response.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// What a submission takes of [`Limits::submitted_bytes`] at the least, so that 256 run at once at most.
const LEAST_SUBMISSION_BYTES: usize = 256 << 10;

pub struct Limits {
    /// Connections that have not said who they are.
    strangers: Arc<Semaphore>,
    pub clients: Semaphore,
    /// Pages and answers to queries, which are large, from being made until they are sent.
    large_answers: Semaphore,
    /// The same for followers' pages.
    follower_pages: Semaphore,
    /// When the next of those may go.
    next_follower_page: Mutex<Instant>,
    submitted_bytes: Semaphore,
    /// Submissions whose signatures are being checked.
    pub checks: Arc<Semaphore>,
}

/// How many connections may have yet to say who they are, beside this many clients.
pub fn stranger_places(clients: usize) -> usize {
    (clients / 8).clamp(32, 1_024)
}

impl Limits {
    pub fn new(clients: usize) -> Limits {
        Limits {
            strangers: Arc::new(Semaphore::new(stranger_places(clients))),
            clients: Semaphore::new(clients.min(Semaphore::MAX_PERMITS)),
            large_answers: Semaphore::new(64),
            follower_pages: Semaphore::new(32),
            next_follower_page: Mutex::new(Instant::now()),
            submitted_bytes: Semaphore::new(64 << 20),
            checks: Arc::new(Semaphore::new(2)),
        }
    }

    /// Waits for the turn of a follower's page that takes `time`. One whose follower hangs up first takes none.
    async fn turn(&self, time: Duration) {
        let mut next = self.next_follower_page.lock().await;
        let start = Instant::now().max(*next);
        sleep_until(*next).await;
        *next = start + time;
    }
}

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
        if let Request::Forward(leader) = request
            && lengths.body == 0
        {
            return forward(&shared, link, leader).await;
        }
        shared.respond(&mut link, hello.from, request, lengths.body).await?;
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
    pub fn is_gateway(&self, key: &PublicKey) -> bool {
        self.views.state.borrow().inbox.schedule().id_of(key).is_some()
    }

    async fn respond(
        self: &Arc<Self>,
        link: &mut Link,
        from: Option<PublicKey>,
        request: Request,
        body: usize,
    ) -> io::Result<()> {
        // A crowd of followers that has fallen behind must leave room on the replica's link for settlement.
        let follower_page = matches!(request, Request::Read(_)) && from.is_some_and(|key| !self.is_gateway(&key));
        let (limit, weight) = match request {
            Request::Submit => (&self.limits.submitted_bytes, body.max(LEAST_SUBMISSION_BYTES)),
            _ if body > 0 => return Err(invalid("the request takes no body")),
            _ if follower_page => (&self.limits.follower_pages, 1),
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
        if follower_page && !body.is_empty() {
            let time = Duration::from_secs_f64(body.len() as f64 / self.settings.follower_read_bytes_per_s as f64);
            link.busy(self.limits.turn(time)).await?;
        }
        timeout(TRANSFER_TIMEOUT, link.send(&encode(&response), &body)).await?
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_page_that_is_never_sent_holds_up_no_other() {
        let (limits, hour) = (Limits::new(1), Duration::from_secs(3_600));
        limits.turn(hour).await;
        let next = *limits.next_follower_page.lock().await;
        assert!(limits.turn(hour).now_or_never().is_none());
        assert_eq!(*limits.next_follower_page.lock().await, next);
    }
}
