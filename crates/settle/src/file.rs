//! A small file that is written in the background, so that a disk which hangs holds up nothing else.

use std::{path::PathBuf, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Hash, encode};
use tidewater_store::Disk;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

const VERSION: u8 = 1;
/// How long a write may take before the disk is said to hang.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(1);

pub struct File {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    /// The latest contents, until they are on disk.
    unwritten: watch::Sender<Option<Arc<Vec<u8>>>>,
}

impl File {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> File {
        File { disk, path, unwritten: watch::Sender::default() }
    }

    /// What [`File::put`] has left. `None` if the file is missing or damaged.
    pub fn read<T: BorshDeserialize>(&self) -> Option<T> {
        let (version, sum, bytes): (u8, Hash, Vec<u8>) = borsh::from_slice(&self.disk.read(&self.path).ok()?).ok()?;
        (version == VERSION && sum == Hash::tagged("file", &bytes)).then(|| T::try_from_slice(&bytes).ok())?
    }

    pub fn put(&self, value: &impl BorshSerialize) {
        let bytes = encode(value);
        self.put_bytes(encode(&(VERSION, Hash::tagged("file", &bytes), bytes)));
    }

    pub fn put_bytes(&self, bytes: Vec<u8>) {
        self.unwritten.send_replace(Some(Arc::new(bytes)));
    }

    pub fn is_written(&self) -> bool {
        self.unwritten.borrow().is_none()
    }

    pub async fn written(&self) {
        self.unwritten.subscribe().wait_for(Option::is_none).await.ok();
    }

    /// Writes whatever is put, until the disk takes it.
    pub async fn keep(&self) {
        let (mut unwritten, mut failing, file) = (self.unwritten.subscribe(), false, self.path.display());
        let mut warn = |cause: Option<String>| {
            if !std::mem::replace(&mut failing, cause.is_some())
                && let Some(cause) = cause
            {
                tracing::warn!(%file, cause, "cannot write, so a restart would lack the latest from the ledger");
            }
        };
        while let Some(bytes) = unwritten.wait_for(Option::is_some).await.ok().and_then(|bytes| bytes.clone()) {
            let (disk, path, copy) = (self.disk.clone(), self.path.clone(), bytes.clone());
            let mut write = spawn_blocking(move || disk.replace(&path, &copy));
            let outcome = loop {
                match timeout(PATIENCE, &mut write).await {
                    Ok(outcome) => break outcome.unwrap_or_else(|error| Err(error.into())),
                    Err(_) => warn(Some("the disk does not answer".into())),
                }
            };
            warn(outcome.as_ref().err().map(ToString::to_string));
            if outcome.is_ok() {
                self.unwritten
                    .send_if_modified(|latest| latest.take_if(|latest| Arc::ptr_eq(latest, &bytes)).is_some());
            } else {
                sleep(RETRY).await;
            }
        }
    }
}
