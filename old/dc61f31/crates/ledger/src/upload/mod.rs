//! Taking in the log. Any gateway uploads pieces, many at once and in any order. Each is checked here, once, and waits on the
//! [`stage`]. The scheduled leader posts a checkpoint, and the pieces up to it become a batch once a majority has synced them.

mod commit;
mod copies;
mod restore;
mod stage;

use std::{io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_inbox::{BatchCheck, Rejection};
use tidewater_ledger_client::{
    MAX_ARRIVING_BYTES, MAX_ARRIVING_PIECES, Offer, Run, Span, Staged, link::Link, piece_digest,
};
use tidewater_rules::{GatewayId, Header, Position, Schedule, Segment};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};

use self::{
    commit::Postings,
    copies::Copies,
    stage::{Part, Stage},
};
pub use self::{commit::commit_batches, restore::restore_stage};
use crate::{
    answer::{Failure, unavailable},
    files::{Piece, PieceId, blocking},
    replica::Shared,
};

/// What may be on its way to a majority: 100 MB/s for a third of a second.
const STORING_BYTES: usize = 32 << 20;
/// A small piece takes as many syncs as a large one.
const LEAST_STORING_BYTES: usize = STORING_BYTES / 32;
/// How long an answer waits for what is about to change it.
const SETTLING_TIME: Duration = Duration::from_millis(1_500);

pub struct Uploads {
    /// The pieces that are being read or checked, with their sizes.
    arriving: Mutex<Vec<Arc<(Run, usize)>>>,
    stage: Mutex<Stage>,
    postings: Postings,
    /// The last term in which this replica has led, and has restored the stage.
    restored_term: watch::Sender<u64>,
    storing: Arc<Semaphore>,
    copies: Copies,
}

/// One of [`Uploads::arriving`], until it is dropped.
struct Arrival<'a>(&'a Uploads, Arc<(Run, usize)>);

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.0.arriving.lock().retain(|other| !Arc::ptr_eq(other, &self.1));
    }
}

impl Uploads {
    pub fn new(replicas: usize) -> Uploads {
        Uploads {
            arriving: Mutex::default(),
            stage: Mutex::default(),
            postings: Postings::default(),
            restored_term: watch::Sender::default(),
            storing: Arc::new(Semaphore::new(STORING_BYTES)),
            copies: Copies::new(replicas),
        }
    }

    /// Each gateway has room of its own, so nothing that a liar draws out keeps another waiting.
    fn begin(&self, run: Run, bytes: usize) -> Result<Arrival<'_>, Rejection> {
        let mut arriving = self.arriving.lock();
        let own = || arriving.iter().filter(|other| other.0.gateway == run.gateway).map(|other| other.1);
        if own().count() >= MAX_ARRIVING_PIECES || own().sum::<usize>() + bytes > MAX_ARRIVING_BYTES {
            return Err(Rejection::TooMany("pieces of one gateway at once".into()));
        }
        let entry = Arc::new((run, bytes));
        arriving.push(entry.clone());
        Ok(Arrival(self, entry))
    }
}

impl Shared {
    /// Works on the stage and the inbox's tip.
    fn stage<T>(&self, work: impl FnOnce(&mut Stage, &Header) -> T) -> T {
        let (settled, tip) =
            (self.head().map(|head| head.block().tip.position), *self.views.state.borrow().inbox.tip());
        let mut stage = self.uploads.stage.lock();
        stage.expire(settled.unwrap_or_default());
        work(&mut stage, &tip)
    }

    /// A new leader first waits a little for the pieces of those before it.
    pub async fn staged(&self) -> Staged {
        let (term, mut restored) = (self.status().term, self.uploads.restored_term.subscribe());
        timeout(SETTLING_TIME, restored.wait_for(|restored| *restored >= term)).await.ok();
        // In this order, a piece that arrives meanwhile is in one of the two.
        let arriving = self.uploads.arriving.lock().iter().map(|entry| entry.0).collect();
        self.stage(|stage, tip| Staged { tip: *tip, arrived: stage.runs(tip), arriving })
    }

    /// Takes the piece that is the next `length` bytes of `link`.
    ///
    /// It may stop anywhere in those bytes, so a refusal must end the link. The outer error is the link's.
    pub async fn receive_piece(
        self: &Arc<Self>,
        link: &mut Link,
        offer: &Offer,
        length: usize,
    ) -> io::Result<Result<(), Failure>> {
        let (arrival, offered_ms) = match self.admit(offer, length) {
            Ok(admitted) => admitted,
            Err(failure) => return Ok(Err(failure)),
        };
        self.widen(offer.gateway, link.connection());
        let bytes = tokio::select! {
            bytes = link.read_telling(length) => bytes?,
            () = self.tip_reaches(offer.span.first) => return Ok(Err(Rejection::AlreadySettled.into())),
        };
        link.busy(self.take(offer, arrival.1.0.gateway, offered_ms, bytes)).await
    }

    async fn tip_reaches(&self, position: Position) {
        self.views.state.subscribe().wait_for(|state| state.inbox.tip().position() >= position).await.ok();
    }

    fn admit(&self, offer: &Offer, length: usize) -> Result<(Arrival<'_>, u64), Failure> {
        let now_ms = self.leading()?;
        let gateway = {
            let state = self.views.state.borrow();
            let gateway = state.inbox.schedule().id_of(&offer.gateway);
            gateway.ok_or_else(|| Rejection::Invalid("only a gateway of the schedule can upload".into()))?
        };
        if !offer.is_signed(self.base.chain()) {
            return Err(Rejection::Invalid("the offer's signature is wrong".into()).into());
        }
        let run = Run { gateway, span: offer.span };
        self.stage(|stage, tip| self.require_room(stage, tip, run, stage::cost(length as u64, 0)))?;
        Ok((self.uploads.begin(run, length)?, now_ms))
    }

    fn require_room(&self, stage: &Stage, tip: &Header, run: Run, cost: u64) -> Result<(), Rejection> {
        if run.span.first <= tip.position() {
            return Err(Rejection::AlreadySettled);
        }
        let has_room = stage.has_room(tip, (run.gateway, &run.span), cost, self.settings.unposted_bytes);
        has_room.then_some(()).ok_or_else(|| Rejection::TooMany("unposted bytes of one gateway".into()))
    }

    /// Checks a piece, puts it on the stage, and sets its storing going.
    async fn take(
        self: &Arc<Self>,
        offer: &Offer,
        gateway: GatewayId,
        offered_ms: u64,
        bytes: Bytes,
    ) -> Result<(), Failure> {
        let (schedule, copy) = (self.views.state.borrow().inbox.schedule().clone(), bytes.clone());
        let part = Arc::new(blocking(move || describe(&schedule, &decode(&copy)?, gateway, offered_ms)).await?);
        if (part.piece.id.digest, part.span) != (offer.digest, offer.span) {
            return Err(Rejection::Invalid("the piece is not the one that was offered".into()).into());
        }
        let room = self.uploads.storing.clone().acquire_many_owned(bytes.len().max(LEAST_STORING_BYTES) as u32).await;
        let room = room.map_err(|_| unavailable("it is stopping"))?;
        let add = |stage: &mut Stage, tip: &Header| match stage.get(&part.piece.id) {
            Some(_) => Ok(false),
            None => {
                let has_room = self.require_room(stage, tip, Run { gateway, span: part.span }, part.cost());
                has_room.map(|()| stage.add(part.clone()))
            }
        };
        if self.stage(add)? {
            let shared = self.clone();
            self.spawn(async move {
                if let Err(error) = shared.store_part(&part, Ok(bytes)).await {
                    tracing::warn!(%error, "a piece is lost, and has to be uploaded again");
                }
                drop(room);
            });
        }
        Ok(())
    }
}

fn decode(bytes: &[u8]) -> Result<Segment, Rejection> {
    Segment::try_from_slice(bytes).map_err(|error| Rejection::Invalid(format!("a piece is malformed: {error}")))
}

fn describe(schedule: &Schedule, segment: &Segment, gateway: GatewayId, offered_ms: u64) -> Result<Part, Rejection> {
    let span = Span::of(segment).ok_or_else(|| Rejection::Invalid("the piece has no fragment".into()))?;
    let last = segment.fragments[segment.fragments.len() - 1].header().header;
    let mut check = BatchCheck::unposted(last);
    check.add(schedule, segment)?;
    if !segment.certificates.is_sorted_by_key(|certificate| certificate.position()) {
        return Err(Rejection::Invalid("the certificates are out of order".into()));
    }
    let (id, fragments) =
        (PieceId { first: span.first, digest: piece_digest(segment) }, segment.fragments.len() as u32);
    Ok(Part {
        summary: check.so_far(),
        piece: Piece { id, last: last.position(), end_index: last.end_index(), fragments },
        span,
        checkpoint: segment.certificates.last().filter(|_| span.ends_batch).cloned(),
        gateway,
        offered_ms,
        holders: Mutex::default(),
        is_stored: false.into(),
    })
}
