//! Signing and submitting.
//!
//! A refusal is unsigned, and speaks of one submission to one gateway. So once a transaction's bytes have left, only a
//! promise or the final log ends the doubt about it.

use std::{slice, time::Duration};

use futures_util::StreamExt;
use tidewater_rules::{Level, Promise, Refusal, SecretKey, Transaction};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::{
    Client, Error, Outcome, Rpc,
    error::require,
    late::{LATE_TIME, Late},
    rpc::SMALL_CALL_BYTES,
    wire::{Cause, Hex, Submit, fits_a_claim},
};

/// How far ahead of the chain an expiry is set. Of the 30 slots allowed, 10 are left for gateways that trail.
pub(crate) const EXPIRY_SLOTS: u64 = 20;
/// The least pause between two rounds of the nodes.
const PAUSE: Duration = Duration::from_millis(50);
/// How long one wait for a higher level lasts, before the next node is asked.
const POLL: Duration = Duration::from_secs(4);

/// A transaction, and what is known of it beyond any one round of the gateways.
struct Delivery<'a> {
    transaction: &'a Transaction,
    deadline: Instant,
    /// Whether its bytes may have reached a node.
    has_left: bool,
    /// Whether a gateway has promised it a position or left it unanswered, and so is worth waiting for.
    is_held: bool,
    /// Its last promise that has lost.
    broken: Option<Box<Promise>>,
    /// The one that it has since, whose level is too low.
    held: Option<Box<Promise>>,
}

/// Why a delivery has no promise of the level asked for.
enum Failure {
    /// It is not in the log, and never can be.
    Proved(Refusal),
    Unproved(Error),
}

impl Delivery<'_> {
    /// A node that is behind still shows a promise that is known to be broken. A later fragment can fill an index that it left vacant.
    fn may_keep(&self, promise: &Promise) -> bool {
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
        let (id, deadline) = (delivery.transaction.id(), delivery.deadline);
        let mut promise = self.place(delivery, level.min(Level::Saved)).await?;
        while promise.level() < level {
            let started = Instant::now();
            if started >= deadline {
                let why = format!("it was saved at index {}, and the wait for more has timed out", promise.index);
                delivery.held = Some(promise.into());
                return Err(Failure::Unproved(Error::timed_out(why)));
            }
            let look = async {
                match self.promise_at(promise.index, level, POLL).await {
                    Ok(Some(winner)) => Some(winner).filter(|winner| winner.id == id),
                    // On a quiet chain, no other entry takes the index of a promise that has lost.
                    _ => {
                        self.move_on();
                        self.standing(promise.clone()).await
                    }
                }
            };
            match timeout_at(deadline, look).await {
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
            sleep_until(deadline.min(started + 4 * PAUSE)).await;
        }
        Ok(promise)
    }

    /// Goes round the gateways until one promises a position.
    async fn place(&self, delivery: &mut Delivery<'_>, level: Level) -> Result<Promise, Failure> {
        let (transaction, deadline) = (delivery.transaction, delivery.deadline);
        let (mut failure, mut patience, mut is_checked) = (None::<Error>, self.patience, false);
        let mut late = Late::new(self);
        loop {
            let (mut pause, mut said_expired) = (None::<u64>, false);
            for (place, node) in self.round() {
                let wait = patience.min(deadline.saturating_duration_since(Instant::now()));
                let offer = async {
                    let (call, turn) = self.offer(place, transaction, level, wait);
                    let (_, promise) = late.turn(call, turn).await.ok_or_else(|| node.silent(turn))??;
                    self.check_offered(&node, promise, transaction, level).await
                };
                // Checking its promise can take a round of the nodes.
                let offered = timeout_at(deadline + self.patience + 5 * PAUSE, offer).await;
                let error = match offered.unwrap_or_else(|_| Err(node.no_answer("no promise has been checked in time")))
                {
                    Ok(promise) if delivery.may_keep(&promise) => {
                        delivery.has_left = true;
                        return Ok(promise);
                    }
                    Ok(_) => node.no_answer("it shows the promise that was broken"),
                    Err(error) => error,
                };
                self.leave(place);
                if !std::mem::replace(&mut is_checked, true) {
                    let verdicts = Transaction::check_each(self.verifier().chain(), slice::from_ref(transaction));
                    verdicts[0].map_err(Failure::Proved)?;
                }
                let is_unreachable = matches!(error, Error::Unreachable { .. });
                delivery.has_left |= !is_unreachable;
                delivery.is_held |= !is_unreachable && !says_not_taken(&error);
                said_expired |= is_too_late(&error);
                // A gateway that went down while it held the transaction may come back with the answer.
                let returning = delivery.is_held && is_unreachable;
                pause = pause.into_iter().chain(error.retry_after_ms()).chain(returning.then_some(250)).min();
                // That refusal takes a while, so the last offer ends before it comes.
                let is_cut_short =
                    Instant::now() >= deadline && matches!(failure, Some(Error::Refused(Refusal::PredecessorMissing)));
                // An application's reason says more than another gateway's trouble.
                let hides_reason = failure.as_ref().is_some_and(|last| has_cause(last, Cause::NotAdmitted));
                if failure.is_none()
                    || !(is_unreachable
                        || is_cut_short
                        || hides_reason
                        || matches!(error, Error::Refused(Refusal::NotAGateway)))
                {
                    failure = Some(error);
                }
                if Instant::now() >= deadline {
                    break;
                }
            }
            if said_expired {
                let outcome = self.outcome_now(transaction.id(), transaction.fields().last_slot());
                match timeout_at(deadline, outcome).await {
                    Ok(Ok(Outcome::Ordered(promise))) => return Ok(*promise),
                    Ok(Ok(Outcome::NeverOrdered)) => return Err(Failure::Proved(Refusal::Expired)),
                    Ok(Err(error)) => failure = Some(error),
                    Err(_) => failure = Some(Error::timed_out("the search of the log has timed out")),
                }
            }
            let resume = pause.map(|ms| Instant::now() + Duration::from_millis(ms.min(5_000)).max(PAUSE));
            let Some(resume) = resume.filter(|resume| *resume < deadline) else { break };
            sleep_until(resume).await;
            patience = (2 * patience).min(8 * self.patience);
        }
        let found = if delivery.has_left { self.last_look(delivery).await } else { None };
        found.ok_or_else(|| Failure::Unproved(failure.expect("a client has at least one node")))
    }

    /// Asks all nodes at once, since no time is left for one that is silent.
    async fn last_look(&self, delivery: &Delivery<'_>) -> Option<Promise> {
        let mut lookups = self.ask_all(|node| self.lookup_at(node, delivery.transaction.id()));
        let deadline = Instant::now() + self.patience;
        while let Ok(Some(answer)) = timeout_at(deadline, lookups.next()).await {
            if let Some(promise) = answer.ok().flatten().filter(|promise| delivery.may_keep(promise)) {
                return Some(promise);
            }
        }
        None
    }

    pub(crate) async fn check_offered(
        &self,
        node: &Rpc,
        promise: Promise,
        transaction: &Transaction,
        level: Level,
    ) -> Result<Promise, Error> {
        require(promise.id == transaction.id(), "the promise is for another transaction")?;
        match self.verify_promise(&promise, level).await {
            Ok(()) => Ok(promise),
            Err(invalid @ Error::Invalid(_)) => Err(invalid),
            // Checking can take a call for an epoch, whose failure must not pass for that of the submission.
            Err(error) => Err(node.no_answer(format!("its promise cannot be checked: {error}"))),
        }
    }

    /// The call that lets a gateway sit on a transaction for `wait`, and the length of its turn. A large one has its turn for as
    /// long as it runs, since two at once would split a slow line. It has a connection of its own, so as to hold up no other.
    fn offer<'a>(
        &'a self,
        place: usize,
        transaction: &'a Transaction,
        level: Level,
        wait: Duration,
    ) -> (impl Future<Output = Result<(usize, Promise), Error>> + use<'a>, Duration) {
        let (node, bytes, limit) = (self.node(place), 2 * transaction.bytes().len(), wait + 5 * PAUSE);
        let is_small = bytes <= SMALL_CALL_BYTES;
        let call = async move {
            let promise = if is_small {
                let answer = self.pipeline(place, level).offer(transaction, wait).answer();
                timeout(limit + LATE_TIME, answer).await.map_err(|_| node.silent(limit + LATE_TIME))??
            } else {
                let timeout_ms = Some(wait.as_millis() as u64);
                let submit = Submit { transaction: Hex(transaction.bytes().clone()), wait: level, timeout_ms };
                Box::pin(node.upload("tw_submit", submit, bytes, limit)).await?
            };
            Ok((place, promise))
        };
        (call, if is_small { limit } else { Duration::MAX })
    }
}

fn says_not_taken(error: &Error) -> bool {
    matches!(error, Error::Refused(_)) || has_cause(error, Cause::RateLimited) || has_cause(error, Cause::NotAdmitted)
}

fn has_cause(error: &Error, cause: Cause) -> bool {
    matches!(error, Error::Rpc(error) if error.cause() == cause)
}

/// Whether a gateway says that the transaction has expired, or that it has and may have been ordered before.
fn is_too_late(error: &Error) -> bool {
    match error {
        Error::Refused(refusal) => *refusal == Refusal::Expired,
        Error::Rpc(error) => error.cause() == Cause::Unknown && error.data.retry_after_ms.is_none(),
        _ => false,
    }
}
