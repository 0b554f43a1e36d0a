//! Money's way out: the contract that lists withdrawals, the reports that attesters sign, and the proofs that users need.

pub mod reports;

use alloy_primitives::{Address, Bytes, U256, address, hex, keccak256};
use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_client::Client;
use tidewater_rules::{PublicKey, Withdrawal, WithdrawalList, WithdrawalProof};
use tokio::sync::Mutex;

use crate::{block::Block, engine::Engine};

/// From these rules on, every block begins by putting [`code`] at [`ADDRESS`], unless it is there.
pub const WITHDRAWAL_RULES: u32 = 7;
pub const ADDRESS: Address = address!("0000000000000000000000000000000000071de0");

/// The contract of a chain whose genesis file has so many wei in all, as a big-endian word.
pub fn code(genesis_ether: [u8; 32]) -> Bytes {
    let compiled = hex::decode(include_str!("withdrawals/withdrawals.hex").trim()).expect("a test compiles it");
    [&compiled[..], &genesis_ether].concat().into()
}

/// Up to 1,000 withdrawals from the number `first` on. They end with those of `block`, which must have settled.
///
/// The engine has the state of its last blocks only. But the contract's list only grows, and names each entry's block.
async fn page(engine: &Engine, first: u64, block: &Block) -> Result<Vec<Withdrawal>> {
    let input = Bytes::from([&keccak256("list(uint256)")[..4], &U256::from(first).to_be_bytes::<32>()].concat());
    let call = (json!({ "to": ADDRESS, "input": input }), "pending");
    let (progress, pages) = engine.with_progress::<Bytes>("eth_call", [call]).await?;
    ensure!(progress.head >= block.number, "the engine is replaying the log");
    let page = pages?.remove(0);
    // An offset and a length come first. Before the contract exists, the answer is empty.
    let (words, _) = page.get(64..).unwrap_or_default().as_chunks::<32>();
    let whole = |word: &[u8; 32]| U256::from_be_bytes(*word).saturating_to::<u64>();
    let settled = words.as_chunks().0.iter().take_while(|[_, _, number]| whole(number) <= block.number);
    let withdrawal =
        |(number, [to, amount, _]): (u64, &[_; 3])| Withdrawal { number, to: PublicKey(*to), amount: whole(amount) };
    Ok((first..).zip(settled).map(withdrawal).collect())
}

pub(crate) struct Prover {
    client: Client,
    engine: Engine,
    /// A proof needs all withdrawals. Each takes about 100 bytes here, and has paid for more in the engine's state.
    settled: Mutex<WithdrawalList>,
}

impl Prover {
    pub fn new(client: Client, engine: Engine) -> Prover {
        Prover { client, engine, settled: Mutex::default() }
    }

    /// `None` if the ledger would not pay that number yet.
    pub async fn prove(&self, number: u64) -> Result<Option<WithdrawalProof>> {
        let payable = self.client.bridge().await?.1.and_then(|bridge| bridge.payable);
        let Some(payable) = payable.filter(|payable| number < payable.count) else { return Ok(None) };
        let mut settled = self.settled.lock().await;
        // Page by page, so that a caller who gives up leaves its work to the next.
        while settled.count() < payable.count {
            let block = self.engine.block(alloy_eips::BlockNumberOrTag::Finalized).await?;
            let next = page(&self.engine, settled.count(), &block).await?;
            ensure!(!next.is_empty(), "the engine has not come as far as the attesters");
            settled.extend(&next)?;
        }
        let root = settled.root(payable.count);
        ensure!(
            root == Some(payable.withdrawals_root),
            "the attesters have signed other withdrawals than this engine has"
        );
        Ok(settled.prove(number, payable.count))
    }
}
