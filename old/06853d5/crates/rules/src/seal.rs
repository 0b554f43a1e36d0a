//! Seals: what a gateway says when it gives up on the slots below a new one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Certificate, ChainId, FragmentId, GatewayId, Hash, Header, Invalid, Purpose, Schedule, SecretKey, Signature,
    SignedHeader, Slot, Verify, error::require,
};

/// The longest report, and so the furthest that a witness runs ahead of the last fragment that it knows to be saved.
pub const MAX_REPORT_HEADERS: usize = 128;

/// The end of a chain in one slot, reaching down to the sealer's floor or to the slot's opening.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Report {
    /// The tip's ancestors, oldest first.
    pub ancestors: Vec<Header>,
    pub tip: SignedHeader,
}

impl Report {
    pub fn headers(&self) -> impl DoubleEndedIterator<Item = &Header> {
        self.ancestors.iter().chain([&self.tip.header])
    }

    /// The header at `sequence`, if the report shows it.
    pub fn at(&self, sequence: u32) -> Option<&Header> {
        self.headers().nth_back(self.tip.sequence.checked_sub(sequence)? as usize)
    }

    /// Whether the report shows a fragment whose parent is `fragment`.
    pub fn extends(&self, fragment: &FragmentId) -> bool {
        let child = fragment.position.sequence.checked_add(1).and_then(|next| self.at(next));
        child.is_some_and(|child| child.parent == fragment.hash)
    }

    fn collect(&self, floor: &Header, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.ancestors.len() < MAX_REPORT_HEADERS, "a report is too long")?;
        let linked = self.headers().is_sorted_by(|parent, child| parent.slot == child.slot && child.follows(parent));
        require(linked, "a report's headers are not consecutive")?;
        let lowest = self.ancestors.first().unwrap_or(&self.tip).sequence;
        let reaches = lowest == 0 || (self.tip.slot == floor.slot && lowest - 1 <= floor.sequence);
        require(reaches, "a report does not reach down to the floor")?;
        self.tip.collect(schedule, batch)
    }
}

/// "No more receipts, arming votes or checkpoint votes from me below `slot`", and what the signer did there.
///
/// The lists speak of the slots from the floor's up to `slot`, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seal {
    pub slot: Slot,
    pub signer: GatewayId,
    /// The signer has lost its record of the slots below this one, and says nothing about them.
    pub covers_from: Slot,
    /// The signer has restarted since the slots below this one, so its disk may be out of date about them.
    pub restarted_below: Slot,
    /// The signer sealed the slots below this one at least a grace period ago.
    pub late_below: Slot,
    /// Its operator has signed off the slots below this one.
    pub signed_off_below: Slot,
    /// The highest saved fragment that it knows.
    pub floor: Arc<Certificate>,
    /// The slots that it voted to arm.
    pub armed: Vec<Slot>,
    /// For each slot in which it gave receipts, the last fragment that it gave one for.
    pub reports: Vec<Report>,
    /// Chains that others reported and that it can serve.
    pub passed_on: Vec<Report>,
}

impl Seal {
    pub fn sign(self, chain: &ChainId, key: &SecretKey) -> SignedSeal {
        SignedSeal { signature: key.sign(Purpose::Seal, chain, &Hash::tagged("seal", &self).0), seal: self }
    }

    pub fn report(&self, slot: Slot) -> Option<&Report> {
        self.reports.iter().find(|report| report.tip.slot == slot)
    }

    /// Its own reports and those that it passes on.
    pub fn all_reports(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().chain(&self.passed_on)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedSeal {
    pub seal: Seal,
    pub signature: Signature,
}

impl SignedSeal {
    pub(crate) fn collect_signature(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let digest = Hash::tagged("seal", &self.seal).0.to_vec();
        batch.push(Purpose::Seal, schedule.key(self.signer)?, digest, self.signature);
        Ok(())
    }
}

impl std::ops::Deref for SignedSeal {
    type Target = Seal;

    fn deref(&self) -> &Seal {
        &self.seal
    }
}

impl Verify for SignedSeal {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let floor = &self.floor.header;
        require(floor.slot < self.slot, "a seal's floor must be below its slot")?;
        schedule.epoch(self.slot)?;
        let within = |slot: &Slot| (floor.slot..self.slot).contains(slot);
        require(self.armed.is_sorted_by(|a, b| a < b) && self.armed.iter().all(within), "armed slots out of order")?;
        for reports in [&self.reports, &self.passed_on] {
            let ordered = reports.is_sorted_by(|a, b| a.tip.slot < b.tip.slot);
            require(ordered && reports.iter().all(|report| within(&report.tip.slot)), "reports out of order")?;
        }
        self.all_reports().try_for_each(|report| report.collect(floor, schedule, batch))?;
        self.floor.collect(schedule, batch)?;
        self.collect_signature(schedule, batch)
    }
}
