//! Proofs that a gateway has contradicted itself. No two things that an honest gateway signs make one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ArmVote, Backing, Batch, FragmentId, GatewayId, Header, Invalid, Level, Promise, Schedule, Seal, SignedHeader,
    SignedSeal, Slot, Verify, Vote, VoteKind, error::require,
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
    /// A seal denies a vote of its own signer.
    ///
    /// Where the seal is marked as restarted, an old backup may be to blame, and it convicts only with a `loss`.
    FalseSeal { seal: Arc<SignedSeal>, denied: Statement, loss: Option<Box<LostPromise>> },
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

    fn signer(&self) -> GatewayId {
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
                Statement::Arm(vote) => !seal.armed.contains(&vote.slot),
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

/// A saved promise, and the final or settled entry that has its index instead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LostPromise {
    pub saved: Promise,
    pub winner: Promise,
}

impl LostPromise {
    /// Whether the promise was lost, and owning up to `denied` would have shown its fragment or its slot.
    fn is_due_to(&self, seal: &Seal, denied: &Statement) -> bool {
        let LostPromise { saved, winner } = self;
        let Backing::Certificate { certificate, .. } = &saved.backing else { return false };
        let lost = winner.level() >= Level::Final && winner.index == saved.index && winner.id != saved.id;
        lost && match denied {
            Statement::Vote(vote) => {
                vote.fragment == certificate.header.id() && denies(seal, vote.kind, &saved.fragment.id())
            }
            Statement::Arm(vote) => vote.slot == saved.fragment.slot,
        }
    }
}

impl Offence {
    pub fn offender(&self, schedule: &Schedule) -> Result<GatewayId, Invalid> {
        Ok(match self {
            Offence::ConflictingHeaders(header, _) => schedule.duty(header.slot)?.leader,
            Offence::ConflictingReceipts { low, .. } => low.signer,
            Offence::ConflictingArms { armed, .. } => armed.signer,
            Offence::FalseSeal { seal, .. } => seal.signer,
        })
    }

    /// The slot that the lie is about.
    pub fn slot(&self) -> Slot {
        match self {
            Offence::ConflictingHeaders(header, _) => header.slot,
            Offence::ConflictingReceipts { low, .. } => low.fragment.position.slot,
            Offence::ConflictingArms { armed, .. } => armed.slot,
            Offence::FalseSeal { denied, .. } => denied.slot(),
        }
    }

    /// A name for logs and records.
    pub fn kind(&self) -> &'static str {
        match self {
            Offence::ConflictingHeaders(..) => "conflicting_headers",
            Offence::ConflictingReceipts { .. } => "conflicting_receipts",
            Offence::ConflictingArms { .. } => "conflicting_arms",
            Offence::FalseSeal { denied: Statement::Arm(_), .. } => "denied_arm",
            Offence::FalseSeal { denied: Statement::Vote(vote), .. } => match vote.kind {
                VoteKind::Receipt => "denied_receipt",
                VoteKind::Checkpoint => "denied_checkpoint",
            },
        }
    }

    /// Whether its parts contradict each other, taking their signatures as checked.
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
            Offence::FalseSeal { seal, denied, loss: None } => denied.convicts(seal),
            Offence::FalseSeal { seal, denied, loss: Some(loss) } => {
                denied.is_denied_by(seal) && loss.is_due_to(seal, denied)
            }
        }
    }
}

impl Verify for Offence {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.is_contradiction(), "the signed statements do not contradict each other")?;
        let parts: Vec<&dyn Verify> = match self {
            Offence::ConflictingHeaders(a, b) => vec![a, b],
            Offence::ConflictingReceipts { low, high, .. } => vec![low, high],
            Offence::ConflictingArms { armed, denial } => vec![armed, denial],
            Offence::FalseSeal { seal, denied, loss } => {
                // Only the signature: a liar could otherwise escape by citing a floor too old for anyone to check.
                seal.collect_signature(schedule, batch)?;
                let mut parts: Vec<&dyn Verify> = match denied {
                    Statement::Vote(vote) => vec![vote],
                    Statement::Arm(vote) => vec![vote],
                };
                parts.extend(loss.iter().flat_map(|loss| [&loss.saved as &dyn Verify, &loss.winner]));
                parts
            }
        };
        parts.into_iter().try_for_each(|part| part.collect(schedule, batch))
    }
}
