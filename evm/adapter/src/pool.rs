//! Takes wallets' transactions to the gateways, each account's in the order of its nonces, and knows them until they are final.

mod queue;
mod states;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use alloy_consensus::{Transaction as _, TxEnvelope, transaction::SignerRecoverable};
use alloy_primitives::{Address, B256};
use parking_lot::Mutex;
use tidewater_client::{Client, Error, OrderedSender, Promise, SecretKey, Sent, Transaction, unix_ms};
use tidewater_rules::Refusal;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep_until, timeout_at},
};

use self::{
    queue::{Queue, Verdict},
    states::{State, States},
};
use crate::{
    block::Block,
    chain::Draft,
    engine::Engine,
    error::RpcError,
    head::Heads,
    reader::PATIENCE,
    room::{Room, Share},
    transaction::{Claim, check_limits, decode},
};

pub struct Pool {
    client: Client,
    key: SecretKey,
    chain_id: u64,
    head: Heads,
    states: States,
    room: Room,
    /// An account lives as long as a call or a pending transaction holds it.
    accounts: Mutex<HashMap<Address, Weak<Account>>>,
    pending: Mutex<HashMap<B256, Held>>,
}

#[derive(Default)]
struct Account {
    queue: Mutex<Queue>,
    /// Held from a verdict until its transaction is in the queue.
    turn: tokio::sync::Mutex<Turn>,
}

#[derive(Default)]
struct Turn {
    sender: Option<OrderedSender>,
    /// With the hash of the head at which it was read.
    state: Option<(B256, State)>,
}

struct Held {
    pending: Arc<Pending>,
    account: Arc<Account>,
    room: Option<Share>,
}

pub struct Pending {
    pub transaction: TxEnvelope,
    pub from: Address,
    /// The entry of the log that carries it.
    pub entry: Transaction,
    promise: SetOnce<Result<Promise, RpcError>>,
    /// Set when it leaves the pool: its entry is final, has expired, or got no promise.
    pub has_left: SetOnce<()>,
}

impl Pending {
    pub async fn saved(&self) -> Result<&Promise, RpcError> {
        self.promise.wait().await.as_ref().map_err(RpcError::clone)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.account.queue.lock().remove(self.pending.transaction.nonce());
        _ = self.pending.has_left.set(());
    }
}

impl Pool {
    pub fn new(client: Client, key: SecretKey, chain_id: u64, engine: Engine, head: Heads) -> Pool {
        let (room, (accounts, pending)) = (Room::new(engine.clone()), Default::default());
        Pool { client, key, chain_id, head, states: States::new(engine), room, accounts, pending }
    }

    pub fn get(&self, hash: &B256) -> Option<Arc<Pending>> {
        self.pending.lock().get(hash).map(|held| held.pending.clone())
    }

    /// Starts a transaction on its way, unless it already is. After an error, nothing was sent.
    pub async fn submit(self: &Arc<Self>, raw: &[u8]) -> Result<Arc<Pending>, RpcError> {
        let refused = |why: anyhow::Error| RpcError::refused(format_args!("{why:#}"));
        let transaction = decode(raw, self.chain_id).map_err(refused)?;
        let from = transaction.recover_signer().map_err(|_| RpcError::refused("invalid sender: bad signature"))?;
        let (hash, claim) = (*transaction.tx_hash(), Claim::of(&transaction, from));
        let (account, mut heads) = (self.account(from), self.head.clone());
        let mut gap_deadline = None;
        loop {
            let deadline = Instant::now() + PATIENCE;
            let mut turn = account.turn.lock().await;
            if let Some(repeated) = self.get(&hash) {
                return Ok(repeated);
            }
            let judge = |head: &Block, state: &State| {
                check_limits(&transaction, head).map_err(refused)?;
                account.queue.lock().judge(claim, state).map(|verdict| (verdict, head.gas_limit))
            };
            match self.at_head(from, &mut heads, &mut turn.state, deadline, judge).await?? {
                (Verdict::Next, block_gas) => {
                    let room = timeout_at(deadline, self.room.take(&transaction, from, block_gas)).await;
                    let room = room.map_err(|_| RpcError::overloaded("txpool is full"))?;
                    let sent = self.send(&mut turn.sender, raw).await.map_err(RpcError::unavailable)?;
                    let (entry, (promise, has_left)) = (sent.transaction.clone(), Default::default());
                    let pending = Arc::new(Pending { transaction, from, entry, promise, has_left });
                    account.queue.lock().insert(claim);
                    let held = Held { pending: pending.clone(), account: account.clone(), room: Some(room) };
                    self.pending.lock().insert(hash, held);
                    tokio::spawn(self.clone().await_promise(pending.clone(), sent));
                    return Ok(pending);
                }
                (Verdict::Early { next, turn: mut earlier }, _) => {
                    drop(turn);
                    let gap_deadline = *gap_deadline.get_or_insert(Instant::now() + PATIENCE);
                    tokio::select! {
                        biased;
                        _ = earlier.changed() => {}
                        () = sleep_until(gap_deadline) => return Err(RpcError::nonce_gap(next, claim.nonce)),
                        _ = heads.changed() => {}
                    }
                }
            }
        }
    }

    pub async fn next_nonce(&self, address: Address) -> Result<u64, RpcError> {
        let (account, deadline) = (self.account(address), Instant::now() + PATIENCE);
        let next = |_: &Block, state: &State| account.queue.lock().next(state).0;
        self.at_head(address, &mut self.head.clone(), &mut None, deadline, next).await
    }

    /// Frees the room of what a closed slot has, so that the next slot fills while this one is executed.
    pub fn make_room(&self, block: &Draft) {
        let entries = block.entries();
        for held in self.pending.lock().values_mut().filter(|held| entries.contains(&held.pending.entry.id())) {
            held.room = None;
        }
    }

    /// Lets go of what a final block has run or skipped, and of what can no longer be ordered.
    pub fn finalize(&self, block: &Draft) {
        let entries = block.entries();
        let is_open = |entry: &Transaction| !entries.contains(&entry.id()) && entry.fields().last_slot() > block.slot;
        self.pending.lock().retain(|_, held| is_open(&held.pending.entry));
    }

    fn account(&self, address: Address) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(&address).and_then(Weak::upgrade) {
            return account;
        }
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, account| account.strong_count() > 0);
            let living = accounts.len();
            accounts.reserve(living);
        }
        let account = Arc::default();
        accounts.insert(address, Arc::downgrade(&account));
        account
    }

    /// Looks at an account's state while the head stands still. With an older state, a transaction that has left the queue
    /// would seem never to have been sent.
    async fn at_head<T>(
        &self,
        address: Address,
        heads: &mut Heads,
        known: &mut Option<(B256, State)>,
        deadline: Instant,
        look: impl Fn(&Block, &State) -> T,
    ) -> Result<T, RpcError> {
        let looking = async {
            loop {
                let head = heads.borrow_and_update().clone();
                if let Some(head) = head {
                    let state = match *known {
                        Some((hash, state)) if hash == head.hash => state,
                        _ => self.states.read(address).await?,
                    };
                    // An engine that has crashed can be behind, until the driver notices.
                    if state.block >= head.number {
                        *known = Some((head.hash, state));
                        let seen = look(&head, &state);
                        if !heads.has_changed().unwrap_or(false) {
                            return Ok(seen);
                        }
                    }
                }
                heads.changed().await.map_err(RpcError::unavailable)?;
            }
        };
        timeout_at(deadline, looking).await.map_err(|_| RpcError::behind())?
    }

    /// Each entry names the account's last as its predecessor, so no leader can change their order.
    async fn send(&self, sender: &mut Option<OrderedSender>, raw: &[u8]) -> Result<Sent, Error> {
        // A transaction that is sent again after it was skipped must be a new entry.
        let nonce = unix_ms();
        if let Some(sender) = sender {
            match sender.send(nonce, raw).await {
                Err(Error::Refused(Refusal::PredecessorMissing)) => {}
                sent => return sent,
            }
        }
        sender.insert(self.client.ordered(self.key.clone())).send(nonce, raw).await
    }

    async fn await_promise(self: Arc<Self>, pending: Arc<Pending>, sent: Sent) {
        let promise = sent.promise().await;
        if promise.is_err() {
            let (mut all, hash) = (self.pending.lock(), pending.transaction.tx_hash());
            if all.get(hash).is_some_and(|held| Arc::ptr_eq(&held.pending, &pending)) {
                all.remove(hash);
            }
        }
        let unsaved = |why| RpcError::unavailable(format_args!("not saved, but it may run; send it again: {why}"));
        _ = pending.promise.set(promise.map_err(unsaved));
    }
}
