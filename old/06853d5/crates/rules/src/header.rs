//! Fragment headers, and when two of them conflict.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, ChainId, Hash, Invalid, Purpose, Schedule, SecretKey, Signature, Slot, Verify, encode, error::require,
};

/// Where a fragment stands. "Higher" always means this order, never the log index.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Position {
    pub slot: Slot,
    pub sequence: u32,
}

/// What leaders, witnesses and checkpoint voters sign.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct FragmentId {
    pub position: Position,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Header {
    pub slot: Slot,
    pub sequence: u32,
    /// The log index of its first entry.
    pub first_index: u64,
    pub count: u32,
    pub parent: Hash,
    /// The Merkle root of its entries' ids.
    pub entries_root: Hash,
    /// Nothing may follow it in its slot.
    pub closing: bool,
    /// In a slot's first fragment, the hash of the [`crate::Opening`] that justifies its parent.
    pub opening: Option<Hash>,
}

impl Header {
    /// Slot 0: a closing that is settled from the start.
    pub fn genesis(chain: &ChainId) -> Header {
        let (parent, entries_root) = (chain.hash, Hash::ZERO);
        Header { slot: 0, sequence: 0, first_index: 0, count: 0, parent, entries_root, closing: true, opening: None }
    }

    pub fn position(&self) -> Position {
        Position { slot: self.slot, sequence: self.sequence }
    }

    pub fn hash(&self) -> Hash {
        Hash::tagged("header", self)
    }

    pub fn id(&self) -> FragmentId {
        FragmentId { position: self.position(), hash: self.hash() }
    }

    /// The length of the log that ends with this fragment.
    pub fn end_index(&self) -> u64 {
        self.first_index.saturating_add(self.count.into())
    }

    /// Whether this header can come right after `parent`. Across slots the opening must be valid as well.
    pub fn follows(&self, parent: &Header) -> bool {
        let placed = match self.sequence.checked_sub(1) {
            None => parent.slot < self.slot,
            Some(previous) => parent.slot == self.slot && parent.sequence == previous && !parent.closing,
        };
        placed && self.first_index == parent.end_index() && self.parent == parent.hash()
    }

    /// Whether the two headers are of one slot and cannot lie on one chain.
    pub fn conflicts_with(&self, other: &Header) -> bool {
        let (low, high) = if self.sequence <= other.sequence { (self, other) } else { (other, self) };
        self.slot == other.slot
            && match high.sequence - low.sequence {
                0 => low != high,
                1 => !high.follows(low),
                _ => low.closing || high.first_index < low.end_index(),
            }
    }
}

/// A header with its leader's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedHeader {
    pub header: Header,
    pub signature: Signature,
}

impl SignedHeader {
    pub fn sign(chain: &ChainId, key: &SecretKey, header: Header) -> SignedHeader {
        SignedHeader { header, signature: key.sign(Purpose::Header, chain, &encode(&header.id())) }
    }
}

impl std::ops::Deref for SignedHeader {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.header
    }
}

impl Verify for SignedHeader {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        require(self.slot > 0, "nobody signs in slot 0")?;
        require(self.opening.is_some() == (self.sequence == 0), "exactly the first fragment of a slot has an opening")?;
        let leader = schedule.key(schedule.duty(self.slot)?.leader)?;
        batch.push(Purpose::Header, leader, encode(&self.id()), self.signature);
        Ok(())
    }
}
