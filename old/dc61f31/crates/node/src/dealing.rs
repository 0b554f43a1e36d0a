//! The work of dealing that is too slow for a turn of the protocol: coding a leader's message, and checking a gathered one.

use std::sync::Arc;

use tidewater_net::Class;
use tidewater_protocol::{Message, deal};
use tidewater_rules::PublicKey;
use tidewater_runtime::{Priority, Work};

use crate::{
    lane::{Lane, Spec},
    queue::Bounds,
    shared::Shared,
    wire,
};

const MAX_THREADS: usize = 4;
const BOUNDS: Bounds = Bounds { bytes: 32 << 20, sender_bytes: 16 << 20 };

#[expect(clippy::large_enum_variant, reason = "a job stands for kilobytes either way")]
enum Job {
    Deal(Message),
    Check(Vec<u8>),
}

pub struct Dealer {
    shared: Arc<Shared>,
    lane: Arc<Lane<Job>>,
}

impl Dealer {
    pub fn new(shared: &Arc<Shared>) -> Dealer {
        let threads = shared.runtime.cores().min(MAX_THREADS);
        let spec = Spec { name: "dealt", threads, bounds: BOUNDS, batch_bytes: 0, priority: Priority::Lengthy };
        let worker = shared.clone();
        let work = move |jobs: Vec<_>| jobs.into_iter().for_each(|(from, job)| work(&worker, from, job));
        Dealer { shared: shared.clone(), lane: Lane::new(shared.runtime, spec, work) }
    }

    pub fn deal(&self, message: Message) {
        let bytes = borsh::object_length(&message).unwrap_or(0);
        self.push(self.shared.me, Job::Deal(message), bytes);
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
        Job::Deal(message) => {
            let deals = deal(&shared.schedule(), &message).unwrap_or_default();
            let sends: Vec<_> = deals.iter().map(|(to, deal)| (vec![*to], Class::Urgent, wire::encode(deal))).collect();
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
