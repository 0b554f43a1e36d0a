//! Telling a sign-off how far a node's log goes. The ledger waits without a limit for what it has heard of, but only 6 s to hear.
//!
//! So a notice needs only the board and the node's [`Holdings`]. It waits for no sync, peer, upload or turn of the protocol,
//! and for no epoch but that of its own receipts.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use tidewater_inbox::{Request, StallRequest};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::{Board, Holdings, Post, Schedule, SecretKey};
use tidewater_store::{Disk, FolderEnd, Owner, Store};
use tokio::{task::spawn_blocking, time::sleep};

use crate::cached_schedule;

const READ_EVERY: Duration = Duration::from_millis(500);

/// Posts the notices that `board` lacks, and gives those that the ledger has answered.
pub async fn give_notice(
    client: &Client,
    key: &SecretKey,
    schedule: &Schedule,
    board: &Board,
    holdings: &Holdings,
) -> Result<Vec<Post>, Error> {
    let set = match holdings.unnoticed_slot(board).map(|slot| (slot, schedule.epoch(slot))) {
        Some((_, Ok(set))) => Some(set.clone()),
        Some((slot, Err(_))) => client.epoch_at(slot).await?.map(|set| set.value.clone()),
        None => None,
    };
    let notices = holdings.notices(board, schedule.chain(), key, set.as_ref());
    for notice in &notices {
        match client.submit(&Request::Stall(StallRequest::Post(notice.clone()))).await {
            Ok(_) | Err(Error::Rejected(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(notices)
}

/// Speaks for a data folder whose node cannot do so yet. A start has to sync the journal, may have to cut it, and fails on a
/// disk that takes no writes. This writes nothing.
pub struct FolderNotices {
    client: Client,
    key: SecretKey,
    dir: PathBuf,
    disk: Arc<dyn Disk>,
    board: Board,
    /// It is read only once operators have ordered something.
    found: Option<(Schedule, FolderEnd)>,
}

impl FolderNotices {
    pub fn new(client: Client, key: SecretKey, dir: PathBuf, disk: Arc<dyn Disk>) -> FolderNotices {
        FolderNotices { client, key, dir, disk, board: Board::default(), found: None }
    }

    /// Reads the board and answers it, until the start has ended and left no cut files, which a node is slow to take back.
    pub async fn give(mut self, is_starting: impl Fn() -> bool) {
        loop {
            if let Err(error) = self.visit().await {
                tracing::debug!(%error, "cannot give a sign-off notice of the data folder");
            }
            let (dir, disk) = (self.dir.clone(), self.disk.clone());
            if !is_starting() && !matches!(spawn_blocking(move || Store::has_cut_files(&dir, disk)).await, Ok(Ok(true)))
            {
                return;
            }
            sleep(READ_EVERY).await;
        }
    }

    async fn visit(&mut self) -> Result<(), Error> {
        if let Some(newer) = self.client.board_after(self.board.version, false).await? {
            self.board = newer;
        }
        if !self.board.has_orders() {
            return Ok(());
        }
        let unreadable = |error: io::Error| Error::Unavailable(error.to_string());
        let (schedule, mut end) = match self.found.take() {
            Some(found) => found,
            None => self.read().await.map_err(unreadable)?,
        };
        // What is sure goes first, since the sync may be slow, or never end.
        give_notice(&self.client, &self.key, &schedule, &self.board, &end.holdings()).await?;
        let settled = spawn_blocking(move || (end.settle_doubt(), end)).await;
        let (has_more, end) = settled.map_err(|error| unreadable(error.into()))?;
        let (schedule, end) = self.found.insert((schedule, end));
        if has_more.map_err(unreadable)? {
            give_notice(&self.client, &self.key, schedule, &self.board, &end.holdings()).await?;
        }
        Ok(())
    }

    async fn read(&self) -> io::Result<(Schedule, FolderEnd)> {
        let (genesis, dir, disk) = (self.client.genesis().clone(), self.dir.clone(), self.disk.clone());
        let owner = Owner { chain: genesis.chain(), key: self.key.public() };
        let read = move || Ok((cached_schedule(&genesis, &*disk, &dir), Store::read_end(&dir, &owner, disk)?));
        spawn_blocking(read).await?
    }
}
