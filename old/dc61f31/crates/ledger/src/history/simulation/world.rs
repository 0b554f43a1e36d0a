//! Disks, archives and a growing chain in memory, on which each replica runs the real jobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_ledger_client::Head;
use tidewater_rules::{Block, FragmentId, Hash, LedgerStatement, Position, SignedBlock, Slot, encode};
use tokio::time::{Instant, sleep};

use crate::{
    files::{Extent, Key, Piece, PieceId, Record},
    heal::Miss,
    history::{History, Mark, Stores, archived, floor_for_others, may_skip, skip_archived, stores::Progress},
};

pub const CHAIN: Hash = Hash([7; 32]);
pub const BLOCK_TIME: Duration = Duration::from_secs(1);
/// Longer than any round of the simulation takes from reading a file back to deleting it.
const LONGEST_ROUND: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    Down,
    Slow,
    /// It keeps pace, but takes long to fill.
    Far,
    Flaky,
    Full,
    /// It says that it has stored what it has dropped.
    Forgetful,
}

#[derive(Default)]
pub struct Bucket {
    pub objects: BTreeMap<Key, Bytes>,
    pub health: Health,
    /// Until they are written again.
    pub unreadable: BTreeSet<Key>,
    pub unwritable: BTreeSet<Key>,
    pub lost_at: BTreeMap<Key, Instant>,
}

impl Bucket {
    pub fn readable(&self, key: Key) -> Option<&Bytes> {
        self.objects.get(&key).filter(|_| !self.unreadable.contains(&key))
    }

    pub fn lose(&mut self, mut is_lost: impl FnMut(Key) -> bool) {
        let lost = self.objects.extract_if(.., |key, _| is_lost(*key));
        self.lost_at.extend(lost.map(|(key, _)| (key, Instant::now())));
    }
}

#[derive(Default)]
pub struct Machine {
    pub files: BTreeMap<Key, Bytes>,
    pub height: u64,
    pub is_full: bool,
    pub undeletable: BTreeSet<Key>,
    pub process: Weak<Process>,
}

pub struct World {
    pub rng: StdRng,
    pub records: Vec<Arc<Record>>,
    /// Every settled file, with its block's height.
    pub settled: BTreeMap<Key, (u64, Bytes)>,
    pub machines: Vec<Machine>,
    pub buckets: Vec<Bucket>,
}

impl World {
    pub fn new(seed: u64, replicas: usize, archives: usize) -> World {
        World {
            rng: StdRng::seed_from_u64(seed),
            records: Vec::new(),
            settled: BTreeMap::new(),
            machines: (0..replicas).map(|_| Machine::default()).collect(),
            buckets: (0..archives).map(|_| Bucket::default()).collect(),
        }
    }

    /// Makes a block, if a majority can store it.
    pub fn seal(&mut self, pieces: u32) {
        let works = |machine: &Machine| machine.process.strong_count() > 0 && !machine.is_full;
        if self.machines.iter().filter(|machine| works(machine)).count() <= self.machines.len() / 2 {
            return;
        }
        let height = self.records.len() as u64 + 1;
        let at = |sequence| Position { slot: Slot(height), sequence };
        let block = Block {
            height,
            time_ms: height,
            parent: self.records.last().map_or(CHAIN, |parent| parent.block().hash()),
            tip: FragmentId { position: at(pieces), hash: CHAIN },
            settled: height,
            fragment_count: pieces,
            fragments_root: CHAIN,
            state_root: CHAIN,
            queue: None,
        };
        let block = Arc::new(SignedBlock { value: block, signatures: Vec::new() });
        let piece = |n| Piece { id: PieceId { first: at(n), digest: CHAIN }, last: at(n), end_index: 0, fragments: 1 };
        let head = Head { block, epoch: height / 10, slashed: Vec::new() };
        let record = Record { head, pieces: (0..pieces).map(piece).collect(), messages: Vec::new() };
        for key in record.files((height - 1) / 10) {
            let bytes = Bytes::from(if key == Key::Block(height) { encode(&record) } else { encode(&key) });
            for machine in self.machines.iter_mut().filter(|machine| works(machine)) {
                machine.files.insert(key, bytes.clone());
                machine.height = height;
            }
            self.settled.insert(key, (height, bytes));
        }
        self.records.push(record.into());
    }
}

/// One run of a replica.
pub struct Process {
    pub world: Arc<Mutex<World>>,
    pub history: History,
    /// The bucket of each of its archives.
    pub buckets: Vec<usize>,
    pub started: Instant,
    progress: Mutex<Progress>,
    /// What it has been given, by archive.
    read: Mutex<BTreeSet<(usize, Key)>>,
}

impl Process {
    pub fn new(world: Arc<Mutex<World>>, history: History, buckets: Vec<usize>) -> Process {
        let progress = Progress { whole: history.floor().height, stuck_at: None }.into();
        Process { world, history, buckets, started: Instant::now(), progress, read: Mutex::default() }
    }

    fn machine<T>(&self, work: impl FnOnce(&mut Machine) -> T) -> T {
        work(&mut self.world.lock().machines[self.history.setup.me])
    }

    fn others(&self) -> Vec<Option<Arc<Process>>> {
        let mut all = Vec::from_iter(self.world.lock().machines.iter().map(|machine| machine.process.upgrade()));
        all.remove(self.history.setup.me);
        all
    }

    async fn reach(&self, archive: usize) -> io::Result<()> {
        let health = self.world.lock().buckets[self.buckets[archive]].health;
        let draw = self.world.lock().rng.random_range(1..=5);
        let ms = match health {
            Health::Slow => 5_000,
            Health::Far => 200,
            _ => draw,
        };
        sleep(Duration::from_millis(ms)).await;
        match health {
            Health::Down => Err(io::Error::other("it is down")),
            Health::Flaky if draw <= 2 => Err(io::Error::other("it has failed this time")),
            _ => Ok(()),
        }
    }

    /// Stands in for [`fill`](crate::heal::fill).
    pub async fn fill(self: Arc<Self>) {
        loop {
            if may_skip(&*self).await {
                skip_archived(&*self).await;
            }
            let (top, mut stuck_at) = (self.newest_height(), None);
            for height in self.history.floor().height + 1..=top {
                if self.complete(height).await.is_none() {
                    stuck_at = stuck_at.or(Some(height));
                }
            }
            *self.progress.lock() = Progress { whole: stuck_at.map_or(top, |height| height - 1), stuck_at };
            self.stop_counting(self.history.floor().extent());
            sleep(BLOCK_TIME / 2).await;
        }
    }

    async fn complete(&self, height: u64) -> Option<()> {
        let record = Record::try_from_slice(&self.fetch(Key::Block(height)).await?).unwrap();
        let mut is_whole = true;
        for key in record.files((height - 1) / 10) {
            is_whole &= self.fetch(key).await.is_some();
        }
        is_whole.then_some(())
    }

    async fn fetch(&self, key: Key) -> Option<Bytes> {
        if let Some(own) = self.load(key).await {
            return Some(own);
        }
        let bytes = match self.ask_replicas(key).await {
            Ok(bytes) => bytes,
            Err(_) => archived(self, key).await.ok()?,
        };
        self.store(key, bytes.clone()).await.ok().map(|()| bytes)
    }
}

impl Stores for Process {
    fn history(&self) -> &History {
        &self.history
    }

    fn newest(&self) -> Option<Arc<Record>> {
        let place = self.machine(|machine| machine.height).checked_sub(1)?;
        Some(self.world.lock().records[place as usize].clone())
    }

    fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    fn is_stalled(&self) -> bool {
        self.machine(|machine| machine.is_full)
    }

    fn stop_counting(&self, floor: Extent) {
        let mut progress = self.progress.lock();
        progress.whole = progress.whole.max(floor.height);
        progress.stuck_at.take_if(|height| *height <= floor.height);
    }

    async fn last_spent_epoch(&self, slot: Slot) -> Option<(u64, Slot)> {
        (slot.0 / 10).checked_sub(2).map(|epoch| (epoch, slot))
    }

    async fn load(&self, key: Key) -> Option<Bytes> {
        self.machine(|machine| machine.files.get(&key).cloned())
    }

    async fn store(&self, key: Key, payload: Bytes) -> io::Result<()> {
        let stored = self.machine(|machine| (!machine.is_full).then(|| _ = machine.files.insert(key, payload)));
        Ok(stored.ok_or(io::ErrorKind::StorageFull)?)
    }

    async fn sizes(&self, keys: Vec<Key>) -> Vec<u64> {
        self.machine(|machine| keys.iter().map(|key| machine.files.get(key).map_or(0, Bytes::len) as u64).collect())
    }

    async fn list(&self, extent: Extent, after: Option<Key>, limit: usize) -> Vec<Key> {
        let is_wanted = |key: &Key| extent.has(*key) && Some(*key) > after;
        self.machine(|machine| machine.files.keys().copied().filter(is_wanted).take(limit).collect())
    }

    /// The first invariant: a file goes only when every archive has it, unless one has lost it since it was read back.
    async fn remove(&self, key: Key) -> io::Result<()> {
        sleep(Duration::from_millis(1)).await;
        for (archive, bucket) in self.buckets.iter().enumerate() {
            let bucket = &self.world.lock().buckets[*bucket];
            assert!(self.read.lock().contains(&(archive, key)), "{key:?} was not read back from {archive}");
            let has_just_gone = bucket.lost_at.get(&key).is_some_and(|at| at.elapsed() < LONGEST_ROUND);
            assert!(bucket.objects.contains_key(&key) || has_just_gone, "{archive} lacks {key:?}");
        }
        self.machine(|machine| match machine.undeletable.contains(&key) {
            true => Err(io::ErrorKind::PermissionDenied.into()),
            false => machine.files.remove(&key).map(drop).ok_or(io::ErrorKind::NotFound.into()),
        })
    }

    async fn remove_empty_folders(&self, _: Extent) {}

    async fn get(&self, archive: usize, key: Key) -> io::Result<Option<Bytes>> {
        self.reach(archive).await?;
        let bucket = &self.world.lock().buckets[self.buckets[archive]];
        let found = bucket.objects.get(&key).cloned();
        if found.is_some() && bucket.unreadable.contains(&key) {
            return Err(io::Error::other("it lies on a bad sector"));
        }
        Ok(found.inspect(|_| _ = self.read.lock().insert((archive, key))))
    }

    async fn put(&self, archive: usize, key: Key, payload: Bytes) -> io::Result<()> {
        self.reach(archive).await?;
        let bucket = &mut self.world.lock().buckets[self.buckets[archive]];
        if bucket.health == Health::Full || bucket.unwritable.contains(&key) {
            return Err(io::Error::other("it takes no such file"));
        }
        if bucket.health != Health::Forgetful {
            bucket.objects.insert(key, payload);
            bucket.unreadable.remove(&key);
        }
        Ok(())
    }

    async fn ask_replicas(&self, key: Key) -> Result<Bytes, Miss> {
        sleep(Duration::from_millis(1)).await;
        let others = self.others();
        let is_certain = others.iter().all(Option::is_some);
        for other in others.into_iter().flatten() {
            let found = match other.load(key).await {
                None if other.history.floor().has(key) => archived(&*other, key).await.ok(),
                found => found,
            };
            if let Some(bytes) = found {
                return Ok(bytes);
            }
        }
        Err(Miss { error: io::Error::other("no replica has it"), is_certain })
    }

    async fn other_floors(&self) -> Vec<Mark> {
        let mut floors = Vec::new();
        for other in self.others().into_iter().flatten() {
            floors.extend(floor_for_others(&*other).await);
        }
        floors
    }
}
