//! Accepting connections.

use std::{
    io::{self, Write},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use axum::Router;
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::{SockRef, TcpKeepalive};
use tidewater_client::wire::RpcError;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tower_service::Service;

use crate::{
    Answers, Backend, Identity, Limits, http, jsonrpc,
    quota::{Lease, Quota, Resource},
    server::Server,
};

/// How long a connection may wait between requests, or take over a request's headers.
const IDLE_TIME: Duration = Duration::from_secs(30);
const MAX_HEAD_BYTES: usize = 32 * 1024;

/// What a request knows of its connection. An upgraded connection keeps it, and so stays counted.
#[derive(Clone)]
pub(crate) struct Peer {
    pub server: Arc<Server>,
    pub quota: Arc<Quota>,
    _connection: Arc<Lease>,
}

/// Listens with a backlog for thousands of clients that connect at once. Must be called within a Tokio runtime.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(16_384)
}

/// Accepts connections until the future is dropped. Those that are open end with the runtime.
pub async fn serve(
    listener: TcpListener,
    identity: Identity,
    limits: Limits,
    backend: Arc<dyn Backend>,
    answers: Answers,
) {
    let (server, router) = (Arc::new(Server::new(identity, limits, backend, answers)), http::router());
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let quota = server.quotas.of(address.ip());
        match quota.lease(Resource::Connections, 1) {
            Ok(lease) => {
                let peer = Peer { server: server.clone(), quota, _connection: Arc::new(lease) };
                tokio::spawn(converse(socket, peer, router.clone()));
            }
            Err(error) => {
                server.metrics.error(error.cause());
                let _ = turn_away(socket, &error);
            }
        }
    }
}

/// Says why without waiting for the request, since the connection may not stay.
fn turn_away(socket: TcpStream, error: &RpcError) -> io::Result<()> {
    let body = jsonrpc::failure(error);
    let head =
        "HTTP/1.1 429 Too Many Requests\r\nRetry-After: 1\r\nConnection: close\r\nContent-Type: application/json";
    let head = format!("{head}\r\nAccess-Control-Allow-Origin: *\r\nContent-Length: {}\r\n\r\n", body.len());
    socket.into_std()?.write_all(&[head.as_bytes(), &body].concat())
}

async fn converse(socket: TcpStream, peer: Peer, router: Router) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIME))?;
    let mut socket = TimeoutWriter::new(socket);
    socket.set_timeout(Some(peer.server.stall));
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(peer.clone());
        router.clone().call(request)
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME).max_buf_size(MAX_HEAD_BYTES);
    builder.serve_connection(TokioIo::new(Box::pin(socket)), service).with_upgrades().await.map_err(io::Error::other)
}
