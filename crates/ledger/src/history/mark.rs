//! How far an archive reaches, or how much has left a disk.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use tidewater_ledger_client::wire::Request;
use tidewater_rules::{Hash, LedgerStatement, Position, Slot};

use super::Watched;
use crate::{
    files::{Extent, Key, Record},
    replica::Shared,
};

/// The files of the blocks up to one. It says all that a replica needs to go on from there without them.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub height: u64,
    pub hash: Hash,
    pub tip: Position,
    pub settled: u64,
    /// The last epoch that no proof and no claim can need, and the slot after it. Later ones stay on the disks.
    pub epoch: u64,
    pub epochs_end: Slot,
}

impl Mark {
    pub fn genesis(chain: Hash) -> Mark {
        Mark { height: 0, hash: chain, tip: Position::default(), settled: 0, epoch: 0, epochs_end: Slot(0) }
    }

    pub fn extent(&self) -> Extent {
        Extent { height: self.height, epoch: self.epoch, tip: self.tip }
    }

    pub fn has(&self, key: Key) -> bool {
        self.extent().has(key)
    }

    /// Whether the answer lies in its files.
    pub fn answers(&self, request: &Request) -> bool {
        match *request {
            Request::Read(cursor) | Request::BlockFor(cursor) => cursor.is_within(self.tip, self.settled),
            Request::Block(height) | Request::Messages(height) => height <= self.height,
            Request::Epoch(number) => number <= self.epoch,
            Request::EpochAt(slot) => slot < self.epochs_end,
            _ => false,
        }
    }
}

impl Shared {
    pub(super) async fn mark_at(&self, height: u64) -> io::Result<Mark> {
        let (record, floor) = (self.decoded::<Record>(Key::Block(height)).await?, self.history.floor());
        let (block, evidence) = (record.block(), self.views.state.borrow().inbox.oldest_evidence_slot());
        let first_kept = self.epoch_at(block.tip.position.slot.min(evidence).max(floor.epochs_end)).await?;
        let (epoch, epochs_end) =
            first_kept.map_or((0, Slot(0)), |kept| (kept.value.number - 1, kept.value.first_slot));
        Ok(Mark { height, hash: block.hash(), tip: block.tip.position, settled: block.settled, epoch, epochs_end })
    }

    /// The highest of an archive's marks, and the first replica that has left it. Each writes one of its own.
    ///
    /// They count only beside the one that follows theirs, which the first round leaves. An archive can be emptied just as a mark
    /// is written, and that one would vouch for files that are gone.
    pub(super) async fn highest_mark(&self, watched: &Watched) -> io::Result<(usize, Mark)> {
        let read = async |replica: usize| {
            let mark = self.read_object(watched, Key::Mark(replica)).await?;
            let mark = mark.map(|bytes| Mark::try_from_slice(&bytes)).transpose()?;
            io::Result::Ok((replica, mark.unwrap_or(Mark::genesis(self.base.chain().hash))))
        };
        let marks = try_join_all((0..=self.base.genesis().ledger.len()).rev().map(read)).await?;
        if marks[0].1.height == 0 {
            return Ok((0, marks[0].1));
        }
        Ok(marks.into_iter().skip(1).max_by_key(|(_, mark)| mark.height).expect("there is a replica"))
    }
}
