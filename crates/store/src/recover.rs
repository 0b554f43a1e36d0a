//! Rebuilds the state from a data folder.
//!
//! Any prefix of the journal is a state that the node was once in. So recovery has one answer to damage that it
//! can neither mend nor do without: cut the journal there, and try again. What it cuts off is kept as [`crate::Salvage`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{Certificate, Record, Recovered, Slot, Votes};

use crate::{
    BLOCK_BYTES, Contents, Error, Mode, Options, Owner,
    cursor::{Cursor, Fault},
    disk::is_damage,
    folder::{Folder, Name, readable},
    frame::{Address, COPY_DISTANCE, Item, LATEST_VERSION, OWNERLESS_VERSION, Reader, Start, VERSION},
    index::Span,
    journal::Journal,
    mark::{Found, Mark},
    runs::Note,
    view::View,
};

enum Setback {
    /// A frame is bad that was synced, or has a copy.
    Lost(Address),
    /// The indexes from this segment on have to be made again.
    Reindex(u32),
    Failed(Error),
}

impl<E: Into<Error>> From<E> for Setback {
    fn from(error: E) -> Setback {
        Setback::Failed(error.into())
    }
}

const EVERYTHING: Setback = Setback::Lost(Address { segment: 0, offset: 0 });

/// How much of a journal that names no owner is searched for receipts. A gateway's start reads as much at peak load.
const SEARCHED_BYTES: u64 = 1 << 30;

pub struct Recovery<'a> {
    pub folder: &'a Folder,
    pub owner: &'a Owner,
    pub options: &'a Options,
    /// The votes to start with if there is no journal.
    pub first_votes: Option<Votes>,
}

impl Recovery<'_> {
    /// Whether there is a journal that names no owner. It fails on another owner's or version's, and changes nothing.
    pub fn is_ownerless(&self) -> Result<bool, Error> {
        Ok(self.newest_start(&self.folder.segments()?)?.is_some_and(|start| start.version == OWNERLESS_VERSION))
    }

    /// The slots in which the newest segments record a receipt.
    pub fn witnessed_slots(&self) -> Result<BTreeSet<Slot>, Error> {
        let (mut slots, mut searched) = (BTreeSet::new(), 0);
        for name in self.folder.segments()?.into_values().rev() {
            let (mut reader, mut offset) = (Reader::default(), 0);
            reader.cached = true;
            while let Some(frame) = readable(reader.frame(self.folder, name, offset))? {
                if let Some(Item::Record(Record::Witnessed(id))) = frame.item() {
                    slots.insert(id.position.slot);
                }
                offset = frame.end;
            }
            searched += u64::from(offset);
            if searched >= SEARCHED_BYTES {
                break;
            }
        }
        Ok(slots)
    }

    /// The journal that it returns has a new segment begun, in memory only.
    pub fn run(&self) -> Result<(Arc<Journal>, Recovered), Error> {
        let folder = self.folder;
        loop {
            let segments = folder.segments()?;
            match self.attempt(&segments) {
                Ok(recovered) => return Ok(recovered),
                Err(Setback::Failed(error)) => return Err(error),
                Err(Setback::Lost(at)) => {
                    if !segments.get(&at.segment).map_or(Ok(false), |name| folder.mend(*name, at.offset))? {
                        self.cut(&segments, at)?;
                    }
                }
                Err(Setback::Reindex(segment)) => {
                    tracing::warn!(segment, "rebuilding the journal's indexes");
                    let mut removed = false;
                    for (_, name) in segments.range(segment..).rev() {
                        removed |= folder.remove_index(*name)?;
                    }
                    if !removed {
                        self.cut(&segments, Address::default())?;
                    }
                }
            }
        }
    }

    /// Goes through a start as far as that only reads, and gives the first flaw of a journal that was synced up to `synced`.
    pub fn rehearse(&self, synced: Address) -> Result<Option<Contents>, Error> {
        let segments = self.folder.segments()?;
        let read = || {
            let (view, end) = self.replay(&segments)?;
            if synced > end {
                return Err(Setback::Lost(end));
            } else if self.is_out_of_date(&view) {
                return Ok(Some(Contents::OutOfDate));
            }
            self.read_back(view, segments.clone(), end).map(|_| None)
        };
        match read() {
            Ok(flaw) => Ok(flaw),
            Err(Setback::Failed(error)) => Err(error),
            Err(Setback::Reindex(_)) => Ok(Some(Contents::NeedsRepair)),
            Err(Setback::Lost(at)) => {
                let name = segments.get(&at.segment).filter(|_| segments.range(synced.segment..).next().is_some());
                let has_copy = name.map_or(Ok(false), |name| self.folder.has_copy(*name, at.offset))?;
                Ok(Some(if has_copy { Contents::NeedsRepair } else { Contents::Incomplete }))
            }
        }
    }

    /// Whether the gateway has since taken part in a slot of which this folder has nothing.
    fn is_out_of_date(&self, view: &View) -> bool {
        let Some((votes, path)) = view.votes.as_ref().zip(self.options.runs_note.as_ref()) else { return false };
        Note { disk: &*self.folder.disk, path, owner: self.owner.hash() }.beyond(view) >= Some(votes.covers_from)
    }

    fn cut(&self, segments: &BTreeMap<u32, Name>, mut at: Address) -> Result<(), Error> {
        let folder = self.folder;
        let file = segments.get(&at.segment).map_or(folder.dir.clone(), |name| folder.segment(*name));
        tracing::warn!(file = %file.display(), at.offset, "the journal has lost a synced record, and is cut there");
        // First, so that a crash in between cannot hide the loss.
        folder.mark_unknown_votes()?;
        // Without room for a copy of its end, the segment is set aside whole.
        if let Some(name) = segments.get(&at.segment).filter(|_| at.offset > 0)
            && !folder.copy_aside(*name, at.offset)?
        {
            at.offset = 0;
        }
        for (_, name) in segments.range(at.segment..).rev() {
            if name.number == at.segment && at.offset > 0 {
                folder.remove_index(*name)?;
                match self.shorten(*name, at.offset) {
                    // To cut inside a block, the file system has to read it.
                    Err(Error::Io(error)) if is_damage(&error) => {
                        self.shorten(*name, at.offset - at.offset % BLOCK_BYTES as u32)?;
                    }
                    outcome => outcome?,
                }
            } else {
                folder.set_aside(*name)?;
            }
        }
        if let Some((_, name)) = segments.range(..at.segment).next_back().filter(|_| at.offset == 0) {
            folder.remove_index(*name)?;
        }
        Ok(folder.sync()?)
    }

    /// Also syncs the file, which a killed process may have left unsynced.
    fn shorten(&self, name: Name, length: u32) -> Result<(), Error> {
        let file = self.folder.disk.open(&self.folder.segment(name), Mode::Write)?;
        if file.size()? > length.into() {
            file.set_size(length.into())?;
        }
        Ok(file.sync()?)
    }

    fn start_of(&self, name: Name) -> Result<Option<Arc<Start>>, Error> {
        let mut reader = Reader::default();
        let Some(frame) = readable(reader.frame(self.folder, name, 0))? else { return Ok(None) };
        // Every version begins with a zero byte and its number.
        let version = frame.body.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |bytes| u32::from_le_bytes(*bytes));
        let owner = match version {
            VERSION..=LATEST_VERSION => self.owner.hash(),
            OWNERLESS_VERSION => self.owner.chain.hash,
            _ => return Err(Error::Version(version)),
        };
        match frame.item() {
            Some(Item::Start(start)) if start.owner == owner => Ok(Some(start)),
            Some(Item::Start(_)) => Err(Error::Foreign),
            _ => Err(Error::Version(version)),
        }
    }

    fn attempt(&self, segments: &BTreeMap<u32, Name>) -> Result<(Arc<Journal>, Recovered), Setback> {
        let (mut segments, folder) = (segments.clone(), self.folder);
        let (view, end) = if segments.is_empty() {
            folder.reset_mark(Mark::default())?;
            let genesis = Arc::new(Certificate::genesis(&self.owner.chain));
            (View::new(1, &Start::first(self.owner.hash(), 1, genesis, self.first_votes.clone())), Address::default())
        } else {
            let (mut view, end) = self.replay(&segments)?;
            let mark = self.trusted_mark(end, &view)?;
            match mark {
                None => view.votes = None,
                Some(mark) => (view.ticket, view.ticket_until) = (mark.ticket, Address::MAX),
            }
            for name in segments.split_off(&(end.segment + 1)).into_values() {
                folder.remove_segment(name)?;
            }
            // Cutting inside a block would make the file system write that block again. The last sync's copy stays, since
            // a full disk may take no mark that vouches for it.
            self.shorten(segments[&end.segment], end.offset.next_multiple_of(BLOCK_BYTES as u32) + COPY_DISTANCE)?;
            folder.sync()?;
            if let Some(mark) = mark.filter(|mark| mark.synced < end) {
                // The node now relies on all that it has found.
                folder.reset_mark(Mark { synced: end, ..mark })?;
            }
            (view, end)
        };
        self.read_back(view, segments, end)
    }

    fn read_back(
        &self,
        view: View,
        segments: BTreeMap<u32, Name>,
        end: Address,
    ) -> Result<(Arc<Journal>, Recovered), Setback> {
        let journal = Arc::new(Journal::new(self.folder.clone(), self.options.clone(), view, segments, end));
        let mut cursor = Cursor::cached(&journal);
        let checked = if self.options.check_replay { check_replay(&mut cursor) } else { Ok(()) };
        let recovered = checked.and_then(|()| cursor.recovered()).map_err(|fault| match fault {
            Fault::Io(error) => error.into(),
            Fault::BadFrame(address) => Setback::Lost(address),
            Fault::BadIndex(segment) => Setback::Reindex(segment),
            Fault::Missing | Fault::NotYet => Setback::Reindex(last_gap(&journal.state.lock().view)),
        })?;
        journal.state.lock().roll(None);
        Ok((journal, recovered))
    }

    /// The mark of a journal that ends at `end`, unless the node may have cast votes that are not in it.
    fn trusted_mark(&self, end: Address, view: &View) -> Result<Option<Mark>, Setback> {
        let (folder, votes) = (self.folder, view.votes.as_ref());
        let found = folder.read_mark()?;
        match found {
            Some(Found::Original(mark) | Found::Copy(mark)) if mark.synced == Address::MAX => {}
            Some(Found::Original(mark) | Found::Copy(mark)) if mark.synced > end => return Err(Setback::Lost(end)),
            Some(_) if self.is_out_of_date(view) => {
                tracing::warn!(
                    dir = %folder.dir.display(),
                    "the folder is out of date: the gateway has since voted on another, which it should be given if that is left"
                );
                folder.mark_unknown_votes()?;
            }
            Some(Found::Original(mark)) => return Ok(Some(mark)),
            Some(Found::Copy(mark)) if mark.ticket.is_some() => {
                folder.adopt_copy(mark)?;
                return Ok(Some(mark));
            }
            Some(Found::Copy(_)) => {
                if votes.is_some() {
                    tracing::warn!(
                        dir = %folder.dir.display(),
                        "the folder is a copy, so it keeps its log but not its votes; to keep those, run \
                         `tidewater move --config FILE` on the original and copy it again"
                    );
                }
                folder.mark_unknown_votes()?;
            }
            None => {
                tracing::warn!(file = %folder.mark().display(), "missing or damaged, so records may have been lost");
                folder.mark_unknown_votes()?;
            }
        }
        Ok(None)
    }

    /// Loads the indexes, and applies what came after the last one. Returns where the journal ends.
    fn replay(&self, segments: &BTreeMap<u32, Name>) -> Result<(View, Address), Setback> {
        let mut indexed = Vec::new();
        let origin = self.newest_start(segments)?.ok_or(EVERYTHING)?.origin.segment;
        for (_, name) in segments.range(origin..) {
            indexed.extend(Span::load(self.folder, *name)?);
        }
        let (from, start) = match indexed.last() {
            Some(span) => {
                let from = span.segment + 1;
                let start = segments.get(&from).map(|name| self.start_of(*name)).transpose()?.flatten();
                (from, start.ok_or(Setback::Lost(Address::start_of(from)))?)
            }
            None => self.oldest_start(segments, origin)?,
        };
        let mut view = View::new(from, &start);
        let usable = |span: &Span| segments.contains_key(&span.resume);
        view.indexed = indexed.into_iter().filter(usable).map(Arc::new).collect();

        let mut number = start.resume;
        let resumed = segments.get(&number).map(|name| self.start_of(*name)).transpose()?.flatten();
        let resumed = resumed.ok_or(Setback::Lost(Address::start_of(number)))?;
        view.witnessed = resumed.witnessed.iter().map(|id| (Address::start_of(number), *id)).collect();
        let end = loop {
            let next = segments.get(&(number + 1)).copied();
            let length = next.map(|name| self.start_of(name)).transpose()?.flatten().map(|start| start.previous_length);
            let end = self.apply_segment(&mut view, segments[&number], length, number < from)?;
            match length {
                Some(length) if length == end.offset => number += 1,
                Some(_) => return Err(Setback::Lost(end)),
                None => break end,
            }
        };
        // What follows must be a torn write: the rest of this segment, or the beginning of the next.
        let (name, mut reader) = (segments[&number], Reader::default());
        let mut lost = number < from || segments.range(number + 2..).next().is_some();
        lost = lost || self.folder.has_copy(name, end.offset)? || reader.was_synced(self.folder, name, end.offset)?;
        // Those releases voted on their last sync, with no frame after it to show that it was whole.
        if !lost && self.folder.has_short_mark()? {
            lost = readable(reader.has_flipped_bit(self.folder, name, end.offset).map(Some))?.unwrap_or(true);
        }
        if let Some(next) = segments.get(&(number + 1)) {
            if !lost && self.folder.has_copy(*next, 0)? {
                return Err(Setback::Lost(Address::start_of(next.number)));
            }
            lost = lost || reader.was_synced(self.folder, *next, 0)?;
        }
        if lost {
            return Err(Setback::Lost(end));
        }
        view.forget_final();
        view.owner = self.owner.hash();
        Ok((view, end))
    }

    fn newest_start(&self, segments: &BTreeMap<u32, Name>) -> Result<Option<Arc<Start>>, Error> {
        let start = segments.values().rev().find_map(|name| self.start_of(*name).transpose()).transpose()?;
        // A disk that gives nothing at all may only be out of reach, so its journal is not given up.
        for name in segments.values().filter(|_| start.is_none()) {
            Reader::default().frame(self.folder, *name, 0)?;
        }
        Ok(start)
    }

    fn oldest_start(&self, segments: &BTreeMap<u32, Name>, origin: u32) -> Result<(u32, Arc<Start>), Setback> {
        for (_, name) in segments.range(origin..) {
            if let Some(start) = self.start_of(*name)?.filter(|start| segments.contains_key(&start.resume)) {
                return Ok((name.number, start));
            }
        }
        Err(EVERYTHING)
    }

    /// Applies frames up to `length` or the first bad one. Of an `indexed` segment only the records matter.
    fn apply_segment(
        &self,
        view: &mut View,
        name: Name,
        length: Option<u32>,
        indexed: bool,
    ) -> Result<Address, Setback> {
        let (mut reader, mut address) = (Reader::default(), Address::start_of(name.number));
        while length.is_none_or(|length| address.offset < length) {
            // What cannot be read may have been synced.
            let read = readable(reader.frame(self.folder, name, address.offset).map(Some))?;
            let Some(frame) = read.ok_or(Setback::Lost(address))? else { break };
            match frame.item() {
                // Its checksum is right, so it is no damage, and another program may need it.
                None => return Err(Error::UnknownRecord(self.folder.segment(name)).into()),
                Some(Item::Start(_) | Item::Block(..)) if indexed => {}
                Some(item) => view.apply(address, &item),
            }
            address.offset = frame.end;
        }
        Ok(address)
    }
}

fn check_replay(cursor: &mut Cursor) -> Result<(), Fault> {
    let (first, mut addresses) = (cursor.seek_replay()?, Vec::new());
    let indexed = cursor.journal.state.lock().view.indexed.clone();
    for span in indexed.iter().filter(|span| span.to.rows > first) {
        if !cursor.index(span)?.is_whole()? {
            return Err(Fault::BadIndex(span.segment));
        }
    }
    for number in first..cursor.finalized.rows {
        let row = cursor.row(number)?;
        addresses.extend([Some(row.fragment), row.receipts, row.checkpoint].into_iter().flatten());
    }
    addresses.sort_unstable();
    addresses.into_iter().try_for_each(|address| cursor.check(address))
}

/// The first segment of the newest unbroken run of indexes.
fn last_gap(view: &View) -> u32 {
    let mut numbers = view.indexed.iter().rev().map(|span| span.segment);
    let newest = numbers.next().unwrap_or(0);
    numbers.fold(newest, |first, number| if number + 1 == first { number } else { first })
}
