//! Who makes way when the node is full: idle connections, and those of the clients that hold most.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    ops::Bound::{Excluded, Unbounded},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tidewater_client::wire::RpcError;
use tokio::{sync::Notify, time::sleep};

use crate::quota::{Lease, Quota, Quotas, Resource};

/// A newcomer looks at no more connections than this, so that a flood of them costs little. The next looks further on.
const MAX_CANDIDATES: usize = 256;
/// The time between two searches for the clients that hold most, each of which looks at all connections.
const RELIEF_PAUSE: Duration = Duration::from_millis(20);

/// A client's connections lie together.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    client: usize,
    number: u64,
}

/// What a connection's task shares with the table.
struct Activity {
    opened_at: Instant,
    /// When it last carried something, from `opened_at`.
    active_us: AtomicU64,
    displaced: Notify,
    /// It holds nothing but submissions that await their answers.
    is_spared: AtomicBool,
    /// The client for whom a proxy has last used it.
    forwarded: Mutex<Option<Arc<Quota>>>,
}

impl Activity {
    fn silence(&self, now: Instant) -> Duration {
        now - (self.opened_at + Duration::from_micros(self.active_us.load(Relaxed)))
    }
}

struct Place {
    lease: Lease,
    activity: Arc<Activity>,
}

#[derive(Default)]
struct Table {
    places: BTreeMap<Key, Place>,
    opened: u64,
    /// The last connection that a newcomer has looked at.
    cursor: Key,
}

pub(crate) struct Connections {
    table: Arc<Mutex<Table>>,
    idle_after: Duration,
}

impl Connections {
    pub fn new(idle_after: Duration) -> Connections {
        Connections { table: Arc::default(), idle_after }
    }

    /// Counts a new connection, if need be in place of another.
    pub fn admit(&self, quota: &Arc<Quota>) -> Result<Connection, RpcError> {
        let table = &mut *self.table.lock().unwrap();
        table.opened += 1;
        let key = Key { client: Arc::as_ptr(quota).addr(), number: table.opened };
        let lease = quota.lease(Resource::Connections, 1).or_else(|error| {
            let loser = self.choose_loser(table, key, quota).and_then(|loser| table.places.remove(&loser));
            loser.ok_or(error)?.activity.displaced.notify_one();
            quota.lease(Resource::Connections, 1)
        })?;
        let connection = Connection::new(Some((self.table.clone(), key)));
        table.places.insert(key, Place { lease, activity: connection.activity.clone() });
        Ok(connection)
    }

    /// Keeps the totals from being filled by however many clients. What a client holds ends with its connections.
    pub async fn relieve(&self, quotas: &Quotas) {
        loop {
            let (resource, allowed) = quotas.pressed().await;
            self.cut_off_greediest(resource, allowed);
            sleep(RELIEF_PAUSE).await;
        }
    }

    fn cut_off_greediest(&self, resource: Resource, allowed: u64) {
        let places = &mut self.table.lock().unwrap().places;
        let mut clients: HashMap<*const Quota, (u64, Vec<Key>)> = HashMap::new();
        for (key, place) in places.iter().filter(|(_, place)| !place.activity.is_spared.load(Relaxed)) {
            let forwarded = place.activity.forwarded.lock().unwrap();
            let quota = forwarded.as_deref().unwrap_or(place.lease.quota());
            clients.entry(quota).or_insert((quota.share_besides_submissions(resource), Vec::new())).1.push(*key);
        }
        let mut clients: Vec<_> = clients.into_values().collect();
        clients.sort_unstable_by_key(|(held, _)| Reverse(*held));
        let mut total: u64 = clients.iter().map(|(held, _)| held).sum();
        for (held, keys) in clients {
            if total <= allowed {
                break;
            }
            total -= held;
            keys.iter().filter_map(|key| places.remove(key)).for_each(|place| place.activity.displaced.notify_one());
        }
    }

    /// An idle connection if there is one, and else the quietest of a client that holds more than the newcomer would.
    fn choose_loser(&self, table: &mut Table, newcomer: Key, quota: &Quota) -> Option<Key> {
        let candidates: Vec<_> = if quota.is_at_own_limit(Resource::Connections) {
            table.places.range(Key { number: 0, ..newcomer }..newcomer).take(MAX_CANDIDATES).collect()
        } else {
            let onwards = table.places.range((Excluded(table.cursor), Unbounded));
            let candidates: Vec<_> = onwards.chain(table.places.range(..=table.cursor)).take(MAX_CANDIDATES).collect();
            table.cursor = *candidates.last()?.0;
            candidates
        };
        let now = Instant::now();
        let ranked = candidates.into_iter().filter_map(|(key, place)| {
            let silence = place.activity.silence(now);
            let is_idle = silence >= self.idle_after;
            let share = place.lease.quota().share_of(Resource::Connections);
            (is_idle || share > quota.share_of(Resource::Connections) + 1).then_some((is_idle, share, silence, *key))
        });
        ranked.max().map(|(.., key)| key)
    }
}

/// Gives its place back when dropped.
pub(crate) struct Connection {
    activity: Arc<Activity>,
    place: Option<(Arc<Mutex<Table>>, Key)>,
    /// Each of its calls of `tw_submit` holds a clone while it waits.
    pub submitting: Arc<()>,
}

impl Connection {
    fn new(place: Option<(Arc<Mutex<Table>>, Key)>) -> Connection {
        let (active_us, displaced, is_spared, forwarded) = Default::default();
        let activity = Activity { opened_at: Instant::now(), active_us, displaced, is_spared, forwarded };
        Connection { activity: Arc::new(activity), place, submitting: Arc::default() }
    }

    /// One that was not admitted. Its caller limits these.
    pub fn uncounted() -> Connection {
        Connection::new(None)
    }

    /// Notes that it has carried something.
    pub fn touch(&self) {
        self.activity.active_us.store(self.activity.opened_at.elapsed().as_micros() as u64, Relaxed);
    }

    /// Keeps it open, or ends that, should its client be cut off for holding too much.
    pub fn spare(&self, is_spared: bool) {
        self.activity.is_spared.store(is_spared, Relaxed);
    }

    /// Notes whose request it carries, if that is not its own client's.
    pub fn forward_for(&self, client: Option<Arc<Quota>>) {
        *self.activity.forwarded.lock().unwrap() = client;
    }

    pub fn displace(&self) {
        self.activity.displaced.notify_one();
    }

    /// Ends once another connection has been given its place.
    pub async fn displaced(&self) {
        self.activity.displaced.notified().await;
        // Passes the news on, in case the connection is being upgraded and has a second task.
        self.activity.displaced.notify_one();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some((table, key)) = &self.place {
            table.lock().unwrap().places.remove(key);
        }
    }
}
