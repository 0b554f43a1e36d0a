//! Accounts' nonces and balances at the engine's head. Reads that overlap share one request.

use alloy_primitives::{Address, U256};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::{mpsc, oneshot};

use crate::{engine::Engine, error::RpcError};

const MAX_BATCH: usize = 256;
const MAX_REQUESTS: usize = 3;

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct State {
    /// The engine's head was at least here.
    #[serde(skip)]
    pub block: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub nonce: u64,
    pub balance: U256,
}

type Read = (Address, oneshot::Sender<Result<State, RpcError>>);

pub struct States(mpsc::Sender<Read>);

impl States {
    pub fn new(engine: Engine) -> States {
        let (sender, reads) = mpsc::channel(MAX_BATCH);
        tokio::spawn(serve(engine, reads));
        States(sender)
    }

    pub async fn read(&self, address: Address) -> Result<State, RpcError> {
        let (caller, answer) = oneshot::channel();
        _ = self.0.send((address, caller)).await;
        answer.await.map_err(RpcError::unavailable)?
    }
}

async fn serve(engine: Engine, mut reads: mpsc::Receiver<Read>) {
    let batches = stream::poll_fn(|context| reads.poll_recv(context)).ready_chunks(MAX_BATCH);
    batches.for_each_concurrent(MAX_REQUESTS, |batch| answer(&engine, batch)).await;
}

async fn answer(engine: &Engine, batch: Vec<Read>) {
    let accounts = Vec::from_iter(batch.iter().map(|(address, _)| (*address, "latest")));
    let read = engine.numbered::<State>("eth_getAccount", accounts).await;
    let read = read.and_then(|(block, states)| Ok((block, states?)));
    for (place, (_, caller)) in batch.into_iter().enumerate() {
        let state = read.as_ref().map(|(block, states)| State { block: *block, ..states[place] });
        _ = caller.send(state.map_err(RpcError::clone));
    }
}
