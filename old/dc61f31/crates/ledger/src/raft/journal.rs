//! Raft's vote, log and snapshot, in memory and in one file.
//!
//! The file starts with a whole [`Image`] and goes on with changes, one frame for each sync. Any prefix of it is thus a
//! state that the replica was once in, and a crash can tear only the last frame. A purge writes the file anew.
//!
//! A bad frame is a torn one unless a good one follows. Users choose some bytes of an entry, such as the key that they
//! pay, and these can form a frame. So each payload ends in a random salt, which never leaves the disk.
//!
//! Zeros before the salt fill a frame up to whole blocks. A power cut can garble a block that is being written, and would
//! otherwise take the end of the frame before with it, which would pass for a torn one.
//!
//! Raft is told at once that a vote is saved, so that a candidate and its voters sync side by side. Whatever relies on a vote
//! must wait for [`Journal::vote_is_synced`]: each answer to another replica's Raft node, and each vote that a candidate gets.

use std::{
    fmt::Debug,
    io,
    ops::RangeBounds,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use openraft::{
    LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::{Mutex, MutexGuard};
use tidewater_ledger_client::link::invalid;
use tidewater_rules::Hash;
use tidewater_store::{BLOCK_BYTES, Disk, DiskFile, Mode, is_damage};
use tokio::sync::{Semaphore, oneshot, watch};

use super::{
    Entry, LogId, Types, Vote,
    image::{Change, Image},
    stall::STALLED_AFTER,
};
use crate::frame::{self, Unreadable};

/// About how many bytes of entries go to a peer in one message.
const MESSAGE_BYTES: usize = 2 << 20;
/// Raft does not wait for an append's sync. Past this many it is made to, and a leader then falls silent.
const UNSYNCED_APPENDS: usize = 4_096;
pub const SALT_BYTES: usize = 16;

/// Each frame starts with these counts, which version 0.1.0 kept of the replicas' writes. They are now empty.
pub type Marks = Vec<u64>;

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

struct Job {
    change: Change,
    /// `None` if the change needs no sync of its own, and goes with the next.
    done: Option<Done>,
}

#[derive(Clone)]
pub struct Journal {
    image: Arc<Mutex<Image>>,
    jobs: mpsc::Sender<Job>,
    /// It bounds `jobs`: appends and new votes take from it, and every other change follows one of those or is awaited.
    append_room: Arc<Semaphore>,
    disk: Arc<dyn Disk>,
    /// The file that gave a read error at the start.
    unreadable: Option<Arc<Path>>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Progress {
    /// When the write began that is under way.
    began: Option<Instant>,
    /// Why the last one failed.
    failure: Option<io::Error>,
    synced_vote: Option<Vote>,
    /// When a new vote last reached the disk, or its candidate was known to have won.
    voted_at: Option<Instant>,
}

impl Progress {
    /// Whether its candidate has won need not be remembered.
    fn has_synced(&self, vote: Option<Vote>) -> bool {
        self.synced_vote.map(|vote| vote.leader_id) >= vote.map(|vote| vote.leader_id)
    }

    fn note_write(&mut self, changes: &[Change], result: &io::Result<()>) {
        (self.began, self.failure) = (None, result.as_ref().err().map(copy));
        let vote = changes.iter().rev().find_map(|change| match change {
            Change::Image(image) => image.vote,
            Change::Vote(vote) => Some(*vote),
            _ => None,
        });
        if result.is_ok() && !self.has_synced(vote) {
            (self.synced_vote, self.voted_at) = (vote, Some(Instant::now()));
        }
    }
}

fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

/// A journal that is missing or damaged, in more than its last frame, reads as blank. Also gives the file that could not be
/// read in full, if any.
fn read(disk: &dyn Disk, path: &Path) -> io::Result<(Image, Option<PathBuf>)> {
    let aside = path.with_added_extension("unreadable");
    for file in [path, &aside] {
        match disk.read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "part of the Raft journal is unreadable");
                let image = replay(file, &readable_blocks(disk, file)?)?;
                // The fault may pass, and this may be the last copy.
                let kept = if image.owner.is_none() { &aside } else { file };
                if kept != file {
                    disk.rename(file, kept)?;
                }
                return Ok((image, Some(kept.into())));
            }
            bytes => return Ok((replay(file, &bytes?)?, None)),
        }
    }
    Ok(Default::default())
}

/// The file, with zeros for each block that cannot be read. So a bad last frame costs no more than a torn one.
fn readable_blocks(disk: &dyn Disk, path: &Path) -> io::Result<Vec<u8>> {
    let file = disk.open(path, Mode::Read)?;
    let mut bytes = vec![0; file.size()? as usize];
    for (block, offset) in bytes.chunks_mut(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
        match file.read_exact_at(offset, block) {
            Err(error) if is_damage(&error) => block.fill(0),
            read => read?,
        }
    }
    Ok(bytes)
}

pub fn replay(path: &Path, mut rest: &[u8]) -> io::Result<Image> {
    let mut image = Image::default();
    // Version 0.1.0 wrote none.
    let mut salt: &[u8] = &[];
    loop {
        match frame::payload(rest) {
            Ok(payload) => {
                let changes: Vec<Change>;
                ((_, changes), salt) =
                    postcard::take_from_bytes::<(Marks, _)>(&rest[payload.clone()]).map_err(invalid)?;
                salt = &salt[salt.len().saturating_sub(SALT_BYTES)..];
                changes.into_iter().for_each(|change| image.apply(change));
                rest = &rest[payload.end..];
            }
            Err(Unreadable::Version(version)) => {
                return Err(invalid(format!("{} has the unknown format version {version}", path.display())));
            }
            Err(Unreadable::Damaged) if frame::search(rest).any(|later| later.ends_with(salt)) => {
                tracing::warn!(path = %path.display(), "the Raft journal is damaged, so the replica starts blank");
                return Ok(Default::default());
            }
            Err(Unreadable::Damaged) => return Ok(image),
        }
    }
}

/// Writes a journal that has nothing but its owner.
pub fn create(disk: Arc<dyn Disk>, path: PathBuf, owner: Hash) -> io::Result<()> {
    Writer::new(disk, path).write(&[Image::default().edited(|image| image.owner = Some(owner))])
}

impl Journal {
    /// Reads the journal. The first change must be a [`Change::Image`].
    ///
    /// `keep` is dropped once every handle is gone and the last write has ended.
    pub fn open(disk: Arc<dyn Disk>, path: PathBuf, keep: impl Send + 'static) -> io::Result<Journal> {
        let (image, unreadable) = read(&*disk, &path)?;
        let (jobs, queue) = mpsc::channel();
        let (writer, progress) = (Writer::new(disk.clone(), path), watch::Sender::default());
        let noted = progress.clone();
        thread::Builder::new().name("ledger-journal".into()).spawn(move || {
            writer.run(queue, &noted);
            drop(keep);
        })?;
        Ok(Journal {
            image: Arc::new(Mutex::new(image)),
            jobs,
            append_room: Arc::new(Semaphore::new(UNSYNCED_APPENDS)),
            disk,
            unreadable: unreadable.map(Arc::from),
            progress,
        })
    }

    pub fn hangs(&self) -> bool {
        self.progress.borrow().began.is_some_and(|began| began.elapsed() >= STALLED_AFTER)
    }

    pub fn had_read_error(&self) -> bool {
        self.unreadable.is_some()
    }

    /// Fails if the last write has.
    pub fn check(&self) -> io::Result<()> {
        self.progress.borrow().failure.as_ref().map(copy).map_or(Ok(()), Err)
    }

    /// Waits until the present vote is on the disk.
    pub async fn vote_is_synced(&self) -> io::Result<()> {
        let (vote, mut progress) = (self.image().vote, self.progress.subscribe());
        let progress = progress.wait_for(|it| it.has_synced(vote) || it.failure.is_some()).await;
        progress.map_err(io::Error::other)?.failure.as_ref().map(copy).map_or(Ok(()), Err)
    }

    /// For how long the vote has been on the disk, and unchanged.
    pub fn vote_age(&self) -> Duration {
        let vote = self.image().vote;
        let progress = self.progress.borrow();
        let age = progress.voted_at.map_or(Duration::MAX, |at| at.elapsed());
        if progress.has_synced(vote) { age } else { Duration::ZERO }
    }

    /// Takes in what a read error at the start has hidden, if that error has passed. It is for before the first change.
    pub fn read_again(&self, owner: Hash) {
        let found = self.unreadable.as_ref().and_then(|path| replay(path, &self.disk.read(path).ok()?).ok());
        if let Some(found) = found.filter(|found| found.owner == Some(owner)) {
            *self.image() = found;
        }
    }

    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock()
    }

    fn queue(&self, change: impl FnOnce(&Image) -> Change, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        self.enqueue(change, Some(Box::new(done)));
    }

    fn enqueue(&self, change: impl FnOnce(&Image) -> Change, done: Option<Done>) {
        // Queued under the lock, so that memory and file see changes in one order.
        let mut image = self.image();
        let change = change(&image);
        image.apply(change.clone());
        self.jobs.send(Job { change, done }).expect("the writer outlives every handle");
    }

    /// Makes a change, and waits until it and all before it are on disk.
    pub async fn write(&self, change: impl FnOnce(&Image) -> Change) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.queue(change, |result| drop(done.send(result)));
        result.await.map_err(io::Error::other)?
    }

    /// Edits the image and writes the file anew, which also ends an earlier failure.
    pub async fn rewrite(&self, edit: impl FnOnce(&mut Image)) -> io::Result<()> {
        self.write(|image| image.edited(edit)).await
    }
}

struct Writer {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    salt: [u8; SALT_BYTES],
    /// The file and its length. `None` before the first image and after a failure.
    file: Option<(Arc<dyn DiskFile>, u64)>,
}

impl Writer {
    fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Writer {
        Writer { disk, path, salt: rand::random(), file: None }
    }

    fn run(mut self, queue: mpsc::Receiver<Job>, progress: &watch::Sender<Progress>) {
        let mut jobs = Vec::new();
        while let Ok(first) = queue.recv() {
            jobs.extend([first].into_iter().chain(queue.try_iter()));
            if jobs.iter().all(|job| job.done.is_none()) {
                continue;
            }
            let (changes, waiting): (Vec<Change>, Vec<_>) = jobs.drain(..).map(|job| (job.change, job.done)).unzip();
            progress.send_modify(|progress| progress.began = Some(Instant::now()));
            let result = self.write(&changes);
            progress.send_modify(|progress| progress.note_write(&changes, &result));
            for done in waiting.into_iter().flatten() {
                done(result.as_ref().map(drop).map_err(copy));
            }
        }
    }

    fn write(&mut self, changes: &[Change]) -> io::Result<()> {
        let open = self.file.take();
        let image = changes.iter().rposition(|change| matches!(change, Change::Image(_)));
        let mut payload = postcard::to_stdvec(&(Marks::new(), &changes[image.unwrap_or(0)..])).map_err(invalid)?;
        let overhead = frame::HEADER_BYTES + SALT_BYTES;
        payload.resize((payload.len() + overhead).next_multiple_of(BLOCK_BYTES) - overhead, 0);
        payload.extend(self.salt);
        let frame = frame::wrap(&payload);
        let (file, length) = if image.is_some() {
            self.disk.replace(&self.path, &frame)?;
            (self.disk.open(&self.path, Mode::Write)?, 0)
        } else {
            let (file, length) = open.ok_or_else(|| io::Error::other("an earlier write to the journal failed"))?;
            // A file that was deleted or replaced takes writes too. After this error, Raft starts again with a new file.
            if self.disk.open(&self.path, Mode::Read)?.size()? != length {
                return Err(io::Error::other(format!("{} has been replaced", self.path.display())));
            }
            file.write_at(length, &frame)?;
            file.sync()?;
            (file, length)
        };
        self.file = Some((file, length + frame.len() as u64));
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
        if self.image().vote.is_some_and(|before| before.leader_id == vote.leader_id) {
            self.progress.send_modify(|progress| progress.voted_at = Some(Instant::now()));
            self.enqueue(|_| Change::Vote(*vote), None);
        } else {
            let room = self.append_room.clone().acquire_owned().await.map_err(io::Error::other)?;
            self.queue(|_| Change::Vote(*vote), |_| drop(room));
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let room = self.append_room.clone().acquire_owned().await.map_err(io::Error::other)?;
        let done = |result| {
            drop(room);
            callback.io_completed(result);
        };
        self.queue(|_| Change::Append(entries.into_iter().collect()), done);
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(|_| Change::TruncateAfter(last)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        // Nothing depends on a purge being durable. If it fails, the next write fails too.
        self.queue(|image| image.edited(|image| image.purge(Some(last))), drop);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_faultdisk::FaultDisk;
    use tidewater_store::OsDisk;
    use tokio::task::unconstrained;

    use super::*;
    use crate::raft::SnapshotMeta;

    async fn sync_vote(journal: &mut Journal, vote: Vote) -> io::Result<()> {
        journal.save_vote(&vote).await?;
        journal.vote_is_synced().await
    }

    /// A journal with two votes and then one more frame: its bytes, and where the second and third frames start.
    async fn written(path: &Path, last: Change) -> (Vec<u8>, usize, usize) {
        let mut journal = Journal::open(Arc::new(OsDisk), path.into(), ()).unwrap();
        journal.rewrite(|image| (image.owner, image.vote) = (Some(Hash::ZERO), Some(Vote::new(1, 0)))).await.unwrap();
        let second = std::fs::read(path).unwrap().len();
        sync_vote(&mut journal, Vote::new(2, 0)).await.unwrap();
        let third = std::fs::read(path).unwrap().len();
        journal.write(|_| last).await.unwrap();
        (std::fs::read(path).unwrap(), second, third)
    }

    fn vote_in(path: &Path, bytes: &[u8]) -> Option<Vote> {
        std::fs::write(path, bytes).unwrap();
        read(&OsDisk, path).unwrap().0.vote
    }

    #[tokio::test]
    async fn a_users_bytes_do_not_turn_a_torn_header_into_damage() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("raft");
        let chosen = [&[7; 600][..], &frame::wrap(b"a user's"), &[7; 20]].concat();
        let (whole, _, third) = written(&path, Change::Snapshot(SnapshotMeta::default(), chosen.into())).await;
        for lost in 1..=512 {
            let mut torn = whole.clone();
            torn[third..third + lost].fill(0);
            assert_eq!(vote_in(&path, &torn), Some(Vote::new(2, 0)), "{lost} bytes lost");
        }
    }

    #[tokio::test]
    async fn a_power_cut_that_garbles_blocks_keeps_the_synced_vote() {
        for seed in 0..32 {
            let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
            let path = dir.path().join("raft");
            disk.set_volatile(true);
            disk.set_garbling(true);
            let mut journal = Journal::open(disk.clone(), path.clone(), ()).unwrap();
            journal.rewrite(|image| image.vote = Some(Vote::new(1, 0))).await.unwrap();
            sync_vote(&mut journal, Vote::new(2, 0)).await.unwrap();
            disk.cut_power_after(1);
            assert!(sync_vote(&mut journal, Vote::new(3, 0)).await.is_err());
            disk.cut_power(seed).unwrap();
            assert!(read(&OsDisk, &path).unwrap().0.vote >= Some(Vote::new(2, 0)), "seed {seed}");
        }
    }

    #[tokio::test]
    async fn appends_wait_once_a_hung_disk_has_too_many_before_it() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let mut journal = Journal::open(disk.clone(), dir.path().join("raft"), ()).unwrap();
        journal.rewrite(|_| {}).await.unwrap();
        disk.set_hung(true);
        for _ in 0..UNSYNCED_APPENDS {
            journal.append([], IOFlushed::noop()).await.unwrap();
        }
        assert!(unconstrained(journal.append([], IOFlushed::noop())).now_or_never().is_none());
        disk.set_hung(false);
        journal.append([], IOFlushed::noop()).await.unwrap();
        sync_vote(&mut journal, Vote::new(1, 0)).await.unwrap();
    }

    #[tokio::test]
    async fn only_a_new_vote_waits_for_the_disk_and_it_does_not_age_meanwhile() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let (path, won) = (dir.path().join("raft"), Vote::new_committed(1, 0));
        let mut journal = Journal::open(disk.clone(), path.clone(), ()).unwrap();
        let is_synced = |journal: &Journal| unconstrained(journal.vote_is_synced()).now_or_never().is_some();
        journal.rewrite(|_| {}).await.unwrap();
        for (vote, needs_sync) in [(Vote::new(1, 0), true), (won, false)] {
            disk.set_hung(true);
            journal.save_vote(&vote).await.unwrap();
            assert_eq!(is_synced(&journal), !needs_sync);
            assert!(!needs_sync || journal.vote_age().is_zero());
            disk.set_hung(false);
            journal.vote_is_synced().await.unwrap();
        }
        journal.truncate_after(None).await.unwrap();
        assert_eq!(read(&OsDisk, &path).unwrap().0.vote, Some(won));
    }

    #[tokio::test]
    async fn nothing_is_acknowledged_into_a_file_that_was_deleted_or_overwritten() {
        let harms: [fn(&Path, &[u8]); 2] =
            [|path, _| std::fs::remove_file(path).unwrap(), |path, older| std::fs::write(path, older).unwrap()];
        for harm in harms {
            let dir = tempfile::tempdir().unwrap();
            let path = dir.path().join("raft");
            let mut journal = Journal::open(Arc::new(OsDisk), path.clone(), ()).unwrap();
            journal.rewrite(|_| {}).await.unwrap();
            let older = std::fs::read(&path).unwrap();
            sync_vote(&mut journal, Vote::new(1, 0)).await.unwrap();
            harm(&path, &older);
            assert!(sync_vote(&mut journal, Vote::new(2, 0)).await.is_err());
            journal.rewrite(|_| {}).await.unwrap();
            assert_eq!(read(&OsDisk, &path).unwrap().0.vote, Some(Vote::new(2, 0)));
        }
    }

    #[tokio::test]
    async fn an_unreadable_block_counts_as_damage_and_a_journal_that_is_given_up_is_kept() {
        for (frame, vote) in [None, None, Some(Vote::new(2, 0))].into_iter().enumerate() {
            let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
            let path = dir.path().join("raft");
            let (whole, second, third) = written(&path, Change::Vote(Vote::new(3, 0))).await;
            let start = [0, second, third][frame] as u64;
            disk.set_unreadable(&path, start..start + 512);
            let journal = Journal::open(disk, path, ()).unwrap();
            assert_eq!(journal.image().vote, vote);
            journal.rewrite(|_| {}).await.unwrap();
            assert_eq!(std::fs::read(dir.path().join("raft.unreadable")).ok(), vote.is_none().then_some(whole));
        }
    }

    #[tokio::test]
    async fn a_damaged_header_does_not_pass_for_a_torn_tail() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("raft");
        let (mut bytes, second, _) = written(&path, Change::Vote(Vote::new(3, 0))).await;
        // All but the magic, so that the frame claims the rest of the file.
        bytes[second + 4..second + frame::HEADER_BYTES].fill(0x7f);
        assert_eq!(vote_in(&path, &bytes), None);
    }

    #[tokio::test]
    async fn a_torn_tail_keeps_the_rest_and_other_damage_keeps_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("raft");
        let mut journal = Journal::open(Arc::new(OsDisk), path.clone(), ()).unwrap();
        assert!(sync_vote(&mut journal, Vote::new(1, 0)).await.is_err());
        journal.rewrite(|image| image.owner = Some(Hash::ZERO)).await.unwrap();
        sync_vote(&mut journal, Vote::new(2, 0)).await.unwrap();
        let last_frame = std::fs::read(&path).unwrap().len();
        sync_vote(&mut journal, Vote::new(3, 0)).await.unwrap();
        let whole = std::fs::read(&path).unwrap();
        let reread = |bytes: &[u8]| vote_in(&path, bytes);
        assert_eq!(reread(&whole), Some(Vote::new(3, 0)));
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 4;
            if at < last_frame {
                assert_eq!(reread(&flipped), None);
            } else {
                assert_eq!(reread(&flipped), Some(Vote::new(2, 0)));
                assert_eq!(reread(&whole[..at]), Some(Vote::new(2, 0)));
            }
        }
    }
}
