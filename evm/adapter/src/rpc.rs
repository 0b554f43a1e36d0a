//! JSON-RPC over HTTP, for wallets.

mod methods;
mod order;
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
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tower_http::cors::CorsLayer;

use self::order::{Order, READS_BEFORE_SIGNING};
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
    order: Arc<Order>,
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
        .with_state(Server {
            methods: Arc::new(methods),
            room: Arc::new(Semaphore::new(ROOM_BYTES)),
            order: Arc::default(),
        })
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .layer(CorsLayer::permissive())
}

async fn readiness(State(server): State<Server>) -> (StatusCode, &'static str) {
    match *server.methods.head.borrow() {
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
    let batch = serde_json::from_str::<Vec<&RawValue>>(request.get());
    let (is_batch, calls) = (batch.is_ok(), batch.unwrap_or_else(|_| vec![request]));
    if !(1..=MAX_BATCH).contains(&calls.len()) {
        return refuse(RpcError::invalid_request(format_args!("a batch has 1 to {MAX_BATCH} calls")));
    }
    let answers = server.answer(&calls).await;
    if is_batch { Json(answers).into_response() } else { Json(&answers[0]).into_response() }
}

impl Server {
    async fn answer(&self, calls: &[&RawValue]) -> Vec<Answer> {
        let calls = Vec::from_iter(calls.iter().map(|raw| (serde_json::from_str::<Call>(raw.get()), raw.get().len())));
        let valid = || calls.iter().flat_map(|(call, _)| call);
        let ids = || valid().filter_map(|call| call.id.get().parse::<u64>().ok());
        let prepares = valid().any(|call| READS_BEFORE_SIGNING.contains(&call.method.as_str()));
        let place = prepares.then(|| Some(self.order.join(ids().min()?..=ids().max()?))).flatten();
        let answers = join_all(calls.into_iter().map(|(call, bytes)| self.start(call, bytes))).await;
        if let Some(place) = place {
            place.leave().await;
        }
        answers
    }

    /// Each call is a task, since one of a batch may wait for a later one's nonce, and so that signatures use all cores.
    fn start(&self, call: serde_json::Result<Call>, bytes: usize) -> impl Future<Output = Answer> + use<> {
        let mut id = Raw::default();
        let task = call.map_err(RpcError::invalid_request).and_then(|call| {
            id = call.id;
            let room = self.room.clone().try_acquire_many_owned((bytes + CALL_BYTES) as u32);
            let room = room.map_err(|_| RpcError::overloaded("too many calls are under way"))?;
            let (methods, params) = (self.methods.clone(), call.params.unwrap_or_default());
            Ok(tokio::spawn(async move { (methods.call(&call.method, &params).await, room) }))
        });
        async move { Answer::new(id, async { task?.await.map_err(RpcError::unavailable)?.0 }.await) }
    }
}
