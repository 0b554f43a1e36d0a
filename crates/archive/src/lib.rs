//! A folder or an S3 bucket, in which the base ledger's replicas keep their old files.

mod bucket;
mod folder;
mod location;
mod medium;
mod places;
mod refusal;
mod site;
mod transfer;

use std::{future::Future, io, sync::Arc, time::Duration};

use bytes::Bytes;
pub use location::Location;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload, path::Path};
use tokio::{runtime::Runtime, sync::mpsc, task::spawn_blocking, time::timeout};

use crate::{
    medium::Medium,
    places::{MAX_THREADS, Places},
    transfer::{Pace, SILENCE, Signs, download, overdue, while_alive},
};

const NO_PANIC: &str = "nothing panics under this lock";

/// It has threads of its own, so that a folder that hangs takes none from the replica's disk.
pub struct Archive {
    name: String,
    medium: Arc<dyn Medium>,
    is_redundant: bool,
    places: Arc<Places>,
    pace: Pace,
    runtime: Option<Runtime>,
}

impl Archive {
    /// All objects lie under `prefix`. It makes no call, so an archive that is down opens too.
    pub fn open(location: &Location, prefix: &str) -> io::Result<Archive> {
        let name = location.to_string();
        let medium = location.open(prefix).map_err(|error| naming(&name, error))?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).max_blocking_threads(MAX_THREADS).thread_name("archive").enable_all();
        let (places, runtime) = (Places::new(medium.is_folder()), Some(builder.build()?));
        Ok(Archive { name, medium, is_redundant: location.redundant, places, pace: Pace::default(), runtime })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_folder(&self) -> bool {
        self.medium.is_folder()
    }

    /// How many more files a folder's file system took at the last call, if it has a limit. A folder can hang, so this does not look.
    pub fn free_inodes(&self) -> Option<u64> {
        self.medium.free_inodes()
    }

    /// `None` only if the archive itself says that it has no such object. One of over `max_bytes` is
    /// [`io::ErrorKind::InvalidData`].
    pub async fn get(&self, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>> {
        let path = Path::from(name);
        let found = self.call(name, None, SILENCE, move |store, signs| download(store, path, max_bytes, signs)).await?;
        found.map_err(|error| naming(&self.name, error))
    }

    /// Atomic and durable.
    pub async fn put(&self, name: &str, parts: impl IntoIterator<Item = Bytes>) -> io::Result<()> {
        let (path, payload) = (Path::from(name), PutPayload::from_iter(parts));
        let (bytes, upload) = (payload.content_length() as u64, Some(payload.clone()));
        let send = |store: Arc<dyn ObjectStore>, _| async move { store.put(&path, payload).await.map(drop) };
        self.pace.time(bytes, |limit| self.call(name, upload, limit, send)).await
    }

    /// Whether what all of these have outlives the loss of a disk: one is redundant by itself, or two are known to share no disk.
    /// Links and mounts can change, so it looks each time. A bucket shows what it is by its answers, so ask only after a call to each.
    pub async fn are_redundant(archives: &[Archive]) -> io::Result<bool> {
        if archives.iter().any(|archive| archive.is_redundant || archive.medium.is_storage_service()) {
            return Ok(true);
        }
        let mut sites = Vec::new();
        for archive in archives.iter().filter(|_| archives.len() > 1) {
            let medium = archive.medium.clone();
            sites.push(archive.run(SILENCE, |_| async { spawn_blocking(move || medium.site()).await? }).await?);
        }
        Ok(sites.iter().any(|one| sites.iter().any(|other| one.is_apart_from(other))))
    }

    /// Does `work` on the object `name`.
    async fn call<T: Send + 'static, W: Future<Output = object_store::Result<T>> + Send>(
        &self,
        name: &str,
        upload: Option<PutPayload>,
        patience: Duration,
        work: impl FnOnce(Arc<dyn ObjectStore>, Signs) -> W + Send + 'static,
    ) -> io::Result<T> {
        let [(first, first_name), (medium, name)] = [(); 2].map(|()| (self.medium.clone(), name.to_owned()));
        let prepare = move || first.require_volumes(&first_name).and_then(|()| first.store(upload.as_ref()));
        let call = |signs: Signs| async move {
            let store = spawn_blocking(prepare).await??;
            let outcome = tokio::select! {
                outcome = work(store, signs.clone()) => outcome.map_err(|error| medium.describe(error))?,
                // A folder's call holds a thread, so it goes on until it has ended, also if its caller has given up.
                () = signs.closed(), if !medium.is_folder() => return Err(overdue()),
            };
            // A volume may have been unmounted meanwhile.
            spawn_blocking(move || medium.require_volumes(&name)).await?.map(|()| outcome)
        };
        self.run(patience, call).await
    }

    /// Runs `work` on the archive's threads. Fails once that has given no sign of progress for `patience`.
    async fn run<T: Send + 'static, W: Future<Output = io::Result<T>> + Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(Signs) -> W,
    ) -> io::Result<T> {
        let (signs, heard) = mpsc::channel(1);
        let call = async {
            let (place, work) = (timeout(SILENCE, self.places.take()).await.map_err(|_| overdue())?, work(signs));
            let task = self.runtime.as_ref().expect("only a drop takes it").spawn(async move { (work.await, place).0 });
            while_alive(patience, heard, task).await??
        };
        call.await.map_err(|error| naming(&self.name, error))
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
    use std::{fs, os::unix::fs::symlink};

    use super::{folder::MARKER, *};

    #[tokio::test]
    async fn nothing_is_missing_or_written_where_a_volume_was_mounted_beneath_the_marker() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, part) = (dir.path().to_owned(), dir.path().join("chain/a"));
        fs::write(folder.join(MARKER), "").unwrap();
        fs::create_dir(folder.join("chain")).unwrap();
        // Mounting takes privileges, so a link leads to a mount that every machine has.
        symlink("/proc", &part).unwrap();
        let open =
            || Archive::open(&Location { folder: Some(folder.clone()), ..Location::default() }, "chain").unwrap();
        assert_eq!(open().get("a/none/b", 9).await.unwrap(), None);
        fs::remove_file(&part).unwrap();
        fs::create_dir(&part).unwrap();
        for error in [open().get("a/b", 9).await.unwrap_err(), open().put("a/b", ["one".into()]).await.unwrap_err()] {
            assert!(error.to_string().contains("chain/a is empty"), "{error}");
        }
        // The volume's files have been copied here.
        fs::write(part.join("c"), "").unwrap();
        assert_eq!(open().get("a/b", 9).await.unwrap(), None);
    }

    #[tokio::test]
    async fn nothing_is_missing_or_written_at_a_mount_point_that_was_never_seen_in_use() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(MARKER), "").unwrap();
        let archive =
            Archive::open(&Location { folder: Some(dir.path().into()), ..Location::default() }, "chain").unwrap();
        for point in ["chain", "chain/a"] {
            fs::create_dir_all(dir.path().join(point)).unwrap();
            for error in [archive.get("a/b/c", 9).await.unwrap_err(), archive.put("a/b/c", []).await.unwrap_err()] {
                assert!(error.to_string().contains(&format!("{point} is empty")), "{error}");
            }
        }
        fs::remove_dir(dir.path().join("chain/a")).and_then(|()| fs::remove_dir(dir.path().join("chain"))).unwrap();
        archive.put("a/b/c", ["one".into()]).await.unwrap();
        // An archive that has lost its objects is filled again.
        fs::remove_file(dir.path().join("chain/a/b/c")).unwrap();
        assert_eq!(archive.get("a/b/c", 9).await.unwrap(), None);
        archive.put("a/b/c", ["one".into()]).await.unwrap();
    }

    #[tokio::test]
    async fn nothing_is_missing_behind_a_link_to_a_volume_that_is_away() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, volume) = (dir.path().to_owned(), dir.path().join("volume"));
        fs::write(folder.join(MARKER), "").unwrap();
        fs::create_dir(folder.join("chain")).unwrap();
        symlink(&volume, folder.join("chain/a")).unwrap();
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
        assert!(archive.call("a/b", None, SILENCE, |_, _| unmount).await.is_err());
    }
}
