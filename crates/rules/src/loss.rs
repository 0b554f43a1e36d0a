//! Who answers for a saved promise that a takeover dropped although its leader signed no rival.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ArmVote, Backing, Basis, Batch, Certificate, GatewayId, Invalid, Level, Offence, Opening, Promise, Schedule,
    SignedHeader, SignedSeal, Statement, Verify, Vote, VoteKind, error::require,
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

impl LostPromise {
    /// The certificate that saved the promise, if another transaction did take its index.
    pub(crate) fn certificate(&self) -> Option<&Certificate> {
        let LostPromise { saved, winner } = self;
        let Backing::Certificate { certificate, .. } = &saved.backing else { return None };
        (winner.level() >= Level::Final && winner.index == saved.index && winner.id != saved.id).then_some(certificate)
    }

    /// Whether `takeover` passed over the promise without a word from `witness`, who had given a receipt for it.
    pub(crate) fn went_unheard(&self, witness: GatewayId, takeover: &FinalOpening) -> bool {
        let (FinalOpening { header, backing, opening }, lost) = (takeover, self.saved.fragment.position());
        let Basis::Takeover { floor, seals } = &opening.basis else { return false };
        let receipts = self.certificate().filter(|certificate| certificate.kind == VoteKind::Receipt);
        let mut floors = seals.iter().map(|seal| &seal.floor).chain([floor]);
        receipts.is_some_and(|receipts| receipts.votes().any(|vote| vote.signer == witness))
            && backing.level() >= Level::Final
            && header.opening == Some(opening.hash())
            && header.slot > lost.slot
            && header.first_index <= self.saved.index
            && floors.all(|floor| floor.position() < lost)
            && !seals.iter().any(|seal| seal.signer == witness && seal.covers_from <= lost.slot)
    }

    /// Checks that a quorum signed the promise's slot off in `takeover`. Its seals were checked before it became final.
    pub(crate) fn collect_sign_off(
        &self,
        takeover: &FinalOpening,
        schedule: &Schedule,
        batch: &mut Batch,
    ) -> Result<(), Invalid> {
        let slot = self.saved.fragment.slot;
        let epoch = schedule.epoch(slot)?;
        let signed_off = takeover.opening.seals().filter(|seal| slot < seal.signed_off_below);
        let operators = signed_off.filter(|seal| epoch.member(seal.signer).is_some()).count();
        require(operators >= epoch.quorum(), "no quorum signed the slot off")?;
        takeover.backing.collect(&takeover.header, schedule, batch)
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
        let (slot, loss) = (self.saved.fragment.slot, || Box::new(self.clone()));
        let speaking = || takeover.opening.seals().filter(|seal| seal.covers_from <= slot);
        let denial = |signer: GatewayId, denied: Statement| {
            let seal = speaking().find(|seal| seal.signer == signer)?.clone();
            Some(Offence::FalseSeal { seal, denied, loss: Some(loss()) })
        };
        let accuse = |vote: Vote| {
            let unheard =
                || Offence::SignedOff { witness: vote.signer, loss: loss(), takeover: takeover.clone().into() };
            denial(vote.signer, Statement::Vote(vote)).unwrap_or_else(unheard)
        };
        let mut proofs: Vec<Offence> =
            self.certificate().into_iter().flat_map(Certificate::votes).map(accuse).collect();
        // Fewer denials than a quorum changed nothing, so they lost no promise.
        let epoch = schedule.epoch(slot)?;
        let denies = |seal: &&Arc<SignedSeal>| epoch.member(seal.signer).is_some() && !seal.armed.contains(&slot);
        if speaking().filter(denies).count() >= epoch.quorum() {
            proofs.extend(arms.iter().filter_map(|vote| denial(vote.signer, Statement::Arm(*vote))));
        }
        proofs.retain(|offence| offence.verify(schedule).is_ok());
        Ok(proofs)
    }
}
