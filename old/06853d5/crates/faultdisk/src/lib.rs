//! A [`Disk`] that fails on request. Only the lab and tests use it.

mod corrupt;

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_store::{Blocks, DirLock, Disk, DiskFile, Mode, OsDisk};

pub use corrupt::{corrupt, data_files, flip_bit, tear};

const SLOW_SYNC: Duration = Duration::from_millis(200);
const SECTOR_BYTES: usize = 512;

#[derive(Default)]
struct Switches {
    slow: AtomicBool,
    full: AtomicBool,
    volatile: AtomicBool,
    failing_syncs: AtomicBool,
    /// One more than the number of changes left before the power goes; zero if it stays on.
    fuse: AtomicU64,
    dead: AtomicBool,
}

impl Switches {
    /// Called before each change to the disk.
    fn change(&self) -> io::Result<()> {
        if self.fuse.try_update(SeqCst, SeqCst, |left| left.checked_sub(1)) == Ok(1) {
            self.dead.store(true, SeqCst);
        }
        if self.dead.load(SeqCst) { Err(io::Error::other("the power is off")) } else { Ok(()) }
    }

    fn need_space(&self) -> io::Result<()> {
        if self.full.load(SeqCst) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn begin_sync(&self) -> io::Result<()> {
        if self.slow.load(SeqCst) {
            std::thread::sleep(SLOW_SYNC);
        }
        self.change()
    }
}

/// A write that is held back until its file is synced.
struct Held {
    file: Arc<dyn DiskFile>,
    offset: u64,
    bytes: Blocks,
}

impl Held {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

/// Shared by all handles of one file. Oldest first.
type Unsynced = Arc<Mutex<Vec<Held>>>;

fn write_out(held: &mut Vec<Held>) -> io::Result<()> {
    held.drain(..).try_for_each(|write| write.file.write_at(write.offset, &write.bytes))
}

/// The real disk, with faults that can be switched on and off while it is in use.
///
/// Only the contents of files are ever lost. Creating, renaming, removing and resizing take effect at once.
#[derive(Default)]
pub struct FaultDisk {
    switches: Arc<Switches>,
    files: Mutex<BTreeMap<PathBuf, Unsynced>>,
}

impl FaultDisk {
    pub fn new() -> Arc<FaultDisk> {
        Arc::default()
    }

    /// Every sync takes 200 ms.
    pub fn set_slow(&self, on: bool) {
        self.switches.slow.store(on, SeqCst);
    }

    /// Writing, and creating or growing a file, fail for lack of space.
    pub fn set_full(&self, on: bool) {
        self.switches.full.store(on, SeqCst);
    }

    /// Syncs of files fail. On a volatile disk they also drop the writes that they covered, as Linux may.
    pub fn set_failing_syncs(&self, on: bool) {
        self.switches.failing_syncs.store(on, SeqCst);
    }

    /// Writes stay in this process's memory until they are synced, so that killing it is a power loss. Turning this
    /// off writes them out.
    ///
    /// # Panics
    /// If the real disk refuses those writes, since they were reported as done.
    pub fn set_volatile(&self, on: bool) {
        self.switches.volatile.store(on, SeqCst);
        if !on {
            self.files.lock().values().for_each(|held| write_out(&mut held.lock()).expect("the real disk failed"));
        }
    }

    /// Lets this many more writes, syncs and changes to directories succeed, and fails all later ones.
    pub fn cut_power_after(&self, changes: u64) {
        self.switches.fuse.store(changes + 1, SeqCst);
    }

    /// Cuts the power within this process. Of a volatile disk's unsynced writes, some sectors reach the disk.
    pub fn cut_power(&self, seed: u64) -> io::Result<()> {
        self.switches.dead.store(true, SeqCst);
        let mut rng = StdRng::seed_from_u64(seed);
        let chance = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        for (path, held) in self.files.lock().iter() {
            for write in held.lock().drain(..) {
                let file = OsDisk.open(path, Mode::Write)?;
                for (sector, offset) in write.bytes.chunks(SECTOR_BYTES).zip((write.offset..).step_by(SECTOR_BYTES)) {
                    if rng.random_bool(chance) {
                        file.write_at(offset, sector)?;
                    }
                }
            }
        }
        Ok(())
    }
}

impl Disk for FaultDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>> {
        if mode.writes() && !path.exists() {
            self.switches.change()?;
            self.switches.need_space()?;
        }
        let mut files = self.files.lock();
        let file = OsDisk.open(path, mode)?;
        let held = files.entry(path.into()).or_default().clone();
        Ok(Arc::new(FaultFile { file, held, switches: self.switches.clone() }))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        OsDisk.create_dir(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        OsDisk.list(dir)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.switches.change()?;
        self.files.lock().remove(path);
        OsDisk.remove(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.switches.change()?;
        let mut files = self.files.lock();
        OsDisk.rename(from, to)?;
        let held = files.remove(from).unwrap_or_default();
        files.insert(to.into(), held);
        Ok(())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.switches.begin_sync()?;
        OsDisk.sync_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<DirLock> {
        OsDisk.lock(dir)
    }
}

struct FaultFile {
    file: Arc<dyn DiskFile>,
    held: Unsynced,
    switches: Arc<Switches>,
}

impl DiskFile for FaultFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let held = self.held.lock();
        let stored = self.file.read_at(offset, buffer)?;
        let held_end = held.iter().map(Held::end).max().unwrap_or(0);
        let count = stored.max(held_end.saturating_sub(offset).min(buffer.len() as u64) as usize);
        buffer[stored..count].fill(0);
        for write in held.iter() {
            let (start, end) = (write.offset.max(offset), write.end().min(offset + count as u64));
            if start < end {
                let bytes = &write.bytes[(start - write.offset) as usize..(end - write.offset) as usize];
                buffer[(start - offset) as usize..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(count)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.switches.change()?;
        self.switches.need_space()?;
        let mut held = self.held.lock();
        if !self.switches.volatile.load(SeqCst) {
            write_out(&mut held)?;
            return self.file.write_at(offset, bytes);
        }
        let mut write = Held { file: self.file.clone(), offset, bytes: Blocks::default() };
        write.bytes.extend(bytes);
        held.pop_if(|last| last.offset == offset && last.end() <= write.end());
        held.push(write);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        let held = self.held.lock();
        Ok(held.iter().map(Held::end).fold(self.file.size()?, u64::max))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.switches.change()?;
        if size > self.size()? {
            self.switches.need_space()?;
        }
        write_out(&mut self.held.lock())?;
        self.file.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.switches.begin_sync()?;
        let mut held = self.held.lock();
        // The power may have gone, and taken the writes along, while this waited for the lock.
        if self.switches.failing_syncs.load(SeqCst) || self.switches.dead.load(SeqCst) {
            held.clear();
            return Err(io::Error::other("the sync failed"));
        }
        write_out(&mut held)?;
        drop(held);
        self.file.sync()
    }
}
