//! The core: finds the peer for each datagram, message and timer. It does no I/O and reads no clock.
//!
//! Several threads may call it at once. Each peer has its own lock. While holding that, a thread may take any one of
//! the other locks; while holding one of those, it takes no peer's.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use parking_lot::{Mutex, RwLock};
use tidewater_rules::PublicKey;
use tidewater_shares::Source;

use crate::{
    Class, Config, LinkStats, MS, Micros, NEVER, SECOND,
    config::PLAIN_DATAGRAM_BYTES,
    gate::{Gate, Hello, send_cookie},
    handshake::{Handshake, Keys, NO_COOKIE, replace_cookie},
    limits::{Pool, Ration},
    links::handover::{Handover, Standing, Way},
    message::Outgoing,
    output::Output,
    pacer::Pacer,
    path::Path,
    peer::Peer,
    reach::Reach,
    redundancy::{HEAVY_RATE, Loss, Tally},
    route::{Arrival, Route},
    stats::Counters,
    throttle::Call,
    wire::{self, Kind, PREFIX_BYTES, SHARD_OVERHEAD_BYTES},
};

/// When the table of strangers is full, one that has been quiet for this long makes way for a new one.
const EVICT_AFTER: Micros = 5 * SECOND;
/// Under heavy loss on the node's links, a message is cut into this many shards if they are no smaller than usual.
const LOSSY_SHARDS: usize = 8;

/// What all peers share.
pub struct Shared {
    pub config: Config,
    pub counters: Counters,
    pub pacer: Mutex<Pacer>,
    /// The loss on all links to configured peers, for links with too little traffic to tell.
    pub prior_loss: Mutex<Tally>,
    pub ration: Ration,
    pub pool: Pool,
    pub reach: Reach,
    /// See [`Network::set_feeders`](crate::Network::set_feeders).
    pub feeders: RwLock<HashSet<PublicKey>>,
    pub handover: Handover,
    pub call_for_lull: Call,
}

impl Shared {
    pub fn new(config: Config) -> Self {
        Self {
            ration: Ration::new(config.ration_bytes_per_s),
            pacer: Mutex::new(Pacer::new(config.line_bytes_per_s)),
            config,
            counters: Counters::default(),
            prior_loss: Mutex::default(),
            pool: Pool::default(),
            reach: Reach::default(),
            feeders: RwLock::default(),
            handover: Handover::default(),
            call_for_lull: Call::default(),
        }
    }

    pub fn offers_link(&self, path: &Path) -> bool {
        path.priority && self.handover.is_open.load(SeqCst)
    }

    /// The loss on a typical link to a configured peer.
    pub fn usual_loss(&self, now: Micros) -> Loss {
        Loss::estimate(Tally::default(), self.prior_loss.lock().aged(now))
    }

    /// The size of the datagrams for a message. Under loss a message in one large datagram needs four copies, and one in
    /// eight pieces about two.
    pub fn datagram_bytes(&self, now: Micros, message_bytes: usize) -> usize {
        let smaller = (message_bytes / LOSSY_SHARDS + 2 * SHARD_OVERHEAD_BYTES).max(PLAIN_DATAGRAM_BYTES);
        let is_lossy = || self.usual_loss(now).rate > HEAVY_RATE;
        if smaller < self.config.datagram_bytes && is_lossy() { smaller } else { self.config.datagram_bytes }
    }
}

/// A peer, and how it is entered in the tables.
struct Entry {
    peer: Peer,
    ids: Vec<u32>,
    timer: Micros,
    stranger: bool,
    reserved: Vec<SocketAddr>,
    removed: bool,
    /// What the links were last told: the way, whether keys are lent, and whether the round trip is known.
    told: (Way, bool, bool),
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
    /// What the last search found, if it was in vain. Until the next, it tells who could have made another make way.
    census: Census,
}

/// How many strangers each address has.
#[derive(Default)]
struct Census {
    by_source: HashMap<Source, usize>,
    most: usize,
}

impl Census {
    fn count(&mut self, source: Source) {
        let count = self.by_source.entry(source).or_default();
        *count += 1;
        self.most = self.most.max(*count);
    }

    fn of(&self, source: Source) -> usize {
        self.by_source.get(&source).copied().unwrap_or(0)
    }

    /// Whether some address has far more. With a narrow margin, crowds behind two addresses would keep displacing each other.
    fn favours(&self, source: Source) -> bool {
        self.most >= 2 * (self.of(source) + 1)
    }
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
        let before = out.rationed_bytes();
        change(entry, out);
        if !entry.peer.path.priority {
            self.shared.ration.spend(now, out.rationed_bytes().saturating_sub(before));
        }
        let (key, stranger) = (entry.peer.key, entry.peer.is_stranger());
        entry.removed |= stranger && entry.peer.heard_at().is_none();
        let live = !entry.removed;

        let ids_changed = entry.peer.take_ids_changed();
        if ids_changed || !live || stranger != entry.stranger {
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
        self.tell_links(now, entry, ids_changed, out);
        let reserved = if live && entry.peer.path.priority { entry.peer.addresses() } else { &[] };
        if reserved != entry.reserved {
            self.gate.lock().reserve(&entry.reserved, reserved);
            entry.reserved = reserved.to_vec();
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

    /// Leaves a peer's standing for the links if it has changed. That is before any datagram with a new offer leaves.
    fn tell_links(&self, now: Micros, entry: &mut Entry, ids_changed: bool, out: &mut Output) {
        let Entry { peer, ids, removed, told, .. } = entry;
        let (way, has_leases) = if *removed { Default::default() } else { peer.offer_link(now, &self.shared) };
        let least_round_trip = peer.path.least_round_trip().filter(|_| has_leases);
        let news = (way, has_leases, least_round_trip.is_some());
        if std::mem::replace(told, news) != news || ids_changed && has_leases {
            let leases = peer.leases().filter(|lease| has_leases && ids.contains(&lease.id)).collect();
            let standing = Standing { way, leases, least_round_trip, throttle: peer.path.throttle.clone() };
            self.shared.handover.standings.fill(|standings| _ = standings.insert(peer.key, standing));
            out.wake_links = true;
        }
    }

    /// From now on, offers a link to each peer with priority.
    pub fn open_links(&self, now: Micros, out: &mut Output) {
        self.shared.handover.is_open.store(true, SeqCst);
        let slots: Vec<Slot> = self.tables.read().by_key.values().cloned().collect();
        slots.iter().for_each(|slot| _ = self.update(now, slot, out, |_, _| {}));
    }

    /// Has a session ping its peer, whose link is not answering, and replaces it if the link has `worn` its keys.
    pub fn check_session(&self, now: Micros, id: u32, is_worn: bool, out: &mut Output) {
        let slot = self.tables.read().by_id.get(&id).cloned();
        if let Some(slot) = slot {
            self.update(now, &slot, out, |entry, _| entry.peer.check_session(now, id, is_worn));
        }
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
                reserved: Vec::new(),
                removed: false,
                told: Default::default(),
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

    pub fn is_backed_up(&self, now: Micros, key: &PublicKey, class: Class) -> bool {
        self.by_key(key).is_some_and(|slot| slot.lock().peer.is_backed_up(now, class))
    }

    pub fn has_sent_since(&self, key: &PublicKey, time: Micros) -> bool {
        self.by_key(key).is_some_and(|slot| slot.lock().peer.long_shard_at() > time)
    }

    pub fn is_arriving(&self, now: Micros, key: &PublicKey) -> bool {
        self.by_key(key).is_some_and(|slot| slot.lock().peer.is_arriving(now))
    }

    /// Sends messages to one peer, in as few datagrams as they fit.
    pub fn send(&self, now: Micros, to: &PublicKey, messages: &[&Arc<Outgoing>], out: &mut Output) {
        let send = |entry: &mut Entry, out: &mut Output| entry.peer.send(now, &self.shared, messages, out);
        if !self.by_key(to).is_some_and(|slot| self.update(now, &slot, out, send))
            && *to != self.shared.config.identity.key
        {
            self.shared.counters.messages_dropped.add(messages.len());
        }
    }

    pub fn send_plain(&self, now: Micros, to: &PublicKey, contents: &[u8], each_bytes: usize, out: &mut Output) {
        if let Some(slot) = self.by_key(to) {
            let shared = &self.shared;
            self.update(now, &slot, out, |entry, out| entry.peer.send_plain(now, shared, contents, each_bytes, out));
        }
    }

    pub fn receive(&self, now: Micros, arrival: Arrival, batch: &mut [u8], segment: usize, out: &mut Output) {
        let segment = segment.max(1);
        for (prefix, run) in wire::runs(batch, segment) {
            if matches!(prefix, Some((Kind::Prompt, _))) && self.shared.handover.is_open.load(SeqCst) {
                self.shared.handover.for_links.fill(|strays| strays.push(now, arrival, run, segment));
                out.wake_links = true;
                continue;
            }
            let datagrams = self.shared.counters.count_received(run, segment);
            out.batch_bytes = run.len();
            if prefix.and_then(|prefix| self.dispatch(now, arrival, prefix, run, segment, out)).is_none() {
                self.shared.counters.datagrams_rejected.add(datagrams);
            }
        }
    }

    /// Takes datagrams with the same prefix. `None` if they are rejected.
    fn dispatch(
        &self,
        now: Micros,
        Arrival { route, waited }: Arrival,
        (kind, id): (Kind, u32),
        run: &mut [u8],
        segment: usize,
        out: &mut Output,
    ) -> Option<()> {
        let shared = &self.shared;
        let first = &run[..segment.min(run.len())];
        let slot = self.tables.read().by_id.get(&id).cloned();
        match kind {
            Kind::Prompt => return None,
            // The firewall's rules for the listening port do not cover a spare one, so that takes no calls.
            Kind::Hello if route.is_spare() => return None,
            Kind::Hello if slot.is_some() => {}
            Kind::Hello => {
                for datagram in run.chunks(segment) {
                    self.on_hello(now, route, id, datagram.try_into().ok()?, out);
                }
            }
            Kind::Cookie => {
                let cookie = first[PREFIX_BYTES..].try_into().ok()?;
                self.update(now, &slot?, out, |entry, out| entry.peer.on_cookie(id, cookie, out));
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
                    let (keys, route) = self.gate.lock().on_sealed(now, route, id, first, out)?;
                    self.admit(now, id, route, keys, out)
                })?;
                let datagrams = run.chunks_mut(segment);
                self.update(now, &slot, out, |entry, out| {
                    entry.peer.on_sealed(now, shared, id, datagrams, waited, out)
                });
            }
        }
        Some(())
    }

    /// Does only what is cheap, unless this node has no threads for hellos.
    fn on_hello(&self, now: Micros, route: Route, id: u32, mut datagram: Handshake, out: &mut Output) {
        let (from, cookie) = (route.remote, replace_cookie(&mut datagram, NO_COOKIE));
        let reserved = self.gate.lock().is_reserved(from);
        let mut hello = Hello { route, id, datagram, reserved };
        if reserved {
            let expected = self.shared.config.identity.cookie(now, from);
            if !self.gate.lock().admit_reserved(now, &hello, &cookie, &expected, out) {
                return;
            }
        } else if cookie != NO_COOKIE {
            let expected = self.shared.config.identity.cookie(now, from);
            hello.reserved = self.gate.lock().admit_proven(now, &hello, &cookie, &expected);
        }
        if self.shared.config.ration_bytes_per_s.is_some() {
            out.hellos.push(hello)
        } else {
            self.greet(now, &hello, out)
        }
    }

    /// Answers a hello. No lock is held during the key exchange.
    pub fn greet(&self, now: Micros, hello: &Hello, out: &mut Output) {
        if self.gate.lock().answer(now, hello, out) {
            return;
        }
        let allowed = hello.reserved || self.gate.lock().admit_stranger(now, hello.route.remote);
        if !allowed {
            send_cookie(hello, &self.shared.config.identity.cookie(now, hello.route.remote), out);
        }
        match allowed.then(|| self.shared.config.identity.welcome(hello.id, &hello.datagram)).flatten() {
            Some((keys, welcome)) => self.gate.lock().welcome(now, hello, keys, welcome, out),
            None => self.shared.counters.handshakes_refused.add(1),
        }
    }

    /// Opens a session that a peer has confirmed.
    fn admit(&self, now: Micros, id: u32, route: Route, keys: Keys, out: &mut Output) -> Option<Slot> {
        let key = keys.version.and(Some(keys.peer))?;
        let full = self.tables.read().strangers >= self.shared.config.max_strangers;
        if full && self.by_key(&key).is_none() && self.evict_stranger(now, route.remote, out).is_none() {
            self.shared.counters.handshakes_refused.add(1);
            return None;
        }
        self.configure(now, key, out, |peer| _ = peer.open(now, &self.shared, id, route, keys));
        self.by_key(&key)
    }

    /// Makes room for a stranger at `address`, in place of a quiet one, or else the quietest of an address that has far more.
    fn evict_stranger(&self, now: Micros, address: SocketAddr, out: &mut Output) -> Option<()> {
        let (newcomer, timers) = (Source::stranger(address.ip()), self.timers.lock());
        if now < timers.evict_at && !timers.census.favours(newcomer) {
            return None;
        }
        drop(timers);
        let slots: Vec<Slot> = self.tables.read().by_key.values().cloned().collect();
        let describe = |slot| {
            let peer = &Mutex::<Entry>::lock(slot).peer;
            let source = Source::stranger(peer.known_address(now).filter(|_| peer.is_stranger())?.ip());
            // The key breaks ties, which the table's order must not.
            Some(((peer.heard_at()?, peer.key), source))
        };
        let strangers: Vec<_> = slots.iter().filter_map(|slot| Some((describe(slot)?, slot))).collect();
        let mut census = Census::default();
        strangers.iter().for_each(|((_, source), _)| census.count(*source));
        let may_go = |heard_at, source| {
            now > heard_at + EVICT_AFTER || census.favours(newcomer) && census.of(source) == census.most
        };
        let candidates = strangers.iter().filter(|(((heard_at, _), source), _)| may_go(*heard_at, *source));
        let Some((_, slot)) = candidates.min_by_key(|((rank, _), _)| *rank) else {
            let timers = &mut *self.timers.lock();
            (timers.evict_at, timers.census) = (now + 100 * MS, census);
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
