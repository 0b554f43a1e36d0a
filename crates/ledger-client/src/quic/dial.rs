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
/// While a port refuses, a handshake waits for this share of the time that it has done so, up to a limit.
const PAUSE_SHARE: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// Refused handshakes share a local port for this long. A machine that forwards a port to its replica decides once for each flow,
/// so a flow that began while the replica was away is refused for as long as it lasts.
const PORT_LIFE: Duration = Duration::from_secs(3);

/// What is kept of the handshakes that a replica's machine has refused since one last got through. Cheap to clone.
#[derive(Clone, Default)]
pub struct Refusals(Arc<Mutex<Refused>>);

#[derive(Default)]
struct Refused {
    since: Option<Instant>,
    /// The local ports that they came from, each with its first use, but for those that are in use again. A NAT keeps each for minutes.
    ports: Vec<(u16, Instant)>,
}

impl Refusals {
    fn pause(&self) -> Option<Duration> {
        self.0.lock().since.map(|since| LONGEST_PAUSE.min(since.elapsed() / PAUSE_SHARE))
    }

    fn take_port(&self) -> Option<(u16, Instant)> {
        let ports = &mut self.0.lock().ports;
        ports.retain(|(_, first_use)| first_use.elapsed() < PORT_LIFE);
        ports.pop()
    }
}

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
    pub refusals: Refusals,
}

impl Dial {
    pub fn new(replica: &Replica, names: Names, gate: Option<Arc<dyn Gate>>) -> Dial {
        let (line, refusals) = Default::default();
        Dial { replica: replica.clone(), names, key: None, gate, source: None, window: WIDE_WINDOW, line, refusals }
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
        let outcome = first.map_err(|_| self.overdue()).flatten();
        let since = &mut self.refusals.0.lock().since;
        let is_refused = outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        *since = is_refused.then(|| since.unwrap_or_else(Instant::now));
        Ok(outcome?.0)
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
    /// After a refusal the next handshakes take that port again, for its [`PORT_LIFE`].
    async fn connect_to(&self, address: SocketAddr) -> io::Result<Connection> {
        let any = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let bind = |port| Socket::bind((self.source.unwrap_or(any), port).into(), Some(address), self.line.clone());
        let (socket, first_use) = match self.refusals.take_port().map(|(port, first_use)| (bind(port), first_use)) {
            Some((Ok(socket), first_use)) => (socket, first_use),
            _ => (bind(0)?, Instant::now()),
        };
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
                socket.close();
                self.refusals.0.lock().ports.push((socket.local_addr()?.port(), first_use));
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
pub struct Dialer(Mutex<Option<Attempt>>, Refusals);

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
            let next = || begin(Dial { refusals: self.1.clone(), ..dial.clone() }, patience.max(HANDSHAKE_TIME));
            current.insert(live.unwrap_or_else(next)).clone()
        };
        let connection = dial.line.timeout(patience, attempt).await.map_err(|_| dial.overdue())?;
        dial.open(&connection.map_err(|error| io::Error::new(error.kind(), error))?, patience).await
    }
}

fn begin(dial: Dial, patience: Duration) -> Attempt {
    let measuring = dial.clone();
    let handshake = tokio::spawn(async move {
        if let Some(pause) = measuring.refusals.pause() {
            sleep(pause).await;
        }
        measuring.connect(patience.max(MEASURING_TIME)).await
    });
    let task = tokio::spawn(async move { dial.line.timeout(patience, handshake).await.map_err(|_| dial.overdue())?? });
    async { task.await.map_err(io::Error::other).flatten().map_err(Arc::new) }.boxed().shared()
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, pin::Pin};

    use tidewater_rules::PublicKey;

    use super::*;
    use crate::{Direction, quic::Listener};

    /// The local port of each handshake.
    #[derive(Default)]
    struct Ports(Mutex<Vec<u16>>);

    impl Gate for Ports {
        fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
            Box::pin(async {})
        }

        fn wrap(&self, _: PublicKey, socket: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
            self.0.lock().push(socket.local_addr().unwrap().port());
            socket
        }
    }

    #[tokio::test]
    async fn a_closed_port_is_called_at_a_slow_pace_from_one_port_until_it_opens() {
        let (key, ports, wait) = (SecretKey::from_seed([1; 32]), Arc::<Ports>::default(), Duration::from_secs(60));
        // Below the ports that the kernel hands out, on an address of its own.
        let address = SocketAddr::from(([127, rand::random_range(1..250), rand::random(), 1], 20_000));
        let replica = Replica { name: "one".into(), key: key.public(), address: address.to_string() };
        let (dial, dialer) = (Dial::new(&replica, Names::default(), Some(ports.clone())), Dialer::default());
        let began = Instant::now();
        for _ in 0..2 {
            assert_eq!(dialer.link(&dial, wait).await.err().unwrap().kind(), io::ErrorKind::ConnectionRefused);
            let refused = &mut *dialer.1.0.lock();
            refused.since.replace(began - PAUSE_SHARE * LONGEST_PAUSE).unwrap();
            // However slow this machine is, the port's life does not end.
            refused.ports[0].1 += wait;
        }
        assert!(began.elapsed() >= LONGEST_PAUSE);
        let listener = Listener::bind(address, &key).unwrap();
        let accept = async { listener.accept().await.unwrap().connect().await };
        tokio::try_join!(dialer.link(&dial, wait), accept).unwrap();
        assert_eq!(dialer.1.pause(), None);
        let ports = ports.0.lock();
        assert_eq!((ports.len(), BTreeSet::from_iter(&*ports).len()), (3, 1));
    }

    #[tokio::test]
    async fn a_port_that_has_been_refused_for_seconds_is_given_up() {
        let (key, ports) = (SecretKey::from_seed([1; 32]), Arc::<Ports>::default());
        let address = SocketAddr::from(([127, rand::random_range(1..250), rand::random(), 2], 20_000));
        let replica = Replica { name: "one".into(), key: key.public(), address: address.to_string() };
        let dial = Dial::new(&replica, Names::default(), Some(ports.clone()));
        // The kernel may hand the same port out again by chance, but not each time.
        for _ in 0..4 {
            let refusal = dial.connect(Duration::from_secs(60)).await.err().unwrap();
            assert_eq!(refusal.kind(), io::ErrorKind::ConnectionRefused);
            dial.refusals.0.lock().ports[0].1 -= PORT_LIFE;
        }
        assert!(BTreeSet::from_iter(&*ports.0.lock()).len() > 1);
    }
}
