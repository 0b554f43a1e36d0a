//! How much the adapter may have sent that the engine has not begun on.
//!
//! That must fit in one block, so that the adapter overfills no slot, and the engine cannot fall far behind. As in a block,
//! a transaction needs room for the gas that it declares, and then gives back what it does not use.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, U64};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{engine::Engine, transaction::intrinsic_gas};

/// The room is counted in a block's bytes, and gas as the same share of them.
const ROOM: u64 = 8_000_000;
/// A trial runs at the head, and the transaction may use more in its place.
const MARGIN: u64 = 2;
const MAX_TRIALS: usize = 4;

pub struct Room {
    engine: Engine,
    free: Arc<Semaphore>,
    trials: Arc<Semaphore>,
}

/// Frees its room when it is dropped.
pub struct Share {
    _permit: Arc<Mutex<OwnedSemaphorePermit>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Trial {
    gas_used: U64,
}

impl Room {
    pub fn new(engine: Engine) -> Room {
        Room { engine, free: Arc::new(Semaphore::new(ROOM as usize)), trials: Arc::new(Semaphore::new(MAX_TRIALS)) }
    }

    pub async fn take(&self, transaction: &TxEnvelope, from: Address, block_gas: u64) -> Share {
        let bytes = transaction.encode_2718_len() as u64 + 4;
        let share = move |gas: u64| (gas * ROOM).div_ceil(block_gas).max(bytes);
        let declared = share(transaction.gas_limit());
        let permit = self.free.clone().acquire_many_owned(declared as u32).await.expect("it is never closed");
        let permit = Arc::new(Mutex::new(permit));

        // A trial is work for the engine, so it is made only if room is short and it can free some.
        if self.free.available_permits() as u64 <= ROOM / 2 && declared > share(MARGIN * intrinsic_gas(transaction)) {
            let (engine, trials, held) = (self.engine.clone(), self.trials.clone(), Arc::downgrade(&permit));
            let call = json!({
                "from": from,
                "to": transaction.to(),
                "gas": U64::from(transaction.gas_limit()),
                "value": transaction.value(),
                "input": transaction.input(),
                "accessList": transaction.access_list().cloned().unwrap_or_default(),
                "authorizationList": transaction.authorization_list(),
            });
            tokio::spawn(async move {
                let _turn = trials.acquire().await;
                // Unlike an estimate, this also tells what a call uses that reverts.
                if held.strong_count() > 0
                    && let Ok(Trial { gas_used }) = engine.call("eth_createAccessList", (call, "latest")).await
                    && let Some(held) = held.upgrade()
                {
                    drop(held.lock().split(declared.saturating_sub(share(MARGIN * gas_used.to::<u64>())) as usize));
                }
            });
        }
        Share { _permit: permit }
    }
}
