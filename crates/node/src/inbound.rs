//! Sorts what the network receives into lanes, so that slow work never holds up urgent work.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_net::Allowance;
use tidewater_rules::PublicKey;

use crate::{
    lane::{Lane, Spec},
    priority::Priority,
    process::cores,
    queue::Bounds,
    relaying::Job,
    shared::Shared,
    wire::{self, Channel},
};

const MIB: usize = 1 << 20;
/// At 4.5 µs a signature, eight threads check over a million a second.
const MAX_TRANSACTION_THREADS: usize = 8;
/// Strangers' proofs are checked ahead of other work at this rate, each counting as at least 4 KiB.
const PROOF_MICROS_PER_BYTE: u64 = 2;
const PROOF_BURST_MICROS: u64 = 500_000;

/// A gateway's message up to this size is cheaper to handle than to pass to a thread that is asleep.
const INLINE_BYTES: usize = 2 << 10;
/// So is a shard up to this size, which only has to be hashed.
const INLINE_SHARD_BYTES: usize = 96 << 10;

pub struct Inbound {
    shared: Arc<Shared>,
    votes: Arc<Lane<Bytes>>,
    transactions: Arc<Lane<Bytes>>,
    log: Arc<Lane<Bytes>>,
    shards: Arc<Lane<Bytes>>,
    proofs: Arc<Lane<Bytes>>,
    /// The time up to which strangers have used their share of `proofs`.
    proofs_spent: Mutex<u64>,
    /// Everything else from nodes that are not gateways.
    strangers: Arc<Lane<Bytes>>,
    allowance: Allowance,
}

impl Inbound {
    pub fn new(shared: &Arc<Shared>) -> Inbound {
        let lane = |name, threads, bytes, sender_bytes, batch_bytes| {
            let priority = match name {
                "votes" | "proofs" => Priority::Brief,
                // A follower has no urgent work to yield to, and the answers to its fetches come from strangers.
                "shards" | "strangers" if shared.gateway => Priority::Background,
                _ => Priority::Lengthy,
            };
            let (spec, shared) =
                (Spec { name, threads, bounds: Bounds { bytes, sender_bytes }, batch_bytes, priority }, shared.clone());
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
            proofs: lane("proofs", 1, 4 * MIB, 64 << 10, 16 << 10),
            proofs_spent: Mutex::new(0),
            strangers: lane("strangers", 1, 16 * MIB, 4 * MIB, 16 << 10),
            allowance: Allowance::default(),
        }
    }

    fn has_room_for_proof(&self, bytes: usize) -> bool {
        let (mut spent, now) = (self.proofs_spent.lock(), self.shared.clocks.micros());
        let room = *spent < now + PROOF_BURST_MICROS;
        if room {
            *spent = now.max(*spent) + bytes.max(4 << 10) as u64 * PROOF_MICROS_PER_BYTE;
        }
        room
    }

    /// Runs on the network's receiving thread.
    pub fn receive(&self, from: PublicKey, bytes: Bytes) {
        let (shared, relayed) = (&self.shared, is_relayed(&bytes));
        let lane = match Channel::claimed(&bytes) {
            // Relaying is a follower's main job, and it has no votes that this could hold up.
            None if relayed && !shared.gateway => return process(shared, vec![(from, bytes)]),
            None if !relayed => return shared.metrics.dropped("malformed"),
            Some(Channel::Proofs) if shared.peers.is_gateway(&from) || self.has_room_for_proof(bytes.len()) => {
                &self.proofs
            }
            Some(Channel::Proofs) => &self.strangers,
            _ if !shared.peers.is_gateway(&from) => &self.strangers,
            None => &self.shards,
            Some(Channel::Notes) => return process(shared, vec![(from, bytes)]),
            Some(Channel::Votes) => &self.votes,
            Some(Channel::Transactions) => &self.transactions,
            Some(Channel::Log) => &self.log,
        };
        let length = bytes.len();
        let (urgent, mut bytes) = (Arc::ptr_eq(lane, &self.votes) || Arc::ptr_eq(lane, &self.transactions), bytes);
        let cheap = if relayed {
            Arc::ptr_eq(lane, &self.shards) && length <= INLINE_SHARD_BYTES
        } else {
            urgent && length <= INLINE_BYTES
        };
        if cheap && lane.is_idle() {
            let handle = |bytes| process(shared, vec![(from, bytes)]);
            let Some(undone) = self.allowance.spend(|| shared.clocks.micros(), bytes, handle) else { return };
            bytes = undone;
        }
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
