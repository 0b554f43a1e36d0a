//! The core: finds the peer for each datagram, message and timer. It does no I/O and reads no clock.
//!
//! Several threads may call it at once. Each peer has its own lock. While holding that, a thread may take any one of
//! the other locks; while holding one of those, it takes no peer's.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use tidewater_rules::PublicKey;

use crate::{
    Config, LinkStats, MS, Micros, NEVER, SECOND,
    gate::Gate,
    handshake::Keys,
    limits::{Bucket, Pool},
    message::Outgoing,
    output::Output,
    peer::Peer,
    redundancy::Tally,
    stats::Counters,
    wire::{self, Kind},
};

/// When the table of strangers is full, one that has been quiet for this long makes way for a new one.
const EVICT_AFTER: Micros = 5 * SECOND;

/// What all peers share.
pub struct Shared {
    pub config: Config,
    pub counters: Counters,
    /// The loss on all links to configured peers, for links with too little traffic to tell.
    pub prior: Mutex<Tally>,
    pub redundancy: Mutex<Bucket>,
    pub pool: Pool,
}

impl Shared {
    pub fn new(config: Config) -> Self {
        let rate = config.node_redundancy_bytes_per_s;
        let redundancy = Mutex::new(Bucket::new(rate, rate / 10));
        Self { config, counters: Counters::default(), prior: Mutex::default(), redundancy, pool: Pool::default() }
    }

    /// Half of what the `redundancy` bucket holds.
    pub fn redundancy_reserve(&self) -> usize {
        (self.config.node_redundancy_bytes_per_s / 20) as usize
    }
}

/// A peer, and how it is entered in the tables.
struct Entry {
    peer: Peer,
    ids: Vec<u32>,
    timer: Micros,
    stranger: bool,
    reserved: Option<SocketAddr>,
    removed: bool,
}

type Slot = Arc<Mutex<Entry>>;

#[derive(Default)]
struct Tables {
    by_key: HashMap<PublicKey, Slot>,
    by_id: HashMap<u32, Slot>,
    strangers: usize,
}

#[derive(Default)]
struct Timers {
    due: BTreeSet<(Micros, [u8; 32])>,
    /// When the driver will next look by itself.
    driver_at: Micros,
    /// When the strangers may next be searched for one to evict.
    evict_at: Micros,
}

pub struct Endpoint {
    pub shared: Shared,
    tables: RwLock<Tables>,
    timers: Mutex<Timers>,
    gate: Mutex<Gate>,
}

impl Endpoint {
    pub fn new(config: Config) -> Self {
        Self {
            shared: Shared::new(config),
            tables: RwLock::default(),
            timers: Mutex::default(),
            gate: Mutex::new(Gate::new()),
        }
    }

    fn by_key(&self, key: &PublicKey) -> Option<Slot> {
        self.tables.read().by_key.get(key).cloned()
    }

    /// Runs `change` on a peer, and brings the tables and timers up to date. False if the peer has been removed.
    fn update(&self, now: Micros, slot: &Slot, out: &mut Output, change: impl FnOnce(&mut Entry, &mut Output)) -> bool {
        let entry = &mut *slot.lock();
        if entry.removed {
            return false;
        }
        change(entry, out);
        let (key, stranger) = (entry.peer.key, entry.peer.is_stranger());
        entry.removed |= stranger && entry.peer.heard_at().is_none();
        let live = !entry.removed;

        if std::mem::take(&mut entry.peer.ids_changed) || !live || stranger != entry.stranger {
            let mut tables = self.tables.write();
            for id in entry.ids.drain(..) {
                tables.by_id.remove(&id);
            }
            if live {
                entry.ids = entry.peer.ids();
                entry.ids.retain(|id| Arc::ptr_eq(tables.by_id.entry(*id).or_insert_with(|| slot.clone()), slot));
            } else {
                tables.by_key.remove(&key);
            }
            tables.strangers = tables.strangers + usize::from(stranger && live) - usize::from(entry.stranger);
            entry.stranger = stranger;
        }
        let reserved = entry.peer.address.filter(|_| live && entry.peer.path.priority);
        if reserved != entry.reserved {
            self.gate.lock().reserve(std::mem::replace(&mut entry.reserved, reserved), reserved);
        }
        // A deadline that has moved later is left alone: the timer fires early, finds nothing, and is set again.
        let deadline = if live { entry.peer.deadline(now) } else { NEVER };
        if deadline < entry.timer || !live {
            let mut timers = self.timers.lock();
            timers.due.remove(&(std::mem::replace(&mut entry.timer, deadline), key.0));
            timers.due.extend(live.then_some((deadline, key.0)));
            out.wake |= deadline < timers.driver_at;
            timers.driver_at = timers.driver_at.min(deadline);
        }
        true
    }

    /// Runs `change` on a peer, which is added if it is new.
    pub fn configure(&self, now: Micros, key: PublicKey, out: &mut Output, change: impl FnOnce(&mut Peer)) {
        let new = || {
            let peer = Peer::new(key, &self.shared);
            Arc::new(Mutex::new(Entry {
                peer,
                ids: Vec::new(),
                timer: NEVER,
                stranger: false,
                reserved: None,
                removed: false,
            }))
        };
        let mut change = Some(change).filter(|_| key != self.shared.config.identity.key);
        // Another thread may remove the peer between the look-up and the lock.
        while change.is_some() {
            let slot =
                self.by_key(&key).unwrap_or_else(|| self.tables.write().by_key.entry(key).or_insert_with(new).clone());
            self.update(now, &slot, out, |entry, _| {
                change.take().into_iter().for_each(|change| change(&mut entry.peer))
            });
        }
    }

    pub fn forget(&self, now: Micros, key: &PublicKey, out: &mut Output) {
        if let Some(slot) = self.by_key(key) {
            self.update(now, &slot, out, |entry, _| entry.removed = true);
        }
    }

    pub fn address_of(&self, now: Micros, key: &PublicKey) -> Option<SocketAddr> {
        self.by_key(key)?.lock().peer.known_address(now)
    }

    pub fn link_stats(&self, now: Micros, key: &PublicKey) -> Option<LinkStats> {
        Some(self.by_key(key)?.lock().peer.link_stats(now, &self.shared))
    }

    pub fn send(&self, now: Micros, to: &PublicKey, message: &Arc<Outgoing>, out: &mut Output) {
        let send = |entry: &mut Entry, out: &mut Output| entry.peer.send(now, &self.shared, message, out);
        if !self.by_key(to).is_some_and(|slot| self.update(now, &slot, out, send))
            && *to != self.shared.config.identity.key
        {
            self.shared.counters.messages_dropped.add(1);
        }
    }

    pub fn receive(&self, now: Micros, from: SocketAddr, mut batch: &mut [u8], segment: usize, out: &mut Output) {
        let segment = segment.max(1);
        self.shared.counters.bytes_received.add(batch.len());
        self.shared.counters.datagrams_received.add(batch.len().div_ceil(segment));
        while !batch.is_empty() {
            let prefix = wire::read_prefix(&batch[..segment.min(batch.len())]);
            let alike = batch.chunks(segment).take_while(|datagram| wire::read_prefix(datagram) == prefix).count();
            let run;
            (run, batch) = batch.split_at_mut(batch.len().min(alike * segment));
            if prefix.and_then(|prefix| self.dispatch(now, from, prefix, run, segment, out)).is_none() {
                self.shared.counters.datagrams_rejected.add(alike);
            }
        }
    }

    /// Takes datagrams with the same prefix. `None` if they are rejected.
    fn dispatch(
        &self,
        now: Micros,
        from: SocketAddr,
        (kind, id): (Kind, u32),
        run: &mut [u8],
        segment: usize,
        out: &mut Output,
    ) -> Option<()> {
        let shared = &self.shared;
        let first = &run[..segment.min(run.len())];
        let slot = self.tables.read().by_id.get(&id).cloned();
        match kind {
            Kind::Hello if slot.is_some() => {}
            Kind::Hello => {
                for hello in run.chunks(segment) {
                    self.gate.lock().on_hello(now, shared, from, id, hello.try_into().ok()?, out);
                }
            }
            Kind::Welcome => {
                let welcome = first.try_into().ok()?;
                self.update(now, &slot?, out, |entry, out| entry.peer.on_welcome(now, shared, id, welcome, out));
            }
            Kind::Reset => {
                self.update(now, &slot?, out, |entry, out| entry.peer.on_reset(now, shared, id, out));
            }
            Kind::Sealed => {
                let slot = slot.or_else(|| {
                    let (keys, address) = self.gate.lock().on_sealed(now, from, id, first, out)?;
                    self.admit(now, id, address, keys, out)
                })?;
                self.update(now, &slot, out, |entry, out| entry.peer.on_sealed(now, shared, id, run, segment, out));
            }
        }
        Some(())
    }

    /// Opens a session that a peer has confirmed.
    fn admit(&self, now: Micros, id: u32, address: SocketAddr, keys: Keys, out: &mut Output) -> Option<Slot> {
        let key = keys.peer;
        let full = self.tables.read().strangers >= self.shared.config.max_strangers;
        if full && self.by_key(&key).is_none() && self.evict_stranger(now, out).is_none() {
            self.shared.counters.handshakes_refused.add(1);
            return None;
        }
        self.configure(now, key, out, |peer| _ = peer.open(now, &self.shared, id, address, keys));
        self.by_key(&key)
    }

    fn evict_stranger(&self, now: Micros, out: &mut Output) -> Option<()> {
        if now < self.timers.lock().evict_at {
            return None;
        }
        let slots: Vec<Slot> = self.tables.read().by_key.values().cloned().collect();
        let quiet_since = |slot: &Slot| {
            let peer = &slot.lock().peer;
            peer.heard_at().filter(|at| peer.is_stranger() && now > at + EVICT_AFTER)
        };
        let Some((_, slot)) =
            slots.iter().filter_map(|slot| Some((quiet_since(slot)?, slot))).min_by_key(|found| found.0)
        else {
            self.timers.lock().evict_at = now + 100 * MS;
            return None;
        };
        self.update(now, slot, out, |entry, _| entry.removed = entry.peer.is_stranger());
        Some(())
    }

    /// Runs one timer that is set for `due` or before. If there is none, returns when the next is; setting an earlier
    /// one will then raise [`Output::wake`].
    pub fn run_timer(&self, due: Micros, now: Micros, out: &mut Output) -> Option<Micros> {
        let mut timers = self.timers.lock();
        let next = timers.due.first().map_or(NEVER, |first| first.0);
        if next > due {
            timers.driver_at = next;
            return Some(next);
        }
        timers.driver_at = 0;
        let (_, key) = timers.due.pop_first()?;
        drop(timers);
        self.update(now, &self.by_key(&PublicKey(key))?, out, |entry, out| {
            self.timers.lock().due.remove(&(std::mem::replace(&mut entry.timer, NEVER), key));
            entry.peer.on_timer(now, &self.shared, out);
        });
        None
    }
}
