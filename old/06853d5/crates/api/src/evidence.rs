//! What clients bring: headers, promises and proofs, to be judged, reported or claimed for.

use std::sync::Arc;

use tidewater_client::wire::{At, Cause, ClaimFor, Conviction, Evidence, Judgement, RpcError};
use tidewater_inbox::{Claim, Fate, Outcome, Query, Rejection, Request};
use tidewater_rules::{Invalid, Level, Offence, Position, Promise, Schedule, SignedHeader, Verify};
use tidewater_store::Log;

use crate::{ledger::rejected, server::Server};

/// The most epochs that one piece of evidence may make the node fetch.
const MAX_FETCHES: usize = 8;
/// How much of the log around a reported header is compared with it.
const COMPARED_BYTES: usize = 64 * 1024;

fn invalid(why: impl ToString) -> RpcError {
    RpcError::new(Cause::InvalidEvidence, why)
}

/// A stored header that cannot lie on one chain with `header`.
fn contradiction(log: &Log, header: &SignedHeader) -> Option<SignedHeader> {
    let around = |index: u64| log.read(index, COMPARED_BYTES, Level::Saved).unwrap_or_default().fragments;
    let before = match header.sequence.checked_sub(1) {
        Some(sequence) => Position { slot: header.slot, sequence },
        None => Position { slot: header.slot.saturating_sub(1), sequence: u32::MAX },
    };
    let same_place = log.read_after(before, 1).unwrap_or_default().fragments;
    // If the stored slot is shorter than the header's, its closing lies just before what was found there.
    let slot_end = same_place.first().map_or(log.lengths().saved, |found| found.header().first_index);
    let indexes = [header.first_index, header.first_index.saturating_sub(1), slot_end.saturating_sub(1)];
    let stored = same_place.into_iter().chain(indexes.into_iter().flat_map(around));
    stored.map(|fragment| *fragment.header()).find(|stored| stored.conflicts_with(header))
}

impl Server {
    /// Runs a check off the async threads, fetching the epochs that it lacks.
    async fn checked<T: Send + 'static>(
        &self,
        check: impl Fn(&Schedule) -> Result<T, Invalid> + Send + Sync + 'static,
    ) -> Result<T, RpcError> {
        let (check, mut schedule) = (Arc::new(check), self.backend.schedule());
        for _ in 0..MAX_FETCHES {
            let (check, known) = (check.clone(), schedule.clone());
            match self.blocking(move |_| check(&known)).await {
                Err(Invalid::UnknownSlot(slot)) if self.learn_slot(&mut schedule, slot).await? => {}
                verdict => return verdict.map_err(invalid),
            }
        }
        Err(invalid("the evidence spans too many epochs"))
    }

    async fn verify(&self, evidence: impl Verify + Send + Sync + 'static) -> Result<(), RpcError> {
        self.checked(move |schedule| evidence.verify(schedule)).await
    }

    /// Passes evidence on to the node, and gives the proof if it is one or contradicts the stored log.
    pub async fn report(&self, evidence: Evidence) -> Result<Option<Conviction>, RpcError> {
        let header = match evidence {
            Evidence::Offence(offence) => return self.convict(offence).await.map(Some),
            Evidence::Header(header) => *header,
            Evidence::Promise(promise) => promise.fragment,
        };
        self.verify(header).await?;
        self.backend.report_header(header);
        match self.blocking(move |backend| contradiction(backend.log(), &header)).await {
            Some(stored) => self.convict(Arc::new(Offence::ConflictingHeaders(stored, header))).await.map(Some),
            None => Ok(None),
        }
    }

    async fn convict(&self, offence: Arc<Offence>) -> Result<Conviction, RpcError> {
        let proof = offence.clone();
        let offender =
            self.checked(move |schedule| proof.verify(schedule).and_then(|()| proof.offender(schedule))).await?;
        self.backend.report_offence(offence.clone());
        Ok(Conviction { offender, offence })
    }

    /// The settled promise of entry `index`, if a block with `settled` entries has one.
    async fn winner(&self, index: u64, settled: u64) -> Result<Option<Promise>, RpcError> {
        if settled <= index {
            return Ok(None);
        }
        let winner = match self.await_promise(At { index, level: Level::Settled, timeout_ms: 0 }).await? {
            None => self.ledger_promise(index).await?,
            stored => stored,
        };
        winner.map(Some).ok_or_else(|| RpcError::new(Cause::LedgerUnavailable, "the settled entry is not at hand"))
    }

    pub async fn judge(&self, promise: Promise) -> Result<Judgement, RpcError> {
        self.verify(promise.clone()).await?;
        let ledger = self.backend.ledger();
        let mut slashings = ledger.query(Query::SLASHINGS).await?;
        let claim = ledger.query(Query::claim(promise.id, promise.fragment.slot)).await?;
        if slashings.answer.height != claim.answer.height {
            slashings = ledger.query(Query::SLASHINGS).await?;
        }
        if slashings.answer.height != claim.answer.height {
            return Err(RpcError::new(Cause::LedgerUnavailable, "the ledger's answers are of different blocks"));
        }
        let winner = self.winner(promise.index, claim.block.value.settled).await?;
        let (block, slashings, claim) = (claim.block, slashings.answer, claim.answer);
        let evidence = Judgement { fate: Fate::Pending, block, winner, slashings, claim };
        self.checked(move |schedule| Ok(Judgement { fate: evidence.derive(&promise, schedule)?, ..evidence.clone() }))
            .await
    }

    /// True once the ledger has recorded the claim, now or earlier.
    pub async fn claim(&self, ClaimFor { promise, transaction }: ClaimFor) -> Result<bool, RpcError> {
        self.verify(promise.clone()).await?;
        self.report(Evidence::Header(promise.fragment.into())).await?;
        let ledger = self.backend.ledger();
        let settled = ledger.block(None).await?.map_or(0, |block| block.value.settled);
        let winner = self.winner(promise.index, settled).await?;
        let unsettled = winner.is_none();
        let claim = Claim { promise, transaction: transaction.0.into(), winner };
        let verdict = match ledger.request(Request::Claims(vec![claim])).await? {
            Outcome::Claims(mut verdicts) => verdicts.pop(),
            _ => None,
        };
        match verdict.ok_or_else(|| RpcError::new(Cause::LedgerUnavailable, "the ledger gave no verdict"))? {
            Ok(_) | Err(Rejection::AlreadyClaimed) => Ok(true),
            // A block has settled the index since the latest one was read.
            Err(Rejection::NotLost) if unsettled => Err(rejected(Rejection::NotSettled)),
            Err(rejection) => Err(rejected(rejection)),
        }
    }
}
