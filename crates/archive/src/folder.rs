//! An archive in a folder, whose volumes can be away.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread::sleep,
    time::Duration,
};

use object_store::{ObjectStore, PutPayload, local::LocalFileSystem, prefix::PrefixStore};
use rustix::{
    fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statvfs, statx},
    io::Errno,
};

use crate::{NO_PANIC, location::invalid, medium::Medium, site::Site};

/// The file that makes a folder an archive. Only operators make it, so what lies beneath an unmounted volume never has one.
pub const MARKER: &str = "tidewater-archive";
/// The extension of the note that is left beside a mount point beneath the marker.
const MOUNTED: &str = "mounted";
/// An upload that has just made a folder makes the next one inside it well within this time.
const MAKING_FOLDERS: Duration = Duration::from_millis(100);

pub struct Folder {
    root: PathBuf,
    objects: PathBuf,
    store: Arc<dyn ObjectStore>,
    free_inodes: Mutex<Option<u64>>,
}

impl Folder {
    pub fn new(root: &Path, prefix: &str) -> io::Result<Folder> {
        let root = std::path::absolute(root)?;
        let objects = root.join(prefix);
        let path = object_store::path::Path::from_absolute_path(&objects);
        let path = path.map_err(|_| invalid("its path must be UTF-8, and have no `..`"))?;
        let store = Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), path));
        Ok(Folder { root, objects, store, free_inodes: Mutex::default() })
    }
}

impl Medium for Folder {
    fn store(&self, _: Option<&PutPayload>) -> io::Result<Arc<dyn ObjectStore>> {
        if let Ok(room) = statvfs(&self.root) {
            *self.free_inodes.lock().expect(NO_PANIC) = (room.f_files > 0).then_some(room.f_favail);
        }
        Ok(self.store.clone())
    }

    fn require_volumes(&self, name: &str) -> io::Result<()> {
        if !self.root.join(MARKER).try_exists()? {
            let why =
                format!("it has no file named {MARKER}: mount its volume, or make that file if the archive is new");
            return Err(io::Error::new(io::ErrorKind::NotFound, why));
        }
        let object = self.objects.join(name);
        let mut parts = object.ancestors().take_while(|part| *part != self.root).enumerate();
        parts.try_for_each(|(steps_up, part)| require_volume(part, steps_up > 1))
    }

    fn site(&self) -> io::Result<Site> {
        Site::of_folder(&self.objects)
    }

    fn describe(&self, error: object_store::Error) -> io::Error {
        error.into()
    }

    fn is_folder(&self) -> bool {
        true
    }

    fn free_inodes(&self) -> Option<u64> {
        *self.free_inodes.lock().expect(NO_PANIC)
    }
}

/// What lies on a volume that is away only seems to be missing. A link to it then leads nowhere. Its mount point is an empty
/// folder, which no upload and no loss of objects leaves where it `holds_folders`. Any other gets a note while the volume is there.
fn require_volume(part: &Path, holds_folders: bool) -> io::Result<()> {
    let is_empty = || io::Result::Ok(part.is_dir() && part.read_dir()?.next().is_none());
    let (note, shown) = (part.with_added_extension(MOUNTED), part.display());
    match statx(CWD, part, AtFlags::empty(), StatxFlags::TYPE) {
        Err(Errno::NOENT) if part.is_symlink() => {
            Err(io::Error::other(format!("{shown} is a link to nothing: mount its volume")))
        }
        Ok(found) if found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) => {
            if !note.exists() {
                // An archive that takes no writes can still be read.
                fs::File::create(note).and_then(|note| note.sync_all()).ok();
            }
            Ok(())
        }
        Ok(_) if holds_folders && is_empty()? => {
            sleep(MAKING_FOLDERS);
            let why =
                format!("{shown} is empty: mount its volume, or remove that folder if its files are gone for good");
            if is_empty()? { Err(io::Error::other(why)) } else { Ok(()) }
        }
        Ok(_) if note.exists() && is_empty()? => Err(io::Error::other(format!(
            "{shown} is empty: mount its volume, or delete {} if that is gone for good",
            note.display()
        ))),
        _ => Ok(()),
    }
}
