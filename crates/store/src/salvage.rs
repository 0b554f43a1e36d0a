//! What recovery cuts off the journal. It can hold the last copy of saved entries, so it is set aside and not deleted.
//!
//! Each file keeps its frames at their old offsets. Fragments, certificates and the node's receipts are taken from it, but no votes,
//! since a later one may have been in the damaged part.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidewater_rules::{FragmentId, Position, Record, Segment};

use crate::{
    BLOCK_BYTES, DiskFile, Log, Mode,
    disk::is_lack_of_room,
    folder::{Folder, Name, optional, readable},
    frame::{Item, Reader},
};

impl Folder {
    /// A segment can be cut more than once, so the name says from where.
    fn cut_off(&self, name: Name, offset: u32) -> PathBuf {
        self.segment(name).with_extension(format!("{offset}.cut"))
    }

    /// Takes a whole segment out of the journal, which needs no room.
    pub fn set_aside(&self, name: Name) -> io::Result<()> {
        self.remove_index(name)?;
        optional(self.disk.rename(&self.segment(name), &self.cut_off(name, 0))).map(drop)
    }

    /// Durably copies a segment from `offset` on, as far as it can be read. Says whether the disk had room.
    pub fn copy_aside(&self, name: Name, offset: u32) -> io::Result<bool> {
        let (source, path) = (self.disk.open(&self.segment(name), Mode::Read)?, self.cut_off(name, offset));
        let (start, end) = (u64::from(offset), source.size()?);
        let copy = || {
            let (target, mut block) = (self.disk.open(&path, Mode::Write)?, [0; BLOCK_BYTES]);
            for at in (start - start % BLOCK_BYTES as u64..end).step_by(BLOCK_BYTES) {
                if let Some(length) = readable(source.read_at(at, &mut block).map(Some))? {
                    target.write_at(at, &block[..length])?;
                }
            }
            target.sync().and_then(|()| self.sync())
        };
        match if start < end { copy() } else { Ok(()) } {
            Err(error) if is_lack_of_room(&error) => optional(self.disk.remove(&path)).map(|_| false),
            outcome => outcome.map(|()| true),
        }
    }

    /// The files with this extension that hold a segment's frames.
    pub fn files(&self, extension: &str) -> io::Result<Vec<(Name, PathBuf)>> {
        let paths = self.disk.list(&self.dir)?.into_iter().map(|file| self.dir.join(file));
        let paths = paths.filter(|path| path.extension() == Some(extension.as_ref()));
        Ok(paths.filter_map(|path| Some((name_of(&path)?, path))).collect())
    }
}

fn name_of(path: &Path) -> Option<Name> {
    let (number, salt) = path.file_prefix()?.to_str()?.split_once('-')?;
    Some(Name { number: number.parse().ok()?, salt: u32::from_str_radix(salt, 16).ok()? })
}

struct CutFile {
    path: PathBuf,
    name: Name,
    file: Arc<dyn DiskFile>,
    has_frames: bool,
    /// Something below this offset could not be read, and may be readable after a restart.
    unread_below: u32,
    /// The room from there up to here has been given back.
    freed_below: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Fragment,
    Witnessed(FragmentId),
    Receipts,
    Checkpoint,
}

/// Where a whole record lies. They sort in the order in which a node can take them.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    position: Position,
    kind: Kind,
    file: usize,
    offset: u32,
}

/// Consecutive fragments with their certificates, and the receipts that the node gave among them.
#[derive(Debug, Default)]
pub struct Salvaged {
    pub segment: Segment,
    pub witnessed: Vec<FragmentId>,
}

/// The whole records in all that has been set aside.
pub struct Salvage {
    folder: Folder,
    files: BTreeMap<usize, CutFile>,
    places: Vec<Place>,
}

impl Log {
    /// Reads all files that have been set aside.
    pub fn salvage(&self) -> io::Result<Salvage> {
        let (folder, mut files, mut places) = (self.journal.folder.clone(), BTreeMap::new(), Vec::new());
        for (name, path) in folder.files("cut")? {
            files.insert(files.len(), scan(&folder, name, path, files.len(), &mut places)?);
        }
        // A segment can end in a torn write that a start has passed over, and a later seal may deny a receipt in there. So once
        // another segment has begun, the receipts count that its first frame repeats.
        let ended =
            Vec::from_iter(files.values().filter(|cut| cut.has_frames).map(|cut| cut.name.number.checked_sub(1)));
        places.retain(|place| {
            let is_record = matches!(place.kind, Kind::Witnessed(_)) && place.offset > 0;
            !(is_record && ended.contains(&Some(files[&place.file].name.number)))
        });
        places.sort_unstable();
        Ok(Salvage { folder, files, places })
    }

    /// The end of the final log as far as it is synced.
    pub fn synced_checkpoint(&self) -> Position {
        let state = self.journal.current();
        let mut rows = state.view.rows.iter().map(|fresh| &fresh.row);
        let last = rows.rfind(|row| row.checkpoint.is_some_and(|address| address < state.synced));
        last.map_or(&state.view.base.header, |row| &row.header).position()
    }
}

fn scan(folder: &Folder, name: Name, path: PathBuf, number: usize, places: &mut Vec<Place>) -> io::Result<CutFile> {
    let file = folder.disk.open(&path, Mode::Read)?;
    let (mut reader, size) = (Reader::of(name, file.clone()), file.size()?);
    let mut cut = CutFile { path, name, file, has_frames: false, unread_below: 0, freed_below: 0 };
    reader.scan(folder, name, size, |offset, frame| match frame {
        None => cut.unread_below = u32::MAX,
        Some(frame) => {
            (cut.has_frames, cut.unread_below) = (true, cut.unread_below.min(offset));
            let found = frame.item().into_iter().flat_map(contents);
            places.extend(found.map(|(position, kind)| Place { position, kind, file: number, offset }));
        }
    })?;
    Ok(cut)
}

fn contents(item: Item) -> Vec<(Position, Kind)> {
    let receipt = |id: &FragmentId| (id.position, Kind::Witnessed(*id));
    match item {
        Item::Record(Record::Fragment(fragment)) => vec![(fragment.id().position, Kind::Fragment)],
        Item::Record(Record::Certificate(found)) => {
            vec![(found.position(), if found.is_checkpoint() { Kind::Checkpoint } else { Kind::Receipts })]
        }
        Item::Record(Record::Witnessed(id)) => vec![receipt(&id)],
        Item::Start(start) => start.witnessed.iter().map(receipt).collect(),
        Item::Record(Record::Votes(_)) | Item::Block(..) | Item::Padding(_) => Vec::new(),
    }
}

impl Salvage {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// The highest position that it has.
    pub fn end(&self) -> Position {
        self.places.last().map(|place| place.position).unwrap_or_default()
    }

    /// About `max_bytes` of what lies above `after`, on any branch, and the position up to which that is all.
    pub fn read_after(&self, after: Position, max_bytes: usize) -> (Vec<Salvaged>, Position) {
        let (runs, end) = self.read(self.places.iter().skip(self.count_through(after)), max_bytes);
        (runs, end.max(after))
    }

    /// What shows how far the log went: the last checkpoint, the last certificate, and about `max_bytes` of what lies above that.
    pub fn read_end(&self, max_bytes: usize) -> Vec<Salvaged> {
        let last = self.places.iter().rposition(|place| place.kind >= Kind::Receipts).unwrap_or(0);
        let (below, tail) = self.places.split_at(last);
        self.read(below.iter().rfind(|place| place.kind == Kind::Checkpoint).into_iter().chain(tail), max_bytes).0
    }

    fn count_through(&self, position: Position) -> usize {
        self.places.partition_point(|place| place.position <= position)
    }

    fn read<'a>(&self, places: impl Iterator<Item = &'a Place>, max_bytes: usize) -> (Vec<Salvaged>, Position) {
        let (mut readers, mut runs, mut last) = (BTreeMap::new(), Vec::new(), Salvaged::default());
        let (mut end, mut bytes) = (Position::default(), 0);
        for place in places {
            if bytes >= max_bytes && place.position > end {
                break;
            }
            end = place.position;
            if let Kind::Witnessed(id) = place.kind {
                last.witnessed.push(id);
                continue;
            }
            let cut = &self.files[&place.file];
            let reader = readers.entry(&place.file).or_insert_with(|| Reader::of(cut.name, cut.file.clone()));
            let Ok(Some(frame)) = reader.frame(&self.folder, cut.name, place.offset) else { continue };
            bytes += frame.body.len();
            match frame.item() {
                Some(Item::Record(Record::Fragment(fragment))) => {
                    if last.segment.fragments.last().is_some_and(|before| !fragment.header().follows(before.header())) {
                        runs.push(std::mem::take(&mut last));
                    }
                    last.segment.fragments.push(fragment);
                }
                Some(Item::Record(Record::Certificate(certificate))) => last.segment.certificates.push(certificate),
                _ => {}
            }
        }
        runs.push(last);
        (runs, end)
    }

    /// Gives back the room of all up to `position`, which must be on disk again. The journal may need that room for the rest.
    pub fn release_through(&mut self, position: Position) -> io::Result<()> {
        self.places.drain(..self.count_through(position));
        let mut needed_from = BTreeMap::new();
        for Place { file, offset, .. } in &self.places {
            needed_from.entry(file).and_modify(|first: &mut u32| *first = *offset.min(first)).or_insert(*offset);
        }
        let (disk, mut deleted) = (&self.folder.disk, Vec::new());
        for (number, cut) in &mut self.files {
            let needed = needed_from.get(number).copied().unwrap_or(u32::MAX);
            if needed == u32::MAX && cut.unread_below == 0 {
                optional(disk.remove(&cut.path))?;
                deleted.push(*number);
            } else if std::mem::replace(&mut cut.freed_below, needed) < needed {
                // Where that fails, the room comes back with the whole file.
                disk.open(&cut.path, Mode::Write)?.discard(cut.unread_below.into()..needed.into()).ok();
            }
        }
        // A file keeps its room for as long as it is open.
        self.files.retain(|number, _| !deleted.contains(number));
        Ok(())
    }

    pub fn delete(&self) -> io::Result<()> {
        self.files.values().map(|cut| optional(self.folder.disk.remove(&cut.path)).map(drop)).fold(Ok(()), Result::and)
    }
}
