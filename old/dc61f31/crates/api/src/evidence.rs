//! What clients bring: headers, promises and proofs, to be judged, reported or claimed for.

use std::sync::Arc;

use tidewater_client::wire::{At, Cause, ClaimFor, Conviction, Evidence, Judgement, RpcError};
use tidewater_inbox::{Claim, Fate, Outcome, Query, Rejection, Request, Window, horizon_height};
use tidewater_rules::{
    ArmVote, GatewayId, Invalid, Level, MAX_PROOF_EPOCHS, Offence, Position, Promise, Scene, Schedule, SignedBlock,
    SignedHeader, Verify,
};
use tidewater_store::Log;

use crate::{ledger::rejected, listener::Peer};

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

impl Peer {
    /// Runs a check off the async threads, fetching the epochs that it lacks.
    async fn checked<T: Send + 'static>(
        &self,
        check: impl Fn(&Schedule) -> Result<T, Invalid> + Send + Sync + 'static,
    ) -> Result<T, RpcError> {
        let (check, mut schedule) = (Arc::new(check), self.backend.schedule());
        for _ in 0..MAX_PROOF_EPOCHS {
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
            Evidence::Offence(offence) => return self.convict(offence).await,
            Evidence::Header(header) => *header,
            Evidence::Promise(promise) => promise.fragment,
        };
        self.verify(header).await?;
        self.backend.report_header(header);
        match self.read_store(move |log| contradiction(log, &header)).await {
            Some(stored) => self.convict(Arc::new(Offence::ConflictingHeaders(stored, header))).await,
            None => Ok(None),
        }
    }

    /// `None` for a valid proof that convicts nobody.
    async fn convict(&self, offence: Arc<Offence>) -> Result<Option<Conviction>, RpcError> {
        let proof = offence.clone();
        let offender =
            self.checked(move |schedule| proof.verify(schedule).and_then(|()| proof.offender(schedule))).await?;
        let (proof, schedule) = (offence.clone(), self.backend.schedule());
        let convicts = offence.convicts();
        if convicts {
            self.backend.report_offence(offence.clone());
        }
        // The node spreads and reports only a conviction whose epochs it still has.
        if !convicts || self.blocking(move |_| proof.verify(&schedule)).await.is_err() {
            self.hand_in(offence.clone()).await?;
        }
        Ok(convicts.then_some(Conviction { offender, offence }))
    }

    /// Gives the ledger a proof, and returns whether it was news there.
    async fn hand_in(&self, offence: Arc<Offence>) -> Result<bool, RpcError> {
        match self.backend.ledger().request(Request::Report { offence, reporter: self.identity.key }).await {
            Err(error) if error.data.cause != Cause::LedgerRejected => Err(error),
            outcome => Ok(outcome.is_ok()),
        }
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
        let mut slashings = ledger.query(Query::PENALTIES).await?;
        let claim = ledger.query(Query::claim(promise.id, promise.fragment.slot)).await?;
        if slashings.answer.height != claim.answer.height {
            slashings = ledger.query(Query::PENALTIES).await?;
        }
        if slashings.answer.height != claim.answer.height {
            return Err(RpcError::new(Cause::LedgerUnavailable, "the ledger's answers are of different blocks"));
        }
        let winner = self.winner(promise.index, claim.block.value.settled).await?;
        let (block, slashings, claim) = (claim.block, slashings.answer, claim.answer);
        let (slot, latest) = (promise.fragment.slot, block.value);
        let is_kept = winner.as_ref().is_some_and(|winner| winner.id == promise.id);
        let horizon = match self.checked(move |schedule| horizon_height(schedule, slot, &latest)).await? {
            Some(height) if !is_kept => {
                let missing = || RpcError::new(Cause::LedgerUnavailable, "an earlier block is not at hand");
                Some(ledger.block(Some(height)).await?.ok_or_else(missing)?)
            }
            _ => None,
        };
        let evidence = Judgement { fate: Fate::Pending, block, winner, slashings, claim, horizon };
        self.checked(move |schedule| Ok(Judgement { fate: evidence.derive(&promise, schedule)?, ..evidence.clone() }))
            .await
    }

    /// True once the ledger has recorded the claim, now or earlier.
    pub async fn claim(&self, ClaimFor { promise, transaction }: ClaimFor) -> Result<bool, RpcError> {
        self.verify(promise.clone()).await?;
        self.report(Evidence::Header(promise.fragment.into())).await?;
        let block = self.backend.ledger().block(None).await?;
        let winner = self.winner(promise.index, block.as_ref().map_or(0, |block| block.value.settled)).await?;
        let claim = Claim { promise, transaction: transaction.0.into(), winner };
        let mut found = None;
        if let Some(block) = &block {
            // The ledger would take the claim, and pay it a day later. A proof may open a first window for it. If none can be
            // had, a late payment is better than none.
            if self.has_late_payer(&claim.promise, block).await.unwrap_or(false) {
                found = self.proofs(&claim, block.clone()).await.ok();
            }
            self.hand_in_all(found.clone().unwrap_or_default()).await?;
        }
        let mut verdict = self.verdict(&claim).await?;
        if let (Err(Rejection::NobodySlashed | Rejection::WindowClosed), Some(block), None) = (&verdict, block, found) {
            let proofs = self.proofs(&claim, block).await?;
            let any = !proofs.is_empty();
            if self.hand_in_all(proofs).await? {
                // That answer asks for a retry, which a stake that has only just opened will take.
                verdict = Err(Rejection::NobodySlashed);
            } else if any && verdict == Err(Rejection::WindowClosed) {
                // That answer is final, and another node may have been a moment faster with the proofs.
                verdict = self.verdict(&claim).await?;
            }
        }
        match verdict {
            Ok(_) | Err(Rejection::AlreadyClaimed) => Ok(true),
            // A block has settled the index since the latest one was read.
            Err(Rejection::NotLost) if claim.winner.is_none() => Err(rejected(Rejection::NotSettled)),
            Err(rejection) => Err(rejected(rejection)),
        }
    }

    /// Whether a claim for this promise would go to a late window.
    async fn has_late_payer(&self, promise: &Promise, latest: &SignedBlock) -> Result<bool, RpcError> {
        let kept = self.penalties.lock().unwrap().clone().filter(|kept| kept.block.value.height >= latest.value.height);
        let penalties = match kept {
            Some(kept) => kept,
            None => Arc::new(self.backend.ledger().query(Query::PENALTIES).await?),
        };
        *self.penalties.lock().unwrap() = Some(penalties.clone());
        let promise = promise.clone();
        let page = penalties.answer.clone().verify(&Query::PENALTIES, &penalties.block.value);
        let page = page.map_err(|why| RpcError::new(Cause::LedgerUnavailable, why))?;
        let payer = self.checked(move |schedule| page.payer_for(schedule, promise.fragment.slot, &promise.backing));
        Ok(payer.await?.is_some_and(|payer| payer.window == Some(Window::Late)))
    }

    /// Returns whether any of the proofs was news to the ledger.
    async fn hand_in_all(&self, proofs: Vec<Offence>) -> Result<bool, RpcError> {
        let mut opened = false;
        for proof in proofs.into_iter().map(Arc::new) {
            if proof.convicts() {
                self.backend.report_offence(proof.clone());
            }
            opened |= self.hand_in(proof).await?;
        }
        Ok(opened)
    }

    async fn verdict(&self, claim: &Claim) -> Result<Result<GatewayId, Rejection>, RpcError> {
        let verdict = match self.backend.ledger().request(Request::Claims(vec![claim.clone()])).await? {
            Outcome::Claims(mut verdicts) => verdicts.pop(),
            _ => None,
        };
        verdict.ok_or_else(|| RpcError::new(Cause::LedgerUnavailable, "the ledger gave no verdict"))
    }

    /// The proofs against the gateways whose rival, old disks or absence lost a promise, with which its claim finds a stake.
    async fn proofs(&self, claim: &Claim, block: Arc<SignedBlock>) -> Result<Vec<Offence>, RpcError> {
        let (Claim { promise, winner, .. }, mut scene) = (claim.clone(), Scene::default());
        while let Some(position) = scene.wants(&promise.fragment)
            && let Some((fragment, backing)) = self.backend.ledger().settled_from(position).await?
        {
            scene.add(&fragment, backing);
        }
        let arms = self.arms_for(&promise).await;
        self.checked(move |schedule| scene.proofs(schedule, &promise, winner.as_ref(), &block, &arms)).await
    }

    /// The votes that armed the slot of a lost promise. After a restart only the journal has them.
    async fn arms_for(&self, promise: &Promise) -> Vec<ArmVote> {
        let slot = promise.fragment.slot;
        let in_memory = self.backend.dropped_arms(slot);
        if !in_memory.is_empty() || promise.level() < Level::Saved {
            return in_memory;
        }
        let first = self.read_store(move |log| log.skipped_opening(slot).ok().flatten()).await;
        first.and_then(|first| Some(first.opening()?.votes.clone())).unwrap_or_default()
    }
}
