//! Saves a transaction before its turn, where waiting for the earlier nonces would keep them from coming.
//!
//! A batch is answered whole, and ethers batches whatever calls it has. So it may need a read of the very batch that waits
//! before it can sign the missing nonce.

use std::{sync::Arc, time::Duration};

use tidewater_client::{Sent, unix_ms};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

use super::{Pending, Pool, Submission, states::State};
use crate::{
    block::Block,
    carry::{WAITING_RULES, waiting_nonce},
    driver::RETRY_PAUSE,
    error::RpcError,
    reader::PATIENCE,
};

/// How long the pool knows such a transaction, which is well beyond the blocks that it waits in.
const KNOWN_TIME: Duration = Duration::from_secs(60);

impl Pool {
    /// `None` if it cannot wait in the log, for the chain's rules or for lack of room. Then nothing was sent.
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
        let room = self.ahead_room.clone().try_acquire_many_owned(raw.len() as u32);
        let (true, Ok(room)) = (can_wait, room) else { return Ok(None) };
        account.queue.lock().check_free(claim.nonce, *hash)?;
        let (pending, sent) = self.send(&mut turn.sender, waiting_nonce(unix_ms()), submission).await?;
        self.ahead.lock().entry(*hash).or_default().push(pending.clone());
        account.queue.lock().ahead.insert(claim.nonce, (*hash, *claim));
        tokio::spawn(self.clone().see_through(submission.clone(), pending.clone(), sent, room));
        Ok(Some(pending))
    }

    async fn has_waiting(&self) -> bool {
        let Some(closed) = self.head.borrow().as_ref().and_then(|head| head.origin.cursor()) else { return false };
        let rules = self.client.checked(|verifier| verifier.schedule().rules(closed.position().slot)).await;
        rules.is_ok_and(|rules| rules >= WAITING_RULES)
    }

    async fn see_through(
        self: Arc<Self>,
        submission: Submission,
        ahead: Arc<Pending>,
        sent: Sent,
        room: OwnedSemaphorePermit,
    ) {
        ahead.resolve(sent.promise().await);
        if ahead.saved().await.is_ok()
            && let Some(again) = self.send_again(&submission).await
        {
            drop(room);
            again.has_left.wait().await;
        }
        let mut all = self.ahead.lock();
        let entries = all.entry(submission.hash).or_default();
        entries.retain(|other| !Arc::ptr_eq(other, &ahead));
        if entries.is_empty() {
            submission.account.queue.lock().ahead.remove(&submission.claim.nonce);
            all.remove(&submission.hash);
        }
        _ = ahead.has_left.set(());
    }

    /// A waiting entry runs only at a block's end. With a second one in its turn, the account's later nonces need not wait.
    async fn send_again(self: &Arc<Self>, submission: &Submission) -> Option<Arc<Pending>> {
        let deadline = Instant::now() + KNOWN_TIME;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            match self.send_in_turn(submission, left).await {
                Ok(again) => return Some(again),
                Err(_) if self.is_nonce_used(submission).await => return None,
                // No other refusal stops the first entry from running.
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
        None
    }

    async fn is_nonce_used(&self, Submission { from, claim, .. }: &Submission) -> bool {
        let is_used = |_: &Block, state: &State| state.nonce > claim.nonce;
        let (mut heads, deadline) = (self.head.clone(), Instant::now() + PATIENCE);
        self.at_head(*from, &mut heads, &mut None, deadline, is_used).await.unwrap_or(false)
    }
}
