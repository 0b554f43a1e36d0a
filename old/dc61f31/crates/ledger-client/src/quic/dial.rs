//! Connecting to a replica.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared, select_ok},
};
use parking_lot::Mutex;
use quinn::{AsyncUdpSocket, ClientConfig, Endpoint, EndpointConfig, TokioRuntime, VarInt};
use tidewater_names::Names;
use tidewater_rules::{Replica, SecretKey};
use tokio::time::{Instant, sleep, timeout};

use super::{Connection, Line, RANDOM_SEED, WIDE_WINDOW, reorder::Reordering, socket::Socket, tls, transport};
use crate::{Gate, link::Link};

/// Each further address of a name is tried this much later, beside those before it.
const HEAD_START: Duration = Duration::from_millis(100);
/// A handshake goes on for at least this long, though whoever began it has given up.
const HANDSHAKE_TIME: Duration = Duration::from_secs(2);
/// It goes on beside the next until this time, only to measure the line. Otherwise no wait would learn of a longer round trip.
const MEASURING_TIME: Duration = Duration::from_millis(3_500);

/// Whom to call, and as who.
#[derive(Clone)]
pub struct Dial {
    pub replica: Replica,
    pub names: Names,
    /// The key to prove, which only replicas need.
    pub key: Option<SecretKey>,
    pub gate: Option<Arc<dyn Gate>>,
    /// The address to call from, if not the system's choice.
    pub source: Option<IpAddr>,
    /// How many bytes may wait here to be read.
    pub window: u32,
    pub line: Line,
}

impl Dial {
    pub fn new(replica: &Replica, names: Names, gate: Option<Arc<dyn Gate>>) -> Dial {
        let line = Line::default();
        Dial { replica: replica.clone(), names, key: None, gate, source: None, window: WIDE_WINDOW, line }
    }

    /// A link on a connection of its own.
    pub async fn link(&self, patience: Duration) -> io::Result<Link> {
        self.open(&self.connect(patience).await?, patience).await
    }

    async fn open(&self, connection: &Connection, patience: Duration) -> io::Result<Link> {
        let mut link = connection.open(patience).await?;
        link.set_gate(self.gate.clone(), Some(self.replica.key));
        Ok(link)
    }

    /// Takes the first of the name's addresses that answers.
    pub async fn connect(&self, patience: Duration) -> io::Result<Connection> {
        let name = &self.replica.address;
        let addresses = timeout(patience, self.names.resolve(name)).await.map_err(|_| self.overdue())??;
        let head_start = HEAD_START.min(patience / 2 / addresses.len() as u32);
        let attempt = |(address, place): (SocketAddr, u32)| {
            Box::pin(async move {
                if place > 0 {
                    sleep(head_start * place).await;
                }
                self.connect_to(address).await
            })
        };
        let first = self.line.timeout(patience, select_ok(addresses.into_iter().zip(0..).map(attempt))).await;
        Ok(first.map_err(|_| self.overdue())??.0)
    }

    fn overdue(&self) -> io::Error {
        let name = &self.replica.address;
        let why = match self.names.known(name).is_empty() {
            true => format!("no name server answers for {name}"),
            false => format!("nothing answers on UDP at {name}"),
        };
        io::Error::new(io::ErrorKind::TimedOut, why)
    }

    /// Each connection has a port of its own, so that it meets no stale state in a firewall, and hears of a refusal.
    async fn connect_to(&self, address: SocketAddr) -> io::Result<Connection> {
        let any = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = Socket::bind((self.source.unwrap_or(any), 0).into(), Some(address), self.line.clone())?;
        let plain: Arc<dyn AsyncUdpSocket> = socket.clone();
        let wrapped = self.gate.iter().fold(plain, |socket, gate| gate.wrap(self.replica.key, socket));
        let ordered = Reordering::new(wrapped, 1);
        let mut settings = EndpointConfig::default();
        settings.rng_seed(RANDOM_SEED);
        let endpoint = Endpoint::new_with_abstract_socket(settings, None, ordered.clone(), Arc::new(TokioRuntime))?;
        let mut config = ClientConfig::new(tls::client(self.replica.key, self.key.as_ref()));
        config.transport_config(transport(self.window, 0, self.line.clone()));
        let started = Instant::now();
        let connecting = endpoint.connect_with(config, address, "ledger").map_err(io::Error::other)?;
        let quic = tokio::select! {
            quic = connecting => quic?,
            refusal = socket.refusal() => {
                self.line.note_answer(started.elapsed());
                return Err(refusal);
            }
        };
        let watched = quic.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = watched.closed() => {}
                _ = socket.refusal() => watched.close(VarInt::from_u32(0), b""),
            }
        });
        let reordering = ordered.register(&quic, self.window);
        Ok(Connection::new(quic, reordering))
    }
}

type Attempt = Shared<BoxFuture<'static, Result<Connection, Arc<io::Error>>>>;

/// Keeps one connection to a replica, and replaces it when it has failed.
#[derive(Default)]
pub struct Dialer(Mutex<Option<Attempt>>);

impl Dialer {
    /// The bytes of large frames that its present connection has carried.
    pub fn carried(&self) -> u64 {
        let attempt = self.0.lock().clone().and_then(FutureExt::now_or_never);
        attempt.and_then(Result::ok).map_or(0, |connection| connection.carried().load(Relaxed))
    }

    pub async fn link(&self, dial: &Dial, patience: Duration) -> io::Result<Link> {
        let is_live = |attempt: &&Attempt| {
            let outcome = (*attempt).clone().now_or_never();
            outcome.is_none_or(|outcome| outcome.is_ok_and(|connection| connection.is_usable()))
        };
        let attempt = {
            let mut current = self.0.lock();
            let live = current.as_ref().filter(is_live).cloned();
            current.insert(live.unwrap_or_else(|| begin(dial.clone(), patience.max(HANDSHAKE_TIME)))).clone()
        };
        let connection = dial.line.timeout(patience, attempt).await.map_err(|_| dial.overdue())?;
        dial.open(&connection.map_err(|error| io::Error::new(error.kind(), error))?, patience).await
    }
}

fn begin(dial: Dial, patience: Duration) -> Attempt {
    let measuring = dial.clone();
    let handshake = tokio::spawn(async move { measuring.connect(patience.max(MEASURING_TIME)).await });
    let task = tokio::spawn(async move { dial.line.timeout(patience, handshake).await.map_err(|_| dial.overdue())?? });
    async { task.await.map_err(io::Error::other).flatten().map_err(Arc::new) }.boxed().shared()
}
