//! Raft's vote, log and snapshot, in memory and in one file.
//!
//! The file starts with a whole [`Image`] and goes on with changes, one frame for each sync. Any prefix of it is thus a
//! state that the replica was once in, and a crash can tear only the last frame. A purge writes the file anew.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::RangeBounds,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
};

use bytes::Bytes;
use openraft::{
    LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::link::invalid;
use tidewater_rules::Hash;
use tidewater_store::{Disk, DiskFile, Mode};
use tokio::sync::oneshot;

use super::{Entry, LogId, SnapshotMeta, Types, Vote};
use crate::frame::{self, Unreadable};

/// About how many bytes of entries go to a peer in one message.
const MESSAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Image {
    /// Names the chain and the replica that this journal belongs to. `None` in a blank one.
    pub owner: Option<Hash>,
    pub vote: Option<Vote>,
    /// The replica helps to elect nobody, itself included, whose log ends below this.
    pub floor: Option<LogId>,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Image(Box<Image>),
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Snapshot(SnapshotMeta, Bytes),
}

impl Image {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Image(image) => *self = *image,
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => self.entries.extend(entries.into_iter().map(|e| (e.log_id.index, e))),
            Change::TruncateAfter(last) => drop(self.entries.split_off(&last.map_or(0, |last| last.index + 1))),
            // A snapshot that was being built can finish after a newer one was installed.
            Change::Snapshot(meta, _) if self.snapshot_id() > meta.last_log_id => {}
            Change::Snapshot(meta, bytes) => self.snapshot = Some((meta, bytes)),
        }
    }

    fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    fn snapshot_id(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id)
    }

    /// The highest entry that this replica holds or may once have acknowledged.
    pub fn reach(&self) -> Option<LogId> {
        self.last_log_id().max(self.snapshot_id()).max(self.floor)
    }
}

/// For each replica, the most frames that it is known to have synced. They expose a disk that has gone back in time.
pub type Marks = Vec<u64>;

struct Job {
    change: Option<Change>,
    done: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone)]
pub struct Journal {
    image: Arc<Mutex<Image>>,
    marks: Arc<Mutex<Marks>>,
    /// Raft has a bounded number of writes outstanding, which bounds this queue.
    jobs: mpsc::Sender<Job>,
}

/// A journal that is missing or damaged, in more than its last frame, reads as blank.
fn read(disk: &dyn Disk, path: &Path) -> io::Result<(Image, Marks)> {
    let bytes = match disk.read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    let (mut image, mut marks, mut rest) = (Image::default(), Marks::new(), &bytes[..]);
    loop {
        match frame::payload(rest) {
            Ok(payload) => {
                let changes: Vec<Change>;
                (marks, changes) = postcard::from_bytes(&rest[payload.clone()]).map_err(invalid)?;
                changes.into_iter().for_each(|change| image.apply(change));
                rest = &rest[payload.end..];
            }
            Err(Unreadable::Version(version)) => {
                return Err(invalid(format!("{} has the unknown format version {version}", path.display())));
            }
            Err(Unreadable::Damaged) if (1..rest.len()).any(|at| frame::payload(&rest[at..]).is_ok()) => {
                tracing::warn!(path = %path.display(), "the Raft journal is damaged, so the replica starts blank");
                return Ok(Default::default());
            }
            Err(Unreadable::Damaged) => return Ok((image, marks)),
        }
    }
}

impl Journal {
    /// Reads the journal of replica `me` of `replicas`. The first change must be a [`Change::Image`].
    ///
    /// `keep` is dropped once every handle is gone and the last write has ended.
    pub fn open(
        disk: Arc<dyn Disk>,
        path: PathBuf,
        (me, replicas): (usize, usize),
        keep: impl Send + 'static,
    ) -> io::Result<Journal> {
        let (image, mut marks) = read(&*disk, &path)?;
        marks.resize(replicas, 0);
        let (marks, (jobs, queue)) = (Arc::new(Mutex::new(marks)), mpsc::channel());
        let writer = Writer { disk, path, me, marks: marks.clone(), file: None };
        thread::Builder::new().name("ledger-journal".into()).spawn(move || {
            writer.run(queue);
            drop(keep);
        })?;
        Ok(Journal { image: Arc::new(Mutex::new(image)), marks, jobs })
    }

    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock()
    }

    pub fn marks(&self) -> MutexGuard<'_, Marks> {
        self.marks.lock()
    }

    fn queue(&self, change: impl FnOnce(&Image) -> Option<Change>, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        // Queued under the lock, so that memory and file see changes in one order.
        let mut image = self.image();
        let change = change(&image);
        if let Some(change) = &change {
            image.apply(change.clone());
        }
        self.jobs.send(Job { change, done: Box::new(done) }).expect("the writer outlives every handle");
    }

    /// Makes a change, if any, and waits until it and all before it are on disk.
    pub async fn write(&self, change: impl FnOnce(&Image) -> Option<Change>) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.queue(change, |result| drop(done.send(result)));
        result.await.map_err(io::Error::other)?
    }

    /// Edits the image and writes the file anew, which also ends an earlier failure.
    pub async fn rewrite(&self, edit: impl FnOnce(&mut Image)) -> io::Result<()> {
        self.write(|image| {
            let mut image = Box::new(image.clone());
            edit(&mut image);
            Some(Change::Image(image))
        })
        .await
    }
}

struct Writer {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    me: usize,
    marks: Arc<Mutex<Marks>>,
    /// The file and its length. `None` before the first image and after a failure.
    file: Option<(Arc<dyn DiskFile>, u64)>,
}

impl Writer {
    fn run(mut self, queue: mpsc::Receiver<Job>) {
        while let Ok(first) = queue.recv() {
            let mut jobs: Vec<Job> = [first].into_iter().chain(queue.try_iter()).collect();
            let changes: Vec<Change> = jobs.iter_mut().filter_map(|job| job.change.take()).collect();
            let result = if changes.is_empty() { Ok(()) } else { self.write(&changes) };
            for job in jobs {
                (job.done)(result.as_ref().map(drop).map_err(|error| io::Error::new(error.kind(), error.to_string())));
            }
        }
    }

    fn write(&mut self, changes: &[Change]) -> io::Result<()> {
        let open = self.file.take();
        let image = changes.iter().rposition(|change| matches!(change, Change::Image(_)));
        let mut marks = self.marks.lock().clone();
        marks[self.me] += 1;
        let frame = frame::wrap(&postcard::to_stdvec(&(&marks, &changes[image.unwrap_or(0)..])).map_err(invalid)?);
        let (file, length) = if image.is_some() {
            self.disk.replace(&self.path, &frame)?;
            (self.disk.open(&self.path, Mode::Write)?, 0)
        } else {
            let (file, length) = open.ok_or_else(|| io::Error::other("an earlier write to the journal failed"))?;
            file.write_at(length, &frame)?;
            file.sync()?;
            (file, length)
        };
        self.file = Some((file, length + frame.len() as u64));
        self.marks.lock()[self.me] += 1;
        Ok(())
    }
}

impl RaftLogReader<Types> for Journal {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.image().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (image, mut bytes) = (self.image(), 0);
        let entries = image.entries.range(start..end.max(start)).map(|(_, entry)| entry).take_while(|entry| {
            let fits = bytes < MESSAGE_BYTES;
            if let openraft::EntryPayload::Normal(command) = &entry.payload {
                bytes += command.0.len();
            }
            fits
        });
        Ok(entries.cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.image().vote)
    }
}

impl RaftLogStorage<Types> for Journal {
    type LogReader = Journal;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image();
        Ok(LogState { last_purged_log_id: image.purged, last_log_id: image.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Journal {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(|_| Some(Change::Vote(*vote))).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        self.queue(|_| Some(Change::Append(entries.into_iter().collect())), |result| callback.io_completed(result));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(|_| Some(Change::TruncateAfter(last))).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let purged = |image: &Image| {
            let mut image = Box::new(image.clone());
            (image.entries, image.purged) = (image.entries.split_off(&(last.index + 1)), Some(last));
            Some(Change::Image(image))
        };
        // Nothing depends on a purge being durable. If it fails, the next write fails too.
        self.queue(purged, drop);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_store::OsDisk;

    use super::*;

    #[tokio::test]
    async fn a_torn_tail_keeps_the_rest_and_other_damage_keeps_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("raft");
        let mut journal = Journal::open(Arc::new(OsDisk), path.clone(), (0, 3), ()).unwrap();
        assert!(journal.save_vote(&Vote::new(1, 0)).await.is_err());
        journal.rewrite(|image| image.owner = Some(Hash::ZERO)).await.unwrap();
        journal.save_vote(&Vote::new(2, 0)).await.unwrap();
        let last_frame = std::fs::read(&path).unwrap().len();
        journal.save_vote(&Vote::new(3, 0)).await.unwrap();
        let whole = std::fs::read(&path).unwrap();
        let reread = |bytes: &[u8]| {
            std::fs::write(&path, bytes).unwrap();
            let (image, marks) = read(&OsDisk, &path).unwrap();
            (image.vote, marks.first().copied())
        };
        assert_eq!(reread(&whole), (Some(Vote::new(3, 0)), Some(3)));
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 4;
            if at < last_frame {
                assert_eq!(reread(&flipped), (None, None));
            } else {
                assert_eq!(reread(&flipped), (Some(Vote::new(2, 0)), Some(2)));
                assert_eq!(reread(&whole[..at]), (Some(Vote::new(2, 0)), Some(2)));
            }
        }
    }
}
