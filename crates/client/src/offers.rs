//! Offers a transaction to gateways until one promises a position. [`crate::retry`] says when and where.

use std::{slice, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tidewater_rules::{Level, Promise, Refusal, Transaction};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    Client, Error, Outcome, Rpc,
    error::require,
    retry::{Attempts, Offer, Setback, Step},
    rpc::SMALL_CALL_BYTES,
    send::{Delivery, Failure},
    wire::{Cause, Submit},
};

/// A gateway may sit on a small transaction for this long at least, and then answers `unknown`, which takes another offer.
const LEAST_WAIT: Duration = Duration::from_secs(5);
/// What a gateway has for its answer, beyond the time for which it may sit on a transaction.
const ANSWER_TIME: Duration = Duration::from_millis(250);

/// What the offers that have failed come to.
#[derive(Default)]
struct Setbacks {
    /// The most telling.
    error: Option<Error>,
    said_expired: bool,
}

impl Setbacks {
    fn add(&mut self, error: Error) {
        self.said_expired |= is_too_late(&error);
        let says_little = matches!(error, Error::Unreachable { .. } | Error::Refused(Refusal::NotAGateway));
        // An application's reason says more than another gateway's trouble.
        if self.error.as_ref().is_none_or(|last| !says_little && !has_cause(last, Cause::NotAdmitted)) {
            self.error = Some(error);
        }
    }
}

impl Client {
    pub(crate) async fn place(&self, delivery: &mut Delivery<'_>, level: Level) -> Result<Promise, Failure> {
        let mut setbacks = Setbacks::default();
        if let Some(promise) = self.keep_offering(delivery, level, &mut setbacks).await? {
            delivery.has_left = true;
            return Ok(promise);
        }
        let found = if delivery.has_left { Box::pin(self.last_look(delivery)).await } else { None };
        let untried = || Error::timed_out("earlier large transactions have taken all its time");
        found.ok_or_else(|| Failure::Unproved(setbacks.error.unwrap_or_else(untried)))
    }

    /// `None` once the time is up, or every gateway has had its last word.
    async fn keep_offering(
        &self,
        delivery: &mut Delivery<'_>,
        level: Level,
        setbacks: &mut Setbacks,
    ) -> Result<Option<Promise>, Failure> {
        let (transaction, bytes) = (delivery.transaction, delivery.transaction.bytes().len());
        // A large transaction is offered to one gateway at a time, since two copies would split a slow line.
        let is_large = !is_small(transaction);
        let is_hedged = level == Level::Saved && !is_large && delivery.broken.is_none();
        let (mut attempts, mut calls, mut turn) = (None::<Attempts>, FuturesUnordered::new(), None);
        let mut last_place = 0;
        while attempts.is_none() || Instant::now() < delivery.deadline {
            if is_large && turn.is_none() {
                let renewal = if attempts.is_none() { self.timeout } else { Duration::ZERO };
                turn = Box::pin(self.uploads.turn(2 * bytes, &mut delivery.deadline, renewal)).await;
                if turn.is_none() {
                    break;
                }
            }
            let (attempts, step) = match &mut attempts {
                Some(attempts) if is_large && !calls.is_empty() => {
                    (attempts, Step::WaitUntil(delivery.deadline - self.made))
                }
                Some(attempts) => {
                    if attempts.gateways() == self.node_count() && std::mem::take(&mut setbacks.said_expired) {
                        turn = None;
                        match Box::pin(self.search_log(delivery)).await {
                            Err(Failure::Unproved(error)) => setbacks.error = Some(error),
                            proved => return proved.map(Some),
                        }
                        continue;
                    }
                    let (mut retries, now) = self.retries();
                    let step = retries.next(now, attempts);
                    (attempts, step)
                }
                None => {
                    let (mut retries, now) = self.retries();
                    let (begun, offer) = retries.begin(now, bytes, self.patience, is_hedged);
                    (attempts.insert(begun), Step::Offer(offer))
                }
            };
            let until = match step {
                Step::Offer(offer) => {
                    // A gateway that has not answered holds the transaction, for all that the client knows.
                    (delivery.is_held, last_place) = (delivery.is_held || !calls.is_empty(), offer.place);
                    let doubled = || self.patience * (1 << (attempts.offers_to(offer.place) - 1).min(3));
                    let wait = if is_large { doubled() } else { self.patience.max(LEAST_WAIT) };
                    calls.push(self.offer(offer, transaction, level, wait));
                    continue;
                }
                Step::WaitUntil(until) => delivery.deadline.min(self.made + until),
                Step::GiveUp => break,
            };
            turn.take_if(|_| calls.is_empty());
            let (offer, answer) = tokio::select! {
                biased;
                Some(answer) = calls.next() => answer,
                () = sleep_until(until) => continue,
            };
            let error = match answer {
                Ok(promise) if delivery.may_keep(&promise) => {
                    turn.iter_mut().for_each(|turn| turn.note_saved());
                    self.note_promise(attempts, offer, level);
                    return Ok(Some(promise));
                }
                Ok(_) => self.node(offer.place).no_answer("it shows the promise that was broken"),
                Err(error) => error,
            };
            self.note_setback(delivery, attempts, offer, &error);
            if setbacks.error.is_none() {
                Transaction::check_each(self.verifier().chain(), slice::from_ref(transaction))[0]
                    .map_err(Failure::Proved)?;
            }
            setbacks.add(error);
        }
        if let Some(attempts) = attempts.filter(|_| !calls.is_empty()) {
            delivery.has_left = true;
            let silent = self.node(last_place).no_answer("it has not answered in time");
            // A refusal says more than an offer that the deadline has cut short.
            if matches!(setbacks.error, None | Some(Error::Unreachable { .. })) {
                setbacks.error = Some(silent);
            }
            let (mut retries, now) = self.retries();
            retries.note_timeout(now, &attempts);
        }
        Ok(None)
    }

    fn note_promise(&self, attempts: &Attempts, offer: Offer, level: Level) {
        let (mut retries, now) = self.retries();
        retries.note_promise(now, attempts, offer);
        // The wait for a higher level begins at a gateway that is known to answer, and to have the entry.
        self.use_place(offer.place);
        if offer.needs_new_connection {
            self.node(offer.place).reconnect();
            self.pipeline(offer.place, level).reconnect();
        }
    }

    fn note_setback(&self, delivery: &mut Delivery<'_>, attempts: &mut Attempts, offer: Offer, error: &Error) {
        let setback = match Setback::of(error) {
            // A gateway that went down while it held the transaction may come back with the answer.
            Setback::Unreached(_) => Setback::Unreached(delivery.is_held),
            setback => {
                (delivery.has_left, delivery.is_held) = (true, delivery.is_held || !says_not_taken(error));
                setback
            }
        };
        let (mut retries, now) = self.retries();
        retries.note_setback(now, attempts, offer, setback);
    }

    /// The gateway may sit on the transaction for `wait`. A large one has a connection of its own, so as to hold up no other.
    async fn offer(
        &self,
        offer: Offer,
        transaction: &Transaction,
        level: Level,
        wait: Duration,
    ) -> (Offer, Result<Promise, Error>) {
        let node = self.node(offer.place);
        let checked = async {
            let promise = if is_small(transaction) && !offer.needs_new_connection {
                self.pipeline(offer.place, level).offer(transaction, wait).answer().await?
            } else {
                let node = if offer.needs_new_connection { node.reconnected() } else { node.clone() };
                let (call, bytes) = (Submit::new(transaction, level, wait), 2 * transaction.bytes().len());
                // It seldom runs, so the many sends that wait do not each hold its room.
                Box::pin(node.upload("tw_submit", call, bytes, wait + ANSWER_TIME)).await?
            };
            self.check_offered(node, promise, transaction, level).await
        };
        (offer, checked.await)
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

    /// For a transaction that is said to have expired.
    async fn search_log(&self, delivery: &Delivery<'_>) -> Result<Promise, Failure> {
        let outcome = self.outcome_now(delivery.transaction.id(), delivery.transaction.fields().last_slot());
        match timeout_at(delivery.deadline, outcome).await {
            Ok(Ok(Outcome::Ordered(promise))) => Ok(*promise),
            Ok(Ok(Outcome::NeverOrdered)) => Err(Failure::Proved(Refusal::Expired)),
            Ok(Err(error)) => Err(Failure::Unproved(error)),
            Err(_) => Err(Failure::Unproved(Error::timed_out("the search of the log has timed out"))),
        }
    }

    /// Asks all nodes at once, since no time is left for one that is silent.
    async fn last_look(&self, delivery: &Delivery<'_>) -> Option<Promise> {
        {
            let (mut retries, now) = self.retries();
            retries.may_look_up(now).then_some(())?;
        }
        let mut lookups = self.ask_all(|node| self.lookup_at(node, delivery.transaction.id()));
        let deadline = Instant::now() + self.patience;
        while let Ok(Some(answer)) = timeout_at(deadline, lookups.next()).await {
            if let Some(promise) = answer.ok().flatten().filter(|promise| delivery.may_keep(promise)) {
                return Some(promise);
            }
        }
        None
    }
}

fn is_small(transaction: &Transaction) -> bool {
    2 * transaction.bytes().len() <= SMALL_CALL_BYTES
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
