//! A folder or an S3 bucket, in which the base ledger's replicas keep their old files.

mod location;
mod transfer;

use std::{future::Future, io, path::PathBuf, sync::Arc, time::Duration};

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

/// It has threads of its own, so that a folder that hangs takes none from the replica's disk.
pub struct Archive {
    name: String,
    store: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    places: Arc<Semaphore>,
    pace: Pace,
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
        Ok(Archive { name, store, folder, places, pace: Pace::default(), runtime })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// `None` if there is no such object, or if it has over `max_bytes`.
    pub async fn get(&self, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>> {
        let (store, path) = (self.store.clone(), Path::from(name));
        self.call(SILENCE, |signs| download(store, path, max_bytes, signs)).await
    }

    /// Atomic and durable.
    pub async fn put(&self, name: &str, parts: impl IntoIterator<Item = Bytes>) -> io::Result<()> {
        let (store, path, payload) = (self.store.clone(), Path::from(name), PutPayload::from_iter(parts));
        let bytes = payload.content_length() as u64;
        let upload = |limit| self.call(limit, |_| async move { store.put(&path, payload).await.map(drop) });
        self.pace.time(bytes, upload).await
    }

    /// Fails once `work` has given no sign of progress for `patience`.
    async fn call<T: Send + 'static, W: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(Signs) -> W,
    ) -> io::Result<T> {
        let ((signs, heard), folder) = (mpsc::channel(1), self.folder.clone());
        let (work, can_be_ended) = (work(signs.clone()), folder.is_none());
        let work = async move {
            require_marker(folder.clone()).await?;
            let outcome = tokio::select! {
                outcome = work => outcome?,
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
        assert_eq!((archive.get("a/b", 5).await.unwrap(), archive.get("a/c", 6).await.unwrap()), (None, None));
        let unmount = async move { object_store::Result::Ok(std::fs::remove_file(folder.join(MARKER))) };
        assert!(archive.call(SILENCE, |_| unmount).await.is_err());
    }
}
