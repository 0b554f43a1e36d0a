//! The HTTP routes.

use axum::{
    Extension, Router,
    body::{Body, HttpBody, to_bytes},
    extract::{Query, Request, WebSocketUpgrade, rejection::QueryRejection, ws::rejection::WebSocketUpgradeRejection},
    http::{HeaderValue, StatusCode, header},
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use tidewater_client::{
    stream::PROTOCOL,
    wire::{At, Cause, RpcError},
};

use crate::{
    jsonrpc::{self, Message},
    limits::MAX_REQUEST_BYTES,
    listener::Peer,
    quota::{Lease, Resource},
    reads::Format,
    socket, stream, submit,
};

const JSON: (header::HeaderName, &str) = (header::CONTENT_TYPE, "application/json");

pub(crate) fn router() -> Router {
    Router::new()
        .route("/", get(root).post(call).options(preflight))
        .route("/stream", get(open_stream))
        .route("/log", get(read_log))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(metrics))
        .layer(map_response(allow_any_origin))
}

/// No call depends on cookies or on where it comes from, so any page may make one.
async fn allow_any_origin(mut response: Response) -> Response {
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

async fn preflight() -> impl IntoResponse {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, headers)
}

fn failure(peer: &Peer, status: StatusCode, error: RpcError) -> Response {
    peer.server.metrics.error(error.cause());
    let retry = error.data.retry_after_ms.map(|ms| [(header::RETRY_AFTER, ms.div_ceil(1000).to_string())]);
    (status, [JSON], retry, jsonrpc::failure(&error)).into_response()
}

async fn root(
    Extension(peer): Extension<Peer>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Response {
    match upgrade {
        Ok(upgrade) => socket::accept(upgrade, peer),
        Err(_) => "Tidewater node. POST JSON-RPC here or open a WebSocket; `rpc.discover` lists the methods.\n"
            .into_response(),
    }
}

async fn call(Extension(peer): Extension<Peer>, body: Body) -> Response {
    let too_large = || RpcError::new(Cause::InvalidRequest, "the request is cut short or larger than 1 MiB");
    let size = body.size_hint().exact().map_or(MAX_REQUEST_BYTES, |size| size as usize);
    if size > MAX_REQUEST_BYTES {
        return failure(&peer, StatusCode::PAYLOAD_TOO_LARGE, too_large());
    }
    let mut messages = match peer.quota.lease(Resource::BufferBytes, size) {
        Err(error) => return failure(&peer, StatusCode::TOO_MANY_REQUESTS, error),
        Ok(_lease) => match tokio::time::timeout(peer.server.stall, to_bytes(body, MAX_REQUEST_BYTES)).await {
            Ok(Ok(body)) => [Message::parse(&peer, &body)],
            Ok(Err(_)) => return failure(&peer, StatusCode::PAYLOAD_TOO_LARGE, too_large()),
            Err(_) => {
                let error = RpcError::new(Cause::InvalidRequest, "the request's body came too slowly");
                return failure(&peer, StatusCode::REQUEST_TIMEOUT, error);
            }
        },
    };
    submit::start(&peer, &mut messages).await;
    let [message] = messages;
    match message.answer(&peer).await {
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
        return failure(&peer, StatusCode::UPGRADE_REQUIRED, error);
    }
    tokio::spawn(async move {
        if let Ok(upgraded) = hyper::upgrade::on(request).await
            && let Err(error) = stream::run(TokioIo::new(upgraded), peer, signed).await
        {
            tracing::debug!(%error, "a client's stream has ended");
        }
    });
    (StatusCode::SWITCHING_PROTOCOLS, [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)]).into_response()
}

async fn read_log(Extension(peer): Extension<Peer>, at: Result<Query<At>, QueryRejection>) -> Response {
    let read = async {
        let Query(at) = at.map_err(|error| RpcError::new(Cause::InvalidParams, error))?;
        Lease::new(&peer.quota).admit(0)?;
        peer.read(at, Format::Borsh).await
    };
    match read.await {
        Ok(page) => ([(header::CONTENT_TYPE, "application/octet-stream")], Bytes::from_owner(page)).into_response(),
        Err(error) => {
            let status = match error.cause() {
                Cause::InvalidParams => StatusCode::BAD_REQUEST,
                Cause::RateLimited => StatusCode::TOO_MANY_REQUESTS,
                _ => StatusCode::SERVICE_UNAVAILABLE,
            };
            failure(&peer, status, error)
        }
    }
}

async fn ready(Extension(peer): Extension<Peer>) -> impl IntoResponse {
    match peer.server.backend.status().ready {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn metrics(Extension(peer): Extension<Peer>) -> Response {
    if let Err(error) = peer.quota.admit_read(0) {
        return failure(&peer, StatusCode::TOO_MANY_REQUESTS, error);
    }
    let mut text = peer.server.backend.metrics();
    peer.server.metrics.render(&peer.server.quotas, &mut text);
    peer.quota.reads.spend(text.len() as u64);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response()
}
