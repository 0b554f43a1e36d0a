//! Accounts' nonces and balances at the engine's head. Reads that overlap share one request.

use alloy_primitives::{Address, U256};
use serde_json::json;
use tokio::sync::{mpsc, oneshot};

use crate::{engine::Engine, error::RpcError};

const MAX_BATCH: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct State {
    /// The engine's head was at least here.
    pub block: u64,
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
    let mut batch = Vec::new();
    while reads.recv_many(&mut batch, MAX_BATCH).await > 0 {
        let mut calls = vec![("eth_blockNumber", json!([]))];
        for (address, _) in &batch {
            calls.extend(["eth_getTransactionCount", "eth_getBalance"].map(|call| (call, json!([address, "latest"]))));
        }
        let numbers = engine.batch::<U256>(calls).await;
        for (place, (_, caller)) in batch.drain(..).enumerate() {
            _ = caller.send(numbers.as_ref().map_err(RpcError::clone).map(|numbers| State {
                block: numbers[0].saturating_to(),
                nonce: numbers[1 + 2 * place].saturating_to(),
                balance: numbers[2 + 2 * place],
            }));
        }
    }
}
