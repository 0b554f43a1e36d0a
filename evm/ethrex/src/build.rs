//! Builds a block, and skips each transaction that is invalid at its place. All engines must agree on this, so a change to it
//! is a fork. How the transactions are divided among calls changes nothing.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    mem,
};

use ethrex_blockchain::{
    Blockchain, BlockchainType,
    error::{ChainError, InvalidBlockError},
    payload::{BuildPayloadArgs, HeadTransaction, PayloadBuildContext, create_payload},
};
use ethrex_common::{
    Address, Bytes, H256,
    constants::MAX_RLP_BLOCK_SIZE,
    types::{
        BlockHeader, Code, ELASTICITY_MULTIPLIER, MempoolTransaction, Transaction, Withdrawal,
        compute_receipts_root_and_logs_bloom, compute_transactions_root, requests::compute_requests_hash,
    },
    validate_block_pre_execution,
};
use ethrex_crypto::NativeCrypto;
use ethrex_levm::{errors::InternalError, vm::VMType};
use ethrex_storage::{Store, error::StoreError, hash_address};
use ethrex_trie::NodeRef;
use ethrex_vm::{BlockExecutionResult, EvmError, backends::levm::LEVM};
use rayon::prelude::*;
use tidewater_evm::{
    block::{OPEN_RULES, TRUE_GAS_RULES},
    withdrawals::{self, WITHDRAWAL_RULES},
};

use crate::{
    fees::base_fee_after,
    notes::{next_base_fee, note_next_base_fee, note_rules, note_skipped},
    preload::load_path,
};

/// More than RLP adds to a transaction in a block, and to the block's two outer lists as they grow.
const TRANSACTION_FRAMING: u64 = 4;
const BLOCK_FRAMING: u64 = 1_024;

pub struct Offer {
    pub transaction: Transaction,
    /// On the adapter's word. It only spares the signatures of empty accounts.
    pub sender: Option<Address>,
    pub waits: bool,
}

pub struct Builder {
    pub parent: BlockHeader,
    pub block: PayloadBuildContext,
    /// The accounts that may have changed since this was last emptied.
    pub touched: HashSet<Address>,
    rules: u32,
    /// The base fee that Ethereum's rule gives.
    fee_by_gas: Option<u64>,
    /// By the sender and the nonce that they wait for.
    waiting: HashMap<(Address, u64), Vec<MempoolTransaction>>,
    skipped: Vec<H256>,
    /// Of the parent's state, with the paths to the changed accounts in memory.
    state_root: NodeRef,
}

impl Builder {
    /// Takes from `given` the fields that do not follow from the parent or from the transactions. `contract` is for withdrawals.
    pub fn open(
        given: BlockHeader,
        withdrawals: Vec<Withdrawal>,
        rules: u32,
        contract: &Code,
        blockchain: &Blockchain,
    ) -> Result<Builder, ChainError> {
        let store = blockchain.store();
        let parent = store.get_block_header_by_hash(given.parent_hash)?.ok_or(ChainError::ParentNotFound)?;
        let args = BuildPayloadArgs {
            parent: given.parent_hash,
            timestamp: given.timestamp,
            fee_recipient: given.coinbase,
            random: given.prev_randao,
            withdrawals: Some(withdrawals),
            beacon_root: given.parent_beacon_block_root,
            slot_number: None,
            version: 3,
            elasticity_multiplier: ELASTICITY_MULTIPLIER,
            gas_ceil: parent.gas_limit,
        };
        let mut empty = create_payload(&args, store, given.extra_data)?;
        let fee_by_gas = empty.header.base_fee_per_gas;
        empty.header.base_fee_per_gas = next_base_fee(given.parent_hash, store)?.or(fee_by_gas);
        let mut block = PayloadBuildContext::new(empty, store, &BlockchainType::L1)?;
        block.vm.db.accessed_accounts = Some(Default::default());
        // The root is the hash of the slot's last fragment. So it is stored at the close, where no transaction can read it.
        let mut known = block.payload.header.clone();
        known.parent_beacon_block_root.take_if(|_| rules >= OPEN_RULES);
        block.vm.apply_system_calls(&known)?;
        let (touched, waiting, skipped) = Default::default();
        let state_root = store.open_state_trie(parent.state_root)?.root;
        let mut builder = Builder { parent, block, touched, rules, fee_by_gas, waiting, skipped, state_root };
        builder.install(contract).map_err(EvmError::from)?;
        Ok(builder)
    }

    /// An older genesis file lacks the contract, and one whose balances were edited has it with a wrong sum. That could let
    /// unbacked ether leave, so it is mended under all rules.
    fn install(&mut self, contract: &Code) -> Result<(), InternalError> {
        let (db, address) = (&mut self.block.vm.db, Address::from(withdrawals::ADDRESS.into_array()));
        let account = db.get_account(address)?;
        if account.info.code_hash != contract.hash && (self.rules >= WITHDRAWAL_RULES || account.has_code()) {
            db.codes.insert(contract.hash, contract.clone());
            let account = db.get_account_mut(address)?;
            (account.info.code_hash, account.info.nonce) = (contract.hash, 1);
            self.touched.insert(address);
        }
        Ok(())
    }

    pub fn offer(&mut self, offers: Vec<Offer>, blockchain: &Blockchain) -> Result<(), ChainError> {
        // Signatures are checked on all cores, except those that are needed only if this block funds their sender.
        let unfunded: Vec<bool> = offers.iter().map(|offer| self.is_unfunded(offer)).collect::<Result<_, _>>()?;
        let recover = |offer: &Offer| offer.transaction.sender(&NativeCrypto).ok();
        let senders: Vec<_> =
            offers.par_iter().zip(unfunded).map(|(offer, is_put_off)| (!is_put_off).then(|| recover(offer))).collect();
        for (offer, sender) in offers.into_iter().zip(senders) {
            if sender.is_none() && self.is_unfunded(&offer)? {
                self.skipped.push(offer.transaction.hash(&NativeCrypto));
            } else if let Some(sender) = sender.unwrap_or_else(|| recover(&offer)) {
                let transaction = MempoolTransaction::new(offer.transaction, sender);
                if offer.waits && transaction.nonce() > self.nonce(sender)? {
                    self.waiting.entry((sender, transaction.nonce())).or_default().push(transaction);
                } else {
                    self.run_with_those_due(transaction, false, blockchain)?;
                }
            }
        }
        Ok(self.preload(blockchain.store())?)
    }

    /// Stops at the first that is valid and finds no room in a block that is half full. Gives how many it has tried.
    ///
    /// Asking for gas is free, so only gas that was used may hold up the queue. In a block under half full, a transaction runs
    /// even if it asks for more than is left. No valid one does if the gas limit is at least twice Osaka's cap.
    pub fn force(&mut self, forced: Vec<Option<Transaction>>, blockchain: &Blockchain) -> Result<usize, ChainError> {
        let recover = |transaction: Transaction| {
            transaction.sender(&NativeCrypto).ok().map(|sender| MempoolTransaction::new(transaction, sender))
        };
        let forced: Vec<_> = forced.into_par_iter().map(|transaction| transaction.and_then(recover)).collect();
        let mut tried = 0;
        for transaction in forced {
            if let Some(transaction) = transaction {
                let may_overrun = self.load() < self.block.payload.header.gas_limit / 2;
                if !self.has_room(&transaction, may_overrun) && self.is_valid(&transaction)? {
                    break;
                }
                self.run_with_those_due(transaction, may_overrun, blockchain)?;
            }
            tried += 1;
        }
        self.preload(blockchain.store())?;
        Ok(tried)
    }

    /// Whether it would run now if there were room. It is tried on a copy of the block's state.
    fn is_valid(&self, transaction: &MempoolTransaction) -> Result<bool, EvmError> {
        match self.block.vm.clone().execute_tx(transaction, &self.block.payload.header, &mut 0, transaction.sender()) {
            Err(EvmError::Transaction(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    fn preload(&mut self, store: &Store) -> Result<(), StoreError> {
        let (trie, accounts) =
            (store.open_state_trie(self.parent.state_root)?, &self.block.vm.db.current_accounts_state);
        let mut changed =
            self.touched.iter().filter(|address| accounts.get(*address).is_some_and(|it| !it.is_unmodified()));
        Ok(changed.try_for_each(|address| load_path(&mut self.state_root, &hash_address(address), trie.db()))?)
    }

    /// Whether its sender has nothing at this point of the block, it costs something, and this is its only try.
    fn is_unfunded(&mut self, offer: &Offer) -> Result<bool, ChainError> {
        let can_be = !offer.waits && self.block.payload.header.base_fee_per_gas > Some(0);
        let Some(sender) = offer.sender.filter(|_| can_be) else { return Ok(false) };
        Ok(self.block.vm.db.get_account(sender).map_err(EvmError::from)?.info.balance.is_zero())
    }

    fn nonce(&mut self, account: Address) -> Result<u64, ChainError> {
        Ok(self.block.vm.db.get_account(account).map_err(EvmError::from)?.info.nonce)
    }

    /// A transaction can bring the turn of several accounts, through its authorizations. Those go by their addresses.
    fn run_with_those_due(
        &mut self,
        first: MempoolTransaction,
        mut may_overrun: bool,
        blockchain: &Blockchain,
    ) -> Result<(), ChainError> {
        let mut due = VecDeque::from([first]);
        while let Some(transaction) = due.pop_front() {
            let hash = transaction.hash(&NativeCrypto);
            if !(self.has_room(&transaction, mem::take(&mut may_overrun))
                && self.run_or_skip(transaction, blockchain)?)
            {
                self.skipped.push(hash);
                continue;
            }
            let mut touched = Vec::from_iter(self.block.vm.db.accessed_accounts.iter_mut().flat_map(|all| all.drain()));
            touched.sort_unstable();
            for &account in &touched {
                let nonce = self.block.vm.db.current_accounts_state.get(&account).map(|state| state.info.nonce);
                due.extend(nonce.and_then(|nonce| self.waiting.remove(&(account, nonce))).into_iter().flatten());
            }
            self.touched.extend(touched);
        }
        Ok(())
    }

    fn size_with(&self, transaction: &Transaction) -> u64 {
        self.block.payload_size + transaction.encode_canonical_len() as u64 + TRANSACTION_FRAMING
    }

    fn has_room(&self, transaction: &Transaction, may_overrun: bool) -> bool {
        (may_overrun || transaction.gas_limit() <= self.block.remaining_gas)
            && self.size_with(transaction) + BLOCK_FRAMING <= MAX_RLP_BLOCK_SIZE
    }

    /// Whether it ran. A failure that another engine might not have, such as the disk's, must fail the block and skip nothing.
    fn run_or_skip(&mut self, tx: MempoolTransaction, blockchain: &Blockchain) -> Result<bool, ChainError> {
        let (size, block) = (self.size_with(&tx), &mut self.block);
        let tip = tx.effective_gas_tip(block.payload.header.base_fee_per_gas).unwrap_or_default();
        match blockchain.apply_tx_to_payload(HeadTransaction { tx, tip }, block) {
            Ok(()) => block.payload_size = size,
            Err(ChainError::InvalidBlock(InvalidBlockError::InvalidTransaction(_))) => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// The base fee follows this: the gas used, up to the limit. A block that is over half full by size counts that share of it.
    fn load(&self) -> u64 {
        let (size, limit) = (self.block.payload_size, self.block.payload.header.gas_limit);
        let by_size = (u128::from(limit) * u128::from(size) / u128::from(MAX_RLP_BLOCK_SIZE)) as u64;
        self.block.gas_used().max(if self.rules >= OPEN_RULES && by_size > limit / 2 { by_size } else { 0 })
    }

    /// Stores the block. The next one waits for this, so nothing is executed again, and the roots are made side by side.
    pub fn close(mut self, extra_data: Bytes, root: H256, blockchain: &Blockchain) -> Result<BlockHeader, ChainError> {
        let (store, load, block) = (blockchain.store(), self.load(), &mut self.block);
        (block.payload.header.extra_data, block.payload.header.parent_beacon_block_root) = (extra_data, Some(root));
        if self.rules >= OPEN_RULES {
            LEVM::beacon_root_contract_call(&block.payload.header, &mut block.vm.db, VMType::L1, &NativeCrypto)?;
        }
        blockchain.extract_requests(block)?;
        blockchain.apply_withdrawals(block)?;
        let (changes, receipts) = (block.vm.get_state_transitions()?, mem::take(&mut block.receipts));
        let PayloadBuildContext { payload: mut block, requests, .. } = self.block;
        let mut state = store.open_state_trie(self.parent.state_root)?;
        state.root = self.state_root;
        let (tries, (transactions_root, (receipts_root, logs_bloom))) = rayon::join(
            || store.apply_account_updates_from_trie_batch(&mut state, &changes),
            || {
                rayon::join(
                    || compute_transactions_root(&block.body.transactions, &NativeCrypto),
                    || compute_receipts_root_and_logs_bloom(&receipts, &NativeCrypto),
                )
            },
        );
        let tries = tries?;
        // Freeing it takes milliseconds.
        rayon::spawn(|| drop(state));
        let by_receipts = receipts.last().map_or(0, |last| last.cumulative_gas_used);
        let gas_used = if self.rules >= TRUE_GAS_RULES { by_receipts } else { load };
        let base_fee_per_gas = block.header.base_fee_per_gas;
        // Ethrex's check knows only Ethereum's rules for these two fields, so they get their values after it.
        block.header = BlockHeader {
            state_root: tries.state_trie_hash,
            transactions_root,
            receipts_root,
            logs_bloom,
            gas_used: load,
            base_fee_per_gas: self.fee_by_gas,
            requests_hash: requests.map(|requests| compute_requests_hash(&requests)),
            ..block.header
        };
        validate_block_pre_execution(&block, &self.parent, &store.get_chain_config(), ELASTICITY_MULTIPLIER)?;
        block.header = BlockHeader { hash: Default::default(), gas_used, base_fee_per_gas, ..block.header };

        let (hash, header) = (block.hash(), block.header.clone());
        if load != gas_used {
            note_next_base_fee(hash, base_fee_after(&header, load), store)?;
        }
        self.skipped.extend(self.waiting.into_values().flatten().map(|left| left.hash(&NativeCrypto)));
        note_skipped(&self.skipped, header.number, store)?;
        note_rules(hash, self.rules, store)?;
        if store.get_block_header_by_hash(hash)?.is_none() || !store.has_state_root(header.state_root)? {
            let (requests, tx_gas_breakdowns) = Default::default();
            let result = BlockExecutionResult { receipts, requests, block_gas_used: gas_used, tx_gas_breakdowns };
            blockchain.store_block(block, tries, result)?;
        }
        Ok(header)
    }
}
