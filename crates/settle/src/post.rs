//! Posting batches. A gateway does it all through the slot after each that the schedule gives it, by ledger time.
//! Its link has no room for them while it leads.
//!
//! It sends the log in pieces and stops when its turn is over, wherever it has got to. The next poster goes on from there.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use tidewater_inbox::{Posting, Rejection};
use tidewater_ledger_client::{Error, PIECE_BYTES, Upload};
use tidewater_rules::{Certificate, Header, SLOT_MS, Segment, Slot};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::Tasks;

/// How often the leader looks for a new checkpoint.
const POLL: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_millis(100);
/// How long a piece should take: well within the time for which the next poster waits for it.
const PIECE_TIME: Duration = Duration::from_millis(750);
const FIRST_PIECE_BYTES: usize = 256 << 10;
/// Delay alone makes no piece smaller than this, since a far or busy ledger takes its time for any.
const SLOW_PIECE_BYTES: usize = 64 << 10;
const LEAST_PIECE_BYTES: usize = 4 << 10;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// The size of a piece, fitted to what the way to the ledger has carried.
struct PieceSize {
    bytes: usize,
    most: usize,
}

impl PieceSize {
    fn new(most: usize) -> PieceSize {
        PieceSize { bytes: FIRST_PIECE_BYTES.min(most), most: most.min(PIECE_BYTES) }
    }

    fn took(&mut self, time: Duration) {
        let fitted = self.bytes as f64 * PIECE_TIME.div_duration_f64(time).clamp(0.25, 2.0);
        self.bytes = (fitted as usize).max(SLOW_PIECE_BYTES.min(2 * self.bytes)).min(self.most);
    }

    fn failed(&mut self) {
        self.bytes = (self.bytes / 2).max(LEAST_PIECE_BYTES).min(self.most);
    }
}

impl Tasks<'_> {
    fn is_before_genesis(&self) -> bool {
        self.ledger_ms() < self.shared.client.genesis().time_ms
    }

    /// The slot whose leader posts now. No slot comes due before the genesis time, so until then it is the checkpoint's.
    fn slot(&self) -> Slot {
        if self.is_before_genesis() {
            return self.log.checkpoint().position().slot;
        }
        self.shared.client.genesis().slot_at(self.ledger_ms()).saturating_sub(1)
    }

    fn leads(&self, slot: Slot) -> bool {
        let schedule = &self.shared.epochs.lock().schedule;
        schedule.duty(slot).and_then(|duty| schedule.key(duty.leader)) == Ok(self.shared.config.key.public())
    }

    pub async fn post(&self) {
        let (mut warned, mut size) = (None, PieceSize::new(self.shared.config.settings.batch_bytes));
        loop {
            let slot = self.slot();
            if !self.leads(slot) || *self.shared.declined.lock() == Some(slot) {
                let next = self.shared.client.genesis().slot_start_ms(slot + 2);
                let wait = Duration::from_millis(next.saturating_sub(self.ledger_ms()).min(SLOT_MS));
                sleep(if self.is_before_genesis() { RETRY } else { wait }).await;
            } else if let Err(error) = self.post_during(slot, &mut size).await {
                self.shared.status.lock().failed_posts += 1;
                if warned.replace(slot) != Some(slot) {
                    tracing::warn!(%error, slot = slot.0, "a batch could not be posted");
                }
                sleep(RETRY).await;
            }
        }
    }

    async fn post_during(&self, slot: Slot, size: &mut PieceSize) -> Result<(), Failure> {
        let client = self.shared.client.clone().with_timeout(Duration::from_millis(SLOT_MS));
        let mut tip = self.choose_start(client.upload_starts().await?).await?;
        // The first upload goes ahead however long the wait was, or a slow line would never see one.
        loop {
            let checkpoint = self.log.checkpoint();
            if checkpoint.position() > tip.position() {
                let first = self.piece_after(tip, &checkpoint, size.bytes).await?;
                let chain = *self.shared.epochs.lock().schedule.chain();
                let posting = Posting::sign(&chain, &self.shared.config.key, slot, checkpoint);
                let upload = client.upload(&posting).await?;
                self.send_pieces(upload, &posting, first, size).await.inspect_err(|_| size.failed())?;
                tip = posting.checkpoint.header.header;
            } else {
                sleep(POLL).await;
            }
            if self.slot() != slot {
                return Ok(());
            }
        }
    }

    /// The highest of `starts` that this node's final log continues, or else the inbox's tip, which is the first.
    async fn choose_start(&self, mut starts: Vec<Header>) -> Result<Header, Failure> {
        let (tip, checkpoint) = (starts.swap_remove(0), self.log.checkpoint());
        starts.sort_by_key(|start| Reverse(start.position()));
        for start in starts {
            if start.position() < checkpoint.position() && self.piece_after(start, &checkpoint, 0).await.is_ok() {
                return Ok(start);
            }
        }
        Ok(tip)
    }

    /// Goes on to the posting's checkpoint or to the end of the turn. Each piece is read while the one before is on its way.
    async fn send_pieces(
        &self,
        mut upload: Upload<'_>,
        posting: &Posting,
        mut piece: Segment,
        size: &mut PieceSize,
    ) -> Result<(), Failure> {
        loop {
            let last = piece.fragments.last().expect("a piece is not empty").header().header;
            let (began, is_last) = (Instant::now(), last.position() >= posting.checkpoint.position());
            let read = async {
                if is_last { Ok(None) } else { self.piece_after(last, &posting.checkpoint, size.bytes).await.map(Some) }
            };
            let ((sent, time), next) = tokio::join!(async { (upload.send(&piece).await, began.elapsed()) }, read);
            // The ledger says so after it has taken the piece.
            let too_late = matches!(sent, Err(Error::Rejected(Rejection::OutOfTurn { .. })));
            if !too_late {
                sent?;
            }
            // A last piece may be quick only because it is small.
            if !is_last || time > PIECE_TIME || size.bytes < SLOW_PIECE_BYTES {
                size.took(time);
            }
            {
                let mut status = self.shared.status.lock();
                status.posted_batches += piece.certificates.len() as u64;
                status.posted_bytes += piece.size() as u64;
            }
            match next? {
                None => return Ok(upload.finish().await?),
                Some(_) if too_late || self.slot() != posting.slot => return Ok(()),
                Some(next) => piece = next,
            }
        }
    }

    /// About `bytes` of the final log between `tip` and `end`. If they hold a checkpoint, the piece ends on the last one.
    async fn piece_after(&self, tip: Header, end: &Arc<Certificate>, bytes: usize) -> Result<Segment, Failure> {
        let log = self.log.clone();
        let Segment { mut fragments, certificates } =
            spawn_blocking(move || log.read_after(tip.position(), bytes)).await??;
        if !fragments.first().is_some_and(|first| first.header().follows(&tip)) {
            return Err("the final log does not continue the ledger's".into());
        }
        let checkpoint = if fragments.last().is_some_and(|last| last.id().position >= end.position()) {
            Some(end.clone())
        } else {
            certificates.into_iter().rfind(|certificate| certificate.is_checkpoint())
        };
        fragments.retain(|fragment| checkpoint.as_ref().is_none_or(|last| fragment.id().position <= last.position()));
        Ok(Segment { fragments, certificates: Vec::from_iter(checkpoint) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_shrink_when_they_fail_or_are_slow_and_grow_back() {
        let mut size = PieceSize::new(usize::MAX);
        size.failed();
        assert_eq!(size.bytes, FIRST_PIECE_BYTES / 2);
        (0..9).for_each(|_| size.failed());
        assert_eq!(size.bytes, LEAST_PIECE_BYTES);
        (0..9).for_each(|_| size.took(Duration::ZERO));
        assert_eq!(size.bytes, PIECE_BYTES);
        size.took(2 * PIECE_TIME);
        assert_eq!(size.bytes, PIECE_BYTES / 2);
        (0..9).for_each(|_| size.took(10 * PIECE_TIME));
        assert_eq!(size.bytes, SLOW_PIECE_BYTES);
    }
}
