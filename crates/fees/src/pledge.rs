//! An appellant's word that it pays for an appeal. journal/signed-appeals.md has the argument.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Batch, Entries, GatewayId, Hash, Invalid, Schedule, Slot, Verify};

use crate::{Covers, SignedTotal, Total};

/// The most transaction bytes in an appeal, unless it has only one. A smaller appeal counts as this much.
pub const APPEAL_BYTES: usize = 8 << 10;
/// The most that a gateway heeds of another's appeals.
pub const HEEDED_BYTES_PER_S: u64 = 64 << 10;

/// It goes to the leader with any of the appeal's transactions, so that their forwarder is not held to account for them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub signed: SignedTotal,
    /// The id and the size of each transaction.
    pub entries: Vec<(Hash, u32)>,
}

fn listed(entries: &Entries) -> Vec<(Hash, u32)> {
    entries.iter().map(|(id, entry)| (*id, entry.bytes().len() as u32)).collect()
}

fn total_of(gateway: GatewayId, slot: Slot, entries: &[(Hash, u32)]) -> Total {
    let bytes = entries.iter().map(|(_, size)| u64::from(*size)).sum::<u64>().max(APPEAL_BYTES as u64);
    Total { gateway, slot, covers: Covers::Appeal(Hash::tagged("appeal", &entries)), bytes }
}

impl Total {
    pub fn of_appeal(gateway: GatewayId, slot: Slot, entries: &Entries) -> Total {
        total_of(gateway, slot, &listed(entries))
    }
}

impl Pledge {
    pub fn new(signed: SignedTotal, entries: &Entries) -> Pledge {
        Pledge { signed, entries: listed(entries) }
    }
}

impl Verify for Pledge {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let total = self.signed.total;
        if total != total_of(total.gateway, total.slot, &self.entries) {
            return Err(Invalid::Malformed("the total is not that of the appeal"));
        }
        self.signed.collect(schedule, batch)
    }
}
