//! Settles whether a transaction was ordered.
//!
//! A promise proves that it was. That it was not takes a checkpoint past its expiry, and every entry of the slots in which
//! it was valid. The client reads those itself, from any nodes, which fetch from the ledger what they no longer hold.

use std::{sync::Arc, time::Duration};

use futures_util::StreamExt;
use tidewater_rules::{Certificate, Hash, Level, Promise, Slot, Transaction};
use tokio::time::{Instant, timeout};

use crate::{
    Client, Error, Rpc,
    client::poll,
    error::require,
    wire::{Cause, Finding, OutcomeOf, Progress},
};

/// Between two rounds of the nodes. Calls that fail together do not return together.
fn pause() -> Duration {
    Duration::from_millis(rand::random_range(250..375))
}

/// What has become of a transaction for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// With a promise that is final or settled.
    Ordered(Box<Promise>),
    /// It is not in the log and has expired, so its payload can safely be signed again.
    NeverOrdered,
}

/// What one node can prove at once.
enum Proof {
    Ordered(Box<Promise>),
    Expired(Arc<Certificate>),
}

impl Client {
    /// Whether a transaction went through, on no node's word. It waits until the transaction is final or has expired.
    ///
    /// [`Error::Unknown`] if the nodes bring the answer no nearer for as long as the client's timeout.
    pub async fn outcome(&self, transaction: &Transaction) -> Result<Outcome, Error> {
        self.outcome_of(transaction.id(), transaction.fields().expiry()).await
    }

    /// The same for a caller that has kept only the id and the expiry, which must be the transaction's own.
    pub async fn outcome_of(&self, id: Hash, expiry: Slot) -> Result<Outcome, Error> {
        let outcome = async {
            let proof = self.persist(|node| self.proof_from(node, id, expiry)).await?;
            self.conclude(proof, id, expiry).await
        };
        outcome.await.map_err(|last| Error::Unknown { id, expiry, broken: None, held: None, last: last.into() })
    }

    /// The outcome of a transaction that is said to have expired. It does not wait for that to come true.
    pub(crate) async fn outcome_now(&self, id: Hash, expiry: Slot) -> Result<Outcome, Error> {
        let round = || async {
            match self.ask(|node| self.proof_from(node, id, expiry)).await {
                Err(Error::Rpc(error)) if error.cause() == Cause::RateLimited => Err(error.into()),
                answer => Ok(Some(answer)),
            }
        };
        let proof = poll(Instant::now() + self.timeout, pause(), "no node has answered in time", round).await??;
        self.conclude(proof, id, expiry).await
    }

    /// Where a transaction is and when it reached each stage, from the node that knows most. Only a promise in it is
    /// verified.
    pub async fn progress(&self, id: Hash) -> Result<Progress, Error> {
        let mut answers =
            self.ask_all(|node| async move { self.progress_at(&node, OutcomeOf { id, expiry: None }).await });
        let (mut best, mut stages) = (answers.next().await.expect("a client has at least one node"), Vec::new());
        loop {
            // With a promise in hand, a silent node is not worth much waiting.
            let wait = if worth(&best).0.is_some() { self.patience } else { Duration::MAX };
            let Ok(Some(mut other)) = timeout(wait, answers.next()).await else { break };
            if worth(&other) > worth(&best) {
                std::mem::swap(&mut best, &mut other);
            }
            stages = other.ok().map(|other| other.stages).filter(|other| other.len() > stages.len()).unwrap_or(stages);
        }
        drop(answers);
        let mut best =
            best.map(|best| if stages.len() > best.stages.len() { Progress { stages, ..best } } else { best })?;
        if let Finding::Ordered { promise } = &best.finding {
            let why = format!("its promise of index {} has lost, and it may be ordered again", promise.index);
            let standing = self.standing(Promise::clone(promise)).await;
            best.finding =
                standing.map_or(Finding::Unknown { why }, |promise| Finding::Ordered { promise: promise.into() });
        }
        Ok(best)
    }

    pub(crate) async fn progress_at(&self, node: &Rpc, asked: OutcomeOf) -> Result<Progress, Error> {
        let progress: Progress = node.call("tw_outcome", asked).await?;
        if let Finding::Ordered { promise } = &progress.finding {
            require(promise.id == asked.id, "the promise is for another transaction")?;
            self.verify_promise(promise, Level::Saved).await?;
        }
        Ok(progress)
    }

    async fn proof_from(&self, node: Rpc, id: Hash, expiry: Slot) -> Result<Proof, Error> {
        let Progress { finding, checkpoint, .. } =
            self.progress_at(&node, OutcomeOf { id, expiry: Some(expiry) }).await?;
        let final_slot = checkpoint.header.slot;
        match finding {
            Finding::Ordered { promise } if promise.level() >= Level::Final => Ok(Proof::Ordered(promise)),
            _ if final_slot > expiry => {
                require(checkpoint.is_checkpoint(), "receipts do not make the log final")?;
                self.verify(&*checkpoint).await?;
                Ok(Proof::Expired(checkpoint))
            }
            Finding::Ordered { promise } => {
                Err(Error::timed_out(format!("it is saved at index {}, and not final yet", promise.index)))
            }
            _ => Err(Error::timed_out(format!("it can still be ordered: the final log is at slot {final_slot}"))),
        }
    }

    async fn conclude(&self, proof: Proof, id: Hash, expiry: Slot) -> Result<Outcome, Error> {
        let end = match proof {
            Proof::Ordered(promise) => return Ok(Outcome::Ordered(promise)),
            Proof::Expired(checkpoint) => checkpoint.header.first_index,
        };
        let Some(index) = self.search(id, expiry, end).await? else { return Ok(Outcome::NeverOrdered) };
        let promise = self.final_promise(index).await?;
        require(promise.id == id, "two final entries have one index")?;
        Ok(Outcome::Ordered(promise.into()))
    }

    /// Goes round the nodes until one answers, or the client's timeout has passed.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        question: impl Fn(Rpc) -> F,
    ) -> Result<T, Error> {
        let round = || async { self.ask(&question).await.map(Some) };
        poll(Instant::now() + self.timeout, pause(), "no node has answered in time", round).await
    }
}

/// Evidence ranks by its level, and then by its slot, since a lost promise is older than the one that replaces it. Any
/// evidence outranks a node's word.
fn worth(answer: &Result<Progress, Error>) -> (Option<(Level, Slot)>, u8) {
    match answer.as_ref().map(|progress| &progress.finding) {
        Ok(Finding::Ordered { promise }) => (Some((promise.level(), promise.fragment.slot)), 0),
        Ok(Finding::NeverOrdered) => (None, 4),
        Ok(Finding::Pending) => (None, 3),
        Ok(Finding::Unknown { .. }) => (None, 2),
        Err(Error::Unreachable { .. }) => (None, 0),
        Err(_) => (None, 1),
    }
}

/// A node that lacks a part of the log that is known to exist has failed, so that the next one is asked.
pub(crate) fn held<T>(node: &Rpc, answer: Option<T>) -> Result<T, Error> {
    answer.ok_or_else(|| node.no_answer("its log is behind"))
}
