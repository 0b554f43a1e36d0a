//! Takes wallets' transactions to the gateways, each account's in the order of its nonces, and sees them through.

mod kept;
mod queue;
mod states;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use alloy_consensus::{Transaction as _, TxEnvelope, transaction::SignerRecoverable};
use alloy_primitives::{Address, B256, Bytes};
use parking_lot::Mutex;
use tidewater_client::{Client, Error, OrderedSender, Promise, SecretKey, Sent, Transaction, unix_ms};
use tidewater_rules::Refusal;
use tokio::{
    sync::{Semaphore, SetOnce},
    time::{Instant, sleep_until, timeout_at},
};

use self::{
    kept::{KEPT_BYTES, Keeping},
    queue::{Queue, Verdict},
    states::{State, States},
};
use crate::{
    block::Block,
    carry::WAITING_BYTES,
    chain::Draft,
    engine::Engine,
    error::RpcError,
    head::Heads,
    reader::PATIENCE,
    room::{Room, Share},
    transaction::{Claim, check_limits, decode},
};

/// How long a send holds up the reads of its batch. Most earlier nonces come within this, and then one entry is enough.
const SHORT_GAP_WAIT: Duration = Duration::from_millis(250);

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
    kept: Mutex<Keeping>,
    kept_room: Arc<Semaphore>,
    /// For the entries that wait in the log.
    ahead_room: Arc<Semaphore>,
}

#[derive(Clone)]
struct Submission {
    raw: Bytes,
    transaction: TxEnvelope,
    hash: B256,
    from: Address,
    claim: Claim,
    account: Arc<Account>,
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
    room: Share,
}

pub struct Pending {
    pub transaction: TxEnvelope,
    pub from: Address,
    /// The entry of the log that carries it.
    pub entry: Transaction,
    promise: SetOnce<Result<Promise, RpcError>>,
    /// Set when an entry that was sent in its turn is final, has expired, or got no promise.
    has_left: SetOnce<()>,
}

impl Pending {
    pub async fn saved(&self) -> Result<&Promise, RpcError> {
        self.promise.wait().await.as_ref().map_err(RpcError::clone)
    }

    fn resolve(&self, promise: Result<Promise, Error>) {
        let unsaved = |why| RpcError::unavailable(format_args!("not saved, but it may run; send it again: {why}"));
        _ = self.promise.set(promise.map_err(unsaved));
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
        let (room, (accounts, pending, kept)) = (Room::new(engine.clone()), Default::default());
        let [kept_room, ahead_room] = [KEPT_BYTES, WAITING_BYTES].map(|bytes| Arc::new(Semaphore::new(bytes)));
        let states = States::new(engine);
        Pool { client, key, chain_id, head, states, room, accounts, pending, kept, kept_room, ahead_room }
    }

    pub fn get(&self, hash: &B256) -> Option<Arc<Pending>> {
        self.sent_in_turn(hash).or_else(|| self.kept.lock().get(hash))
    }

    fn sent_in_turn(&self, hash: &B256) -> Option<Arc<Pending>> {
        self.pending.lock().get(hash).map(|held| held.pending.clone())
    }

    /// Starts a transaction on its way, unless it already is. After an error, nothing was sent.
    pub async fn submit(self: &Arc<Self>, raw: &Bytes, holds_up_reads: bool) -> Result<Arc<Pending>, RpcError> {
        let transaction = decode(raw, self.chain_id).map_err(refused)?;
        let from = transaction.recover_signer().map_err(|_| RpcError::refused("invalid sender: bad signature"))?;
        let (hash, claim) = (*transaction.tx_hash(), Claim::of(&transaction, from));
        self.kept.lock().renew(hash);
        if let Some(repeated) = self.sent_in_turn(&hash) {
            return Ok(repeated);
        }
        let submission = Submission { raw: raw.clone(), transaction, hash, from, claim, account: self.account(from) };
        let is_hurried = holds_up_reads || self.get(&hash).is_some();
        let mut gap_wait = if is_hurried { SHORT_GAP_WAIT } else { PATIENCE };
        loop {
            let gap = match self.send_in_turn(&submission, gap_wait).await {
                Err(gap) if gap.code == RpcError::NONCE_GAP => gap,
                sent => return sent,
            };
            // A later nonce that has got its hash could not run without this one.
            let is_needed = submission.account.queue.lock().keeps_any_from(claim.nonce);
            if (is_hurried || is_needed)
                && let Some(ahead) = self.send_ahead(&submission).await?
            {
                return Ok(ahead);
            }
            if mem::replace(&mut gap_wait, PATIENCE) == PATIENCE {
                return Err(gap);
            }
        }
    }

    async fn send_in_turn(
        self: &Arc<Self>,
        submission: &Submission,
        gap_wait: Duration,
    ) -> Result<Arc<Pending>, RpcError> {
        let &Submission { ref transaction, hash, from, claim, ref account, .. } = submission;
        let (mut heads, mut gap_deadline) = (self.head.clone(), None);
        loop {
            let deadline = Instant::now() + PATIENCE;
            let mut turn = account.turn.lock().await;
            if let Some(repeated) = self.sent_in_turn(&hash) {
                return Ok(repeated);
            }
            let judge = |head: &Block, state: &State| {
                check_limits(transaction, head).map_err(refused)?;
                account.queue.lock().check_free(claim.nonce, hash)?;
                account.queue.lock().judge(claim, state).map(|verdict| (verdict, head.number, head.gas_limit))
            };
            // A sound engine is not to blame for the time that the turn and the room have taken.
            let read_by = || self.head.clone().current().map_or(deadline, |_| Instant::now() + PATIENCE);
            match self.at_head(from, &mut heads, &mut turn.state, read_by(), judge).await?? {
                (Verdict::Next, head_number, block_gas) => {
                    let room = timeout_at(deadline, self.room.take(transaction, head_number, block_gas)).await;
                    let room = room.map_err(|_| no_room())?;
                    // Blocks have come meanwhile, and full ones raise the base fee.
                    let (verdict, ..) = self.at_head(from, &mut heads, &mut turn.state, read_by(), judge).await??;
                    if !matches!(verdict, Verdict::Next) {
                        continue;
                    }
                    // A transaction that is sent again after it was skipped must be a new entry.
                    let (pending, sent) = self.send(&mut turn.sender, unix_ms(), submission).await?;
                    account.queue.lock().insert(hash, claim);
                    let held = Held { pending: pending.clone(), account: account.clone(), room };
                    self.pending.lock().insert(hash, held);
                    tokio::spawn(self.clone().await_promise(pending.clone(), sent));
                    return Ok(pending);
                }
                (Verdict::Early { next, turn: mut earlier }, ..) => {
                    drop(turn);
                    let gap_deadline = *gap_deadline.get_or_insert(Instant::now() + gap_wait);
                    tokio::select! {
                        biased;
                        _ = earlier.changed() => {}
                        () = sleep_until(gap_deadline) => return Err(RpcError::nonce_gap(next, claim.nonce)),
                        () = heads.changed() => {}
                    }
                }
            }
        }
    }

    pub async fn next_nonce(&self, address: Address) -> Result<u64, RpcError> {
        let (account, deadline) = (self.account(address), Instant::now() + PATIENCE);
        let next = |head: &Block, state: &State| account.queue.lock().unused(state, head.next_base_fee());
        self.at_head(address, &mut self.head.clone(), &mut None, deadline, next).await
    }

    /// Frees the room of what a closed slot has, so that the next slot fills while this one is executed.
    pub fn make_room(&self, block: &Draft) {
        let entries = block.entries();
        for held in self.pending.lock().values_mut().filter(|held| entries.contains(&held.pending.entry.id())) {
            held.room.free_room();
        }
    }

    /// Lets go of what a final block has run. What it has skipped, or can no longer be ordered, is kept to be sent again.
    pub fn finalize(self: &Arc<Self>, block: &Draft) {
        let entries = block.entries();
        let ran: HashSet<_> =
            block.offers.iter().filter(|offer| offer.has_run).filter_map(|offer| offer.entry).collect();
        let is_open = |entry: &Transaction| !entries.contains(&entry.id()) && entry.fields().last_slot() > block.slot;
        let can_send = self.head.clone().current().is_some();
        self.kept.lock().finalize(block.slot, can_send, is_open);
        for (hash, held) in self.pending.lock().extract_if(|_, held| !is_open(&held.pending.entry)) {
            let Pending { ref transaction, from, ref entry, .. } = *held.pending;
            if !ran.contains(&entry.id()) {
                let (raw, claim) = (Bytes::copy_from_slice(entry.fields().payload()), Claim::of(transaction, from));
                let (transaction, account) = (transaction.clone(), held.account.clone());
                self.keep_skipped(&Submission { raw, transaction, hash, from, claim, account }, &held.pending);
            }
        }
        self.room.set_overfilled(self.kept.lock().has_skipped());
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
                if let Some(head) = heads.current() {
                    let state = match *known {
                        Some((hash, state)) if hash == head.hash => state,
                        _ => self.states.read(address).await?,
                    };
                    // An engine that has crashed can be behind, until the driver notices.
                    if state.block >= head.number {
                        *known = Some((head.hash, state));
                        let seen = look(&head, &state);
                        if !heads.has_changed() {
                            return Ok(seen);
                        }
                    }
                }
                heads.changed().await;
            }
        };
        timeout_at(deadline, looking).await.map_err(|_| RpcError::behind())?
    }

    /// Each entry names the account's last as its predecessor, so no leader can change their order.
    async fn send(
        &self,
        sender: &mut Option<OrderedSender>,
        entry_nonce: u64,
        Submission { raw, transaction, from, .. }: &Submission,
    ) -> Result<(Arc<Pending>, Sent), RpcError> {
        let fresh = || self.client.ordered(self.key.clone());
        let sent = match sender.get_or_insert_with(fresh).send(entry_nonce, raw).await {
            Err(Error::Refused(Refusal::PredecessorMissing)) => sender.insert(fresh()).send(entry_nonce, raw).await,
            sent => sent,
        };
        let sent = sent.map_err(RpcError::unavailable)?;
        let (entry, (promise, has_left)) = (sent.transaction.clone(), Default::default());
        Ok((Arc::new(Pending { transaction: transaction.clone(), from: *from, entry, promise, has_left }), sent))
    }

    async fn await_promise(self: Arc<Self>, pending: Arc<Pending>, sent: Sent) {
        let promise = sent.promise().await;
        if promise.is_err() {
            let (mut all, hash) = (self.pending.lock(), pending.transaction.tx_hash());
            if all.get(hash).is_some_and(|held| Arc::ptr_eq(&held.pending, &pending)) {
                all.remove(hash);
            }
        }
        pending.resolve(promise);
    }
}

fn no_room() -> RpcError {
    RpcError::overloaded("txpool is full")
}

fn refused(why: anyhow::Error) -> RpcError {
    RpcError::refused(format_args!("{why:#}"))
}
