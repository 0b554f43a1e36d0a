//! Giving a new leader the stage of those before it. Its pieces are files on the replicas, which outlast leaders and restarts.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream};
use tidewater_rules::{Position, Schedule};
use tokio::time::timeout;

use super::{decode, describe, stage::Part};
use crate::{
    files::{Key, PieceId, blocking},
    peer::Message,
    replica::Shared,
};

/// How long the replicas beyond a majority have to list their pieces.
const STRAGGLER_TIME: Duration = Duration::from_millis(300);
/// The quotas of 16 gateways in the smallest pieces, or 250 GiB in the largest.
const MAX_LISTED: usize = 1 << 17;
const PARALLEL_READS: usize = 8;

pub async fn restore_stage(shared: Arc<Shared>) {
    loop {
        let restored = *shared.uploads.restored_term.borrow();
        let term = shared.until_leading(restored).await;
        shared.restore().await;
        shared.uploads.restored_term.send_replace(term);
        shared.uploads.postings.changed.notify_one();
    }
}

impl Shared {
    /// The pieces on this replica's disk that begin after `tip`.
    pub async fn pieces_after(&self, tip: Position) -> Vec<PieceId> {
        let (files, end) = (self.files.clone(), self.views.state.borrow().inbox.schedule().end_slot());
        blocking(move || files.synced_pieces(tip, end).take(MAX_LISTED).collect()).await
    }

    /// Each piece beyond `tip`, with its holders as [`Part::holders`] has them. Any majority has all that a majority has synced.
    async fn listed(&self, tip: Position) -> BTreeMap<PieceId, BTreeMap<usize, u64>> {
        let genesis = self.base.genesis();
        let list = async |replica| {
            let starts = self.starts_of(replica);
            let ids = if replica == self.me {
                self.pieces_after(tip).await
            } else {
                self.peers.call(replica, &Message::PiecesAfter(tip), &[]).await.ok()?.0
            };
            Some((replica, starts, ids))
        };
        let answers = stream::iter(0..genesis.ledger.len()).map(list).buffer_unordered(usize::MAX);
        let mut answers = answers.filter_map(std::future::ready);
        let mut lists: Vec<_> = answers.by_ref().take(genesis.ledger_majority()).collect().await;
        while let Ok(Some(list)) = timeout(STRAGGLER_TIME, answers.next()).await {
            lists.push(list);
        }
        let mut listed = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (replica, starts, ids) in lists {
            ids.into_iter().for_each(|id| _ = listed.entry(id).or_default().insert(replica, starts));
        }
        listed
    }

    /// What cannot be read is left to the posters.
    async fn restore(&self) {
        let (tip, schedule) = {
            let inbox = &self.views.state.borrow().inbox;
            (inbox.tip().position(), inbox.schedule().clone())
        };
        let mut listed = self.listed(tip).await;
        // What it has counted in an earlier term counts no more.
        for part in self.stage(|stage, tip| Vec::from_iter(stage.after(tip).cloned())) {
            part.holders.lock().extend(listed.remove(&part.piece.id).unwrap_or_default());
        }
        let wanted = Vec::from_iter(listed);
        for pieces in wanted.chunks(PARALLEL_READS) {
            let parts = join_all(pieces.iter().map(|(id, _)| self.read_part(*id, schedule.clone()))).await;
            for (part, (_, holders)) in parts.into_iter().zip(pieces) {
                if let Ok(part) = part {
                    part.holders.lock().clone_from(holders);
                    part.is_stored.store(true, SeqCst);
                    self.stage(|stage, _| stage.add(Arc::new(part)));
                }
            }
        }
    }

    async fn read_part(&self, id: PieceId, schedule: Schedule) -> io::Result<Part> {
        let bytes = match self.files.load(Key::Piece(id)).await {
            Some(bytes) => bytes,
            None => self.fetch(Key::Piece(id)).await?.0,
        };
        blocking(move || {
            let segment = decode(&bytes).map_err(io::Error::other)?;
            let last = segment.fragments.last().ok_or(io::ErrorKind::InvalidData)?.header().header;
            // Who uploaded it is unknown. Only a fragment's signer can have forked the log, so that one answers for it.
            let signer = schedule.duty(last.slot).map_err(io::Error::other)?.leader;
            describe(&schedule, &segment, signer, 0).map_err(io::Error::other)
        })
        .await
    }
}
