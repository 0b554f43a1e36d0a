//! A node's journal, and the readers' view of the log.
//!
//! A [`Writer`] appends records, as a rule without blocking, and a [`Log`] shows them at once. One thread writes and syncs the
//! segment files; another indexes and prunes them; a third times the first; a fourth notes a gateway's runs.
//! `docs/internals/storage.md` explains the design, and `docs/reference/data-folders.md` lists the files.

mod claim;
mod cursor;
mod disk;
mod evidence;
mod flush;
mod folder;
mod frame;
mod health;
mod holdings;
mod index;
mod inspect;
mod intake;
mod journal;
mod log;
mod mark;
mod marker;
mod mend;
mod moving;
mod presence;
mod recover;
mod repair;
mod retention;
mod room;
mod runs;
mod salvage;
mod stretch;
mod tail;
mod types;
mod upkeep;
mod view;
mod watch;

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

use tidewater_rules::{Certificate, Record, Recovered, Slot, Votes};

pub use crate::{
    claim::claim_folder,
    disk::{BLOCK_BYTES, Blocks, DirLock, Disk, DiskFile, Identity, Mode, OsDisk, is_damage},
    folder::checksum,
    frame::MAX_COPIED_BYTES,
    health::WritePause,
    holdings::FolderEnd,
    inspect::Contents,
    log::{Log, Share},
    moving::TenureFile,
    room::Room,
    runs::runs_note_of,
    salvage::{Salvage, Salvaged},
    stretch::{Ends, Stretch},
    types::{Error, Lengths, Notice, Options, Owner, ReadError},
};
use crate::{cursor::Cursor, flush::Flusher, folder::Folder, intake::Request, journal::Journal, recover::Recovery};

pub struct Store;

impl Store {
    /// Whether `dir` has a segment of anybody's journal. It changes nothing there.
    pub fn is_in(dir: &Path, disk: Arc<dyn Disk>) -> Result<bool, Error> {
        Ok(!Folder { disk, dir: dir.into() }.segments()?.is_empty())
    }

    /// Marks a first boot: the journal says that this node has never voted, which an empty folder cannot say.
    pub fn init(dir: &Path, owner: &Owner, disk: Arc<dyn Disk>) -> Result<(), Error> {
        let (folder, _lock) = lock(dir, disk)?;
        if !folder.segments()?.is_empty() {
            return Err(Error::Exists(dir.into()));
        }
        let (options, first_votes) = (&Options::default(), Some(Votes::default()));
        let (journal, _) = Recovery { folder: &folder, owner, options, first_votes }.run()?;
        sync_new_segment(journal)
    }

    /// Gives a journal that names no owner to this one, if `is_own` agrees with its state and with the slots that it has receipts in.
    pub fn adopt(
        dir: &Path,
        owner: &Owner,
        options: &Options,
        disk: Arc<dyn Disk>,
        is_own: impl FnOnce(&Recovered, &BTreeSet<Slot>) -> bool,
    ) -> Result<(), Error> {
        let (folder, _lock) = lock(dir, disk)?;
        let recovery = Recovery { folder: &folder, owner, options, first_votes: None };
        if !recovery.is_ownerless()? {
            return Ok(());
        }
        let (journal, recovered) = recovery.run()?;
        if is_own(&recovered, &recovery.witnessed_slots()?) { sync_new_segment(journal) } else { Err(Error::Foreign) }
    }

    /// Gives the node's own folder a ticket, with which it or one of its copies can keep its votes. See [`Recovered::ticket`].
    pub fn mark_move(dir: &Path, owner: &Owner, options: &Options, disk: Arc<dyn Disk>) -> Result<(), Error> {
        let (folder, _lock) = lock(dir, disk)?;
        Recovery { folder: &folder, owner, options, first_votes: None }.mark_move()
    }

    /// Recovers the journal in `dir`, which is created if need be, and locks it until the writer is dropped.
    pub fn open(
        dir: &Path,
        owner: &Owner,
        options: Options,
        disk: Arc<dyn Disk>,
    ) -> Result<(Writer, Log, Recovered), Error> {
        let (folder, lock) = lock(dir, disk)?;
        let recovery = Recovery { folder: &folder, owner, options: &options, first_votes: None };
        if recovery.is_ownerless()? {
            return Err(Error::NoOwner);
        }
        let (journal, recovered) = recovery.run()?;
        let (flusher, kept) = (Flusher::new(journal.clone()), journal.clone());
        let mut writer = Writer { journal: journal.clone(), threads: Vec::new(), _lock: lock };
        writer.threads.push(thread::Builder::new().name("store-write".into()).spawn(|| flusher.run())?);
        writer.threads.push(thread::Builder::new().name("store-upkeep".into()).spawn(|| upkeep::run(kept))?);
        let watched = journal.clone();
        writer.threads.push(thread::Builder::new().name("store-watch".into()).spawn(|| health::watch(watched))?);
        Ok((writer, Log::new(journal), recovered))
    }
}

fn lock(dir: &Path, disk: Arc<dyn Disk>) -> Result<(Folder, DirLock), Error> {
    let lock = claim_folder(&*disk, dir)?;
    let folder = Folder { disk, dir: dir.into() };
    if !folder.segments()?.is_empty() {
        folder.sync_unless_original()?;
    }
    Ok((folder, lock))
}

fn sync_new_segment(journal: Arc<Journal>) -> Result<(), Error> {
    let (end, _) = journal.state.lock().end_block();
    let mut flusher = Flusher::new(journal);
    flusher.sync_to(end, false)?;
    Ok(flusher.marker.replace_if_spent()?)
}

/// The appending end of a journal. Dropping it makes one last attempt to sync.
pub struct Writer {
    journal: Arc<Journal>,
    threads: Vec<JoinHandle<()>>,
    _lock: DirLock,
}

impl Writer {
    /// Sets who hears of syncs and failures, earlier failures too. It is called on any thread, and may append. Only the first call counts.
    pub fn on_notice(&self, listener: impl Fn(Notice) + Send + Sync + 'static) {
        self.journal.listener.get_or_init(|| Box::new(listener));
        self.journal.report();
    }

    /// Past [`Options::max_unsynced_bytes`] it waits for the disk, unless that fails or hangs.
    pub fn append(&self, record: Record) {
        self.journal.wait_for_disk();
        self.append_at_once(record);
    }

    /// For a caller that must wait for nothing. It has to keep to the limit itself, with [`Log::wait_for_disk`].
    pub fn append_at_once(&self, record: Record) {
        self.journal.request(Request::Append(record));
    }

    /// Begins to write everything appended so far, so that it outlives the process. Only a sync makes it outlive a power cut.
    pub fn write_out(&self) {
        self.journal.request(Request::Write);
    }

    /// Asks for [`Notice::Synced`] once everything appended so far is on disk. Numbers must rise.
    pub fn sync(&self, number: u64) {
        self.journal.request(Request::Sync(number));
    }

    /// Drops the log and starts it anew at a verified, settled checkpoint. The votes and any records above the
    /// checkpoint stay. Returns what a restart would now recover.
    pub fn start_from(&self, checkpoint: Arc<Certificate>) -> Result<Recovered, Error> {
        let mut state = self.journal.current();
        if !checkpoint.is_checkpoint() || checkpoint.position() <= state.view.checkpoint.position() {
            return Err(Error::NotAhead);
        }
        state.roll(Some(checkpoint));
        self.journal.publish(&state);
        drop(state);
        Cursor::new(&self.journal).recovered().map_err(|fault| io::Error::other(ReadError::from(fault)).into())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.journal.current().closing = true;
        self.journal.wake_writer.raise();
        self.journal.wake_upkeep.notify_one();
        self.journal.wake_watch.notify_one();
        for thread in self.threads.drain(..) {
            // A panic has been reported already, by the thread itself.
            let _ = thread.join();
        }
    }
}
