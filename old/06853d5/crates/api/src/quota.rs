//! Counts what each client holds and how fast it asks, against the limits.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tidewater_client::wire::{Cause, RpcError};

use crate::Limits;

/// What a call that may touch the disk or the ledger, or check signatures, costs of a client's read rate.
pub(crate) const HEAVY_CALL_BYTES: u64 = 64 * 1024;

/// Anything larger leaves the last quarter of a limit free, so that bulk cannot shut out small transactions and answers.
const LARGE_BYTES: u64 = 16 * 1024;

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

struct Usage {
    used: [AtomicU64; 4],
    limits: [u64; 4],
}

impl Usage {
    fn new(limits: [u64; 4]) -> Usage {
        Usage { used: Default::default(), limits }
    }

    fn take(&self, resource: Resource, amount: u64) -> bool {
        let whole = self.limits[resource as usize];
        let limit = if amount > LARGE_BYTES { whole - whole / 4 } else { whole };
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
    /// When all that was spent will have been earned.
    paid_at: Mutex<Instant>,
}

impl Rate {
    fn new(per_s: Option<u64>) -> Rate {
        Rate { per_s, paid_at: Mutex::new(Instant::now()) }
    }

    pub fn spend(&self, amount: u64) {
        if let Some(per_s) = self.per_s {
            let mut paid_at = self.paid_at.lock().unwrap();
            *paid_at = Instant::now().max(*paid_at) + Duration::from_secs_f64(amount as f64 / per_s.max(1) as f64);
        }
    }

    /// How long the client must wait, if it has overdrawn.
    pub fn delay(&self) -> Option<Duration> {
        self.per_s?;
        self.paid_at.lock().unwrap().checked_duration_since(Instant::now() + Duration::from_secs(1))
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
        *self.paid_at.lock().unwrap() <= Instant::now()
    }
}

/// One client's share.
pub(crate) struct Quota {
    own: Usage,
    total: Arc<Usage>,
    pub requests: Rate,
    pub reads: Rate,
}

impl Quota {
    fn take(&self, resource: Resource, amount: u64) -> bool {
        self.own.take(resource, amount)
            && (self.total.take(resource, amount) || {
                self.own.give(resource, amount);
                false
            })
    }

    fn give(&self, resource: Resource, amount: u64) {
        self.own.give(resource, amount);
        self.total.give(resource, amount);
    }

    pub fn admit_read(&self, bytes: u64) -> Result<(), RpcError> {
        self.reads.admit(bytes, "client_read_bytes_per_s")
    }

    pub fn lease(self: &Arc<Quota>, resource: Resource, amount: usize) -> Result<Lease, RpcError> {
        let mut lease = Lease::new(self);
        if lease.grow(resource, amount) { Ok(lease) } else { Err(resource.exhausted()) }
    }
}

/// Part of a quota, given back when dropped.
pub(crate) struct Lease {
    quota: Arc<Quota>,
    held: [u64; 4],
}

impl Lease {
    pub fn new(quota: &Arc<Quota>) -> Lease {
        Lease { quota: quota.clone(), held: [0; 4] }
    }

    pub fn grow(&mut self, resource: Resource, amount: usize) -> bool {
        let taken = self.quota.take(resource, amount as u64);
        self.held[resource as usize] += if taken { amount as u64 } else { 0 };
        taken
    }

    pub fn shrink(&mut self, resource: Resource, amount: usize) {
        self.held[resource as usize] -= amount as u64;
        self.quota.give(resource, amount as u64);
    }

    /// Takes over another lease of the same client.
    pub fn absorb(&mut self, mut other: Lease) {
        self.held.iter_mut().zip(std::mem::take(&mut other.held)).for_each(|(held, more)| *held += more);
    }

    /// Admits one more request of `bytes`.
    pub fn admit(&mut self, bytes: usize) -> Result<(), RpcError> {
        self.quota.requests.admit(1, "client_requests_per_s")?;
        if !self.grow(Resource::InFlight, 1) {
            return Err(Resource::InFlight.exhausted());
        }
        if !self.grow(Resource::InFlightBytes, bytes) {
            self.shrink(Resource::InFlight, 1);
            return Err(Resource::InFlightBytes.exhausted());
        }
        Ok(())
    }

    /// Undoes [`Lease::admit`].
    pub fn release(&mut self, bytes: usize) {
        self.shrink(Resource::InFlight, 1);
        self.shrink(Resource::InFlightBytes, bytes);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let held = Resource::ALL.into_iter().zip(self.held).filter(|(_, held)| *held > 0);
        held.for_each(|(resource, held)| self.quota.give(resource, held));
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
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Table {
    by_address: HashMap<IpAddr, Arc<Quota>>,
    sweep_at: usize,
}

/// The quotas of the clients that are connected or owe time.
pub(crate) struct Quotas {
    limits: Limits,
    total: Arc<Usage>,
    trusted: Arc<Quota>,
    table: Mutex<Table>,
}

impl Quotas {
    pub fn new(limits: Limits) -> Quotas {
        let total = [limits.connections, limits.in_flight, limits.in_flight_bytes, limits.buffer_bytes];
        let (total, own) = (Arc::new(Usage::new(total)), Usage::new([u64::MAX; 4]));
        let trusted = Arc::new(Quota { own, total: total.clone(), requests: Rate::new(None), reads: Rate::new(None) });
        Quotas { limits, total, trusted, table: Mutex::new(Table { by_address: HashMap::new(), sweep_at: 0 }) }
    }

    pub fn used(&self, resource: Resource) -> u64 {
        self.total.used[resource as usize].load(Relaxed)
    }

    pub fn of(&self, address: IpAddr) -> Arc<Quota> {
        let (address, limits) = (address.to_canonical(), &self.limits);
        if limits.trusted.contains(&address) {
            return self.trusted.clone();
        }
        let client = match address {
            IpAddr::V4(_) => address,
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        };
        let mut table = self.table.lock().unwrap();
        if table.by_address.len() >= table.sweep_at {
            let forgettable =
                |quota: &Arc<Quota>| Arc::strong_count(quota) == 1 && quota.requests.is_paid() && quota.reads.is_paid();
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
            reads: Rate::new(Some(limits.client_read_bytes_per_s)),
        };
        table.by_address.entry(client).or_insert_with(|| Arc::new(new())).clone()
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
