//! A copy of what the open block has done so far. Reads look at this, so that a slow one holds up no transaction.

use std::{collections::HashMap, sync::Arc};

use ethrex_blockchain::vm::StoreVmDatabase;
use ethrex_common::{
    Address, H256, U256,
    constants::EMPTY_TRIE_HASH,
    types::{AccountState, BlockHeader, ChainConfig, Code, CodeMetadata, Withdrawal},
};
use ethrex_crypto::NativeCrypto;
use ethrex_levm::account::{AccountStatus, LevmAccount};
use ethrex_storage::Store;
use ethrex_vm::{EvmError, VmDatabase};

use crate::{build::Builder, receipts::Ran};

#[derive(Clone)]
pub struct Shown {
    pub id: u64,
    /// False under older rules, where a result can still change.
    pub is_public: bool,
    /// Its roots and its origin are not yet the block's.
    pub header: BlockHeader,
    pub withdrawals: Vec<Withdrawal>,
    pub ran: Vec<Arc<Ran>>,
    places: HashMap<H256, usize>,
    /// Those that have changed, with the storage that has been used.
    pub accounts: HashMap<Address, Arc<LevmAccount>>,
    codes: HashMap<H256, Code>,
}

impl Shown {
    pub fn new(id: u64, Builder { block, .. }: &Builder, is_public: bool) -> Shown {
        let (header, withdrawals) = (block.payload.header.clone(), block.payload.body.withdrawals.clone());
        let (ran, places, accounts, codes) = Default::default();
        Shown { id, is_public, header, withdrawals: withdrawals.unwrap_or_default(), ran, places, accounts, codes }
    }

    /// Gives the transactions that are new.
    pub fn catch_up(&mut self, Builder { block, touched, .. }: &mut Builder) -> &[Arc<Ran>] {
        let (db, known) = (&block.vm.db, self.ran.len());
        for address in touched.drain() {
            let Some(account) = db.current_accounts_state.get(&address).filter(|it| !it.is_unmodified()) else {
                continue;
            };
            self.codes
                .extend(db.codes.get_key_value(&account.info.code_hash).map(|(hash, code)| (*hash, code.clone())));
            self.accounts.insert(address, Arc::new(account.clone()));
        }
        for (transaction, receipt) in block.payload.body.transactions.iter().zip(&block.receipts).skip(known) {
            self.places.insert(transaction.hash(&NativeCrypto), self.ran.len());
            self.ran.push(Arc::new(Ran::after(self.ran.last(), transaction, receipt, &self.header)));
        }
        &self.ran[known..]
    }

    pub fn find(&self, transaction: &H256) -> Option<&Ran> {
        self.places.get(transaction).map(|place| &*self.ran[*place])
    }
}

/// The state after a closed block, and after what is shown of the next.
#[derive(Clone)]
pub struct State {
    closed: StoreVmDatabase,
    shown: Option<Arc<Shown>>,
}

impl State {
    pub fn new(store: &Store, closed: &BlockHeader, shown: Option<Arc<Shown>>) -> Result<State, EvmError> {
        Ok(State { closed: StoreVmDatabase::new(store.clone(), closed.clone())?, shown })
    }

    pub fn account(&self, address: Address) -> Result<AccountState, EvmError> {
        Ok(self.get_account_state(address)?.unwrap_or_default())
    }

    fn changed(&self, address: Address) -> Option<&LevmAccount> {
        self.shown.as_ref()?.accounts.get(&address).map(Arc::as_ref)
    }

    fn new_code(&self, hash: H256) -> Option<&Code> {
        self.shown.as_ref()?.codes.get(&hash)
    }
}

impl VmDatabase for State {
    fn get_account_state(&self, address: Address) -> Result<Option<AccountState>, EvmError> {
        let Some(LevmAccount { info, has_storage, .. }) = self.changed(address) else {
            return self.closed.get_account_state(address);
        };
        // The machine asks only whether the root is that of an empty trie.
        let storage_root = if *has_storage { H256::zero() } else { *EMPTY_TRIE_HASH };
        Ok(Some(AccountState { nonce: info.nonce, balance: info.balance, code_hash: info.code_hash, storage_root }))
    }

    fn get_storage_slot(&self, address: Address, key: H256) -> Result<Option<U256>, EvmError> {
        let is_wiped = |status: &_| matches!(status, AccountStatus::Destroyed | AccountStatus::DestroyedModified);
        match self.changed(address).map(|account| (account.storage.get(&key), is_wiped(&account.status))) {
            None | Some((None, false)) => self.closed.get_storage_slot(address, key),
            Some((value, _)) => Ok(value.copied()),
        }
    }

    fn get_block_hash(&self, number: u64) -> Result<H256, EvmError> {
        match &self.shown {
            // Only an estimate for the block after the open one can ask, and it needs no true hash.
            Some(shown) if shown.header.number == number => Ok(H256::repeat_byte(0xff)),
            _ => self.closed.get_block_hash(number),
        }
    }

    fn get_chain_config(&self) -> Result<ChainConfig, EvmError> {
        self.closed.get_chain_config()
    }

    fn get_account_code(&self, hash: H256) -> Result<Code, EvmError> {
        self.new_code(hash).map_or_else(|| self.closed.get_account_code(hash), |code| Ok(code.clone()))
    }

    fn get_code_metadata(&self, hash: H256) -> Result<CodeMetadata, EvmError> {
        let of_new = |code: &Code| Ok(CodeMetadata { length: code.len() as u64 });
        self.new_code(hash).map_or_else(|| self.closed.get_code_metadata(hash), of_new)
    }
}
