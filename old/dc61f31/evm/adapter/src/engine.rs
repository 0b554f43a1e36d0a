//! The execution client, through its authenticated JSON-RPC.

use std::time::Duration;

use alloy_eips::{BlockNumberOrTag, eip4895::Withdrawal};
use alloy_primitives::{B256, Bytes, U64};
use alloy_rpc_types_engine::{
    Claims, ExecutionPayloadEnvelopeV4, ForkchoiceState, ForkchoiceUpdated, JwtSecret, PayloadStatus,
};
use anyhow::{Context, Result, ensure};
use reqwest::{StatusCode, Url, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{json, value::RawValue};

use crate::{
    block::{Block, Origin},
    error::RpcError,
};

/// Far more than a full block takes.
const CALL_TIME: Duration = Duration::from_secs(600);
pub const NO_PARAMS: [(); 0] = [];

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

    /// Calls `method` with each of `params`. Gives a number that the engine's head had reached before, and the results or
    /// the first error. It is one request, so the engine cannot restart in between.
    pub async fn numbered<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl IntoIterator<Item = impl Serialize>,
    ) -> Result<(u64, Result<Vec<T>, RpcError>), RpcError> {
        let mut calls = vec![("eth_blockNumber", None)];
        calls.extend(params.into_iter().map(|params| (method, Some(params))));
        let mut answers = self.post(calls).await.map_err(no_answer)?;
        let number: U64 = answers.remove(0).result()?;
        Ok((number.to(), answers.into_iter().map(Answer::result).collect()))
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

    /// Builds and stores the next block from the valid ones of `offered`. Returns it, and those.
    pub async fn execute(
        &self,
        parent: &Block,
        time_ms: u64,
        origin: Origin,
        offered: &[Bytes],
        credits: &[Withdrawal],
    ) -> Result<(Block, Vec<Bytes>)> {
        let attributes = json!({
            "timestamp": U64::from(parent.next_timestamp(time_ms)),
            "prevRandao": origin.mix_hash,
            "suggestedFeeRecipient": parent.miner,
            "withdrawals": credits,
            "parentBeaconBlockRoot": origin.parent_beacon_block_root,
        });
        let built: ExecutionPayloadEnvelopeV4 =
            self.call("testing_buildBlockV1", (parent.hash, attributes, offered, &origin.extra_data)).await?;
        let (payload, blobs) = (&built.execution_payload, [B256::ZERO; 0]);
        let params = (payload, blobs, origin.parent_beacon_block_root, &built.execution_requests);
        let PayloadStatus { status, .. } = self.call("engine_newPayloadV4", params).await?;
        ensure!(status.is_valid(), "the engine calls its own block {} {status}", parent.number + 1);

        let payload = built.envelope_inner.execution_payload.payload_inner.payload_inner;
        let block = Block {
            hash: payload.block_hash,
            number: payload.block_number,
            timestamp: payload.timestamp,
            gas_limit: payload.gas_limit,
            gas_used: payload.gas_used,
            base_fee_per_gas: payload.base_fee_per_gas.saturating_to(),
            miner: payload.fee_recipient,
            origin,
        };
        Ok((block, payload.transactions))
    }

    pub async fn choose(&self, fork: ForkchoiceState) -> Result<()> {
        let updated: ForkchoiceUpdated = self.call("engine_forkchoiceUpdatedV3", (fork, ())).await?;
        let status = updated.payload_status.status;
        ensure!(status.is_valid(), "the engine answers {status} to the head {}", fork.head_block_hash);
        Ok(())
    }
}
