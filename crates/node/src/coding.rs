//! The work of a coded broadcast that is too slow for a turn of the protocol: coding a leader's message, and checking a reassembled one.

use std::sync::Arc;

use tidewater_net::Class;
use tidewater_protocol::{Message, code_for_witnesses};
use tidewater_rules::PublicKey;
use tidewater_runtime::{Priority, Work};

use crate::{
    queue::Bounds,
    shared::Shared,
    wire,
    worker_queue::{Spec, WorkerQueue},
};

const MAX_THREADS: usize = 4;
const BOUNDS: Bounds = Bounds { bytes: 32 << 20, sender_bytes: 16 << 20 };

#[expect(clippy::large_enum_variant, reason = "a job stands for kilobytes either way")]
enum Job {
    Code(Message),
    Check(Vec<u8>),
}

pub struct Coder {
    shared: Arc<Shared>,
    lane: Arc<WorkerQueue<Job>>,
}

impl Coder {
    pub fn new(shared: &Arc<Shared>) -> Coder {
        let threads = shared.runtime.cores().min(MAX_THREADS);
        let spec = Spec { name: "dealt", threads, bounds: BOUNDS, batch_bytes: 0, priority: Priority::Lengthy };
        let worker = shared.clone();
        let work = move |jobs: Vec<_>| jobs.into_iter().for_each(|(from, job)| work(&worker, from, job));
        Coder { shared: shared.clone(), lane: WorkerQueue::new(shared.runtime, spec, work) }
    }

    pub fn code(&self, message: Message) {
        let bytes = borsh::object_length(&message).unwrap_or(0);
        self.push(self.shared.me, Job::Code(message), bytes);
    }

    pub fn check(&self, from: PublicKey, message: Vec<u8>) {
        let bytes = message.len();
        self.push(from, Job::Check(message), bytes);
    }

    fn push(&self, from: PublicKey, job: Job, bytes: usize) {
        if !self.lane.push(from, job, bytes) {
            self.shared.metrics.overflowed(self.lane.name());
        }
    }
}

fn work(shared: &Shared, from: PublicKey, job: Job) {
    match job {
        Job::Code(message) => {
            let shards = code_for_witnesses(&shared.schedule(), &message).unwrap_or_default();
            let sends: Vec<_> =
                shards.iter().map(|(to, shard)| (vec![*to], Class::Urgent, wire::encode(shard))).collect();
            shared.runtime.note(Work::Publish, borsh::object_length(&message).unwrap_or(0));
            shared.network().send_all(sends);
        }
        Job::Check(bytes) => {
            shared.runtime.note(Work::Shard, bytes.len());
            shared.runtime.note(Work::Decode, bytes.len());
            match borsh::from_slice(&bytes) {
                Ok(message) => shared.admit(vec![(from, message)], bytes.len()),
                Err(_) => shared.metrics.dropped("malformed"),
            }
        }
    }
}
