//! The file operations that nodes and ledger replicas use, behind a trait so that tests can make them fail.

use std::{
    fs::{self, File, OpenOptions},
    io,
    ops::{Deref, DerefMut},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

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

pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, or as much of it as the file has, and returns how much that is.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// After an error, everything written since the last successful sync has to be written again.
    fn sync(&self) -> io::Result<()>;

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
        file.set_size(0)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&temporary, path)?;
        self.sync_dir(parent(path))
    }
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// The operating system's files.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsDisk;

#[cfg(target_os = "linux")]
const DIRECT: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = 0;

struct OsFile {
    file: File,
    direct: bool,
}

impl Disk for OsDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>> {
        let direct = matches!(mode, Mode::ReadDirect | Mode::WriteDirect);
        let mut options = OpenOptions::new();
        options.read(true).write(mode.writes()).create(mode.writes()).custom_flags(if direct { DIRECT } else { 0 });
        Ok(Arc::new(OsFile { file: options.open(path)?, direct }))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        if dir.is_dir() {
            return Ok(());
        }
        self.create_dir(parent(dir))?;
        fs::create_dir_all(dir)?;
        self.sync_dir(parent(dir))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        File::open(dir)?.sync_all()
    }

    fn lock(&self, dir: &Path) -> io::Result<DirLock> {
        let handle = File::open(dir)?;
        handle.try_lock()?;
        Ok(Box::new(handle))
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
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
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
