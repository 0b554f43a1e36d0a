//! What differs between a folder and a bucket.

use std::{io, sync::Arc};

use object_store::{ObjectStore, PutPayload};

use crate::site::Site;

/// A method that returns a `Result` can hang, so it runs only on the archive's own threads.
pub trait Medium: Send + Sync {
    /// The store for one call.
    fn store(&self, upload: Option<&PutPayload>) -> io::Result<Arc<dyn ObjectStore>>;

    /// Fails unless the volumes on which this object belongs are there.
    fn require_volumes(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    fn site(&self) -> io::Result<Site>;

    fn describe(&self, error: object_store::Error) -> io::Error;

    fn is_folder(&self) -> bool;

    /// Whether it is taken for a provider's service, which keeps each object on several disks.
    fn is_storage_service(&self) -> bool {
        false
    }

    /// As of the last call.
    fn free_inodes(&self) -> Option<u64> {
        None
    }
}
