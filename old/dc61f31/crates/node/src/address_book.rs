//! Keeps a node's host names fresh, says when they cannot be looked up, and stores their last known addresses, so that
//! the node can also restart while the name servers are down.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tidewater_names::{Book, Names};
use tidewater_store::Disk;
use tokio::{task::spawn_blocking, time::sleep};

const CHECK_EVERY: Duration = Duration::from_secs(1);

pub struct AddressBook {
    pub names: Names,
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl AddressBook {
    /// The file is only a cache, so one that is missing or damaged counts as empty.
    pub fn open(disk: Arc<dyn Disk>, data_dir: &Path) -> AddressBook {
        let path = data_dir.join("addresses");
        let names = Names::default();
        names.remember(serde_json::from_slice(&disk.read(&path).unwrap_or_default()).unwrap_or_default());
        AddressBook { names, disk, path }
    }

    /// Runs for as long as the node does.
    pub async fn keep(self) {
        let mut stored = Book::new();
        let mut was_failing = false;
        loop {
            self.names.refresh();
            let failing = self.names.failing();
            match failing.first() {
                Some((first, cause)) if !was_failing => tracing::warn!(
                    count = failing.len(),
                    first,
                    cause,
                    "cannot look up some host names; those that had an address keep it"
                ),
                None if was_failing => tracing::info!("every host name can be looked up again"),
                _ => {}
            }
            was_failing = !failing.is_empty();
            let book = self.names.book();
            if book != stored {
                self.store(&book).await;
                stored = book;
            }
            sleep(CHECK_EVERY).await;
        }
    }

    async fn store(&self, book: &Book) {
        let bytes = serde_json::to_vec(book).expect("its keys are strings");
        let (disk, path) = (self.disk.clone(), self.path.clone());
        if let Ok(Err(error)) = spawn_blocking(move || disk.replace(&path, &bytes)).await {
            tracing::warn!(%error, "the hosts' addresses could not be cached, so a restart will need a name server");
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_store::OsDisk;

    use super::*;

    #[tokio::test]
    async fn an_address_outlasts_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let open = || AddressBook::open(Arc::new(OsDisk), folder.path());
        let address = ([127, 0, 0, 7], 7400).into();
        let names = Names::with_lookup(move |_| Ok(vec![address]));
        names.resolve("host:7400").await.unwrap();
        tokio::spawn(AddressBook { names, ..open() }.keep());
        while !open().path.exists() {
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(open().names.book(), [("host:7400".into(), vec![address])].into());

        std::fs::write(open().path, "{ damaged").unwrap();
        assert_eq!(open().names.book(), Book::new());
    }
}
