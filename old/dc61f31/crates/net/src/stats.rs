//! Counters for metrics and benchmarks.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: usize) {
        if amount > 0 {
            self.0.fetch_add(amount as u64, Relaxed);
        }
    }
}

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Totals since the network started. A message counts once for each receiver.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Stats { $($(#[$doc])* pub $name: u64,)* }

        impl Stats {
            /// Each total with its name.
            pub fn fields(self) -> impl Iterator<Item = (&'static str, u64)> {
                [$((stringify!($name), self.$name),)*].into_iter()
            }
        }

        #[derive(Default)]
        pub(crate) struct Counters { $(pub $name: Counter,)* }

        impl Counters {
            pub fn read(&self) -> Stats {
                Stats { $($name: self.$name.0.load(Relaxed),)* }
            }
        }
    };
}

counters! {
    /// UDP payload bytes sent, with all overhead.
    bytes_sent,
    /// UDP payload bytes received.
    bytes_received,
    datagrams_sent,
    datagrams_received,
    messages_sent,
    messages_received,
    /// The messages' own bytes, without overhead.
    payload_bytes_sent,
    payload_bytes_received,
    /// Bytes of parity and copies sent ahead of any loss.
    redundant_bytes,
    /// Blocks sent with less redundancy than the loss called for, because their link had a queue.
    blocks_capped,
    /// Times that more shards were sent for a block that had not arrived.
    repairs,
    /// Times that a peer was asked for an overdue report.
    probes,
    /// Blocks given up without an acknowledgement.
    blocks_abandoned,
    /// Messages never sent: a bad size, an unknown or dead peer, or a full queue.
    messages_dropped,
    /// Datagrams that were malformed, forged, replayed or for an unknown session.
    datagrams_rejected,
    /// Sessions established.
    handshakes,
    /// Handshakes turned away by a limit or a bad proof.
    handshakes_refused,
    /// Dials of a peer that speaks none of this node's wire versions.
    version_mismatches,
    /// Sends that the socket refused.
    send_errors,
    /// Times that the kernel dropped datagrams because the receive buffer was full.
    receive_overflows,
}

impl Counters {
    /// Counts a batch that has arrived, and returns how many datagrams it has.
    pub fn count_received(&self, batch: &[u8], segment: usize) -> usize {
        let datagrams = batch.len().div_ceil(segment);
        self.bytes_received.add(batch.len());
        self.datagrams_received.add(datagrams);
        datagrams
    }
}

/// What is known of the path to one peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkStats {
    /// Whether a session exists and the peer answers.
    pub up: bool,
    /// The wire version agreed for the session that new messages would take.
    pub version: Option<u8>,
    pub round_trip: Duration,
    /// The estimated share of datagrams lost toward the peer, from 0 to 1.
    pub loss: f32,
    /// The estimated mean number of datagrams lost in a row.
    pub burst: f32,
}

/// What a typical link loses.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct UsualLoss {
    /// The share of datagrams, and the mean number that are lost in a row: of sends, where those are lost whole.
    pub datagrams: f32,
    pub run: f32,
}
