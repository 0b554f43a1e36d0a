//! A folder or an S3 bucket, in which the base ledger's replicas keep their old files.

mod location;
mod refusal;
mod transfer;

use std::{
    collections::BTreeSet,
    fs,
    future::Future,
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
pub use location::Location;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload, path::Path};
use tokio::{
    runtime::Runtime,
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::timeout,
};

use crate::transfer::{Pace, SILENCE, Signs, download, overdue, while_alive};

/// The file that makes a folder an archive. Only operators make it, so what lies beneath an unmounted volume never has one.
const MARKER: &str = "tidewater-archive";
/// The calls that run at once.
const PLACES: usize = 32;
const NO_PANIC: &str = "nothing panics under this lock";

/// It has threads of its own, so that a folder that hangs takes none from the replica's disk.
pub struct Archive {
    name: String,
    store: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    /// Where the objects lie, if that is a folder.
    objects: Option<PathBuf>,
    is_redundant: bool,
    places: Arc<Semaphore>,
    pace: Pace,
    free_inodes: Arc<Mutex<Option<u64>>>,
    runtime: Option<Runtime>,
}

impl Archive {
    /// All objects lie under `prefix`. It makes no call, so an archive that is down opens too.
    pub fn open(location: &Location, prefix: &str) -> io::Result<Archive> {
        let name = location.to_string();
        let store = location.store(prefix).map_err(|error| naming(&name, error))?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = Some(builder.worker_threads(1).thread_name("archive").enable_all().build()?);
        let (folder, places) = (location.folder.clone(), Semaphore::new(PLACES).into());
        let (objects, is_redundant) = (folder.as_ref().map(|folder| folder.join(prefix)), location.redundant);
        Ok(Archive {
            name,
            store,
            folder,
            objects,
            is_redundant,
            places,
            pace: Pace::default(),
            free_inodes: Arc::default(),
            runtime,
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// How many more files a folder's file system took at the last call, if it has a limit. A folder can hang, so this does not look.
    pub fn free_inodes(&self) -> Option<u64> {
        *self.free_inodes.lock().expect(NO_PANIC)
    }

    /// `None` only if the archive itself says that it has no such object. One of over `max_bytes` is
    /// [`io::ErrorKind::InvalidData`].
    pub async fn get(&self, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>> {
        let (store, path) = (self.store.clone(), Path::from(name));
        let found = self.call(SILENCE, |signs| download(store, path, max_bytes, signs)).await?;
        let found = found.map_err(|error| naming(&self.name, error))?;
        if let Some(path) = self.objects.as_ref().filter(|_| found.is_none()).map(|objects| objects.join(name)) {
            let look = |_| async move { Ok(spawn_blocking(move || require_whole_links(&path)).await?) };
            self.call(SILENCE, look).await?.map_err(|error| naming(&self.name, error))?;
        }
        Ok(found)
    }

    /// Atomic and durable.
    pub async fn put(&self, name: &str, parts: impl IntoIterator<Item = Bytes>) -> io::Result<()> {
        let (store, path, payload) = (self.store.clone(), Path::from(name), PutPayload::from_iter(parts));
        let bytes = payload.content_length() as u64;
        let upload = |limit| self.call(limit, |_| async move { store.put(&path, payload).await.map(drop) });
        self.pace.time(bytes, upload).await
    }

    /// Whether what all of these have outlives the loss of a disk: one is a bucket or a redundant folder, or they are on two
    /// file systems. Links and mounts can change, so it looks each time.
    pub async fn are_redundant(archives: &[Archive]) -> io::Result<bool> {
        let plain_folder = |archive: &Archive| archive.objects.clone().filter(|_| !archive.is_redundant);
        let Some(folders) = archives.iter().map(plain_folder).collect::<Option<Vec<_>>>() else {
            return Ok(true);
        };
        let mut devices = BTreeSet::new();
        for (archive, folder) in archives.iter().zip(folders).filter(|_| archives.len() > 1) {
            let look = |_| async move { Ok(spawn_blocking(move || fs::metadata(folder)).await?) };
            let found = archive.call(SILENCE, look).await??;
            devices.insert(found.dev());
        }
        Ok(devices.len() > 1)
    }

    /// Fails once `work` has given no sign of progress for `patience`.
    async fn call<T: Send + 'static, W: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(Signs) -> W,
    ) -> io::Result<T> {
        let ((signs, heard), folder) = (mpsc::channel(1), self.folder.clone());
        let (work, can_be_ended, free_inodes) = (work(signs.clone()), folder.is_none(), self.free_inodes.clone());
        let work = async move {
            require_marker(folder.clone()).await?;
            if let Some(folder) = folder.clone()
                && let Ok(room) = spawn_blocking(move || rustix::fs::statvfs(folder)).await?
            {
                *free_inodes.lock().expect(NO_PANIC) = (room.f_files > 0).then_some(room.f_favail);
            }
            let outcome = tokio::select! {
                outcome = work => outcome.map_err(|error| match folder {
                    Some(_) => error.into(),
                    None => refusal::describe(&error),
                })?,
                // A folder's call holds a thread, so it keeps its place until it has ended, also if its caller has given up.
                () = signs.closed(), if can_be_ended => return Err(overdue()),
            };
            // The volume may have been unmounted meanwhile.
            require_marker(folder).await.map(|()| outcome)
        };
        let call = async {
            let place = timeout(SILENCE, self.places.clone().acquire_owned()).await.map_err(|_| overdue())?;
            let task = self.runtime.as_ref().expect("only a drop takes it").spawn(async move { (work.await, place).0 });
            while_alive(patience, heard, task).await??
        };
        call.await.map_err(|error| naming(&self.name, error))
    }
}

async fn require_marker(folder: Option<PathBuf>) -> io::Result<()> {
    let Some(folder) = folder else { return Ok(()) };
    if spawn_blocking(move || folder.join(MARKER).try_exists()).await?? {
        return Ok(());
    }
    let why = format!("it has no file named {MARKER}: mount its volume, or make that file if the archive is new");
    Err(io::Error::new(io::ErrorKind::NotFound, why))
}

/// What lies behind a link to a volume that is away only seems to be missing.
fn require_whole_links(path: &std::path::Path) -> io::Result<()> {
    match path.ancestors().find(|part| part.is_symlink() && !part.exists()) {
        Some(link) => Err(io::Error::other(format!("{} is a link to nothing: mount its volume", link.display()))),
        None => Ok(()),
    }
}

fn naming(name: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("the archive {name}: {error}"))
}

impl Drop for Archive {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_missing_behind_a_link_to_a_volume_that_is_away() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, volume) = (dir.path().to_owned(), dir.path().join("volume"));
        fs::write(folder.join(MARKER), "").unwrap();
        fs::create_dir(folder.join("chain")).unwrap();
        std::os::unix::fs::symlink(&volume, folder.join("chain/a")).unwrap();
        let archive = Archive::open(&Location { folder: Some(folder), ..Location::default() }, "chain").unwrap();
        let error = archive.get("a/b", 9).await.unwrap_err();
        assert!(error.to_string().contains("chain/a is a link to nothing"), "{error}");
        fs::create_dir(volume).unwrap();
        assert_eq!(archive.get("a/b", 9).await.unwrap(), None);
    }

    #[tokio::test]
    async fn a_folder_tells_its_free_inodes_once_it_has_been_used() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(MARKER), "").unwrap();
        let archive =
            Archive::open(&Location { folder: Some(dir.path().into()), ..Location::default() }, "chain").unwrap();
        assert_eq!((archive.free_inodes(), archive.get("a", 9).await.unwrap()), (None, None));
        let all = rustix::fs::statvfs(dir.path()).unwrap().f_files;
        assert_eq!(archive.free_inodes().map(|free| (1..all).contains(&free)), (all > 0).then_some(true));
    }

    #[tokio::test]
    async fn a_folder_that_is_missing_or_has_no_marker_is_neither_empty_nor_written_to() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("history");
        let archive =
            Archive::open(&Location { folder: Some(folder.clone()), ..Location::default() }, "chain").unwrap();
        assert!(archive.put("a/b", ["one".into()]).await.is_err() && archive.get("a/b", 9).await.is_err());
        std::fs::create_dir(&folder).unwrap();
        assert!(archive.put("a/b", ["one".into()]).await.is_err() && archive.get("a/b", 9).await.is_err());
        assert_eq!(folder.read_dir().unwrap().count(), 0);
        std::fs::write(folder.join(MARKER), "").unwrap();
        archive.put("a/b", ["one".into(), "two".into()]).await.unwrap();
        assert_eq!(archive.get("a/b", 6).await.unwrap().unwrap(), "onetwo");
        assert_eq!(archive.get("a/b", 5).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(archive.get("a/c", 6).await.unwrap(), None);
        let unmount = async move { object_store::Result::Ok(std::fs::remove_file(folder.join(MARKER))) };
        assert!(archive.call(SILENCE, |_| unmount).await.is_err());
    }
}
