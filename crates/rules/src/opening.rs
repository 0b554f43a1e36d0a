//! Openings: a leader's proof that its slot may run, and that it builds on the right fragment.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ArmVote, Batch, Bench, Certificate, FragmentId, Hash, Header, Invalid, Schedule, Seal, SignedBlock, SignedSeal,
    Slot, Verify,
    error::{require, require_count},
    walk::Counting,
};

/// The largest opening, so that a fragment always fits in a message.
pub const MAX_OPENING_BYTES: usize = 2 * 1024 * 1024;

/// From this version of the rules on, an opening that does not lead to its fragment's parent convicts the leader.
pub(crate) const FALSE_OPENING_RULES: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// A clean handoff from this closing. It holds only once the closing is saved, which each witness sees for itself.
    Closing(Header),
    /// A takeover. The seals are in order of signer.
    Takeover { floor: Arc<Certificate>, seals: Vec<Arc<SignedSeal>> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// In order of signer.
    pub votes: Vec<ArmVote>,
    pub basis: Basis,
    /// The ledger's block at the slot's [`Header::ledger_height`], if that is above the parent's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block: Option<Arc<SignedBlock>>,
}

impl Opening {
    /// One that leaves the ledger's height as it is.
    pub fn new(votes: Vec<ArmVote>, basis: Basis) -> Opening {
        Opening { votes, basis, block: None }
    }

    pub fn hash(&self) -> Hash {
        Hash::tagged("opening", self)
    }

    pub fn size(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }

    /// A takeover's seals.
    pub fn seals(&self) -> impl Iterator<Item = &Arc<SignedSeal>> {
        match &self.basis {
            Basis::Closing(_) => [].iter(),
            Basis::Takeover { seals, .. } => seals.iter(),
        }
    }

    /// The parent that it gives `slot`, taking its signatures as checked.
    pub fn parent(&self, slot: Slot, schedule: &Schedule) -> Result<FragmentId, Invalid> {
        self.parent_by(Counting::Current, slot, schedule)
    }

    /// Checks that it leads to the parent of `first`, its slot's first fragment. Gives that parent, and how the seals
    /// were counted: in a slot that an earlier release may have run, first as that version did.
    pub(crate) fn justify(&self, first: &Header, schedule: &Schedule) -> Result<(FragmentId, Counting), Invalid> {
        let by = |counting| {
            let parent = self.parent_by(counting, first.slot, schedule)?;
            require(parent.hash == first.parent, "the opening leads to another parent")?;
            Ok((parent, counting))
        };
        match schedule.rules(first.slot)? {
            1 | 2 => by(Counting::WithLateSeals).or_else(|_| by(Counting::Current)),
            _ => by(Counting::Current),
        }
    }

    /// Whether it fails to lead to the parent of `first`, whatever its signatures. An honest leader has called [`Opening::parent`]
    /// before it signs. An error says only that the schedule cannot tell.
    pub(crate) fn is_false(&self, first: &Header, schedule: &Schedule) -> Result<bool, Invalid> {
        match self.justify(first, schedule) {
            Err(unknown) if !unknown.is_senders_fault() => Err(unknown),
            verdict => Ok(verdict.is_err()),
        }
    }

    fn parent_by(&self, counting: Counting, slot: Slot, schedule: &Schedule) -> Result<FragmentId, Invalid> {
        require(self.size() <= MAX_OPENING_BYTES, "the opening is too large")?;
        require(self.votes.is_sorted_by(|a, b| a.signer < b.signer), "arming votes must be in order of signer")?;
        require(self.votes.iter().all(|vote| vote.slot == slot), "an arming vote is for another slot")?;
        if let bench @ Some(_) = self.bench(slot, schedule)? {
            let duty = schedule.duty(slot)?;
            require(Bench::witnesses(bench, duty).count() <= duty.rule.spare(), "the votes admit too few witnesses")?;
        }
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
                Ok(counting.walk(schedule, slot, &floor.header, &seals)?.parent)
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

    /// Checks that it leads to the parent of `first`, its slot's first fragment, and adds every signature to `batch`.
    pub fn collect(&self, first: &Header, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        self.votes.iter().try_for_each(|vote| vote.collect(schedule, batch))?;
        if let Some(block) = &self.block {
            require(block.value.height == first.ledger_height, "the opening's block is not at the header's height")?;
            block.collect(schedule, batch)?;
        }
        if let Basis::Takeover { floor, seals } = &self.basis {
            floor.collect(schedule, batch)?;
            // Most seals have one of a few floors, and a floor has many times the signatures of the seal itself.
            let mut checked = vec![floor];
            for seal in seals {
                seal.collect_but_floor(schedule, batch)?;
                if !checked.contains(&&seal.floor) {
                    seal.floor.collect(schedule, batch)?;
                    checked.push(&seal.floor);
                }
            }
        }
        self.justify(first, schedule).map(drop)
    }
}
