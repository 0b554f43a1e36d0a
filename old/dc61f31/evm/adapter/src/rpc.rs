//! JSON-RPC over HTTP, for wallets.

mod methods;
mod preconfirmation;

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tower_http::cors::CorsLayer;

pub use self::{methods::Methods, preconfirmation::Preconfirmations};
use crate::error::RpcError;

const MAX_REQUEST_BYTES: usize = 1 << 20;
const MAX_BATCH: usize = 1_000;
/// For all calls under way. Each counts as its size and [`CALL_BYTES`].
const ROOM_BYTES: usize = 256 << 20;
const CALL_BYTES: usize = 4 << 10;

type Raw = Box<RawValue>;

#[derive(Clone)]
struct Server {
    methods: Arc<Methods>,
    room: Arc<Semaphore>,
}

#[derive(Deserialize)]
struct Call {
    #[serde(default)]
    id: Raw,
    method: String,
    params: Option<Vec<Raw>>,
}

#[derive(Serialize)]
struct Answer {
    jsonrpc: &'static str,
    id: Raw,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<Raw>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<RpcError>,
}

impl Answer {
    fn new(id: Raw, result: Result<Raw, RpcError>) -> Answer {
        let (result, error) = result.map_or_else(|error| (None, Some(error)), |result| (Some(result), None));
        Answer { jsonrpc: "2.0", id, result, error }
    }
}

pub fn router(methods: Methods) -> Router {
    Router::new()
        .route("/", routing::post(serve))
        .route("/readyz", routing::get(readiness))
        .with_state(Server { methods: Arc::new(methods), room: Arc::new(Semaphore::new(ROOM_BYTES)) })
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .layer(CorsLayer::permissive())
}

async fn readiness(State(server): State<Server>) -> (StatusCode, &'static str) {
    match server.methods.reader.heads.clone().current() {
        Some(_) => (StatusCode::OK, "ready\n"),
        None => (StatusCode::SERVICE_UNAVAILABLE, "the engine has not caught up with the log\n"),
    }
}

async fn serve(State(server): State<Server>, body: Bytes) -> Response {
    let refuse = |error| Json(Answer::new(Raw::default(), Err(error))).into_response();
    let request: &RawValue = match serde_json::from_slice(&body) {
        Ok(request) => request,
        Err(why) => return refuse(RpcError::not_json(why)),
    };
    let Ok(calls) = serde_json::from_str::<Vec<&RawValue>>(request.get()) else {
        return Json(server.start(request, false).await).into_response();
    };
    if !(1..=MAX_BATCH).contains(&calls.len()) {
        return refuse(RpcError::invalid_request(format_args!("a batch has 1 to {MAX_BATCH} calls")));
    }
    let has_reads = calls.iter().any(|call| !call.get().contains("eth_sendRawTransaction"));
    let (started, mut answers) = (Vec::from_iter(calls.iter().map(|call| server.start(call, has_reads))), Vec::new());
    for answer in started {
        answers.push(answer.await);
    }
    Json(answers).into_response()
}

impl Server {
    /// Each call is a task, since one of a batch may wait for a later one's nonce, and so that signatures use all cores.
    fn start(&self, raw: &RawValue, holds_up_reads: bool) -> impl Future<Output = Answer> + use<> {
        let mut id = Raw::default();
        let task = serde_json::from_str(raw.get()).map_err(RpcError::invalid_request).and_then(|call: Call| {
            id = call.id;
            let room = self.room.clone().try_acquire_many_owned((raw.get().len() + CALL_BYTES) as u32);
            let room = room.map_err(|_| RpcError::overloaded("too many calls are under way"))?;
            let (methods, params) = (self.methods.clone(), call.params.unwrap_or_default());
            Ok(tokio::spawn(async move { (methods.call(&call.method, &params, holds_up_reads).await, room) }))
        });
        async move { Answer::new(id, async { task?.await.map_err(RpcError::unavailable)?.0 }.await) }
    }
}
