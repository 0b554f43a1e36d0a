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
    progress: watch::Sender<Progress>,
}

#[derive(Clone, Default)]
struct Progress {
    /// How many contents were put, and how many of those had been when the last finished write began.
    put: u64,
    written: u64,
    /// The latest contents, until they are on disk.
    unwritten: Option<Arc<Vec<u8>>>,
}

impl File {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> File {
        File { disk, path, progress: watch::Sender::default() }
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
        self.progress.send_modify(|now| (now.put, now.unwritten) = (now.put + 1, Some(Arc::new(bytes))));
    }

    pub fn is_written(&self) -> bool {
        self.progress.borrow().unwritten.is_none()
    }

    /// How many of the contents that were put are on disk, or replaced there by later ones.
    pub fn count_written(&self) -> u64 {
        self.progress.borrow().written
    }

    /// Waits for what has been put so far. Later contents may keep a slow disk busy for ever.
    pub async fn written(&self) {
        let put = self.progress.borrow().put;
        self.progress.subscribe().wait_for(|now| now.written >= put).await.ok();
    }

    /// Writes whatever is put, until the disk takes it.
    pub async fn keep(&self) {
        let (mut progress, mut failing, file) = (self.progress.subscribe(), false, self.path.display());
        let mut warn = |cause: Option<String>| {
            if !std::mem::replace(&mut failing, cause.is_some())
                && let Some(cause) = cause
            {
                tracing::warn!(%file, cause, "cannot write, so a restart would lack the latest from the ledger");
            }
        };
        while let Ok(Progress { put, unwritten: Some(bytes), .. }) =
            progress.wait_for(|now| now.unwritten.is_some()).await.map(|now| now.clone())
        {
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
                self.progress.send_modify(|now| {
                    now.written = put;
                    now.unwritten.take_if(|_| now.put == put);
                });
            } else {
                sleep(RETRY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_faultdisk::FaultDisk;

    use super::*;

    #[tokio::test]
    async fn contents_count_as_written_though_later_ones_keep_the_disk_busy() {
        let (folder, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        disk.set_sync_time(Duration::from_millis(200));
        let file = File::new(disk, folder.path().join("notes"));
        file.put(&1_u64);
        let put_more = async {
            for number in 2..10_000_u64 {
                sleep(Duration::from_millis(5)).await;
                file.put(&number);
            }
        };
        tokio::select! {
            () = file.keep() => unreachable!(),
            () = put_more => panic!("the first contents never counted as written"),
            () = file.written() => {}
        }
        assert!((1..=file.read::<u64>().unwrap()).contains(&file.count_written()));
    }
}
