//! A [`Disk`] that fails on request. Only the lab and tests use it.

mod appends;
mod corrupt;
mod counts;

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_store::{BLOCK_BYTES, Blocks, DirLock, Disk, DiskFile, Identity, Mode, OsDisk};

pub use appends::drop_unsynced_appends;
pub use corrupt::{corrupt, data_files, flip_bit, tear};
pub use counts::{CountingDisk, Counts};

const SLOW_SYNC: Duration = Duration::from_millis(200);
const HUNG_POLL: Duration = Duration::from_millis(10);
const SECTOR_BYTES: usize = 512;

#[derive(Default)]
struct Switches {
    sync_time: Mutex<Duration>,
    hung: AtomicBool,
    full: AtomicBool,
    over_quota: AtomicBool,
    in_place: AtomicBool,
    volatile: AtomicBool,
    failing_syncs: AtomicBool,
    garbling: AtomicBool,
    no_direct_io: AtomicBool,
    no_holes: AtomicBool,
    /// One more than the number of changes left before the power goes; zero if it stays on.
    fuse: AtomicU64,
    dead: AtomicBool,
    early_appends: bool,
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
        if self.over_quota.load(SeqCst) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        if self.full.load(SeqCst) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn wait_while_hung(&self) {
        while self.hung.load(SeqCst) {
            std::thread::sleep(HUNG_POLL);
        }
    }

    fn begin_sync(&self) -> io::Result<()> {
        self.wait_while_hung();
        let time = *self.sync_time.lock();
        std::thread::sleep(time);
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

/// Shared by all handles of one file.
#[derive(Default)]
struct Unsynced {
    /// Oldest first.
    writes: Vec<Held>,
    /// The file, if it has early appends, and its length before them.
    appended: Option<(Arc<File>, u64)>,
    unreadable: Range<u64>,
}

fn write_out(held: &mut Unsynced) -> io::Result<()> {
    held.writes.drain(..).try_for_each(|write| write.file.write_at(write.offset, &write.bytes))?;
    held.appended.take().map_or(Ok(()), |(file, _)| appends::unmark(&file))
}

/// The real disk, with faults that can be switched on and off while it is in use.
///
/// Only the contents of files are ever lost. Creating, renaming, removing and resizing take effect at once.
#[derive(Default)]
pub struct FaultDisk {
    switches: Arc<Switches>,
    files: Mutex<BTreeMap<PathBuf, Arc<Mutex<Unsynced>>>>,
}

impl FaultDisk {
    pub fn new() -> Arc<FaultDisk> {
        Arc::default()
    }

    /// A disk whose power is cut only by killing the process. [`drop_unsynced_appends`] has to run before the next start.
    pub fn with_early_appends() -> Arc<FaultDisk> {
        let switches = Arc::new(Switches { early_appends: true, ..Switches::default() });
        Arc::new(FaultDisk { switches, ..FaultDisk::default() })
    }

    /// Every sync takes 200 ms.
    pub fn set_slow(&self, on: bool) {
        self.set_sync_time(if on { SLOW_SYNC } else { Duration::ZERO });
    }

    /// Every sync takes this long.
    pub fn set_sync_time(&self, time: Duration) {
        *self.switches.sync_time.lock() = time;
    }

    /// Opening a file and syncing wait until this is turned off.
    pub fn set_hung(&self, on: bool) {
        self.switches.hung.store(on, SeqCst);
    }

    /// Writing, and creating or growing a file, fail for lack of space.
    pub fn set_full(&self, on: bool) {
        self.switches.full.store(on, SeqCst);
    }

    /// No hole can be punched, as on NFS before 4.2.
    pub fn set_no_holes(&self, on: bool) {
        self.switches.no_holes.store(on, SeqCst);
    }

    /// A write that does not grow its file needs no space, as on ext4 or XFS.
    pub fn set_in_place(&self, on: bool) {
        self.switches.in_place.store(on, SeqCst);
    }

    /// Like [`FaultDisk::set_full`], with the error of a quota.
    pub fn set_over_quota(&self, on: bool) {
        self.switches.over_quota.store(on, SeqCst);
    }

    /// Syncs of files fail. On a volatile disk they also drop the writes that they covered, as Linux may.
    pub fn set_failing_syncs(&self, on: bool) {
        self.switches.failing_syncs.store(on, SeqCst);
    }

    /// [`FaultDisk::cut_power`] fills some of the 4 KiB blocks that unsynced writes touch with noise, whole, as a drive may
    /// that loses power while it writes. Synced bytes that share such a block are lost with it.
    pub fn set_garbling(&self, on: bool) {
        self.switches.garbling.store(on, SeqCst);
    }

    /// Files cannot be opened for direct I/O, as on a file system that lacks it.
    pub fn set_no_direct_io(&self, on: bool) {
        self.switches.no_direct_io.store(on, SeqCst);
    }

    /// Reads that touch these bytes fail, as on a bad sector, until the file is removed, replaced or cut short of them.
    pub fn set_unreadable(&self, path: &Path, bytes: Range<u64>) {
        self.files.lock().entry(path.into()).or_default().lock().unreadable = bytes;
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
            for write in held.lock().writes.drain(..) {
                let file = OsDisk.open(path, Mode::Write)?;
                for (sector, offset) in write.bytes.chunks(SECTOR_BYTES).zip((write.offset..).step_by(SECTOR_BYTES)) {
                    if rng.random_bool(chance) {
                        file.write_at(offset, sector)?;
                    }
                }
                if self.switches.garbling.load(SeqCst) {
                    garble(&*file, write.offset..write.end(), &mut rng)?;
                }
            }
        }
        Ok(())
    }
}

/// Overwrites about half of the blocks that `written` touches. The file does not grow.
fn garble(file: &dyn DiskFile, written: Range<u64>, rng: &mut StdRng) -> io::Result<()> {
    let size = file.size()?;
    let first_block = written.start - written.start % BLOCK_BYTES as u64;
    for offset in (first_block..written.end.min(size)).step_by(BLOCK_BYTES) {
        if rng.random_bool(0.5) {
            let mut noise = vec![0; BLOCK_BYTES.min((size - offset) as usize)];
            rng.fill(&mut noise[..]);
            file.write_at(offset, &noise)?;
        }
    }
    Ok(())
}

impl Disk for FaultDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>> {
        self.switches.wait_while_hung();
        if matches!(mode, Mode::ReadDirect | Mode::WriteDirect) && self.switches.no_direct_io.load(SeqCst) {
            return Err(rustix::io::Errno::INVAL.into());
        }
        if mode.writes() && !path.exists() {
            self.switches.change()?;
            self.switches.need_space()?;
        }
        let mut files = self.files.lock();
        let file = OsDisk.open(path, mode)?;
        let held = files.entry(path.into()).or_default().clone();
        let markable = (self.switches.early_appends && mode.writes()).then(|| File::open(path)).transpose()?;
        Ok(Arc::new(FaultFile { file, held, markable: markable.map(Arc::new), switches: self.switches.clone() }))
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

    /// It loses only what was written through it.
    fn sync_copy(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn lock(&self, dir: &Path) -> io::Result<DirLock> {
        OsDisk.lock(dir)
    }
}

struct FaultFile {
    file: Arc<dyn DiskFile>,
    held: Arc<Mutex<Unsynced>>,
    /// The same file, if it may have early appends.
    markable: Option<Arc<File>>,
    switches: Arc<Switches>,
}

impl DiskFile for FaultFile {
    fn reserve(&self) {
        self.file.reserve();
    }

    fn discard(&self, bytes: Range<u64>) -> io::Result<()> {
        if self.switches.no_holes.load(SeqCst) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        self.switches.change()?;
        self.file.discard(bytes)
    }

    fn identity(&self) -> io::Result<Identity> {
        self.file.identity()
    }

    fn modified(&self) -> io::Result<std::time::SystemTime> {
        self.file.modified()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let held = self.held.lock();
        let stored = self.file.read_at(offset, buffer)?;
        if held.unreadable.start.max(offset) < held.unreadable.end.min(offset + stored as u64) {
            return Err(rustix::io::Errno::IO.into());
        }
        let held_end = held.writes.iter().map(Held::end).max().unwrap_or(0);
        let count = stored.max(held_end.saturating_sub(offset).min(buffer.len() as u64) as usize);
        buffer[stored..count].fill(0);
        for write in held.writes.iter() {
            let (start, end) = (write.offset.max(offset), write.end().min(offset + count as u64));
            if start < end {
                let bytes = &write.bytes[(start - write.offset) as usize..(end - write.offset) as usize];
                buffer[(start - offset) as usize..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(count)
    }

    fn write_at(&self, offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        self.switches.change()?;
        if !self.switches.in_place.load(SeqCst) || offset + bytes.len() as u64 > self.size()? {
            self.switches.need_space()?;
        }
        let mut held = self.held.lock();
        if !self.switches.volatile.load(SeqCst) {
            write_out(&mut held)?;
            return self.file.write_at(offset, bytes);
        }
        if let Some(file) = &self.markable {
            let length = held.appended.as_ref().map_or_else(|| self.file.size(), |(_, length)| Ok(*length))?;
            let inside = length.next_multiple_of(BLOCK_BYTES as u64).saturating_sub(offset);
            let beyond;
            (bytes, beyond) = bytes.split_at(bytes.len().min(inside as usize));
            if !beyond.is_empty() {
                if held.appended.replace((file.clone(), length)).is_none() {
                    appends::mark(file, length)?;
                }
                self.file.write_at(offset + inside, beyond)?;
            }
            if bytes.is_empty() {
                return Ok(());
            }
        }
        let mut write = Held { file: self.file.clone(), offset, bytes: Blocks::default() };
        write.bytes.extend(bytes);
        held.writes.pop_if(|last| last.offset == offset && last.end() <= write.end());
        held.writes.push(write);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        let held = self.held.lock();
        Ok(held.writes.iter().map(Held::end).fold(self.file.size()?, u64::max))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.switches.change()?;
        if size > self.size()? {
            self.switches.need_space()?;
        }
        let mut held = self.held.lock();
        // To cut inside a block, a file system has to read it.
        if held.unreadable.start.max(size - size % BLOCK_BYTES as u64) < held.unreadable.end.min(size) {
            return Err(rustix::io::Errno::IO.into());
        }
        write_out(&mut held)?;
        self.file.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.switches.begin_sync()?;
        let mut held = self.held.lock();
        // The power may have gone, and taken the writes along, while this waited for the lock.
        if self.switches.failing_syncs.load(SeqCst) || self.switches.dead.load(SeqCst) {
            held.writes.clear();
            return Err(io::Error::other("the sync failed"));
        }
        write_out(&mut held)?;
        drop(held);
        self.file.sync()
    }
}
