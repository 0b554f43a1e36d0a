//! Parts of a gateway's stream, as others than that gateway name them and pass them on.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Entries, GatewayId, Hash, Purpose, Schedule, Signature, Slot};

/// The part of a gateway's stream from offset `from` up to `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    pub gateway: GatewayId,
    pub from: u64,
    pub to: u64,
}

impl Stretch {
    /// What its gateway signs to vouch that this part of its `stream` for `slot` holds `entries`, and relies on no fragment.
    pub(crate) fn vouched_bytes(self, slot: Slot, stream: u64, entries: &Entries) -> [u8; 32] {
        Hash::tagged("piece", &(slot, stream, self, entries.ids())).0
    }
}

/// A piece with its gateway's signature, which a leader takes from anyone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vouched {
    pub stretch: Stretch,
    pub stream: u64,
    pub entries: Entries,
    pub voucher: Signature,
}

impl Vouched {
    pub(crate) fn is_signed(&self, schedule: &Schedule, slot: Slot) -> bool {
        let signed = self.stretch.vouched_bytes(slot, self.stream, &self.entries);
        schedule
            .key(self.stretch.gateway)
            .is_ok_and(|key| key.verify(Purpose::Piece, schedule.chain(), &signed, &self.voucher))
    }
}
