//! Reads the log from the disk for peers that are catching up.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use tidewater_net::Class;
use tidewater_protocol::Message;
use tidewater_rules::{Position, PublicKey};

use crate::{
    lane::{Lane, Spec},
    queue::Bounds,
    shared::Shared,
    wire,
};

const PAGE_BYTES: usize = 2 << 20;
/// What a request weighs in its queue. A peer has one waiting at most, so peers take turns.
const REQUEST_BYTES: usize = 1 << 10;

pub struct Server {
    shared: Arc<Shared>,
    gateways: Arc<Lane<Position>>,
    strangers: Arc<Lane<Position>>,
}

impl Server {
    /// Nodes that are not gateways get `stranger_bytes_per_s` between them.
    pub fn new(shared: &Arc<Shared>, stranger_bytes_per_s: u64) -> Server {
        let lane = |name, bytes_per_s: u64| {
            let bounds = Bounds { bytes: 64 * REQUEST_BYTES, sender_bytes: REQUEST_BYTES };
            let shared = shared.clone();
            Lane::new(Spec { name, threads: 1, bounds, batch_bytes: 0 }, move |requests| {
                for (to, after) in requests {
                    let started = Instant::now();
                    let due = Duration::from_secs_f64(serve(&shared, to, after) as f64 / bytes_per_s as f64);
                    thread::sleep(due.saturating_sub(started.elapsed()));
                }
            })
        };
        let (gateways, strangers) = (lane("serve-gateways", u64::MAX), lane("serve-strangers", stranger_bytes_per_s));
        Server { shared: shared.clone(), gateways, strangers }
    }

    pub fn request(&self, to: PublicKey, after: Position) {
        let lane = if self.shared.peers.is_gateway(&to) { &self.gateways } else { &self.strangers };
        if !lane.push(to, after, REQUEST_BYTES) {
            self.shared.metrics.overflowed(lane.name());
        }
    }
}

/// Returns how many bytes it sent. A peer that gets nothing asks another, or the ledger.
fn serve(shared: &Shared, to: PublicKey, after: Position) -> usize {
    let Ok(segment) = shared.log.read_after(after, PAGE_BYTES) else { return 0 };
    let message = wire::encode(&Message::Log(segment));
    let bytes = message.len();
    shared.metrics.served_bytes.inc_by(bytes as u64);
    shared.network().send(&[to], Class::Bulk, message);
    bytes
}
