//! Drives the relay, which takes the leader's stream to every node.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{Input, Message, Now};
use tidewater_relay::{Output, Relay};
use tidewater_rules::{GatewayId, PublicKey, Schedule, Segment, Slot, encode};

use crate::{pump::Turns, shared::Shared, wire};

/// How often the relay is told what the protocol knows.
const REFRESH_MICROS: u64 = 200_000;

pub enum Job {
    Receive(PublicKey, Bytes),
    Publish { slot: Slot, segment: Segment, holders: Vec<GatewayId>, alive: Vec<GatewayId> },
    Schedule(Schedule),
}

pub struct Relayer {
    shared: Arc<Shared>,
    relay: Relay,
    refresh_at: u64,
}

impl Relayer {
    pub fn new(shared: Arc<Shared>, relay: Relay) -> Relayer {
        Relayer { shared, relay, refresh_at: 0 }
    }

    pub fn stats(&self) -> tidewater_relay::Stats {
        self.relay.stats()
    }

    fn refresh(&mut self, now: Now) {
        self.refresh_at = now.micros + REFRESH_MICROS;
        let known = self.shared.protocol.inspect(|driver| (driver.machine().status(now), driver.machine().alive(now)));
        if let Some((status, alive)) = known {
            self.relay.set_slot(status.slot);
            if self.shared.gateway {
                self.relay.set_alive(&alive);
            }
        }
    }

    fn handle(&mut self, now: Now, job: Job) {
        match job {
            Job::Receive(from, bytes) => {
                self.relay.receive(now, from, bytes, || self.shared.network().address_of(&from))
            }
            Job::Publish { slot, segment, holders, alive } => {
                self.relay.set_alive(&alive);
                if let Err(error) = self.relay.publish(now, slot, encode(&segment).into(), &holders) {
                    tracing::warn!(slot, %error, "cannot relay");
                }
            }
            Job::Schedule(schedule) => self.relay.set_schedule(schedule),
        }
    }

    /// Passes shards on before it spends time on this node's own copy.
    fn flush(&mut self) {
        let (shared, mut bundles) = (&self.shared, Vec::new());
        while let Some(output) = self.relay.poll() {
            match output {
                Output::Send { to, delivery, message } => shared.network().send(&to, wire::class(delivery), message),
                Output::Address(key, address) => shared.peers.set_follower(shared.network(), key, address),
                Output::Peers(sample) => _ = shared.offer([Input::Peers(sample)], 0),
                Output::Deliver(bundle) => bundles.push(bundle),
            }
        }
        for bundle in bundles {
            match borsh::from_slice(&bundle) {
                Ok(segment) => shared.admit_own(Message::Log(segment), bundle.len()),
                Err(_) => shared.metrics.dropped("malformed"),
            }
        }
    }
}

impl Turns for Relayer {
    type Input = Job;

    fn turn(&mut self, jobs: Vec<Job>) -> u64 {
        let now = self.shared.clocks.now();
        if now.micros >= self.refresh_at {
            self.refresh(now);
        }
        jobs.into_iter().for_each(|job| self.handle(now, job));
        if now.micros >= self.relay.deadline() {
            self.relay.tick(now);
        }
        self.flush();
        self.relay.deadline()
    }
}
