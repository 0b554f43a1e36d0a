//! Taking in a batch: its pieces are checked here, once, and synced on a majority before Raft hears of it.

use std::{io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_inbox::{BatchCheck, Posting, Rejection};
use tidewater_ledger_client::{
    link::{Link, MAX_REQUEST, invalid},
    wire::{Request, Response},
};
use tidewater_rules::{Hash, Header, Schedule, Segment, Slot, encode};
use tokio::{
    sync::{Semaphore, mpsc, oneshot, watch},
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    archive::{Key, Piece, PieceId, blocking},
    peer::Message,
    replica::Shared,
    serve::Failure,
    state::Command,
};

/// One leader cannot crowd out the next.
const UPLOADS_PER_SLOT: usize = 2;
const MAX_PIECES: usize = 1_024;
/// The pieces of one upload that are being checked or stored.
const PIECES_IN_FLIGHT: usize = 8;
/// The pieces on their way to one replica. One that falls further behind fetches them later.
const WRITES_PER_REPLICA: usize = 16;
/// An upload has this long, and a microsecond more for each [`BYTES_PER_MICROSECOND`].
const UPLOAD_TIME: Duration = Duration::from_secs(8);
const BYTES_PER_MICROSECOND: u64 = 4;
/// How long the next leader waits for its predecessor's upload.
const HANDOVER: Duration = Duration::from_secs(1);

pub struct Uploads {
    /// The slot of each upload under way.
    running: watch::Sender<Vec<Slot>>,
    writes: Vec<Semaphore>,
}

struct Running<'a>(&'a Uploads, Slot);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.running.send_modify(|slots| {
            slots.swap_remove(slots.iter().position(|slot| *slot == self.1).expect("it was added"));
        });
    }
}

impl Uploads {
    pub fn new(replicas: usize) -> Uploads {
        let writes = (0..replicas).map(|_| Semaphore::new(WRITES_PER_REPLICA)).collect();
        Uploads { running: watch::Sender::default(), writes }
    }

    fn begin(&self, slot: Slot) -> Option<Running<'_>> {
        let add = |slots: &mut Vec<Slot>| {
            let room = slots.iter().filter(|other| **other == slot).count() < UPLOADS_PER_SLOT;
            slots.extend(room.then_some(slot));
            room
        };
        self.running.send_if_modified(add).then(|| Running(self, slot))
    }

    /// Waits a little for the uploads under way, after which a batch from the present tip would be refused.
    pub async fn quiet(&self) {
        timeout(HANDOVER, self.running.subscribe().wait_for(Vec::is_empty)).await.ok();
    }
}

/// Runs one upload. The outer error is the connection's.
pub async fn receive(shared: &Arc<Shared>, link: &mut Link, posting: Posting) -> io::Result<Result<Response, Failure>> {
    let admit = async {
        let now = shared.leading()?;
        let schedule = {
            let state = shared.views.state.borrow();
            state.inbox.wants(&posting, now)?;
            state.inbox.schedule().clone()
        };
        let (slot, copy) = (posting.slot, schedule.clone());
        let check = blocking(move || BatchCheck::new(&copy, &posting)).await?;
        let running = shared.uploads.begin(slot).ok_or(Rejection::TooMany("uploads for one slot".into()))?;
        Ok((schedule, check, running))
    };
    let (schedule, check, _running) = match link.busy(admit).await? {
        Ok(admitted) => admitted,
        Err(failure) => return Ok(Err(failure)),
    };
    link.send(&encode(&Response::Ready), &[]).await?;

    // Pieces are decoded and stored side by side, while the check is handed from each to the next.
    let (first, mut turn) = oneshot::channel();
    first.send(check).ok();
    let (mut tasks, mut results, mut deadline) = (JoinSet::new(), Vec::new(), Instant::now() + UPLOAD_TIME);
    loop {
        let (head, body) = timeout_at(deadline, link.receive(UPLOAD_TIME, MAX_REQUEST)).await??;
        let number = results.len() + tasks.len();
        match Request::try_from_slice(&head)? {
            Request::Piece if number < MAX_PIECES => {}
            Request::End => break,
            _ => return Err(invalid("an upload has room only for its pieces")),
        }
        deadline += Duration::from_micros(body.len() as u64 / BYTES_PER_MICROSECOND);
        let (pass_on, next_turn) = oneshot::channel();
        let taking = take(shared.clone(), schedule.clone(), body, std::mem::replace(&mut turn, next_turn), pass_on);
        tasks.spawn(async move { (number, taking.await) });
        if tasks.len() >= PIECES_IN_FLIGHT {
            results.extend(link.busy(tasks.join_next()).await?.transpose()?);
        }
    }
    let finish = async {
        results.extend(tasks.join_all().await);
        results.sort_by_key(|(number, _)| *number);
        let (pieces, ends): (Vec<Piece>, Vec<bool>) = results.into_iter().map(|(_, r)| r).collect::<Result<_, _>>()?;
        let summary = turn.await.map_err(io::Error::other)?.finish()?;
        if ends.last() != Some(&true) {
            return Err(Rejection::Invalid("the last piece lacks the batch's checkpoint".into()).into());
        }
        let command = tidewater_inbox::Command::Batch(summary);
        Ok(shared.propose(&Command::Inbox { command: command.into(), time_ms: shared.leading()?, pieces }).await?)
    };
    link.busy(finish).await
}

/// Checks and stores one piece, and says whether it ends on a checkpoint.
async fn take(
    shared: Arc<Shared>,
    schedule: Schedule,
    bytes: Bytes,
    turn: oneshot::Receiver<BatchCheck>,
    pass_on: oneshot::Sender<BatchCheck>,
) -> Result<(Piece, bool), Failure> {
    let copy = bytes.clone();
    let segment = blocking(move || Segment::try_from_slice(&copy)).await;
    let segment = segment.map_err(|error| Rejection::Invalid(format!("a piece is malformed: {error}")))?;
    let mut check = turn.await.map_err(io::Error::other)?;
    let described = blocking(move || {
        check.add(&schedule, &segment)?;
        if !segment.certificates.is_sorted_by_key(|certificate| certificate.position()) {
            return Err(Rejection::Invalid("the certificates are out of order".into()));
        }
        pass_on.send(check).ok();
        Ok(describe(&segment))
    });
    let (piece, ends) = described.await?;
    replicate(&shared, piece.id, bytes).await?;
    Ok((piece, ends))
}

/// `segment` has passed the inbox's check, so it is not empty.
fn describe(segment: &Segment) -> (Piece, bool) {
    let headers: Vec<_> = segment.fragments.iter().map(|fragment| fragment.header()).collect();
    let last: &Header = headers[headers.len() - 1];
    let id =
        PieceId { first: headers[0].position(), digest: Hash::tagged("piece", &(&headers, &segment.certificates)) };
    let ends = segment.certificates.last().is_some_and(|c| c.is_checkpoint() && c.position() == last.position());
    (Piece { id, last: last.position(), end_index: last.end_index(), fragments: headers.len() as u32 }, ends)
}

/// Sends a piece to every replica, this one included, and returns once a majority has synced it.
async fn replicate(shared: &Arc<Shared>, id: PieceId, bytes: Bytes) -> io::Result<()> {
    let genesis = shared.base.genesis();
    let (report, mut reports) = mpsc::channel(genesis.ledger.len());
    for replica in 0..genesis.ledger.len() {
        let (own, bytes, report) = (shared.clone(), bytes.clone(), report.clone());
        shared.spawn(async move {
            let _permit = tokio::select! {
                biased;
                permit = own.uploads.writes[replica].acquire() => permit,
                () = report.closed() => return,
            };
            let stored = if replica == own.me {
                own.archive.store(Key::Piece(id), bytes).await
            } else {
                own.peers.call(replica, &Message::Store(id), &bytes).await.map(|((), _)| ())
            };
            report.send(stored).await.ok();
        });
    }
    drop(report);
    let (mut missing, mut failure) = (genesis.ledger_majority(), None);
    while let Some(stored) = reports.recv().await {
        match stored {
            Ok(()) if missing == 1 => return Ok(()),
            Ok(()) => missing -= 1,
            Err(error) => failure = Some(error.to_string()),
        }
    }
    Err(io::Error::other(format!("no majority has stored a piece: {}", failure.unwrap_or_default())))
}
