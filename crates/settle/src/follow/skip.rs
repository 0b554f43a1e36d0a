//! Skipping ahead, which deletes the node's log. Its tail may convict a liar or be the last copy, so that is first compared with
//! the settled log. What cannot be compared is set aside.

use std::{io, path::Path, sync::Arc};

use tidewater_ledger_client::{Cursor, Error, Page};
use tidewater_rules::{Certificate, Fragment, Header, Position, Segment, Slot, VALIDITY_SLOTS, encode};
use tidewater_store::{Disk, Log};
use tokio::task::spawn_blocking;

use super::denied;
use crate::{Tasks, UNCOMPARED, Update};

/// A node that skips ahead starts at least this far below the settled tip.
const START_SLOTS: u64 = VALIDITY_SLOTS + 2;
/// About the most that one file has of the final log.
const FILE_BYTES: usize = 8 << 20;

impl Tasks<'_> {
    /// Where to skip ahead to, if the node is far behind a settled log that ends in slot `tip`.
    pub(super) async fn start(&self, tip: Slot) -> Result<Option<Arc<Certificate>>, Error> {
        let own = self.log.checkpoint().position();
        let far = own.slot.saturating_add(self.shared.config.settings.max_catch_up_slots.max(START_SLOTS));
        if tip <= far {
            return Ok(None);
        }
        let found = self.shared.client.checkpoint_before(tip - START_SLOTS + 1).await?;
        // If the chain stood still in between, little would be skipped, and the node keeps its log.
        let Some((_, start)) = found.filter(|(_, start)| start.position().slot + START_SLOTS > far) else {
            return Ok(None);
        };
        unless_lost(self.pass_unfinal().await)?;
        Ok((start.position() > self.log.checkpoint().position()).then_some(start))
    }

    pub(super) async fn skip_to(&self, start: Arc<Certificate>) -> Result<(), Error> {
        let is_continued = self.is_continued().await?;
        let unfinal = self.uncompared_unfinal(start.position()).await?;
        if !is_continued || !unfinal.is_empty() {
            self.set_aside((!is_continued).then(|| self.log.settled_position()), unfinal).await?;
        }
        tracing::info!(slot = start.position().slot.0, "far behind the ledger, so skipping ahead");
        self.send(Update::StartFrom(start.clone())).await;
        self.recall_proofs().await;
        let has_skipped = self.reach(start.position()).await;
        has_skipped.then_some(()).ok_or_else(|| Error::Unavailable("the node has not skipped ahead yet".into()))
    }

    /// Whether the settled log is known to continue the final one. If it contradicts that, the node stops.
    async fn is_continued(&self) -> Result<bool, Error> {
        let own = self.log.checkpoint().header.header;
        if own == Header::genesis(self.shared.schedule().chain()) {
            return Ok(true);
        }
        let Some(page) = unless_lost(self.shared.client.read(Cursor::after(own.position())).await)? else {
            return Ok(false);
        };
        self.require_continuation(&own, &page.ok_or_else(denied)?).await.map(|()| true)
    }

    /// The fragments above the checkpoint that a skip to `start` would delete, and that are not known to have settled.
    async fn uncompared_unfinal(&self, start: Position) -> Result<Vec<Segment>, Error> {
        let log = self.log.clone();
        let mut unfinal =
            on_disk("cannot read the end of its log", move || log.unfinal().map_err(io::Error::other)).await?;
        unfinal.retain(|(fragment, _)| fragment.id().position <= start);
        let (mut uncompared, mut page, mut is_lost) = (Vec::<Segment>::new(), None::<Page>, false);
        for (fragment, receipts) in unfinal {
            let id = fragment.id();
            if !is_lost && page.as_ref().is_none_or(|page| page.last().position() < id.position) {
                page = unless_lost(self.shared.client.read(Cursor::At(id.position)).await)?.flatten();
                is_lost = page.is_none();
            }
            if page.as_ref().is_some_and(|page| page.segment.fragments.iter().any(|settled| settled.id() == id)) {
                continue;
            }
            let is_parent = |last: &Arc<Fragment>| fragment.header().follows(last.header());
            let run = match uncompared.last_mut() {
                Some(run) if run.fragments.last().is_some_and(is_parent) => run,
                _ => uncompared.push_mut(Segment::default()),
            };
            run.fragments.push(fragment);
            run.certificates.extend(receipts);
        }
        Ok(uncompared)
    }

    /// Durably copies `unfinal`, and the final log above `after`.
    async fn set_aside(&self, after: Option<Position>, unfinal: Vec<Segment>) -> Result<(), Error> {
        let (log, disk) = (self.log.clone(), self.shared.config.disk.clone());
        let folder = self.shared.config.dir.join(UNCOMPARED);
        let copy = move || {
            unfinal.iter().try_for_each(|run| keep(&*disk, &folder, run))?;
            after.map_or(Ok(()), |after| keep_final(&*disk, &folder, &log, after))?;
            let folder = folder.display();
            tracing::warn!(%folder, "cannot compare the end of this node's log with the settled one, so it is set aside");
            Ok(())
        };
        on_disk("cannot set the end of its log aside, so it does not skip ahead", copy).await
    }
}

fn keep_final(disk: &dyn Disk, folder: &Path, log: &Log, after: Position) -> io::Result<()> {
    let mut after = after.max(log.last_unheld().position());
    loop {
        let run = log.read_after(after, FILE_BYTES).map_err(io::Error::other)?;
        let Some(last) = run.fragments.last() else { return Ok(()) };
        keep(disk, folder, &run)?;
        after = last.id().position;
    }
}

/// The name is that of the first fragment, so a second attempt takes no more room.
fn keep(disk: &dyn Disk, folder: &Path, run: &Segment) -> io::Result<()> {
    let first = run.fragments[0].id();
    let name = format!("{}-{}-{}", first.position.slot, first.position.sequence, first.hash);
    disk.create_dir(folder).and_then(|()| disk.replace(&folder.join(name), &encode(run)))
}

async fn on_disk<T: Send + 'static>(
    failure: &str,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let outcome = spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into()));
    outcome.map_err(|error| Error::Unavailable(format!("this node {failure}: {error}")))
}

/// `None` if the archives have lost what a comparison needs. Waiting would only leave the node behind for good.
fn unless_lost<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Lost(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
