//! Opens the store, in whatever state a crash has left it.

use std::{fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use ethrex_blockchain::{Blockchain, BlockchainOptions};
use ethrex_common::{
    U256,
    types::{Block, BlockHeader, Code, Genesis},
};
use ethrex_crypto::NativeCrypto;
use ethrex_storage::{EngineType, STORE_METADATA_FILENAME, Store, api::tables::MISC_VALUES};
use tidewater_evm::withdrawals;

use crate::{build::Builder, notes, secret::remove_if_empty};

/// The code that takes withdrawals. It must know how much ether no deposit has paid for.
pub fn withdrawal_contract(genesis: &Genesis) -> Code {
    let ether = genesis.alloc.values().fold(U256::zero(), |sum, account| sum.saturating_add(account.balance));
    Code::from_bytecode(withdrawals::code(ether.to_big_endian()).0, &NativeCrypto)
}

pub async fn open(dir: &Path, genesis: Genesis, contract: &Code) -> Result<(Store, Arc<Blockchain>)> {
    ensure!(
        genesis.config.is_osaka_activated(genesis.timestamp) && genesis.config.amsterdam_time.is_none(),
        "the genesis file must begin at the Osaka fork, and name no later one"
    );
    // Ethrex writes this file in place, and does not sync it.
    let metadata = dir.join(STORE_METADATA_FILENAME);
    remove_if_empty(&metadata)?;
    let mut store = Store::new(dir, EngineType::RocksDB)?;
    File::open(metadata)?.sync_all()?;
    // Ethrex first writes this with block 1. Without it, it refuses a head whose block a crash has lost.
    if store.read_flushed_upto()? == 0 {
        store.write(MISC_VALUES, b"bodies_flushed_upto".into(), 0u64.to_le_bytes().into())?;
    }
    store.add_initial_state(genesis).await?;
    // That cache keeps a copy of each input for as long as its block runs, with no bound.
    let options = BlockchainOptions { precompile_cache_enabled: false, ..BlockchainOptions::default() };
    let blockchain = Arc::new(Blockchain::new(store.clone(), options));
    let head = header(&store, store.get_latest_block_number().await?)?;
    regenerate_state(&store, &blockchain, contract, head.number).await?;
    if notes::unnoted_through(&store)?.is_none() {
        notes::set_unnoted_through(head.number, &store)?;
    }

    // Fork choices reach the disk before their blocks do.
    let at_most_head = |number: Option<u64>| Some(number.unwrap_or(0).min(head.number));
    let safe = at_most_head(store.get_safe_block_number().await?);
    let finalized = at_most_head(store.get_finalized_block_number().await?);
    store.forkchoice_update(Vec::new(), head.number, head.hash(), safe, finalized).await?;
    Ok((store, blockchain))
}

fn header(store: &Store, number: u64) -> Result<BlockHeader> {
    store.get_block_header(number)?.with_context(|| format!("it lacks block {number}"))
}

/// Ethrex keeps the state of its last 128 blocks in memory only.
async fn regenerate_state(store: &Store, blockchain: &Blockchain, contract: &Code, head: u64) -> Result<()> {
    let mut stored = head;
    while !store.has_state_root(header(store, stored)?.state_root)? {
        stored = stored.checked_sub(1).context("it has the state of no block; delete it to execute the log anew")?;
    }
    for number in stored + 1..=head {
        let Block { header, body } =
            store.get_block_by_number(number).await?.with_context(|| format!("it lacks block {number}"))?;
        let (rules, root) =
            (notes::rules_of(header.hash(), store)?, header.parent_beacon_block_root.unwrap_or_default());
        let mut builder =
            Builder::open(header.clone(), body.withdrawals.unwrap_or_default(), rules, contract, blockchain)?;
        // A forced transaction may have overrun the block's gas. The others had room, so forcing them changes nothing.
        builder.force(body.transactions.into_iter().map(Some).collect(), blockchain)?;
        let again = builder.close(header.extra_data.clone(), root, blockchain)?;
        ensure!(again.hash() == header.hash(), "block {number} comes out otherwise; delete it to execute the log anew");
    }
    Ok(())
}
