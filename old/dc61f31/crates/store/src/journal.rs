//! The state that callers and the store's threads share. Its lock is never held across I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
};

use parking_lot::{Condvar, Mutex};
use tidewater_rules::{Certificate, Record, SignedBlock, merkle::Tree};
use tokio::sync::watch;

use crate::{
    BLOCK_BYTES, Ends, Lengths, Notice, Options,
    folder::{Folder, Name},
    frame::{Address, Item, MAX_COPIED_BYTES, MAX_FRAME_BYTES},
    health::{Health, may_wait},
    intake::{Request, Signal},
    repair::Repairs,
    runs::Run,
    view::View,
};

/// Bounds the rows kept in memory when fragments are tiny.
const MAX_SEGMENT_FRAMES: u32 = 32_768;
/// Less than this is synced in one piece, also on a disk that is short of room.
const LEAST_STEP_BYTES: usize = 1 << 20;
const MAX_SEGMENT_BYTES: u32 = 1 << 30;
/// This much is written out without waiting for a sync, so that no sync has much left to write.
pub const WRITE_OUT_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct Recent {
    pub address: Address,
    pub item: Item,
    /// About the memory that it takes.
    weight: usize,
}

pub struct State {
    pub view: View,
    pub segments: BTreeMap<u32, Name>,
    /// The newest items, in journal order: the read cache, and from `synced` on the write queue.
    pub recent: VecDeque<Recent>,
    recent_bytes: usize,
    pub unsynced_bytes: usize,
    pub unwritten_bytes: usize,
    /// Where the next frame goes.
    pub end: Address,
    frames: u32,
    pub synced: Address,
    /// The end of the last block that was added only to confirm a sync.
    confirmed_to: Address,
    /// `None` until the first sync since the start.
    pub last_synced_frame: Option<Address>,
    /// The number of the latest sync that the writer's thread has not taken up yet.
    pub wanted: Option<u64>,
    /// The same for a write with no sync.
    pub is_write_wanted: bool,
    pub requests: mpsc::Receiver<Request>,
    pub run: Run,
    /// The writer's thread will write soon without being woken.
    pub writer_pausing: bool,
    pub upkeep_due: bool,
    pub closing: bool,
    pub health: Health,
}

impl State {
    fn new(view: View, segments: BTreeMap<u32, Name>, end: Address, requests: mpsc::Receiver<Request>) -> State {
        State {
            view,
            segments,
            recent: VecDeque::new(),
            recent_bytes: 0,
            unsynced_bytes: 0,
            unwritten_bytes: 0,
            end,
            frames: 0,
            synced: end,
            confirmed_to: end,
            last_synced_frame: None,
            wanted: None,
            is_write_wanted: false,
            requests,
            run: Run::default(),
            writer_pausing: false,
            upkeep_due: false,
            closing: false,
            health: Health::default(),
        }
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.view.saved.bytes - self.view.settled.bytes
    }

    /// The same, or the size of the finished segments that only the backlog keeps on disk, if that is more. Under a light load
    /// votes and padding take several times as much as the entries.
    pub fn backlog_weight(&self) -> u64 {
        let view = &self.view;
        let finished = view.indexed.iter().chain(&view.unindexed).rev();
        let unsettled = finished.take_while(|span| span.from.rows > view.settled.rows);
        self.backlog_bytes().max(unsettled.map(|span| u64::from(span.length)).sum())
    }

    pub fn recent_from(&self, address: Address) -> impl Iterator<Item = &Recent> {
        self.recent.range(self.recent.partition_point(|recent| recent.address < address)..)
    }

    /// The end and the size of what to write unasked from `from` on: half of a large backlog, or all of a small one.
    pub fn next_part(&self, from: Address) -> (Address, usize) {
        let bytes = (self.unwritten_bytes / 2).max(WRITE_OUT_BYTES * 3 / 2) as u32;
        let end = self.recent_from(Address { offset: from.offset.saturating_add(bytes), ..from }).next();
        match end.map(|recent| recent.address).filter(|end| end.segment == from.segment) {
            Some(end) => (end, (end.offset - from.offset) as usize),
            None => (self.end, self.unwritten_bytes),
        }
    }

    /// Pads the journal to a block boundary, and gives the end and the size of what a sync has to write.
    ///
    /// A power cut can garble a block that is being written, so no later frame may share one with a synced frame.
    pub fn end_block(&mut self) -> (Address, usize) {
        if !(self.end.offset as usize).is_multiple_of(BLOCK_BYTES) {
            self.pad();
        }
        (self.end, self.unwritten_bytes)
    }

    /// The places before `end` up to which a sync can go, and so make one more checkpoint durable.
    pub fn steps_before(&self, end: Address) -> Vec<Address> {
        let (mut steps, mut has_checkpoint) = (Vec::new(), false);
        for Recent { address, item, .. } in self.recent_from(self.synced).take_while(|recent| recent.address < end) {
            let begins_block = address.offset > 0 && (address.offset as usize).is_multiple_of(BLOCK_BYTES);
            if begins_block && std::mem::take(&mut has_checkpoint) {
                steps.push(*address);
            }
            has_checkpoint |= item.is_checkpoint();
        }
        steps
    }

    fn pad(&mut self) {
        let (end, least) = (self.end.offset as usize, Item::Padding(Vec::new()).frame_bytes());
        let frame_bytes = (end + least).next_multiple_of(BLOCK_BYTES) - end;
        self.push(frame_bytes, Item::Padding(vec![0; frame_bytes - least]));
    }

    /// Makes sure that the next sync has a frame, which will say that all before it was synced.
    pub fn confirm(&mut self) {
        if self.end == self.synced && !self.is_confirmed() {
            self.pad();
            self.confirmed_to = self.end;
        }
    }

    /// Whether the journal ends with a block from [`State::confirm`].
    pub fn is_confirmed(&self) -> bool {
        self.end == self.confirmed_to
    }

    pub fn mark_synced(&mut self, synced: Address) {
        let covered = self.recent_from(self.synced).take_while(|recent| recent.address < synced);
        let (bytes, last) = covered.fold((0, None), |(bytes, _), recent| (bytes + recent.weight, Some(recent.address)));
        self.unsynced_bytes -= bytes;
        self.last_synced_frame = last.or(self.last_synced_frame);
        self.synced = synced;
    }

    /// Starts a new segment. With `origin`, the log starts afresh from that checkpoint.
    pub fn roll(&mut self, origin: Option<Arc<Certificate>>) {
        let number = self.end.segment + 1;
        let start = Item::Start(Arc::new(self.view.next_start(number, self.end.offset, origin)));
        self.segments.insert(number, Name { number, salt: rand::random() });
        (self.end, self.frames) = (Address::start_of(number), 0);
        self.push(start.frame_bytes(), start);
    }

    fn push(&mut self, frame_bytes: usize, item: Item) {
        // A fragment also holds each entry's id, and perhaps a Merkle tree of them.
        let hashes = if let Item::Record(Record::Fragment(new)) = &item { 96 * new.entries().len() } else { 0 };
        let (address, weight) = (self.end, 256 + frame_bytes + hashes);
        self.view.apply(address, &item);
        self.recent.push_back(Recent { address, item, weight });
        self.recent_bytes += weight;
        self.unsynced_bytes += weight;
        self.unwritten_bytes += frame_bytes;
        self.end.offset += frame_bytes as u32;
        self.frames += 1;
    }
}

pub type Listener = Box<dyn Fn(Notice) + Send + Sync>;

pub struct Journal {
    pub folder: Folder,
    pub options: Options,
    pub state: Mutex<State>,
    pub requests: mpsc::Sender<Request>,
    /// Copies of what the appender has to know of the state.
    pub outrun: AtomicBool,
    pub backlog_bytes: AtomicU64,
    pub wake_writer: Signal,
    pub wake_upkeep: Condvar,
    pub wake_watch: Condvar,
    pub wake_appender: Condvar,
    pub lengths: watch::Sender<Lengths>,
    pub ends: watch::Sender<Ends>,
    pub listener: OnceLock<Listener>,
    /// Ledger blocks whose tip is not final here yet. Locked before `state`.
    pub waiting_blocks: Mutex<VecDeque<Arc<SignedBlock>>>,
    /// The trees of the blocks last asked for, by height.
    pub block_trees: Mutex<VecDeque<(u64, Arc<Tree>)>>,
    /// Never locked together with `state`.
    pub repairs: Mutex<Repairs>,
}

impl Journal {
    pub fn new(folder: Folder, options: Options, view: View, segments: BTreeMap<u32, Name>, end: Address) -> Journal {
        let (requests, requested) = mpsc::channel();
        let state = State::new(view, segments, end, requested);
        Journal {
            folder,
            options,
            lengths: watch::Sender::new(state.view.lengths()),
            ends: watch::Sender::new(Ends::of(&state.view)),
            requests,
            outrun: false.into(),
            backlog_bytes: state.backlog_weight().into(),
            state: Mutex::new(state),
            wake_writer: Signal::default(),
            wake_upkeep: Condvar::new(),
            wake_watch: Condvar::new(),
            wake_appender: Condvar::new(),
            listener: OnceLock::new(),
            waiting_blocks: Mutex::default(),
            block_trees: Mutex::default(),
            repairs: Mutex::default(),
        }
    }

    pub fn is_full(&self, state: &State) -> bool {
        state.unsynced_bytes > self.options.max_unsynced_bytes
    }

    /// Whether the records have outrun a disk that works.
    pub fn is_outrun(&self, state: &State) -> bool {
        self.is_full(state) && state.health.is_working() && !state.closing
    }

    pub fn wait_for_disk(&self) {
        let state = &mut self.current();
        while self.is_outrun(state) && may_wait() {
            self.wake_writer.raise();
            self.wake_appender.wait(state);
        }
    }

    /// A failure is left in the state's health.
    pub fn append_to(&self, state: &mut State, item: Item) {
        let frame_bytes = item.frame_bytes();
        if matches!(&item, Item::Record(record) if !state.view.needs(record)) {
            return;
        }
        // A block always has room: it comes on threads that must not wait, and only after the records that it settles.
        let lacks_room = |state: &State| matches!(item, Item::Record(_)) && self.is_full(state);
        if state.closing || state.health.fatal.is_some() {
            return;
        }
        let (bound, dir) = (self.options.max_unsynced_bytes, self.folder.dir.display());
        let refusal = if frame_bytes > MAX_FRAME_BYTES {
            Some(format!("a record of {frame_bytes} bytes is too large for the journal"))
        } else {
            (lacks_room(state) && !state.health.is_working())
                .then(|| format!("more than {bound} bytes are waiting for {dir}, whose disk is full, broken or hung"))
        };
        if let Some(reason) = refusal {
            // Under this lock, so that no later record is taken and no later sync vouches for this one.
            state.health.fatal = Some(reason);
            return;
        }
        // Nodes that share a disk should not all start a file and write an index at the same moment.
        let most = self.options.segment_bytes.min(MAX_SEGMENT_BYTES);
        let salt = state.segments.get(&state.end.segment).map_or(0, |name| name.salt);
        let is_full = state.end.offset >= most - salt % (most / 2 + 1) || state.frames >= MAX_SEGMENT_FRAMES;
        if is_full || item.least_version() > state.view.version {
            state.view.version = state.view.version.max(item.least_version());
            state.roll(None);
        }
        if let Item::Record(record) = &item {
            state.run.follow(record);
        }
        if frame_bytes > MAX_COPIED_BYTES {
            // A sync's copy is overwritten only once a whole frame confirms it, and this one may reach that far.
            let padding = Item::Padding(Vec::new());
            state.push(padding.frame_bytes(), padding);
        }
        let final_rows = state.view.finalized.rows;
        // See `State::steps_before`.
        let ends_step = item.is_checkpoint() && state.unsynced_bytes >= LEAST_STEP_BYTES;
        state.push(frame_bytes, item);
        if ends_step {
            state.end_block();
        }
        if state.view.finalized.rows != final_rows {
            self.request_upkeep(state);
        }
        self.publish(state);
        while state.recent_bytes > self.options.cache_bytes {
            let Some(evicted) = state.recent.pop_front_if(|recent| recent.address < state.synced) else { break };
            state.recent_bytes -= evicted.weight;
        }
    }

    pub fn publish(&self, state: &State) {
        self.backlog_bytes.store(state.backlog_weight(), Relaxed);
        let lengths = state.view.lengths();
        self.lengths.send_if_modified(|published| std::mem::replace(published, lengths) != lengths);
        let ends = Ends::of(&state.view);
        self.ends.send_if_modified(|published| std::mem::replace(published, ends) != ends);
    }

    pub fn request_upkeep(&self, state: &mut State) {
        state.upkeep_due = true;
        self.wake_upkeep.notify_one();
    }
}
