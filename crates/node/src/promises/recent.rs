//! Reads the files in which releases up to 0.5.0 kept a second copy of their newest saved promises.

use borsh::BorshDeserialize;
use tidewater_rules::Slot;
use tidewater_store::checksum;

pub const PREFIX: &str = "recent-";

/// The records in such a file, each after its checksum, its slot and its length, up to the first that is not whole.
pub fn records(mut file: &[u8]) -> impl Iterator<Item = (Slot, Vec<u8>)> {
    std::iter::from_fn(move || {
        let (stated, slot, record) = <(u32, Slot, Vec<u8>)>::deserialize(&mut file).ok()?;
        (!record.is_empty() && stated == checksum(slot.0 as u32, &record)).then_some((slot, record))
    })
}
