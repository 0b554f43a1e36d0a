//! Giving the node back what a start has cut off its journal. That connects once peers or the ledger have filled the gap.

use std::{
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_inbox::MAX_UNCERTIFIED_BYTES;
use tidewater_rules::{Board, MAX_EARLY_SLOTS, Position, Verify};
use tidewater_store::{Salvage, Salvaged};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{Tasks, Update};

const OFFER_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_secs(10);
const PAGE_BYTES: usize = 1 << 20;
const PAGE_EVERY: Duration = Duration::from_millis(20);
/// An offer ends after this many pages of which the node has taken nothing. So much always has a certificate.
const MOST_PAGES_AHEAD: u32 = 16;

struct Files(Arc<Mutex<Salvage>>);

impl Files {
    async fn with<T: Send + 'static>(&self, work: impl FnOnce(&mut Salvage) -> T + Send + 'static) -> io::Result<T> {
        let salvage = self.0.clone();
        Ok(spawn_blocking(move || work(&mut salvage.lock())).await?)
    }

    fn end(&self) -> Position {
        self.0.lock().end()
    }
}

impl Tasks<'_> {
    pub async fn salvage(&self) {
        loop {
            let outcome = self.try_salvage().await;
            self.has_salvaged.store(true, SeqCst);
            let Err(error) = outcome else { return std::future::pending().await };
            tracing::warn!(%error, "cannot read or delete what was cut off the journal");
            sleep(RETRY).await;
        }
    }

    async fn try_salvage(&self) -> io::Result<()> {
        let log = self.log.clone();
        let files = Files(Arc::new(Mutex::new(spawn_blocking(move || log.salvage()).await??)));
        // The files may hold more than could be read just now. None of it is needed once a later slot has settled.
        let latest = files.end().slot.max(self.shared.client.genesis().slot_at(self.ledger_ms()) + MAX_EARLY_SLOTS);
        let mut boards = self.board.subscribe();
        while !files.0.lock().is_empty() && self.log.settled_position().slot <= latest {
            // Only the ledger knows what a sign-off has dropped. A chain that needs these files needs a sign-off, and so the ledger.
            if timeout(OFFER_EVERY, boards.wait_for(Option::is_some)).await.is_ok() {
                self.offer(&files).await?;
                self.has_salvaged.store(true, SeqCst);
                sleep(OFFER_EVERY).await;
            }
            self.release(&files).await?;
        }
        files.with(|salvage| salvage.delete()).await?
    }

    async fn release(&self, files: &Files) -> io::Result<()> {
        let on_disk = self.log.synced_checkpoint();
        files.with(move |salvage| salvage.release_through(on_disk)).await?
    }

    /// The board, and the position up to which the log is the node's own or the ledger's. A sign-off that the board no longer shows
    /// has dropped nothing above that.
    fn decided(&self) -> (Arc<Board>, Position) {
        let board = self.board.borrow().clone().unwrap_or_default();
        let decided = self.log.checkpoint().position().max(board.accepted);
        (board, decided)
    }

    /// The node forgets what does not connect, so each offer begins at its checkpoint again.
    async fn offer(&self, files: &Files) -> io::Result<()> {
        let (mut offered, mut pages_ahead) = (self.decided().1, 0);
        if offered < files.end() {
            // A sign-off must hear how far the log went, however long the gap takes to fill.
            self.give_back(files.with(|salvage| salvage.read_end(MAX_UNCERTIFIED_BYTES)).await?).await?;
        }
        while offered < files.end() && pages_ahead < MOST_PAGES_AHEAD && !self.log.disk_lags() {
            let saved = self.log.watch_ends().borrow().saved;
            let (runs, end) = files.with(move |salvage| salvage.read_after(offered, PAGE_BYTES)).await?;
            self.give_back(runs).await?;
            sleep(PAGE_EVERY).await;
            self.release(files).await?;
            pages_ahead =
                if self.log.watch_ends().borrow().saved > saved || saved >= end { 0 } else { pages_ahead + 1 };
            offered = end.max(self.decided().1);
        }
        Ok(())
    }

    async fn give_back(&self, mut runs: Vec<Salvaged>) -> io::Result<()> {
        let ((board, decided), schedule) = (self.decided(), self.shared.schedule());
        let is_open = move |position: Position| position > decided && !board.drops(position);
        let sift = move || {
            runs.retain_mut(|Salvaged { segment, witnessed }| {
                segment.fragments.retain(|fragment| is_open(fragment.id().position));
                segment.certificates.retain(|certificate| is_open(certificate.position()));
                witnessed.retain(|id| is_open(id.position));
                segment.verify(&schedule).is_ok()
            });
            runs
        };
        for run in spawn_blocking(sift).await? {
            self.send(Update::Salvaged(run)).await;
        }
        Ok(())
    }
}
