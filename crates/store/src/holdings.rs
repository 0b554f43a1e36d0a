//! How far the log in a folder goes, found out by reading alone. That works before a start, and where a start would fail.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::Arc,
};

use tidewater_rules::{Certificate, FragmentId, Holdings, MAX_REPORT_HEADERS, Record, VoteKind};

use crate::{
    Disk, DiskFile, Mode, Owner, Store,
    folder::{Folder, Name, optional},
    frame::{Address, Item, Reader, Start},
    mark::Found,
};

/// What reading a folder has found.
///
/// A receipt that was never synced has not left, and a power cut may yet take it back. The gateway's seal would then deny it.
#[derive(Default)]
pub struct FolderEnd {
    /// The highest of each kind.
    certificates: BTreeMap<VoteKind, Arc<Certificate>>,
    /// Those that a later frame or the file `synced` shows to be on the disk.
    receipts: BTreeSet<FragmentId>,
    /// Those after them that a start would take, if there is a segment.
    in_doubt: Option<Doubt>,
}

struct Doubt {
    /// The newest segment, and where its whole frames end.
    file: Arc<dyn DiskFile>,
    end: Address,
    receipts: Vec<FragmentId>,
}

impl FolderEnd {
    fn add(&mut self, certificate: Arc<Certificate>) {
        if self.certificates.get(&certificate.kind).is_none_or(|known| known.position() < certificate.position()) {
            self.certificates.insert(certificate.kind, certificate);
        }
    }

    /// Gives the file's first frame, if that is whole. The journal is known to be synced up to `marked`.
    fn read(&mut self, folder: &Folder, name: Name, path: &Path, marked: Address) -> io::Result<Option<Arc<Start>>> {
        let Some(file) = optional(folder.disk.open(path, Mode::Read))? else { return Ok(None) };
        let is_live = *path == folder.segment(name);
        let mut synced = if is_live && marked.segment == name.number { marked.offset } else { 0 };
        let (size, mut receipts, mut first, mut whole_below) = (file.size()?, Vec::new(), None, 0);
        Reader::of(name, file.clone()).scan(folder, name, size, |offset, frame| {
            let Some(frame) = frame else { return };
            synced = synced.max(frame.synced);
            whole_below = if offset == whole_below { frame.end } else { whole_below };
            match frame.item() {
                Some(Item::Record(Record::Witnessed(id))) => receipts.push((offset, id)),
                Some(Item::Record(Record::Certificate(certificate))) => self.add(certificate),
                Some(Item::Start(start)) => {
                    self.add(start.checkpoint.clone());
                    self.receipts.extend(&start.witnessed);
                    first = Some(start);
                }
                _ => {}
            }
        })?;
        self.receipts.extend(receipts.iter().filter(|(offset, _)| *offset < synced).map(|(_, id)| *id));
        if is_live && first.is_some() {
            let unproved = receipts.iter().filter(|(offset, _)| (synced..whole_below).contains(offset));
            let end = Address { segment: name.number, offset: whole_below };
            self.in_doubt.get_or_insert(Doubt { file, end, receipts: unproved.map(|(_, id)| *id).collect() });
        }
        Ok(first)
    }

    /// Makes sure of the receipts that are in doubt, which takes one sync and no write. Says whether there were any.
    pub fn settle_doubt(&mut self) -> io::Result<bool> {
        let Some(Doubt { file, receipts, .. }) = self.in_doubt.as_mut().filter(|doubt| !doubt.receipts.is_empty())
        else {
            return Ok(false);
        };
        file.sync()?;
        self.receipts.extend(receipts.drain(..));
        Ok(true)
    }

    pub fn holdings(&self) -> Holdings {
        let saved = self.certificates.values().map(|certificate| certificate.position()).max();
        let slot = self.receipts.last().map(|last| last.position.slot);
        let is_unsaved = |id: &FragmentId| Some(id.position) > saved && Some(id.position.slot) == slot;
        let receipts = self.receipts.iter().copied().rev().take_while(is_unsaved).take(MAX_REPORT_HEADERS).collect();
        Holdings { certificates: self.certificates.values().cloned().collect(), heard: None, receipts }
    }
}

impl Store {
    /// Reads the newest segments and [cut files](crate::Salvage), past any damage. It takes no lock, and finds nothing in another
    /// owner's folder.
    pub fn read_end(dir: &Path, owner: &Owner, disk: Arc<dyn Disk>) -> io::Result<FolderEnd> {
        let folder = Folder { disk, dir: dir.into() };
        let read_mark = || folder.read_mark().map(|found| found.map(Found::mark).unwrap_or_default());
        let marked = read_mark()?.synced;
        let (mut found, mut is_own) = (FolderEnd::default(), false);
        // A journal that was cut goes on with lower numbers than its cut files have, so each kind has its own newest.
        for mut files in [folder.files("log")?, folder.files("cut")?] {
            files.sort_unstable_by_key(|(name, _)| name.number);
            let mut oldest_needed = None;
            while let Some((name, path)) = files.pop_if(|(name, _)| Some(name.number) >= oldest_needed) {
                let Some(start) = found.read(&folder, name, &path, marked)? else { continue };
                is_own |= start.owner == owner.hash();
                oldest_needed.get_or_insert(start.resume);
            }
        }
        // What has outlasted a power cut needs no sync. The bound is read last, since a node that has started goes on writing.
        let bound = read_mark()?.bound;
        let outlasted = found.in_doubt.take_if(|doubt| bound.is_some_and(|bound| doubt.end > bound));
        found.receipts.extend(outlasted.into_iter().flat_map(|doubt| doubt.receipts));
        Ok(if is_own { found } else { FolderEnd::default() })
    }

    pub fn has_cut_files(dir: &Path, disk: Arc<dyn Disk>) -> io::Result<bool> {
        Ok(!Folder { disk, dir: dir.into() }.files("cut")?.is_empty())
    }
}
