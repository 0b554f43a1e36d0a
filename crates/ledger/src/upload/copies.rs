//! Having a majority sync each piece.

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
use tidewater_rules::PublicKey;
use tokio::{
    sync::{Mutex, Semaphore, mpsc},
    time::timeout,
};

use super::stage::Part;
use crate::{
    files::{Key, PieceId},
    peer::Message,
    replica::Shared,
    underway::Underway,
};

/// The pieces on their way to one replica. One that falls further behind fetches them later.
const WRITES_PER_REPLICA: usize = 48;
/// On a lossy line a new connection often gets through where one has stalled.
const WRITE_ATTEMPTS: usize = 3;
/// While a disk is still at work, the replicas that have failed are tried again this often, since it may hang for good.
const RETRY_FAILED: Duration = Duration::from_secs(5);

pub struct Copies {
    writes: Vec<Semaphore>,
    /// By replica, those that are being sent or synced.
    sending: Underway<(usize, PieceId)>,
    /// Rises whenever a replica says that it has started, which it may have done on an empty disk.
    starts: Vec<AtomicU64>,
    /// Held from counting a batch's copies until Raft has it.
    pub committing: Mutex<()>,
}

impl Copies {
    pub fn new(replicas: usize) -> Copies {
        Copies {
            writes: (0..replicas).map(|_| Semaphore::new(WRITES_PER_REPLICA)).collect(),
            sending: Underway::default(),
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
    pub(super) fn holders(&self, part: &Part) -> BTreeSet<usize> {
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

    /// Waits while this replica is sending a piece to the one with this key. Once a piece is in a batch, no sending of it begins.
    pub async fn until_sent(&self, key: &PublicKey, piece: PieceId) {
        if let Some(replica) = self.base.genesis().ledger.iter().position(|replica| replica.key == *key) {
            self.uploads.copies.sending.until_over((replica, piece)).await;
        }
    }

    /// A part that no majority has synced leaves the stage.
    pub(super) async fn store_part(self: &Arc<Self>, part: &Arc<Part>, bytes: io::Result<Bytes>) -> io::Result<()> {
        let stored = async { self.replicate(part, bytes?).await }.await;
        stored.inspect_err(|_| self.stage(|stage, _| stage.remove(&part.piece.id)))?;
        part.is_stored.store(true, SeqCst);
        self.uploads.postings.changed.notify_one();
        Ok(())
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
        let _sending = self.uploads.copies.sending.claim((replica, part.piece.id)).await;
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
            self.files.store(Key::Piece(id), bytes.clone()).await?;
        } else {
            // It shows that it is alive, and sending the piece again would make its disk no faster.
            self.peers.call_within::<()>(Duration::MAX, replica, &Message::Store(id), bytes).await?;
        }
        part.holders.lock().insert(replica, starts);
        Ok(())
    }
}
