//! The state that callers and the store's two threads share. Its lock is never held across I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
};

use parking_lot::{Condvar, Mutex};
use tidewater_rules::{Certificate, Record, SignedBlock, merkle::Tree};
use tokio::sync::watch;

use crate::{
    Lengths, Notice, Options,
    folder::{Folder, Name},
    frame::{Address, Item, MAX_FRAME_BYTES},
    view::View,
};

/// Bounds the rows kept in memory when fragments are tiny.
const MAX_SEGMENT_FRAMES: u32 = 32_768;
const MAX_SEGMENT_BYTES: u32 = 1 << 30;
/// This much is written out without waiting for a sync, so that no sync has much left to write.
pub const WRITE_OUT_BYTES: usize = 256 << 10;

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
    /// The number of the latest sync that the writer's thread has not taken up yet.
    pub wanted: Option<u64>,
    pub upkeep_due: bool,
    pub closing: bool,
    pub fatal: Option<String>,
}

impl State {
    pub fn new(view: View, segments: BTreeMap<u32, Name>, end: Address) -> State {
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
            wanted: None,
            upkeep_due: false,
            closing: false,
            fatal: None,
        }
    }

    pub fn recent_from(&self, address: Address) -> impl Iterator<Item = &Recent> {
        self.recent.range(self.recent.partition_point(|recent| recent.address < address)..)
    }

    pub fn mark_synced(&mut self, synced: Address) {
        let covered = self.recent_from(self.synced).take_while(|recent| recent.address < synced);
        self.unsynced_bytes -= covered.map(|recent| recent.weight).sum::<usize>();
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
    pub wake_writer: Condvar,
    pub wake_upkeep: Condvar,
    pub lengths: watch::Sender<Lengths>,
    pub listener: OnceLock<Listener>,
    /// Ledger blocks whose tip is not final here yet. Locked before `state`.
    pub waiting_blocks: Mutex<VecDeque<Arc<SignedBlock>>>,
    /// The trees of the blocks last asked for, by height.
    pub block_trees: Mutex<VecDeque<(u64, Arc<Tree>)>>,
}

impl Journal {
    pub fn new(folder: Folder, options: Options, state: State) -> Journal {
        Journal {
            folder,
            options,
            lengths: watch::Sender::new(state.view.lengths()),
            state: Mutex::new(state),
            wake_writer: Condvar::new(),
            wake_upkeep: Condvar::new(),
            listener: OnceLock::new(),
            waiting_blocks: Mutex::default(),
            block_trees: Mutex::default(),
        }
    }

    pub fn append(&self, item: Item) {
        let frame_bytes = item.frame_bytes();
        let state = &mut *self.state.lock();
        let needless = matches!(&item, Item::Record(record) if !state.view.needs(record));
        if needless || state.closing || state.fatal.is_some() {
            return;
        }
        let bound = self.options.max_unsynced_bytes;
        if frame_bytes > MAX_FRAME_BYTES {
            state.fatal = Some(format!("a record of {frame_bytes} bytes is too large for the journal"));
        } else if state.unsynced_bytes > bound {
            state.fatal = Some(format!("more than {bound} bytes are waiting for a disk that is full, broken or slow"));
        } else {
            if state.end.offset >= self.options.segment_bytes.min(MAX_SEGMENT_BYTES)
                || state.frames >= MAX_SEGMENT_FRAMES
            {
                state.roll(None);
            }
            let final_rows = state.view.finalized.rows;
            state.push(frame_bytes, item);
            if state.view.finalized.rows != final_rows {
                self.request_upkeep(state);
            }
            self.publish(state);
        }
        while state.recent_bytes > self.options.cache_bytes {
            let Some(evicted) = state.recent.pop_front_if(|recent| recent.address < state.synced) else { break };
            state.recent_bytes -= evicted.weight;
        }
        if state.unwritten_bytes >= WRITE_OUT_BYTES || state.fatal.is_some() {
            self.wake_writer.notify_one();
        }
    }

    pub fn publish(&self, state: &State) {
        let lengths = state.view.lengths();
        self.lengths.send_if_modified(|published| std::mem::replace(published, lengths) != lengths);
    }

    pub fn request_upkeep(&self, state: &mut State) {
        state.upkeep_due = true;
        self.wake_upkeep.notify_one();
    }

    pub fn notify(&self, notice: Notice) {
        if let Some(listener) = self.listener.get() {
            listener(notice);
        }
    }
}
