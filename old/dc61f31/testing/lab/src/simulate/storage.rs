//! A simulated node's journal: records in memory, and a writer's thread that takes the time that a disk would.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock},
};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tidewater_node::{Journal, StoredLog};
use tidewater_rules::{
    Backing, Certificate, ChainId, Fragment, Hash, Position, Promise, Record, Recovered, Segment, Slot, VALIDITY_SLOTS,
};
use tidewater_runtime::{Micros, Next, Priority, Thread};
use tidewater_sim::Disk;
use tidewater_store::{BLOCK_BYTES, Error, MAX_COPIED_BYTES, Notice, ReadError, Share};

use super::{
    MS, Nanos,
    commons::{Commons, private_copy},
    costs::Unit,
    step::{Effect, RUNTIME, cause, charge, hardware},
};
use crate::scenario::Action;

/// As in the store: what nobody waits for is written in parts of this size, and synced this often.
const WRITE_OUT_BYTES: usize = 128 << 10;
const SYNC_EVERY: Micros = 1_000_000;
const RETRY_AFTER: Micros = 100_000;
const SLOW_SYNC: Nanos = 200 * MS;

/// What outlasts a process.
#[derive(Clone)]
pub struct Storage {
    pub disk: Disk,
    /// How many records the kernel has been given.
    written: usize,
    /// The disk is damaged, so that recovery cannot vouch for the votes on it.
    votes_lost: bool,
    certificates: BTreeMap<Position, Arc<Certificate>>,
    /// The end of the settled log, as far as the node has heard.
    pub settled: Position,
    /// The last of its slots for which the gateway posts nothing.
    pub declined: Option<Slot>,
    pub slow: bool,
    pub full: bool,
    /// Old records are forgotten, which saves memory. The journal can then no longer be cut at any record.
    compacts: bool,
    rng: Xoshiro256PlusPlus,
}

impl Storage {
    pub fn new(chain: &ChainId, compacts: bool, rng: Xoshiro256PlusPlus) -> Storage {
        let disk = Disk::initialised(chain);
        Storage {
            written: disk.len(),
            disk,
            votes_lost: false,
            certificates: BTreeMap::new(),
            settled: Position::default(),
            declined: None,
            slow: false,
            full: false,
            compacts,
            rng,
        }
    }

    /// Makes the running thread pay and wait for one sync.
    pub fn wait_for_sync(&mut self, bytes: usize) {
        charge(Unit::SyncCall, 1);
        cause(Effect::Block(if self.slow {
            SLOW_SYNC
        } else {
            hardware().costs.delays.sync_time(bytes, &mut self.rng)
        }));
    }

    fn note_synced(&mut self, records: usize) {
        self.disk.sync_up_to(records);
        if self.compacts {
            self.disk.compact();
        }
    }

    fn keep_only(&mut self, records: usize) {
        if records < self.disk.len() {
            self.disk.truncate(records);
            let root = self.disk.checkpoint().position();
            self.certificates
                .retain(|at, certificate| *at <= root || self.disk.fragment(&certificate.header.hash()).is_some());
        }
        self.written = self.disk.len();
    }

    /// Loses what a process that ends now had only in its memory, or without power, what was not synced.
    pub fn end_process(&mut self, power_lost: bool) {
        self.keep_only(if power_lost { self.disk.synced() } else { self.written });
    }

    /// A corrupt journal is cut at a random record.
    pub fn harm(&mut self, action: Action) {
        let kept = if action == Action::Corrupt { self.rng.random_range(0..self.disk.len().max(1)) } else { 0 };
        self.keep_only(kept);
        self.votes_lost = true;
    }

    pub fn recover(&self) -> Recovered {
        let mut recovered = self.disk.recover();
        recovered.votes.take_if(|_| self.votes_lost);
        for record in &mut recovered.records {
            if let Record::Fragment(fragment) = record {
                *fragment = private_copy(fragment);
            }
        }
        recovered
    }

    /// The length of the saved log.
    pub fn saved_entries(&self) -> u64 {
        self.certificates.last_key_value().map_or(0, |(_, certificate)| certificate.header.end_index())
    }

    pub fn final_above(&self, position: Position) -> &[Arc<Fragment>] {
        &self.disk.log[self.disk.log.partition_point(|fragment| fragment.id().position <= position)..]
    }

    /// The final fragments above `after`, up to the last checkpoint within `max_bytes` or else the first.
    pub fn batch_after(&self, after: Position, max_bytes: usize) -> Segment {
        let checkpoints = &self.disk.checkpoints;
        let later = &checkpoints[checkpoints.partition_point(|checkpoint| checkpoint.position() <= after)..];
        let end = within(self.final_above(after), max_bytes).last().map_or(after, |last| last.id().position);
        let mut batch = self.disk.read_after(after, later.partition_point(|later| later.position() <= end).max(1));
        batch.certificates.drain(..batch.certificates.len().saturating_sub(1));
        batch
    }

    /// The evidence for a saved entry, if the journal has enough of it yet.
    pub fn promise(&self, index: u64) -> Option<Promise> {
        let unfinal;
        let mut log = &self.disk.log[..];
        if index >= self.disk.checkpoint().header.end_index() {
            unfinal = self.disk.read_unfinal(self.disk.checkpoint().position())?.fragments;
            log = &unfinal;
        }
        let log = &log[log.partition_point(|fragment| fragment.header().end_index() <= index)..];
        let fragment = log.first()?;
        let backs = |(place, later): (usize, &Arc<Fragment>)| {
            let certificate = self.certificates.get(&later.id().position)?;
            let reaches = certificate.is_checkpoint() || later.header().slot == fragment.header().slot;
            (reaches && certificate.header == *later.header()).then(|| (place, certificate.clone()))
        };
        let (place, certificate) = log.iter().enumerate().find_map(backs)?;
        let links = log[..place].iter().skip(1).map(|link| link.header().header).collect();
        let offset = (index - fragment.header().first_index) as usize;
        Some(Promise {
            id: fragment.entries().ids()[offset],
            index,
            fragment: *fragment.header(),
            path: fragment.tree().path(offset..offset + 1),
            backing: Backing::Certificate { links, certificate },
        })
    }

    /// The index of a final entry.
    pub fn find(&self, id: &Hash, expiry: Slot) -> Option<u64> {
        let before = expiry.checked_sub(VALIDITY_SLOTS + 1).map(|slot| Position { slot, sequence: u32::MAX });
        let fragments = self.final_above(before.unwrap_or_default()).iter();
        fragments.take_while(|fragment| fragment.header().slot <= expiry).find_map(|fragment| {
            let offset = fragment.entries().ids().iter().position(|other| other == id)?;
            Some(fragment.header().first_index + offset as u64)
        })
    }
}

/// As many of the first fragments as fit in `max_bytes`, and at least one.
pub fn within(fragments: &[Arc<Fragment>], max_bytes: usize) -> &[Arc<Fragment>] {
    let mut bytes = 0;
    let fits = |fragment: &&Arc<Fragment>| {
        bytes += fragment.size();
        bytes <= max_bytes
    };
    &fragments[..fragments.iter().take_while(fits).count().max(1).min(fragments.len())]
}

#[derive(Default)]
struct Unwritten {
    bytes: usize,
    wanted_sync: Option<u64>,
    is_write_wanted: bool,
    /// As in the store, a sync that is too large to be written twice is reported once another has followed it.
    unconfirmed: Option<u64>,
    /// How many records there were when a sync was last written twice, or a block only to confirm one.
    confirmed_to: Option<usize>,
    synced_at: Micros,
    stalled: bool,
}

/// One process's use of its storage.
pub struct OpenJournal(Arc<Open>);

struct Open {
    storage: Arc<Mutex<Storage>>,
    commons: Arc<Commons>,
    gateway: bool,
    unwritten: Mutex<Unwritten>,
    writer: OnceLock<Arc<dyn Thread>>,
    listener: OnceLock<Box<dyn Fn(Notice) + Send + Sync>>,
}

impl OpenJournal {
    pub fn new(storage: Arc<Mutex<Storage>>, commons: Arc<Commons>, gateway: bool) -> OpenJournal {
        let (unwritten, writer, listener) = Default::default();
        let open = Arc::new(Open { storage, commons, gateway, unwritten, writer, listener });
        let for_writer = open.clone();
        let writer = RUNTIME.spawn("store-write", Priority::Inherited, move || for_writer.write());
        open.writer.get_or_init(|| writer.expect("a simulated thread always starts"));
        OpenJournal(open)
    }
}

impl Open {
    fn notify(&self, notice: Notice) {
        self.listener.get().into_iter().for_each(|listener| listener(notice.clone()));
    }

    /// One step of the writer's thread.
    fn write(self: &Arc<Self>) -> Next {
        let (mut unwritten, mut storage) = (self.unwritten.lock().unwrap(), self.storage.lock().unwrap());
        let now = RUNTIME.micros();
        if std::mem::replace(&mut unwritten.stalled, storage.full) != storage.full {
            self.notify(if storage.full { Notice::Stalled("the disk is full".into()) } else { Notice::Resumed });
        }
        if storage.full {
            return Next::At(now + RETRY_AFTER);
        }
        let is_asked = unwritten.unconfirmed.or(unwritten.wanted_sync).is_some();
        let syncs = is_asked || now >= unwritten.synced_at + SYNC_EVERY;
        let is_write_wanted = std::mem::take(&mut unwritten.is_write_wanted);
        if !syncs && !is_write_wanted && unwritten.bytes < WRITE_OUT_BYTES {
            return Next::At(unwritten.synced_at + SYNC_EVERY);
        }
        let (mut bytes, records) = (std::mem::take(&mut unwritten.bytes), storage.disk.len());
        let has_news = records > storage.disk.synced();
        let confirms = unwritten.unconfirmed.is_some() && !has_news && unwritten.confirmed_to != Some(records);
        if confirms {
            (bytes, unwritten.confirmed_to) = (BLOCK_BYTES, Some(records));
        }
        charge(Unit::StoredByte, bytes);
        let is_small = storage.written == storage.disk.synced() && bytes <= MAX_COPIED_BYTES;
        if has_news && is_small && unwritten.wanted_sync.is_some() {
            (bytes, unwritten.confirmed_to) = (2 * bytes, Some(records));
        }
        storage.written = records;
        if syncs {
            unwritten.synced_at = now;
            if has_news || confirms {
                storage.wait_for_sync(bytes);
            }
            let is_confirmed = unwritten.confirmed_to == Some(records);
            let done = unwritten.wanted_sync.take_if(|_| is_confirmed).or(unwritten.unconfirmed);
            unwritten.unconfirmed = unwritten.wanted_sync.take();
            let open = self.clone();
            RUNTIME.then(move || {
                open.storage.lock().unwrap().note_synced(records);
                done.into_iter().for_each(|number| open.notify(Notice::Synced(number)));
            });
        }
        Next::Now
    }
}

impl Journal for OpenJournal {
    fn on_notice(&self, listener: Box<dyn Fn(Notice) + Send + Sync>) {
        self.0.listener.get_or_init(|| listener);
    }

    fn append(&self, mut record: Record) {
        let mut storage = self.0.storage.lock().unwrap();
        let bytes = borsh::object_length(&record).unwrap_or(0);
        match &mut record {
            Record::Fragment(fragment) => {
                charge(Unit::Entry, if self.0.gateway { fragment.entries().len() } else { 0 });
                *fragment = self.0.commons.shared_copy(fragment);
            }
            Record::Certificate(certificate) => {
                storage.certificates.insert(certificate.position(), certificate.clone());
            }
            Record::Votes(_) => storage.votes_lost = false,
            Record::Witnessed(_) => {}
        }
        if let Err(broken) = storage.disk.append(0, record) {
            self.0.notify(Notice::Fatal(broken.into()));
        }
        let mut unwritten = self.0.unwritten.lock().unwrap();
        unwritten.bytes += bytes;
        if unwritten.bytes >= WRITE_OUT_BYTES {
            self.0.writer.wait().wake();
        }
    }

    fn write_out(&self) {
        self.0.unwritten.lock().unwrap().is_write_wanted = true;
        self.0.writer.wait().wake();
    }

    fn sync(&self, number: u64) {
        self.0.unwritten.lock().unwrap().wanted_sync = Some(number);
        self.0.writer.wait().wake();
    }

    /// A simulated node catches up however far behind it is.
    fn start_from(&self, _: Arc<Certificate>) -> Result<Recovered, Error> {
        Err(Error::NotAhead)
    }
}

pub struct StoredFragments {
    pub storage: Arc<Mutex<Storage>>,
    pub commons: Arc<Commons>,
}

impl Storage {
    pub fn replay(&self, share: Share) -> impl Iterator<Item = Result<Arc<Fragment>, ReadError>> + use<> {
        let (log, first_slot) = (&self.disk.log, self.disk.checkpoint().position().slot.saturating_sub(VALIDITY_SLOTS));
        let first = log.partition_point(|fragment| fragment.header().slot < first_slot);
        let fragments = share.of_range(first as u64..log.len() as u64).map(|place| log[place as usize].clone());
        let read = |fragment: Arc<Fragment>| {
            charge(Unit::DecodedByte, fragment.size());
            charge(Unit::Entry, fragment.entries().len());
            Ok(fragment)
        };
        fragments.collect::<Vec<_>>().into_iter().map(read)
    }
}

impl StoredLog for StoredFragments {
    fn backlog_bytes(&self) -> u64 {
        let storage = self.storage.lock().unwrap();
        let unsettled = storage.final_above(storage.settled);
        let (Some(first), Some(last)) = (unsettled.first(), unsettled.last()) else { return 0 };
        self.commons.bytes_through(last) + first.size() as u64 - self.commons.bytes_through(first)
    }

    fn read_after(&self, after: Position, max_bytes: usize) -> Result<Segment, ReadError> {
        let storage = self.storage.lock().unwrap();
        let certificate = |fragment: &Arc<Fragment>| {
            storage.certificates.get(&fragment.id().position).filter(|found| found.header == *fragment.header())
        };
        // It ends on a certificate, unless that takes more than twice as much.
        let certified = |bytes| {
            let fragments = within(storage.final_above(after), bytes);
            fragments.iter().rposition(|fragment| certificate(fragment).is_some()).map(|last| &fragments[..=last])
        };
        let fragments = certified(max_bytes).or_else(|| certified(2 * max_bytes));
        let fragments = fragments.unwrap_or_else(|| within(storage.final_above(after), 2 * max_bytes));
        let certificates = fragments.iter().filter_map(certificate).cloned().collect();
        let segment = Segment { fragments: fragments.to_vec(), certificates };
        charge(Unit::StoredByte, segment.size());
        Ok(segment)
    }
}
