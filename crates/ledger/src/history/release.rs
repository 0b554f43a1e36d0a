//! Deleting history. [`ReadBack::delete`] alone does that, and only [`read_back`] can give it a file.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tidewater_rules::Position;
use tokio::time::sleep;

use super::{
    History, NOT_REDUNDANT, PARALLEL_FILES, ROUND_FILES, Stores,
    mend::secure,
    prune::weigh,
    read::{Object, read},
};
use crate::files::{Extent, Key};

#[derive(Default)]
pub struct ReadBack {
    /// Every archive has just given these.
    safe: Vec<Key>,
    /// How many of this disk's files some archive does not take.
    refused: usize,
    /// Those of them that are in no archive at all.
    last_copies: Vec<Key>,
    /// How many neither this disk nor some archive can give.
    lacking: usize,
}

/// Fails unless history would outlive the loss of a disk once it has left the replicas.
pub async fn require_redundancy(stores: &impl Stores) -> io::Result<()> {
    let are_redundant = stores.are_redundant().await?;
    if !stores.history().lacks_redundancy.swap(!are_redundant, Relaxed) && !are_redundant {
        tracing::warn!("nothing is pruned, since {NOT_REDUNDANT}");
    }
    are_redundant.then_some(()).ok_or_else(|| io::Error::other(NOT_REDUNDANT))
}

/// Reads files from every archive, after sending this disk's where they are missing. Fails if any archive is down, or if they are
/// not redundant.
pub async fn read_back(stores: &impl Stores, keys: Vec<Key>) -> io::Result<ReadBack> {
    let archives = &stores.history().archives;
    assert!(!archives.is_empty(), "nothing is deleted without an archive");
    archives.iter().try_for_each(|watched| watched.lock().require_up())?;
    require_redundancy(stores).await?;
    let each = |key| async move {
        let is_here = stores.load(key).await.is_some();
        let is_in = |archive| async move {
            if is_here {
                return secure(stores, archive, key).await.map(|outcome| outcome.is_ok());
            }
            // A damaged piece may be in no block, so its absence from an archive is not noted as a loss.
            Ok(matches!(read(stores, archive, key).await?, Object::Found(_)))
        };
        io::Result::Ok((key, is_here, try_join_all((0..archives.len()).map(is_in)).await?))
    };
    let (mut outcomes, mut found) =
        (stream::iter(keys).map(each).buffer_unordered(PARALLEL_FILES), ReadBack::default());
    while let Some((key, is_here, is_in)) = outcomes.try_next().await? {
        found.last_copies.extend((is_here && !is_in.contains(&true)).then_some(key));
        match (!is_in.contains(&false), is_here) {
            (true, _) => found.safe.push(key),
            (false, true) => found.refused += 1,
            (false, false) => found.lacking += 1,
        }
    }
    Ok(found)
}

impl ReadBack {
    /// An archive that refuses every file has failed as a whole. Only a mark shows that a missing file is lost for good.
    /// A file that no archive has must be listed, so that the replica goes on [mending](super::mend) its own copy. And it
    /// must be above the marks, up to which a replica that has gone back to release 0.4.0 deletes unread.
    pub fn lets_the_floor_pass(&self, history: &History, is_marked: bool) -> bool {
        if self.safe.is_empty() && self.refused > 0 || self.lacking > 0 && !is_marked {
            return false;
        }
        self.last_copies.iter().all(|key| {
            history.archives.iter().for_each(|watched| watched.lock().note_lacking(*key));
            history.is_in_no_archive(*key) && !history.archives.iter().any(|watched| watched.lock().mark.has(*key))
        })
    }

    /// Gives the files that are gone now. One that cannot be removed stays for [`run`] to try again.
    pub async fn delete(self, stores: &impl Stores) -> Vec<Key> {
        let (mut gone, mut failure) = (Vec::new(), None);
        for key in self.safe {
            match stores.remove(key).await {
                Err(error) if error.kind() != io::ErrorKind::NotFound => failure = Some(error),
                _ => gone.push(key),
            }
        }
        if let Some(error) = failure {
            tracing::warn!(%error, "cannot remove an archived file");
        }
        gone
    }
}

/// Pieces come before their blocks, and can leave a disk no room for those. The floor would never reach them.
/// Gives the end of this replica's blocks, and of the pieces that all archives have.
fn stranded_pieces(stores: &impl Stores) -> Option<(Extent, Position)> {
    let own = stores.newest().filter(|_| stores.is_stalled())?;
    Some((Extent::of(&own), stores.history().archives.iter().map(|watched| watched.lock().mark.tip).min()?))
}

/// Goes round the files that are left below the floor: by a skip, by a crash, or because they have failed before.
pub async fn run(stores: Arc<impl Stores>) {
    let (stores, history) = (&*stores, stores.history());
    loop {
        // The wait leaves the pruner time to delete what it has read back already.
        let floor = history.floor().extent();
        sleep(history.setup.block_time).await;
        let (mut after, mut bytes) = (None, 0);
        loop {
            // The first room that is freed may end the stall.
            let (counted, marked) = stranded_pieces(stores).unwrap_or_default();
            let extent = Extent { tip: floor.tip.max(marked), ..floor };
            let mut keys = stores.list(extent, after, ROUND_FILES).await;
            let Some(&last) = keys.last() else { break };
            keys.retain(|key| floor.has(*key) || !counted.has(*key));
            let gone = read_back(stores, keys.clone()).await.unwrap_or_default().delete(stores).await;
            keys.retain(|key| !gone.contains(key));
            let is_blocked = gone.is_empty() && !keys.is_empty();
            (after, bytes) = (Some(last), bytes + weigh(stores, keys).await);
            history.leftover_bytes.fetch_max(bytes, Relaxed);
            if is_blocked {
                sleep(history.setup.block_time).await;
            }
        }
        history.leftover_bytes.store(bytes, Relaxed);
        stores.remove_empty_folders(floor).await;
    }
}
