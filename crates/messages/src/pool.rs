//! A gateway's batch on its way through a hub.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Entries, FragmentId, GatewayId, Hash, Slot};

use crate::Message;

/// The fields of a [`Message::Forward`], with whose they are and a tag that proves it to the leader.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PooledBatch {
    pub origin: GatewayId,
    pub stream: u64,
    pub from: u64,
    pub to: u64,
    pub entries: Entries,
    pub relies_on: Vec<FragmentId>,
    pub signed: bool,
    pub tag: [u8; 16],
}

impl PooledBatch {
    /// The tag for `slot`, under the `secret` that only the origin and that slot's leader have. It is half a hash, so it
    /// cannot be extended.
    pub fn tag_under(&self, secret: &Hash, slot: Slot) -> [u8; 16] {
        let PooledBatch { origin, stream, from, to, entries, relies_on, signed, tag: _ } = self;
        let all = (secret, slot, origin, stream, from, to, entries.ids(), relies_on, signed);
        *Hash::tagged("pooled batch", &all).0.first_chunk().expect("a hash has 32 bytes")
    }

    /// Whether the tag is right. Hashes are compared, so the time that takes says nothing about the right tag.
    pub fn is_authentic(&self, secret: &Hash, slot: Slot) -> bool {
        Hash::of(&self.tag) == Hash::of(&self.tag_under(secret, slot))
    }

    /// Its size on the wire.
    pub fn size(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }

    /// What its origin would send without a hub.
    pub fn into_forward(self, slot: Slot, copied: bool) -> Message {
        let PooledBatch { stream, from, to, entries, relies_on, signed, .. } = self;
        Message::Forward { slot, stream, from, to, entries, relies_on, signed, copied }
    }
}
