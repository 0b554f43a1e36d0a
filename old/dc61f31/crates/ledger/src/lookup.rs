//! Finding blocks, epochs and pages, by binary search over their files.
//!
//! `None` means that the head known here has not reached it.

use std::{collections::VecDeque, io, ops::Range, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_client::{
    Cursor, Search,
    link::invalid,
    wire::{PAGES_AHEAD, PageHead},
};
use tidewater_rules::{Hash, Header, Position, Segment, SignedEpoch, Slot, merkle::Tree};

use crate::{
    files::{Key, Record, blocking},
    replica::Shared,
};

const CACHED_BLOCKS: usize = 8;
/// How many further blocks are read to name the pages that follow one.
const BLOCKS_AHEAD: usize = 2;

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
        let Some(head) = self.head().filter(|head| has(head, cursor)) else { return Ok(None) };
        let floor = self.history.floor();
        // The block at the end of the numbers has the fragment or a later one, and the block before them does not.
        let mut search = Search::new(match cursor.is_within(floor.tip, floor.settled) {
            true => 1..floor.height,
            false => floor.height + 1..head.block().height,
        });
        let (mut loss, mut examined) = (None, 0);
        while let Some(middle) = search.next_to_read() {
            match self.decoded(Key::Block(middle)).await {
                Ok(record) if has(&record, cursor) => search.numbers.end = middle,
                Ok(_) => search.numbers.start = middle + 1,
                Err(error) if self.history.may_have_lost(Key::Block(middle)) => {
                    search.lost.insert(middle);
                    loss = Some(error);
                }
                Err(error) => return Err(error),
            }
            // The block after a gap has to show by itself that the fragment is no earlier.
            let end = search.numbers.end;
            if search.lost.contains(&(end - 1)) && std::mem::replace(&mut examined, end) != end {
                let is_no_later = |first: Header| match cursor {
                    Cursor::Index(index) => first.first_index <= index,
                    Cursor::At(position) => first.position() <= position,
                };
                if self.first_header(end).await.is_some_and(is_no_later) {
                    return self.block(end).await;
                }
            }
        }
        match loss {
            Some(error) if !search.numbers.is_empty() && !self.are_empty(search.numbers.clone()).await => Err(error),
            _ => self.block(search.numbers.end).await,
        }
    }

    /// Of the first fragment that a block settles.
    async fn first_header(&self, height: u64) -> Option<Header> {
        let piece = self.block(height).await.ok()??.pieces.first()?.id;
        let bytes = self.file(Key::Piece(piece)).await.ok()?;
        blocking(move || Some(Segment::try_from_slice(&bytes).ok()?.fragments.first()?.header().header)).await
    }

    /// Whether their neighbours show that these blocks settle nothing.
    async fn are_empty(&self, heights: Range<u64>) -> bool {
        let tip = match self.block(heights.start - 1).await {
            Ok(before) => before.map_or(Header::genesis(self.base.chain()).id(), |before| before.block().tip),
            Err(_) => return false,
        };
        self.first_header(heights.end).await.is_some_and(|first| first.parent == tip.hash)
    }

    pub async fn epoch(&self, number: u64) -> io::Result<Option<SignedEpoch>> {
        if self.head().is_none_or(|head| !(1..=head.head.epoch).contains(&number)) {
            return Ok(None);
        }
        self.decoded(Key::Epoch(number)).await.map(Some)
    }

    pub async fn epoch_at(&self, slot: Slot) -> io::Result<Option<SignedEpoch>> {
        let (floor, newest) = (self.history.floor(), self.head().map_or(0, |head| head.head.epoch));
        let numbers = if slot < floor.epochs_end { 1..floor.epoch + 1 } else { floor.epoch + 1..newest + 1 };
        let (mut search, mut loss) = (Search::new(numbers), None);
        while let Some(middle) = search.next_to_read() {
            match self.decoded::<SignedEpoch>(Key::Epoch(middle)).await {
                Ok(epoch) if slot < epoch.value.first_slot => search.numbers.end = middle,
                Ok(epoch) if slot >= epoch.value.end_slot => search.numbers.start = middle + 1,
                Ok(epoch) => return Ok(Some(epoch)),
                Err(error) if self.history.may_have_lost(Key::Epoch(middle)) => {
                    search.lost.insert(middle);
                    loss = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        loss.filter(|_| !search.numbers.is_empty()).map_or(Ok(None), Err)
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
            return Err(invalid("the stored fragment hashes do not match their block"));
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
        let (body, ahead) = tokio::join!(self.file(Key::Piece(piece.id)), self.ends_after(&record, at));
        let head = PageHead { block: record.head.block.clone(), offset, path, ahead };
        Ok(Some((head, body?)))
    }

    /// Where the pieces end that follow the one at this place in `record`.
    async fn ends_after(&self, record: &Record, at: usize) -> Vec<(Position, u64)> {
        let mut pieces = Vec::from_iter(record.pieces[at + 1..].iter().take(PAGES_AHEAD).copied());
        for height in (record.block().height + 1..).take(BLOCKS_AHEAD) {
            if pieces.len() < PAGES_AHEAD {
                let Ok(Some(next)) = self.block(height).await else { break };
                pieces.extend(&next.pieces);
            }
        }
        pieces.iter().take(PAGES_AHEAD).map(|piece| (piece.last, piece.end_index)).collect()
    }
}
