//! JSON-RPC over HTTP to one node. Nothing here verifies an answer.

use std::{error::Error as _, io, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, header::CONTENT_TYPE};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tidewater_rules::{ChainId, Level, SecretKey, Slot};

use crate::{
    Error,
    address::Address,
    unix_ms,
    wire::{At, Cause, Conviction, Evidence, Lengths, Page, Report, RpcError, SignOff, Status},
};

pub(crate) const MAX_RESPONSE_BYTES: usize = 64 * 1024 * 1024;
/// How long a call that waits for nothing may take.
pub(crate) const CALL_TIME: Duration = Duration::from_secs(5);
/// Shorter than the time after which a node closes an idle connection.
const IDLE_TIME: Duration = Duration::from_secs(15);

#[derive(Serialize)]
struct Call<'a, P> {
    jsonrpc: &'a str,
    id: u8,
    method: &'a str,
    params: P,
}

#[derive(Deserialize)]
struct Response<'a> {
    #[serde(borrow)]
    result: Option<&'a RawValue>,
    error: Option<RpcError>,
}

pub(crate) fn encode_call(method: &str, params: impl Serialize) -> io::Result<String> {
    Ok(serde_json::to_string(&Call { jsonrpc: "2.0", id: 1, method, params })?)
}

/// One node's API, over pooled connections. Cheap to clone.
#[derive(Clone)]
pub struct Rpc {
    pub(crate) address: Address,
    http: legacy::Client<HttpConnector, Full<Bytes>>,
}

impl Rpc {
    pub fn new(url: &str) -> io::Result<Rpc> {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(Duration::from_secs(2)));
        let mut builder = legacy::Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIME);
        Ok(Rpc { address: Address::parse(url)?, http: builder.build(connector) })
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
        let request = Request::post(format!("{}/", self.address)).header(CONTENT_TYPE, "application/json");
        let (status, body) = self.exchange(request.body(encode_call(method, params)?.into()), limit).await?;
        self.result(status, &body)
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
        let level = serde_json::to_value(level).map_err(io::Error::from)?;
        let url = format!("{}/log?index={index}&level={}", self.address, level.as_str().unwrap_or_default());
        match self.exchange(Request::get(url).body(Full::default()), 3 * CALL_TIME).await? {
            (StatusCode::OK, body) => borsh::from_slice(&body).map_err(|error| self.no_answer(error)),
            (status, body) => self.result(status, &body),
        }
    }

    /// Hands evidence to the node, which answers with a proof if it sees a contradiction at once.
    pub async fn report(&self, evidence: Evidence) -> Result<Option<Conviction>, Error> {
        self.call("tw_report", Report { evidence }).await
    }

    /// Tells the node, whose own key `key` is, that the missing witnesses of `slot` and earlier are gone for good.
    pub async fn sign_off(&self, chain: &ChainId, key: &SecretKey, slot: Slot) -> Result<(), Error> {
        self.call::<bool>("tw_signOff", SignOff::sign(chain, key, slot, unix_ms())).await.map(drop)
    }

    pub(crate) fn no_answer(&self, why: impl ToString) -> Error {
        Error::NoAnswer { url: self.url(), why: why.to_string() }
    }

    fn result<T: DeserializeOwned>(&self, status: StatusCode, body: &[u8]) -> Result<T, Error> {
        match serde_json::from_slice(body) {
            Ok(Response { error: Some(error), .. }) => Err(match error.cause() {
                Cause::Refused(refusal) => Error::Refused(refusal),
                _ => Error::Rpc(error),
            }),
            Ok(Response { result, .. }) if status.is_success() => {
                serde_json::from_str(result.map_or("null", RawValue::get)).map_err(|error| self.no_answer(error))
            }
            _ => Err(self.no_answer(format!("HTTP {status} with a body that is not JSON-RPC"))),
        }
    }

    async fn exchange(
        &self,
        request: hyper::http::Result<Request<Full<Bytes>>>,
        limit: Duration,
    ) -> Result<(StatusCode, Bytes), Error> {
        let exchange = async {
            let response = self.http.request(request.map_err(io::Error::other)?).await.map_err(|error| {
                let root = std::iter::successors(error.source(), |&source| source.source()).last();
                let why = root.map_or_else(|| error.to_string(), ToString::to_string);
                if error.is_connect() { Error::Unreachable { url: self.url(), why } } else { self.no_answer(why) }
            })?;
            let status = response.status();
            let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await;
            Ok((status, body.map_err(|error| self.no_answer(error))?.to_bytes()))
        };
        let silent = || Err(self.no_answer(format!("silent for {} ms", limit.as_millis())));
        tokio::time::timeout(limit, exchange).await.unwrap_or_else(|_| silent())
    }
}
