//! The file operations that nodes and ledger replicas use, behind a trait so that tests can make them fail.

use std::{
    fs::{self, File, OpenOptions},
    io,
    ops::{Deref, DerefMut, Range},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};

/// What direct I/O is aligned to.
pub const BLOCK_BYTES: usize = 4096;

/// How to open a file. The writing modes can read too, create a missing file, and never truncate.
///
/// The direct modes bypass the page cache. Their offsets and lengths must be multiples of [`BLOCK_BYTES`], and their
/// buffers [`Blocks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Read,
    Write,
    ReadDirect,
    WriteDirect,
}

impl Mode {
    pub fn writes(self) -> bool {
        matches!(self, Mode::Write | Mode::WriteDirect)
    }
}

/// What [`DiskFile::reserve`] sets aside: more than a small file takes on any usual file system.
const RESERVE_BYTES: u64 = 128 << 10;

/// What no copy of a file carries along. Renaming it, or changing its owner, mode or times, changes none of this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    inode: u64,
    /// Inode numbers are used again. Zero if the file system does not say.
    born_unix_ns: u128,
    /// A copy that truncates the file frees the reserve. So does a defragmenter.
    has_reserve: bool,
}

impl Identity {
    /// The identity of `file`, for its contents to name. It counts on a reserve only where a later file could not be told from
    /// this one, for lack of a birth time.
    pub fn give(file: &dyn DiskFile) -> io::Result<Identity> {
        let found = file.identity()?;
        if found.born_unix_ns != 0 {
            return Ok(Identity { has_reserve: false, ..found });
        }
        file.reserve();
        file.identity()
    }

    /// Whether `now` is of the same file, and has any reserve that this had.
    pub fn survives_in(&self, now: &Identity) -> bool {
        let births = [self.born_unix_ns, now.born_unix_ns];
        self.inode == now.inode
            && (births[0] == births[1] || births.contains(&0))
            && self.has_reserve <= now.has_reserve
    }
}

pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, or as much of it as the file has, and returns how much that is.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// After an error, everything written since the last successful sync has to be written again.
    fn sync(&self) -> io::Result<()>;
    /// Sets room aside beyond the end of a small file, if the file system can.
    fn reserve(&self);
    /// Frees the whole blocks within `bytes`, which then read as zeros. Fails with [`io::ErrorKind::Unsupported`] if the file
    /// system cannot punch holes.
    fn discard(&self, bytes: Range<u64>) -> io::Result<()>;
    fn identity(&self) -> io::Result<Identity>;
    fn modified(&self) -> io::Result<SystemTime>;

    fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.read_at(offset, buffer)? == buffer.len() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

/// Holds a directory's lock until it is dropped.
pub type DirLock = Box<dyn Send + Sync>;

pub trait Disk: Send + Sync {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>>;
    /// Durably creates a directory and any missing parents.
    fn create_dir(&self, dir: &Path) -> io::Result<()>;
    /// The names in a directory, in no order.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Makes earlier creations, renames and removals in `dir` durable.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    /// Fails with [`io::ErrorKind::WouldBlock`] if someone else has the lock.
    fn lock(&self, dir: &Path) -> io::Result<DirLock>;

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, Mode::Read)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_exact_at(0, &mut bytes)?;
        Ok(bytes)
    }

    /// Gives a file new contents, atomically and durably, by way of `PATH.tmp`.
    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let temporary = path.with_added_extension("tmp");
        let file = self.open(&temporary, Mode::Write)?;
        let written = file.set_size(0).and_then(|()| file.write_at(0, bytes)).and_then(|()| file.sync());
        written.and_then(|()| self.rename(&temporary, path)).inspect_err(|_| _ = self.remove(&temporary))?;
        self.sync_dir(parent(path))
    }

    /// Makes durable what another program has put in `dir` and its folders. It leaves out what this user cannot open.
    fn sync_copy(&self, dir: &Path) -> io::Result<()> {
        let sync_files = |dir: &Path| {
            let paths = self.list(dir)?.into_iter().map(|name| dir.join(name));
            let (files, others): (Vec<_>, Vec<_>) = paths.partition(|path| path.is_file());
            files.iter().filter_map(|path| self.open(path, Mode::Read).ok()).try_for_each(|file| file.sync())?;
            self.sync_dir(dir).map(|()| others)
        };
        // The folders inside and above may be on a file system that takes no writes, and so no sync.
        let if_possible = |outcome: io::Result<()>| {
            use io::ErrorKind::{InvalidInput, ReadOnlyFilesystem, Unsupported};
            outcome.or_else(|error| match error.kind() {
                InvalidInput | ReadOnlyFilesystem | Unsupported => Ok(()),
                _ => Err(error),
            })
        };
        for inner in sync_files(dir)?.iter().filter(|path| self.list(path).is_ok()) {
            if_possible(sync_files(inner).map(drop))?;
        }
        self.list(parent(dir)).map_or(Ok(()), |_| if_possible(self.sync_dir(parent(dir))))
    }
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
struct FileError {
    path: PathBuf,
    cause: io::Error,
}

/// Adds the file's name to an error, and keeps its kind.
fn naming(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |cause| io::Error::new(cause.kind(), FileError { path: path.into(), cause })
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether the disk or its file system says that the data asked for is damaged.
pub fn is_damage(error: &io::Error) -> bool {
    let named = error.get_ref().and_then(|inner| inner.downcast_ref::<FileError>());
    match named.map_or(error, |named| &named.cause).raw_os_error() {
        Some(libc::EIO | libc::ENODATA | libc::EILSEQ | libc::EBADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(libc::EUCLEAN) => true,
        _ => false,
    }
}

/// The operating system's files. Its errors name the file.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsDisk;

#[cfg(target_os = "linux")]
const DIRECT: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = 0;

struct OsFile {
    file: File,
    path: PathBuf,
    direct: bool,
}

impl Disk for OsDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>> {
        let direct = matches!(mode, Mode::ReadDirect | Mode::WriteDirect);
        let mut options = OpenOptions::new();
        options.read(true).write(mode.writes()).create(mode.writes()).custom_flags(if direct { DIRECT } else { 0 });
        let file = options.open(path).map_err(naming(path))?;
        // Readers choose how much they read. The kernel would queue megabytes more, ahead of every sync on that disk.
        #[cfg(target_os = "linux")]
        if mode == Mode::Read {
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        }
        Ok(Arc::new(OsFile { file, path: path.into(), direct }))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        if dir.is_dir() {
            return Ok(());
        }
        self.create_dir(parent(dir))?;
        fs::create_dir_all(dir).map_err(naming(dir))?;
        self.sync_dir(parent(dir))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        fs::read_dir(dir).and_then(|entries| entries.map(name).collect()).map_err(naming(dir))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path).map_err(naming(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to).map_err(naming(from))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        File::open(dir).and_then(|handle| handle.sync_all()).map_err(naming(dir))
    }

    fn lock(&self, dir: &Path) -> io::Result<DirLock> {
        let handle = File::open(dir).map_err(naming(dir))?;
        handle.try_lock()?;
        Ok(Box::new(Locked(handle)))
    }
}

/// Closing the file would not do: a child that another thread has just forked shares the lock until it runs its program.
struct Locked(File);

impl Drop for Locked {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl DiskFile for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        // A direct read that ends inside a block has met the end of the file, and cannot be continued from there.
        while filled < buffer.len() && (!self.direct || filled.is_multiple_of(BLOCK_BYTES)) {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(naming(&self.path)(error)),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(naming(&self.path))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(naming(&self.path))?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size).map_err(naming(&self.path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(naming(&self.path))
    }

    fn reserve(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, RESERVE_BYTES);
    }

    #[cfg(target_os = "linux")]
    fn discard(&self, bytes: Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let start = bytes.start.next_multiple_of(BLOCK_BYTES as u64);
        match (bytes.end - bytes.end % BLOCK_BYTES as u64).saturating_sub(start) {
            0 => Ok(()),
            length => fallocate(&self.file, FallocateFlags::KEEP_SIZE | FallocateFlags::PUNCH_HOLE, start, length)
                .map_err(|error| naming(&self.path)(error.into())),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn discard(&self, _: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn modified(&self) -> io::Result<SystemTime> {
        self.file.metadata().and_then(|found| found.modified()).map_err(naming(&self.path))
    }

    fn identity(&self) -> io::Result<Identity> {
        let found = self.file.metadata().map_err(naming(&self.path))?;
        let age = found.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        Ok(Identity {
            inode: found.ino(),
            born_unix_ns: age.unwrap_or_default().as_nanos(),
            has_reserve: found.blocks() * 512 >= RESERVE_BYTES / 2,
        })
    }
}

/// A growable buffer whose first byte is aligned for direct I/O.
#[derive(Default)]
pub struct Blocks {
    bytes: Vec<u8>,
    start: usize,
}

impl Blocks {
    fn reserve(&mut self, length: usize) {
        if self.start + length > self.bytes.capacity() {
            let mut bytes: Vec<u8> = Vec::with_capacity(length.max(2 * self.len()) + BLOCK_BYTES);
            let start = bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
            bytes.resize(start, 0);
            bytes.extend_from_slice(self);
            *self = Blocks { bytes, start };
        }
    }

    /// Cuts it short, or fills it up with zeros.
    pub fn resize(&mut self, length: usize) {
        self.reserve(length);
        self.bytes.resize(self.start + length, 0);
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.reserve(self.len() + bytes.len());
        self.bytes.extend_from_slice(bytes);
    }
}

impl Deref for Blocks {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for Blocks {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}

impl io::Write for Blocks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_though_a_copy_of_its_descriptor_is_open() {
        let dir = tempfile::tempdir().unwrap();
        let lock = Locked(File::open(dir.path()).unwrap());
        lock.0.try_lock().unwrap();
        let _as_in_a_child = lock.0.try_clone().unwrap();
        assert!(OsDisk.lock(dir.path()).is_err());
        drop(lock);
        assert!(OsDisk.lock(dir.path()).is_ok());
    }
}
