//! The addresses from which replicas and gateways have proved that they call. A key in a hello proves nothing.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use parking_lot::RwLock;
use tidewater_ledger_client::{ClockReport, PIECE_BYTES, quic::Connection};
use tidewater_rules::PublicKey;
use tidewater_shares::Source;
use tokio::sync::Semaphore;

use crate::replica::Shared;

/// What a gateway may send on one connection before the replica has read it, and on all of them.
const CONNECTION_BYTES: u32 = 16 << 20;
const ALLOWANCE_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Members(RwLock<Book>);

#[derive(Default)]
struct Book {
    /// Each key's latest address, and for a gateway the time in the report that proved it.
    by_key: HashMap<PublicKey, (Source, u64)>,
    sources: Vec<Source>,
    allowances: HashMap<PublicKey, Arc<Semaphore>>,
}

impl Members {
    pub fn source(&self, address: IpAddr) -> Source {
        let member = Source::member(address);
        if self.0.read().sources.contains(&member) { member } else { Source::stranger(address) }
    }

    pub fn calls_from(&self, key: &PublicKey, address: IpAddr) -> bool {
        self.0.read().by_key.get(key).is_some_and(|(source, _)| *source == Source::member(address))
    }
}

impl Shared {
    /// For a replica that has finished its handshake.
    pub fn meet_replica(&self, key: PublicKey, address: IpAddr) {
        self.meet(key, address, 0);
    }

    /// A report that is played again proves nothing.
    pub fn meet_gateway(&self, report: &ClockReport, address: IpAddr, connection: &Connection) {
        let last_ms = self.limits.members.0.read().by_key.get(&report.gateway).map(|(_, ms)| *ms);
        if last_ms < Some(report.wall_ms) && self.is_gateway(&report.gateway) && report.is_signed(self.base.chain()) {
            self.meet(report.gateway, address, report.wall_ms);
            self.widen(report.gateway, connection);
        }
    }

    /// For a connection that has brought this gateway's signature. Beyond the gateway's allowance it stays as narrow as a stranger's.
    pub fn widen(&self, gateway: PublicKey, connection: &Connection) {
        // A replica forwards each link on a connection of its own.
        let is_forwarded = connection.proven_key().is_some_and(|key| self.is_replica(&key));
        let allowances = &mut self.limits.members.0.write().allowances;
        if !allowances.contains_key(&gateway) {
            allowances.retain(|_, allowance| Arc::strong_count(allowance) > 1);
        }
        let allowance = allowances.entry(gateway).or_insert_with(|| Semaphore::new(ALLOWANCE_BYTES).into());
        connection.widen_within(allowance.clone(), if is_forwarded { PIECE_BYTES as u32 } else { CONNECTION_BYTES });
    }

    fn meet(&self, key: PublicKey, address: IpAddr, wall_ms: u64) {
        let (book, source) = (&mut *self.limits.members.0.write(), Source::member(address));
        if book.by_key.insert(key, (source, wall_ms)).is_none_or(|(before, _)| before != source) {
            book.by_key.retain(|key, _| self.is_gateway(key) || self.is_replica(key));
            book.sources = book.by_key.values().map(|(source, _)| *source).collect();
        }
    }

    pub fn is_gateway(&self, key: &PublicKey) -> bool {
        self.views.state.borrow().inbox.schedule().id_of(key).is_some()
    }

    pub fn is_replica(&self, key: &PublicKey) -> bool {
        self.base.genesis().ledger.iter().any(|replica| replica.key == *key)
    }
}
