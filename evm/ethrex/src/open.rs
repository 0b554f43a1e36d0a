//! The block that is being built, and the calls with which the adapter drives it. It is in memory only.

use std::sync::Arc;

use alloy_primitives::Bytes;
use ethrex_blockchain::error::ChainError;
use ethrex_common::{
    Address, H256,
    types::{BlockHeader, Code, Transaction, Withdrawal},
};
use ethrex_crypto::NativeCrypto;
use ethrex_rpc::{RpcApiContext, RpcErr, utils::RpcRequest};
use ethrex_storage::Store;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_evm::{
    block::{OPEN_RULES, Origin},
    engine::{Offered, Opening},
};

use crate::{
    build::{Builder, Offer},
    correct::add_next_base_fee,
    receipts::Receipts,
    shown::Shown,
    view::{View, head},
};

pub struct Open {
    withdrawal_contract: Code,
    /// With the block's id.
    builder: Mutex<Option<(u64, Builder)>>,
    /// It outlasts the builder, until the closed block is the head.
    shown: Mutex<Option<Arc<Shown>>>,
}

impl Open {
    pub fn new(withdrawal_contract: Code) -> Open {
        Open { withdrawal_contract, builder: Mutex::default(), shown: Mutex::default() }
    }

    /// The engine's head, and what wallets can see of the block after it.
    pub async fn look(&self, view: &View, store: &Store) -> Result<(BlockHeader, Option<Arc<Shown>>), RpcErr> {
        let (_still, head) = (view.still().await, head(store).await?);
        let shown =
            self.shown.lock().clone().filter(|shown| shown.is_public && shown.header.parent_hash == head.hash());
        Ok((head, shown))
    }

    /// Forgets a block that no longer follows the head, so that a rewind to its parent cannot show it again.
    pub async fn follow_head(&self, store: &Store) -> Result<(), RpcErr> {
        let head = head(store).await?.hash();
        if self.shown.lock().as_ref().is_some_and(|shown| shown.header.parent_hash != head) {
            self.drop_block();
        }
        Ok(())
    }

    /// `tw_openBlock`.
    pub fn open(&self, call: &RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let [Opening { parent, timestamp, coinbase, rules, origin, credits }] =
            serde_json::from_value(json!(call.params))?;
        let given = BlockHeader {
            parent_hash: H256(parent.0),
            timestamp,
            coinbase: coinbase.into_array().into(),
            prev_randao: H256(origin.mix_hash.0),
            parent_beacon_block_root: Some(H256(origin.parent_beacon_block_root.0)),
            extra_data: origin.extra_data.0,
            ..Default::default()
        };
        let credits = credits.into_iter().map(|credit| Withdrawal {
            index: credit.index,
            validator_index: credit.validator_index,
            address: credit.address.into_array().into(),
            amount: credit.amount,
        });
        // JavaScript's numbers have 53 bits.
        let (id, mut current) = (H256::random().to_low_u64_be() >> 11, self.builder.lock());
        let builder = Builder::open(given, credits.collect(), rules, &self.withdrawal_contract, &context.blockchain)
            .map_err(failed)?;
        *self.shown.lock() = Some(Arc::new(Shown::new(id, &builder, rules >= OPEN_RULES)));
        *current = Some((id, builder));
        Ok(json!(id))
    }

    /// `tw_extendBlock`.
    pub fn extend(&self, call: &RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let Some([id, Value::Array(offers)]) = call.params.as_deref() else {
            return Err(RpcErr::BadParams("expected a block's id and a list of transactions".into()));
        };
        let decode = |offer: &Value| {
            let Offered { raw, sender, waits } = Offered::deserialize(offer)?;
            let sender = sender.map(|sender| Address::from(sender.into_array()));
            Ok(Transaction::decode_canonical(&raw).ok().map(|transaction| Offer { transaction, sender, waits }))
        };
        let offers = offers.par_iter().map(decode).filter_map(Result::transpose).collect::<Result<_, RpcErr>>()?;
        Ok(self.grow(u64::deserialize(id)?, |builder| builder.offer(offers, &context.blockchain))?.0)
    }

    /// `tw_forceIntoBlock`.
    pub fn force(&self, call: &RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let (id, raws): (u64, Vec<Bytes>) = serde_json::from_value(json!(call.params))?;
        let forced = raws.iter().map(|raw| Transaction::decode_canonical(raw).ok()).collect();
        Ok(json!(self.grow(id, |builder| builder.force(forced, &context.blockchain))?))
    }

    /// Shows what `run` adds to the block, and gives that with its result. After an error no block is open.
    fn grow<T>(&self, id: u64, run: impl FnOnce(&mut Builder) -> Result<T, ChainError>) -> Result<(Value, T), RpcErr> {
        let mut current = self.builder.lock();
        let (id, mut builder) = take(&mut current, id)?;
        let result = run(&mut builder).map_err(failed)?;
        let mut shown = self.shown.lock();
        let new = Arc::make_mut(shown.as_mut().expect("it is set with the builder")).catch_up(&mut builder);
        *current = Some((id, builder));
        Ok((new.iter().map(|ran| json!((ran.transaction.hash(&NativeCrypto), ran.gas_used))).collect(), result))
    }

    /// `tw_closeBlock`. Gives the header.
    pub fn close(&self, call: &RpcRequest, receipts: &Receipts, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let (id, origin): (u64, Origin) = serde_json::from_value(json!(call.params))?;
        let mut current = self.builder.lock();
        let (_, builder) = take(&mut current, id)?;
        if builder.block.payload.header.prev_randao.0 != origin.mix_hash.0 {
            return Err(RpcErr::BadParams("the block was opened with another origin".into()));
        }
        let root = H256(origin.parent_beacon_block_root.0);
        let header = builder.close(origin.extra_data.0, root, &context.blockchain).map_err(failed)?;
        receipts.keep(header.hash(), self.shown.lock().as_ref().expect("it is set with the builder").ran.clone());
        let mut answer = json!(header);
        answer["hash"] = json!(header.hash());
        add_next_base_fee(&mut answer, &header, &context.storage)?;
        Ok(answer)
    }

    /// `tw_dropBlock`.
    pub fn drop_block(&self) -> Value {
        let mut current = self.builder.lock();
        let old = (current.take(), self.shown.lock().take());
        // Freeing it takes milliseconds, and the next block is waiting.
        rayon::spawn(|| drop(old));
        Value::Null
    }
}

fn take(current: &mut Option<(u64, Builder)>, id: u64) -> Result<(u64, Builder), RpcErr> {
    current.take_if(|(own, _)| *own == id).ok_or_else(|| RpcErr::BadParams("that block is not open".into()))
}

fn failed(error: ChainError) -> RpcErr {
    RpcErr::Internal(error.to_string())
}
