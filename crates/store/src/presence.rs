//! Finds out whether a restart would still find what has been synced.
//!
//! A file that is deleted or replaced goes on taking writes and syncs through its open descriptor. So the upkeep thread
//! looks at the folder by its path. Looking before each sync's notice would be no safer: to the network, a receipt that is
//! given just after a deletion is the same as one that was given just before it.

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    time::{Duration, Instant},
};

use crate::{
    Mode,
    folder::optional,
    frame::{Address, Reader},
    journal::Journal,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct Presence {
    pub due: Instant,
    /// The last synced frame as of the check before. An older copy that is written over the files lacks it, though
    /// later frames may have been added since.
    earlier_frame: Option<Address>,
}

impl Presence {
    pub fn new() -> Presence {
        Presence { due: Instant::now() + CHECK_INTERVAL, earlier_frame: None }
    }

    /// Names what is gone. It must not run while segments are being pruned.
    pub fn find_loss(&mut self, journal: &Journal) -> io::Result<Option<String>> {
        self.due = Instant::now() + CHECK_INTERVAL;
        let state = journal.state.lock();
        let Some(last_frame) = state.last_synced_frame else { return Ok(None) };
        let mut segments = state.segments.clone();
        drop(state);
        segments.retain(|number, _| *number <= last_frame.segment);

        let folder = &journal.folder;
        let files = optional(folder.disk.list(&folder.dir))?.unwrap_or_default();
        let files: BTreeSet<_> = files.iter().map(|file| folder.dir.join(file)).collect();
        let mut expected = segments.values().map(|name| folder.segment(*name)).chain([folder.mark()]);
        // A listing can miss a file that is being replaced.
        let is_gone = |path: &PathBuf| !files.contains(path) && folder.disk.open(path, Mode::Read).is_err();
        if let Some(path) = expected.find(is_gone) {
            return Ok(Some(format!("{} has been deleted or moved", path.display())));
        }
        let frame = self.earlier_frame.replace(last_frame).unwrap_or(last_frame);
        match segments.get(&frame.segment) {
            Some(name) if !Reader::default().has_frame_at(folder, *name, frame.offset)? => {
                Ok(Some(format!("{} has been overwritten or cut short", folder.segment(*name).display())))
            }
            _ => Ok(None),
        }
    }
}
