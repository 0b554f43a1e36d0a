//! Who answers for a saved promise that a takeover dropped although its leader signed no rival.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ArmVote, Backing, Basis, Batch, Certificate, GatewayId, Invalid, Level, Offence, Opening, Promise, Schedule,
    SignedHeader, Statement, Verify, Vote, VoteKind, error::require, walk::Speakers,
};

/// A saved promise, and the final or settled entry that has its index instead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LostPromise {
    pub saved: Promise,
    pub winner: Promise,
}

/// A slot's first fragment, with the evidence that it is final and the opening that it was built on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FinalOpening {
    pub header: SignedHeader,
    pub backing: Backing,
    pub opening: Opening,
}

/// Its seals were checked before it became final.
impl Verify for FinalOpening {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.backing.level() >= Level::Final, "the takeover is not shown to be final")?;
        require(self.header.opening == Some(self.opening.hash()), "the header has another opening")?;
        self.backing.collect(&self.header, schedule, batch)
    }
}

impl LostPromise {
    /// The certificate that saved the promise, if another transaction did take its index.
    pub(crate) fn certificate(&self) -> Option<&Certificate> {
        let LostPromise { saved, winner } = self;
        let Backing::Certificate { certificate, .. } = &saved.backing else { return None };
        (winner.level() >= Level::Final && winner.index == saved.index && winner.id != saved.id).then_some(certificate)
    }

    /// Whether `takeover` built on something below the promise's fragment. One that built on a rival or on a later slot
    /// would have lost the promise whatever its holders had said.
    pub(crate) fn was_dropped_by(&self, FinalOpening { header, opening, .. }: &FinalOpening) -> bool {
        let (Basis::Takeover { floor, seals }, lost) = (&opening.basis, self.saved.fragment.position()) else {
            return false;
        };
        let mut floors = seals.iter().map(|seal| &seal.floor).chain([floor]);
        let mut reported = seals.iter().flat_map(|seal| seal.all_reports()).flat_map(|report| report.headers());
        header.slot > lost.slot
            && header.first_index <= self.saved.index
            && floors.all(|floor| floor.position() < lost)
            && !reported.any(|other| other.position() >= lost && other.hash() == header.parent)
    }

    /// Whether `takeover` passed over the promise without a word from `witness`, who had given a receipt for it.
    pub(crate) fn went_unheard(&self, witness: GatewayId, takeover: &FinalOpening) -> bool {
        let receipts = self.certificate().filter(|certificate| certificate.kind == VoteKind::Receipt);
        let slot = self.saved.fragment.slot;
        receipts.is_some_and(|receipts| receipts.votes().any(|vote| vote.signer == witness))
            && self.was_dropped_by(takeover)
            && !takeover.opening.seals().any(|seal| seal.signer == witness && seal.covers_from <= slot)
    }

    /// The seals that counted for the promise's slot in `takeover`.
    pub(crate) fn speakers<'a>(
        &self,
        takeover: &'a FinalOpening,
        schedule: &Schedule,
    ) -> Result<Speakers<'a>, Invalid> {
        let (slot, seals) = (self.saved.fragment.slot, takeover.opening.seals().map(|signed| &signed.seal));
        Ok(Speakers::of(schedule.epoch(slot)?, slot, &seals.collect::<Vec<_>>()))
    }

    /// Checks that `takeover` relied on the seal that denies `denied`.
    pub(crate) fn require_counted(
        &self,
        denied: &Statement,
        takeover: &FinalOpening,
        schedule: &Schedule,
    ) -> Result<(), Invalid> {
        let (slot, counted) = (self.saved.fragment.slot, self.speakers(takeover, schedule)?.counted);
        require(counted.iter().any(|seal| seal.signer == denied.signer()), "the seal did not count")?;
        let passed_for_empty =
            counted.iter().filter(|seal| !seal.armed.contains(&slot)).count() >= schedule.epoch(slot)?.quorum();
        require(passed_for_empty || matches!(denied, Statement::Vote(_)), "too few denied the slot to lose anything")
    }

    /// The proofs that follow from the first opening after the promise's slot: against the witnesses whose seals denied
    /// it, those that a sign-off did without, and the signers of `arms` whose seals made the slot pass for empty.
    pub fn proofs(
        &self,
        schedule: &Schedule,
        takeover: &FinalOpening,
        arms: &[ArmVote],
    ) -> Result<Vec<Offence>, Invalid> {
        // An epoch that is missing must not pass for a witness's innocence.
        [self.saved.fragment.slot, self.winner.fragment.slot, takeover.header.slot]
            .into_iter()
            .try_for_each(|slot| schedule.epoch(slot).map(drop))?;
        let parts = || (Box::new(self.clone()), Box::new(takeover.clone()));
        let denial = |denied: Statement| {
            let (loss, takeover) = parts();
            Offence::LosingSeal { denied, loss, takeover }
        };
        let accuse = |vote: Vote| {
            if !self.went_unheard(vote.signer, takeover) {
                return denial(Statement::Vote(vote));
            }
            let (loss, takeover) = parts();
            Offence::SignedOff { witness: vote.signer, loss, takeover }
        };
        let receipts = self.certificate().into_iter().flat_map(Certificate::votes).map(accuse);
        let proofs = receipts.chain(arms.iter().map(|vote| denial(Statement::Arm(*vote))));
        Ok(proofs.filter(|offence| offence.verify(schedule).is_ok()).collect())
    }
}
