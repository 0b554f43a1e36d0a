//! Connections to the replicas, and failing over between them.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_inbox::Rejection;
use tidewater_rules::{Genesis, PublicKey, Schedule, encode};
use tokio::time::{Instant, sleep};

use crate::{
    Gate,
    link::{Link, MAX_RESPONSE, invalid},
    wire::{Hello, Request, Response},
};

/// How long a replica may be silent at first: more than two keep-alives. It doubles with each round of silences.
pub(crate) const PATIENCE: Duration = Duration::from_millis(800);
const MAX_IDLE_LINKS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the ledger refused it: {0}")]
    Rejected(#[from] Rejection),
    /// No replica gave a valid answer in time. Whether a submission took effect is unknown.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
}

/// Cheap to clone. Every call runs on Tokio and can be cancelled.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    key: Option<PublicKey>,
    gate: Option<Arc<dyn Gate>>,
    timeout: Duration,
}

pub(crate) struct Shared {
    /// The genesis alone.
    pub base: Schedule,
    /// With the epochs that recent pages needed.
    pub schedule: Mutex<Schedule>,
    idle: Vec<Mutex<Vec<Link>>>,
    /// The replica to try first, by [`Route`].
    first: [AtomicUsize; 2],
}

#[derive(Clone, Copy)]
pub(crate) enum Route {
    Any,
    Leader,
}

pub(crate) type Reply = (Response, Bytes);

pub(crate) async fn exchange(link: &mut Link, request: &Request, body: &[u8]) -> io::Result<Reply> {
    link.send(&encode(request), body).await?;
    let (head, body) = link.receive(link.patience, MAX_RESPONSE).await?;
    Ok((Response::try_from_slice(&head)?, body))
}

pub(crate) fn unexpected() -> io::Error {
    invalid("the answer does not fit the request")
}

impl Client {
    /// A client for a valid genesis. It connects on first use.
    pub fn new(genesis: Genesis) -> Client {
        let idle: Vec<_> = genesis.ledger.iter().map(|_| Mutex::default()).collect();
        let first = [(); 2].map(|()| AtomicUsize::new(rand::random_range(0..idle.len())));
        let base = Schedule::new(genesis);
        let shared = Shared { schedule: Mutex::new(base.clone()), base, idle, first };
        Client { shared: Arc::new(shared), key: None, gate: None, timeout: Duration::from_secs(10) }
    }

    /// Makes a new client introduce itself by `key`, and pass its traffic through `gate`.
    pub fn with_gate(self, key: PublicKey, gate: Option<Arc<dyn Gate>>) -> Client {
        Client { key: Some(key), gate, ..self }
    }

    /// After this long (10 s by default) a call tries no further replica.
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    pub fn genesis(&self) -> &Genesis {
        self.shared.base.genesis()
    }

    pub(crate) async fn link(&self, replica: usize, patience: Duration) -> io::Result<Link> {
        let idle = std::iter::from_fn(|| self.shared.idle[replica].lock().pop()).find(Link::is_reusable);
        if let Some(mut link) = idle {
            link.patience = patience;
            return Ok(link);
        }
        let replica = &self.genesis().ledger[replica];
        let mut link = Link::connect(&replica.address, patience).await?;
        link.send(&encode(&Hello::new(self.shared.base.chain(), self.key, None)), &[]).await?;
        link.set_gate(self.gate.clone(), Some(replica.key));
        Ok(link)
    }

    pub(crate) fn release(&self, replica: usize, link: Link) {
        let mut idle = self.shared.idle[replica].lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(link);
        }
    }

    /// Sends a request until an answer passes `accept`.
    pub(crate) async fn call<T>(
        &self,
        route: Route,
        request: Request,
        accept: impl Fn(Response) -> io::Result<T>,
    ) -> Result<T, Error> {
        let mut attempts = self.attempts(route);
        loop {
            match accept(attempts.ask(&request, &[]).await?.0) {
                Ok(value) => return Ok(value),
                Err(error) => attempts.failed(error).await?,
            }
        }
    }

    pub(crate) fn attempts(&self, route: Route) -> Attempts<'_> {
        let replica = self.shared.first[route as usize].load(Relaxed);
        let deadline = Instant::now() + self.timeout;
        Attempts { client: self, route, replica, redirected: false, failures: 0, silences: 0, deadline }
    }
}

/// One call's way from replica to replica.
pub(crate) struct Attempts<'a> {
    client: &'a Client,
    route: Route,
    pub replica: usize,
    /// Whether another replica has named this one as leader.
    redirected: bool,
    failures: u32,
    silences: u32,
    deadline: Instant,
}

impl Attempts<'_> {
    fn replicas(&self) -> usize {
        self.client.shared.idle.len()
    }

    pub async fn link(&self) -> io::Result<Link> {
        self.client.link(self.replica, PATIENCE * (1 << (self.silences / self.replicas() as u32).min(3))).await
    }

    /// Goes on until some replica has given a real answer to the request.
    pub async fn ask(&mut self, request: &Request, body: &[u8]) -> Result<Reply, Error> {
        loop {
            let attempt = async {
                let mut link = self.link().await?;
                Ok((exchange(&mut link, request, body).await?, link))
            };
            if let Some(reply) = self.judge(attempt.await).await? {
                return Ok(reply);
            }
        }
    }

    /// Takes in how an attempt ended. `None` means that there is to be another.
    pub async fn judge(&mut self, attempt: io::Result<(Reply, Link)>) -> Result<Option<Reply>, Error> {
        let (reply, link) = match attempt {
            Ok(answered) => answered,
            Err(error) => return self.failed(error).await.map(|()| None),
        };
        self.client.release(self.replica, link);
        if let Response::Unavailable { leader, why } = reply.0 {
            return self.move_on(leader.map(|leader| leader as usize), why).await.map(|()| None);
        }
        // Readers that were sent to the leader once do not stay there, or all would end up on one replica.
        let route = if self.redirected { Route::Leader } else { self.route };
        self.client.shared.first[route as usize].store(self.replica, Relaxed);
        match reply.0 {
            Response::Rejected(rejection) => Err(rejection.into()),
            _ => Ok(Some(reply)),
        }
    }

    pub async fn failed(&mut self, error: io::Error) -> Result<(), Error> {
        self.silences += u32::from(error.kind() == io::ErrorKind::TimedOut);
        self.move_on(None, error.to_string()).await
    }

    async fn move_on(&mut self, leader: Option<usize>, why: String) -> Result<(), Error> {
        let (last, replicas) = (self.replica, self.replicas());
        let leader = leader.filter(|&leader| leader < replicas && leader != last);
        (self.replica, self.redirected) = (leader.unwrap_or((last + 1) % replicas), leader.is_some());
        if leader.is_none() {
            self.client.shared.first[self.route as usize].store(self.replica, Relaxed);
        }
        self.failures += 1;
        if Instant::now() >= self.deadline {
            return Err(Error::Unavailable(format!("{}: {why}", self.client.genesis().ledger[last].name)));
        }
        if self.failures >= replicas as u32 {
            sleep(Duration::from_millis(rand::random_range(5..=10) * u64::from(self.failures.min(30)))).await;
        }
        Ok(())
    }
}
