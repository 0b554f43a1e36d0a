//! Signing and submitting.

use std::time::Duration;

use tidewater_rules::{Level, Promise, Refusal, SLOT_MS, SecretKey, Slot, Transaction};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    Client, Error, Rpc,
    error::require,
    unix_ms,
    wire::{Cause, Hex, Submit},
};

/// How far ahead of the chain an expiry is set. Of the 30 slots allowed, 10 are left for gateways that trail.
const EXPIRY_SLOTS: Slot = 20;
/// How long a node's word on the slot is used.
const SLOT_AGE: Duration = Duration::from_secs(4);
/// The least pause between two rounds of the nodes.
const PAUSE: Duration = Duration::from_millis(50);
/// How long one wait for a higher level lasts, before the next node is asked.
const POLL: Duration = Duration::from_secs(4);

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
        let promise = self.submit(&transaction, level).await?;
        Ok((transaction, promise))
    }

    /// Signs a transaction that stays valid for about 40 s.
    pub async fn sign(&self, key: &SecretKey, nonce: u64, payload: &[u8]) -> Result<Transaction, Error> {
        let expiry = self.current_slot().await? + EXPIRY_SLOTS;
        Transaction::sign(self.verifier().chain(), key, nonce, expiry, payload).map_err(Error::Refused)
    }

    /// The local clock alone will not do: it may be wrong, and the chain runs ahead of it when leaders fail.
    async fn current_slot(&self) -> Result<Slot, Error> {
        let known = self.slot.lock().unwrap().filter(|(at, _)| at.elapsed() < SLOT_AGE);
        if let Some((at, slot)) = known {
            return Ok(slot + at.elapsed().as_millis() as u64 / SLOT_MS);
        }
        let genesis = self.verifier().genesis();
        let clock = genesis.slot_at(unix_ms());
        let slot = match self.ask(|node| self.status_of(node, self.patience)).await {
            // The cap keeps a node from obtaining a transaction that it can hold back for long.
            Ok(status) => status.slot.max(status.clock_slot).min(clock + genesis.lookahead_slots),
            Err(error @ Error::WrongChain { .. }) => return Err(error),
            Err(_) => return Ok(clock),
        };
        *self.slot.lock().unwrap() = Some((Instant::now(), slot));
        Ok(slot)
    }

    /// Submits a signed transaction, and returns a verified promise of at least `level`.
    ///
    /// [`Error::Refused`] means that every gateway tried said no. If any attempt went unanswered, the error is
    /// [`Error::Unknown`] instead, and submitting the same transaction again is safe.
    pub async fn submit(&self, transaction: &Transaction, level: Level) -> Result<Promise, Error> {
        let (id, deadline) = (transaction.id(), Instant::now() + self.timeout);
        let mut promise = self.place(transaction, level.min(Level::Saved), deadline).await?;
        while promise.level() < level {
            let started = Instant::now();
            match timeout_at(deadline, self.promise_at(promise.index, level, POLL)).await {
                Ok(Ok(Some(winner))) if winner.id == id => return Ok(winner),
                Ok(Ok(Some(_))) => {
                    // The report only speeds up the conviction, so its failure changes nothing here.
                    let _ = timeout_at(deadline, self.report(&promise)).await;
                    match self.place(transaction, Level::Saved, deadline).await {
                        Ok(again) => promise = again,
                        Err(Error::Refused(_)) => return Err(Error::Lost(promise.into())),
                        Err(error) => return Err(error),
                    }
                }
                Ok(_) => self.move_on(),
                Err(_) => {}
            }
            if Instant::now() >= deadline {
                let why = format!("it was saved at index {}, and the wait for more has timed out", promise.index);
                return Err(Error::Unknown { id, last: Error::timed_out(why).into() });
            }
            sleep_until(deadline.min(started + 4 * PAUSE)).await;
        }
        Ok(promise)
    }

    /// Goes round the gateways until one promises a position.
    async fn place(&self, transaction: &Transaction, level: Level, deadline: Instant) -> Result<Promise, Error> {
        let (mut uncertain, mut failure, mut patience) = (false, None::<Error>, self.patience);
        loop {
            let mut pause = None::<u64>;
            for (place, node) in self.round() {
                let wait = patience.min(deadline.saturating_duration_since(Instant::now()));
                let error = match self.offer(&node, transaction, level, wait).await {
                    Ok(promise) => return Ok(promise),
                    Err(error) => error,
                };
                self.leave(place);
                let not_taken = match &error {
                    Error::Refused(_) | Error::Unreachable { .. } => true,
                    Error::Rpc(error) => error.cause() == Cause::RateLimited,
                    _ => false,
                };
                uncertain |= !not_taken;
                // A gateway that went down while it held the transaction may come back with the answer.
                let returning = uncertain && matches!(error, Error::Unreachable { .. });
                pause = pause.into_iter().chain(error.retry_after_ms()).chain(returning.then_some(250)).min();
                if failure.is_none()
                    || !matches!(error, Error::Unreachable { .. } | Error::Refused(Refusal::NotAGateway))
                {
                    failure = Some(error);
                }
                if Instant::now() >= deadline {
                    break;
                }
            }
            let resume = pause.map(|ms| Instant::now() + Duration::from_millis(ms.min(5_000)).max(PAUSE));
            let Some(resume) = resume.filter(|resume| *resume < deadline) else { break };
            sleep_until(resume).await;
            patience = (2 * patience).min(8 * self.patience);
        }
        let last = failure.expect("a client has at least one node");
        if !uncertain {
            return Err(last);
        }
        match timeout_at(Instant::now() + self.patience, self.lookup(transaction.id())).await {
            Ok(Ok(Some(promise))) => Ok(promise),
            _ => Err(Error::Unknown { id: transaction.id(), last: last.into() }),
        }
    }

    async fn offer(
        &self,
        node: &Rpc,
        transaction: &Transaction,
        level: Level,
        wait: Duration,
    ) -> Result<Promise, Error> {
        let timeout_ms = Some(wait.as_millis() as u64);
        let submit = Submit { transaction: Hex(transaction.bytes().clone()), wait: level, timeout_ms };
        let promise: Promise = node.call_within("tw_submit", submit, wait + 5 * PAUSE).await?;
        require(promise.id == transaction.id(), "the promise is for another transaction")?;
        self.verify_promise(&promise, level).await?;
        Ok(promise)
    }
}
