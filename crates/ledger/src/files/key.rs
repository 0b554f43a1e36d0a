//! What a replica's files are, and what they are called.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::Head;
use tidewater_rules::{Block, Hash, Position, QueuedMessage, Slot};

/// A folder holds the files of this many blocks or epochs.
pub const NUMBERS_PER_FOLDER: u64 = 4096;
/// A folder holds the pieces that start in this many slots.
pub const SLOTS_PER_FOLDER: u64 = 32;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PieceId {
    pub first: Position,
    /// Of its signed headers and certificates, which commit to the rest.
    pub digest: Hash,
}

/// A piece of a batch: one file, and one page for readers.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub id: PieceId,
    pub last: Position,
    pub end_index: u64,
    pub fragments: u32,
}

/// A signed block and where its data is.
#[derive(Clone, Debug)]
pub struct Record {
    pub head: Head,
    pub pieces: Vec<Piece>,
    /// Those that the block adds to its queue. They are encoded only if it has one, since older files lack them.
    pub messages: Vec<QueuedMessage>,
}

impl BorshSerialize for Record {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.head, &self.pieces), writer)?;
        self.block().queue.map_or(Ok(()), |_| BorshSerialize::serialize(&self.messages, writer))
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Record> {
        let (head, pieces): (Head, _) = BorshDeserialize::deserialize_reader(reader)?;
        let messages = head.block.value.queue.map_or(Ok(Vec::new()), |_| Vec::deserialize_reader(reader))?;
        Ok(Record { head, pieces, messages })
    }
}

impl Record {
    pub fn block(&self) -> &Block {
        &self.head.block.value
    }

    /// Its own, and those of the epochs above `epoch` that were published by then.
    pub fn files(&self, epoch: u64) -> Vec<Key> {
        let height = self.block().height;
        let mut keys = vec![Key::Block(height)];
        keys.extend((epoch + 1..=self.head.epoch).map(Key::Epoch));
        keys.extend((!self.pieces.is_empty()).then_some(Key::Leaves(height)));
        keys.extend(self.pieces.iter().map(|piece| Key::Piece(piece.id)));
        keys
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum Key {
    /// A [`Record`], by height.
    Block(u64),
    /// The hashes of a block's fragments.
    Leaves(u64),
    /// A signed epoch, by number.
    Epoch(u64),
    /// A segment.
    Piece(PieceId),
    /// The [`Mark`](crate::history::Mark) up to which this disk does not have to hold files.
    Floor,
    /// In an archive, the mark of what the replica at this place has found whole there.
    Mark(usize),
    /// What the archives are known to lack.
    Lacking,
    /// The floor, while it is above the archives' marks. [`Key::Floor`] then stays where new disks can start.
    Pruned,
    /// How far the files need no counting at a start.
    Counted,
    /// The last block that others have [shown](crate::raft::seen) the replica.
    Seen,
    /// The height of the last block that the replica has had, which outlives damage to that block's pack.
    Height,
}

pub fn piece_folder(folder: u64) -> String {
    format!("pieces/{}/{folder}", folder / NUMBERS_PER_FOLDER)
}

impl Key {
    /// Its path in an archive, and in a data folder if it is loose.
    pub fn name(self) -> String {
        let numbered = |kind: &str, n: u64| format!("{kind}/{}/{n}", n / NUMBERS_PER_FOLDER);
        match self {
            Key::Block(height) => numbered("blocks", height),
            Key::Leaves(height) => numbered("leaves", height),
            Key::Epoch(number) => numbered("epochs", number),
            Key::Piece(PieceId { first: Position { slot, sequence }, digest }) => {
                format!("{}/{slot}-{sequence}-{digest}", piece_folder(slot.0 / SLOTS_PER_FOLDER))
            }
            Key::Floor => "floor".into(),
            Key::Mark(replica) => format!("marks/{replica}"),
            Key::Lacking => "lacking".into(),
            Key::Pruned => "pruned".into(),
            Key::Counted => "counted".into(),
            Key::Seen => "seen".into(),
            Key::Height => "height".into(),
        }
    }

    /// The part of history that has this [name](Key::name).
    pub fn parse(name: &str) -> Option<Key> {
        let (kind, last) = (name.split('/').next()?, name.rsplit('/').next()?);
        let key = match kind {
            "blocks" => Key::Block(last.parse().ok()?),
            "leaves" => Key::Leaves(last.parse().ok()?),
            "epochs" => Key::Epoch(last.parse().ok()?),
            _ => {
                let mut parts = last.split('-');
                let first = Position { slot: parts.next()?.parse().ok()?, sequence: parts.next()?.parse().ok()? };
                Key::Piece(PieceId { first, digest: parts.next()?.parse().ok()? })
            }
        };
        (key.name() == name).then_some(key)
    }
}

/// The end of a run of blocks from the first.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub height: u64,
    pub epoch: u64,
    pub tip: Position,
}

impl Extent {
    pub const ALL: Extent =
        Extent { height: u64::MAX, epoch: u64::MAX, tip: Position { slot: Slot(u64::MAX), sequence: u32::MAX } };

    pub fn of(record: &Record) -> Extent {
        Extent { height: record.block().height, epoch: record.head.epoch, tip: record.block().tip.position }
    }

    pub fn has(&self, key: Key) -> bool {
        match key {
            Key::Block(height) | Key::Leaves(height) => height <= self.height,
            Key::Epoch(number) => number <= self.epoch,
            Key::Piece(piece) => piece.first <= self.tip,
            Key::Floor | Key::Mark(_) | Key::Lacking | Key::Pruned | Key::Counted | Key::Seen | Key::Height => false,
        }
    }
}
