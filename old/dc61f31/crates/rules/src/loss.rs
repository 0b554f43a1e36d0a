//! Who answers for a saved promise that a takeover dropped although its leader signed no rival.

mod hidden;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::hidden::{HiddenSlot, Unkept};
use crate::{
    ArmVote, Backing, Basis, Batch, Bench, Certificate, Fragment, FragmentId, GatewayId, Invalid, Level, Offence,
    Opening, Position, Promise, Schedule, Seal, SignedBlock, SignedHeader, SignedSeal, Statement, Verify, Vote,
    VoteKind, bench, error::require, walk::Counting,
};

/// The most epochs that one proof can need: those of the whole wait before its takeover. They double in length after every
/// 16 while nothing settles, so this is beyond any wait.
pub const MAX_PROOF_EPOCHS: usize = 1_024;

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

impl FinalOpening {
    pub(crate) fn seal_of(&self, signer: GatewayId) -> Option<&Arc<SignedSeal>> {
        self.opening.seals().find(|seal| seal.signer == signer)
    }

    /// The position of the fragment that it follows. A takeover builds on one of its floors, or on a header of a report.
    fn parent(&self) -> Option<Position> {
        let floor = match &self.opening.basis {
            Basis::Closing(closing) => return Some(closing.position()),
            Basis::Takeover { floor, .. } => floor,
        };
        let seals = self.seals();
        let floors = seals.iter().map(|seal| &seal.floor).chain([floor]).map(|floor| &floor.header.header);
        let reports = seals.iter().flat_map(|seal| seal.reports.iter().chain(&seal.passed_on));
        let mut headers = floors.chain(reports.flat_map(|report| report.headers()));
        headers.find(|header| header.hash() == self.header.parent).map(|header| header.position())
    }

    fn seals(&self) -> Vec<&Seal> {
        self.opening.seals().map(|signed| &signed.seal).collect()
    }
}

/// Its seals were checked before it became final.
impl Verify for FinalOpening {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.backing.level() >= Level::Final, "the takeover is not final")?;
        require(self.header.opening == Some(self.opening.hash()), "the opening is not the header's")?;
        self.backing.collect(&self.header, schedule, batch)
    }
}

/// What shows that a saved promise was not kept.
#[derive(Clone, Copy)]
pub(crate) enum Harm<'a> {
    Displaced(&'a Promise),
    /// On an idle chain no other entry ever takes its index.
    Vacant(&'a Arc<SignedBlock>),
}

#[derive(Clone, Copy)]
pub(crate) struct Loss<'a> {
    pub saved: &'a Promise,
    pub harm: Harm<'a>,
}

impl Verify for Loss<'_> {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        self.saved.collect(schedule, batch)?;
        match self.harm {
            Harm::Displaced(winner) => winner.collect(schedule, batch),
            Harm::Vacant(block) => block.collect(schedule, batch),
        }
    }
}

impl LostPromise {
    pub(crate) fn loss(&self) -> Loss<'_> {
        Loss { saved: &self.saved, harm: Harm::Displaced(&self.winner) }
    }

    /// The proofs that follow from the first opening after the promise's slot: against the witnesses whose seals denied
    /// it, those that a sign-off did without, and the signers of `arms` whose seals made the slot pass for empty.
    pub fn proofs(
        &self,
        schedule: &Schedule,
        takeover: &FinalOpening,
        arms: &[ArmVote],
    ) -> Result<Vec<Offence>, Invalid> {
        let loss = self.loss();
        Ok([loss.against_signers(schedule, takeover)?, loss.denials_of_arming(schedule, takeover, arms)?].concat())
    }
}

/// What the settled log has where a promise was made. Gateways and the API both look for proofs by it.
#[derive(Clone, Default)]
pub struct Scene {
    /// The headers that the promise's own may conflict with.
    rivals: Vec<SignedHeader>,
    /// The first opening after its slot.
    next: Option<FinalOpening>,
    steps: usize,
}

impl Scene {
    /// The position at or after which the first settled fragment is wanted next, for a promise in the fragment `lost`: its own,
    /// the next opening, and the last of its slot.
    pub fn wants(&self, lost: &SignedHeader) -> Option<Position> {
        match (self.steps, &self.next) {
            (0, _) => Some(lost.position()),
            (1, _) => Some(Position { slot: lost.slot.saturating_add(1), sequence: 0 }),
            (2, Some(next)) => next.parent().filter(|parent| parent.slot == lost.slot),
            _ => None,
        }
    }

    /// Takes the fragment that it [wants](Scene::wants).
    pub fn add(&mut self, fragment: &Fragment, backing: Backing) {
        let header = *fragment.header();
        self.rivals.push(header);
        if self.steps == 1 {
            self.next = fragment.opening().map(|opening| FinalOpening { header, backing, opening: opening.clone() });
        }
        self.steps += 1;
    }

    /// All that has to be reported for a promise that `block` has not kept. `winner` is the settled entry at its index, and
    /// `arms` are as for [`LostPromise::proofs`].
    ///
    /// The lies of its leader and signers come first. Then comes at most one proof that convicts nobody, since that charges all
    /// who answer for it. Those who hid its slot come last, so that their stakes are open for as long as that charge is.
    pub fn proofs(
        &self,
        schedule: &Schedule,
        promise: &Promise,
        winner: Option<&Promise>,
        block: &Arc<SignedBlock>,
        arms: &[ArmVote],
    ) -> Result<Vec<Offence>, Invalid> {
        let mut rivals = self.rivals.iter().chain(winner.map(|winner| &winner.fragment));
        let rival = rivals.find(|rival| rival.conflicts_with(&promise.fragment));
        let mut proofs = Vec::from_iter(rival.map(|rival| Offence::ConflictingHeaders(*rival, promise.fragment)));
        if let Some(takeover) = &self.next {
            let loss = Loss { saved: promise, harm: winner.map_or(Harm::Vacant(block), Harm::Displaced) };
            let (lies, sign_offs): (Vec<_>, Vec<_>) =
                loss.against_signers(schedule, takeover)?.into_iter().partition(Offence::convicts);
            let hidden =
                valid_among(schedule, [Offence::HiddenSlot(Box::new(HiddenSlot::new(loss, takeover, schedule)?))])?;
            proofs.extend(lies.into_iter().chain(hidden.into_iter().chain(sign_offs).take(1)));
            proofs.extend(loss.denials_of_arming(schedule, takeover, arms)?);
        }
        Ok(proofs)
    }
}

impl Loss<'_> {
    /// The certificate that saved the promise, if the harm is shown.
    pub(crate) fn certificate(&self) -> Option<&Certificate> {
        let saved = self.saved;
        let Backing::Certificate { certificate, .. } = &saved.backing else { return None };
        let is_shown = match self.harm {
            Harm::Displaced(winner) => {
                winner.level() >= Level::Final && winner.index == saved.index && winner.id != saved.id
            }
            Harm::Vacant(block) => block.value.leaves_vacant(saved.fragment.slot, saved.index),
        };
        is_shown.then_some(certificate)
    }

    /// Whether `takeover` is of a later slot, starts at the promise's index or below, and has no floor that reaches it.
    pub(crate) fn is_passed_over_by(&self, takeover: &FinalOpening) -> bool {
        let (FinalOpening { header, opening, .. }, lost) = (takeover, self.saved.fragment.position());
        let Basis::Takeover { floor, seals } = &opening.basis else { return false };
        let mut floors = seals.iter().map(|seal| &seal.floor).chain([floor]);
        header.slot > lost.slot && header.first_index <= self.saved.index && floors.all(|floor| floor.position() < lost)
    }

    /// Whether `takeover` passed over the promise without a word from `witness`, who had given a receipt or a checkpoint vote for it.
    pub(crate) fn went_unheard(&self, witness: GatewayId, takeover: &FinalOpening) -> bool {
        self.certificate().is_some_and(|certificate| certificate.votes().any(|vote| vote.signer == witness))
            && self.is_passed_over_by(takeover)
            && takeover.seal_of(witness).is_none_or(|seal| seal.covers_from > self.saved.fragment.slot)
    }

    /// Those who gave receipts for the promise, and whom `takeover` took for benched.
    fn benched_signers(&self, takeover: &FinalOpening, schedule: &Schedule) -> Result<Option<Bench>, Invalid> {
        let slot = self.saved.fragment.slot;
        let Some(receipts) = self.certificate().filter(|found| found.kind == VoteKind::Receipt) else {
            return Ok(None);
        };
        let (duty, counted) =
            (schedule.duty(slot)?, Counting::Current.count(schedule.epoch(slot)?, slot, &takeover.seals()));
        let benched = Vec::from_iter(Bench::witnesses(bench::by_seals(schedule, slot, &counted.seals)?, duty));
        Ok(Bench::of(duty, |id| benched.contains(&id) && receipts.votes().any(|vote| vote.signer == id)))
    }

    pub(crate) fn require_sign_off(&self, takeover: &FinalOpening, schedule: &Schedule) -> Result<(), Invalid> {
        let slot = self.saved.fragment.slot;
        let counted = Counting::Current.count(schedule.epoch(slot)?, slot, &takeover.seals());
        require(counted.signed_off, "no quorum signed the slot off")
    }

    /// Checks that the takeover rule went back below the promise, and in its slot relied on the seal that it gives.
    pub(crate) fn require_reliance<'a>(
        &self,
        denied: &Statement,
        takeover: &'a FinalOpening,
        schedule: &Schedule,
    ) -> Result<&'a SignedSeal, Invalid> {
        let seal = takeover.seal_of(denied.signer()).ok_or(Invalid::WrongSigner(denied.signer()))?;
        // At once, since the walk has its caller fetch every epoch that the takeover spans.
        takeover.verify(schedule)?;
        let (FragmentId { position: built_on, .. }, counting) = takeover.opening.justify(&takeover.header, schedule)?;
        let slot = self.saved.fragment.slot;
        let counted = counting.count(schedule.epoch(slot)?, slot, &takeover.seals());
        let mattered = match denied {
            // A rival that reaches as far can win whatever the holders say, and then its leader answers.
            Statement::Vote(_) => built_on < self.saved.fragment.position(),
            Statement::Arm(vote) => {
                let denied = Bench::admitted(vote.benched) & !seal.admitted(slot);
                let benched = !Bench::admitted(self.benched_signers(takeover, schedule)?);
                (built_on.slot < slot && counted.unarmed)
                    || (built_on < self.saved.fragment.position() && denied & benched != 0)
            }
        };
        require(mattered && counted.seals.contains(&&seal.seal), "the takeover did not rely on the seal")?;
        Ok(seal)
    }

    /// The proof against a signer that denied this statement or, if there is none, against an absent `witness`.
    fn accuse(&self, witness: GatewayId, denied: Option<Statement>, takeover: &FinalOpening) -> Offence {
        let (saved, takeover) = (self.saved.clone(), Box::new(takeover.clone()));
        match self.harm {
            Harm::Displaced(winner) => {
                let loss = Box::new(LostPromise { saved, winner: winner.clone() });
                match denied {
                    Some(denied) => Offence::LostBySeal { denied, loss, takeover },
                    None => Offence::SignedOff { witness, loss, takeover },
                }
            }
            Harm::Vacant(block) => {
                let (saved, block) = (Box::new(saved), block.clone());
                match denied {
                    Some(denied) => Offence::VacatedBySeal { denied, saved, block, takeover },
                    None => Offence::VacatedBySignOff { witness, saved, block, takeover },
                }
            }
        }
    }

    /// The simpler of the proofs that the signer's seal in `takeover` may give.
    fn denial(&self, denied: Statement, takeover: &FinalOpening) -> Offence {
        match takeover.seal_of(denied.signer()) {
            Some(seal) if denied.convicts(seal) => Offence::FalseSeal { seal: seal.clone(), denied, loss: None },
            _ => self.accuse(denied.signer(), Some(denied), takeover),
        }
    }

    /// The proofs against the promise's signers whose seals denied it, or whom a sign-off did without.
    fn against_signers(&self, schedule: &Schedule, takeover: &FinalOpening) -> Result<Vec<Offence>, Invalid> {
        let accuse =
            |vote: Vote| [self.denial(Statement::Vote(vote), takeover), self.accuse(vote.signer, None, takeover)];
        valid_among(schedule, self.certificate().into_iter().flat_map(Certificate::votes).flat_map(accuse))
    }
}

fn valid_among(schedule: &Schedule, offences: impl IntoIterator<Item = Offence>) -> Result<Vec<Offence>, Invalid> {
    let mut proofs = Vec::new();
    for offence in offences {
        match offence.verify(schedule) {
            Ok(()) => proofs.push(offence),
            // An epoch that is missing must not pass for a witness's innocence.
            Err(missing @ Invalid::UnknownSlot(_)) => return Err(missing),
            Err(_) => {}
        }
    }
    Ok(proofs)
}
