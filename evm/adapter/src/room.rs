//! How much the adapter may have sent that the engine has not begun on.
//!
//! That must fit in one block, so that the adapter overfills no slot, and the engine cannot fall far behind. Nothing tells
//! what code will use in its place, so a transaction needs room for all the gas that it declares, unless it can run none.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope, constants::KECCAK_EMPTY};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, U160};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{engine::Engine, transaction::intrinsic_gas};

/// The room is counted in a block's bytes, and gas as the same share of them.
const ROOM: u64 = 8_000_000;
/// No transaction can make a contract with less.
const CREATION_GAS: u64 = 53_000;
const LAST_PRECOMPILE: u64 = 0x100;

pub struct Room {
    engine: Engine,
    free: Arc<Semaphore>,
    /// Each share whose transaction may make a contract holds a clone.
    creations: Arc<()>,
    /// The same for those that have an account delegate to code.
    delegations: Arc<()>,
}

/// To be kept until its transaction is final, since the head may lack the code that it makes until then.
pub struct Share {
    permit: Option<OwnedSemaphorePermit>,
    _new_code: [Option<Arc<()>>; 2],
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Recipient {
    #[serde(with = "alloy_serde::quantity")]
    nonce: u64,
    code_hash: B256,
}

impl Share {
    pub fn free_room(&mut self) {
        self.permit = None;
    }
}

impl Room {
    pub fn new(engine: Engine) -> Room {
        let free = Arc::new(Semaphore::new(ROOM as usize));
        Room { engine, free, creations: Arc::new(()), delegations: Arc::new(()) }
    }

    pub async fn take(&self, transaction: &TxEnvelope, head_number: u64, block_gas: u64) -> Share {
        let delegation = transaction.is_eip7702().then(|| self.delegations.clone());
        let (gas, creation) = match transaction.gas_limit() {
            declared @ ..CREATION_GAS => (declared, None),
            _ if self.runs_no_code(transaction, head_number).await => (intrinsic_gas(transaction), None),
            declared => (declared, Some(self.creations.clone())),
        };
        let share = |gas: u64| (gas * ROOM).div_ceil(block_gas).max(transaction.encode_2718_len() as u64 + 4);
        // A block skips a transaction unless all that it declares is left.
        let declared = share(transaction.gas_limit());
        let mut permit = self.free.clone().acquire_many_owned(declared as u32).await.expect("it is never closed");
        drop(permit.split(declared.saturating_sub(share(gas)) as usize));
        Share { permit: Some(permit), _new_code: [creation, delegation] }
    }

    /// Whether its recipient has no code, and can get none from what the adapter has sent.
    async fn runs_no_code(&self, transaction: &TxEnvelope, head_number: u64) -> bool {
        let Some(to) = transaction.to().filter(|to| !is_precompile(*to)) else { return false };
        let under_way = || [&self.creations, &self.delegations].map(|kind| Arc::strong_count(kind) > 1);
        // One that becomes final during the read may be missing from its answer.
        let before = under_way();
        let read = self.engine.numbered::<Recipient>("eth_getAccount", [(to, "latest")]).await;
        let Ok((number, Ok(found))) = read else { return false };
        let Recipient { nonce, code_hash } = found[0];
        // No contract can be made at an address that has used a nonce.
        let may_get_code = |[creation, delegation]: [bool; 2]| delegation || (creation && nonce == 0);
        number >= head_number && code_hash == KECCAK_EMPTY && !may_get_code(before) && !may_get_code(under_way())
    }
}

fn is_precompile(address: Address) -> bool {
    (1..=LAST_PRECOMPILE).contains(&U160::from_be_slice(address.as_slice()).saturating_to())
}
