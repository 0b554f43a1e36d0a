//! Sorts what the network receives into lanes, so that slow work never holds up urgent work.

use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_net::{Bucket, Class};
use tidewater_protocol::Message;
use tidewater_rules::PublicKey;
use tidewater_runtime::{
    Allowance,
    Priority::{Background, Brief, Lengthy},
    Work,
};

use crate::{
    checkup,
    driver::Command,
    queue::Bounds,
    relaying::Job,
    shared::Shared,
    starvation::Starvation,
    wire::{self, Channel},
    worker_queue::{Spec, WorkerQueue},
};

const MIB: usize = 1 << 20;
/// At 4.5 µs a signature, eight threads check over a million a second.
const MAX_TRANSACTION_THREADS: usize = 8;
/// Strangers' proofs are checked ahead of other work at this rate, each counting as at least 4 KiB.
const PROOF_BYTES_PER_S: u64 = 500_000;
/// A stream stops without its cursors, and a busy gateway's background threads can wait for seconds. So these are read at once.
const CURSORS_PER_S: u64 = 1_000;
/// What all nodes that are not gateways may have handled together: twenty a second for each that has a place in the transport.
const STRANGERS_MESSAGES_PER_S: u64 = 20_000;

/// A round's votes, up to this much in all, are cheaper to handle than to pass to a thread that is asleep.
const INLINE_VOTE_BYTES: usize = 16 << 10;
/// So are shards up to this much, which is more than a bundle at the peak.
const INLINE_SHARD_BYTES: usize = 384 << 10;
/// And so are a follower's children's cursors and its peers' headers. A flood makes a round larger than this.
const INLINE_STRANGER_BYTES: usize = 4 << 10;

/// Where a message is decoded and checked.
enum Route<'a> {
    Nowhere,
    /// On the receiving thread.
    Here,
    /// On this lane's threads, or here if the round has at most `inline_bytes` for them and they would have to be woken.
    WorkerQueue {
        lane: &'a Arc<WorkerQueue<Bytes>>,
        inline_bytes: usize,
    },
}

/// One round's messages for one lane.
struct Portion<'a> {
    lane: &'a Arc<WorkerQueue<Bytes>>,
    inline_bytes: usize,
    messages: Vec<(PublicKey, Bytes)>,
}

impl Portion<'_> {
    /// The limit is on the whole round. A thread that has fallen behind finds many small messages, and would
    /// stay behind if it checked them all.
    fn is_light(&self) -> bool {
        self.messages.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() <= self.inline_bytes
    }
}

/// A thread's time for checks. Users' signatures cannot use up what votes need.
#[derive(Default)]
pub struct Allowances {
    transactions: Allowance,
    others: Allowance,
}

pub struct Inbound {
    shared: Arc<Shared>,
    votes: Arc<WorkerQueue<Bytes>>,
    transactions: Arc<WorkerQueue<Bytes>>,
    log: Arc<WorkerQueue<Bytes>>,
    shards: Arc<WorkerQueue<Bytes>>,
    proofs: Arc<WorkerQueue<Bytes>>,
    /// Strangers' share of `proofs`.
    strangers_proofs: Mutex<Bucket>,
    cursors: Mutex<Bucket>,
    /// Everything else from nodes that are not gateways.
    strangers: Arc<WorkerQueue<Bytes>>,
    starvation: Mutex<Starvation>,
}

impl Inbound {
    pub fn new(shared: &Arc<Shared>) -> Inbound {
        let spec = |name, priority, threads, bytes, sender_bytes, batch_bytes| Spec {
            name,
            threads,
            bounds: Bounds { bytes, sender_bytes },
            batch_bytes,
            priority,
        };
        let lane = |name, priority, threads, bytes, sender_bytes, batch_bytes| {
            let (spec, shared) = (spec(name, priority, threads, bytes, sender_bytes, batch_bytes), shared.clone());
            WorkerQueue::new(shared.runtime, spec, move |batch| process(&shared, batch))
        };
        // A follower has no urgent work to yield to, and the answers to its fetches come from strangers.
        let yielding = if shared.gateway { Background } else { Lengthy };
        let [voting, checking] = [2, MAX_TRANSACTION_THREADS].map(|most| shared.runtime.cores().min(most));
        let (strangers, own) = (spec("strangers", yielding, 1, 16 * MIB, 4 * MIB, 16 << 10), shared.clone());
        Inbound {
            shared: shared.clone(),
            votes: lane("votes", Brief, voting, 8 * MIB, MIB / 2, 32 << 10),
            transactions: lane("transactions", Lengthy, checking, 96 * MIB, 32 * MIB, 64 << 10),
            // One thread each, since these are cheapest for the protocol in the order in which they came.
            log: lane("log", Lengthy, 1, 32 * MIB, 8 * MIB, 256 << 10),
            shards: lane("shards", Lengthy, 1, 32 * MIB, 16 * MIB, 256 << 10),
            proofs: lane("proofs", Brief, 1, 4 * MIB, 64 << 10, 16 << 10),
            strangers_proofs: Mutex::new(Bucket::new(PROOF_BYTES_PER_S, PROOF_BYTES_PER_S / 2)),
            strangers: WorkerQueue::paced(shared.runtime, strangers, STRANGERS_MESSAGES_PER_S, move |batch| {
                process_strangers(&own, batch)
            }),
            cursors: Mutex::new(Bucket::new(CURSORS_PER_S, CURSORS_PER_S / 10)),
            starvation: Mutex::default(),
        }
    }

    fn has_room_for_cursor(&self) -> bool {
        self.cursors.lock().admit(self.shared.clocks.micros(), 1)
    }

    fn has_room_for_proof(&self, bytes: usize) -> bool {
        self.strangers_proofs.lock().admit(self.shared.clocks.micros(), bytes.max(4 << 10))
    }

    /// Runs on the network's receiving thread, with all that has come since its last look.
    pub fn receive(&self, messages: Vec<(PublicKey, Bytes)>) {
        let shared = &self.shared;
        if let Some(delay) = self.starvation.lock().look(shared.runtime) {
            shared.read_delay.store(delay, Relaxed);
        }
        // No vote waits for this thread, so only the size of a round limits what it does itself.
        self.take(messages, &Allowances::default(), 0);
    }

    /// Checks what is light on this thread, with up to `transaction_bytes` of users' transactions, and leaves the rest to the lanes.
    pub fn take(&self, messages: Vec<(PublicKey, Bytes)>, allowances: &Allowances, transaction_bytes: usize) {
        let (shared, (here, mut portions)) = (&self.shared, self.sort(messages, transaction_bytes));
        let allowance = |portion: &Portion| match Arc::ptr_eq(portion.lane, &self.transactions) {
            true => &allowances.transactions,
            false => &allowances.others,
        };
        let now = shared.runtime.micros();
        for portion in portions.extract_if(.., |portion| !portion.is_light() || !allowance(portion).admits(now)) {
            let weighed = portion.messages.into_iter().map(|(from, bytes)| (from, bytes.len(), bytes));
            let refused = portion.lane.push_all(weighed);
            if refused > 0 {
                shared.metrics.overflowed_by(portion.lane.name(), refused);
            }
        }
        process(shared, here);
        for portion in portions {
            let (allowance, started) = (allowance(&portion), shared.runtime.micros());
            process(shared, portion.messages);
            allowance.pay(started, shared.runtime.micros());
        }
    }

    /// Parts a round into what is always handled here, and a portion for each lane.
    fn sort(
        &self,
        messages: Vec<(PublicKey, Bytes)>,
        transaction_bytes: usize,
    ) -> (Vec<(PublicKey, Bytes)>, Vec<Portion<'_>>) {
        let (mut here, mut portions) = (Vec::new(), Vec::<Portion>::new());
        for (from, bytes) in messages {
            match self.route(&from, &bytes, transaction_bytes) {
                Route::Nowhere => self.shared.metrics.dropped("malformed"),
                Route::Here => here.push((from, bytes)),
                Route::WorkerQueue { lane, inline_bytes } => {
                    match portions.iter_mut().find(|portion| Arc::ptr_eq(portion.lane, lane)) {
                        Some(portion) => portion.messages.push((from, bytes)),
                        None => portions.push(Portion { lane, inline_bytes, messages: vec![(from, bytes)] }),
                    }
                }
            }
        }
        (here, portions)
    }

    fn route(&self, from: &PublicKey, bytes: &Bytes, transaction_bytes: usize) -> Route<'_> {
        let (shared, relayed) = (&self.shared, is_relayed(bytes));
        let (lane, inline_bytes) = match Channel::claimed(bytes) {
            // A follower that cannot keep up must not leave its backlog in the socket, where a proof would wait behind it.
            None if relayed && !shared.gateway && shared.network().is_feeder(from) => {
                (&self.shards, INLINE_SHARD_BYTES)
            }
            None if shared.gateway && tidewater_relay::is_cursor(bytes) && self.has_room_for_cursor() => {
                return Route::Here;
            }
            None if checkup::is_note(bytes) && shared.peers.is_gateway(from) => return Route::Here,
            None if !relayed && !checkup::is_note(bytes) => return Route::Nowhere,
            Some(Channel::Proofs) if shared.peers.is_gateway(from) || self.has_room_for_proof(bytes.len()) => {
                (&self.proofs, 0)
            }
            Some(Channel::Proofs) => (&self.strangers, 0),
            _ if !shared.peers.is_gateway(from) => {
                (&self.strangers, if shared.gateway { 0 } else { INLINE_STRANGER_BYTES })
            }
            None => (&self.shards, INLINE_SHARD_BYTES),
            Some(Channel::Notes) => return Route::Here,
            Some(Channel::Votes) => (&self.votes, INLINE_VOTE_BYTES),
            Some(Channel::Transactions) => (&self.transactions, transaction_bytes),
            Some(Channel::Log) => (&self.log, 0),
        };
        Route::WorkerQueue { lane, inline_bytes }
    }
}

fn is_relayed(bytes: &[u8]) -> bool {
    bytes.first() == Some(&tidewater_relay::CHANNEL)
}

fn process(shared: &Shared, batch: Vec<(PublicKey, Bytes)>) {
    let Decoded { messages, message_bytes, jobs, job_bytes } = decode(shared, batch);
    if !messages.is_empty() {
        shared.admit(messages, message_bytes);
    }
    if !jobs.is_empty() && !shared.relay.offer(jobs, job_bytes) {
        shared.metrics.overflowed("relay");
    }
}

fn process_strangers(shared: &Shared, batch: Vec<(PublicKey, Bytes)>) {
    let Decoded { mut messages, message_bytes, jobs, job_bytes } = decode(shared, batch);
    // A follower has one request under way. Refusals of many would use up what all followers may be sent.
    let mut askers = HashSet::new();
    messages.reverse();
    messages.retain(|(from, message)| !matches!(message, Message::Fetch { .. }) || askers.insert(*from));
    messages.reverse();
    if !messages.is_empty() {
        let commands = shared.check(messages).into_iter().map(Command::Input).collect();
        if !shared.protocol.offer_strangers(commands, message_bytes) {
            shared.metrics.overflowed("protocol");
        }
    }
    if !jobs.is_empty() && !shared.relay.offer_strangers(jobs, job_bytes) {
        shared.metrics.overflowed("relay");
    }
}

/// What a batch has for the protocol, and for the relay.
struct Decoded {
    messages: Vec<(PublicKey, Message)>,
    message_bytes: usize,
    jobs: Vec<Job>,
    job_bytes: usize,
}

fn decode(shared: &Shared, batch: Vec<(PublicKey, Bytes)>) -> Decoded {
    let (mut messages, mut message_bytes, mut jobs, mut job_bytes) = (Vec::new(), 0, Vec::new(), 0);
    for (from, bytes) in batch {
        if is_relayed(&bytes) {
            job_bytes += bytes.len() + size_of::<Job>();
            jobs.push(Job::Receive(from, bytes));
            continue;
        }
        if checkup::is_note(&bytes) {
            checkup::hear(shared, from, &bytes);
            continue;
        }
        shared.runtime.note(Work::Decode, bytes.len());
        if let Some(message) = wire::decode(&bytes) {
            // The answer to its last request is probably among what is still on its way.
            let backed_up = |class| shared.network().is_backed_up(&from, class);
            if matches!(message, Message::Fetch { .. })
                && shared.schedule().id_of(&from).is_some()
                && [Class::Urgent, Class::Bulk].into_iter().any(backed_up)
            {
                shared.metrics.dropped("backed_up");
                continue;
            }
            if matches!(message, Message::Log(_)) {
                shared.metrics.fetched_bytes.inc_by(bytes.len() as u64);
            }
            message_bytes += bytes.len() + size_of_val(&message);
            messages.push((from, message));
        } else {
            shared.metrics.dropped("malformed");
        }
    }
    Decoded { messages, message_bytes, jobs, job_bytes }
}
