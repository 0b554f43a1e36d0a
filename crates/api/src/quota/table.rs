//! Finds the quota of an address.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, atomic::AtomicU64},
    time::Duration,
};

use tidewater_shares::Source;
use tokio::sync::Semaphore;

use super::{
    Quota, Rate, Resource, Unread, new_client_number,
    turns::{Places, SharedReads},
    usage::{HEAVY, PRESSED, Usage},
};
use crate::Limits;

const MIN_REFUSALS_PER_S: u64 = 10_000;
/// A client's calls that may wait for the ledger at once. The node has few places there for all clients.
const LEDGER_CALLS: usize = 4;

pub(super) struct Table {
    pub(super) by_address: HashMap<Source, Arc<Quota>>,
    sweep_at: usize,
}

/// The quotas of the clients that are connected, owe time or have lately been slow.
pub(crate) struct Quotas {
    pub limits: Limits,
    total: Arc<Usage>,
    trusted: Arc<Quota>,
    public_reads: Arc<SharedReads>,
    pub(super) table: Mutex<Table>,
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
            shared_reads: SharedReads::new(None),
            awaited_reads: Default::default(),
            reading: Places::new(Semaphore::MAX_PERMITS),
            ledger_calls: Semaphore::new(Semaphore::MAX_PERMITS),
            reports: Semaphore::new(Semaphore::MAX_PERMITS),
            watchers: AtomicU64::new(0),
            all_watchers: Arc::default(),
            unread: Arc::new(Mutex::new(Unread::new(Duration::from_millis(limits.stall_ms)))),
            slow_until: Mutex::default(),
            trusted: true,
            number: new_client_number(),
        });
        let public_reads = SharedReads::new(Some(limits.public_read_bytes_per_s));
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

    /// What a connection counts against. A proxy has many users' connections, so only the total applies to them.
    pub fn of_connection(&self, caller: IpAddr) -> Arc<Quota> {
        if self.limits.believes(caller) { self.trusted.clone() } else { self.of(caller) }
    }

    /// The client for whom `caller` has sent a request, given its `X-Forwarded-For` values. Each proxy appends the address
    /// that it was called from, so the list is believed from its end for as long as it names proxies. A proxy that names
    /// nobody is the client itself. It is not trusted then, if the request shows that it `is_from_proxy`.
    pub fn behind<'a>(
        &self,
        caller: IpAddr,
        values: impl DoubleEndedIterator<Item = &'a str>,
        is_from_proxy: bool,
    ) -> Arc<Quota> {
        let mut hops = values.rev().flat_map(|value| value.rsplit(',')).map(str::trim);
        let (mut client, mut is_named) = (caller, !is_from_proxy);
        while self.limits.believes(client)
            && let Some(hop) = hops.next()
            && let Ok(address) = hop
                .parse()
                .map(|with_port: SocketAddr| with_port.ip())
                .or_else(|_| hop.trim_matches(['[', ']']).parse())
        {
            (client, is_named) = (address, true);
        }
        if is_named { self.of(client) } else { self.of_stranger(client) }
    }

    pub fn of(&self, address: IpAddr) -> Arc<Quota> {
        if self.limits.trusts(address.to_canonical()) { self.trusted.clone() } else { self.of_stranger(address) }
    }

    fn of_stranger(&self, address: IpAddr) -> Arc<Quota> {
        let (address, limits) = (address.to_canonical(), &self.limits);
        let mut table = self.table.lock().unwrap();
        if table.by_address.len() >= table.sweep_at {
            let forgettable = |quota: &Arc<Quota>| {
                Arc::strong_count(quota) == 1
                    && !quota.is_slow()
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
            awaited_reads: Default::default(),
            reading: Places::new(1),
            ledger_calls: Semaphore::new(LEDGER_CALLS),
            reports: Semaphore::new(LEDGER_CALLS),
            watchers: AtomicU64::new(0),
            all_watchers: self.trusted.all_watchers.clone(),
            unread: self.trusted.unread.clone(),
            slow_until: Mutex::default(),
            trusted: false,
            number: new_client_number(),
        };
        table.by_address.entry(Source::stranger(address)).or_insert_with(|| Arc::new(new())).clone()
    }
}
