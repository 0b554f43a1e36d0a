//! Accounts' nonces and balances in the engine. Reads of the newest that overlap share one request.

use std::collections::HashMap;

use alloy_primitives::{Address, U64, U256};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::{mpsc, oneshot};

use crate::{
    engine::{Engine, Progress},
    error::RpcError,
};

const MAX_BATCH: usize = 256;
const MAX_REQUESTS: usize = 3;

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct State {
    /// The engine had come at least so far.
    #[serde(skip)]
    pub progress: Progress,
    #[serde(with = "alloy_serde::quantity")]
    pub nonce: u64,
    pub balance: U256,
}

type Read = (Address, oneshot::Sender<Result<State, RpcError>>);

pub struct States {
    engine: Engine,
    reads: mpsc::Sender<Read>,
}

impl States {
    pub fn new(engine: Engine) -> States {
        let (sender, reads) = mpsc::channel(MAX_BATCH);
        tokio::spawn(serve(engine.clone(), reads));
        States { engine, reads: sender }
    }

    pub async fn read(&self, address: Address) -> Result<State, RpcError> {
        let (caller, answer) = oneshot::channel();
        _ = self.reads.send((address, caller)).await;
        answer.await.map_err(RpcError::unavailable)?
    }

    /// Gives none if the block is so far behind the engine's head that its state is gone.
    pub async fn after_block(&self, number: u64, accounts: Vec<Address>) -> Result<HashMap<Address, State>, RpcError> {
        if accounts.is_empty() {
            return Ok(HashMap::new());
        }
        let reads = accounts.iter().map(|address| (*address, U64::from(number)));
        match self.engine.with_progress::<State>("eth_getAccount", reads).await?.1 {
            Err(error) if error.message.contains("historical state") => Ok(HashMap::new()),
            states => Ok(accounts.into_iter().zip(states?).collect()),
        }
    }
}

async fn serve(engine: Engine, mut reads: mpsc::Receiver<Read>) {
    let batches = stream::poll_fn(|context| reads.poll_recv(context)).ready_chunks(MAX_BATCH);
    batches.for_each_concurrent(MAX_REQUESTS, |batch| answer(&engine, batch)).await;
}

async fn answer(engine: &Engine, batch: Vec<Read>) {
    let accounts = Vec::from_iter(batch.iter().map(|(address, _)| (*address, "pending")));
    let read = engine.with_progress::<State>("eth_getAccount", accounts).await;
    let read = read.and_then(|(progress, states)| Ok((progress, states?)));
    for (place, (_, caller)) in batch.into_iter().enumerate() {
        let state = read.as_ref().map(|(progress, states)| State { progress: *progress, ..states[place] });
        _ = caller.send(state.map_err(RpcError::clone));
    }
}
