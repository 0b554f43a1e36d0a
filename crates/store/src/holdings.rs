//! How far the log in a folder goes, found out by reading alone. That works before a start, and where a start would fail.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::Arc,
};

use tidewater_rules::{Certificate, FragmentId, Holdings, MAX_REPORT_HEADERS, Record, VoteKind};

use crate::{
    Disk, Mode, Owner, Store,
    folder::{Folder, Name, optional},
    frame::{Item, Reader, Start},
};

#[derive(Default)]
struct Found {
    /// The highest of each kind.
    certificates: BTreeMap<VoteKind, Arc<Certificate>>,
    receipts: BTreeSet<FragmentId>,
}

impl Found {
    fn add(&mut self, certificate: Arc<Certificate>) {
        if self.certificates.get(&certificate.kind).is_none_or(|known| known.position() < certificate.position()) {
            self.certificates.insert(certificate.kind, certificate);
        }
    }

    /// Gives the file's first frame, if that is whole.
    fn read(&mut self, folder: &Folder, name: Name, path: &Path) -> io::Result<Option<Arc<Start>>> {
        let Some(file) = optional(folder.disk.open(path, Mode::Read))? else { return Ok(None) };
        let (size, mut receipts, mut synced, mut first) = (file.size()?, Vec::new(), 0, None);
        Reader::of(name, file).scan(folder, name, size, |offset, frame| {
            let Some(frame) = frame else { return };
            synced = synced.max(frame.synced);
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
        // A receipt that was never synced has not left, and a power cut may yet take it back.
        self.receipts.extend(receipts.into_iter().filter(|(offset, _)| *offset < synced).map(|(_, id)| id));
        Ok(first)
    }

    fn into_holdings(self) -> Holdings {
        let saved = self.certificates.values().map(|certificate| certificate.position()).max();
        let slot = self.receipts.last().map(|last| last.position.slot);
        let is_unsaved = |id: &FragmentId| Some(id.position) > saved && Some(id.position.slot) == slot;
        let receipts = self.receipts.into_iter().rev().take_while(is_unsaved).take(MAX_REPORT_HEADERS).collect();
        Holdings { certificates: self.certificates.into_values().collect(), heard: None, receipts }
    }
}

impl Store {
    /// Reads the newest segments and [cut files](crate::Salvage), past any damage. It takes no lock, and finds nothing in another
    /// owner's folder.
    pub fn holdings(dir: &Path, owner: &Owner, disk: Arc<dyn Disk>) -> io::Result<Holdings> {
        let folder = Folder { disk, dir: dir.into() };
        let (mut found, mut is_own) = (Found::default(), false);
        // A journal that was cut goes on with lower numbers than its cut files have, so each kind has its own newest.
        for mut files in [folder.files("log")?, folder.files("cut")?] {
            files.sort_unstable_by_key(|(name, _)| name.number);
            let mut oldest_needed = None;
            while let Some((name, path)) = files.pop_if(|(name, _)| Some(name.number) >= oldest_needed) {
                let Some(start) = found.read(&folder, name, &path)? else { continue };
                is_own |= start.owner == owner.hash();
                oldest_needed.get_or_insert(start.resume);
            }
        }
        Ok(if is_own { found.into_holdings() } else { Holdings::default() })
    }

    pub fn has_cut_files(dir: &Path, disk: Arc<dyn Disk>) -> io::Result<bool> {
        Ok(!Folder { disk, dir: dir.into() }.files("cut")?.is_empty())
    }
}
