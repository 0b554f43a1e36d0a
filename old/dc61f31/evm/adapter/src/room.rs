//! How much the adapter may have sent that the engine has not begun on.
//!
//! That should fit in one block, so that transactions run at their places, and the engine cannot fall far behind. As in a
//! block, each needs room for all the gas that it declares, and then gives back what it is not expected to use.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use alloy_consensus::{Transaction, TxEnvelope, constants::KECCAK_EMPTY, transaction::SignerRecoverable};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, U64, U160};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{engine::Engine, transaction::intrinsic_gas};

/// The room is counted in a block's bytes, and gas as the same share of them.
const ROOM: u64 = 8_000_000;
/// No transaction can make a contract with less.
const CREATION_GAS: u64 = 53_000;
const LAST_PRECOMPILE: u64 = 0x100;
/// A trial runs at the head, and code may use more in its place.
const MARGIN: u64 = 2;
/// However little a trial uses, this part of the declared gas still counts. So if all trials are wrong, the blocks for
/// which the pool keeps what was skipped are enough to run it.
const LEAST_PART: u64 = 16;
const MAX_TRIALS: usize = 4;

pub struct Room {
    engine: Engine,
    free: Arc<Semaphore>,
    /// Each share whose transaction may make a contract holds a clone.
    creations: Arc<()>,
    /// The same for those that have an account delegate to code.
    delegations: Arc<()>,
    /// The same for those that have no recipient, and so are meant to make one.
    deployments: Arc<()>,
    trials: Arc<Semaphore>,
    is_overfilled: AtomicBool,
}

/// To be kept until its transaction is final, since the head may lack the code that it makes until then.
pub struct Share {
    permit: Option<Arc<Mutex<OwnedSemaphorePermit>>>,
    _new_code: [Option<Arc<()>>; 3],
}

/// What a transaction will run.
#[derive(PartialEq)]
enum Code {
    None,
    /// Most likely, what it would run at the head.
    AsAtHead,
    Unknown,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Trial {
    gas_used: U64,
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
        let [creations, delegations, deployments] = [(); 3].map(Arc::new);
        let (trials, is_overfilled) = (Arc::new(Semaphore::new(MAX_TRIALS)), AtomicBool::new(false));
        Room { engine, free, creations, delegations, deployments, trials, is_overfilled }
    }

    /// While skipped transactions wait, no trial is made, so that wrong ones cannot add to them slot after slot.
    pub fn set_overfilled(&self, is_overfilled: bool) {
        self.is_overfilled.store(is_overfilled, Relaxed);
    }

    pub async fn take(&self, transaction: &TxEnvelope, head_number: u64, block_gas: u64) -> Share {
        let (gas, bytes) = (transaction.gas_limit(), transaction.encode_2718_len() as u64 + 4);
        let delegation = transaction.is_eip7702().then(|| self.delegations.clone());
        let deployment = transaction.is_create().then(|| self.deployments.clone());
        let code = if gas < CREATION_GAS { Code::Unknown } else { self.code_of(transaction, head_number).await };
        let creation = (gas >= CREATION_GAS && code != Code::None).then(|| self.creations.clone());

        let share = move |gas: u64| (gas * ROOM).div_ceil(block_gas).max(bytes);
        let spare = move |used: u64| share(gas).saturating_sub(share(used)) as usize;
        let permit = self.free.clone().acquire_many_owned(share(gas) as u32).await.expect("it is never closed");
        let permit = Arc::new(Mutex::new(permit));
        match code {
            Code::None => drop(permit.lock().split(spare(intrinsic_gas(transaction)))),
            // A trial is work for the engine, so it is made only if room is short.
            Code::AsAtHead if self.free.available_permits() as u64 <= ROOM / 2 && !self.is_overfilled.load(Relaxed) => {
                let spare = move |used: u64| spare((MARGIN * used).max(gas / LEAST_PART));
                tokio::spawn(self.trial(transaction.clone(), Arc::downgrade(&permit), spare));
            }
            _ => {}
        }
        Share { permit: Some(permit), _new_code: [creation, delegation, deployment] }
    }

    /// Goes by its recipient's code, and by what the adapter has sent that may give it some.
    async fn code_of(&self, transaction: &TxEnvelope, head_number: u64) -> Code {
        let Some(to) = transaction.to().filter(|to| !is_precompile(*to)) else { return Code::AsAtHead };
        let kinds = [&self.creations, &self.deployments, &self.delegations];
        let under_way = || kinds.map(|kind| Arc::strong_count(kind) > 1);
        // One that becomes final during the read may be missing from its answer.
        let before = under_way();
        let read = self.engine.numbered::<Recipient>("eth_getAccount", [(to, "latest")]).await;
        let Ok((number, Ok(found))) = read else { return Code::Unknown };
        let (Recipient { nonce, code_hash }, after) = (&found[0], under_way());
        let [creation, deployment, delegation] = [0, 1, 2].map(|kind| before[kind] || after[kind]);
        // No contract can be made at an address that has used a nonce.
        let (has_code, is_unused) = (*code_hash != KECCAK_EMPTY, *nonce == 0);
        if number < head_number || (!has_code && (delegation || (deployment && is_unused))) {
            Code::Unknown
        } else if has_code || (creation && is_unused) {
            Code::AsAtHead
        } else {
            Code::None
        }
    }

    /// Runs it at the head, and gives back the room that is `spare` beside the gas that it has used.
    fn trial<F: FnOnce(u64) -> usize>(
        &self,
        transaction: TxEnvelope,
        permit: Weak<Mutex<OwnedSemaphorePermit>>,
        spare: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (engine, trials) = (self.engine.clone(), self.trials.clone());
        async move {
            let _turn = trials.acquire().await;
            let call = || {
                json!({
                    "from": transaction.recover_signer().ok(),
                    "to": transaction.to(),
                    "gas": U64::from(transaction.gas_limit()),
                    "value": transaction.value(),
                    "input": transaction.input(),
                    "accessList": transaction.access_list().cloned().unwrap_or_default(),
                    "authorizationList": transaction.authorization_list(),
                })
            };
            // Unlike an estimate, this also tells what a call uses that reverts.
            if permit.strong_count() > 0
                && let Ok(Trial { gas_used }) = engine.call("eth_createAccessList", (call(), "latest")).await
                && let Some(permit) = permit.upgrade()
            {
                drop(permit.lock().split(spare(gas_used.to())));
            }
        }
    }
}

fn is_precompile(address: Address) -> bool {
    (1..=LAST_PRECOMPILE).contains(&U160::from_be_slice(address.as_slice()).saturating_to())
}
