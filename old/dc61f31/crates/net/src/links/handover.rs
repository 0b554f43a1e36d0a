//! What the sessions' threads and the owner of the links leave for each other.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use tidewater_rules::PublicKey;

use crate::{Arrival, Micros, Route, cipher::Cipher, throttle::Throttle};

/// The most that waits for the other reader. Each batch is charged `BATCH_BYTES` more.
const MAX_STRAY_BYTES: usize = 4 << 20;
const BATCH_BYTES: usize = 2048;

/// A session's keys and route, for as long as it lasts.
#[derive(Clone)]
pub struct Lease {
    pub id: u32,
    pub route: Route,
    pub cipher: Arc<Cipher>,
    /// When the link last found that it works both ways, until the session takes that in place of a ping.
    pub answered_at: Arc<AtomicU64>,
}

/// How new messages reach a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Way {
    /// In blocks, since it has no priority here.
    #[default]
    Unwanted,
    /// In blocks, since it has not offered a link.
    Unoffered,
    /// Not at all for now: no session works.
    Down,
    /// In the stream of this session.
    Stream(u32),
}

/// All that the links need to know of a peer.
#[derive(Default)]
pub struct Standing {
    pub way: Way,
    pub leases: Vec<Lease>,
    pub least_round_trip: Option<Micros>,
    pub throttle: Arc<Throttle>,
}

/// Datagrams that have come to the reader of the other kind, since the kernel has merged both or a spare port took them.
#[derive(Default)]
pub struct Strays {
    batches: Vec<(Arrival, Micros, Vec<u8>, usize)>,
    bytes: usize,
}

impl Strays {
    /// Drops the batch if too much waits, as a socket would.
    pub fn push(&mut self, now: Micros, arrival: Arrival, batch: &[u8], segment: usize) {
        if self.bytes < MAX_STRAY_BYTES {
            self.bytes += batch.len() + BATCH_BYTES;
            self.batches.push((arrival, now, batch.to_vec(), segment));
        }
    }

    pub fn for_each(self, now: Micros, mut each: impl FnMut(Arrival, &mut [u8], usize)) {
        for (arrival, left_at, mut batch, segment) in self.batches {
            each(Arrival { waited: arrival.waited + now.saturating_sub(left_at), ..arrival }, &mut batch, segment);
        }
    }
}

/// A value that one thread adds to and another takes. Finding it empty takes no lock.
#[derive(Default)]
pub struct Tray<T> {
    is_filled: AtomicBool,
    value: Mutex<T>,
}

impl<T: Default> Tray<T> {
    pub fn fill(&self, add: impl FnOnce(&mut T)) {
        add(&mut self.value.lock());
        self.is_filled.store(true, SeqCst);
    }

    pub fn take(&self) -> Option<T> {
        let is_filled = self.is_filled.load(SeqCst) && self.is_filled.swap(false, SeqCst);
        is_filled.then(|| std::mem::take(&mut *self.value.lock()))
    }
}

#[derive(Default)]
pub struct Handover {
    /// Whether this node has links.
    pub is_open: AtomicBool,
    pub standings: Tray<BTreeMap<PublicKey, Standing>>,
    pub for_links: Tray<Strays>,
    pub for_sessions: Tray<Strays>,
}
