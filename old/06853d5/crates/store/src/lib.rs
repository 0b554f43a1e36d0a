//! A node's journal, and the readers' view of the log.
//!
//! A [`Writer`] appends records without blocking, and a [`Log`] shows them at once. One thread writes and syncs the
//! segment files; another indexes and prunes them. `docs/storage.md` describes the files and what recovery does.

mod cursor;
mod disk;
mod evidence;
mod flush;
mod folder;
mod frame;
mod index;
mod journal;
mod log;
mod recover;
mod types;
mod upkeep;
mod view;

use std::{
    io,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

use tidewater_rules::{Certificate, ChainId, Record, Recovered, Votes};

use crate::{cursor::Cursor, flush::Flusher, folder::Folder, frame::Item, journal::Journal, recover::Recovery};
pub use crate::{
    disk::{BLOCK_BYTES, Blocks, DirLock, Disk, DiskFile, Mode, OsDisk},
    log::Log,
    types::{Error, Lengths, Notice, Options, ReadError},
};

pub struct Store;

impl Store {
    /// Marks a first boot: the journal says that this node has never voted, which an empty folder cannot say.
    pub fn init(dir: &Path, chain: &ChainId, disk: Arc<dyn Disk>) -> Result<(), Error> {
        let (folder, _lock) = lock(dir, disk)?;
        if !folder.segments()?.is_empty() {
            return Err(Error::Exists(dir.into()));
        }
        let (options, first_votes) = (&Options::default(), Some(Votes::default()));
        let (journal, _) = Recovery { folder: &folder, chain, options, first_votes }.run()?;
        let end = journal.state.lock().end;
        Ok(Flusher::new(journal)?.flush(end, true)?)
    }

    /// Recovers the journal in `dir`, which is created if need be, and locks it until the writer is dropped.
    pub fn open(
        dir: &Path,
        chain: &ChainId,
        options: Options,
        disk: Arc<dyn Disk>,
    ) -> Result<(Writer, Log, Recovered), Error> {
        let (folder, lock) = lock(dir, disk)?;
        let (journal, recovered) = Recovery { folder: &folder, chain, options: &options, first_votes: None }.run()?;
        let (flusher, kept) = (Flusher::new(journal.clone())?, journal.clone());
        let mut writer = Writer { journal: journal.clone(), threads: Vec::new(), _lock: lock };
        writer.threads.push(thread::Builder::new().name("store-write".into()).spawn(|| flusher.run())?);
        writer.threads.push(thread::Builder::new().name("store-upkeep".into()).spawn(|| upkeep::run(kept))?);
        Ok((writer, Log::new(journal), recovered))
    }
}

fn lock(dir: &Path, disk: Arc<dyn Disk>) -> Result<(Folder, DirLock), Error> {
    disk.create_dir(dir)?;
    match disk.lock(dir) {
        Ok(lock) => Ok((Folder { disk, dir: dir.into() }, lock)),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(Error::Locked(dir.into())),
        Err(error) => Err(error.into()),
    }
}

/// The appending end of a journal. Dropping it makes one last attempt to sync.
pub struct Writer {
    journal: Arc<Journal>,
    threads: Vec<JoinHandle<()>>,
    _lock: DirLock,
}

impl Writer {
    /// Sets who hears of syncs and failures, on the writer's thread. Only the first call counts.
    pub fn on_notice(&self, listener: impl Fn(Notice) + Send + Sync + 'static) {
        self.journal.listener.get_or_init(|| Box::new(listener));
    }

    pub fn append(&self, record: Record) {
        self.journal.append(Item::Record(record));
    }

    /// Asks for [`Notice::Synced`] once everything appended so far is on disk. Numbers must rise.
    pub fn sync(&self, number: u64) {
        self.journal.state.lock().wanted = Some(number);
        self.journal.wake_writer.notify_one();
    }

    /// Drops the log and starts it anew at a verified, settled checkpoint. The votes and any records above the
    /// checkpoint stay. Returns what a restart would now recover.
    pub fn start_from(&self, checkpoint: Arc<Certificate>) -> Result<Recovered, Error> {
        let mut state = self.journal.state.lock();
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
        self.journal.state.lock().closing = true;
        self.journal.wake_writer.notify_one();
        self.journal.wake_upkeep.notify_one();
        for thread in self.threads.drain(..) {
            // A panic has been reported already, by the thread itself.
            let _ = thread.join();
        }
    }
}
