//! One block's logs, and how many of them one answer may have. Gas allows millions, and each takes kilobytes as JSON.

use ethrex_common::{
    BloomInput, H256,
    types::{BlockHeader, Log, Receipt, Transaction},
};
use ethrex_crypto::NativeCrypto;
use ethrex_rpc::{RpcErr, types::receipt::RpcLog};
use ethrex_storage::Store;
use serde_json::{Value, json};
use tidewater_evm::criteria::Criteria;

use crate::{shown::Shown, view::lost_block};

/// A number of logs, and the bytes of their data.
#[derive(Clone, Copy)]
pub struct Budget {
    pub logs: usize,
    pub bytes: usize,
}

impl Budget {
    /// For one answer.
    pub const ANSWER: Budget = Budget { logs: 100_000, bytes: 32 << 20 };

    /// Changes nothing if the log does not fit.
    pub fn take(&mut self, log: &Log) -> bool {
        let left = self.logs.checked_sub(1).zip(self.bytes.checked_sub(log.data.len()));
        left.map(|(logs, bytes)| *self = Budget { logs, bytes }).is_some()
    }

    pub fn take_all<'a>(&mut self, logs: impl IntoIterator<Item = &'a Log>) -> bool {
        logs.into_iter().all(|log| self.take(log))
    }
}

/// A log, with its number in its block.
#[derive(Clone, Copy)]
pub struct Found<'a> {
    pub log: &'a Log,
    index: u64,
    transaction: &'a Transaction,
    place: u64,
    /// The open block's hash is zero.
    block: (u64, &'a H256),
}

impl Found<'_> {
    pub fn matches(&self, criteria: &Criteria) -> bool {
        criteria.matches(self.log.address.as_bytes(), &self.log.topics)
    }

    pub fn to_json(self, removed: bool) -> Value {
        json!(RpcLog {
            log: self.log.clone().into(),
            log_index: self.index,
            removed,
            transaction_hash: self.transaction.hash(&NativeCrypto),
            transaction_index: self.place,
            block_number: self.block.0,
            block_hash: *self.block.1,
        })
    }
}

fn numbered<'a>(
    ran: impl Iterator<Item = (&'a Transaction, &'a Receipt)>,
    block: (u64, &'a H256),
) -> impl Iterator<Item = Found<'a>> {
    let logs = (0..).zip(ran).flat_map(|(place, (by, receipt))| receipt.logs.iter().map(move |log| (log, by, place)));
    (0..).zip(logs).map(move |(index, (log, transaction, place))| Found { log, index, transaction, place, block })
}

pub fn of_open(shown: &Shown) -> impl Iterator<Item = Found<'_>> {
    const NO_HASH: H256 = H256::zero();
    numbered(shown.ran.iter().map(|ran| (&ran.transaction, &ran.receipt)), (shown.header.number, &NO_HASH))
}

pub struct Closed {
    number: u64,
    hash: H256,
    pub transactions: Vec<Transaction>,
    pub receipts: Vec<Receipt>,
}

impl Closed {
    pub async fn load(block: &BlockHeader, store: &Store) -> Result<Closed, RpcErr> {
        let (number, hash) = (block.number, block.hash());
        let transactions = store.get_block_body_by_hash(hash).await?.ok_or_else(lost_block)?.transactions;
        let receipts = store.get_receipts_for_block(&hash).await?;
        (receipts.len() == transactions.len())
            .then_some(Closed { number, hash, transactions, receipts })
            .ok_or_else(lost_block)
    }

    /// Leaves it empty if its header shows that no log can match.
    pub async fn load_for(criteria: &Criteria, block: &BlockHeader, store: &Store) -> Result<Closed, RpcErr> {
        let bloom = &block.logs_bloom;
        if !bloom.is_zero() && criteria.may_match(|value| bloom.contains_input(BloomInput::Raw(value))) {
            return Closed::load(block, store).await;
        }
        Ok(Closed { number: block.number, hash: block.hash(), transactions: Vec::new(), receipts: Vec::new() })
    }

    pub fn logs(&self) -> impl Iterator<Item = Found<'_>> {
        numbered(self.transactions.iter().zip(&self.receipts), (self.number, &self.hash))
    }

    pub fn matching<'a>(&'a self, criteria: &'a Criteria) -> impl Iterator<Item = Found<'a>> {
        self.logs().filter(|found| found.matches(criteria))
    }
}
