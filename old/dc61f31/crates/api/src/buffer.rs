//! Counts the memory that a connection holds for its client: requests that have not all arrived, and unread answers.

use std::sync::Arc;

use tokio::time::Instant;

use crate::{
    listener::Peer,
    quota::{Lease, Quota, Resource},
};

/// A buffer up to this size comes with the connection, so that a full node can still take and answer small requests.
pub(crate) const FREE_BYTES: usize = 8 * 1024;

/// What one buffer takes of its client's `buffer_bytes`.
pub(crate) struct Charge {
    lease: Lease,
    /// Since when the buffer has been too large to be free.
    since: Option<Instant>,
}

impl Charge {
    pub fn new(quota: &Arc<Quota>) -> Charge {
        Charge { lease: Lease::new(quota), since: None }
    }

    /// Follows the buffer's size. False if there is no room for it.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let counted = if bytes > FREE_BYTES { bytes } else { 0 };
        let held = self.lease.held(Resource::BufferBytes);
        if counted < held {
            self.lease.shrink(Resource::BufferBytes, held - counted);
        } else if counted > held && !self.lease.grow_buffer(counted - held) {
            return false;
        }
        self.since = (counted > 0).then(|| self.since.unwrap_or_else(Instant::now));
        true
    }

    /// When the client will have held the memory for too long.
    pub fn deadline(&self, peer: &Peer) -> Option<Instant> {
        Some(self.since? + peer.stall)
    }
}

/// An HTTP body or a WebSocket message that is arriving.
pub(crate) struct Unfinished {
    pub bytes: Vec<u8>,
    pub charge: Charge,
}

impl Unfinished {
    pub fn new(quota: &Arc<Quota>) -> Unfinished {
        Unfinished { bytes: Vec::new(), charge: Charge::new(quota) }
    }

    /// False if there is no room.
    pub fn extend(&mut self, more: &[u8]) -> bool {
        let length = self.bytes.len() + more.len();
        if length > self.bytes.capacity() {
            let capacity = length.next_power_of_two();
            if !self.charge.resize(capacity) {
                return false;
            }
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(more);
        true
    }

    /// Gives the bytes, and starts again.
    pub fn finish(&mut self) -> Vec<u8> {
        self.charge.resize(0);
        std::mem::take(&mut self.bytes)
    }
}
