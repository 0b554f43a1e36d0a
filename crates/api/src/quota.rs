//! Counts what each client holds and how fast it asks, against the limits.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tidewater_client::wire::{Cause, RpcError};
use tidewater_protocol::Client;
use tidewater_rules::Level;
use tidewater_shares::Source;
use tidewater_time::{Moment, RateLimiter};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::Limits;

/// What a call that may touch the disk or the ledger, or check signatures, costs of a client's read rate.
pub(crate) const HEAVY_CALL_BYTES: u64 = 64 * 1024;

/// Anything larger leaves the last quarter of a limit free, so that bulk cannot shut out small transactions and answers.
const LARGE_BYTES: u64 = 16 * 1024;

/// What a client decides the end of stops at half of the node's limit, unless that client holds no more than this. So those
/// who hoard shut out neither responses nor the largest transaction of somebody else.
const MODEST_BYTES: u64 = 512 * 1024;

/// A client that is not trusted, and holds over this part of one of the node's limits, is a heavy one.
const HEAVY_PART: u64 = 256;

/// A reader holds a page or two. One that holds over this much gets no more for small answers than for large.
const GREEDY_BYTES: u64 = 4 << 20;

/// Limits are shared out in 32 parts. These are how far each kind of use may fill one.
const HOARDED: u64 = 16;
/// Large responses for a heavy client.
const FURTHER_PAGES: u64 = 18;
const HEAVY: u64 = 20;
/// Small pages, promises, and a reader's small answers. It is under [`PRESSED`], so that they get nobody cut off.
const UNPRESSED: u64 = 21;
const LARGE: u64 = 24;
/// Submissions that wait for a checkpoint or a block.
const PATIENT: u64 = 28;
const WHOLE: u64 = 32;
/// Enough light clients can fill any limit. Past this, those that hold most are cut off until [`HEAVY`] is left.
/// Both are parts of what submissions leave of the limit, since a submission that was admitted must get its answer.
const PRESSED: u64 = 22;

const MIN_REFUSALS_PER_S: u64 = 10_000;
/// A request costs one of [`Quota::refusals`], and one more for this many bytes.
const PARSED_BYTES: usize = 512;
/// And so much for an error in JSON. With it, a client is told of no more errors than it may make calls.
const ERROR_COST: u64 = 4;
/// A client's calls that may wait for the ledger at once. The node has few places there for all clients.
const LEDGER_CALLS: usize = 4;

/// What each watcher of weight 1 adds to every watcher's pause, and how many times more to those of its own client.
const WATCHER_MICROS: u64 = 50;
const OWN_WATCHERS_COUNT: u64 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Resource {
    Connections,
    InFlight,
    InFlightBytes,
    BufferBytes,
}

impl Resource {
    pub const ALL: [Resource; 4] =
        [Resource::Connections, Resource::InFlight, Resource::InFlightBytes, Resource::BufferBytes];

    /// The name of its setting.
    pub fn name(self) -> &'static str {
        ["connections", "in_flight", "in_flight_bytes", "buffer_bytes"][self as usize]
    }

    pub fn exhausted(self) -> RpcError {
        RpcError::new(Cause::RateLimited, format!("this client or node is at its limit of {}", self.name()))
    }
}

fn part_of(whole: u64, parts: u64) -> u64 {
    whole - (u128::from(whole) * u128::from(WHOLE - parts) / u128::from(WHOLE)) as u64
}

struct Usage {
    used: [AtomicU64; 4],
    /// How much of that is for submissions of clients that are not trusted.
    submitted: [AtomicU64; 4],
    limits: [u64; 4],
    /// Told whenever a total is over [`PRESSED`].
    pressed: Notify,
}

impl Usage {
    fn new(limits: [u64; 4]) -> Usage {
        Usage { used: Default::default(), submitted: Default::default(), limits, pressed: Notify::new() }
    }

    fn used(&self, resource: Resource) -> u64 {
        self.used[resource as usize].load(Relaxed)
    }

    fn submitted(&self, resource: Resource) -> u64 {
        self.submitted[resource as usize].load(Relaxed)
    }

    fn used_besides_submissions(&self, resource: Resource) -> u64 {
        self.used(resource).saturating_sub(self.submitted(resource))
    }

    fn part(&self, resource: Resource, parts: u64) -> u64 {
        part_of(self.limits[resource as usize], parts)
    }

    fn part_besides_submissions(&self, resource: Resource, parts: u64) -> u64 {
        part_of(self.limits[resource as usize] - self.submitted(resource).min(self.part(resource, PATIENT)), parts)
    }

    /// Takes `amount` if that fills no more than `parts` of the limit.
    fn take(&self, resource: Resource, amount: u64, parts: u64) -> bool {
        let limit = self.part(resource, parts);
        let within = |used: u64| used.checked_add(amount).filter(|sum| *sum <= limit);
        self.used[resource as usize].fetch_update(Relaxed, Relaxed, within).is_ok()
    }

    fn give(&self, resource: Resource, amount: u64) {
        self.used[resource as usize].fetch_sub(amount, Relaxed);
    }
}

/// A rate with one second of burst. Spending may overdraw it, since a read's size is known only afterwards.
pub(crate) struct Rate {
    per_s: Option<u64>,
    made_at: Instant,
    limiter: Mutex<RateLimiter>,
}

impl Rate {
    fn new(per_s: Option<u64>) -> Rate {
        Rate { per_s, made_at: Instant::now(), limiter: Mutex::default() }
    }

    fn now(&self) -> Moment {
        Moment::from_micros(self.made_at.elapsed().as_micros() as u64)
    }

    fn debt(&self) -> Duration {
        Duration::from_micros(self.limiter.lock().unwrap().debt(self.now()).micros())
    }

    pub fn spend(&self, amount: u64) {
        if let Some(per_s) = self.per_s {
            self.limiter.lock().unwrap().charge(self.now(), amount, per_s);
        }
    }

    /// How long the client must wait, if it has overdrawn.
    pub fn delay(&self) -> Option<Duration> {
        self.per_s?;
        self.debt().checked_sub(Duration::from_secs(1))
    }

    /// Spends `amount` unless it is overdrawn. `setting` names it in the error.
    fn admit(&self, amount: u64, setting: &str) -> Result<(), RpcError> {
        if let Some(delay) = self.delay() {
            let mut error = RpcError::new(Cause::RateLimited, format!("this client is over its {setting}"));
            error.data.retry_after_ms = Some(delay.as_millis() as u64 + 1);
            return Err(error);
        }
        self.spend(amount);
        Ok(())
    }

    fn is_paid(&self) -> bool {
        self.debt().is_zero()
    }
}

/// One client's share.
pub(crate) struct Quota {
    own: Usage,
    total: Arc<Usage>,
    pub requests: Rate,
    /// What is read or refused, apart from the work that it asks for. It costs little each, but those threads serve everyone.
    pub refusals: Rate,
    submitted_bytes: Rate,
    pub reads: Rate,
    /// What it reads counts against this too, which it shares with the other clients of its kind.
    shared_reads: Arc<Rate>,
    /// Its places in the queue for the reading threads. With one each, clients take turns.
    reading: Semaphore,
    pub ledger_calls: Semaphore,
    /// Most reports need no ledger, so they do not queue behind the calls that do.
    pub reports: Semaphore,
    watchers: AtomicU64,
    all_watchers: Arc<AtomicU64>,
    trusted: bool,
    number: u64,
}

/// A number that no other address or connection has.
pub(crate) fn new_client_number() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed)
}

impl Quota {
    fn take(&self, resource: Resource, amount: u64, own_parts: u64, total_parts: u64) -> bool {
        if !self.own.take(resource, amount, own_parts) {
            return false;
        }
        let taken = self.total.take(resource, amount, total_parts);
        if !taken {
            self.own.give(resource, amount);
        } else if !self.trusted && self.total.used(resource) > self.total.part(resource, PRESSED) {
            self.total.pressed.notify_one();
        }
        taken
    }

    /// Connections have [a rule of their own](crate::connections).
    fn is_heavy(&self, resource: Resource) -> bool {
        !matches!(resource, Resource::Connections)
            && self.share_of(resource) > self.total.limits[resource as usize] / HEAVY_PART
    }

    /// Whether it holds more of the buffers than small answers would.
    pub fn holds_much(&self) -> bool {
        self.own.used(Resource::BufferBytes) > MODEST_BYTES
    }

    /// How far one more thing of `amount` may fill the client's limit, and the node's.
    fn ceilings(&self, resource: Resource, amount: u64) -> (u64, u64) {
        let is_large = amount > LARGE_BYTES;
        let own = if is_large { LARGE } else { WHOLE };
        let is_greedy = || self.share_of(resource) > GREEDY_BYTES;
        let total = match resource {
            _ if !self.is_heavy(resource) => own,
            Resource::BufferBytes if is_large || is_greedy() => FURTHER_PAGES,
            Resource::BufferBytes => UNPRESSED,
            _ => HEAVY,
        };
        (own, total)
    }

    /// Room for a page. Readers wait for it, so pages stop short of where anybody is cut off.
    pub fn lease_page(self: &Arc<Quota>, bytes: usize) -> Result<Lease, RpcError> {
        self.lease_unpressed(bytes, if bytes as u64 > MODEST_BYTES { HEAVY } else { UNPRESSED })
    }

    /// Room for a promise, which can do without.
    pub fn lease_promise(self: &Arc<Quota>, bytes: usize) -> Option<Lease> {
        self.lease_unpressed(bytes, UNPRESSED).ok()
    }

    fn lease_unpressed(self: &Arc<Quota>, bytes: usize, parts: u64) -> Result<Lease, RpcError> {
        let (mut lease, resource) = (Lease::new(self), Resource::BufferBytes);
        let taken = lease.grow_up_to(resource, bytes, if self.trusted { WHOLE } else { parts });
        taken.then_some(lease).ok_or_else(|| resource.exhausted())
    }

    /// Fails if a page of about `bytes` would find no room, so that it need not be made.
    pub fn expect_room(self: &Arc<Quota>, bytes: u64) -> Result<(), RpcError> {
        let [own, total] = [&self.own, &self.total].map(|usage| usage.part(Resource::BufferBytes, WHOLE / 4));
        self.lease_page(bytes.min(own).min(total) as usize).map(drop)
    }

    /// Waits until the client has paid for what it has sent in vain. Nothing more of its is read until then.
    pub async fn await_hearing(&self) {
        while let Some(delay) = self.refusals.delay() {
            tokio::time::sleep(delay).await;
        }
    }

    pub fn spend_parsing(&self, bytes: usize) {
        self.refusals.spend(1 + (bytes / PARSED_BYTES) as u64);
    }

    pub fn spend_error(&self) {
        self.refusals.spend(ERROR_COST);
    }

    fn give(&self, resource: Resource, amount: u64) {
        self.own.give(resource, amount);
        self.total.give(resource, amount);
    }

    pub fn is_at_own_limit(&self, resource: Resource) -> bool {
        self.own.used(resource) >= self.own.limits[resource as usize]
    }

    /// What it holds, for comparing clients. The trusted are many users in one, and never count as greedy.
    pub fn share_of(&self, resource: Resource) -> u64 {
        if self.trusted { 0 } else { self.own.used(resource) }
    }

    /// What cutting it off is meant to free.
    pub fn share_besides_submissions(&self, resource: Resource) -> u64 {
        if self.trusted { 0 } else { self.own.used_besides_submissions(resource) }
    }

    /// Who it is to the node's fair queue. The trusted are many users in one, so each of their connections counts.
    pub fn client(&self, connection: u64) -> Client {
        if self.trusted { Client::Trusted(connection) } else { Client::Address(self.number) }
    }

    pub fn admit_submission(&self, bytes: usize) -> Result<(), RpcError> {
        self.submitted_bytes.admit(bytes as u64, "client_submit_bytes_per_s")
    }

    pub fn admit_request(&self) -> Result<(), RpcError> {
        self.requests.admit(1, "client_requests_per_s")
    }

    pub fn admit_read(&self, bytes: u64) -> Result<(), RpcError> {
        self.reads.admit(bytes, "client_read_bytes_per_s")
    }

    pub fn spend_read(&self, bytes: u64) {
        self.reads.spend(bytes);
        self.shared_reads.spend(bytes);
    }

    /// Waits for the client's turn to read.
    pub async fn turn(&self) -> Option<SemaphorePermit<'_>> {
        let permit = self.reading.acquire().await.ok();
        if let Some(delay) = self.shared_reads.delay() {
            tokio::time::sleep(delay).await;
        }
        permit
    }

    /// Counts something that waits for the log to grow. `weight` is what its wake-up costs, with 1 for only looking.
    pub fn watch(&self, weight: u64) -> Watcher<'_> {
        self.watchers.fetch_add(weight, Relaxed);
        self.all_watchers.fetch_add(weight, Relaxed);
        Watcher { quota: self, weight }
    }

    pub fn lease(self: &Arc<Quota>, resource: Resource, amount: usize) -> Result<Lease, RpcError> {
        let mut lease = Lease::new(self);
        if lease.grow(resource, amount) { Ok(lease) } else { Err(resource.exhausted()) }
    }
}

/// The log grows a thousand times a second, and the thread that saves wakes whoever waits for that. So watchers pause
/// between looks, for longer the more there are, and all together cost about the same however many they are.
pub(crate) struct Watcher<'a> {
    quota: &'a Quota,
    weight: u64,
}

impl Watcher<'_> {
    fn pause_time(&self) -> Duration {
        let Quota { watchers, all_watchers, trusted, .. } = self.quota;
        let own = if *trusted { 0 } else { OWN_WATCHERS_COUNT * watchers.load(Relaxed) };
        Duration::from_micros(WATCHER_MICROS * (all_watchers.load(Relaxed) + own)).min(MAX_PAUSE)
    }

    pub async fn pause(&self, at_least: Duration) {
        let time = self.pause_time().max(at_least);
        // A timer would round a shorter time up to this.
        if time >= Duration::from_millis(1) {
            tokio::time::sleep(time).await;
        }
    }
}

impl Drop for Watcher<'_> {
    fn drop(&mut self) {
        self.quota.watchers.fetch_sub(self.weight, Relaxed);
        self.quota.all_watchers.fetch_sub(self.weight, Relaxed);
    }
}

/// Part of a quota, given back when dropped.
pub(crate) struct Lease {
    quota: Arc<Quota>,
    held: [u64; 4],
    /// How much of that counts as [`Usage::submitted`].
    submitted: [u64; 4],
}

impl Lease {
    pub fn new(quota: &Arc<Quota>) -> Lease {
        Lease { quota: quota.clone(), held: [0; 4], submitted: [0; 4] }
    }

    pub fn quota(&self) -> &Quota {
        &self.quota
    }

    pub fn held(&self, resource: Resource) -> usize {
        self.held[resource as usize] as usize
    }

    pub fn grow(&mut self, resource: Resource, amount: usize) -> bool {
        self.grow_up_to(resource, amount, WHOLE)
    }

    fn grow_up_to(&mut self, resource: Resource, amount: usize, total_parts: u64) -> bool {
        let (own, total) = self.quota.ceilings(resource, amount as u64);
        self.grow_within(resource, amount, own, total.min(total_parts))
    }

    /// Grows by part of a [buffer](crate::buffer), which counts as large however it arrives.
    pub fn grow_buffer(&mut self, bytes: usize) -> bool {
        self.grow_hoard(Resource::BufferBytes, bytes)
    }

    /// Grows by bytes that are held for as long as the client likes.
    fn grow_hoard(&mut self, resource: Resource, bytes: usize) -> bool {
        let is_modest = self.quota.own.used(resource) + bytes as u64 <= MODEST_BYTES;
        self.grow_within(resource, bytes, LARGE, if is_modest { LARGE } else { HOARDED })
    }

    fn grow_within(&mut self, resource: Resource, amount: usize, own_parts: u64, total_parts: u64) -> bool {
        let taken = self.quota.take(resource, amount as u64, own_parts, total_parts);
        self.held[resource as usize] += if taken { amount as u64 } else { 0 };
        taken
    }

    pub fn shrink(&mut self, resource: Resource, amount: usize) {
        self.held[resource as usize] -= amount as u64;
        self.quota.give(resource, amount as u64);
        let ended = self.submitted[resource as usize].saturating_sub(self.held[resource as usize]);
        if ended > 0 {
            self.submitted[resource as usize] -= ended;
            for usage in [&self.quota.own, &*self.quota.total] {
                usage.submitted[resource as usize].fetch_sub(ended, Relaxed);
            }
        }
    }

    /// Takes over another lease of the same client.
    pub fn absorb(&mut self, mut other: Lease) {
        for (mine, theirs) in [(&mut self.held, &mut other.held), (&mut self.submitted, &mut other.submitted)] {
            mine.iter_mut().zip(std::mem::take(theirs)).for_each(|(held, more)| *held += more);
        }
    }

    /// Holds one more request of `bytes`, which the client's rate has paid for.
    pub fn hold(&mut self, bytes: usize) -> Result<(), RpcError> {
        self.hold_with(bytes, Lease::grow)
    }

    /// Like [`Lease::hold`], for a submission that is answered at `level`.
    pub fn hold_submission(&mut self, bytes: usize, level: Level) -> Result<(), RpcError> {
        let parts = if level >= Level::Final && !self.quota.trusted { PATIENT } else { WHOLE };
        self.hold_with(bytes, |lease, resource, bytes| lease.grow_up_to(resource, bytes, parts))?;
        if !self.quota.trusted {
            for (resource, amount) in [(Resource::InFlight, 1), (Resource::InFlightBytes, bytes as u64)] {
                self.submitted[resource as usize] += amount;
                for usage in [&self.quota.own, &*self.quota.total] {
                    usage.submitted[resource as usize].fetch_add(amount, Relaxed);
                }
            }
        }
        Ok(())
    }

    /// Like [`Lease::hold`], for a call that may wait for as long as the client likes.
    pub fn hold_waiting(&mut self, bytes: usize) -> Result<(), RpcError> {
        self.hold_with(bytes, Lease::grow_hoard)
    }

    fn hold_with(&mut self, bytes: usize, grow: impl Fn(&mut Lease, Resource, usize) -> bool) -> Result<(), RpcError> {
        if !self.grow(Resource::InFlight, 1) {
            return Err(Resource::InFlight.exhausted());
        }
        if !grow(self, Resource::InFlightBytes, bytes) {
            self.shrink(Resource::InFlight, 1);
            return Err(Resource::InFlightBytes.exhausted());
        }
        Ok(())
    }

    /// Undoes [`Lease::hold_submission`].
    pub fn release(&mut self, bytes: usize) {
        self.shrink(Resource::InFlight, 1);
        self.shrink(Resource::InFlightBytes, bytes);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let held = Resource::ALL.into_iter().zip(self.held).filter(|(_, held)| *held > 0);
        held.for_each(|(resource, held)| self.shrink(resource, held as usize));
    }
}

/// A response that counts against its client's buffer until it has been written.
pub(crate) struct Leased {
    pub bytes: Vec<u8>,
    pub lease: Lease,
}

impl Leased {
    pub fn new(quota: &Arc<Quota>, bytes: Vec<u8>) -> Result<Leased, RpcError> {
        quota.lease(Resource::BufferBytes, bytes.len()).map(|lease| Leased { bytes, lease })
    }

    /// Counts it as a [buffer](crate::buffer), since it is kept until another call ends.
    pub fn kept(mut self) -> Result<Leased, RpcError> {
        let bytes = self.lease.held(Resource::BufferBytes);
        self.lease.shrink(Resource::BufferBytes, bytes);
        self.lease.grow_buffer(bytes).then_some(self).ok_or_else(|| Resource::BufferBytes.exhausted())
    }
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Table {
    by_address: HashMap<Source, Arc<Quota>>,
    sweep_at: usize,
}

/// The quotas of the clients that are connected or owe time.
pub(crate) struct Quotas {
    limits: Limits,
    total: Arc<Usage>,
    trusted: Arc<Quota>,
    public_reads: Arc<Rate>,
    table: Mutex<Table>,
}

impl Quotas {
    pub fn new(limits: Limits) -> Quotas {
        let total = [limits.connections, limits.in_flight, limits.in_flight_bytes, limits.buffer_bytes];
        let (total, own) = (Arc::new(Usage::new(total)), Usage::new([u64::MAX; 4]));
        let trusted = Arc::new(Quota {
            own,
            total: total.clone(),
            requests: Rate::new(None),
            refusals: Rate::new(None),
            submitted_bytes: Rate::new(None),
            reads: Rate::new(None),
            shared_reads: Arc::new(Rate::new(None)),
            reading: Semaphore::new(Semaphore::MAX_PERMITS),
            ledger_calls: Semaphore::new(Semaphore::MAX_PERMITS),
            reports: Semaphore::new(Semaphore::MAX_PERMITS),
            watchers: AtomicU64::new(0),
            all_watchers: Arc::default(),
            trusted: true,
            number: new_client_number(),
        });
        let public_reads = Arc::new(Rate::new(Some(limits.public_read_bytes_per_s)));
        Quotas {
            limits,
            total,
            trusted,
            public_reads,
            table: Mutex::new(Table { by_address: HashMap::new(), sweep_at: 0 }),
        }
    }

    pub fn used(&self, resource: Resource) -> u64 {
        self.total.used(resource)
    }

    /// Waits until the clients that are not trusted hold too much of something. Gives that, and how much of it they may keep.
    pub async fn pressed(&self) -> (Resource, u64) {
        let is_pressed = |resource: &Resource| {
            let held = self.total.used_besides_submissions(*resource).saturating_sub(self.trusted.own.used(*resource));
            held > self.total.part_besides_submissions(*resource, PRESSED)
        };
        loop {
            let held = [Resource::InFlight, Resource::InFlightBytes, Resource::BufferBytes];
            if let Some(resource) = held.into_iter().find(is_pressed) {
                return (resource, self.total.part_besides_submissions(resource, HEAVY));
            }
            self.total.pressed.notified().await;
        }
    }

    /// The client for whom `proxy` has sent a request, given its `X-Forwarded-For` values. Each proxy appends the address
    /// that it was called from, so the list is believed from its end for as long as it names trusted addresses.
    pub fn behind<'a>(&self, proxy: &Arc<Quota>, values: impl DoubleEndedIterator<Item = &'a str>) -> Arc<Quota> {
        let mut hops = values.rev().flat_map(|value| value.rsplit(',')).map(str::trim);
        let mut client = proxy.clone();
        while client.trusted
            && let Some(hop) = hops.next()
            && let Ok(address) = hop
                .parse()
                .map(|with_port: SocketAddr| with_port.ip())
                .or_else(|_| hop.trim_matches(['[', ']']).parse())
        {
            client = self.of(address);
        }
        client
    }

    pub fn of(&self, address: IpAddr) -> Arc<Quota> {
        let (address, limits) = (address.to_canonical(), &self.limits);
        if limits.trusted.contains(&address) {
            return self.trusted.clone();
        }
        let mut table = self.table.lock().unwrap();
        if table.by_address.len() >= table.sweep_at {
            let forgettable = |quota: &Arc<Quota>| {
                Arc::strong_count(quota) == 1
                    && [&quota.requests, &quota.refusals, &quota.submitted_bytes, &quota.reads]
                        .into_iter()
                        .all(Rate::is_paid)
            };
            table.by_address.retain(|_, quota| !forgettable(quota));
            table.sweep_at = 2 * table.by_address.len() + 1024;
        }
        let new = || Quota {
            own: Usage::new([
                limits.client_connections,
                limits.client_in_flight,
                limits.client_in_flight_bytes,
                limits.client_buffer_bytes,
            ]),
            total: self.total.clone(),
            requests: Rate::new(Some(limits.client_requests_per_s)),
            refusals: Rate::new(Some(limits.client_requests_per_s.saturating_mul(4).max(MIN_REFUSALS_PER_S))),
            submitted_bytes: Rate::new(Some(limits.client_submit_bytes_per_s)),
            reads: Rate::new(Some(limits.client_read_bytes_per_s)),
            shared_reads: self.public_reads.clone(),
            reading: Semaphore::new(1),
            ledger_calls: Semaphore::new(LEDGER_CALLS),
            reports: Semaphore::new(LEDGER_CALLS),
            watchers: AtomicU64::new(0),
            all_watchers: self.trusted.all_watchers.clone(),
            trusted: false,
            number: new_client_number(),
        };
        table.by_address.entry(Source::stranger(address)).or_insert_with(|| Arc::new(new())).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_client_cannot_use_up_another_and_leases_come_back() {
        let quotas = Quotas::new(Limits { connections: 3, client_connections: 2, ..Limits::default() });
        let connect = |address: &str| quotas.of(address.parse().unwrap()).lease(Resource::Connections, 1);
        let first = [connect("2001:db8::1").unwrap(), connect("2001:db8::2").unwrap()];
        assert!(connect("2001:db8::3").is_err(), "one /64 is one client");
        let second = connect("192.0.2.1").unwrap();
        assert!(connect("::ffff:127.0.0.1").is_err(), "the totals bind trusted clients too");
        drop((first, second));
        assert_eq!(quotas.used(Resource::Connections), 0);
        assert_eq!([(); 3].map(|()| connect("::ffff:127.0.0.1")).iter().flatten().count(), 3);
    }

    #[test]
    fn watchers_pause_for_longer_the_more_there_are_and_most_for_their_own_clients() {
        let quotas = Quotas::new(Limits::default());
        let [greedy, modest] = ["192.0.2.1", "192.0.2.2"].map(|address| quotas.of(address.parse().unwrap()));
        let (many, one) = ((0..999).map(|_| greedy.watch(1)).collect::<Vec<_>>(), modest.watch(1));
        assert_eq!([&many[0], &one].map(|watcher| watcher.pause_time().as_millis()), [249, 50]);
        drop(many);
        assert_eq!(one.pause_time().as_millis(), 0);
    }

    #[tokio::test]
    async fn clients_read_one_at_a_time_and_within_the_public_rate() {
        use futures_util::FutureExt;
        let quotas = Quotas::new(Limits { public_read_bytes_per_s: 1000, ..Limits::default() });
        let [first, second, own] = ["192.0.2.1", "192.0.2.2", "::1"].map(|address| quotas.of(address.parse().unwrap()));
        let may_read = || [&first, &second, &own].map(|quota| quota.turn().now_or_never().is_some());
        let turns = (first.turn().await, own.turn().await);
        assert_eq!(may_read(), [false, true, true]);
        drop(turns);
        first.spend_read(1_000_000);
        assert_eq!(may_read(), [false, false, true]);
    }

    #[test]
    fn only_trusted_proxies_are_believed_about_their_clients() {
        let quotas = Quotas::new(Limits::default());
        let of = |address: &str| quotas.of(address.parse().unwrap());
        let cases: [(&str, &[&str], &str); 7] = [
            ("127.0.0.1", &[], "127.0.0.1"),
            ("127.0.0.1", &["unknown"], "127.0.0.1"),
            ("127.0.0.1", &["192.0.2.9, 127.0.0.1, 192.0.2.1"], "192.0.2.1"),
            ("127.0.0.1", &["192.0.2.9", "192.0.2.1:5000", "::1"], "192.0.2.1"),
            ("::1", &["2001:db8::1"], "2001:db8::2"),
            ("::1", &["[2001:db9::2]"], "2001:db9::2"),
            ("192.0.2.1", &["127.0.0.1"], "192.0.2.1"),
        ];
        for (caller, values, client) in cases {
            assert!(Arc::ptr_eq(&quotas.behind(&of(caller), values.iter().copied()), &of(client)), "{values:?}");
        }
    }

    #[test]
    fn bulk_leaves_room_for_small_things() {
        let quota = Quotas::new(Limits { buffer_bytes: 4 << 20, ..Limits::default() }).of([127, 0, 0, 1].into());
        let bulk = [(); 4].map(|()| quota.lease(Resource::BufferBytes, 1 << 20));
        assert_eq!(bulk.iter().flatten().count(), 3);
        assert!(quota.lease(Resource::BufferBytes, 2_000).is_ok());
    }

    #[test]
    fn a_client_in_debt_is_remembered_and_idle_ones_are_not() {
        let quotas = Quotas::new(Limits { client_read_bytes_per_s: 10, ..Limits::default() });
        let debtor: IpAddr = "192.0.2.1".parse().unwrap();
        quotas.of(debtor).reads.spend(10_000);
        (0..10_000u32).for_each(|n| drop(quotas.of(IpAddr::from((10 << 24 | n).to_be_bytes()))));
        assert!(quotas.table.lock().unwrap().by_address.len() < 2_000);
        let error = quotas.of(debtor).reads.admit(1, "rate").unwrap_err();
        assert!(error.data.retry_after_ms > Some(900_000));
    }
}
