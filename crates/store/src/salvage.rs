//! What recovery cuts off the journal. It can hold the last copy of saved entries, so it is set aside and not deleted.
//!
//! Each file keeps its frames at their old offsets. Only fragments and certificates are taken from it, which prove themselves.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidewater_rules::{Position, Record, Segment};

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
}

fn name_of(path: &Path) -> Option<Name> {
    let (number, salt) =
        path.file_prefix()?.to_str()?.split_once('-').filter(|_| path.extension() == Some("cut".as_ref()))?;
    Some(Name { number: number.parse().ok()?, salt: u32::from_str_radix(salt, 16).ok()? })
}

struct CutFile {
    path: PathBuf,
    name: Name,
    file: Arc<dyn DiskFile>,
}

/// Where a whole record lies. They sort in the order in which a node can take them.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    position: Position,
    is_certificate: bool,
    file: usize,
    offset: u32,
}

/// The whole fragments and certificates in all that has been set aside.
pub struct Salvage {
    folder: Folder,
    files: Vec<CutFile>,
    places: Vec<Place>,
}

impl Log {
    /// Reads all files that have been set aside. `None` if there are none.
    pub fn salvage(&self) -> io::Result<Option<Salvage>> {
        let (folder, mut files, mut places) = (self.journal.folder.clone(), Vec::new(), Vec::new());
        for path in folder.disk.list(&folder.dir)?.into_iter().map(|file| folder.dir.join(file)) {
            if let Some(name) = name_of(&path) {
                let cut = CutFile { file: folder.disk.open(&path, Mode::Read)?, path, name };
                scan(&folder, &cut, files.len(), &mut places)?;
                files.push(cut);
            }
        }
        places.sort_unstable();
        Ok((!files.is_empty()).then_some(Salvage { folder, files, places }))
    }
}

/// Each frame states its own offset, so the next whole one can be found after any damage.
fn scan(folder: &Folder, cut: &CutFile, file: usize, places: &mut Vec<Place>) -> io::Result<()> {
    let (mut reader, mut offset, size) = (Reader::of(cut.name, cut.file.clone()), 0, cut.file.size()?);
    while u64::from(offset) < size.min(u64::from(u32::MAX / 2)) {
        offset = match readable(reader.frame(folder, cut.name, offset).map(Some))? {
            None => (offset + 1).next_multiple_of(BLOCK_BYTES as u32),
            Some(None) => offset + 1,
            Some(Some(frame)) => {
                let found = match frame.item() {
                    Some(Item::Record(Record::Fragment(fragment))) => Some((fragment.id().position, false)),
                    Some(Item::Record(Record::Certificate(certificate))) => Some((certificate.position(), true)),
                    _ => None,
                };
                places.extend(found.map(|(position, is_certificate)| Place { position, is_certificate, file, offset }));
                frame.end
            }
        };
    }
    Ok(())
}

impl Salvage {
    /// The highest position that it has.
    pub fn end(&self) -> Position {
        self.places.last().map(|place| place.position).unwrap_or_default()
    }

    /// About `max_bytes` of what lies above `after`, on any branch, and the position up to which that is all.
    pub fn read_after(&self, after: Position, max_bytes: usize) -> (Vec<Segment>, Position) {
        let mut readers = Vec::from_iter(self.files.iter().map(|cut| Reader::of(cut.name, cut.file.clone())));
        let (mut segments, mut last, mut end, mut bytes) = (Vec::new(), Segment::default(), after, 0);
        for place in &self.places[self.places.partition_point(|place| place.position <= after)..] {
            if bytes >= max_bytes && place.position > end {
                break;
            }
            end = place.position;
            let Ok(Some(frame)) = readers[place.file].frame(&self.folder, self.files[place.file].name, place.offset)
            else {
                continue;
            };
            bytes += frame.body.len();
            match frame.item() {
                Some(Item::Record(Record::Fragment(fragment))) => {
                    if last.fragments.last().is_some_and(|before| !fragment.header().follows(before.header())) {
                        segments.push(std::mem::take(&mut last));
                    }
                    last.fragments.push(fragment);
                }
                Some(Item::Record(Record::Certificate(certificate))) => last.certificates.push(certificate),
                _ => {}
            }
        }
        segments.push(last);
        (segments, end)
    }

    pub fn delete(&self) -> io::Result<()> {
        let remove = |cut: &CutFile| optional(self.folder.disk.remove(&cut.path)).map(drop);
        self.files.iter().map(remove).fold(Ok(()), Result::and)
    }
}
