//! Rebuilds the state from a data folder.
//!
//! Any prefix of the journal is a state that the node was once in. So recovery has one answer to damage that it
//! cannot do without: cut the journal there, and try again.

use std::{collections::BTreeMap, io, sync::Arc};

use tidewater_rules::{Certificate, ChainId, Recovered, Votes};

use crate::{
    Error, Mode, Options,
    cursor::{Cursor, Fault},
    folder::{Folder, Name},
    frame::{Address, Item, Reader, Start, VERSION},
    index::Span,
    journal::{Journal, State},
    view::View,
};

enum Setback {
    /// A synced frame is gone.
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

pub struct Recovery<'a> {
    pub folder: &'a Folder,
    pub chain: &'a ChainId,
    pub options: &'a Options,
    /// The votes to start with if there is no journal.
    pub first_votes: Option<Votes>,
}

impl Recovery<'_> {
    /// The journal that it returns has a new segment begun, in memory only.
    pub fn run(&self) -> Result<(Arc<Journal>, Recovered), Error> {
        let folder = self.folder;
        // Refuse another chain's or version's folder before changing anything in it.
        self.newest_start(&folder.segments()?)?;
        loop {
            let segments = folder.segments()?;
            match self.attempt(&segments) {
                Ok(recovered) => return Ok(recovered),
                Err(Setback::Failed(error)) => return Err(error),
                Err(Setback::Lost(address)) => self.cut(&segments, address)?,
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

    fn cut(&self, segments: &BTreeMap<u32, Name>, at: Address) -> Result<(), Error> {
        tracing::warn!(?at, "the journal has lost a synced record, and is cut there");
        let folder = self.folder;
        // First, so that a crash in between cannot hide the loss.
        folder.reset_mark(Address::MAX)?;
        for (_, name) in segments.range(at.segment..).rev() {
            if name.number == at.segment && at.offset > 0 {
                folder.remove_index(*name)?;
                self.shorten(*name, at.offset)?;
            } else {
                folder.remove_segment(*name)?;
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
        let Some(frame) = reader.frame(self.folder, name, 0)? else { return Ok(None) };
        // Every version begins with a zero byte and its number.
        let version = frame.body.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |bytes| u32::from_le_bytes(*bytes));
        match frame.item() {
            Some(Item::Start(start)) if version == VERSION && start.chain == self.chain.hash => Ok(Some(start)),
            Some(Item::Start(_)) if version == VERSION => Err(Error::WrongChain),
            _ => Err(Error::Version(version)),
        }
    }

    fn attempt(&self, segments: &BTreeMap<u32, Name>) -> Result<(Arc<Journal>, Recovered), Setback> {
        let (mut segments, folder) = (segments.clone(), self.folder);
        let (view, end) = if segments.is_empty() {
            folder.reset_mark(Address::default())?;
            let genesis = Arc::new(Certificate::genesis(self.chain));
            (View::new(1, &Start::first(self.chain.hash, 1, genesis, self.first_votes.clone())), Address::default())
        } else {
            let (mut view, end) = self.replay(&segments)?;
            let mark = folder.read_mark()?;
            match mark {
                Some(mark) if mark <= end => {}
                Some(Address::MAX) => view.votes = None,
                _ => return Err(Setback::Lost(end)),
            }
            for name in segments.split_off(&(end.segment + 1)).into_values() {
                folder.remove_segment(name)?;
            }
            self.shorten(segments[&end.segment], end.offset)?;
            folder.sync()?;
            if mark.is_some_and(|mark| mark < end) {
                // The node now relies on all that it has found. A full disk must not keep it from starting, though.
                match folder.reset_mark(end) {
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                    outcome => outcome?,
                }
            }
            (view, end)
        };
        let state = State::new(view, segments, end);
        let journal = Arc::new(Journal::new(folder.clone(), self.options.clone(), state));
        let mut cursor = Cursor::new(&journal);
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
        lost = lost || reader.was_synced(self.folder, name, end.offset)?;
        if let Some(next) = segments.get(&(number + 1)) {
            lost = lost || reader.was_synced(self.folder, *next, 0)?;
        }
        if lost {
            return Err(Setback::Lost(end));
        }
        view.forget_final();
        Ok((view, end))
    }

    fn newest_start(&self, segments: &BTreeMap<u32, Name>) -> Result<Option<Arc<Start>>, Error> {
        segments.values().rev().find_map(|name| self.start_of(*name).transpose()).transpose()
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
    fn apply_segment(&self, view: &mut View, name: Name, length: Option<u32>, indexed: bool) -> Result<Address, Error> {
        let (mut reader, mut address) = (Reader::default(), Address::start_of(name.number));
        while length.is_none_or(|length| address.offset < length) {
            let Some(frame) = reader.frame(self.folder, name, address.offset)? else { break };
            match frame.item() {
                None => break,
                Some(Item::Start(_) | Item::Block(..)) if indexed => {}
                Some(item) => view.apply(address, &item),
            }
            address.offset = frame.end;
        }
        Ok(address)
    }
}

fn check_replay(cursor: &mut Cursor) -> Result<(), Fault> {
    let mut addresses = Vec::new();
    for number in cursor.seek_replay()?..cursor.finalized.rows {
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
