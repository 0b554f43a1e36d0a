//! The HTTP port of a ledger replica. It has the routes and the JSON-RPC envelope of other nodes, and one method.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, to_bytes},
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use hyper::{Request, body::Incoming, service::service_fn};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tidewater_client::wire::{Cause, RpcError};
use tidewater_shares::{Occupant, Room, Source};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::timeout,
};
use tower_service::Service;

use crate::{
    http::{JSON, add_common_headers, preflight, readiness},
    jsonrpc,
    listener::{http_builder, next_client},
    page,
};

/// A further connection displaces one, so that they cannot take the descriptors that Raft and the disk need.
pub const MAX_CONNECTIONS: usize = 64;
/// Connections that have been displaced, and have yet to close.
const CLOSING_PLACES: usize = 16;
/// A connection carries one request, and has this long for it.
const REQUEST_TIME: Duration = Duration::from_secs(5);
const MAX_BODY_BYTES: usize = 128 << 10;

pub trait Monitor: Send + Sync + 'static {
    fn status(&self) -> Value;
    fn why_not_ready(&self) -> Option<String>;
    /// As Prometheus text.
    fn metrics(&self) -> String;
}

type Shared = State<Arc<dyn Monitor>>;

/// Accepts connections until it is dropped.
pub async fn serve(listener: TcpListener, monitor: Arc<dyn Monitor>) {
    let metrics = async |State(monitor): Shared| ([(CONTENT_TYPE, "text/plain; version=0.0.4")], monitor.metrics());
    let router = Router::new()
        .route("/", get(page::index).post(call).options(preflight))
        .route("/page/{file}", get(page::file))
        .route("/status", get(async |State(monitor): Shared| ([JSON], jsonrpc::to_json(&monitor.status()))))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(async |State(monitor): Shared| readiness(monitor.why_not_ready())))
        .route("/metrics", get(metrics))
        .layer(map_response(add_common_headers))
        .with_state(monitor);
    let (room, descriptors) = (Room::open(MAX_CONNECTIONS), Arc::new(Semaphore::new(MAX_CONNECTIONS + CLOSING_PLACES)));
    while let Ok(descriptor) = descriptors.clone().acquire_owned().await {
        let ((socket, address), occupant) = (next_client(&listener).await, Occupant::new());
        let Some(seat) = room.enter(Source::stranger(address.ip()), &occupant, 1) else { continue };
        let conversation = converse(socket, router.clone());
        tokio::spawn(async move {
            occupant.stay(timeout(REQUEST_TIME, conversation)).await;
            drop((seat, descriptor));
        });
    }
}

async fn converse(socket: TcpStream, router: Router) -> io::Result<()> {
    let service = service_fn(|request: Request<Incoming>| router.clone().call(request));
    http_builder(false).serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
}

async fn call(State(monitor): Shared, body: Body) -> Response {
    let Ok(body) = to_bytes(body, MAX_BODY_BYTES).await else {
        let error = RpcError::new(Cause::InvalidRequest, "the request is cut short or larger than 128 KiB");
        return (StatusCode::PAYLOAD_TOO_LARGE, [JSON], jsonrpc::failure(&error)).into_response();
    };
    let status = jsonrpc::to_json(&monitor.status());
    let unknown = "a ledger replica answers only tw_status; ask a gateway or a follower";
    let run = |method: &str| match method {
        "tw_status" => Ok(status.clone()),
        _ => Err(RpcError::new(Cause::MethodNotFound, unknown)),
    };
    match jsonrpc::answer_at_once(&body, run) {
        Some(response) => ([JSON], response).into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    }
}
