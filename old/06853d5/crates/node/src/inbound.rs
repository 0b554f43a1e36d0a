//! Sorts what the network receives into lanes, so that slow work never holds up urgent work.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_rules::PublicKey;

use crate::{
    lane::{Lane, Spec},
    process::cores,
    queue::Bounds,
    relaying::Job,
    shared::Shared,
    wire::{self, Channel},
};

const MIB: usize = 1 << 20;
/// At 4.5 µs a signature, eight threads check over a million a second.
const MAX_TRANSACTION_THREADS: usize = 8;

pub struct Inbound {
    shared: Arc<Shared>,
    votes: Arc<Lane<Bytes>>,
    transactions: Arc<Lane<Bytes>>,
    log: Arc<Lane<Bytes>>,
    shards: Arc<Lane<Bytes>>,
    /// Everything from nodes that are not gateways.
    strangers: Arc<Lane<Bytes>>,
}

impl Inbound {
    pub fn new(shared: &Arc<Shared>) -> Inbound {
        let lane = |name, threads, bytes, sender_bytes, batch_bytes| {
            let (spec, shared) =
                (Spec { name, threads, bounds: Bounds { bytes, sender_bytes }, batch_bytes }, shared.clone());
            Lane::new(spec, move |batch| process(&shared, batch))
        };
        let cores = cores();
        Inbound {
            shared: shared.clone(),
            votes: lane("votes", cores.min(2), 8 * MIB, MIB / 2, 32 << 10),
            transactions: lane("transactions", cores.min(MAX_TRANSACTION_THREADS), 96 * MIB, 32 * MIB, 64 << 10),
            // One thread each, since these are cheapest for the protocol in the order in which they came.
            log: lane("log", 1, 32 * MIB, 8 * MIB, 256 << 10),
            shards: lane("shards", 1, 32 * MIB, 16 * MIB, 256 << 10),
            strangers: lane("strangers", 1, 16 * MIB, 4 * MIB, 16 << 10),
        }
    }

    /// Runs on the network's receiving thread.
    pub fn receive(&self, from: PublicKey, bytes: Bytes) {
        let (shared, relayed) = (&self.shared, is_relayed(&bytes));
        let lane = match Channel::claimed(&bytes) {
            // Relaying is a follower's main job, and it has no votes that this could hold up.
            None if relayed && !shared.gateway => return process(shared, vec![(from, bytes)]),
            None if !relayed => return shared.metrics.dropped("malformed"),
            _ if !shared.peers.is_gateway(&from) => &self.strangers,
            None => &self.shards,
            Some(Channel::Notes) => return process(shared, vec![(from, bytes)]),
            Some(Channel::Votes) if crate::pump::design("inline-votes") => return process(shared, vec![(from, bytes)]),
            Some(Channel::Votes) => &self.votes,
            Some(Channel::Transactions) => &self.transactions,
            Some(Channel::Log) => &self.log,
        };
        let length = bytes.len();
        if !lane.push(from, bytes, length) {
            shared.metrics.overflowed(lane.name());
        }
    }
}

fn is_relayed(bytes: &[u8]) -> bool {
    bytes.first() == Some(&tidewater_relay::CHANNEL)
}

fn process(shared: &Shared, batch: Vec<(PublicKey, Bytes)>) {
    let (mut messages, mut message_bytes, mut jobs, mut job_bytes) = (Vec::new(), 0, Vec::new(), 0);
    for (from, bytes) in batch {
        if is_relayed(&bytes) {
            job_bytes += bytes.len() + size_of::<Job>();
            jobs.push(Job::Receive(from, bytes));
        } else if let Some(message) = wire::decode(&bytes) {
            message_bytes += bytes.len() + size_of_val(&message);
            messages.push((from, message));
        } else {
            shared.metrics.dropped("malformed");
        }
    }
    if !messages.is_empty() {
        shared.admit(messages, message_bytes);
    }
    if !jobs.is_empty() && !shared.relay.offer(jobs, job_bytes) {
        shared.metrics.overflowed("relay");
    }
}
