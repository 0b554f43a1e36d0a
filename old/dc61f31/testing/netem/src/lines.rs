//! A node's line in real time, which its datagrams and its TCP streams share.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::model::{Capacity, Line};

/// The same for all processes of a machine.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// Both directions. By default they are unlimited.
#[derive(Debug, Default)]
pub struct Lines {
    pub(crate) outgoing: Mutex<Line>,
    pub(crate) incoming: Mutex<Line>,
}

impl Lines {
    pub fn set_outgoing(&self, capacity: Option<Capacity>) {
        self.outgoing.lock().set_capacity(capacity);
    }

    /// It holds up datagrams only for a socket that has a mailbox.
    pub fn set_incoming(&self, capacity: Option<Capacity>) {
        self.incoming.lock().set_capacity(capacity);
    }

    /// Charges a piece of a stream that the node sends, and returns how long until it is through.
    pub fn stream_out(&self, bytes: usize) -> Duration {
        self.outgoing.lock().stream(now(), bytes)
    }

    /// Charges a piece of a stream that the node receives, and returns how long until it is through.
    pub fn stream_in(&self, bytes: usize) -> Duration {
        self.incoming.lock().stream(now(), bytes)
    }

    /// How many datagrams have met a full queue, in either direction.
    pub fn dropped(&self) -> u64 {
        self.outgoing.lock().dropped() + self.incoming.lock().dropped()
    }
}
