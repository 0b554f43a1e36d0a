//! Drives the relay, which takes the leader's stream to every node.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tidewater_protocol::{Input, Message, Now};
use tidewater_relay::{Datagrams, Output, Relay};
use tidewater_rules::{GatewayId, PublicKey, Schedule, Segment, Slot};
use tidewater_runtime::Work;

use crate::{
    DecodeBundle, WrapRelayed, connectivity::Look, parcels::ParcelSender, pump::Turns, shared::Shared,
    starvation::Backlog, wire,
};

/// How often the relay is told what the protocol knows.
const REFRESH_MICROS: u64 = 200_000;

pub enum Job {
    Receive(PublicKey, Bytes),
    Publish { slot: Slot, segment: Segment, holders: Vec<GatewayId>, alive: Vec<GatewayId> },
    Schedule(Schedule),
    Seeds(Vec<(PublicKey, SocketAddr)>),
}

pub struct Relayer {
    shared: Arc<Shared>,
    relay: Relay,
    wrap: WrapRelayed,
    refresh_at: u64,
    backlog: Backlog,
    decode: DecodeBundle,
    parcels: ParcelSender,
}

impl Relayer {
    pub fn new(shared: Arc<Shared>, mut relay: Relay, wrap: WrapRelayed, decode: DecodeBundle) -> io::Result<Relayer> {
        let runtime = shared.runtime;
        relay.set_interner(move |bytes| runtime.intern(bytes));
        let parcels = ParcelSender::start(shared.clone())?;
        Ok(Relayer { shared, relay, wrap, refresh_at: 0, backlog: Backlog::default(), decode, parcels })
    }

    pub fn stats(&self) -> tidewater_relay::Stats {
        self.relay.stats()
    }

    fn refresh(&mut self, now: Now) {
        self.refresh_at = now.at.micros() + REFRESH_MICROS;
        self.shared.network().set_feeders(self.shared.peers.gateways().into_iter().chain(self.relay.parents()));
        self.relay.set_callable(self.shared.network().is_callable());
        self.watch_connectivity(now);
        let known = self.shared.protocol.inspect(|driver| {
            (driver.machine().status(now), driver.machine().alive(now), driver.ledger_needs_the_line())
        });
        if let Some((status, alive, is_line_taken)) = known {
            self.relay.set_slot(status.slot);
            if self.shared.gateway {
                self.relay.set_alive(&alive);
                self.relay.set_line(self.shared.network().line_bytes_per_s());
                self.relay.set_weak([status.declining, status.busiest].concat());
            } else {
                self.relay.set_far_behind(is_line_taken || status.is_nearly_full);
            }
        }
    }

    fn watch_backlog(&mut self, now: Now, jobs: &[Job]) {
        let waiting = jobs.iter().map(|job| if let Job::Receive(_, bytes) = job { bytes.len() } else { 0 });
        let backlog = Backlog {
            bytes: waiting.sum::<usize>() + self.shared.unread_bytes.load(Relaxed),
            least_wait: self.shared.network().take_least_wait().unwrap_or(0),
            socket_overflows: self.shared.network().stats().receive_overflows,
            received_bytes: self.relay.stats().bytes_received,
        };
        if backlog.has_grown_since(std::mem::replace(&mut self.backlog, backlog)) && !self.shared.gateway {
            self.relay.shed_load(now);
        }
    }

    fn watch_connectivity(&mut self, now: Now) {
        let (shared, stats) = (&self.shared, self.relay.stats());
        let has_peers = shared.peers.gateways().iter().any(|key| *key != shared.me);
        shared.connectivity.lock().update(Look {
            now: now.at.micros(),
            heard_at: has_peers.then(|| shared.network().heard_at()),
            parents: stats.parents,
            parents_missing: if shared.gateway { 0 } else { stats.parents_missing },
        });
    }

    fn handle(&mut self, now: Now, job: Job) {
        match job {
            Job::Receive(from, bytes) => {
                self.shared.runtime.note(Work::Shard, bytes.len());
                if self.relay.awaits_round_trip(&from)
                    && let Some(link) = self.shared.network().link_stats(&from)
                {
                    self.relay.set_round_trip(&from, link.round_trip.as_micros() as u64);
                }
                self.relay.receive(now, from, bytes, || self.shared.network().address_of(&from))
            }
            Job::Publish { slot, segment, holders, alive } => {
                self.shared.runtime.note(Work::Publish, segment.size());
                self.relay.set_alive(&alive);
                let mut bytes = Vec::with_capacity(borsh::object_length(&segment).unwrap_or(0));
                borsh::to_writer(&mut bytes, &segment).expect("writing to memory cannot fail");
                if let Err(error) = self.relay.publish(now, slot, bytes.into(), &holders) {
                    tracing::warn!(slot = slot.0, %error, "cannot relay");
                }
            }
            Job::Schedule(schedule) => self.relay.set_schedule(schedule),
            Job::Seeds(seeds) => self.relay.set_seeds(&seeds),
        }
    }

    /// Passes shards on before it spends time on this node's own copy.
    fn flush(&mut self) {
        let (shared, mut bundles) = (&self.shared, Vec::new());
        while let Some(output) = self.relay.poll() {
            match output {
                Output::Send { to, delivery, message } => {
                    if let Some(message) = (self.wrap)(message) {
                        shared.network().send(&to, wire::class(delivery), message);
                    }
                }
                Output::Parcel(mut parcel) => {
                    let Some(message) = (self.wrap)(parcel.message) else { continue };
                    parcel.message = message;
                    if !self.parcels.send(parcel) {
                        shared.metrics.overflowed("parcels");
                    }
                }
                Output::Plain(Datagrams { to, contents, each_bytes }) => {
                    shared.network().send_plain(&to, &contents, each_bytes);
                }
                Output::Address(key, address) => shared.peers.set_follower(shared.network(), key, address),
                Output::Peers(sample) => _ = shared.offer([Input::Peers(sample)], 0),
                Output::Deliver(bundle) => bundles.push(bundle),
            }
        }
        read(shared, &self.decode, bundles);
    }
}

/// Decodes and checks bundles while they are still in this core's cache.
fn read(shared: &Shared, decode: &DecodeBundle, bundles: Vec<Bytes>) {
    let (mut messages, mut bytes) = (Vec::new(), 0);
    for bundle in bundles {
        bytes += bundle.len();
        shared.runtime.note(Work::Decode, bundle.len());
        match decode(&bundle) {
            Some(segment) => messages.push((shared.me, Message::Log(segment))),
            None => shared.metrics.dropped("malformed"),
        }
    }
    if !messages.is_empty() {
        shared.admit(messages, bytes);
    }
}

impl Turns for Relayer {
    type Input = Job;

    fn turn(&mut self, jobs: Vec<Job>) -> u64 {
        let now = self.shared.clocks.now();
        if now.at.micros() >= self.refresh_at {
            self.refresh(now);
            self.watch_backlog(now, &jobs);
        }
        self.relay.set_read_delay(self.shared.read_delay.load(Relaxed));
        jobs.into_iter().for_each(|job| self.handle(now, job));
        if self.relay.take_is_amid_parcel() {
            self.shared.network().gather();
        }
        self.relay.tick(now);
        self.flush();
        *self.shared.assembling_since.lock() = self.relay.assembling_since();
        self.relay.deadline()
    }
}
