//! The messages between a client and a replica. Each is the Borsh-encoded head of one frame.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_inbox::{Answer, Outcome, Posting, Query, Rejection};
use tidewater_rules::{ChainId, GatewayId, Hash, Header, Offence, Position, PublicKey, SignedBlock, SignedEpoch, Slot};

pub const VERSION: u32 = 1;

/// The first frame on a connection. It gets no answer of its own.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u32,
    pub chain: Hash,
    pub from: Option<PublicKey>,
    /// An X25519 key, from a replica that goes on to prove who it is.
    pub exchange: Option<[u8; 32]>,
}

impl Hello {
    pub fn new(chain: &ChainId, from: Option<PublicKey>, exchange: Option<[u8; 32]>) -> Hello {
        Hello { version: VERSION, chain: chain.hash, from, exchange }
    }
}

/// Names a fragment of the settled log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cursor {
    /// The one that holds this entry.
    Index(u64),
    /// The first at this position or a higher one.
    At(Position),
}

impl Cursor {
    pub fn after(Position { slot, sequence }: Position) -> Cursor {
        Cursor::At(match sequence.checked_add(1) {
            Some(sequence) => Position { slot, sequence },
            None => Position { slot: slot.saturating_add(1), sequence: 0 },
        })
    }

    /// Whether a log of `length` entries, whose last fragment is at `tip`, has that fragment.
    pub fn is_within(self, tip: Position, length: u64) -> bool {
        match self {
            Cursor::Index(index) => index < length,
            // Slot 0 has no fragment that could be read.
            Cursor::At(position) => position <= tip && tip.slot > 0,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Status,
    Latest,
    Block(u64),
    /// Waits for a block above this height, and gives the latest.
    BlockAbove(u64),
    /// The block that settled a fragment.
    BlockFor(Cursor),
    Epoch(u64),
    EpochAt(Slot),
    Read(Cursor),
    Query(Query),
    Nonce(PublicKey),
    Proof(GatewayId),
    /// The frame's body is a [`tidewater_inbox::Request`].
    Submit,
    Tip,
    /// After [`Response::Ready`] come the pieces and [`Request::End`], and only then the answer.
    Post(Posting),
    /// The frame's body is a [`tidewater_rules::Segment`].
    Piece,
    End,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Status(Status),
    Block(Head),
    Epoch(SignedEpoch),
    /// The frame's body is a [`tidewater_rules::Segment`].
    Page(PageHead),
    Answer(Arc<SignedBlock>, Answer),
    Nonce(u64),
    Proof(Arc<Offence>),
    Outcome(Outcome),
    Tip(Header),
    Ready,
    /// The ledger does not have it yet.
    Missing,
    Rejected(Rejection),
    /// This replica cannot answer now. Try `leader`, or any other.
    Unavailable {
        leader: Option<u32>,
        why: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub block: Arc<SignedBlock>,
    /// The number of the newest epoch as of this block. No signature covers it.
    pub epoch: u64,
    /// The gateways that the ledger has a proof against. No signature covers them.
    pub slashed: Vec<GatewayId>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PageHead {
    pub block: Arc<SignedBlock>,
    /// The place of the page's first fragment among the block's.
    pub offset: u32,
    /// The Merkle path from the page's fragments to the block's root.
    pub path: Vec<Hash>,
    /// Where the page ends, so that the next can be asked for before this one is decoded.
    pub last: Position,
}

/// What one replica says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    /// It votes, is in touch with a leader, and has applied the log.
    pub ready: bool,
    pub is_leader: bool,
    /// The leader's place in the genesis file.
    pub leader: Option<u32>,
    pub term: u64,
    /// Of the latest signed block.
    pub height: u64,
    /// The length of the settled log.
    pub settled: u64,
    /// The length of the log that the next block will settle.
    pub posted: u64,
    /// It holds all data of the blocks up to this height.
    pub whole_height: u64,
    /// Files fetched from other replicas since it started.
    pub healed: u64,
    /// Why it is not ready.
    pub waiting_for: Option<String>,
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tidewater_rules::encode;

    use super::*;

    #[test]
    fn the_encoding_is_pinned() {
        let read = Request::Read(Cursor::after(Position { slot: 2, sequence: 4 }));
        assert_eq!(encode(&read), [7, 1, 2, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0]);
        assert_eq!((encode(&Request::End), encode(&Response::Missing)), (vec![15], vec![10]));
    }

    #[test]
    fn random_bytes_are_refused_or_canonical() {
        fn decodes<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> usize {
            T::try_from_slice(bytes).map(|value| assert_eq!(encode(&value), bytes)).into_iter().count()
        }
        let (mut rng, mut decoded) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..50_000 {
            let (length, most) = (rng.random_range(0..80), [1, 16, 255][rng.random_range(0..3)]);
            let bytes: Vec<u8> = (0..length).map(|_| rng.random_range(0..=most)).collect();
            decoded += decodes::<Hello>(&bytes) + decodes::<Request>(&bytes) + decodes::<Response>(&bytes);
        }
        assert!(decoded > 100);
    }
}
