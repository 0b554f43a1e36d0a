//! Balances, the fate of a promise, and compensation.

use std::time::Duration;

use tidewater_inbox::{Fate, Page, Query};
use tidewater_rules::{Block, Promise, PublicKey, Transaction};
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error,
    error::require,
    rpc::CALL_TIME,
    wire::{ClaimFor, FateOf, Hex, Judgement, LedgerQuery, LedgerState},
};

/// A node that asks the ledger on the client's behalf may have to wait for it several times.
const LEDGER_TIME: Duration = CALL_TIME.saturating_mul(4);
const POLL: Duration = Duration::from_millis(500);

impl Client {
    /// Part of the ledger's state, proved against the block that is returned with it.
    ///
    /// No proof can show that a block is the latest. Its `time_ms` says how old it is.
    pub async fn ledger(&self, query: Query) -> Result<(Block, Page), Error> {
        self.ask(|node| async move {
            let state: LedgerState =
                node.call_within("tw_ledger", LedgerQuery { query: Some(query) }, LEDGER_TIME).await?;
            self.verifier().check(&*state.block)?;
            Ok((state.block.value, state.answer.verify(&query, &state.block.value)?))
        })
        .await
    }

    /// A key's balance on the base ledger, as of the block that is returned with it.
    pub async fn balance(&self, key: PublicKey) -> Result<(Block, u64), Error> {
        let (block, page) = self.ledger(Query::account(key)).await?;
        Ok((block, page.accounts.first().map_or(0, |account| account.balance)))
    }

    /// What has become of a promise as of the ledger's latest block.
    pub async fn fate(&self, promise: &Promise) -> Result<Fate, Error> {
        self.checked(|verifier| verifier.promise(promise)).await?;
        self.ask(|node| async move {
            let asked = FateOf { promise: promise.clone() };
            let judgement: Judgement = node.call_within("tw_fate", asked, LEDGER_TIME).await?;
            let fate = self.checked(|verifier| judgement.derive(promise, &verifier.schedule())).await?;
            require(fate == judgement.fate, "the evidence shows another fate")?;
            Ok(fate)
        })
        .await
    }

    /// Claims compensation for a promise, which is paid to the transaction's sender when the claim window closes.
    ///
    /// It reports the promise, waits for its position to settle, and returns once a block proves one of
    /// [`Fate::Claimed`], [`Fate::Paid`] or, if the promise was kept after all, [`Fate::Settled`]. Calling it twice is safe.
    pub async fn claim(&self, promise: &Promise, transaction: &Transaction) -> Result<Fate, Error> {
        require(promise.id == transaction.id(), "the promise is for another transaction")?;
        let claim = &ClaimFor { promise: promise.clone(), transaction: Hex(transaction.bytes().clone()) };
        let deadline = Instant::now() + self.timeout;
        loop {
            let failure = match self.fate(promise).await {
                Ok(fate @ (Fate::Claimed { .. } | Fate::Paid { .. } | Fate::Settled)) => return Ok(fate),
                Ok(_) => {
                    let hand_in =
                        self.ask(|node| async move { node.call_within::<bool>("tw_claim", claim, LEDGER_TIME).await });
                    // A node's word is no proof, so the next round asks another one until a block shows the claim.
                    hand_in.await.inspect(|_| self.move_on()).err()
                }
                Err(error) => Some(error),
            };
            match failure {
                Some(error) if error.retry_after_ms().is_none() || Instant::now() >= deadline => return Err(error),
                None if Instant::now() >= deadline => return Err(Error::timed_out("no block shows the claim yet")),
                _ => sleep(POLL.max(Duration::from_millis(self.verifier().genesis().block_ms / 6))).await,
            }
        }
    }

    /// Waits for an accepted claim to be paid, and gives the amount.
    pub async fn payment(&self, promise: &Promise) -> Result<u64, Error> {
        let genesis = self.verifier().genesis();
        let deadline =
            Instant::now() + self.timeout + Duration::from_millis(genesis.block_ms * (genesis.claim_blocks + 2));
        while Instant::now() < deadline {
            match self.fate(promise).await {
                Ok(Fate::Paid { amount, .. }) => return Ok(amount),
                Err(error) if error.retry_after_ms().is_none() => return Err(error),
                _ => sleep(POLL).await,
            }
        }
        Err(Error::timed_out("no block shows a payment yet"))
    }
}
