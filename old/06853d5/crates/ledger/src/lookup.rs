//! Finding blocks, epochs and pages in the archive, by binary search over its files.
//!
//! `None` means that the head known here has not reached it.

use std::{collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_client::{Cursor, link::invalid, wire::PageHead};
use tidewater_rules::{Hash, SignedEpoch, Slot, merkle::Tree};

use crate::{
    archive::{Key, Record, blocking},
    replica::Shared,
};

const CACHED_BLOCKS: usize = 8;

/// The blocks that were read from last, with the Merkle trees of their fragments.
#[derive(Default)]
pub struct Trees(Mutex<VecDeque<(Arc<Record>, Arc<Tree>)>>);

fn has(record: &Record, cursor: Cursor) -> bool {
    cursor.is_within(record.block().tip.position, record.block().settled)
}

impl Shared {
    pub fn head(&self) -> Option<Arc<Record>> {
        self.views.head.borrow().clone()
    }

    pub async fn block(&self, height: u64) -> io::Result<Option<Arc<Record>>> {
        match self.head() {
            Some(head) if head.block().height == height => Ok(Some(head)),
            Some(head) if (1..head.block().height).contains(&height) => {
                self.decoded(Key::Block(height)).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    pub async fn block_for(&self, cursor: Cursor) -> io::Result<Option<Arc<Record>>> {
        let Some(mut found) = self.head().filter(|head| has(head, cursor)) else { return Ok(None) };
        let mut low = 1;
        while low < found.block().height {
            let middle = low.midpoint(found.block().height);
            let record: Arc<Record> = self.decoded(Key::Block(middle)).await?;
            if has(&record, cursor) { found = record } else { low = middle + 1 }
        }
        Ok(Some(found))
    }

    pub async fn epoch(&self, number: u64) -> io::Result<Option<SignedEpoch>> {
        if self.head().is_none_or(|head| !(1..=head.head.epoch).contains(&number)) {
            return Ok(None);
        }
        self.decoded(Key::Epoch(number)).await.map(Some)
    }

    pub async fn epoch_at(&self, slot: Slot) -> io::Result<Option<SignedEpoch>> {
        let mut numbers = 1..self.head().map_or(0, |head| head.head.epoch) + 1;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match self.decoded::<SignedEpoch>(Key::Epoch(middle)).await? {
                epoch if slot < epoch.value.first_slot => numbers.end = middle,
                epoch if slot >= epoch.value.end_slot => numbers.start = middle + 1,
                epoch => return Ok(Some(epoch)),
            }
        }
        Ok(None)
    }

    async fn tree_for(&self, cursor: Cursor) -> io::Result<Option<(Arc<Record>, Arc<Tree>)>> {
        // A cursor beyond a block's first piece cannot be for an earlier block.
        let holds = |record: &Record| {
            has(record, cursor) && record.pieces.first().is_some_and(|p| !cursor.is_within(p.last, p.end_index))
        };
        if let Some(cached) = self.trees.0.lock().iter().find(|(record, _)| holds(record)) {
            return Ok(Some(cached.clone()));
        }
        let Some(record) = self.block_for(cursor).await? else { return Ok(None) };
        if let Some(cached) = self.trees.0.lock().iter().find(|(cached, _)| cached.block() == record.block()) {
            return Ok(Some(cached.clone()));
        }
        let leaves: Vec<Hash> = self.decoded(Key::Leaves(record.block().height)).await?;
        let tree = Arc::new(blocking(move || Tree::new(&leaves)).await);
        if tree.root() != record.block().fragments_root {
            return Err(invalid("the archive's fragment hashes do not match their block"));
        }
        let mut trees = self.trees.0.lock();
        trees.truncate(CACHED_BLOCKS - 1);
        trees.push_front((record.clone(), tree.clone()));
        Ok(Some((record, tree)))
    }

    pub async fn page(&self, cursor: Cursor) -> io::Result<Option<(PageHead, Bytes)>> {
        let Some((record, tree)) = self.tree_for(cursor).await? else { return Ok(None) };
        let at = record.pieces.partition_point(|piece| !cursor.is_within(piece.last, piece.end_index));
        let piece = record.pieces.get(at).ok_or_else(|| invalid("the block's pieces end too early"))?;
        let offset: u32 = record.pieces[..at].iter().map(|piece| piece.fragments).sum();
        let path = tree.path(offset as usize..(offset + piece.fragments) as usize);
        let head = PageHead { block: record.head.block.clone(), offset, path, last: piece.last };
        Ok(Some((head, self.file(Key::Piece(piece.id)).await?)))
    }
}
