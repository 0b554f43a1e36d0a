//! Counts what is asked of the real disk. Unlike times, counts do not depend on the machine or its load.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use tidewater_store::{DirLock, Disk, DiskFile, Identity, Mode, OsDisk};

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub written_bytes: u64,
    /// By how much the writes made files longer.
    pub grown_bytes: u64,
    /// Of files, not of directories.
    pub syncs: u64,
    /// The syncs of a file that had grown, which have to write its metadata too.
    pub growing_syncs: u64,
}

type DirHook = Box<dyn Fn(&Path) -> io::Result<()> + Send + Sync>;

#[derive(Default)]
pub struct CountingDisk {
    counts: Arc<Mutex<Counts>>,
    before_dir_sync: Option<DirHook>,
}

impl CountingDisk {
    /// `hook` sees each sync of a directory first, and can fail it.
    pub fn before_dir_sync(hook: impl Fn(&Path) -> io::Result<()> + Send + Sync + 'static) -> CountingDisk {
        CountingDisk { before_dir_sync: Some(Box::new(hook)), ..CountingDisk::default() }
    }

    pub fn counts(&self) -> Counts {
        *self.counts.lock()
    }
}

impl Disk for CountingDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(CountingFile { file: OsDisk.open(path, mode)?, counts: self.counts.clone(), grown: false.into() }))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        OsDisk.create_dir(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        OsDisk.list(dir)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        OsDisk.remove(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        OsDisk.rename(from, to)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.before_dir_sync.iter().try_for_each(|hook| hook(dir))?;
        OsDisk.sync_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<DirLock> {
        OsDisk.lock(dir)
    }
}

struct CountingFile {
    file: Arc<dyn DiskFile>,
    counts: Arc<Mutex<Counts>>,
    /// Since the last sync.
    grown: AtomicBool,
}

impl DiskFile for CountingFile {
    fn reserve(&self) {
        self.file.reserve();
    }

    fn discard(&self, bytes: std::ops::Range<u64>) -> io::Result<()> {
        self.file.discard(bytes)
    }

    fn identity(&self) -> io::Result<Identity> {
        self.file.identity()
    }

    fn modified(&self) -> io::Result<std::time::SystemTime> {
        self.file.modified()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let grown_bytes = (offset + bytes.len() as u64).saturating_sub(self.file.size()?);
        self.file.write_at(offset, bytes)?;
        self.grown.fetch_or(grown_bytes > 0, SeqCst);
        let mut counts = self.counts.lock();
        counts.written_bytes += bytes.len() as u64;
        counts.grown_bytes += grown_bytes;
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        let mut counts = self.counts.lock();
        counts.syncs += 1;
        counts.growing_syncs += u64::from(self.grown.swap(false, SeqCst));
        Ok(())
    }
}
