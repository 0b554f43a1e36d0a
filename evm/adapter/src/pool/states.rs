//! Accounts' nonces and balances in the engine.

use std::collections::HashMap;

use alloy_primitives::{Address, U64, U256};
use serde::Deserialize;

use crate::{
    batched::Batched,
    engine::{Engine, Progress},
    error::RpcError,
};

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct State {
    /// The engine had come at least so far.
    #[serde(skip)]
    pub progress: Progress,
    #[serde(with = "alloy_serde::quantity")]
    pub nonce: u64,
    pub balance: U256,
}

pub struct States {
    engine: Engine,
    pending: Batched<(Address, &'static str), State>,
}

impl States {
    pub fn new(engine: Engine) -> States {
        States { pending: Batched::new(engine.clone(), "eth_getAccount"), engine }
    }

    /// In the open block.
    pub async fn read(&self, address: Address) -> Result<State, RpcError> {
        self.pending.read((address, "pending")).await.map(|(progress, state)| State { progress, ..state })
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
