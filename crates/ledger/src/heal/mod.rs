//! Keeping the files whole: whatever file is missing or damaged is fetched from another replica.

mod census;
mod counted;
mod miss;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tidewater_rules::LedgerStatement;
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep, timeout},
};

pub use self::miss::{Absence, Miss};
use self::{census::Census, counted::Counted};
use crate::{
    files::{Extent, Files, Key, Record, blocking},
    history::{Stores, archived, may_skip, skip_archived},
    peer::{Message, is_refusal},
    raft::replay::Mismatch,
    replica::Shared,
    underway::Underway,
};

const PARALLEL_FETCHES: usize = 8;
const RETRY: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(50);
/// How long an accepted piece may still be on its way from the leader.
const DELIVERY_TIME: Duration = Duration::from_secs(1);
/// A batch can span the whole schedule, after an outage. Older pieces are fetched without a word to the leader.
const RECENT_SLOTS: u64 = 256;
/// The patrol's time for each file, and how many it looks for at once.
const PATROL_PACE: Duration = Duration::from_millis(10);
const PATROL_FILES: u32 = 50;
/// How often a replica that lacks much looks for an archive to go on from.
const SKIP_EVERY: Duration = Duration::from_secs(5);
pub const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3_600);
/// How the error begins for a file that a replica may have, and fails to read. Other replicas get only its text.
const UNREADABLE: &str = "a replica's disk fails to read";

fn is_unreadable(error: &io::Error) -> bool {
    error.to_string().starts_with(UNREADABLE)
}

pub struct Healing {
    pub census: Mutex<Census>,
    healed: AtomicU64,
    /// The replica that gave the last file.
    source: AtomicUsize,
    fetches: Semaphore,
    /// The files that it is about to fetch, or is fetching.
    mending: Underway<Key>,
    /// The scrub has yet to read the blocks up to this one for the first time since the start.
    unchecked: AtomicU64,
    /// A file could not be read, so the census may have work.
    has_missed: Notify,
}

impl Healing {
    pub fn new(floor: Extent, found_height: u64) -> Healing {
        let (fetches, mut census) = (Semaphore::new(PARALLEL_FETCHES), Census::default());
        census.raise_floor(floor);
        let (healed, source, mending, has_missed) = Default::default();
        Healing {
            census: Mutex::new(census),
            healed,
            source,
            fetches,
            mending,
            unchecked: found_height.into(),
            has_missed,
        }
    }

    pub fn unchecked(&self) -> u64 {
        self.unchecked.load(Relaxed)
    }

    pub fn whole(&self) -> u64 {
        self.census.lock().whole()
    }

    pub fn healed(&self) -> u64 {
        self.healed.load(Relaxed)
    }
}

impl Shared {
    pub async fn ask_others(&self, key: Key, is_worth_asking: impl Fn(usize) -> bool) -> Result<Bytes, Miss> {
        let mut sources = Vec::from_iter(self.peers.others().filter(|replica| is_worth_asking(*replica)));
        sources.sort_by_key(|&replica| replica != self.healing.source.load(Relaxed));
        let (mut refusals, mut unreadable) = (0, None);
        for replica in sources {
            match self.peers.call(replica, &Message::Fetch(key), &[]).await {
                Ok(((), bytes)) => {
                    self.healing.source.store(replica, Relaxed);
                    return Ok(bytes);
                }
                Err(error) => {
                    refusals += usize::from(is_refusal(&error));
                    unreadable = Some(error).filter(is_unreadable).or(unreadable);
                }
            }
        }
        let absence = match unreadable {
            _ if refusals < self.peers.others().count() => Absence::Unknown,
            Some(_) => Absence::Unreadable,
            None => Absence::Lost,
        };
        let error = unreadable.unwrap_or_else(|| io::Error::other(format!("no replica in reach has {key:?}")));
        Err(Miss { error, absence })
    }

    /// Fetches a file that should be here, and says how storing it went.
    pub async fn fetch(&self, key: Key) -> io::Result<(Bytes, io::Result<()>)> {
        let is_settled = self.head().is_some_and(|head| Extent::of(&head).has(key));
        let bytes = match self.ask_others(key, |_| true).await.map_err(|miss| miss.error) {
            Err(error) if is_settled => archived(self, key).await.map_err(|_| error)?,
            bytes => bytes?,
        };
        let stored = self.files.store(key, bytes.clone()).await;
        self.healing.healed.fetch_add(stored.is_ok().into(), Relaxed);
        Ok((bytes, stored))
    }

    /// A file for another replica, which may have no archive or another.
    pub async fn file_for_peer(&self, key: Key) -> io::Result<Bytes> {
        match self.own_file(key).await {
            Ok(Some(bytes)) => Ok(bytes),
            own if self.history.floor().has(key) => archived(self, key).await.map_err(|next| own.err().unwrap_or(next)),
            own => own.and(Err(io::ErrorKind::NotFound.into())),
        }
    }

    /// A file that should exist, from here alone. `None` if it is missing or damaged.
    async fn own_file(&self, key: Key) -> io::Result<Option<Bytes>> {
        let bytes = self.files.try_load(key).await;
        if !matches!(bytes, Ok(Some(_))) {
            self.note_unreadable(key, self.files.doubts(key));
        }
        bytes.map_err(|error| io::Error::other(format!("{UNREADABLE} {}: {error}", key.name())))
    }

    /// A file that should exist, from wherever it is.
    pub async fn file(&self, key: Key) -> io::Result<Bytes> {
        let own = match self.own_file(key).await {
            Ok(Some(bytes)) => return Ok(bytes),
            _ if !self.history.floor().has(key) => return Ok(self.fetch(key).await?.0),
            own => own.err(),
        };
        match archived(self, key).await {
            // What the archives have lost is not called lost while a disk that fails may have the last copy.
            Err(error) => self
                .ask_replicas(key)
                .await
                .map_err(|miss| own.or(Some(miss.error).filter(is_unreadable)).unwrap_or(error)),
            bytes => bytes,
        }
    }

    pub async fn decoded<T: BorshDeserialize>(&self, key: Key) -> io::Result<T> {
        T::try_from_slice(&self.file(key).await?)
    }

    async fn absent(&self, mut keys: Vec<Key>) -> Vec<Key> {
        let files = self.files.clone();
        blocking(move || {
            keys.retain(|key| !files.holds(*key));
            keys
        })
        .await
    }

    /// The leader may still be sending a recent piece. Fetching it too would fill a thin line, and make the next piece late as well.
    async fn let_leader_finish(&self, key: Key) {
        let tip = self.views.state.borrow().inbox.tip().slot;
        if let Key::Piece(id) = key
            && tip.since(id.first.slot) < RECENT_SLOTS
            && let Some(leader) = self.status().leader.map(|leader| leader as usize).filter(|leader| *leader != self.me)
            && self.contacts.lock().heard(Instant::now().into_std()).contains(&(leader as u64))
        {
            self.peers.call::<()>(leader, &Message::AwaitPiece(id), &[]).await.ok();
        }
    }

    /// Gets every one of these files that it can.
    async fn mend(&self, keys: Vec<Key>) -> io::Result<()> {
        let mend = async |key| {
            let _mending = self.healing.mending.claim(key).await;
            self.let_leader_finish(key).await;
            let _turn = self.healing.fetches.acquire().await;
            match self.files.load(key).await {
                Some(_) if !self.files.doubts(key) => Ok(Ok(())),
                Some(bytes) => Ok(self.files.store(key, bytes).await),
                None => self.fetch(key).await.map(|(_, stored)| stored),
            }
        };
        let (mut attempts, mut outcome) = (stream::iter(keys).map(mend).buffer_unordered(PARALLEL_FETCHES), Ok(()));
        while let Some(attempt) = attempts.next().await {
            match attempt {
                // A disk that has refused one file would refuse the rest.
                Ok(stored) => stored?,
                Err(not_found) => outcome = Err(not_found),
            }
        }
        outcome
    }

    /// Reads a record without telling the census, which would begin again for each one that it has to fetch itself.
    async fn record(&self, height: u64) -> io::Result<Record> {
        let key = Key::Block(height);
        match self.files.load(key).await {
            Some(bytes) => Record::try_from_slice(&bytes),
            None => Record::try_from_slice(&self.fetch(key).await?.0),
        }
    }

    async fn complete(&self, height: u64) -> io::Result<Extent> {
        let floor = self.history.floor();
        let (before, parent) = match height - 1 {
            below if below < floor.height => return Ok(floor.extent()),
            below if below == floor.height => (floor.extent(), floor.hash),
            below => self.record(below).await.map(|parent| (Extent::of(&parent), parent.block().hash()))?,
        };
        let record = self.record(height).await?;
        if parent != record.block().parent {
            let mismatch =
                Mismatch::Replay(format!("the data folder's block {height} does not follow its block {}", height - 1));
            self.views.mismatch.send_replace(Some(mismatch.clone()));
            return Err(mismatch.into());
        }
        let (extent, missing) = (Extent::of(&record), self.absent(record.files(before.epoch)).await);
        if !missing.is_empty() {
            self.healing.census.lock().note_incomplete(height);
        }
        let files = self.files.clone();
        // What cannot be removed takes room until the next start, and harms nothing else.
        blocking(move || files.sweep(before.tip, &record)).await.ok();
        self.mend(missing).await.map(|()| extent)
    }

    /// The files of a block, as far as the records here tell.
    async fn own_files(&self, height: u64) -> Option<Vec<Key>> {
        let (files, floor) = (self.files.clone(), self.history.floor().extent());
        let listed = blocking(move || list_files(&files, floor, height)).await;
        listed.inspect_err(|key| self.note_unreadable(*key, self.files.doubts(*key))).ok()
    }

    fn note_unreadable(&self, key: Key, damaged: bool) {
        self.healing.census.lock().note_unreadable(key, damaged);
        self.healing.has_missed.notify_one();
    }

    /// The last signed block's height, and the pieces that have been accepted since.
    fn pending(&self) -> (u64, Vec<Key>) {
        let state = self.views.state.borrow();
        let height = state.latest.as_ref().map_or(0, |record| record.block().height);
        (height, state.pending_pieces().map(|piece| Key::Piece(piece.id)).collect())
    }
}

/// Makes sure of the pieces that the ledger has accepted and not sealed yet.
pub async fn fill_pending(shared: Arc<Shared>) {
    while !shared.status().ready {
        sleep(POLL).await;
    }
    let reach = shared.standing().reach;
    let applied = || shared.raft()?.metrics().borrow_watched().last_applied;
    while applied() < reach {
        sleep(POLL).await;
    }
    let (mut height, mut due) = shared.pending();
    loop {
        let missing = shared.absent(due).await;
        shared.healing.census.lock().note_pending(height, missing.is_empty());
        if missing.is_empty() {
            (height, due) = shared.pending();
            sleep(DELIVERY_TIME).await;
        } else {
            if shared.mend(missing).await.is_err() {
                sleep(RETRY).await;
            }
            (height, due) = shared.pending();
        }
    }
}

/// Goes through the blocks from the floor, or from the last that was [counted], then follows the head, and makes sure that each has all its files.
pub async fn fill(shared: Arc<Shared>) {
    let (files, floor) = (shared.files.clone(), shared.history.floor().extent());
    // A note that fails once must not be believed later, when its packs have been filled again in part.
    let read = move || Counted::read(&files, floor).or_else(|| files.remove(Key::Counted).ok().and(None));
    let counted = blocking(read).await.unwrap_or_default();
    shared.healing.census.lock().resume(counted.extent);
    shared.spawn(counted::keep(shared.clone(), counted));
    let (mut head, mut warned, mut next_skip) = (shared.views.head.subscribe(), false, Instant::now());
    loop {
        head.mark_unchanged();
        let height = shared.height();
        if Instant::now() >= next_skip && may_skip(&*shared).await {
            skip_archived(&*shared).await;
            next_skip = Instant::now() + SKIP_EVERY;
        }
        let round = shared.healing.census.lock().next_round(height);
        if round.is_empty() {
            warned = false;
            tokio::select! {
                _ = head.changed() => {}
                () = shared.healing.has_missed.notified() => {}
            }
        }
        let mut failed = false;
        for (height, outcome) in
            join_all(round.iter().map(async |&height| (height, shared.complete(height).await))).await
        {
            failed |= outcome.is_err();
            if let Err(error) = &outcome
                && !std::mem::replace(&mut warned, true)
            {
                tracing::warn!(%error, height, "a block's data is incomplete on this replica");
            }
            shared.healing.census.lock().note_examined(height, outcome.ok());
        }
        if failed {
            sleep(RETRY).await;
        }
    }
}

/// Looks for the files that were counted, round after round, since they can be removed while the replica runs.
pub async fn patrol(shared: Arc<Shared>) {
    let mut height = 0;
    loop {
        let (files, whole, floor) = (shared.files.clone(), shared.healing.whole(), shared.history.floor().extent());
        height = floor.height.max(height);
        let look = move || {
            let (mut count, mut missing) = (0, Vec::new());
            while height < whole && count < PATROL_FILES {
                height += 1;
                let listed = list_files(&files, floor, height);
                let keys = listed.inspect_err(|key| missing.push((*key, files.doubts(*key)))).unwrap_or_default();
                count += 2 + keys.len() as u32;
                missing.extend(keys.into_iter().filter(|key| !files.holds(*key)).map(|key| (key, false)));
            }
            (height, count, missing)
        };
        let (reached, count, missing) = blocking(look).await;
        missing.into_iter().for_each(|(key, damaged)| shared.note_unreadable(key, damaged));
        height = if reached < whole { reached } else { 0 };
        sleep(PATROL_PACE * count.max(PATROL_FILES)).await;
    }
}

/// The files of a block above `floor`, or the record that cannot be read.
fn list_files(files: &Files, floor: Extent, height: u64) -> Result<Vec<Key>, Key> {
    let read = |height| files.decode::<Record>(Key::Block(height)).ok_or(Key::Block(height));
    let epoch = match height - 1 {
        below if below < floor.height => return Ok(Vec::new()),
        below if below == floor.height => floor.epoch,
        below => read(below)?.head.epoch,
    };
    Ok(read(height)?.files(epoch))
}

/// Reads the files back from the newest block to the oldest. What is damaged becomes the census's to replace.
pub async fn scrub(shared: Arc<Shared>) {
    let mut top = shared.standing().height;
    loop {
        let mut skipped = None;
        for height in (1..=top).rev().take_while(|height| *height > shared.history.floor().height) {
            let keys = shared.own_files(height).await;
            skipped = skipped.or(keys.is_none().then_some(height));
            for key in keys.unwrap_or_default() {
                let bytes = shared.own_file(key).await.ok().flatten().map_or(0, |bytes| bytes.len());
                sleep(Duration::from_secs_f64(bytes as f64 / shared.settings.scrub_bytes_per_s as f64)).await;
            }
            shared.healing.unchecked.fetch_min(skipped.unwrap_or(height - 1), Relaxed);
        }
        shared.healing.unchecked.fetch_min(skipped.unwrap_or(0), Relaxed);
        let records_are_back = async {
            while skipped.is_none_or(|height| shared.healing.whole() < height) {
                sleep(RETRY).await;
            }
        };
        timeout(SCRUB_EVERY, records_are_back).await.ok();
        top = shared.height();
    }
}
