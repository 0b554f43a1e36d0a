//! Having a majority sync each piece, and Raft commit each run of them that reaches a checkpoint.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_ledger_client::wire::Response;
use tidewater_rules::PublicKey;
use tokio::{
    sync::{Mutex, Semaphore, mpsc},
    time::timeout,
};

use super::stage::Part;
use crate::{
    answer::{Failure, unavailable},
    archive::Key,
    peer::Message,
    replica::Shared,
    state::Command,
};

/// The pieces on their way to one replica. One that falls further behind fetches them later.
const WRITES_PER_REPLICA: usize = 16;
/// On a lossy line a new connection often gets through where one has stalled.
const WRITE_ATTEMPTS: usize = 3;
/// While a disk is still at work, the replicas that have failed are tried again this often, since it may hang for good.
const RETRY_FAILED: Duration = Duration::from_secs(5);

pub struct Copies {
    writes: Vec<Semaphore>,
    /// Rises whenever a replica says that it has started, which it may have done on an empty disk.
    starts: Vec<AtomicU64>,
    /// Held from counting a batch's copies until Raft has it.
    committing: Mutex<()>,
}

impl Copies {
    pub fn new(replicas: usize) -> Copies {
        Copies {
            writes: (0..replicas).map(|_| Semaphore::new(WRITES_PER_REPLICA)).collect(),
            starts: (0..replicas).map(|_| AtomicU64::new(0)).collect(),
            committing: Mutex::new(()),
        }
    }
}

impl Shared {
    /// It rises whenever that replica may have started. One that has not told this replica so has rejoined under another leader.
    pub(super) fn starts_of(&self, replica: usize) -> u64 {
        let term = self.journal.image().vote.map_or(0, |vote| vote.leader_id.term);
        self.uploads.copies.starts[replica].load(SeqCst) + term
    }

    /// The replicas that have synced a part, and cannot have started since.
    fn holders(&self, part: &Part) -> BTreeSet<usize> {
        let holders = part.holders.lock().clone().into_iter();
        holders.filter(|(replica, starts)| self.starts_of(*replica) == *starts).map(|(replica, _)| replica).collect()
    }

    /// What this replica has synced so far counts no more. Once this returns, every batch that has counted it is in Raft's
    /// log, where the replica learns that it must fetch the pieces.
    pub async fn note_start(&self, key: &PublicKey) {
        let copies = &self.uploads.copies;
        if let Some(replica) = self.base.genesis().ledger.iter().position(|replica| replica.key == *key) {
            copies.starts[replica].fetch_add(1, SeqCst);
        }
        drop(copies.committing.lock().await);
    }

    /// A part that no majority has synced leaves the stage.
    pub(super) async fn store_part(
        self: &Arc<Self>,
        part: &Arc<Part>,
        bytes: io::Result<Bytes>,
    ) -> Result<(), Failure> {
        let stored = async { self.replicate(part, bytes?).await }.await;
        if stored.is_err() {
            self.stage(|stage| stage.retain(|other| !Arc::ptr_eq(other, part)));
        }
        part.stored.send_replace(true);
        Ok(stored?)
    }

    /// Has the inbox accept the log up to `last` at least, which ends on a checkpoint.
    pub(super) async fn commit(self: &Arc<Self>, last: &Part) -> Result<(), Failure> {
        for part in self.stage(|stage| stage.run(last.summary.tip.hash())).unwrap_or_default() {
            part.stored.subscribe().wait_for(|stored| *stored).await.ok();
        }
        let (copies, majority) = (&self.uploads.copies, self.base.genesis().ledger_majority());
        loop {
            let turn = copies.committing.lock().await;
            if self.views.state.borrow().inbox.tip().position() >= last.piece.last {
                return Ok(());
            }
            let run = self.stage(|stage| stage.batch()).ok_or_else(|| unavailable("an earlier piece is lost"))?;
            let short: Vec<_> = run.iter().filter(|part| self.holders(part).len() < majority).collect();
            if short.is_empty() {
                if let Response::Rejected(rejection) = self.propose(&batch(&run)).await? {
                    return Err(unavailable(&format!("another batch came between: {rejection}")));
                }
                continue;
            }
            drop(turn);
            for part in short {
                self.store_part(part, self.file(Key::Piece(part.piece.id)).await).await?;
            }
        }
    }

    /// Sends a piece to every replica, this one included, and returns once a majority has synced it, however long the disks take.
    async fn replicate(self: &Arc<Self>, part: &Arc<Part>, bytes: Bytes) -> io::Result<()> {
        let genesis = self.base.genesis();
        let (report, mut reports) = mpsc::channel(genesis.ledger.len());
        let (mut writing, mut failure) = (BTreeSet::new(), "too many replicas are starting".to_string());
        let send_to_the_rest = |writing: &mut BTreeSet<usize>| {
            let holders = self.holders(part);
            for replica in (0..genesis.ledger.len()).filter(|replica| !holders.contains(replica)) {
                if writing.insert(replica) {
                    self.spawn(self.clone().keep_writing(replica, part.clone(), bytes.clone(), report.clone()));
                }
            }
        };
        send_to_the_rest(&mut writing);
        while self.holders(part).len() < genesis.ledger_majority() {
            if writing.is_empty() {
                return Err(io::Error::other(format!("no majority has stored a piece: {failure}")));
            }
            match timeout(RETRY_FAILED, reports.recv()).await.ok().flatten() {
                Some((replica, stored)) => {
                    writing.remove(&replica);
                    failure = stored.err().map_or(failure, |error| error.to_string());
                }
                None => send_to_the_rest(&mut writing),
            }
        }
        Ok(())
    }

    async fn keep_writing(
        self: Arc<Self>,
        replica: usize,
        part: Arc<Part>,
        bytes: Bytes,
        report: mpsc::Sender<(usize, io::Result<()>)>,
    ) {
        let _permit = tokio::select! {
            biased;
            permit = self.uploads.copies.writes[replica].acquire() => permit,
            () = report.closed() => return,
        };
        let mut stored = self.write_to(replica, &part, &bytes).await;
        for _ in 1..WRITE_ATTEMPTS {
            if stored.is_err() && !report.is_closed() {
                stored = self.write_to(replica, &part, &bytes).await;
            }
        }
        report.send((replica, stored)).await.ok();
    }

    async fn write_to(&self, replica: usize, part: &Part, bytes: &Bytes) -> io::Result<()> {
        let (id, starts) = (part.piece.id, self.starts_of(replica));
        if replica == self.me {
            self.archive.store(Key::Piece(id), bytes.clone()).await?;
        } else {
            // It shows that it is alive, and sending the piece again would make its disk no faster.
            self.peers.call_within::<()>(Duration::MAX, replica, &Message::Store(id), bytes).await?;
        }
        part.holders.lock().insert(replica, starts);
        Ok(())
    }
}

/// The poster of the last part answers for the run: its checkpoint commits to all of it.
fn batch(run: &[Arc<Part>]) -> Command {
    let mut summary = run[0].summary.clone();
    run[1..].iter().for_each(|part| summary.append(&part.summary));
    let (time_ms, pieces) = (run[run.len() - 1].admitted_ms, run.iter().map(|part| part.piece).collect());
    Command::Inbox { command: tidewater_inbox::Command::Batch(summary).into(), time_ms, pieces }
}
