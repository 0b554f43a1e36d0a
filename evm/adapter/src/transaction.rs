//! What can be told about an Ethereum transaction without any state.

use alloy_consensus::{Transaction, TxEnvelope, crypto::secp256k1::recover_signer, transaction::SignerRecoverable};
use alloy_eips::{Decodable2718, Encodable2718, eip7825::MAX_TX_GAS_LIMIT_OSAKA};
use alloy_primitives::{Address, B256, Bytes, U256};
use anyhow::{Context, Result, ensure};
use tidewater_rules::MAX_PAYLOAD_BYTES;

use crate::block::Block;

/// Ethrex adds a tip to the base fee in 64 bits. This is over nine ether for each unit of gas.
const MAX_FEE: u128 = (1 << 63) - 1;
const MAX_INITCODE_BYTES: usize = 49_152;

/// The first half of the rule that skips entries: what fails here is never offered to the engine. A change to it is a fork.
pub fn decode(raw: &[u8], chain_id: u64) -> Result<TxEnvelope> {
    let transaction = TxEnvelope::decode_2718_exact(raw).context("not an Ethereum transaction")?;
    ensure!(transaction.encoded_2718() == raw, "the transaction's encoding is not canonical");
    ensure!(!transaction.is_eip4844(), "transaction type not supported: this chain has no blobs");
    ensure!(transaction.chain_id().is_none_or(|id| id == chain_id), "invalid chain id: this chain's is {chain_id}");
    ensure!(transaction.max_fee_per_gas() <= MAX_FEE, "max fee per gas higher than 2^63-1");
    ensure!(
        transaction.priority_fee_or_price() <= transaction.max_fee_per_gas(),
        "max priority fee per gas higher than max fee per gas"
    );
    Ok(transaction)
}

/// Refuses what the engine would skip in the block after `head`, whoever sent it. No block depends on this.
pub(crate) fn check_limits(transaction: &TxEnvelope, head: &Block) -> Result<()> {
    let (gas, least, most) =
        (transaction.gas_limit(), intrinsic_gas(transaction), head.gas_limit.min(MAX_TX_GAS_LIMIT_OSAKA));
    let (fee, base_fee) = (transaction.max_fee_per_gas(), head.next_base_fee());
    ensure!(transaction.encode_2718_len() <= MAX_PAYLOAD_BYTES, "oversized data: over {MAX_PAYLOAD_BYTES} bytes");
    ensure!(gas >= least, "intrinsic gas too low: gas {gas}, minimum needed {least}");
    ensure!(gas <= most, "transaction gas limit too high: gas {gas}, cap {most}");
    ensure!(fee >= base_fee.into(), "max fee per gas less than block base fee: {fee} is under {base_fee}");
    ensure!(!transaction.is_create() || transaction.input().len() <= MAX_INITCODE_BYTES, "max initcode size exceeded");
    ensure!(transaction.authorization_count() != Some(0), "EIP-7702 transaction with empty auth list");
    Ok(())
}

/// By EIPs 2028, 2930, 3860, 7623 and 7702.
pub(crate) fn intrinsic_gas(transaction: &TxEnvelope) -> u64 {
    let input = transaction.input();
    let tokens: u64 = input.iter().map(|&byte| if byte == 0 { 1 } else { 4 }).sum();
    let creation = if transaction.is_create() { 32_000 + 2 * input.len().div_ceil(32) as u64 } else { 0 };
    let listed = transaction.access_list().into_iter().flat_map(|list| list.iter());
    let access: u64 = listed.map(|item| 2_400 + 1_900 * item.storage_keys.len() as u64).sum();
    let authorizations = 25_000 * transaction.authorization_count().unwrap_or(0);
    21_000 + (4 * tokens + creation + access + authorizations).max(10 * tokens)
}

/// A transaction whose sender is known.
pub(crate) struct Signed {
    pub raw: Bytes,
    pub hash: B256,
    pub from: Address,
    pub claim: Claim,
    /// False if even a block with no gas limit and no base fee would skip it.
    pub fits_a_block: bool,
}

impl Signed {
    /// `None` if the signature is bad.
    pub fn recover(transaction: &TxEnvelope, raw: Bytes) -> Option<Signed> {
        let from = transaction.recover_signer().ok()?;
        let fits_a_block = check_limits(transaction, &Block { gas_limit: u64::MAX, ..Block::default() }).is_ok();
        Some(Signed { raw, hash: *transaction.tx_hash(), from, claim: Claim::of(transaction, from), fits_a_block })
    }

    /// Whether the chain of `head` has room for it at all.
    pub fn fits(&self, head: &Block) -> bool {
        self.fits_a_block && self.claim.gas <= head.gas_limit
    }

    /// Whether it could run in the block after `head`, if its turn came while its sender has `balance`.
    pub fn can_run(&self, balance: U256, head: &Block) -> bool {
        self.fits(head) && self.claim.fee_cap >= head.next_base_fee().into() && self.claim.cost <= balance
    }
}

/// What a transaction takes from its sender: nonces, and at most so much of the balance.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub nonce: u64,
    pub next_nonce: u64,
    pub cost: U256,
    pub gas: u64,
    pub fee_cap: u128,
    pub tip: u128,
}

impl Claim {
    /// Each of the sender's own authorizations uses a nonce too.
    fn of(transaction: &TxEnvelope, sender: Address) -> Claim {
        let nonce = transaction.nonce();
        let mut next_nonce = nonce.saturating_add(1);
        for signed in transaction.authorization_list().unwrap_or_default() {
            let is_for_chain = signed.chain_id.is_zero() || signed.chain_id.try_into().ok() == transaction.chain_id();
            let signer = || recover_signer(&signed.signature().ok()?, signed.signature_hash()).ok();
            if is_for_chain && signed.nonce == next_nonce && signer() == Some(sender) {
                next_nonce = next_nonce.saturating_add(1);
            }
        }
        let fee_cap = transaction.max_fee_per_gas();
        let fee = U256::from(transaction.gas_limit()) * U256::from(fee_cap);
        Claim {
            nonce,
            next_nonce,
            cost: fee.saturating_add(transaction.value()),
            gas: transaction.gas_limit(),
            fee_cap,
            tip: transaction.priority_fee_or_price(),
        }
    }
}
