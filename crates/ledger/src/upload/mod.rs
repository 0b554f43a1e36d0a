//! Taking in the log piece by piece. Each piece is checked here, once, and synced on a majority before Raft hears of it.
//!
//! What has arrived outlasts its upload. It becomes a batch as soon as it reaches a checkpoint, and until then it waits on
//! the [`stage`], from where the next poster goes on. So no upload has to fit into a turn, and none has to be waited for.

mod commit;
mod restore;
mod stage;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_inbox::{BYTES_PER_LATE_SLOT, BatchCheck, Outcome, Posting, Rejection};
use tidewater_ledger_client::{
    link::{BULK_PATIENCE, Link, MAX_REQUEST, invalid},
    wire::{Request, Response},
};
use tidewater_rules::{GatewayId, Hash, Header, Position, SLOT_MS, Schedule, Segment, Slot, encode};
use tidewater_shares::Turn;
use tokio::{
    sync::{Semaphore, oneshot, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use self::stage::{Part, Stage};
pub use self::{commit::Copies, restore::restore_stage};
use crate::{
    answer::{Failure, unavailable},
    archive::{Piece, PieceId, blocking},
    replica::Shared,
};

const MAX_PIECES: usize = 1_024;
/// The pieces that are on their way to a majority. More would only share the lines between the replicas.
const PIECES_IN_FLIGHT: usize = 3;
/// How long the next leader waits for the piece that its predecessor is sending.
const HANDOVER: Duration = Duration::from_millis(1_500);
/// Beside this many uploads a further one would starve them, if the line is what holds them up.
const CROWD: usize = 2;
/// Every so many slots a leader may join a crowd all the same, since liars can form one.
const OVERTAKING_SLOTS: u64 = 4;
/// How long a poster that is refused, and does not wait for answers, has to come to its end.
const DRAIN_TIME: Duration = Duration::from_secs(20);

pub struct Uploads {
    /// The uploads whose pieces are still arriving, one for each gateway, with the means to end each.
    running: watch::Sender<BTreeMap<GatewayId, CancellationToken>>,
    stage: Mutex<Stage>,
    /// The last term in which this replica has led, and has restored the stage.
    restored_term: watch::Sender<u64>,
    in_flight: Arc<Semaphore>,
    pub copies: Copies,
}

struct Running<'a> {
    uploads: &'a Uploads,
    poster: GatewayId,
    replaced: CancellationToken,
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.uploads
            .running
            .send_if_modified(|all| !self.replaced.is_cancelled() && all.remove(&self.poster).is_some());
    }
}

impl Uploads {
    pub fn new(replicas: usize) -> Uploads {
        Uploads {
            running: watch::Sender::default(),
            stage: Mutex::default(),
            restored_term: watch::Sender::default(),
            in_flight: Arc::new(Semaphore::new(PIECES_IN_FLIGHT)),
            copies: Copies::new(replicas),
        }
    }

    /// It replaces the poster's own earlier upload.
    fn begin(&self, poster: GatewayId, slot: Slot) -> Option<Running<'_>> {
        let replaced = CancellationToken::new();
        let add = |all: &mut BTreeMap<GatewayId, CancellationToken>| {
            let room = all.len() < CROWD || all.contains_key(&poster) || slot.0.is_multiple_of(OVERTAKING_SLOTS);
            if room && let Some(earlier) = all.insert(poster, replaced.clone()) {
                earlier.cancel();
            }
            room
        };
        self.running.send_if_modified(add).then(|| Running { uploads: self, poster, replaced })
    }

    /// Waits a little for the uploads under way, whose pieces the next poster would only send again.
    pub async fn quiet(&self) {
        timeout(HANDOVER, self.running.subscribe().wait_for(BTreeMap::is_empty)).await.ok();
    }
}

impl Shared {
    fn stage<T>(&self, work: impl FnOnce(&mut Stage) -> T) -> T {
        let mut stage = self.uploads.stage.lock();
        stage.move_to(*self.views.state.borrow().inbox.tip());
        work(&mut stage)
    }

    /// The fragments that an upload can follow: the inbox's tip, and then the ends of what is on the stage.
    pub fn upload_starts(&self) -> Vec<Header> {
        self.stage(|stage| stage.starts())
    }

    /// [`Shared::upload_starts`], after a short wait for whatever is about to add to them.
    pub async fn awaited_starts(&self) -> Vec<Header> {
        let (term, mut restored) = (self.status().term, self.uploads.restored_term.subscribe());
        let is_restored = async { timeout(HANDOVER, restored.wait_for(|restored| *restored >= term)).await.is_ok() };
        tokio::join!(is_restored, self.uploads.quiet());
        self.upload_starts()
    }

    /// Gives up on `work` once the inbox's tip is beyond `position`.
    async fn unless_passed<T>(&self, position: Position, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut state = self.views.state.subscribe();
        let passed = async { state.wait_for(|state| state.inbox.tip().position() > position).await.is_ok() };
        tokio::select! {
            biased;
            outcome = work => outcome,
            _ = passed => Err(io::Error::other("another upload has overtaken it")),
        }
    }
}

/// A piece, and what comes of it.
type Taken = (Arc<Part>, oneshot::Receiver<Result<(), Failure>>);

struct Upload {
    shared: Arc<Shared>,
    posting: Posting,
    poster: GatewayId,
    /// The turn is judged by this time, so a slow piece that began in turn counts.
    admitted_ms: u64,
    schedule: Schedule,
    /// Before any piece.
    check: BatchCheck,
    bytes: u64,
    fragments: u32,
    last: Option<Taken>,
}

/// Runs one upload. The outer error is the connection's.
///
/// The `turn` is shared by all posters, so it lasts only until the posting is checked. From then on, whatever the poster can draw
/// out lies under its own one place, and ends when it begins again or is overtaken.
pub async fn receive(
    shared: &Arc<Shared>,
    link: &mut Link,
    posting: Posting,
    turn: Turn,
) -> io::Result<Result<Response, Failure>> {
    let admit = async {
        let _turn = turn;
        Upload::admit(shared, posting).await
    };
    let (mut upload, running) = match link.busy(admit).await? {
        Ok(admitted) => admitted,
        Err(failure) => return Ok(Err(failure)),
    };
    let taken = tokio::select! {
        biased;
        taken = take_all(&mut upload, link) => taken?,
        () = running.replaced.cancelled() => return Err(io::Error::other("its poster has begun another upload")),
    };
    drop(running);
    link.busy(async {
        taken?;
        upload.finish().await
    })
    .await
}

/// Takes pieces until the upload's end, or until one is refused.
async fn take_all(upload: &mut Upload, link: &mut Link) -> io::Result<Result<(), Failure>> {
    let shared = upload.shared.clone();
    let mut position = shared.upload_starts().iter().map(Header::position).max().unwrap_or_default();
    link.send(&encode(&Response::Ready), &[]).await?;
    for _ in 0..=MAX_PIECES {
        let (head, body) = shared.unless_passed(position, link.receive_telling(BULK_PATIENCE, MAX_REQUEST)).await?;
        let answered = match Request::try_from_slice(&head)? {
            Request::Step => true,
            Request::Piece => false,
            Request::End => return Ok(Ok(())),
            _ => break,
        };
        match link.busy(upload.take(body)).await? {
            Ok(last) => position = last,
            Err(failure) if answered => return Ok(Err(failure)),
            Err(failure) => {
                return timeout(DRAIN_TIME, shared.unless_passed(position, drain(link))).await?.map(|()| Err(failure));
            }
        }
        if answered {
            link.send(&encode(&Response::Ready), &[]).await?;
        }
    }
    Err(invalid("an upload has room only for its pieces"))
}

/// Reads past pieces, which alone have a body, and the request that ends them.
async fn drain(link: &mut Link) -> io::Result<()> {
    loop {
        let lengths = link.next(BULK_PATIENCE).await?;
        link.skip(lengths.head + lengths.body).await?;
        if lengths.body == 0 {
            return Ok(());
        }
    }
}

impl Upload {
    async fn admit(shared: &Arc<Shared>, posting: Posting) -> Result<(Upload, Running<'_>), Failure> {
        let (genesis, now_ms) = (shared.base.genesis(), shared.leading()?);
        // Before the genesis time the clock stays with one leader, which may be down. So the chain's own slot counts too.
        let is_early = now_ms < genesis.time_ms && posting.slot > Slot(1);
        let admitted_ms = if is_early { genesis.slot_start_ms(posting.checkpoint.position().slot) } else { now_ms };
        let schedule = {
            let state = shared.views.state.borrow();
            state.inbox.wants(&posting, admitted_ms)?;
            state.inbox.schedule().clone()
        };
        let copies = (schedule.clone(), posting.clone());
        let check = blocking(move || BatchCheck::new(&copies.0, &copies.1)).await?;
        let poster = schedule.duty(posting.slot).map_err(Rejection::from)?.leader;
        let running = shared.uploads.begin(poster, posting.slot).ok_or(Rejection::TooMany("uploads at once".into()))?;
        let shared = shared.clone();
        let upload =
            Upload { shared, posting, poster, admitted_ms, schedule, check, bytes: 0, fragments: 0, last: None };
        Ok((upload, running))
    }

    /// Checks a piece, puts it on the stage, and sets its storing going. Gives its end.
    async fn take(&mut self, bytes: Bytes) -> Result<Position, Failure> {
        let shared = self.shared.clone();
        let (check, schedule, copy) = (self.check.clone(), self.schedule.clone(), bytes.clone());
        let (poster, admitted_ms) = (self.poster, self.admitted_ms);
        let part = blocking(move || describe(check, &schedule, &decode(&copy)?, poster, admitted_ms)).await?;
        let permit = shared.uploads.in_flight.clone().acquire_owned().await.map_err(io::Error::other)?;
        let continues = self.last.as_ref().map(|(last, _)| last.summary.tip.hash() == part.summary.parent);
        (self.bytes, self.fragments) = (self.bytes + part.summary.bytes, self.fragments + part.piece.fragments);
        let (part, is_new) = match (continues, shared.stage(|stage| stage.add(part))) {
            (Some(true), Err(Rejection::Disconnected { .. })) => return Err(unavailable("an earlier piece is lost")),
            (_, added) => added?,
        };
        let (report, outcome) = oneshot::channel();
        self.last = Some((part.clone(), outcome));
        let end = part.piece.last;
        shared.clone().spawn(async move {
            let stored = if is_new { shared.store_part(&part, Ok(bytes)).await } else { Ok(()) };
            drop(permit);
            report.send(if stored.is_ok() && part.ends { shared.commit(&part).await } else { stored }).ok();
        });
        if end < self.posting.checkpoint.position() {
            self.require_turn()?;
        }
        Ok(end)
    }

    /// A further piece may begin only in the poster's turn.
    fn require_turn(&self) -> Result<(), Failure> {
        let time_ms = self.shared.leading()?.saturating_sub(self.bytes / BYTES_PER_LATE_SLOT * SLOT_MS);
        Ok(self.shared.views.state.borrow().inbox.wants(&self.posting, time_ms.max(self.admitted_ms))?)
    }

    async fn finish(self) -> Result<Response, Failure> {
        let unfinished = || Rejection::Invalid("the last piece lacks the batch's checkpoint".into());
        let (part, outcome) = self.last.ok_or_else(unfinished)?;
        outcome.await.map_err(io::Error::other)??;
        if !part.ends || part.summary.tip != self.posting.checkpoint.header.header {
            return Err(unfinished().into());
        }
        Ok(Response::Outcome(Outcome::Batch { skipped: 0, added: self.fragments }))
    }
}

fn decode(bytes: &[u8]) -> Result<Segment, Rejection> {
    Segment::try_from_slice(bytes).map_err(|error| Rejection::Invalid(format!("a piece is malformed: {error}")))
}

fn describe(
    mut check: BatchCheck,
    schedule: &Schedule,
    segment: &Segment,
    poster: GatewayId,
    admitted_ms: u64,
) -> Result<Part, Rejection> {
    check.add(schedule, segment)?;
    if !segment.certificates.is_sorted_by_key(|certificate| certificate.position()) {
        return Err(Rejection::Invalid("the certificates are out of order".into()));
    }
    let (summary, headers) = (check.so_far(), Vec::from_iter(segment.fragments.iter().map(|f| f.header())));
    let (last, digest) = (summary.tip, Hash::tagged("piece", &(&headers, &segment.certificates)));
    let id = PieceId { first: headers[0].position(), digest };
    let piece = Piece { id, last: last.position(), end_index: last.end_index(), fragments: headers.len() as u32 };
    let ends = segment.certificates.last().is_some_and(|c| c.is_checkpoint() && c.position() == last.position());
    Ok(Part { summary, piece, ends, poster, admitted_ms, holders: Mutex::default(), stored: watch::Sender::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_uploads_keeps_most_posters_out_but_not_all() {
        let uploads = Uploads::new(1);
        let (first, _second) = (uploads.begin(1, Slot(1)).unwrap(), uploads.begin(2, Slot(2)).unwrap());
        assert!(uploads.begin(3, Slot(3)).is_none());
        assert!(uploads.begin(4, Slot(4)).is_some());
        let again = uploads.begin(1, Slot(9)).unwrap();
        assert!(first.replaced.is_cancelled());
        drop(first);
        assert!(uploads.begin(3, Slot(3)).is_none());
        drop(again);
        assert!(uploads.begin(3, Slot(3)).is_some());
    }
}
