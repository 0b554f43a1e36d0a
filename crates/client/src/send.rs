//! Signing and submitting.
//!
//! A refusal is unsigned, and speaks of one submission to one gateway. So once a transaction's bytes have left, only a
//! promise or the final log ends the doubt about it.

use std::time::Duration;

use tidewater_rules::{Level, Promise, Refusal, SecretKey, Transaction};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Error, wire::fits_a_claim};

/// How far ahead of the chain an expiry is set. Of the 30 slots allowed, 10 are left for gateways that trail.
pub(crate) const EXPIRY_SLOTS: u64 = 20;
/// The least time between two waits for a higher level.
const PAUSE: Duration = Duration::from_millis(200);
/// How long one wait for a higher level lasts, before the next node is asked.
const POLL: Duration = Duration::from_secs(4);

/// A transaction, and what is known of it beyond any one round of the gateways.
pub(crate) struct Delivery<'a> {
    pub transaction: &'a Transaction,
    pub deadline: Instant,
    /// Whether its bytes may have reached a node.
    pub has_left: bool,
    /// Whether a gateway has promised it a position or left it unanswered, and so is worth waiting for.
    pub is_held: bool,
    /// Its last promise that has lost.
    pub broken: Option<Box<Promise>>,
    /// The one that it has since, whose level is too low.
    held: Option<Box<Promise>>,
}

/// Why a delivery has no promise of the level asked for.
pub(crate) enum Failure {
    /// It is not in the log, and never can be.
    Proved(Refusal),
    Unproved(Error),
}

impl Delivery<'_> {
    /// A node that is behind still shows a promise that is known to be broken. A later fragment can fill an index that it left vacant.
    pub fn may_keep(&self, promise: &Promise) -> bool {
        self.broken.as_ref().is_none_or(|broken| {
            broken.index != promise.index || broken.fragment.position() < promise.fragment.position()
        })
    }

    fn verdict(self, failure: Failure) -> Error {
        let (id, expiry) = (self.transaction.id(), self.transaction.fields().expiry());
        match (failure, self.broken) {
            (Failure::Proved(_), Some(broken)) => Error::Lost(broken),
            (Failure::Proved(refusal), None) => Error::Refused(refusal),
            (Failure::Unproved(last), _) if !self.has_left => last,
            (Failure::Unproved(last), broken) => {
                Error::Unknown { id, expiry, broken, held: self.held, last: last.into() }
            }
        }
    }
}

impl Client {
    /// Signs a transaction, submits it, and returns it with a verified promise of at least `level`.
    pub async fn send(
        &self,
        key: &SecretKey,
        nonce: u64,
        payload: &[u8],
        level: Level,
    ) -> Result<(Transaction, Promise), Error> {
        let transaction = self.sign(key, nonce, payload).await?;
        let promise = self.submit_new(&transaction, level).await?;
        Ok((transaction, promise))
    }

    /// Signs a transaction that stays valid for about 40 s.
    pub async fn sign(&self, key: &SecretKey, nonce: u64, payload: &[u8]) -> Result<Transaction, Error> {
        let expiry = self.current_slot().await? + EXPIRY_SLOTS;
        Transaction::sign(self.verifier().chain(), key, nonce, expiry, payload).map_err(Error::Refused)
    }

    /// Submits a signed transaction, and returns a verified promise of at least `level`.
    ///
    /// [`Error::Refused`] and [`Error::Lost`] are proved: the transaction is not in the log, and never can be. Every other
    /// failure is [`Error::Unknown`], and submitting the same transaction again is safe. A transaction that has expired
    /// gets its promise if it was ever ordered, from the ledger if need be.
    pub async fn submit(&self, transaction: &Transaction, level: Level) -> Result<Promise, Error> {
        self.deliver(transaction, level, true).await
    }

    /// [`Client::submit`] for a transaction that has been sent nowhere yet. If no connection to any node can be made,
    /// it still has not, and the error is [`Error::Unreachable`].
    pub async fn submit_new(&self, transaction: &Transaction, level: Level) -> Result<Promise, Error> {
        self.deliver(transaction, level, false).await
    }

    pub(crate) async fn deliver(
        &self,
        transaction: &Transaction,
        level: Level,
        has_left: bool,
    ) -> Result<Promise, Error> {
        let deadline = Instant::now() + self.timeout;
        let mut delivery = Delivery { transaction, deadline, has_left, is_held: false, broken: None, held: None };
        self.follow(&mut delivery, level).await.map_err(|failure| delivery.verdict(failure))
    }

    /// Gets a promise, and another whenever one is broken, until one reaches `level`.
    async fn follow(&self, delivery: &mut Delivery<'_>, mut level: Level) -> Result<Promise, Failure> {
        let mut promise = self.place(delivery, level.min(Level::Saved)).await?;
        let (id, deadline) = (delivery.transaction.id(), delivery.deadline);
        let (mut is_final, mut has_failed) = (false, false);
        while promise.level() < level {
            let started = Instant::now();
            if started >= deadline {
                let why = format!("it was saved at index {}, and the wait for more has timed out", promise.index);
                delivery.held = Some(promise.into());
                return Err(Failure::Unproved(Error::timed_out(why)));
            }
            // One that can still be broken must not queue behind those that wait for a block.
            let (step, waits) = match level == Level::Final || !is_final && self.settled_waits.is_busy() {
                true => (Level::Final, &self.final_waits),
                false => (Level::Settled, &self.settled_waits),
            };
            let had_failed = has_failed;
            let look = async {
                let answer = self.promise_at(promise.index, step, POLL.saturating_sub(started.elapsed())).await;
                has_failed = answer.is_err();
                match answer {
                    Ok(Some(winner)) => {
                        self.fetch_paths_after(&winner);
                        Some(winner).filter(|winner| winner.id == id)
                    }
                    // On a quiet chain, no other entry takes the index of a promise that has lost.
                    _ => {
                        self.move_on();
                        self.standing(promise.clone()).await
                    }
                }
            };
            let found = timeout_at(deadline, waits.share(&promise, had_failed, Box::pin(look))).await;
            is_final |= matches!(&found, Ok(Some(kept)) if kept.index == promise.index && kept.level() >= Level::Final);
            match found {
                Ok(Some(kept)) if kept.index == promise.index && !fits_a_claim(&kept) => level = Level::Settled,
                Ok(Some(kept)) if kept.index == promise.index && kept.level() >= level => return Ok(kept),
                Ok(Some(kept)) if kept.index == promise.index => promise = kept,
                // A later fragment is no proof against the earlier one until it is final.
                Ok(Some(moved)) if moved.level() < Level::Final => {}
                Ok(_) => {
                    // The report only speeds up the conviction, so its failure changes nothing here.
                    let _ = timeout_at(deadline, self.report(&promise)).await;
                    (delivery.broken, delivery.is_held) = (Some(promise.into()), true);
                    promise = self.place(delivery, Level::Saved).await?;
                    continue;
                }
                Err(_) => {}
            }
            sleep_until(deadline.min(started + PAUSE)).await;
        }
        Ok(promise)
    }
}
