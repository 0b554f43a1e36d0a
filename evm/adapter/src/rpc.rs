//! JSON-RPC over HTTP and WebSocket, for wallets, and admission for gateways.

mod body;
mod methods;
mod notices;
mod preconfirmation;
mod socket;
mod status;

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path, State, WebSocketUpgrade},
    http::{
        StatusCode,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
    routing,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json, value::RawValue};
use tidewater_rules::WithdrawalProof;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::AbortHandle,
    time::{Instant, sleep},
};
use tower_http::cors::CorsLayer;

use self::notices::Notices;
pub use self::{methods::Methods, preconfirmation::Preconfirmations};
use crate::{
    error::RpcError,
    metrics::{CALLS, VERDICTS},
    pool::{Admitted, Candidate},
    reader::{Caller, Unwritten},
    withdrawals::Prover,
};

const MAX_REQUEST_BYTES: usize = 1 << 20;
/// A gateway asks about a megabyte at most, in hex.
const MAX_QUESTION_BYTES: usize = 3 << 20;
const MAX_BATCH: usize = 1_000;
/// For all calls under way. Each counts as its size and [`CALL_BYTES`].
const ROOM_BYTES: usize = 256 << 20;
const CALL_BYTES: usize = 4 << 10;
/// A proof asks a node for the ledger's state, so it counts as many calls.
const PROOF_BYTES: usize = 256 << 10;
/// For all WebSockets and their subscriptions. Each socket counts as two buffers, and each subscription as a call.
const SOCKET_ROOM_BYTES: usize = 128 << 20;
const BUFFER_BYTES: usize = 8 << 10;

type Raw = Box<RawValue>;

#[derive(Clone)]
struct Server {
    methods: Arc<Methods>,
    /// Of heads alone, and of logs.
    notices: [Arc<Notices>; 2],
    prover: Arc<Prover>,
    room: Arc<Semaphore>,
    socket_room: Arc<Semaphore>,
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
    #[serde(skip)]
    _room: Option<Unwritten>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answers {
    One(Answer),
    Batch(Vec<Answer>),
}

impl Answers {
    fn refusal(error: RpcError) -> Answers {
        Answers::One(Answer::new(Raw::default(), Err(error)))
    }
}

impl Answer {
    fn new(id: Raw, result: Result<Raw, RpcError>) -> Answer {
        let (result, error) = result.map_or_else(|error| (None, Some(error)), |result| (Some(result), None));
        Answer { jsonrpc: "2.0", id, result, error, _room: None }
    }
}

/// An answer's text, which counts against its caller until it is written.
struct Text(String, Unwritten);

impl Text {
    fn of(answers: Answers, caller: &Caller) -> Text {
        let text = serde_json::to_string(&answers).expect("all keys are strings");
        drop(answers);
        let room = caller.answers.hold(text.len());
        Text(text, room)
    }
}

pub fn router(methods: Methods, prover: Prover) -> Router {
    let notices = [false, true].map(|has_logs| Arc::new(Notices::new(methods.reader.clone(), has_logs)));
    let [room, socket_room] = [ROOM_BYTES, SOCKET_ROOM_BYTES].map(|bytes| Arc::new(Semaphore::new(bytes)));
    Router::new()
        .route("/", routing::post(serve).get(upgrade))
        .route("/readyz", routing::get(status::readiness))
        .route("/metrics", routing::get(status::metrics))
        .route("/withdrawal/{number}", routing::get(prove))
        .route("/admission", routing::post(admit).layer(DefaultBodyLimit::max(MAX_QUESTION_BYTES)))
        .with_state(Server { methods: Arc::new(methods), notices, prover: Arc::new(prover), room, socket_room })
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .layer(CorsLayer::permissive())
}

async fn prove(
    State(server): State<Server>,
    Path(number): Path<u64>,
) -> Result<Json<WithdrawalProof>, (StatusCode, String)> {
    let unavailable = |why: anyhow::Error| (StatusCode::SERVICE_UNAVAILABLE, format!("{why:#}\n"));
    let _room = server.take_room(PROOF_BYTES).map_err(|why| unavailable(why.into()))?;
    let proof = server.prover.prove(number).await.map_err(unavailable)?;
    proof.map(Json).ok_or_else(|| (StatusCode::NOT_FOUND, format!("withdrawal {number} is not payable yet\n")))
}

async fn admit(State(server): State<Server>, body: Bytes) -> Result<Json<Value>, (StatusCode, String)> {
    #[derive(Deserialize)]
    struct Question {
        transactions: Vec<Candidate>,
    }
    let unavailable = |why: RpcError| (StatusCode::SERVICE_UNAVAILABLE, why.message);
    let Question { transactions } =
        serde_json::from_slice(&body).map_err(|why| (StatusCode::BAD_REQUEST, why.to_string()))?;
    let _room = server.take_room(body.len() + transactions.len() * CALL_BYTES).map_err(unavailable)?;
    let knows_urgent = transactions.iter().all(|candidate| candidate.bytes.is_some());
    let verdicts = server.methods.pool.admit(transactions).await.map_err(unavailable)?.into_iter();
    let verdicts = verdicts.map(|verdict| {
        let (kind, verdict) = match verdict {
            Ok(Admitted::Urgent) if knows_urgent => ("urgent", json!({ "urgent": true })),
            Ok(_) => ("admitted", json!(true)),
            Err(why) => ("refused", json!(why.message)),
        };
        VERDICTS.with_label_values(&[kind]).inc();
        verdict
    });
    Ok(Json(json!({ "verdicts": Value::from_iter(verdicts) })))
}

async fn serve(State(server): State<Server>, body: Bytes) -> impl IntoResponse {
    let caller = server.methods.reader.caller();
    let answers = caller.answers.unless_dropped(server.answer(body, caller.clone())).await;
    let answers = answers.unwrap_or_else(|| Answers::refusal(RpcError::overloaded("too many answers are under way")));
    let text = Text::of(answers, &caller);
    ([(CONTENT_TYPE, "application/json")], [(CONTENT_LENGTH, text.0.len())], body::of(text, caller))
}

async fn upgrade(State(server): State<Server>, request: WebSocketUpgrade) -> Response {
    let Ok(room) = server.socket_room.clone().try_acquire_many_owned(2 * BUFFER_BYTES as u32) else {
        return (StatusCode::SERVICE_UNAVAILABLE, "too many WebSockets are open\n").into_response();
    };
    let request = request.read_buffer_size(BUFFER_BYTES).write_buffer_size(BUFFER_BYTES);
    request.max_message_size(MAX_REQUEST_BYTES).max_frame_size(MAX_REQUEST_BYTES).on_upgrade(async move |socket| {
        socket::serve(server, socket).await;
        drop(room);
    })
}

/// Ethers uses a pending nonce again for 250 ms after asking for it, so a wallet that is done sooner fails with its next send.
/// It writes the address in lower case, which outlasts a proxy that rewrites calls. Viem writes the checksum, and need not wait.
fn pause_for(method: &str, params: &[Raw]) -> Duration {
    let may_be_ethers = |address: &Raw| !address.get().contains(char::is_uppercase);
    match (method, params) {
        ("eth_getTransactionCount", [address, block]) if may_be_ethers(address) && block.get() == r#""pending""# => {
            Duration::from_millis(250)
        }
        _ => Duration::ZERO,
    }
}

impl Server {
    async fn answer(self, body: Bytes, caller: Caller) -> Answers {
        let request: &RawValue = match serde_json::from_slice(&body) {
            Ok(request) => request,
            Err(why) => return Answers::refusal(RpcError::not_json(why)),
        };
        let Ok(calls) = serde_json::from_str::<Vec<&RawValue>>(request.get()) else {
            return Answers::One(self.start(request, false, &caller).await);
        };
        if !(1..=MAX_BATCH).contains(&calls.len()) {
            return Answers::refusal(RpcError::invalid_request(format_args!("a batch has 1 to {MAX_BATCH} calls")));
        }
        let has_reads = calls.iter().any(|call| !call.get().contains("eth_sendRawTransaction"));
        let (started, mut answers) =
            (Vec::from_iter(calls.iter().map(|call| self.start(call, has_reads, &caller))), Vec::new());
        for answer in started {
            answers.push(answer.await);
        }
        Answers::Batch(answers)
    }

    fn take_room(&self, bytes: usize) -> Result<OwnedSemaphorePermit, RpcError> {
        let room = self.room.clone().try_acquire_many_owned(bytes as u32);
        room.map_err(|_| RpcError::overloaded("too many calls are under way"))
    }

    /// Each call is a task, since one of a batch may wait for a later one's nonce, and so that signatures use all cores. A read
    /// ends with its caller. A send goes on, since later nonces may need it.
    fn start(&self, raw: &RawValue, holds_up_reads: bool, caller: &Caller) -> impl Future<Output = Answer> + use<> {
        let mut id = Raw::default();
        let task = serde_json::from_str(raw.get()).map_err(RpcError::invalid_request).and_then(|call: Call| {
            id = call.id;
            let room = self.take_room(raw.get().len() + CALL_BYTES)?;
            let (methods, params, caller) = (self.methods.clone(), call.params.unwrap_or_default(), caller.clone());
            let (began, pause, is_send) =
                (Instant::now(), pause_for(&call.method, &params), call.method.starts_with("eth_send"));
            let task = tokio::spawn(async move {
                let result = caller.run(methods.call(&call.method, &params, holds_up_reads)).await;
                let unwritten =
                    caller.answers.hold(result.as_ref().map_or_else(RpcError::bytes, |raw| raw.get().len()));
                let labels = [methods::label(&call.method), if result.is_ok() { "result" } else { "error" }];
                CALLS.with_label_values(&labels).observe(began.elapsed().as_secs_f64());
                if let Some(left) = pause.checked_sub(began.elapsed()) {
                    sleep(left).await;
                }
                (result, Some(unwritten), Some(room))
            });
            let ending = (!is_send).then(|| EndOnDrop(task.abort_handle()));
            Ok((task, ending))
        });
        async move {
            let ended = async {
                let (task, _ending) = task?;
                task.await.map_err(RpcError::unavailable)
            };
            let (result, unwritten, _) = ended.await.unwrap_or_else(|error| (Err(error), None, None));
            Answer { _room: unwritten, ..Answer::new(id, result) }
        }
    }
}

struct EndOnDrop(AbortHandle);

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OF_ETHERS: &str =
        r#"{"method":"eth_getTransactionCount","params":["0xab","pending"],"id":2,"jsonrpc":"2.0"}"#;

    fn pause(call: &str) -> Duration {
        let Call { method, params, .. } = serde_json::from_str(call).unwrap();
        pause_for(&method, &params.unwrap())
    }

    #[test]
    #[should_panic(expected = "ethers waits")]
    fn ethers_gets_its_nonce_soon_enough_for_a_receipt_in_200_ms() {
        assert!(pause(OF_ETHERS) < Duration::from_millis(200), "ethers waits");
    }

    #[test]
    fn ethers_is_known_behind_a_proxy_that_rewrites_calls() {
        let rewritten =
            r#"{"id": 2, "jsonrpc": "2.0", "method": "eth_getTransactionCount", "params": ["0xab", "pending"]}"#;
        assert_eq!(pause(rewritten), pause(OF_ETHERS));
        assert_eq!(pause(&rewritten.replace("0xab", "0xaB")), Duration::ZERO);
    }
}
