//! The HTTP routes.

use axum::{
    Extension, Router,
    body::{Body, HttpBody},
    extract::{Query, Request, rejection::QueryRejection},
    http::{HeaderValue, StatusCode, header},
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt};
use serde::Deserialize;
use tidewater_client::{
    stream::PROTOCOL,
    wire::{Cause, FeedRead, Read, RpcError},
};
use tungstenite::handshake::server::create_response_with_body;

use crate::{
    buffer::Unfinished,
    jsonrpc::{self, Message},
    limits::{MAX_CLAIM_BYTES, MAX_REQUEST_BYTES},
    listener::{Peer, detach},
    page,
    quota::{Lease, Leased, Resource},
    reads::Format,
    socket, stream, submit,
};

const UPGRADE: [(header::HeaderName, &str); 2] = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
pub(crate) const JSON: (header::HeaderName, &str) = (header::CONTENT_TYPE, "application/json");

pub(crate) fn router() -> Router {
    monitoring()
        .route("/", get(root).post(call).options(preflight))
        .route("/claim", post(claim).options(preflight))
        .route("/page/{file}", get(page::file))
        .route("/stream", get(open_stream))
        .route("/log", get(read_log))
        .route("/feed", get(read_feed))
        .layer(map_response(add_common_headers))
}

/// For a connection that is past the limits.
pub(crate) fn spare_router() -> Router {
    let refuse = async |Extension(peer): Extension<Peer>| {
        failure(&peer, StatusCode::TOO_MANY_REQUESTS, Resource::Connections.exhausted())
    };
    monitoring().fallback(refuse).layer(map_response(add_common_headers))
}

fn monitoring() -> Router {
    Router::new().route("/healthz", get(async || "ok\n")).route("/readyz", get(ready)).route("/metrics", get(metrics))
}

/// No call depends on cookies or on where it comes from, so any page may make one. Any answer, a refusal too, may be
/// another a moment later, so no cache may keep one unless its route says so.
pub(crate) async fn add_common_headers(mut response: Response) -> Response {
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response.headers_mut().entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

pub(crate) async fn preflight() -> impl IntoResponse {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, headers)
}

fn failure(peer: &Peer, status: StatusCode, error: RpcError) -> Response {
    peer.server.metrics.error(error.cause());
    peer.quota.spend_error();
    let retry = error.data.retry_after_ms.map(|ms| [(header::RETRY_AFTER, ms.div_ceil(1000).to_string())]);
    (status, [JSON], retry, jsonrpc::failure(&error)).into_response()
}

async fn root(Extension(peer): Extension<Peer>, request: Request) -> Response {
    let Ok(response) = create_response_with_body(&request, Body::empty) else { return page::index().await };
    tokio::spawn(hyper::upgrade::on(request).and_then(async |upgraded| {
        socket::run(upgraded, peer).await;
        Ok(())
    }));
    response
}

/// Reads a body, which counts against its client as it arrives.
async fn read_body(peer: &Peer, body: Body, max_bytes: usize) -> Result<Unfinished, (StatusCode, RpcError)> {
    let too_large = || {
        let why = format!("the request is cut short or larger than {} MiB", max_bytes >> 20);
        (StatusCode::PAYLOAD_TOO_LARGE, RpcError::new(Cause::InvalidRequest, why))
    };
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(too_large());
    }
    let (mut chunks, mut whole) = (body.into_data_stream(), Unfinished::new(&peer.quota));
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.ok().filter(|chunk| whole.bytes.len() + chunk.len() <= max_bytes);
        if !whole.extend(&chunk.ok_or_else(too_large)?) {
            return Err((StatusCode::TOO_MANY_REQUESTS, Resource::BufferBytes.exhausted()));
        }
    }
    Ok(whole)
}

async fn call(Extension(peer): Extension<Peer>, body: Body) -> Response {
    answer(peer, body, MAX_REQUEST_BYTES, Message::parse).await
}

/// A final promise has a link for each fragment up to its checkpoint, so a claim may be larger than any other request.
async fn claim(Extension(peer): Extension<Peer>, body: Body) -> Response {
    answer(peer, body, MAX_CLAIM_BYTES, Message::parse_claim).await
}

async fn answer(peer: Peer, body: Body, max_bytes: usize, parse: fn(&Peer, &[u8]) -> Message) -> Response {
    let mut messages = match tokio::time::timeout(peer.server.stall, read_body(&peer, body, max_bytes)).await {
        Ok(Ok(mut body)) => {
            peer.quota.await_hearing().await;
            [parse(&peer, &body.finish())]
        }
        Ok(Err((status, error))) => return failure(&peer, status, error),
        Err(_) => {
            let error = RpcError::new(Cause::InvalidRequest, "the request's body came too slowly");
            return failure(&peer, StatusCode::REQUEST_TIMEOUT, error);
        }
    };
    peer.connection.spare(messages[0].only_submits());
    submit::start(&peer, &mut messages).await;
    let [message] = messages;
    let response = message.answer(&peer).await;
    peer.connection.spare(false);
    match response {
        Some(response) => ([JSON], Bytes::from_owner(response)).into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StreamOptions {
    #[serde(default)]
    signed: bool,
}

async fn open_stream(
    Extension(peer): Extension<Peer>,
    options: Result<Query<StreamOptions>, QueryRejection>,
    request: Request,
) -> Response {
    let signed = match options {
        Ok(options) => options.signed,
        Err(error) => return failure(&peer, StatusCode::BAD_REQUEST, RpcError::new(Cause::InvalidParams, error)),
    };
    if request.headers().get(header::UPGRADE).is_none_or(|protocol| protocol != PROTOCOL) {
        let error = RpcError::new(Cause::InvalidRequest, format!("the stream needs the header `Upgrade: {PROTOCOL}`"));
        return (UPGRADE, failure(&peer, StatusCode::UPGRADE_REQUIRED, error)).into_response();
    }
    let converse = async move {
        let (socket, early) = detach(hyper::upgrade::on(request).await.map_err(std::io::Error::other)?)?;
        tokio::select! {
            ended = stream::run(socket, early, peer.clone(), signed) => ended,
            () = peer.connection.displaced() => Ok(()),
        }
    };
    tokio::spawn(converse.inspect_err(|error| tracing::debug!(%error, "a client's stream has ended")));
    (StatusCode::SWITCHING_PROTOCOLS, UPGRADE).into_response()
}

async fn read_log(Extension(peer): Extension<Peer>, at: Result<Query<Read>, QueryRejection>) -> Response {
    read_binary(&peer, at.map(|at| peer.read(at.0, Format::Borsh))).await
}

async fn read_feed(Extension(peer): Extension<Peer>, at: Result<Query<FeedRead>, QueryRejection>) -> Response {
    read_binary(&peer, at.map(|at| peer.read_feed(at.0))).await
}

async fn read_binary(
    peer: &Peer,
    reading: Result<impl Future<Output = Result<Leased, RpcError>>, QueryRejection>,
) -> Response {
    let read = async {
        let reading = reading.map_err(|error| RpcError::new(Cause::InvalidParams, error))?;
        peer.quota.admit_request()?;
        let mut lease = Lease::new(&peer.quota);
        lease.hold(0)?;
        reading.await
    };
    match read.await {
        Ok(page) => ([(header::CONTENT_TYPE, "application/octet-stream")], Bytes::from_owner(page)).into_response(),
        Err(error) => {
            let status = match error.cause() {
                Cause::InvalidParams => StatusCode::BAD_REQUEST,
                Cause::RateLimited => StatusCode::TOO_MANY_REQUESTS,
                _ => StatusCode::SERVICE_UNAVAILABLE,
            };
            failure(peer, status, error)
        }
    }
}

async fn ready(Extension(peer): Extension<Peer>) -> impl IntoResponse {
    readiness(peer.server.why_not_ready())
}

pub(crate) fn readiness(why_not_ready: Option<String>) -> (StatusCode, String) {
    match why_not_ready {
        None => (StatusCode::OK, "ready\n".into()),
        Some(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
    }
}

async fn metrics(Extension(peer): Extension<Peer>) -> Response {
    if let Err(error) = peer.quota.admit_read(0) {
        return failure(&peer, StatusCode::TOO_MANY_REQUESTS, error);
    }
    let mut text = peer.server.backend.metrics();
    peer.server.metrics.render(
        &peer.server.quotas,
        peer.why_not_ready().is_none(),
        peer.admission_trouble().is_some(),
        &mut text,
    );
    peer.quota.spend_answer(text.len() as u64, text.len() as u64);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response()
}
