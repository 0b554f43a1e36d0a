//! What the core hands to its driver.

use std::ops::Range;

use bytes::Bytes;
use tidewater_rules::PublicKey;

use crate::{gate::Hello, packer::Packer, route::Route};

struct Batch {
    to: Route,
    range: Range<usize>,
    segment: usize,
}

#[derive(Default)]
pub struct Output {
    wire: Vec<u8>,
    batches: Vec<Batch>,
    /// Empty between sends. It is here for its buffers.
    pub packer: Packer,
    /// How much of `wire` the ration does not cover.
    unrationed_bytes: usize,
    /// For [`Endpoint::greet`](crate::endpoint::Endpoint::greet), on another thread.
    pub hellos: Vec<Hello>,
    pub delivered: Vec<(PublicKey, Bytes)>,
    /// The contents of the plain datagrams in the batch that is being received.
    pub plain: Vec<u8>,
    /// A timer was set that is earlier than the driver expects, or strays were left for its thread.
    pub wake: bool,
    /// Something was left for the owner of the links.
    pub wake_links: bool,
}

impl Output {
    pub fn rationed_bytes(&self) -> usize {
        self.wire.len() - self.unrationed_bytes
    }

    /// Leaves some of the bytes that were just added out of the ration.
    pub fn exempt_from_ration(&mut self, bytes: usize) {
        self.unrationed_bytes = self.wire.len().min(self.unrationed_bytes + bytes);
    }

    /// Adds the datagram that `write` appends, to the last batch if it fits there.
    pub fn datagram(&mut self, to: Route, write: impl FnOnce(&mut Vec<u8>)) {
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
    pub fn drain_batches(&mut self, mut send: impl FnMut(Route, &[u8], usize)) {
        for batch in self.batches.drain(..) {
            send(batch.to, &self.wire[batch.range], batch.segment);
        }
        self.wire.clear();
        self.unrationed_bytes = 0;
        self.wire.shrink_to(1 << 20);
    }
}
