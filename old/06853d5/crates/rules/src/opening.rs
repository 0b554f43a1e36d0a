//! Openings: a leader's proof that its slot may run, and that it builds on the right fragment.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ArmVote, Batch, Certificate, FragmentId, Hash, Header, Invalid, Schedule, Seal, SignedSeal, Slot, Verify,
    error::{require, require_count},
    walk::walk,
};

/// The largest opening, so that a fragment always fits in a message.
const MAX_OPENING_BYTES: usize = 2 * 1024 * 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Basis {
    /// A clean handoff from this closing. It holds only once the closing is saved, which each witness sees for itself.
    Closing(Header),
    /// A takeover. The seals are in order of signer.
    Takeover { floor: Arc<Certificate>, seals: Vec<Arc<SignedSeal>> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    /// In order of signer.
    pub votes: Vec<ArmVote>,
    pub basis: Basis,
}

impl Opening {
    pub fn hash(&self) -> Hash {
        Hash::tagged("opening", self)
    }

    pub fn size(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }

    /// The parent that it gives `slot`, taking its signatures as checked.
    pub fn parent(&self, slot: Slot, schedule: &Schedule) -> Result<FragmentId, Invalid> {
        require(self.size() <= MAX_OPENING_BYTES, "the opening is too large")?;
        require(self.votes.is_sorted_by(|a, b| a.signer < b.signer), "arming votes must be in order of signer")?;
        require(self.votes.iter().all(|vote| vote.slot == slot), "an arming vote is for another slot")?;
        match &self.basis {
            Basis::Closing(closing) => {
                require(closing.closing && closing.slot < slot, "a clean handoff needs an earlier slot's closing")?;
                self.arms(schedule, closing.slot + 1, slot, closing.slot)?;
                Ok(closing.id())
            }
            Basis::Takeover { floor, seals } => {
                self.arms(schedule, slot, slot, slot)?;
                require(floor.header.slot < slot, "the floor must be below the slot being opened")?;
                require(seals.is_sorted_by(|a, b| a.signer < b.signer), "seals must be in order of signer")?;
                require(seals.iter().all(|seal| seal.slot == slot), "a seal is for another slot")?;
                let seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
                Ok(walk(schedule, slot, &floor.header, &seals)?.parent)
            }
        }
    }

    /// Whether each set from slot `first` through `last` has a quorum of votes that name nothing above `named`.
    fn arms(&self, schedule: &Schedule, first: Slot, last: Slot, named: Slot) -> Result<(), Invalid> {
        schedule.epochs_over(first, last)?.into_iter().try_for_each(|epoch| {
            let counts = |vote: &&ArmVote| vote.previous <= named && epoch.member(vote.signer).is_some();
            require_count(self.votes.iter().filter(counts).count(), epoch.quorum())
        })
    }

    /// Like [`Opening::parent`], and adds every signature to `batch`.
    pub fn collect(&self, slot: Slot, schedule: &Schedule, batch: &mut Batch) -> Result<FragmentId, Invalid> {
        self.votes.iter().try_for_each(|vote| vote.collect(schedule, batch))?;
        if let Basis::Takeover { floor, seals } = &self.basis {
            floor.collect(schedule, batch)?;
            seals.iter().try_for_each(|seal| seal.collect(schedule, batch))?;
        }
        self.parent(slot, schedule)
    }
}
