//! Takes wallets' transactions to the gateways, each account's in the order of its nonces, and sees them through.

mod admission;
mod backlog;
mod follow;
mod queue;
mod recency;
mod states;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Bytes, U256};
use parking_lot::Mutex;
use tidewater_client::{Client, Error, OrderedSender, SecretKey, unix_ms};
use tidewater_rules::Refusal;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};

use self::{
    admission::Recent,
    backlog::{Backlog, keeping_nonce},
    queue::Verdict,
    recency::Recency,
    states::{State, States},
};
pub use self::{
    admission::{Admitted, Candidate},
    backlog::{Held, PENDING_BLOCKS, Ticket},
    recency::Mark,
};
use crate::{
    block::Block,
    carry::{WAITING_RULES, waiting_nonce},
    engine::Engine,
    error::RpcError,
    head::{Executed, Heads},
    reader::PATIENCE,
    room::{Room, Share},
    transaction::{Signed, check_limits, decode},
};

/// How long a send holds up the reads of its batch. Most earlier nonces come within this, and then one entry is enough.
const SHORT_GAP_WAIT: Duration = Duration::from_millis(250);
/// For the transactions that this adapter has saved before their turn, until they have run or are dropped. They may never pay.
/// Those for which their slot has no room to wait are kept and sent again, like any that is skipped.
const AHEAD_BYTES: usize = 32 << 20;
/// One account's share of that, which is a block's worth.
const ACCOUNT_AHEAD_BYTES: usize = 8 << 20;

pub struct Pool {
    client: Client,
    key: SecretKey,
    chain_id: u64,
    head: Heads,
    states: States,
    room: Room,
    backlog: Mutex<Backlog>,
    admitted: Mutex<Recent>,
    pub recency: Recency,
    /// An account lives as long as a call, or an entry that is not final, holds it.
    accounts: Mutex<HashMap<Address, Weak<Account>>>,
    ahead_room: Arc<Semaphore>,
}

struct Submission {
    signed: Arc<Signed>,
    transaction: TxEnvelope,
    account: Arc<Account>,
    /// Then no wallet asks for it, so it may go only while all adapters call it pending.
    is_resend: bool,
}

#[derive(Default)]
pub struct Account {
    /// Held from a verdict until its transaction is in the backlog.
    turn: tokio::sync::Mutex<Turn>,
    /// By the nonce of those who wait for their turn. Dropping one wakes them.
    early: Mutex<HashMap<u64, watch::Sender<()>>>,
}

#[derive(Default)]
struct Turn {
    sender: Option<OrderedSender>,
    /// With what had been executed when it was read.
    state: Option<(Executed, State)>,
}

impl Account {
    /// The receiver ends when the nonce before this one has got a place.
    fn wait_for_turn(&self, nonce: u64) -> watch::Receiver<()> {
        let mut early = self.early.lock();
        if early.len() == early.capacity() {
            early.retain(|_, waiting| !waiting.is_closed());
            let living = early.len();
            early.reserve(living);
        }
        early.entry(nonce).or_default().subscribe()
    }
}

impl Pool {
    pub fn new(client: Client, key: SecretKey, chain_id: u64, engine: Engine, head: Heads) -> Pool {
        let (room, backlog, admitted, accounts) = Default::default();
        let (states, recency) = (States::new(engine), Recency::new(client.clone()));
        let ahead_room = Arc::new(Semaphore::new(AHEAD_BYTES));
        Pool { client, key, chain_id, head, states, room, backlog, admitted, recency, accounts, ahead_room }
    }

    /// Looks at a transaction, if it is pending.
    pub fn look<T>(&self, hash: &B256, look: impl FnOnce(&Held) -> T) -> Option<T> {
        self.backlog.lock().get(hash).map(look)
    }

    pub fn pending_count(&self) -> usize {
        self.backlog.lock().count()
    }

    pub fn has(&self, hash: &B256) -> bool {
        self.backlog.lock().get(hash).is_some()
    }

    /// A pending transaction, and its sender.
    pub fn get(&self, hash: &B256) -> Option<(TxEnvelope, Address)> {
        let signed = self.look(hash, |held| held.signed.clone())?;
        Some((decode(&signed.raw, self.chain_id).ok()?, signed.from))
    }

    fn sent_in_turn(&self, hash: &B256) -> Option<Ticket> {
        self.look(hash, Held::ticket)?
    }

    /// Starts a transaction on its way, unless it already is. After an error it can run only if the pool has it.
    pub async fn submit(self: &Arc<Self>, raw: &Bytes, holds_up_reads: bool) -> Result<Ticket, RpcError> {
        let (transaction, signed) = self.recover(raw)?;
        let (nonce, mut known) = (signed.claim.nonce, None);
        let ticket = match self.sent_in_turn(&signed.hash) {
            Some(repeated) => repeated,
            None => self.send_new(&signed, transaction, holds_up_reads, &mut known).await?,
        };
        // A ticket knows only of rivals in the backlog, which lets go of final ones. This reads the state only if a block
        // has closed since the verdict, or the entry is another's.
        let is_unused = |_: &Block, state: &State| match state.nonce > nonce {
            true => Err(RpcError::nonce_too_low(state.nonce, nonce)),
            false => Ok(ticket.clone()),
        };
        self.at_head(signed.from, &mut self.head.clone(), &mut known, Instant::now() + PATIENCE, is_unused).await?
    }

    pub fn recover(&self, raw: &Bytes) -> Result<(TxEnvelope, Arc<Signed>), RpcError> {
        let transaction = decode(raw, self.chain_id).map_err(refused)?;
        let signed = Signed::recover(&transaction, raw.clone()).ok_or_else(RpcError::bad_signature)?;
        Ok((transaction, Arc::new(signed)))
    }

    /// Signs a new entry for a transaction whose last one has failed only for its predecessor. That one is often a repeat, which a
    /// gateway's admission has refused because it has run already.
    pub async fn submit_again(self: &Arc<Self>, raw: &Bytes, deadline: Instant) -> Result<Ticket, RpcError> {
        self.run_all_saved(deadline).await?;
        let (transaction, signed) = self.recover(raw)?;
        let submission = Submission { account: self.account(signed.from), signed, transaction, is_resend: false };
        self.send_in_turn(&submission, SHORT_GAP_WAIT, &mut None).await
    }

    /// Leaves in `judged` the state on which it has sent the transaction in its turn.
    async fn send_new(
        self: &Arc<Self>,
        signed: &Arc<Signed>,
        transaction: TxEnvelope,
        holds_up_reads: bool,
        judged: &mut Option<(Executed, State)>,
    ) -> Result<Ticket, RpcError> {
        let account = self.account(signed.from);
        let submission = Submission { signed: signed.clone(), transaction, account, is_resend: false };
        let is_hurried = holds_up_reads || self.look(&signed.hash, Held::is_kept) == Some(true);
        let mut gap_wait = if is_hurried { SHORT_GAP_WAIT } else { PATIENCE };
        loop {
            let gap = match self.send_in_turn(&submission, gap_wait, judged).await {
                Err(gap) if gap.code == RpcError::NONCE_GAP => gap,
                sent => return sent,
            };
            // A later nonce that has got its hash could not run without this one.
            let is_needed = self.backlog.lock().of(signed.from, signed.claim.nonce).any(Held::is_kept);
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
        judged: &mut Option<(Executed, State)>,
    ) -> Result<Ticket, RpcError> {
        let Submission { signed, transaction, account, is_resend } = submission;
        let Signed { hash, from, claim, .. } = **signed;
        let (mut heads, mut gap_deadline) = (self.head.clone(), None);
        loop {
            let deadline = Instant::now() + PATIENCE;
            let mut turn = account.turn.lock().await;
            if let Some(repeated) = self.sent_in_turn(&hash) {
                return Ok(repeated);
            }
            // Before the verdict, since another adapter's entry can be read at any time.
            let mut earlier = account.wait_for_turn(claim.nonce);
            // The open block may have paid the account.
            turn.state.take_if(|(then, _)| *then != heads.executed());
            let judge = |head: &Block, state: &State| {
                check_limits(transaction, head).map_err(refused)?;
                let backlog = self.backlog.lock();
                if *is_resend && !backlog.get(&hash).is_some_and(Held::is_kept) {
                    return Err(RpcError::refused("it is kept no longer"));
                }
                backlog.judge(signed, state, head, U256::ZERO).map(|verdict| (verdict, head.gas_limit))
            };
            // A sound engine is not to blame for the time that the turn and the room have taken.
            let read_by = || self.head.clone().current().map_or(deadline, |_| Instant::now() + PATIENCE);
            match self.at_head(from, &mut heads, &mut turn.state, read_by(), judge).await?? {
                (Verdict::Next, block_gas) => {
                    let room = self.room.take(transaction.gas_limit(), signed.raw.len() as u64, block_gas);
                    let room = timeout_at(deadline, room).await.map_err(|_| no_room())?;
                    // Blocks have come meanwhile, and full ones raise the base fee.
                    let (verdict, ..) = self.at_head(from, &mut heads, &mut turn.state, read_by(), judge).await??;
                    if verdict == Verdict::Next && self.sent_in_turn(&hash).is_none() {
                        *judged = turn.state;
                        // The entry that waits will run in its turn, and then admission refuses the repeat. Later nonces must not
                        // wait for that, so the repeat is nobody's predecessor.
                        let is_repeat = self.look(&hash, Held::waits_in_log) == Some(true);
                        let sender = if is_repeat { &mut None } else { &mut turn.sender };
                        // A transaction that is sent again after it was skipped must be a new entry.
                        return self.send(sender, keeping_nonce(unix_ms()), submission, Some(room)).await;
                    }
                }
                (Verdict::Early { next }, ..) => {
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

    /// Saves a transaction before its turn. A batch is answered whole, and ethers batches whatever calls it has. So it may
    /// need a read of the very batch that waits before it can sign the missing nonce.
    ///
    /// `None` if the chain's rules let nothing wait, or this adapter has no room. Then nothing was sent.
    async fn send_ahead(self: &Arc<Self>, submission: &Submission) -> Result<Option<Ticket>, RpcError> {
        let Submission { signed, account, .. } = submission;
        let can_wait = self.has_waiting().await;
        let mut turn = account.turn.lock().await;
        if let Some(repeated) = self.sent_in_turn(&signed.hash) {
            return Ok(Some(repeated));
        }
        let room = self.ahead_room.clone().try_acquire_many_owned(signed.raw.len() as u32);
        let taken = self.backlog.lock().ahead_bytes(signed.from);
        let (true, Ok(room)) = (can_wait && taken + signed.raw.len() <= ACCOUNT_AHEAD_BYTES, room) else {
            return Ok(None);
        };
        let is_free = |head: &Block, state: &State| self.backlog.lock().check_free(signed, state, head);
        self.at_head(signed.from, &mut self.head.clone(), &mut turn.state, Instant::now() + PATIENCE, is_free)
            .await??;
        let ticket = self.send(&mut turn.sender, waiting_nonce(unix_ms()), submission, None).await?;
        if let Some(held) = self.backlog.lock().get_mut(&signed.hash) {
            held.ahead_room.push(room);
            self.resend(held);
        }
        Ok(Some(ticket))
    }

    async fn has_waiting(&self) -> bool {
        let Some(closed) = self.head.clone().current().and_then(|head| head.origin.cursor()) else { return false };
        let rules = self.client.checked(|verifier| verifier.schedule().rules(closed.position().slot)).await;
        rules.is_ok_and(|rules| rules >= WAITING_RULES)
    }

    pub async fn next_nonce(&self, address: Address) -> Result<u64, RpcError> {
        let deadline = Instant::now() + PATIENCE;
        self.run_all_saved(deadline).await?;
        let next = |head: &Block, state: &State| self.backlog.lock().unused(address, state, head);
        self.at_head(address, &mut self.head.clone(), &mut None, deadline, next).await
    }

    /// Wakes the sends whose turn may have come with a transaction that has got a place.
    fn wake_next(&self, signed: &Signed) {
        let Some(account) = self.accounts.lock().get(&signed.from).and_then(Weak::upgrade) else { return };
        let mut early = account.early.lock();
        early.remove(&signed.claim.nonce);
        early.remove(&signed.claim.next_nonce);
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

    /// Looks at an account's state while the head stands still. With an older state, a transaction that has left the backlog
    /// would seem never to have been sent.
    async fn at_head<T>(
        &self,
        address: Address,
        heads: &mut Heads,
        known: &mut Option<(Executed, State)>,
        deadline: Instant,
        look: impl Fn(&Block, &State) -> T,
    ) -> Result<T, RpcError> {
        let looking = async {
            loop {
                if let Some(head) = heads.current() {
                    let executed = heads.executed();
                    if known.is_none_or(|(then, _)| !then.is_in_block_of(executed)) {
                        let state = self.states.read(address).await?;
                        *known = (state.progress >= executed.progress).then_some((executed, state));
                    }
                    if let Some((_, state)) = *known {
                        let seen = look(&head, &state);
                        if !heads.has_changed() {
                            return Ok(seen);
                        }
                    }
                }
                heads.moved().await;
            }
        };
        timeout_at(deadline, looking).await.map_err(|_| RpcError::behind())?
    }

    /// Each entry names the account's last as its predecessor, so no leader can change their order.
    async fn send(
        self: &Arc<Self>,
        sender: &mut Option<OrderedSender>,
        entry_nonce: u64,
        Submission { signed, account, .. }: &Submission,
        room: Option<Share>,
    ) -> Result<Ticket, RpcError> {
        let (fresh, raw) = (|| self.client.ordered(self.key.clone()), &signed.raw);
        let sending = async {
            match sender.get_or_insert_with(fresh).send(entry_nonce, raw).await {
                Err(Error::Refused(Refusal::PredecessorMissing)) => sender.insert(fresh()).send(entry_nonce, raw).await,
                sent => sent,
            }
        };
        // An entry that was signed long after its verdict could run when the adapters call it dropped.
        let sent =
            timeout(PATIENCE, sending).await.map_err(|_| RpcError::unavailable("no gateway takes it in time"))?;
        let sent = sent.map_err(RpcError::unavailable)?;
        let (entry, mut backlog) = (sent.transaction.clone(), self.backlog.lock());
        let place = backlog.sent(signed, &entry);
        (place.room, place.account) = (room, Some(account.clone()));
        self.wake_next(signed);
        let (pool, hash) = (self.clone(), signed.hash);
        tokio::spawn(async move {
            if let Err(why) = sent.promise().await {
                let why = match why {
                    Error::Unknown { last, .. } if matches!(*last, Error::Refused(Refusal::PredecessorMissing)) => {
                        RpcError::predecessor_failed()
                    }
                    why => RpcError::not_saved(why),
                };
                pool.backlog.lock().failed(&hash, &entry, why);
            }
        });
        Ok(place.ticket.clone())
    }
}

fn no_room() -> RpcError {
    RpcError::overloaded("txpool is full")
}

fn refused(why: anyhow::Error) -> RpcError {
    RpcError::refused(format_args!("{why:#}"))
}
