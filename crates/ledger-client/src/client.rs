//! Connections to the replicas, and failing over between them.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_inbox::Rejection;
use tidewater_names::Names;
use tidewater_rules::{Genesis, PublicKey, Schedule, encode};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Gate,
    held::Held,
    link::{Link, MAX_RESPONSE, invalid},
    quic::{Dial, Dialer, Line},
    wire::{Hello, LONG_POLL, LOST_BODY, Request, Response},
};

/// How long a replica may be silent at first: more than two keep-alives. It doubles with each round of silences.
pub const PATIENCE: Duration = Duration::from_millis(800);
/// A replica that shows that it is working gets this many times as long.
const BUSY_FACTOR: u32 = 6;
/// How long a leader that could not be reached is reached through another replica, before it is tried again.
const DETOUR_TIME: Duration = Duration::from_secs(30);
/// Giving up on a piece loses what has been sent of it, and slow disks can keep it waiting.
const PIECE_PATIENCE: Duration = Duration::from_secs(3);
const PIECE_TIME: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_S: u64 = 2_000;
const MAX_IDLE_LINKS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the ledger refused it: {0}")]
    Rejected(Rejection),
    /// No replica gave a valid answer in time. Whether a submission took effect is unknown.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    /// The answer lies in history that the archives have lost. Unlike an outage, that does not pass.
    #[error("the ledger is unavailable: {0}")]
    Lost(String),
}

// Not `#[from]`, which would make the rejection the error's source too, and a report would then repeat it.
impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Error {
        Error::Rejected(rejection)
    }
}

/// Cheap to clone. Every call runs on Tokio and can be cancelled.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    names: Names,
    key: Option<PublicKey>,
    gate: Option<Arc<dyn Gate>>,
    timeout: Duration,
    /// A permit for each call that may run at once.
    calls: Arc<Semaphore>,
}

pub(crate) struct Shared {
    /// The genesis alone.
    pub base: Schedule,
    /// With the epochs that recent pages needed.
    pub schedule: Mutex<Schedule>,
    pub held: Mutex<Held>,
    dialers: Vec<Dialer>,
    line: Line,
    /// By where they go, and by whether their hello had a key.
    idle: Mutex<BTreeMap<(Path, bool), Vec<Link>>>,
    /// Until when each replica is avoided for a failed call, unless it has served one since. By [`Route`], since a path
    /// that carries a reader's requests may not carry a batch.
    lost_until: [Mutex<Vec<Option<Instant>>>; 2],
    /// The replica to try first, by [`Route`].
    first: [AtomicUsize; 2],
    requests: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) enum Route {
    Any,
    Leader,
}

/// Where a link goes: to `replica`, and through it to the leader if it forwards.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Path {
    replica: usize,
    forward_to: Option<usize>,
}

impl Path {
    fn direct(replica: usize) -> Path {
        Path { replica, forward_to: None }
    }
}

impl Request {
    /// How many times the usual time may pass between a replica's keep-alives. Every node is always waiting for a block.
    pub fn slack(&self) -> u32 {
        if matches!(self, Request::BlockAbove(_)) { 3 } else { 1 }
    }
}

pub(crate) type Reply = (Response, Bytes);

async fn exchange(link: &mut Link, request: &Request, body: &[u8]) -> io::Result<Reply> {
    let is_piece = matches!(request, Request::Piece(_));
    link.patience = link.patience.max(if is_piece { PIECE_PATIENCE } else { Duration::ZERO });
    let work_time = match request {
        Request::BlockAbove(_) => LONG_POLL,
        Request::Piece(_) => PIECE_TIME,
        _ => Duration::ZERO,
    };
    let sending_time = Duration::from_secs(body.len() as u64 / SLOWEST_BYTES_PER_S);
    link.max_busy = link.patience * BUSY_FACTOR + work_time + sending_time + link.connection().line().repair_time();
    link.has_sent_much = !is_piece && body.len() > crate::link::SMALL_BYTES;
    match link.send(&encode(request), body).await {
        // A replica that reads no further has said why.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        sent => sent?,
    }
    let (head, body) = link.receive(link.patience.max(PATIENCE * request.slack()), MAX_RESPONSE).await?;
    let response = Response::try_from_slice(&head)?;
    link.is_spent = is_piece && !matches!(response, Response::Ready);
    Ok((response, body))
}

pub(crate) fn unexpected() -> io::Error {
    invalid("the answer does not fit the request")
}

impl Client {
    /// A client for a valid genesis. It connects on first use.
    pub fn new(genesis: Genesis) -> Client {
        let replicas = genesis.ledger.len();
        let first = [(); 2].map(|()| AtomicUsize::new(rand::random_range(0..replicas)));
        let base = Schedule::new(genesis);
        let lost_until = [(); 2].map(|()| Mutex::new(vec![None; replicas]));
        let shared = Shared {
            schedule: Mutex::new(base.clone()),
            base,
            held: Mutex::default(),
            dialers: (0..replicas).map(|_| Dialer::default()).collect(),
            line: Line::measured(),
            idle: Mutex::default(),
            lost_until,
            first,
            requests: AtomicU64::new(0),
        };
        Client {
            shared: Arc::new(shared),
            names: Names::default(),
            key: None,
            gate: None,
            timeout: Duration::from_secs(10),
            calls: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
        }
    }

    /// Shares the last known addresses with the rest of a node.
    pub fn with_names(self, names: Names) -> Client {
        Client { names, ..self }
    }

    /// Makes a new client introduce itself by `key`, and pass its traffic through `gate`.
    pub fn with_gate(self, key: PublicKey, gate: Option<Arc<dyn Gate>>) -> Client {
        Client { key: Some(key), gate, ..self }
    }

    /// For calls on behalf of users. A replica paces a stranger's reads, and not those that a gateway makes for itself.
    pub fn for_users(self) -> Client {
        Client { key: None, ..self }
    }

    /// After this long (10 s by default) a call tries no further replica.
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    /// This client and its clones make at most `calls` at once. A further one waits, within its timeout.
    pub fn with_max_calls(self, calls: usize) -> Client {
        Client { calls: Arc::new(Semaphore::new(calls)), ..self }
    }

    pub fn genesis(&self) -> &Genesis {
        self.shared.base.genesis()
    }

    /// A count that rises while large frames, such as pages, are on the move.
    pub fn carried(&self) -> u64 {
        self.shared.dialers.iter().map(Dialer::carried).sum()
    }

    /// How often it has tried to call a replica.
    pub fn requests(&self) -> u64 {
        self.shared.requests.load(Relaxed)
    }

    /// See [`Line::repair_time`].
    pub fn repair_time(&self) -> Duration {
        self.shared.line.repair_time()
    }

    /// The replica that reads go to first.
    pub fn usual_replica(&self) -> usize {
        self.shared.first[Route::Any as usize].load(Relaxed)
    }

    pub(crate) async fn link(&self, replica: usize) -> io::Result<Link> {
        self.link_on(Path::direct(replica), PATIENCE).await
    }

    /// One exchange on a link from [`Client::link`].
    pub(crate) async fn ask_once(&self, replica: usize, mut link: Link, request: &Request) -> io::Result<Reply> {
        let reply = exchange(&mut link, request, &[]).await?;
        self.release(Path::direct(replica), link);
        Ok(reply)
    }

    async fn link_on(&self, path: Path, patience: Duration) -> io::Result<Link> {
        self.shared.requests.fetch_add(1, Relaxed);
        let idle = std::iter::from_fn(|| self.shared.idle.lock().get_mut(&(path, self.key.is_some()))?.pop());
        if let Some(mut link) = { idle }.find_map(|mut link| link.is_reusable().then_some(link)) {
            link.patience = patience;
            return Ok(link);
        }
        let dial = Dial::new(&self.genesis().ledger[path.replica], self.names.clone(), self.gate.clone());
        let dial = Dial { line: self.shared.line.clone(), ..dial };
        let mut link = self.shared.dialers[path.replica].link(&dial, patience).await?;
        link.send(&encode(&Hello::new(self.shared.base.chain(), self.key)), &[]).await?;
        let Some(leader) = path.forward_to else { return Ok(link) };
        match exchange(&mut link, &Request::Forward(leader as u32), &[]).await?.0 {
            Response::Ready => Ok(link),
            Response::Unavailable { why, .. } => Err(io::Error::other(why)),
            _ => Err(unexpected()),
        }
    }

    fn release(&self, path: Path, link: Link) {
        let mut idle = self.shared.idle.lock();
        let links = idle.entry((path, self.key.is_some())).or_default();
        if links.len() < MAX_IDLE_LINKS {
            links.push(link);
        }
    }

    /// Sends a request until an answer passes `accept`.
    pub(crate) async fn call<T>(
        &self,
        route: Route,
        request: Request,
        accept: impl Fn(Response) -> io::Result<T>,
    ) -> Result<T, Error> {
        let mut attempts = self.attempts(route).await?;
        loop {
            match accept(attempts.ask(&request, &[]).await?.0) {
                Ok(value) => return Ok(value),
                Err(error) => attempts.failed(error).await?,
            }
        }
    }

    pub(crate) async fn attempts(&self, route: Route) -> Result<Attempts<'_>, Error> {
        let deadline = Instant::now() + self.timeout;
        let Ok(Ok(_permit)) = timeout_at(deadline, self.calls.acquire()).await else {
            return Err(Error::Unavailable("too many calls to it are waiting".into()));
        };
        let (path, (tried, detours)) =
            (Path::direct(self.shared.first[route as usize].load(Relaxed)), Default::default());
        let mut attempts = Attempts {
            client: self,
            route,
            path,
            redirected: false,
            tried,
            detours,
            failures: 0,
            silences: 0,
            loss: None,
            is_gentle: false,
            deadline,
            _permit,
        };
        attempts.path = attempts.untried(path.replica).expect("there is a replica");
        Ok(attempts)
    }
}

/// One call's way from replica to replica.
pub(crate) struct Attempts<'a> {
    client: &'a Client,
    route: Route,
    path: Path,
    /// Whether another replica has named this one as leader.
    redirected: bool,
    /// The paths that this round has tried. Each replica gets its turn in every round, whatever the others say.
    tried: Vec<Path>,
    /// The ways to a leader through the replicas that have named it in this round.
    detours: Vec<Path>,
    failures: u32,
    silences: u32,
    /// A replica's word that the answer [is lost](Error::Lost), which a later one's silence must not hide.
    loss: Option<Error>,
    /// See [`Link::is_gentle`].
    pub is_gentle: bool,
    deadline: Instant,
    _permit: SemaphorePermit<'a>,
}

impl Attempts<'_> {
    fn replicas(&self) -> usize {
        self.client.genesis().ledger.len()
    }

    async fn link(&self) -> io::Result<Link> {
        self.client.link_on(self.path, PATIENCE * (1 << (self.silences / self.replicas() as u32).min(3))).await
    }

    /// Goes on until some replica has given a real answer to the request.
    pub async fn ask(&mut self, request: &Request, body: &[u8]) -> Result<Reply, Error> {
        loop {
            let attempt = async {
                let mut link = self.link().await?;
                link.is_gentle = self.is_gentle;
                Ok((exchange(&mut link, request, body).await?, link))
            };
            if let Some(reply) = self.judge(attempt.await).await? {
                return Ok(reply);
            }
        }
    }

    /// Takes in how an attempt ended. `None` means that there is to be another.
    async fn judge(&mut self, attempt: io::Result<(Reply, Link)>) -> Result<Option<Reply>, Error> {
        let (reply, link) = match attempt {
            Ok(answered) => answered,
            Err(error) => return self.failed(error).await.map(|()| None),
        };
        self.client.release(self.path, link);
        if let Response::Unavailable { leader, why } = reply.0 {
            let kind = if reply.1 == LOST_BODY { Error::Lost } else { Error::Unavailable };
            return self.move_on(leader.map(|leader| leader as usize), kind, why).await.map(|()| None);
        }
        self.avoid_for(None);
        // Readers that were sent to the leader once do not stay there, or all would end up on one replica.
        let route = if self.redirected { Route::Leader } else { self.route };
        self.client.shared.first[route as usize].store(self.path.replica, Relaxed);
        match reply.0 {
            Response::Rejected(rejection) => Err(rejection.into()),
            _ => Ok(Some(reply)),
        }
    }

    pub async fn failed(&mut self, error: io::Error) -> Result<(), Error> {
        self.silences += u32::from(error.kind() == io::ErrorKind::TimedOut);
        self.avoid_for(Some(DETOUR_TIME));
        self.move_on(None, Error::Unavailable, error.to_string()).await
    }

    /// `None` if the replica has served the call.
    fn avoid_for(&self, time: Option<Duration>) {
        self.client.shared.lost_until[self.route as usize].lock()[self.path.replica] =
            time.map(|time| Instant::now() + time);
    }

    fn lost_until(&self, replica: usize) -> Option<Instant> {
        self.client.shared.lost_until[self.route as usize].lock()[replica]
    }

    fn is_lost(&self, replica: usize) -> bool {
        self.lost_until(replica) > Some(Instant::now())
    }

    /// A detour to a leader that is out of reach, or else the next replica from `start` on. Those that have failed come last.
    fn untried(&self, start: usize) -> Option<Path> {
        let detours =
            self.detours.iter().filter(|path| path.forward_to.is_some_and(|to| to != path.replica && self.is_lost(to)));
        let direct = (start..start + self.replicas()).map(|replica| Path::direct(replica % self.replicas()));
        let untried = detours.copied().chain(direct).filter(|path| !self.tried.contains(path));
        untried.min_by_key(|path| self.lost_until(path.replica))
    }

    /// Each replica's word on the leader is followed once in a round, so that stale ones cannot lead in a circle.
    fn next_path(&mut self, leader: Option<usize>) -> (Path, bool) {
        let last = self.path.replica;
        self.tried.push(self.path);
        let detour = Path { replica: last, forward_to: leader };
        if let Some(leader) = leader.filter(|_| !self.detours.contains(&detour)) {
            self.detours.push(detour);
            if !self.is_lost(leader) {
                return (Path::direct(leader), true);
            }
        }
        let path = self.untried(last + 1).unwrap_or_else(|| {
            (self.tried, self.detours) = Default::default();
            self.untried(last + 1).expect("there is a replica")
        });
        (path, path.forward_to.is_some())
    }

    async fn move_on(&mut self, leader: Option<usize>, kind: fn(String) -> Error, why: String) -> Result<(), Error> {
        let (last, replicas) = (self.path.replica, self.replicas());
        let leader = leader.filter(|&leader| leader < replicas && leader != self.path.forward_to.unwrap_or(last));
        (self.path, self.redirected) = self.next_path(leader);
        if !self.redirected {
            self.client.shared.first[self.route as usize].store(self.path.replica, Relaxed);
        }
        self.failures += 1;
        let error = kind(format!("{}: {why}", self.client.genesis().ledger[last].name));
        if matches!(error, Error::Lost(_)) {
            self.loss = Some(error.clone());
        }
        if Instant::now() >= self.deadline {
            return Err(self.loss.take().unwrap_or(error));
        }
        if self.failures >= replicas as u32 {
            sleep(Duration::from_millis(rand::random_range(5..=10) * u64::from(self.failures.min(30)))).await;
        }
        Ok(())
    }
}
