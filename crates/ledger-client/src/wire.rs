//! The messages between a client and a replica. Each is the Borsh-encoded head of one frame.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_inbox::{AdoptionStatus, Answer, Outcome, Ownership, Posting, Query, Rejection};
use tidewater_rules::{
    ChainId, Fragment, GatewayId, Hash, Header, Offence, Position, PublicKey, QueuedMessage, SignedBlock, SignedEpoch,
    Slot,
};

use crate::{ClockReport, LastBlock, Offer, SignedBoard, Staged, Times};

pub const VERSION: u32 = 1;
/// How long a replica waits for a block before it answers [`Request::BlockAbove`] with [`Response::Missing`].
pub const LONG_POLL: Duration = Duration::from_secs(30);
/// The most pages that a [`PageHead`] names, and that a reader fetches ahead.
pub const PAGES_AHEAD: usize = 8;

/// The frame's body beside a [`Response::Unavailable`], if each of the replica's archives has itself said that it lacks a file.
pub const LOST_BODY: &[u8] = &[1];
/// Ends the reason then. Nodes of release 0.5.0 go by these words, and its replicas say them after a mere read error too.
pub const LOST_WORDS: &str = "; it is lost from every archive";

/// The first frame on a link. It gets no answer of its own.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u32,
    pub chain: Hash,
    pub from: Option<PublicKey>,
    /// What follows are the messages between replicas. The handshake must have proved the sender's key.
    pub is_peer: bool,
}

impl Hello {
    pub fn new(chain: &ChainId, from: Option<PublicKey>) -> Hello {
        Hello { version: VERSION, chain: chain.hash, from, is_peer: false }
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
            Cursor::At(position) => position <= tip && tip.slot > Slot(0),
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
    Post(Posting),
    /// The frame's body is a [`tidewater_rules::Segment`]. Any answer but [`Response::Ready`] ends the link.
    Piece(Offer),
    Staged,
    /// After [`Response::Ready`] the link leads to the replica at this place, which must be the leader.
    Forward(u32),
    Time(Option<ClockReport>),
    /// The board, if its version is above `after`. With `None` the leader answers.
    Board {
        after: Option<u64>,
        with_seals: bool,
    },
    /// Fragments from the board.
    Posted(Vec<Hash>),
    Adoption,
    /// The messages that the block at this height has queued.
    Messages(u64),
    HiddenSlot(Slot),
    Ownership(GatewayId),
    /// The last block that the caller has seen. A replica that is starting goes on from no log that lacks it.
    Seen(Arc<SignedBlock>),
    LastBlock(LastBlock),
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
    /// The frame's body is a [`Question`](crate::Question), if the replica is starting and the request had a report.
    Time(Times),
    Staged(Staged),
    Board(Box<SignedBoard>),
    Posted(Vec<Arc<Fragment>>),
    Adoption(Box<AdoptionStatus>),
    Messages(Vec<QueuedMessage>),
    /// With the id that has the stake.
    Ownership(GatewayId, Ownership),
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
    /// Where the next pages end: each one's last fragment, and the log's length there.
    pub ahead: Vec<(Position, u64)>,
}

/// What one replica says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    /// It votes, is in touch with a leader, and has applied the log.
    pub ready: bool,
    pub is_leader: bool,
    /// The Raft leader's place in the genesis file.
    #[serde(rename = "leader_place")]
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
    /// It has not read its files up to this block since it started, so some may be damaged. Only the replica's own API tells this.
    #[borsh(skip)]
    #[serde(default)]
    pub unchecked_height: u64,
    /// Files fetched from other replicas since it started.
    pub healed: u64,
    /// Why it is not ready.
    pub waiting_for: Option<String>,
    /// The places of the replicas that have no vote until they are heard again.
    pub voted_out: Vec<u32>,
    /// `None` if it has no archive.
    pub history: Option<HistoryStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The blocks up to this one have left its disk, but for files that some archive does not have yet.
    pub pruned_height: u64,
    /// What the files on its disk count for.
    pub kept_bytes: u64,
    pub archives: Vec<ArchiveStatus>,
    /// Why it prunes nothing though its archives work. Only the replica's own API tells this.
    #[borsh(skip)]
    #[serde(default)]
    pub not_pruning: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub name: String,
    /// The replica has found it whole up to this block, since its start and the last loss. 0 while it lacks a file.
    pub height: u64,
    /// It has been given the blocks up to this one. Only the replica's own API tells this.
    #[borsh(skip)]
    #[serde(default)]
    pub copied_height: u64,
    /// Files that it has lost or damaged, and that no other copy has replaced yet.
    pub lacking_files: u64,
    pub fault: Option<String>,
}

impl ArchiveStatus {
    /// So many of the newest blocks may still be on their way to an archive that keeps pace.
    const BLOCKS_UNDER_WAY: u64 = 8;

    /// Whether it can take the place of every other archive. What this replica has not pruned yet, another may have.
    pub fn is_whole(&self, pruned_height: u64, ledger_height: u64) -> bool {
        let needed = pruned_height.max(ledger_height.saturating_sub(Self::BLOCKS_UNDER_WAY)).max(1);
        self.fault.is_none() && self.height >= needed
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tidewater_rules::encode;

    use super::*;

    #[test]
    fn the_encoding_is_pinned() {
        let read = Request::Read(Cursor::after(Position { slot: Slot(2), sequence: 4 }));
        assert_eq!(encode(&read), [7, 1, 2, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0]);
        assert_eq!((encode(&Request::Staged), encode(&Response::Missing)), (vec![15], vec![10]));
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
