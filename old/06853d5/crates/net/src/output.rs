//! What the core hands to its driver.

use std::{net::SocketAddr, ops::Range};

use bytes::Bytes;
use tidewater_rules::PublicKey;

struct Batch {
    to: SocketAddr,
    range: Range<usize>,
    segment: usize,
}

#[derive(Default)]
pub struct Output {
    wire: Vec<u8>,
    batches: Vec<Batch>,
    pub delivered: Vec<(PublicKey, Bytes)>,
    /// A timer was set that is earlier than the driver expects.
    pub wake: bool,
}

impl Output {
    /// Adds the datagram that `write` appends, to the last batch if it fits there.
    pub fn datagram(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.wire.len();
        write(&mut self.wire);
        let (end, bytes) = (self.wire.len(), self.wire.len() - start);
        match self.batches.last_mut() {
            Some(last) if last.to == to && bytes <= last.segment && last.range.len().is_multiple_of(last.segment) => {
                last.range.end = end;
            }
            _ => self.batches.push(Batch { to, range: start..end, segment: bytes }),
        }
    }

    /// Calls `send(to, batch, segment)` for each batch, and forgets them.
    pub fn drain_batches(&mut self, mut send: impl FnMut(SocketAddr, &[u8], usize)) {
        for batch in self.batches.drain(..) {
            send(batch.to, &self.wire[batch.range], batch.segment);
        }
        self.wire.clear();
        self.wire.shrink_to(1 << 20);
    }
}
