//! Proofs that a gateway has contradicted itself. No two things that an honest gateway signs make one,
//! unless its disk or its absence has lost a saved promise.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ArmVote, Batch, Bench, Certificate, FinalOpening, FragmentId, GatewayId, Header, HiddenSlot, Invalid, LostPromise,
    Opening, Promise, Schedule, Seal, SignedBlock, SignedHeader, SignedSeal, Slot, Verify, Vote, VoteKind,
    error::require,
    loss::{Harm, Loss},
    opening::FALSE_OPENING_RULES,
};

/// The most headers that a proof may use to connect two receipts.
const MAX_LINKS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    /// A leader signed two headers that cannot lie on one chain.
    ConflictingHeaders(SignedHeader, SignedHeader),
    /// A witness gave receipts for two fragments of one slot that cannot lie on one chain.
    ConflictingReceipts { low: Vote, high: Vote, fork: Box<Fork> },
    /// A gateway armed a slot that its vote for a later slot says it did not arm.
    ConflictingArms { armed: ArmVote, denial: ArmVote },
    /// A seal denies a vote that its signer gave since its last restart.
    ///
    /// `loss` must be `None`. It is there so that the proofs that version 0.1.0 stored still decode.
    FalseSeal { seal: Arc<SignedSeal>, denied: Statement, loss: Option<Box<LostPromise>> },
    /// Operators signed a slot off without this witness, and a promise that it had signed for was lost.
    SignedOff { witness: GatewayId, loss: Box<LostPromise>, takeover: Box<FinalOpening> },
    /// A seal denies a vote of its own signer, and a takeover that counted it dropped a saved promise. An old backup can be
    /// to blame for a denial from before a restart, so that convicts only in this way.
    LostBySeal { denied: Statement, loss: Box<LostPromise>, takeover: Box<FinalOpening> },
    /// [`Offence::SignedOff`] for a promise whose index `block` leaves vacant.
    VacatedBySignOff { witness: GatewayId, saved: Box<Promise>, block: Arc<SignedBlock>, takeover: Box<FinalOpening> },
    /// [`Offence::LostBySeal`] for such a promise.
    VacatedBySeal { denied: Statement, saved: Box<Promise>, block: Arc<SignedBlock>, takeover: Box<FinalOpening> },
    /// The slot of a saved promise passed for unarmed, or some of its signers for benched. Those signers pay until its opening shows who lied.
    HiddenSlot(Box<HiddenSlot>),
    /// A leader signed a slot's first fragment, whose opening does not lead to its parent.
    FalseOpening { header: SignedHeader, opening: Box<Opening> },
}

/// Shows that one fragment is no ancestor of another. Two at the same position need no headers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Fork {
    /// The lower fragment's header, unless `links` reach down to the position after it.
    pub low: Option<Header>,
    /// The higher fragment's header and some of its ancestors, oldest first.
    pub links: Vec<Header>,
}

impl Fork {
    fn separates(&self, low: &FragmentId, high: &FragmentId) -> bool {
        let (Some(first), Some(last)) = (self.links.first(), self.links.last()) else {
            return low.position == high.position && low.hash != high.hash;
        };
        let same_slot = low.position.slot == high.position.slot && first.slot == last.slot;
        let linked = self.links.len() <= MAX_LINKS && self.links.is_sorted_by(|parent, child| child.follows(parent));
        let other_parent = first.sequence.checked_sub(1) == Some(low.position.sequence) && first.parent != low.hash;
        let conflict = self.low.is_some_and(|header| header.id() == *low && header.conflicts_with(first));
        same_slot && linked && last.id() == *high && (other_parent || conflict)
    }
}

/// Something that a gateway signs and must own up to when it seals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Statement {
    Vote(Vote),
    Arm(ArmVote),
}

impl Statement {
    pub fn slot(&self) -> Slot {
        match self {
            Statement::Vote(vote) => vote.fragment.position.slot,
            Statement::Arm(vote) => vote.slot,
        }
    }

    pub(crate) fn signer(&self) -> GatewayId {
        match self {
            Statement::Vote(vote) => vote.signer,
            Statement::Arm(vote) => vote.signer,
        }
    }

    fn is_denied_by(&self, seal: &Seal) -> bool {
        let spoken_of = seal.covers_from.max(seal.floor.header.slot)..seal.slot;
        seal.signer == self.signer()
            && spoken_of.contains(&self.slot())
            && match self {
                Statement::Vote(vote) => denies(seal, vote.kind, &vote.fragment),
                Statement::Arm(vote) => {
                    !seal.armed.contains(&vote.slot) || Bench::admitted(vote.benched) & !seal.admitted(vote.slot) != 0
                }
            }
    }

    fn signed(&self) -> &dyn Verify {
        match self {
            Statement::Vote(vote) => vote,
            Statement::Arm(vote) => vote,
        }
    }

    /// Whether the seal denies it with no restart as an excuse, so that the two alone are a proof.
    pub fn convicts(&self, seal: &Seal) -> bool {
        self.slot() >= seal.restarted_below && self.is_denied_by(seal)
    }
}

/// Whether a seal that speaks of the fragment's slot is one that a voter for the fragment could not honestly sign.
fn denies(seal: &Seal, kind: VoteKind, fragment: &FragmentId) -> bool {
    let (position, above_floor) = (fragment.position, fragment.position > seal.floor.position());
    match (kind, seal.report(position.slot)) {
        (VoteKind::Receipt, Some(report)) if report.tip.sequence >= position.sequence => {
            report.at(position.sequence).is_some_and(|reported| reported.hash() != fragment.hash)
        }
        // What the floor reaches needs no report, so leaving it out hides nothing.
        _ => above_floor,
    }
}

/// Whether the promise was lost, and owning up to `denied` would have shown its fragment or its slot.
fn is_due_to(loss: &Loss, seal: &Seal, denied: &Statement) -> bool {
    let lost = loss.saved.fragment.id();
    loss.certificate().is_some_and(|certificate| match denied {
        Statement::Vote(vote) => vote.fragment == certificate.header.id() && denies(seal, vote.kind, &lost),
        Statement::Arm(vote) => vote.slot == lost.position.slot,
    })
}

impl Offence {
    /// The loss that it rests on, if it needs one, and the takeover that caused it.
    fn loss(&self) -> Option<(Loss<'_>, &FinalOpening)> {
        match self {
            Offence::SignedOff { loss, takeover, .. } | Offence::LostBySeal { loss, takeover, .. } => {
                Some((loss.loss(), takeover))
            }
            Offence::VacatedBySignOff { saved, block, takeover, .. }
            | Offence::VacatedBySeal { saved, block, takeover, .. } => {
                Some((Loss { saved, harm: Harm::Vacant(block) }, takeover))
            }
            Offence::HiddenSlot(hidden) => Some((hidden.loss(), &hidden.next)),
            _ => None,
        }
    }

    pub fn offender(&self, schedule: &Schedule) -> Result<GatewayId, Invalid> {
        Ok(match self {
            Offence::ConflictingHeaders(header, _) | Offence::FalseOpening { header, .. } => {
                schedule.duty(header.slot)?.leader
            }
            Offence::ConflictingReceipts { low, .. } => low.signer,
            Offence::ConflictingArms { armed, .. } => armed.signer,
            Offence::FalseSeal { seal, .. } => seal.signer,
            Offence::SignedOff { witness, .. } | Offence::VacatedBySignOff { witness, .. } => *witness,
            Offence::LostBySeal { denied, .. } | Offence::VacatedBySeal { denied, .. } => denied.signer(),
            Offence::HiddenSlot(_) => {
                *self.absent_witnesses().first().ok_or(Invalid::Malformed("no saved promise is shown to be lost"))?
            }
        })
    }

    /// Whether it takes its offender's stake and bars it from leading. A sign-off or a hidden slot does neither, since it shows no
    /// lie: the [`Offence::absent_witnesses`] only pay its victims.
    pub fn convicts(&self) -> bool {
        !matches!(self, Offence::SignedOff { .. } | Offence::VacatedBySignOff { .. } | Offence::HiddenSlot(_))
    }

    /// For a sign-off, all those signers of the lost promise that its takeover did without. For a hidden slot, the benched ones, or else all.
    pub fn absent_witnesses(&self) -> Vec<GatewayId> {
        let Some((loss, takeover)) = self.loss().filter(|_| !self.convicts()) else { return Vec::new() };
        let signers = loss.certificate().into_iter().flat_map(Certificate::votes).map(|vote| vote.signer);
        match self {
            Offence::HiddenSlot(hidden) if hidden.benched.is_empty() => signers.collect(),
            Offence::HiddenSlot(hidden) => hidden.benched.clone(),
            _ => signers.filter(|signer| loss.went_unheard(*signer, takeover)).collect(),
        }
    }

    /// The slot that the lie is about.
    pub fn slot(&self) -> Slot {
        match self {
            Offence::ConflictingHeaders(header, _) | Offence::FalseOpening { header, .. } => header.slot,
            Offence::ConflictingReceipts { low, .. } => low.fragment.position.slot,
            Offence::ConflictingArms { armed, .. } => armed.slot,
            Offence::FalseSeal { denied, .. }
            | Offence::LostBySeal { denied, .. }
            | Offence::VacatedBySeal { denied, .. } => denied.slot(),
            Offence::SignedOff { loss, .. } => loss.saved.fragment.slot,
            Offence::VacatedBySignOff { saved, .. } => saved.fragment.slot,
            Offence::HiddenSlot(hidden) => hidden.saved.fragment.slot,
        }
    }

    /// A name for logs and records.
    pub fn kind(&self) -> &'static str {
        match self {
            Offence::ConflictingHeaders(..) => "conflicting_headers",
            Offence::ConflictingReceipts { .. } => "conflicting_receipts",
            Offence::ConflictingArms { .. } => "conflicting_arms",
            Offence::FalseSeal { denied, .. }
            | Offence::LostBySeal { denied, .. }
            | Offence::VacatedBySeal { denied, .. } => match denied {
                Statement::Arm(_) => "denied_arm",
                Statement::Vote(Vote { kind: VoteKind::Receipt, .. }) => "denied_receipt",
                Statement::Vote(Vote { kind: VoteKind::Checkpoint, .. }) => "denied_checkpoint",
            },
            Offence::SignedOff { .. } | Offence::VacatedBySignOff { .. } => "signed_off",
            Offence::HiddenSlot(_) => "hidden_slot",
            Offence::FalseOpening { .. } => "false_opening",
        }
    }

    /// Whether its parts contradict each other, taking their signatures as checked. Only the schedule shows that an opening is false.
    pub fn is_contradiction(&self) -> bool {
        match self {
            Offence::ConflictingHeaders(a, b) => a.conflicts_with(b),
            Offence::ConflictingReceipts { low, high, fork } => {
                let receipts = low.kind == VoteKind::Receipt && high.kind == VoteKind::Receipt;
                receipts && low.signer == high.signer && fork.separates(&low.fragment, &high.fragment)
            }
            Offence::ConflictingArms { armed, denial } => {
                armed.signer == denial.signer && denial.previous < armed.slot && armed.slot < denial.slot
            }
            Offence::FalseSeal { seal, denied, loss } => loss.is_none() && denied.convicts(seal),
            Offence::HiddenSlot(hidden) => hidden.is_left_out(),
            Offence::FalseOpening { header, opening } => header.opening == Some(opening.hash()),
            Offence::SignedOff { witness, .. } | Offence::VacatedBySignOff { witness, .. } => {
                self.loss().is_some_and(|(loss, takeover)| loss.went_unheard(*witness, takeover))
            }
            Offence::LostBySeal { denied, .. } | Offence::VacatedBySeal { denied, .. } => {
                self.loss().is_some_and(|(loss, takeover)| {
                    let hid = |seal: &Arc<SignedSeal>| denied.is_denied_by(seal) && is_due_to(&loss, seal, denied);
                    takeover.seal_of(denied.signer()).is_some_and(hid) && loss.is_passed_over_by(takeover)
                })
            }
        }
    }
}

impl Verify for Offence {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.is_contradiction(), "the signed statements do not contradict each other")?;
        // The schedule may know the offender's key only from this epoch, and callers fetch only what an error names.
        schedule.epoch(self.slot())?;
        let parts: Vec<&dyn Verify> = match self {
            Offence::ConflictingHeaders(a, b) => vec![a, b],
            Offence::ConflictingReceipts { low, high, .. } => vec![low, high],
            Offence::ConflictingArms { armed, denial } => vec![armed, denial],
            Offence::HiddenSlot(hidden) => vec![&**hidden],
            Offence::FalseOpening { header, opening } => {
                require(
                    schedule.rules(header.slot)? >= FALSE_OPENING_RULES,
                    "these rules take no proof of a false opening",
                )?;
                // At once, so that nobody but a leader can have a made-up opening walked.
                header.verify(schedule)?;
                return require(opening.is_false(header, schedule)?, "the opening leads to the header's parent");
            }
            Offence::FalseSeal { seal, denied, .. } => {
                // Only the signature: a liar could otherwise escape by citing a floor too old for anyone to check.
                seal.collect_signature(schedule, batch)?;
                vec![denied.signed()]
            }
            Offence::SignedOff { .. } | Offence::VacatedBySignOff { .. } => {
                let (loss, takeover) = self.loss().expect("it rests on a loss");
                loss.require_sign_off(takeover, schedule)?;
                loss.collect(schedule, batch)?;
                vec![takeover]
            }
            Offence::LostBySeal { denied, .. } | Offence::VacatedBySeal { denied, .. } => {
                let (loss, takeover) = self.loss().expect("it rests on a loss");
                loss.require_reliance(denied, takeover, schedule)?.collect_signature(schedule, batch)?;
                loss.collect(schedule, batch)?;
                vec![denied.signed()]
            }
        };
        parts.into_iter().try_for_each(|part| part.collect(schedule, batch))
    }
}
