//! Balances, the fate of a promise, and compensation.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::StreamExt;
use tidewater_inbox::{Fate, Key, Page, Query};
use tidewater_rules::{Backing, Block, Promise, PublicKey, Transaction};
use tokio::time::{Instant, timeout_at};

use crate::{
    Client, Error, Rpc,
    client::poll,
    error::require,
    rpc::CALL_TIME,
    unix_ms,
    wire::{Cause, ClaimFor, FateOf, Hex, Judgement, LedgerQuery, LedgerState, link_count},
};

/// A node that asks the ledger on the client's behalf may have to wait for it several times.
pub(crate) const LEDGER_TIME: Duration = CALL_TIME.saturating_mul(4);
pub(crate) const POLL: Duration = Duration::from_millis(500);
/// The latest block is at most one block time old. This is room for its signing, and for the clocks.
const LATENESS_MS: u64 = 5_000;
/// A report that finds a culprit shows within this many blocks.
const REPORT_BLOCKS: u64 = 3;
/// More would bring a request near its limit. A node needs no backing to gather the evidence of a fate.
const MAX_SENT_LINKS: usize = 1_000;

/// Whether most nodes have tried a claim in vain, and the height of the first block that was seen afterwards.
#[derive(Default)]
struct Tried {
    by_most: AtomicBool,
    height: OnceLock<u64>,
}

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
        let mut first_turn = self.first_turn(Duration::ZERO);
        for (place, node) in self.round() {
            let behind = node.no_answer("it shows an older block than one seen before");
            let answer =
                question(node).await.and_then(|answer| (answer.0.height >= seen).then_some(answer).ok_or(behind));
            first_turn.end();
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
                node.download("tw_ledger", LedgerQuery { query: Some(query) }, LEDGER_TIME).await?;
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
            let judgement: Judgement = node.download("tw_fate", asked, LEDGER_TIME).await?;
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
        let (deadline, why) =
            (Instant::now() + self.timeout + (REPORT_BLOCKS as u32 + 1) * block_time, "no block shows the claim yet");
        let checked = timeout_at(deadline, self.checked(|verifier| verifier.promise(promise))).await;
        checked.map_err(|_| Error::timed_out(why))??;
        let tried = Tried::default();
        poll(deadline, POLL.max(block_time / 6), why, || self.press(&claim, &tried)).await
    }

    /// Hands a claim in, unless a block decides it.
    async fn press(&self, claim: &ClaimFor, tried: &Tried) -> Result<Option<Fate>, Error> {
        match self.fate_as_of(&claim.promise).await? {
            (_, fate @ (Fate::Claimed { .. } | Fate::Paid { .. } | Fate::Settled)) => return Ok(Some(fate)),
            (_, Fate::Lost) if !tried.by_most.load(Relaxed) => {
                self.offer_to_all(claim).await?;
                tried.by_most.store(true, Relaxed);
            }
            (block, Fate::Lost) if block.height >= tried.height.get_or_init(|| block.height) + REPORT_BLOCKS => {
                return Ok(Some(Fate::Lost));
            }
            _ => {
                self.ask(|node| hand_in(node, claim)).await?;
                // A node's word is no proof, so the next round asks another one until a block shows the claim.
                self.move_on();
            }
        }
        Ok(None)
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
        let block = poll(Instant::now() + self.timeout, POLL, "no node shows a block", totals).await?;
        let first_window_ends_by = block.height + self.verifier().schedule().newest_terms().claim_blocks;
        Ok(closes_height.is_some_and(|height| height > first_window_ends_by))
    }

    /// Waits for an accepted claim to be paid, and gives the amount. It does not wait for [a late one](Client::is_late).
    ///
    /// It fails at once if the transaction settles at the promised index after all, since no fate then shows the payment.
    pub async fn payment(&self, promise: &Promise) -> Result<u64, Error> {
        let schedule = self.verifier().schedule();
        let limit = self.timeout
            + Duration::from_millis(schedule.genesis().block_ms * (schedule.newest_terms().claim_blocks + 2));
        let paid = || async {
            let kept = "the promise was kept after all; the ledger still pays a claim that it had accepted";
            Ok(match self.fate(promise).await? {
                Fate::Paid { amount, .. } => Some(Ok(amount)),
                Fate::Settled => Some(Err(std::io::Error::other(kept).into())),
                _ => None,
            })
        };
        poll(Instant::now() + limit, POLL, "no block shows a payment yet", paid).await?
    }
}

/// Calls `tw_claim` once, on the path that has room for the claim.
pub async fn hand_in(node: Rpc, claim: &ClaimFor) -> Result<bool, Error> {
    node.call_at(if is_long(&claim.promise) { "claim" } else { "" }, "tw_claim", claim, LEDGER_TIME).await
}

fn is_long(promise: &Promise) -> bool {
    link_count(promise) > MAX_SENT_LINKS
}
