//! Transactions whose wallets have a hash, though they may not run at their place. The pool sends each again in its turn.
//!
//! Either a final block has skipped it, or it was saved early. A batch is answered whole, and ethers batches whatever calls
//! it has. So it may need a read of the very batch that waits before it can sign the missing nonce.

use std::{collections::HashMap, sync::Arc};

use alloy_primitives::B256;
use tidewater_client::{Transaction, unix_ms};
use tidewater_rules::Slot;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

use super::{Pending, Pool, Submission, states::State};
use crate::{
    block::Block,
    carry::{WAITING_BLOCKS, WAITING_RULES, waiting_nonce},
    driver::RETRY_PAUSE,
    error::RpcError,
    reader::PATIENCE,
};

/// For how many final blocks the pool goes on trying. They begin anew when it cannot send.
const KEPT_BLOCKS: u64 = 30;
/// For all that are kept. Each counts as its size and [`TASK_BYTES`].
pub const KEPT_BYTES: usize = 256 << 20;
const TASK_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Keeping {
    all: HashMap<B256, Kept>,
    /// How many blocks have become final, and the last one's slot.
    blocks: u64,
    slot: Slot,
}

struct Kept {
    submission: Submission,
    pending: Arc<Pending>,
    last_block: u64,
    /// Its account's, when its blocks began.
    account_nonce: Option<u64>,
    early: Vec<Early>,
    _room: OwnedSemaphorePermit,
}

/// An entry that waits in the log.
struct Early {
    entry: Transaction,
    /// Known once the entry is final.
    last_block: Option<u64>,
    _room: OwnedSemaphorePermit,
}

impl Keeping {
    pub fn get(&self, hash: &B256) -> Option<Arc<Pending>> {
        self.all.get(hash).map(|kept| kept.pending.clone())
    }

    pub fn has_skipped(&self) -> bool {
        self.all.values().any(|kept| kept.early.is_empty())
    }

    pub fn renew(&mut self, hash: B256) {
        self.all.entry(hash).and_modify(|kept| kept.last_block = self.blocks + KEPT_BLOCKS);
    }

    /// Counts a final block, and frees the nonces of entries that wait no longer. A replay counts nothing.
    pub fn finalize(&mut self, slot: Slot, can_send: bool, is_open: impl Fn(&Transaction) -> bool) {
        if slot <= self.slot {
            return;
        }
        (self.blocks, self.slot) = (self.blocks + 1, slot);
        if !can_send {
            self.all.values_mut().for_each(|kept| kept.last_block += 1);
        }
        for Kept { submission, early, .. } in self.all.values_mut().filter(|kept| !kept.early.is_empty()) {
            early.retain_mut(|Early { entry, last_block, .. }| {
                (last_block.is_none() && is_open(entry))
                    || self.blocks < *last_block.get_or_insert(self.blocks + WAITING_BLOCKS - 1)
            });
            if early.is_empty() {
                submission.account.queue.lock().keep(submission.hash, submission.claim, false);
            }
        }
    }
}

impl Pool {
    /// Saves a transaction before its turn. `None` if it cannot wait in the log, for the chain's rules or for lack of room.
    /// Then nothing was sent.
    pub(super) async fn send_ahead(
        self: &Arc<Self>,
        submission: &Submission,
    ) -> Result<Option<Arc<Pending>>, RpcError> {
        let Submission { raw, hash, claim, account, .. } = submission;
        let can_wait = self.has_waiting().await;
        let mut turn = account.turn.lock().await;
        if let Some(repeated) = self.sent_in_turn(hash) {
            return Ok(Some(repeated));
        }
        let in_log = self.ahead_room.clone().try_acquire_many_owned(raw.len() as u32);
        let (true, Ok(in_log), Some(room)) = (can_wait, in_log, self.room_to_keep(submission)) else { return Ok(None) };
        account.queue.lock().check_free(claim.nonce, *hash)?;
        let (pending, sent) = self.send(&mut turn.sender, waiting_nonce(unix_ms()), submission).await?;
        let early = Early { entry: pending.entry.clone(), last_block: None, _room: in_log };
        self.keep(submission, &pending, Some(early), room);
        tokio::spawn(self.clone().await_promise(pending.clone(), sent));
        Ok(Some(pending))
    }

    pub(super) fn keep_skipped(self: &Arc<Self>, submission: &Submission, pending: &Arc<Pending>) {
        if let Some(room) = self.room_to_keep(submission) {
            self.keep(submission, pending, None, room);
        }
    }

    async fn has_waiting(&self) -> bool {
        let Some(closed) = self.head.clone().current().and_then(|head| head.origin.cursor()) else { return false };
        let rules = self.client.checked(|verifier| verifier.schedule().rules(closed.position().slot)).await;
        rules.is_ok_and(|rules| rules >= WAITING_RULES)
    }

    fn room_to_keep(&self, submission: &Submission) -> Option<OwnedSemaphorePermit> {
        self.kept_room.clone().try_acquire_many_owned((submission.raw.len() + TASK_BYTES) as u32).ok()
    }

    fn keep(
        self: &Arc<Self>,
        submission: &Submission,
        pending: &Arc<Pending>,
        early: Option<Early>,
        room: OwnedSemaphorePermit,
    ) {
        let mut keeping = self.kept.lock();
        let last_block = keeping.blocks + KEPT_BLOCKS;
        let kept = keeping.all.entry(submission.hash).or_insert_with(|| {
            tokio::spawn(self.clone().see_through(submission.clone()));
            Kept {
                submission: submission.clone(),
                pending: pending.clone(),
                last_block,
                account_nonce: None,
                early: Vec::new(),
                _room: room,
            }
        });
        kept.pending = pending.clone();
        kept.early.extend(early);
        submission.account.queue.lock().keep(submission.hash, submission.claim, !kept.early.is_empty());
    }

    /// One that waits in the log is sent again too. It would run only at a block's end, after the account's later nonces.
    async fn see_through(self: Arc<Self>, submission: Submission) {
        loop {
            let was_judged = match self.send_in_turn(&submission, PATIENCE).await {
                Ok(again) => {
                    again.has_left.wait().await;
                    again.promise.get().is_some_and(Result::is_ok)
                }
                Err(error) => is_verdict(&error),
            };
            if !was_judged {
                self.kept.lock().renew(submission.hash);
            }
            let (mut heads, deadline) = (self.head.clone(), Instant::now() + PATIENCE);
            let state = self.at_head(submission.from, &mut heads, &mut None, deadline, |_: &Block, state| *state).await;
            if self.let_go(&submission, state.ok()) {
                return;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Forgets a transaction if its nonce is used or has gone to another, if it is not paid for, or if its blocks are over.
    /// It gets them anew while it only waits for earlier nonces, and those are running.
    pub(super) fn let_go(&self, Submission { hash, claim, account, .. }: &Submission, state: Option<State>) -> bool {
        let (mut keeping, mut queue) = (self.kept.lock(), account.queue.lock());
        let Keeping { all, blocks, .. } = &mut *keeping;
        let kept = all.get_mut(hash).expect("only this forgets it");
        if let Some(state) = state
            && *kept.account_nonce.get_or_insert(state.nonce) < state.nonce
            && *blocks >= kept.last_block
            && queue.unused(&state, 0) >= claim.nonce
        {
            (kept.last_block, kept.account_nonce) = (*blocks + KEPT_BLOCKS, Some(state.nonce));
        }
        let is_hopeless = state.is_some_and(|state| *blocks >= kept.last_block || state.balance < claim.cost);
        let is_over = state.is_some_and(|state| state.nonce > claim.nonce)
            || !queue.keeps(claim.nonce, *hash)
            || (is_hopeless && kept.early.is_empty());
        if is_over {
            queue.let_go(claim.nonce, *hash);
            keeping.all.remove(hash);
        }
        is_over
    }
}

/// Whether the transaction itself is at fault, and not the room, the engine or the gateways.
pub(super) fn is_verdict(error: &RpcError) -> bool {
    [RpcError::REFUSED, RpcError::NONCE_GAP].contains(&error.code)
}
