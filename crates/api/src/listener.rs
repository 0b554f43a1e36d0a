//! Accepting connections.

use std::{
    collections::VecDeque,
    io::{self, Write},
    net::{IpAddr, SocketAddr},
    ops::Deref,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use bytes::Bytes;
use hyper::{
    Request, StatusCode,
    body::{Body, Incoming},
    server::conn::http1,
    service::service_fn,
    upgrade::Upgraded,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::{SockRef, TcpKeepalive};
use tidewater_client::wire::{Cause, RpcError};
use tidewater_protocol::Client;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{mpsc, oneshot},
    task::JoinHandle,
    time::sleep,
};
use tokio_io_timeout::TimeoutWriter;
use tower_service::Service;

use crate::{
    Answers, Backend, Identity, Limits, admission,
    connections::Connection,
    http,
    http_socket::{HttpSocket, SlowHead},
    jsonrpc,
    limits::is_from_proxy,
    quota::{Quota, Resource, new_client_number},
    server::Server,
};

/// How long a connection may wait between requests.
const IDLE_TIME: Duration = Duration::from_secs(30);
const MAX_HEAD_BYTES: usize = 32 * 1024;
/// No limit counts the library's buffer, and its default of 400 KB would come to 6 GB over all connections.
const BUFFER_BYTES: usize = MAX_HEAD_BYTES;
/// How many connections are started before the open ones have their turn again.
const STARTS_PER_TURN: usize = 4;
/// How many may wait for that. Each counts against the limits on connections meanwhile.
const MAX_NEWCOMERS: usize = 65_536;
/// Connections past the limits that may wait, in case they are health checks. The oldest makes way for a new one.
const SPARE_PLACES: usize = 128;
/// How long such a connection may take to begin its request.
const SPARE_WAIT: Duration = Duration::from_millis(500);

/// What a request knows of its connection. An upgraded connection keeps it, and so stays counted.
#[derive(Clone)]
pub(crate) struct Peer {
    pub server: Arc<Server>,
    /// The other end of the connection, which may be a proxy.
    pub caller: IpAddr,
    pub quota: Arc<Quota>,
    pub connection: Arc<Connection>,
    /// The connection's own number as a client.
    pub number: u64,
}

impl Peer {
    pub fn client(&self) -> Client {
        self.quota.client(self.number)
    }
}

impl Deref for Peer {
    type Target = Server;

    fn deref(&self) -> &Server {
        &self.server
    }
}

/// Listens with a backlog for thousands of clients that connect at once. Must be called within a Tokio runtime.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // `[::]` takes IPv4 too, whatever `net.ipv6.bindv6only` says.
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(16_384)
}

/// The future accepts connections until it is dropped. Those that are open end with the runtime, within which this must
/// be called.
pub fn serve(
    listener: TcpListener,
    identity: Identity,
    limits: Limits,
    admission: &admission::Settings,
    backend: Arc<dyn Backend>,
    answers: Answers,
) -> io::Result<impl Future<Output = ()> + use<>> {
    limits.warning().inspect(|warning| tracing::warn!("{warning}"));
    let server = Arc::new(Server::new(identity, limits, admission, backend, answers)?);
    let relieved = server.clone();
    tokio::spawn(async move { relieved.connections.relieve(&relieved.quotas).await });
    Ok(accept(listener, server))
}

pub(crate) async fn next_client(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a client's connection"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Empties the kernel's short queue as fast as it can, since a connection that finds it full loses a second or more.
async fn accept(listener: TcpListener, server: Arc<Server>) {
    let (router, spare_router) = (http::router(), http::spare_router());
    let mut spares: VecDeque<(oneshot::Sender<()>, JoinHandle<()>)> = VecDeque::new();
    let (newcomers, waiting) = mpsc::channel(MAX_NEWCOMERS);
    tokio::spawn(start_newcomers(waiting, router));
    loop {
        let (socket, address) = next_client(&listener).await;
        let quota = server.quotas.of_connection(address.ip());
        let peer = |connection| Peer {
            server: server.clone(),
            caller: address.ip(),
            quota: quota.clone(),
            connection: Arc::new(connection),
            number: new_client_number(),
        };
        if let Ok(connection) = server.connections.admit(&quota) {
            _ = newcomers.send((socket, peer(connection))).await;
            continue;
        }
        spares.retain(|(_, task)| !task.is_finished());
        if spares.len() == SPARE_PLACES
            && let Some((place, task)) = spares.pop_front()
        {
            drop(place);
            _ = task.await;
        }
        let (place, lost) = oneshot::channel();
        let task = tokio::spawn(serve_spare(socket, peer(Connection::uncounted()), spare_router.clone(), lost));
        spares.push_back((place, task));
    }
}

/// Starts connections with the time that the open ones leave over, so that a crowd that reconnects delays only itself.
async fn start_newcomers(mut waiting: mpsc::Receiver<(TcpStream, Peer)>, router: Router) {
    let mut few = Vec::new();
    while waiting.recv_many(&mut few, STARTS_PER_TURN).await > 0 {
        for (socket, peer) in few.drain(..) {
            tokio::spawn(converse(socket, peer, router.clone(), true));
        }
        // It goes on once this thread has run the other tasks that are ready, and has looked for input.
        tokio::task::yield_now().await;
    }
}

/// Answers one request of a connection that is past the limits, unless its place is `lost` first.
async fn serve_spare(socket: TcpStream, peer: Peer, router: Router, mut lost: oneshot::Receiver<()>) {
    let mut first_byte = [0];
    let has_asked = tokio::select! {
        _ = socket.peek(&mut first_byte) => true,
        _ = &mut lost => false,
        () = sleep(SPARE_WAIT) => false,
    };
    if !has_asked {
        let error = Resource::Connections.exhausted();
        _ = socket.into_std().and_then(|socket| turn_away(socket, &peer, StatusCode::TOO_MANY_REQUESTS, error));
        return;
    }
    tokio::select! {
        biased;
        _ = converse(socket, peer, router, false) => {}
        _ = lost => {}
    }
}

/// Says why without waiting for the request, since the connection may not stay.
fn turn_away(mut socket: std::net::TcpStream, server: &Server, status: StatusCode, error: RpcError) -> io::Result<()> {
    server.metrics.error(error.cause());
    let body = jsonrpc::failure(&error);
    let head = format!("HTTP/1.1 {status}\r\nRetry-After: 1\r\nConnection: close\r\nContent-Type: application/json");
    let head = format!("{head}\r\nAccess-Control-Allow-Origin: *\r\nContent-Length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), &body].concat())
}

/// The socket under an upgraded connection, which Tokio then no longer watches, and what has been read from it already.
pub(crate) fn detach(upgraded: Upgraded) -> io::Result<(std::net::TcpStream, Bytes)> {
    let parts = upgraded.downcast::<TokioIo<Pin<Box<TimeoutWriter<HttpSocket>>>>>();
    let parts = parts.map_err(|_| io::Error::other("the connection was not accepted here"))?;
    Ok((parts.io.inner().get_ref().duplicate()?, parts.read_buf))
}

async fn converse(socket: TcpStream, peer: Peer, router: Router, keep_alive: bool) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIME))?;
    let (socket, is_refused) = (HttpSocket::new(socket, peer.stall), AtomicBool::new(false));
    let mut timed = TimeoutWriter::new(socket.clone());
    timed.set_timeout(Some(peer.stall));
    let service = service_fn(|mut request: Request<Incoming>| {
        peer.connection.touch();
        socket.await_head(false);
        let forwarded = request.headers().get_all("x-forwarded-for").into_iter();
        // A user may have put any bytes before what the proxy appended.
        let quota = peer.quotas.behind(
            peer.caller,
            forwarded.map(|value| last_text(value.as_bytes())),
            is_from_proxy(request.headers()),
        );
        peer.connection.forward_for((!Arc::ptr_eq(&quota, &peer.quota)).then(|| quota.clone()));
        request.extensions_mut().insert(Peer { quota: quota.clone(), ..peer.clone() });
        let (mut router, socket, is_refused) = (router.clone(), &socket, &is_refused);
        async move {
            // A body is paid for when it is parsed, and what it asks for as it is read.
            let is_call = !request.body().is_end_stream() || matches!(request.uri().path(), "/log" | "/feed");
            let respond = async {
                quota.await_hearing().await;
                router.call(request).await
            };
            let Ok(response) = tokio::select! {
                biased;
                response = respond => response,
                error = socket.departure() => return Err(error),
            };
            quota.spend_parsing(if is_call { 0 } else { response.size_hint().lower() as usize });
            socket.await_head(response.status() != StatusCode::SWITCHING_PROTOCOLS);
            is_refused.store(response.status().is_client_error(), Relaxed);
            Ok(response)
        }
    });
    let mut builder = http_builder(keep_alive);
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME);
    let serve = async {
        let ended = builder.serve_connection(TokioIo::new(Box::pin(timed)), service).with_upgrades().await;
        if ended.is_err() && socket.has_slow_head() {
            let error = RpcError::new(Cause::InvalidRequest, SlowHead);
            turn_away(socket.duplicate()?, &peer, StatusCode::REQUEST_TIMEOUT, error)?;
        } else if is_refused.load(Relaxed) {
            socket.clone().linger().await;
        }
        ended.map_err(io::Error::other)
    };
    tokio::select! {
        ended = serve => ended,
        () = peer.connection.displaced() => Ok(()),
    }
}

/// The last run of `bytes` that is UTF-8.
fn last_text(bytes: &[u8]) -> &str {
    bytes.utf8_chunks().last().map_or("", |chunk| chunk.valid())
}

pub(crate) fn http_builder(keep_alive: bool) -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.keep_alive(keep_alive).half_close(true).max_header_size(MAX_HEAD_BYTES).max_buf_size(BUFFER_BYTES);
    builder
}
