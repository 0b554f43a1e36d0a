//! Balances, the fate of a promise, and compensation.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::StreamExt;
use tidewater_inbox::{Fate, Key, Page, Query};
use tidewater_rules::{Backing, Block, Promise, PublicKey, Transaction};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Client, Error, Rpc,
    error::require,
    rpc::CALL_TIME,
    unix_ms,
    wire::{Cause, ClaimFor, FateOf, Hex, Judgement, LedgerQuery, LedgerState, link_count},
};

/// A node that asks the ledger on the client's behalf may have to wait for it several times.
const LEDGER_TIME: Duration = CALL_TIME.saturating_mul(4);
const POLL: Duration = Duration::from_millis(500);
/// The latest block is at most one block time old. This is room for its signing, and for the clocks.
const LATENESS_MS: u64 = 5_000;
/// A report that finds a culprit shows within this many blocks.
const REPORT_BLOCKS: u64 = 3;
/// More would bring a request near its limit. A node needs no backing to gather the evidence of a fate.
const MAX_SENT_LINKS: usize = 1_000;

impl Client {
    /// Whether, by this machine's clock, a later block should exist. Its node may have hidden that one.
    pub fn is_stale(&self, block: &Block) -> bool {
        let genesis = self.verifier().genesis();
        unix_ms().saturating_sub(block.time_ms.max(genesis.time_ms)) > genesis.block_ms + LATENESS_MS
    }

    /// The first answer whose block is not stale, or else the newest of all. None is older than an earlier answer.
    async fn newest<T, F: Future<Output = Result<(Block, T), Error>>>(
        &self,
        question: impl Fn(Rpc) -> F,
    ) -> Result<(Block, T), Error> {
        let (seen, mut best) = (self.height.load(Relaxed), None::<Result<(Block, T), Error>>);
        for (place, node) in self.round() {
            let behind = node.no_answer("it shows an older block than one seen before");
            let answer =
                question(node).await.and_then(|answer| (answer.0.height >= seen).then_some(answer).ok_or(behind));
            let is_fresh = answer.as_ref().is_ok_and(|(block, _)| !self.is_stale(block));
            let is_better = match (&best, &answer) {
                (Some(Ok((kept, _))), Ok((block, _))) => block.height > kept.height,
                (Some(Ok(_)), Err(_)) | (Some(Err(_)), Err(Error::Unreachable { .. })) => false,
                _ => true,
            };
            if is_better {
                best = Some(answer);
            }
            if is_fresh {
                break;
            }
            self.leave(place);
        }
        best.expect("a client has at least one node")
            .inspect(|(block, _)| _ = self.height.fetch_max(block.height, Relaxed))
    }

    /// Part of the ledger's state, proved against the block that is returned with it.
    ///
    /// No proof can show that a block is the latest. It [is stale](Client::is_stale) only if no node has a newer one.
    pub async fn ledger(&self, query: Query) -> Result<(Block, Page), Error> {
        self.newest(|node| async move {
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
        Ok(self.fate_as_of(promise).await?.1)
    }

    /// The same, with that block.
    pub async fn fate_as_of(&self, promise: &Promise) -> Result<(Block, Fate), Error> {
        self.checked(|verifier| verifier.promise(promise)).await?;
        let is_long = is_long(promise);
        let backing = if is_long { Backing::None } else { promise.backing.clone() };
        let asked = &FateOf { promise: Promise { backing, path: promise.path.clone(), ..*promise } };
        self.newest(|node| async move {
            let judgement: Judgement = node.call_within("tw_fate", asked, LEDGER_TIME).await?;
            let fate = self.checked(|verifier| judgement.derive(promise, &verifier.schedule())).await?;
            require(is_long || fate == judgement.fate, "the evidence shows another fate")?;
            Ok((judgement.block.value, fate))
        })
        .await
    }

    /// Claims compensation for a promise, which is paid to the transaction's sender when the claim window closes.
    ///
    /// The gateway that gave the promise out does this by itself, so it is needed only if that gateway is gone.
    ///
    /// It reports the promise, waits for its position to settle, and returns once a block proves one of
    /// [`Fate::Claimed`], [`Fate::Paid`] or, if the promise was kept after all, [`Fate::Settled`]. It returns [`Fate::Lost`]
    /// if most nodes have tried the claim in vain, and later blocks show no stake to pay it. A later slashing can still
    /// open one. Calling it twice is safe.
    pub async fn claim(&self, promise: &Promise, transaction: &Transaction) -> Result<Fate, Error> {
        require(promise.id == transaction.id(), "the promise is for another transaction")?;
        let claim = ClaimFor { promise: promise.clone(), transaction: Hex(transaction.bytes().clone()) };
        let block_time = Duration::from_millis(self.verifier().genesis().block_ms);
        let (limit, mut failure) = (self.timeout + (REPORT_BLOCKS as u32 + 1) * block_time, None);
        let fate = timeout(limit, self.press(&claim, POLL.max(block_time / 6), &mut failure)).await;
        fate.unwrap_or_else(|_| Err(failure.unwrap_or_else(|| Error::timed_out("no block shows the claim yet"))))
    }

    /// Hands a claim in until a block decides it. `failure` is that of the last round.
    async fn press(&self, claim: &ClaimFor, pause: Duration, failure: &mut Option<Error>) -> Result<Fate, Error> {
        let promise = &claim.promise;
        self.checked(|verifier| verifier.promise(promise)).await?;
        // Once most nodes have tried the claim in vain, the height of the first block that was seen afterwards.
        let (mut is_tried, mut tried_at) = (false, None::<u64>);
        loop {
            *failure = match self.fate_as_of(promise).await {
                Ok((_, fate @ (Fate::Claimed { .. } | Fate::Paid { .. } | Fate::Settled))) => return Ok(fate),
                Ok((_, Fate::Lost)) if !is_tried => {
                    let offered = self.offer_to_all(claim).await;
                    is_tried = offered.is_ok();
                    offered.err()
                }
                Ok((block, fate)) => {
                    if fate == Fate::Lost && block.height >= *tried_at.get_or_insert(block.height) + REPORT_BLOCKS {
                        return Ok(fate);
                    }
                    // A node's word is no proof, so the next round asks another one until a block shows the claim.
                    self.ask(|node| hand_in(node, claim)).await.inspect(|_| self.move_on()).err()
                }
                Err(error) => Some(error),
            };
            sleep(pause).await;
        }
    }

    /// Any node can find who is to blame, and any can hide that. Passes if most say that the ledger has refused the claim.
    async fn offer_to_all(&self, claim: &ClaimFor) -> Result<(), Error> {
        let answers: Vec<_> = self.ask_all(|node| hand_in(node, claim)).collect().await;
        let nodes = answers.len();
        let is_refusal = |answer: &Result<bool, Error>| matches!(answer, Err(Error::Rpc(error)) if error.cause() == Cause::LedgerRejected);
        let (refusals, others): (Vec<_>, Vec<_>) = answers.into_iter().partition(is_refusal);
        if 2 * refusals.len() > nodes {
            return Ok(());
        }
        Err(others
            .into_iter()
            .find_map(Result::err)
            .unwrap_or_else(|| Error::timed_out("no block shows the claim yet")))
    }

    /// Whether a claim that the block at `closes_height` pays has missed the first window, and so waits for up to a day.
    pub async fn is_late(&self, closes_height: Option<u64>) -> Result<bool, Error> {
        let totals = || async { Ok(Some(self.ledger(Query { first: Key::Totals, last: Key::Totals }).await?.0)) };
        let block = poll(self.timeout, "no node shows a block", totals).await?;
        let first_window_ends_by = block.height + self.verifier().genesis().claim_blocks;
        Ok(closes_height.is_some_and(|height| height > first_window_ends_by))
    }

    /// Waits for an accepted claim to be paid, and gives the amount. It does not wait for [a late one](Client::is_late).
    pub async fn payment(&self, promise: &Promise) -> Result<u64, Error> {
        let genesis = self.verifier().genesis();
        let limit = self.timeout + Duration::from_millis(genesis.block_ms * (genesis.claim_blocks + 2));
        let paid = || async {
            Ok(if let Fate::Paid { amount, .. } = self.fate(promise).await? { Some(amount) } else { None })
        };
        poll(limit, "no block shows a payment yet", paid).await
    }
}

/// Asks until there is an answer. After `limit` it gives the last round's error, or else `why`.
async fn poll<T, F: Future<Output = Result<Option<T>, Error>>>(
    limit: Duration,
    why: &str,
    question: impl Fn() -> F,
) -> Result<T, Error> {
    let (deadline, mut failure) = (Instant::now() + limit, None);
    while let Ok(answer) = timeout_at(deadline, question()).await {
        match answer {
            Ok(Some(answer)) => return Ok(answer),
            other => failure = other.err(),
        }
        if Instant::now() + POLL >= deadline {
            break;
        }
        sleep(POLL).await;
    }
    Err(failure.unwrap_or_else(|| Error::timed_out(why)))
}

/// Calls `tw_claim` once, on the path that has room for the claim.
pub async fn hand_in(node: Rpc, claim: &ClaimFor) -> Result<bool, Error> {
    node.call_at(if is_long(&claim.promise) { "claim" } else { "" }, "tw_claim", claim, LEDGER_TIME).await
}

fn is_long(promise: &Promise) -> bool {
    link_count(promise) > MAX_SENT_LINKS
}
