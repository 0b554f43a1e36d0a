//! Counts what each client holds and how fast it asks, against the limits.

mod lease;
mod pages;
mod rate;
mod table;
mod turns;
mod usage;
mod watcher;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_client::wire::RpcError;
use tidewater_protocol::Client;
use tokio::{sync::Semaphore, time::Instant};

pub(crate) use self::{
    lease::{Lease, Leased},
    table::Quotas,
    turns::Tier,
    usage::Resource,
};
use self::{
    pages::Unread,
    rate::{BURST, Rate},
    turns::{Places, SharedReads, Turn},
    usage::{FURTHER_PAGES, HEAVY, LARGE, PRESSED, UNPRESSED, Usage, WHOLE},
};

/// What a call that may touch the disk or the ledger, or check signatures, costs of a client's read rate.
pub(crate) const HEAVY_CALL_BYTES: u64 = 64 * 1024;
/// More than the pages of four subscriptions cost, also from the ledger.
const PAGE_CREDIT_BYTES: u32 = 16 << 20;
/// The longest that a submission's read waits for the rate, once it is first in line.
const MAX_READ_WAIT: Duration = Duration::from_secs(2);
/// Answers other than pages hold up everybody's reads by no more than this.
const MAX_ANSWERS_DEBT: Duration = Duration::from_millis(100);

/// Anything larger leaves the last quarter of a limit free, so that bulk cannot shut out small transactions and answers.
const LARGE_BYTES: u64 = 16 * 1024;

/// What a client decides the end of stops at half of the node's limit, unless that client holds no more than this. So those
/// who hoard shut out neither responses nor the largest transaction of somebody else.
const MODEST_BYTES: u64 = 512 * 1024;

/// A client that is not trusted, and holds over this part of one of the node's limits, is a heavy one.
const HEAVY_PART: u64 = 256;

/// A reader holds a page or two. One that holds over this much gets no more for small answers than for large.
const GREEDY_BYTES: u64 = 4 << 20;

/// A request costs one of [`Quota::refusals`], and one more for this many bytes.
const PARSED_BYTES: usize = 512;
/// And so much for an error in JSON. With it, a client is told of no more errors than it may make calls.
const ERROR_COST: u64 = 4;
/// One client's share.
pub(crate) struct Quota {
    own: Usage,
    total: Arc<Usage>,
    pub requests: Rate,
    /// What is read or refused, apart from the work that it asks for. It costs little each, but those threads serve everyone.
    pub refusals: Rate,
    submitted_bytes: Rate,
    pub reads: Rate,
    awaited_reads: tokio::sync::Mutex<()>,
    /// What it reads counts against this too, which it shares with the other clients of its kind.
    shared_reads: Arc<SharedReads>,
    /// Its places in the queue for the reading threads. With one each, clients take turns.
    reading: Places,
    pub ledger_calls: Semaphore,
    /// Most reports need no ledger, so they do not queue behind the calls that do.
    pub reports: Semaphore,
    watchers: AtomicU64,
    all_watchers: Arc<AtomicU64>,
    /// Shared by all clients.
    unread: Arc<Mutex<Unread>>,
    slow_until: Mutex<Option<Instant>>,
    trusted: bool,
    number: u64,
}

/// A number that no other address or connection has.
pub(crate) fn new_client_number() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed)
}

impl Quota {
    fn take(&self, resource: Resource, amount: u64, own_parts: u64, ceiling: u64) -> bool {
        if !self.own.take(resource, amount, self.own.part(resource, own_parts)) {
            return false;
        }
        let taken = self.total.take(resource, amount, ceiling);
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

    /// Room for a promise, which can do without.
    pub fn lease_promise(self: &Arc<Quota>, bytes: usize) -> Option<Lease> {
        self.lease_unpressed(bytes, UNPRESSED).ok()
    }

    fn lease_unpressed(self: &Arc<Quota>, bytes: usize, parts: u64) -> Result<Lease, RpcError> {
        let (mut lease, resource) = (Lease::new(self), Resource::BufferBytes);
        let taken = lease.grow_up_to(resource, bytes, if self.trusted { WHOLE } else { parts });
        taken.then_some(lease).ok_or_else(|| resource.exhausted())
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
        self.submitted_bytes.admit(bytes as u64, 0, "client_submit_bytes_per_s")
    }

    pub fn admit_request(&self) -> Result<(), RpcError> {
        self.requests.admit(1, 0, "client_requests_per_s")
    }

    pub fn admit_read(&self, bytes: u64) -> Result<(), RpcError> {
        self.reads.admit(bytes, 0, "client_read_bytes_per_s")
    }

    /// For a read that a submission needs, which has its own timeout. Such reads wait in line, and leave half of the burst to
    /// the client's other calls. It fails only if the client is too deep in debt for that.
    pub async fn await_read(&self, bytes: u64) -> Result<(), RpcError> {
        let _turn = self.awaited_reads.lock().await;
        if let Some(delay) = self.reads.delay_beyond(BURST / 2).filter(|delay| *delay <= MAX_READ_WAIT) {
            tokio::time::sleep(delay).await;
            self.reads.spend(bytes);
            return Ok(());
        }
        self.admit_read(bytes)
    }

    /// For what a reader needs to check or finish a page. Were that refused for the page's own cost, it would never get on.
    pub fn admit_read_for_page(&self, bytes: u64) -> Result<(), RpcError> {
        self.reads.admit(bytes, PAGE_CREDIT_BYTES, "client_read_bytes_per_s")
    }

    pub fn spend_read(&self, bytes: u64) {
        self.reads.spend(bytes);
        self.shared_reads.rate.spend(bytes);
    }

    /// For an answer that need not have waited for the shared rate, so that nothing else would bound the debt. It `costs` the client
    /// more than its `bytes` if it is small.
    pub fn spend_answer(&self, bytes: u64, costs: u64) {
        self.reads.spend(costs);
        if self.shared_reads.rate.delay() < Some(MAX_ANSWERS_DEBT) {
            self.shared_reads.rate.spend(bytes);
        }
    }

    /// Waits for the client's turn to read.
    pub async fn turn(&self, tier: Tier) -> Turn<'_> {
        self.shared_reads.turn(&self.reading, tier, || None).await
    }

    /// The same at the ledger. A read that `fetches` a piece first waits until the client has paid for the last.
    pub async fn ledger_turn(&self, fetches: impl FnOnce() -> bool) -> Turn<'_> {
        self.shared_reads.turn(&self.reading, Tier::Ledger, || self.reads.delay().filter(|_| fetches())).await
    }

    pub fn lease(self: &Arc<Quota>, resource: Resource, amount: usize) -> Result<Lease, RpcError> {
        let mut lease = Lease::new(self);
        if lease.grow(resource, amount) { Ok(lease) } else { Err(resource.exhausted()) }
    }
}

#[cfg(test)]
mod tests;
