//! Replacing a damaged fragment that has not settled with a peer's copy. The ledger has those that have.
//!
//! Any read notes the bad frames that it meets. The node asks [`Log::damaged`] what to fetch, and brings it to
//! [`Log::offer_copy`]. The upkeep's thread writes it, since that thread also gives old files away.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use tidewater_rules::{Fragment, FragmentId, Record};

use crate::{
    BLOCK_BYTES, Blocks, Log, Mode,
    cursor::{Cursor, Fault},
    folder::{Folder, Name, readable},
    frame::{Address, Item, Reader},
    journal::Journal,
};

/// Further damage is noted by a later read.
const MOST_NOTED: usize = 64;

#[derive(Default)]
pub struct Repairs {
    /// Bad frames, whatever they held.
    suspects: BTreeSet<Address>,
    wanted: BTreeMap<Address, FragmentId>,
    /// They wait to be written.
    copies: BTreeMap<Address, Arc<Fragment>>,
}

impl Repairs {
    /// It keeps the newest, which are the least likely to have settled.
    pub fn suspect(&mut self, address: Address) {
        self.suspects.insert(address);
        if self.suspects.len() > MOST_NOTED {
            self.suspects.pop_first();
        }
    }

    /// Says whether there was room.
    fn want(&mut self, address: Address, id: FragmentId) -> bool {
        let has_room = self.wanted.len() + self.copies.len() < MOST_NOTED;
        self.wanted.extend(has_room.then_some((address, id)));
        has_room
    }
}

impl Log {
    /// The final fragments that reads have found damaged, and that have not settled. It may read the disk.
    pub fn damaged(&self) -> Vec<FragmentId> {
        let suspects = std::mem::take(&mut self.journal.repairs.lock().suspects);
        for address in suspects {
            self.reading(|cursor| survey(cursor, address)).ok();
        }
        let settled = self.settled_position();
        let wanted = &mut self.journal.repairs.lock().wanted;
        wanted.retain(|_, id| id.position > settled);
        wanted.values().copied().collect()
    }

    /// Takes a fragment whose signature has been verified, and says whether it was wanted. It never waits for the disk.
    pub fn offer_copy(&self, fragment: &Arc<Fragment>) -> bool {
        let mut repairs = self.journal.repairs.lock();
        let wanted = repairs.wanted.extract_if(.., |_, id| *id == fragment.id()).next();
        let Some((address, _)) = wanted else { return false };
        repairs.copies.insert(address, fragment.clone());
        drop(repairs);
        self.journal.request_upkeep(&mut self.journal.state.lock());
        true
    }
}

/// Wants the unsettled fragment at `address`, if there is one, and the damaged ones that follow it.
fn survey(cursor: &mut Cursor, address: Address) -> Result<(), Fault> {
    let mut candidates = rows_near(cursor, address.segment);
    let first = loop {
        let Some(number) = candidates.next() else { return Ok(()) };
        if cursor.row(number)?.fragment == address {
            break number;
        }
    };
    for number in first..cursor.finalized.rows {
        let row = cursor.row(number)?;
        let is_bad = number == first || matches!(cursor.fragment(row.fragment), Err(Fault::BadFrame(_)));
        let mut repairs = cursor.journal.repairs.lock();
        repairs.suspects.remove(&row.fragment);
        if !is_bad || !repairs.want(row.fragment, row.header.id()) {
            break;
        }
    }
    Ok(())
}

/// The unsettled final rows whose fragments can lie in `segment`.
fn rows_near(cursor: &Cursor, segment: u32) -> Range<u64> {
    let view = &cursor.journal.state.lock().view;
    let first = view.spans().find(|span| span.segment >= segment).map_or(0, |span| span.from.rows);
    let end = view.spans().find(|span| span.resume > segment).map_or(u64::MAX, |span| span.from.rows);
    first.max(cursor.settled.rows)..end.min(cursor.finalized.rows)
}

/// A copy that cannot be written is dropped, and the next read that meets the damage has it fetched again.
pub fn write_copies(journal: &Journal) {
    let copies = std::mem::take(&mut journal.repairs.lock().copies);
    for (Address { segment, offset }, fragment) in copies {
        let Some(name) = journal.state.lock().segments.get(&segment).copied() else { continue };
        let path = journal.folder.segment(name);
        match rewrite(&journal.folder, name, offset, fragment) {
            Ok(()) => tracing::warn!(file = %path.display(), offset, "replaced a damaged fragment with a peer's copy"),
            Err(error) => tracing::warn!(%error, offset, "cannot replace a damaged fragment"),
        }
    }
}

/// A fragment's id fixes its length, so the new frame fills the place of the old one.
///
/// A power cut can garble the blocks that it shares with its neighbours. Recovery sees that as it would have seen the damage.
fn rewrite(folder: &Folder, name: Name, offset: u32, fragment: Arc<Fragment>) -> io::Result<()> {
    // The disk may only have been out of reach.
    if readable(Reader::default().frame(folder, name, offset))?.is_some() {
        return Ok(());
    }
    let (mut frame, mut blocks) = (Blocks::default(), Blocks::default());
    // Only a frame that was synced is read from the disk, so all before it were too.
    Item::Record(Record::Fragment(fragment)).encode(name, offset, offset, &mut frame);
    let (path, skip) = (folder.segment(name), offset as usize % BLOCK_BYTES);
    blocks.resize((skip + frame.len()).next_multiple_of(BLOCK_BYTES));
    // Reading comes first also because opening a deleted file to write would hide that it is gone.
    let (old, start) = (folder.disk.open(&path, Mode::ReadDirect)?, u64::from(offset) - skip as u64);
    for at in [0, blocks.len() - BLOCK_BYTES] {
        old.read_at(start + at as u64, &mut blocks[at..][..BLOCK_BYTES])?;
    }
    blocks[skip..][..frame.len()].copy_from_slice(&frame);
    let file = folder.disk.open(&path, Mode::WriteDirect)?;
    file.write_at(start, &blocks)?;
    file.sync()
}
