//! Promises, and the ledger blocks that back the settled ones.

use std::{sync::Arc, time::Duration};

use tidewater_rules::{Backing, FragmentId, Header, Level, Position, Promise, SignedBlock, merkle::Tree};

use crate::{
    Error, Log, ReadError,
    cursor::{Cursor, Fault},
    frame::{Item, Point},
    index::BlockRow,
    log::holder,
};

const MAX_WAITING_BLOCKS: usize = 4096;
const CACHED_TREES: usize = 2;
/// Building a tree takes longer only if it waits for the disk.
const TREE_TIME: Duration = Duration::from_millis(20);

impl Log {
    /// Evidence for an entry at `level` or better, with as few links as the log allows.
    pub fn promise(&self, index: u64, level: Level) -> Result<Promise, ReadError> {
        self.reading(|cursor| {
            let (number, fragment) = holder(cursor, index)?;
            let offset = index.wrapping_sub(fragment.header().first_index) as usize;
            let id = *fragment.entries().ids().get(offset).ok_or(Fault::Missing)?;
            let backing = backing(cursor, number, level)?;
            Ok(Promise {
                id,
                index,
                fragment: *fragment.header(),
                path: fragment.tree().path(offset..offset + 1),
                backing,
            })
        })
    }

    /// What [`Log::promise`] would give for this fragment. [`ReadError::NotHeld`] if the log has another in its place.
    pub fn backing(&self, header: &Header, level: Level) -> Result<Backing, ReadError> {
        self.reading(|cursor| {
            let number = cursor.seek(|other| other.position() >= header.position())?;
            if cursor.row(number)?.header != *header {
                return Err(if number < cursor.finalized.rows { Fault::Missing } else { Fault::NotYet });
            }
            backing(cursor, number, level)
        })
    }

    /// Whether the part of the final log that is held has this fragment. It reads no entries.
    pub fn is_final(&self, header: &Header) -> bool {
        self.has_final(header.id()).unwrap_or(false)
    }

    /// The same, with an error if it cannot tell.
    pub fn has_final(&self, id: FragmentId) -> Result<bool, ReadError> {
        self.reading(|cursor| {
            let number = cursor.seek(|other| other.position() >= id.position)?;
            Ok(number < cursor.finalized.rows && cursor.row(number)?.header.id() == id)
        })
    }

    /// The highest position of the fragments above the checkpoint, on any branch.
    pub fn highest_unfinal(&self) -> Option<Position> {
        self.journal.current().view.staged.values().map(|fresh| fresh.row.header.position()).max()
    }

    /// The block that settled an entry.
    pub fn block_for(&self, index: u64) -> Result<Arc<SignedBlock>, ReadError> {
        self.reading(|cursor| {
            let number = cursor.seek_entry(index)?;
            Ok(block_of(cursor, number)?.1)
        })
    }

    /// Records a verified ledger block, now or as soon as the log is final up to its tip. Blocks that settle nothing
    /// new are ignored. If one is left out, its entries count as settled but have no block to show for it.
    pub fn settle(&self, block: SignedBlock) -> Result<(), Error> {
        let mut waiting = self.journal.waiting_blocks.lock();
        if waiting.back().is_none_or(|last| last.value.tip.position < block.value.tip.position) {
            if waiting.len() == MAX_WAITING_BLOCKS {
                return Err(Error::Busy);
            }
            waiting.push_back(Arc::new(block));
        }
        drop(waiting);
        self.record_blocks()
    }

    pub(crate) fn record_blocks(&self) -> Result<(), Error> {
        let mut waiting = self.journal.waiting_blocks.lock();
        while let Some(block) = waiting.pop_front_if(|block| block.value.tip.position <= self.checkpoint().position()) {
            let tip = block.value.tip;
            if tip.position <= self.settled_position() {
                continue;
            }
            let found = self.reading(|cursor| {
                let number = cursor.seek(|header| header.position() >= tip.position)?;
                cursor.row(number).map(|row| Point { header: row.header, rows: number + 1, bytes: row.bytes })
            });
            match found {
                Ok(point) if point.header.id() == tip => self.journal.append(Item::Block(block, Box::new(point))),
                Ok(_) => return Err(Error::Diverged(tip.position)),
                // The row is unreadable. The next block settles it as well.
                Err(_) => {}
            }
        }
        Ok(())
    }
}

pub(crate) fn backing(cursor: &mut Cursor, number: u64, level: Level) -> Result<Backing, Fault> {
    let end = match level {
        Level::Signed => return Ok(Backing::None),
        Level::Saved => cursor.saved.rows,
        Level::Final => cursor.finalized.rows,
        Level::Settled => return block_backing(cursor, number),
    };
    let mut headers: Vec<Header> = Vec::new();
    for number in number..end {
        let row = cursor.row(number)?;
        let same_slot = headers.first().is_none_or(|first| first.slot == row.header.slot);
        if let Some(address) = row.receipts.filter(|_| level == Level::Saved && same_slot).or(row.checkpoint) {
            let links = headers.into_iter().skip(1).collect();
            return Ok(Backing::Certificate { links, certificate: cursor.certificate(address)? });
        }
        headers.push(row.header);
    }
    Err(Fault::NotYet)
}

pub(crate) fn block_of(cursor: &mut Cursor, number: u64) -> Result<(BlockRow, Arc<SignedBlock>), Fault> {
    if number >= cursor.settled.rows {
        return Err(Fault::NotYet);
    }
    let row = cursor.journal.state.lock().view.block_of(number).ok_or(Fault::Missing)?;
    if let Item::Block(block, _) = cursor.item(row.address)? {
        Ok((row, block))
    } else {
        Err(Fault::BadFrame(row.address))
    }
}

fn block_backing(cursor: &mut Cursor, number: u64) -> Result<Backing, Fault> {
    let (row, block) = block_of(cursor, number)?;
    let first = row.end.checked_sub(row.count.into()).ok_or(Fault::Missing)?;
    let journal = cursor.journal.clone();
    // Held while a tree is built, because a new block wakes all who wait for it at once.
    let mut trees = match journal.block_trees.try_lock_for(TREE_TIME) {
        Some(trees) => trees,
        None => cursor.may_wait().map(|()| journal.block_trees.lock())?,
    };
    let tree = match trees.iter().find(|(height, _)| *height == block.value.height) {
        Some((_, tree)) => tree.clone(),
        None => {
            let hashes = (first..row.end).map(|number| Ok(cursor.row(number)?.header.hash()));
            let tree = Arc::new(Tree::new(&hashes.collect::<Result<Vec<_>, Fault>>()?));
            if tree.root() != block.value.fragments_root {
                return Err(Fault::Missing);
            }
            trees.push_front((block.value.height, tree.clone()));
            trees.truncate(CACHED_TREES);
            tree
        }
    };
    drop(trees);
    let offset = (number - first) as usize;
    Ok(Backing::Block { block, offset: offset as u32, path: tree.path(offset..offset + 1) })
}
