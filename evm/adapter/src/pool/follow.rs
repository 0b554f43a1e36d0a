//! Keeps the backlog in step with the log, and sends again what the blocks have skipped.

use std::{collections::HashSet, mem, sync::Arc};

use alloy_primitives::{Address, B256, Bytes};
use anyhow::Result;
use rayon::prelude::*;
use tidewater_client::{Cursor, unix_ms};
use tidewater_rules::Slot;
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout, timeout_at},
};

use super::{
    Pool, Submission,
    backlog::{Held, RESEND_BLOCKS, keeping_nonce},
    refused,
    states::State,
};
use crate::{
    block::Block,
    chain::{Draft, Offer},
    engine::Ran,
    error::RpcError,
    reader::PATIENCE,
    transaction::{Signed, check_limits, decode},
};

/// A transaction that has only been waiting for room or for running nonces gets a new entry after so many blocks. Keeping it
/// longer in silence would not do, since the other adapters would call it dropped.
const RENEWAL_BLOCKS: u64 = RESEND_BLOCKS * 2 / 3;

impl Pool {
    /// Takes in saved entries of one slot.
    pub async fn read(&self, offers: &[Offer]) -> Result<()> {
        let known: Vec<_> = {
            let backlog = self.backlog.lock();
            if offers.first().is_none_or(|offer| backlog.has_finalized(offer.cursor.position().slot)) {
                return Ok(());
            }
            let find = |offer: &Offer| backlog.get(&offer.hash).map(|held| held.signed.clone());
            offers.iter().map(|offer| find(offer).ok_or_else(|| offer.raw.clone())).collect()
        };
        let chain_id = self.chain_id;
        let recover = move |raw: Bytes| Signed::recover(&decode(&raw, chain_id).ok()?, raw).map(Arc::new);
        let recover = move |known: Result<_, Bytes>| known.map_or_else(recover, Some);
        let all: Vec<_> = match known.iter().all(Result::is_ok) {
            true => known.into_iter().map(Result::ok).collect(),
            false => spawn_blocking(move || known.into_par_iter().map(recover).collect()).await?,
        };
        let mut backlog = self.backlog.lock();
        for (offer, signed) in offers.iter().zip(all) {
            if let Some(signed) = signed {
                backlog.read(&signed, offer);
                self.wake_next(&signed);
            }
        }
        Ok(())
    }

    /// Waits until the backlog has all that was saved before this call, through any adapter.
    pub async fn catch_up(&self, deadline: Instant) -> Result<(), RpcError> {
        let late = |_| RpcError::unavailable("the adapter has not caught up with the log, or its clock is ahead");
        timeout_at(deadline, self.recency.catch_up()).await.map_err(late)
    }

    /// Waits until the engine has been offered all that was saved before this call. Any of it can use any account's nonce.
    pub async fn run_all_saved(&self, deadline: Instant) -> Result<(), RpcError> {
        self.catch_up(deadline).await?;
        timeout_at(deadline, self.head.drained()).await.map_err(|_| RpcError::behind())
    }

    pub fn rewind(&self, to: Option<Cursor>) {
        self.recency.rewind();
        self.backlog.lock().rewind(to);
    }

    pub fn make_room(&self, slot: Slot) {
        self.backlog.lock().make_room(slot);
    }

    /// Takes what has run in the open block.
    pub fn note_ran(&self, ran: &Ran) {
        let mut backlog = self.backlog.lock();
        for (hash, gas) in ran {
            backlog.ran(hash, *gas);
            if let Some(early) = backlog.get(hash).filter(|held| held.waits_in_log()) {
                self.wake_next(&early.signed);
            }
        }
    }

    /// Takes what the open block has just been offered, and the hashes of those that ran.
    pub fn note_skipped<'a>(&self, offers: &[Offer], ran: impl Iterator<Item = &'a B256>) {
        let (ran, mut backlog) = (HashSet::<_>::from_iter(ran), self.backlog.lock());
        for offer in offers.iter().filter(|offer| offer.waits_as.is_none() && !ran.contains(&offer.hash)) {
            backlog.get_mut(&offer.hash).into_iter().for_each(|held| held.was_skipped = true);
        }
    }

    pub fn senders(&self, offers: &[Offer]) -> Vec<Option<Address>> {
        let backlog = self.backlog.lock();
        offers.iter().map(|offer| backlog.get(&offer.hash).map(|held| held.signed.from)).collect()
    }

    pub fn final_block(&self) -> u64 {
        self.backlog.lock().final_block()
    }

    /// Goes by the accounts' states after that very block, so that all adapters keep the same.
    pub async fn finalize(self: &Arc<Self>, header: &Block, block: &Draft) -> Result<()> {
        if header.number <= self.final_block() {
            return Ok(());
        }
        let accounts = self.backlog.lock().take_ran(block);
        let states = self.states.after_block(header.number, accounts).await?;
        let mut backlog = self.backlog.lock();
        backlog.finalize(header, block, &states);
        let Some(head) = self.head.clone().current() else { return Ok(()) };
        let runnable = backlog.runnable(&states, &head);
        let due = runnable.into_iter().filter(|held| held.is_due(self.key.public())).map(|held| held.signed.hash);
        for hash in Vec::from_iter(due) {
            backlog.get_mut(&hash).into_iter().for_each(|held| self.resend(held));
        }
        Ok(())
    }

    /// Tries once, unless it is trying. One that waits in the log is sent again too, since only a transaction that was
    /// sent in its turn has room, and can be followed by later nonces.
    pub(super) fn resend(self: &Arc<Self>, held: &mut Held) {
        if mem::replace(&mut held.is_being_resent, true) {
            return;
        }
        let (pool, signed) = (self.clone(), held.signed.clone());
        tokio::spawn(async move {
            if let Ok(transaction) = decode(&signed.raw, pool.chain_id) {
                let account = pool.account(signed.from);
                let submission = Submission { signed: signed.clone(), transaction, account, is_resend: true };
                let sent = pool.send_in_turn(&submission, PATIENCE, &mut None).await;
                if sent.is_err_and(|error| error.code != RpcError::REFUSED) {
                    _ = timeout(PATIENCE, pool.renew(&submission)).await;
                }
            }
            if let Some(held) = pool.backlog.lock().get_mut(&signed.hash) {
                held.is_being_resent = false;
            }
        });
    }

    async fn renew(self: &Arc<Self>, submission: &Submission) -> Result<(), RpcError> {
        let Submission { signed, transaction, account, .. } = submission;
        let is_ageing = |held: &Held| held.is_kept() && !held.is_in_log() && held.skipped_ago() >= Some(RENEWAL_BLOCKS);
        if !self.backlog.lock().get(&signed.hash).is_some_and(is_ageing) {
            return Ok(());
        }
        let is_due = |head: &Block, state: &State| {
            check_limits(transaction, head).map_err(refused)?;
            let backlog = self.backlog.lock();
            backlog.check_free(signed, state, head)?;
            let has_no_gap = backlog.unused(signed.from, state, head) > signed.claim.nonce;
            Ok::<_, RpcError>(has_no_gap && backlog.get(&signed.hash).is_some_and(is_ageing))
        };
        let (mut turn, deadline) = (account.turn.lock().await, Instant::now() + PATIENCE);
        if self.at_head(signed.from, &mut self.head.clone(), &mut turn.state, deadline, is_due).await?? {
            self.send(&mut turn.sender, keeping_nonce(unix_ms()), submission, None).await?;
        }
        Ok(())
    }
}
