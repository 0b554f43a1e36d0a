//! The execution client, through its authenticated JSON-RPC.

use std::time::Duration;

use alloy_eips::{BlockNumberOrTag, eip4895::Withdrawal};
use alloy_primitives::{Address, B256, Bytes};
use alloy_rpc_types_engine::{Claims, ForkchoiceState, JwtSecret};
use anyhow::{Context, Result, ensure};
use reqwest::{StatusCode, Url, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;

use crate::{
    block::{Block, Origin},
    error::RpcError,
};

/// Far more than a full block takes.
const CALL_TIME: Duration = Duration::from_secs(600);
pub const NO_PARAMS: [(); 0] = [];
/// The error for a read that needs the open block's hash. Its data is, as JSON text, that block's number and the parameters to
/// ask with once it has closed.
pub const STILL_OPEN: i32 = -32090;

/// All that a block's transactions can see of it.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    pub parent: B256,
    pub timestamp: u64,
    pub coinbase: Address,
    pub rules: u32,
    /// From [`OPEN_RULES`](crate::block::OPEN_RULES) on, the close may change all of it but `mix_hash` and its size.
    pub origin: Origin,
    pub credits: Vec<Withdrawal>,
}

impl Opening {
    pub fn new(parent: &Block, time_ms: u64, rules: u32, origin: Origin, credits: Vec<Withdrawal>) -> Opening {
        let timestamp = parent.next_timestamp(time_ms);
        Opening { parent: parent.hash, timestamp, coinbase: parent.miner, rules, origin, credits }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Offered {
    pub raw: Bytes,
    /// Knowing it saves the engine work, and changes no block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sender: Option<Address>,
    /// If its nonce is early, it is tried again when its turn comes in this block.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits: bool,
}

impl From<Bytes> for Offered {
    fn from(raw: Bytes) -> Offered {
        Offered { raw, sender: None, waits: false }
    }
}

/// The hashes of the transactions that a call has run, with the gas that they used.
pub type Ran = Vec<(B256, u64)>;

/// How far an engine has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    pub head: u64,
    /// How many transactions it shows of the open block.
    pub shown: usize,
}

#[derive(Clone)]
pub struct Engine {
    http: reqwest::Client,
    url: Url,
    secret: JwtSecret,
}

#[derive(Serialize)]
struct Call<'a, P> {
    jsonrpc: &'static str,
    id: usize,
    method: &'a str,
    params: P,
}

#[derive(Deserialize)]
struct Answer {
    id: usize,
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
}

impl Answer {
    fn result<T: DeserializeOwned>(self) -> Result<T, RpcError> {
        match self.error {
            Some(error) => Err(error),
            None => serde_json::from_str(self.result.unwrap_or_default().get()).map_err(|why| no_answer(why.into())),
        }
    }
}

fn no_answer(why: anyhow::Error) -> RpcError {
    RpcError::unavailable(format_args!("no answer from the engine: {why:#}"))
}

impl Engine {
    pub fn new(url: Url, secret: JwtSecret) -> Result<Engine> {
        Ok(Engine { http: reqwest::Client::builder().no_proxy().timeout(CALL_TIME).build()?, url, secret })
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: impl Serialize) -> Result<T, RpcError> {
        Ok(self.batch(vec![(method, params)]).await?.remove(0))
    }

    /// The results in the order of the calls, or the first error.
    pub async fn batch<T: DeserializeOwned>(&self, calls: Vec<(&str, impl Serialize)>) -> Result<Vec<T>, RpcError> {
        self.post(calls).await.map_err(no_answer)?.into_iter().map(Answer::result).collect()
    }

    /// Calls `method` with each of `params`. Gives how far the engine had come before, and the results or
    /// the first error. It is one request, so the engine cannot restart in between.
    pub async fn with_progress<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl IntoIterator<Item = impl Serialize>,
    ) -> Result<(Progress, Result<Vec<T>, RpcError>), RpcError> {
        let mut calls = vec![("tw_progress", None)];
        calls.extend(params.into_iter().map(|params| (method, Some(params))));
        let mut answers = self.post(calls).await.map_err(no_answer)?;
        Ok((answers.remove(0).result()?, answers.into_iter().map(Answer::result).collect()))
    }

    /// The answers, in the order of the calls.
    async fn post(&self, calls: Vec<(&str, impl Serialize)>) -> Result<Vec<Answer>> {
        let count = calls.len();
        let body =
            serde_json::to_vec(&Vec::from_iter(calls.into_iter().enumerate().map(|(id, (method, params))| Call {
                jsonrpc: "2.0",
                id,
                method,
                params,
            })))?;
        let token = self.secret.encode(&Claims::with_current_timestamp())?;
        let request = self.http.post(self.url.clone()).bearer_auth(token).header(CONTENT_TYPE, "application/json");
        let response = request.body(body).send().await.map_err(reqwest::Error::without_url)?;
        ensure!(
            response.status() != StatusCode::UNAUTHORIZED,
            "it has another JWT secret, or its clock is a minute off"
        );
        ensure!(response.status().is_success(), "it gave status {}", response.status());
        let mut answers: Vec<Answer> = serde_json::from_slice(&response.bytes().await?)?;
        ensure!(answers.len() == count, "it answered {} of {count} calls", answers.len());
        answers.sort_by_key(|answer| answer.id);
        Ok(answers)
    }

    pub async fn block(&self, which: BlockNumberOrTag) -> Result<Block> {
        let block: Option<Block> = self.call("eth_getBlockByNumber", (which, false)).await?;
        block.with_context(|| format!("the engine lacks block {which}"))
    }

    /// Replaces the open block, and gives the new one's id. An engine that has restarted knows no id.
    pub async fn open(&self, opening: &Opening) -> Result<u64, RpcError> {
        self.call("tw_openBlock", [opening]).await
    }

    /// Runs the valid ones of `offers` in the open block.
    pub async fn extend(&self, id: u64, offers: &[Offered]) -> Result<Ran, RpcError> {
        self.call("tw_extendBlock", (id, offers)).await
    }

    /// The same, but it stops at the first that finds no room and could have it in another block. Also gives how many it has tried.
    pub async fn force(&self, id: u64, forced: &[Bytes]) -> Result<(Ran, usize), RpcError> {
        self.call("tw_forceIntoBlock", (id, forced)).await
    }

    /// `first` is the first message that `block` has had no room for. `new` are its own from there on, with their numbers.
    pub async fn note_deferred(&self, block: B256, first: u64, new: &[(u64, Bytes)]) -> Result<(), RpcError> {
        self.call("tw_noteDeferred", (block, first, new)).await
    }

    /// The number of the first message that a block has left to later ones.
    pub async fn deferred_by(&self, block: B256) -> Result<Option<u64>, RpcError> {
        self.call("tw_deferredBy", [block]).await
    }

    /// Stores the open block. It is the head only once it is chosen.
    pub async fn close(&self, id: u64, origin: &Origin) -> Result<Block, RpcError> {
        self.call("tw_closeBlock", (id, origin)).await
    }

    pub async fn drop_open(&self) -> Result<(), RpcError> {
        self.call("tw_dropBlock", NO_PARAMS).await
    }

    pub async fn choose(&self, fork: ForkchoiceState) -> Result<(), RpcError> {
        self.call("tw_chooseHead", [fork]).await
    }
}
