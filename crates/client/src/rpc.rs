//! JSON-RPC over HTTP to one node. Nothing here verifies an answer.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Request, StatusCode,
    body::{Body, Incoming},
    header::CONTENT_TYPE,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tidewater_rules::Level;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Error,
    address::{Address, root_cause},
    allowance::Allowance,
    connections::{DOUBT, Pool, Turns},
    wire::{At, Cause, Conviction, Evidence, Lengths, Messages, MessagesFrom, Page, Report, RpcError, Status},
};

pub(crate) const MAX_RESPONSE_BYTES: usize = 64 * 1024 * 1024;
/// A block's messages take 0.6 MB as JSON. Nodes fetch them from each other, and must not hold much more for a liar.
const MAX_MESSAGES_BYTES: usize = 1 << 20;
/// How long a call that waits for nothing may take.
pub(crate) const CALL_TIME: Duration = Duration::from_secs(5);
/// As good as no limit, and safe to add to a time.
const LONGEST_CALL: Duration = Duration::from_secs(1 << 30);
/// Shorter than the time after which a node closes an idle connection.
pub(crate) const IDLE_TIME: Duration = Duration::from_secs(15);
/// Any line sends this much at once.
pub(crate) const SMALL_CALL_BYTES: usize = 8 << 10;
/// On a slower line the largest transaction would outlast a node's own patience.
const UPLOAD_BYTES_PER_MS: usize = 24;

type HttpRequest = hyper::http::Result<Request<Full<Bytes>>>;

#[derive(Serialize)]
struct Call<'a, P> {
    jsonrpc: &'a str,
    id: usize,
    method: &'a str,
    params: P,
}

#[derive(Deserialize)]
struct Response<'a> {
    id: Option<usize>,
    #[serde(borrow)]
    result: Option<&'a RawValue>,
    error: Option<RpcError>,
}

/// How long a slow line takes to send this much.
pub(crate) fn upload_time(bytes: usize) -> Duration {
    Duration::from_millis((bytes / UPLOAD_BYTES_PER_MS) as u64)
}

pub(crate) fn encode_call(method: &str, params: impl Serialize) -> io::Result<String> {
    Ok(serde_json::to_string(&Call { jsonrpc: "2.0", id: 1, method, params })?)
}

/// One node's API, over pooled connections. Cheap to clone.
#[derive(Clone)]
pub struct Rpc {
    pub(crate) address: Address,
    pub(crate) allowance: Allowance,
    /// How many bytes it has sent in all.
    pub(crate) received: Arc<AtomicUsize>,
    max_response_bytes: usize,
    pool: Pool,
    /// Those of a [`crate::Client`] take turns.
    pub(crate) turns: Option<Turns>,
}

impl Rpc {
    pub fn new(url: &str) -> io::Result<Rpc> {
        let address = Address::parse(url)?;
        Ok(Rpc {
            pool: Pool::new(&address.connector),
            turns: None,
            address,
            allowance: Allowance::default(),
            received: Arc::default(),
            max_response_bytes: MAX_RESPONSE_BYTES,
        })
    }

    /// The same node over connections of its own, which a load balancer may lead elsewhere.
    pub(crate) fn reconnected(&self) -> Rpc {
        Rpc { pool: Pool::new(&self.address.connector), ..self.out_of_turn() }
    }

    /// For calls that have a bound of their own, and must not wait for others.
    pub(crate) fn out_of_turn(&self) -> Rpc {
        Rpc { turns: None, ..self.clone() }
    }

    /// Gives up the connections of all clones.
    pub(crate) fn reconnect(&self) {
        self.pool.renew();
    }

    /// Ends a while after the next [`Rpc::reconnect`].
    pub(crate) async fn given_up(&self) {
        self.pool.renewed().await;
        sleep(2 * DOUBT).await;
    }

    /// Runs a call that may take `limit`, and gives it its deadline.
    async fn in_turn<T, F: Future<Output = Result<T, Error>>>(
        &self,
        limit: Duration,
        call: impl FnOnce(Instant) -> F,
    ) -> Result<T, Error> {
        let limit = limit.min(LONGEST_CALL);
        let Some(turns) = &self.turns else { return call(Instant::now() + limit).await };
        let turn = turns.take(limit).await.ok_or_else(|| self.silent(limit))?;
        call(turn.deadline).await.inspect(|_| turn.note_answer())
    }

    pub fn url(&self) -> String {
        self.address.to_string()
    }

    /// Calls any method.
    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: impl Serialize) -> Result<T, Error> {
        self.call_within(method, params, CALL_TIME).await
    }

    /// Calls a method that may take up to `limit`.
    pub async fn call_within<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
        limit: Duration,
    ) -> Result<T, Error> {
        self.call_at("", method, params, limit).await
    }

    /// Calls a method whose answer can be as large as a page. Its first byte may take up to `limit`.
    pub(crate) async fn download<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
        limit: Duration,
    ) -> Result<T, Error> {
        let (status, body) = self.transfer(self.posting("", encode_call(method, params)?), limit).await?;
        self.result(status, &body)
    }

    /// A large call of `bytes`, which may take `limit` once it has left. The time to send it is given only to a node that answers
    /// a small call meanwhile, since the kernel does not tell a slow line from a silent node.
    pub(crate) async fn upload<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
        bytes: usize,
        limit: Duration,
    ) -> Result<T, Error> {
        let is_silent = async {
            sleep(limit / 8).await;
            let limit = limit - limit / 8;
            let (probe, ()) = tokio::join!(self.call_within::<Lengths>("tw_lengths", [(); 0], limit), sleep(limit));
            matches!(probe, Err(Error::NoAnswer { .. } | Error::Unreachable { .. }))
        };
        let node = self.out_of_turn();
        tokio::select! {
            biased;
            true = is_silent => Err(self.silent(limit)),
            result = node.call_within(method, params, limit + upload_time(bytes)) => result,
        }
    }

    pub(crate) async fn call_at<T: DeserializeOwned>(
        &self,
        path: &str,
        method: &str,
        params: impl Serialize,
        limit: Duration,
    ) -> Result<T, Error> {
        let (status, body) = self.post(path, encode_call(method, params)?, limit).await?;
        self.result(status, &body)
    }

    /// One request with a call for each of `params`, and their results in that order.
    pub async fn call_each<T: DeserializeOwned>(
        &self,
        method: &str,
        params: &[impl Serialize],
        limit: Duration,
    ) -> Result<Vec<Result<T, Error>>, Error> {
        if let [only] = params {
            return Ok(vec![self.call_within(method, only, limit).await]);
        }
        let calls =
            Vec::from_iter(params.iter().enumerate().map(|(id, params)| Call { jsonrpc: "2.0", id, method, params }));
        let (status, body) = self.post("", serde_json::to_string(&calls).map_err(io::Error::from)?, limit).await?;
        let Ok(mut responses) = serde_json::from_slice::<Vec<Response>>(&body) else {
            return self.result::<T>(status, &body).and(Err(self.no_answer("it answers a batch with one result")));
        };
        responses.sort_by_key(|response| response.id);
        if responses.iter().map(|response| response.id).ne((0..params.len()).map(Some)) {
            return Err(self.no_answer("its answers are not those of the batch"));
        }
        Ok(responses.into_iter().map(|response| self.unpack(status, Some(response))).collect())
    }

    fn posting(&self, path: &str, body: String) -> HttpRequest {
        Request::post(format!("{}/{path}", self.address)).header(CONTENT_TYPE, "application/json").body(body.into())
    }

    async fn post(&self, path: &str, body: String, limit: Duration) -> Result<(StatusCode, Vec<u8>), Error> {
        let exchange = async {
            let response = self.send(self.posting(path, body)).await?;
            Ok((response.status(), self.receive(response.into_body()).await?))
        };
        self.in_turn(limit, async |deadline| timeout_at(deadline, exchange).await.map_err(|_| self.silent(limit))?)
            .await
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.call("tw_status", [(); 0]).await
    }

    /// The log's lengths, once that of `level` exceeds `index` or `wait` has passed.
    pub async fn lengths(&self, level: Level, index: u64, wait: Duration) -> Result<Lengths, Error> {
        self.call_within("tw_lengths", At { index, level, timeout_ms: wait.as_millis() as u64 }, wait + CALL_TIME).await
    }

    /// The page that starts with entry `index`, read in binary. `None` if the log at `level` ends before it.
    pub async fn read(&self, index: u64, level: Level) -> Result<Option<Page>, Error> {
        self.read_page(index, level, false).await
    }

    pub(crate) async fn read_page(&self, index: u64, level: Level, linked: bool) -> Result<Option<Page>, Error> {
        let linked = if linked { "&linked=true" } else { "" };
        let level = serde_json::to_value(level).map_err(io::Error::from)?;
        let path = format!("log?index={index}&level={}{linked}", level.as_str().unwrap_or_default());
        self.get(&path, 3 * CALL_TIME).await
    }

    /// Reads a value in binary. Its first byte may take up to `limit`.
    pub(crate) async fn get<T: borsh::BorshDeserialize>(&self, path: &str, limit: Duration) -> Result<T, Error> {
        let request = Request::get(format!("{}/{path}", self.address)).body(Full::default());
        let (status, body) = self.transfer(request, limit).await?;
        match status {
            StatusCode::OK => borsh::from_slice(&body).map_err(|error| self.no_answer(error)),
            _ => self.result::<()>(status, &body).and(Err(self.no_answer(format!("HTTP {status}")))),
        }
    }

    /// The answer must begin within `limit`, and then has as long as the line needs.
    async fn transfer(&self, request: HttpRequest, limit: Duration) -> Result<(StatusCode, Vec<u8>), Error> {
        let transfer = async |deadline| {
            let response = timeout_at(deadline, self.send(request)).await.map_err(|_| self.silent(limit))??;
            let status = response.status();
            let size = |body: &Result<Vec<u8>, Error>| body.as_ref().map_or(0, Vec::len);
            let body = self.allowance.spend(self.receive(response.into_body()), size).await;
            Ok((status, body.ok_or_else(|| self.too_slow())??))
        };
        self.in_turn(limit, transfer).await
    }

    /// The messages of the block that has queued the one asked for.
    pub async fn messages(&self, asked: MessagesFrom) -> Result<Option<Messages>, Error> {
        Rpc { max_response_bytes: MAX_MESSAGES_BYTES, ..self.clone() }.download("tw_messages", asked, CALL_TIME).await
    }

    /// Hands evidence to the node, which answers with a proof if it sees a contradiction at once.
    pub async fn report(&self, evidence: Evidence) -> Result<Option<Conviction>, Error> {
        self.call("tw_report", Report { evidence }).await
    }

    pub(crate) fn no_answer(&self, why: impl ToString) -> Error {
        Error::NoAnswer { url: self.url(), why: why.to_string() }
    }

    fn result<T: DeserializeOwned>(&self, status: StatusCode, body: &[u8]) -> Result<T, Error> {
        self.unpack(status, serde_json::from_slice(body).ok())
    }

    fn unpack<T: DeserializeOwned>(&self, status: StatusCode, response: Option<Response>) -> Result<T, Error> {
        match response {
            Some(Response { error: Some(error), .. }) => Err(match error.cause() {
                Cause::Refused(refusal) => Error::Refused(refusal),
                _ => Error::Rpc(error),
            }),
            Some(Response { result, .. }) if status.is_success() => {
                serde_json::from_str(result.map_or("null", RawValue::get)).map_err(|error| self.no_answer(error))
            }
            _ => Err(self.no_answer(format!("HTTP {status} with a body that is not JSON-RPC"))),
        }
    }

    pub(crate) fn silent(&self, time: Duration) -> Error {
        self.no_answer(format!("silent for {} ms", time.as_millis()))
    }

    pub(crate) fn too_slow(&self) -> Error {
        self.no_answer("it sends too slowly")
    }

    async fn send(&self, request: HttpRequest) -> Result<hyper::Response<Incoming>, Error> {
        let mut request = request.map_err(io::Error::other)?;
        self.address.add_credentials(&mut request)?;
        // A second copy of a large call would split a slow line.
        let is_small = request.body().size_hint().lower() <= SMALL_CALL_BYTES as u64;
        self.pool.request(request, is_small).await.map_err(|error| {
            let why = root_cause(&error);
            if error.is_connect() { Error::Unreachable { url: self.url(), why } } else { self.no_answer(why) }
        })
    }

    async fn receive(&self, body: Incoming) -> Result<Vec<u8>, Error> {
        let (mut body, mut all) = (Limited::new(body, self.max_response_bytes), Vec::new());
        while let Some(frame) = timeout(CALL_TIME, body.frame()).await.map_err(|_| self.silent(CALL_TIME))? {
            if let Some(bytes) = frame.map_err(|error| self.no_answer(error))?.data_ref() {
                self.received.fetch_add(bytes.len(), Relaxed);
                all.extend_from_slice(bytes);
            }
        }
        Ok(all)
    }
}
