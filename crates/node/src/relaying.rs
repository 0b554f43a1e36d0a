//! Drives the relay, which takes the leader's stream to every node.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tidewater_protocol::{Checked, Input, Message, Now, check};
use tidewater_relay::{Bulletin, Chunk, Datagrams, Output, Read, Relay};
use tidewater_rules::{Certificate, GatewayId, Invalid, PublicKey, Record, Recovered, Schedule, Segment, Slot};
use tidewater_runtime::Work;
use tidewater_store::Notice;

use crate::{
    DecodeBundle, WrapRelayed, blame, connectivity::Look, event_loop::Turns, outlets::Journal, parcels::ParcelSender,
    serving::StripeReader, shared::Shared, wire,
};

/// How often the relay is told what the protocol knows.
const REFRESH_MICROS: u64 = 200_000;
/// A witness's log grows by each fragment. It passes that on about as often as the leader sends bundles.
const FEED_EVERY_MICROS: u64 = 15_000;

/// What the journal has been given since the relay last looked.
#[derive(Default)]
pub struct Unrelayed {
    /// The log begins anew here.
    start: Option<Arc<Certificate>>,
    records: Vec<Record>,
    /// From when a gateway's children want what its log gains. A follower passes chunks on before it stores them.
    wanted_at: Option<u64>,
}

/// A journal that also shows the relay its log. The relay's turn cannot run inside the protocol's, since it inspects that.
pub struct RelayedJournal {
    shared: Arc<Shared>,
    journal: Box<dyn Journal>,
}

impl RelayedJournal {
    pub fn new(shared: Arc<Shared>, journal: Box<dyn Journal>, recovered: &Recovered) -> RelayedJournal {
        let relayed = RelayedJournal { shared, journal };
        relayed.begin(recovered);
        relayed
    }

    fn begin(&self, recovered: &Recovered) {
        let unrelayed = &mut *self.shared.unrelayed_records.lock();
        (unrelayed.start, unrelayed.records) = (Some(recovered.checkpoint.clone()), recovered.records.clone());
    }
}

impl Journal for RelayedJournal {
    fn on_notice(&self, listener: Box<dyn Fn(Notice) + Send + Sync>) {
        self.journal.on_notice(listener);
    }

    fn append(&self, record: Record) {
        let is_certificate = matches!(record, Record::Certificate(_));
        let copy = (is_certificate || matches!(record, Record::Fragment(_))).then(|| record.clone());
        self.journal.append(record);
        let mut unrelayed = self.shared.unrelayed_records.lock();
        unrelayed.records.extend(copy);
        if let Some(at) = unrelayed.wanted_at.take_if(|_| is_certificate) {
            let relay = self.shared.relay.clone();
            drop(unrelayed);
            self.shared.runtime.then(move || relay.call_by(at));
        }
    }

    fn write_out(&self) {
        self.journal.write_out();
    }

    fn sync(&self, number: u64) {
        self.journal.sync(number);
    }

    fn start_from(&self, checkpoint: Arc<Certificate>) -> Result<Recovered, tidewater_store::Error> {
        self.journal.start_from(checkpoint).inspect(|recovered| self.begin(recovered))
    }
}

pub enum Job {
    Receive(PublicKey, Bytes),
    Publish { slot: Slot, segment: Segment, holders: Vec<GatewayId>, alive: Vec<GatewayId> },
    Page(Read, Option<Segment>),
    Announce(Arc<Bulletin>),
    Schedule(Schedule),
    Seeds(Vec<(PublicKey, SocketAddr)>),
}

pub struct Relayer {
    shared: Arc<Shared>,
    relay: Relay,
    wrap: WrapRelayed,
    refresh_at: u64,
    /// When the log was last seen to grow.
    fed_at: u64,
    reader: StripeReader,
    decode: DecodeBundle,
    parcels: ParcelSender,
}

impl Relayer {
    pub fn new(shared: Arc<Shared>, mut relay: Relay, wrap: WrapRelayed, decode: DecodeBundle) -> io::Result<Relayer> {
        let runtime = shared.runtime;
        relay.set_interner(move |bytes| runtime.intern(bytes));
        let network = shared.network.wait().clone();
        relay.set_arrival_check(move |peer| network.is_arriving(peer));
        let (parcels, reader) = (ParcelSender::start(shared.clone())?, StripeReader::new(&shared));
        Ok(Relayer { shared, relay, wrap, refresh_at: 0, fed_at: 0, reader, decode, parcels })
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
                self.relay.pause_streams(is_line_taken);
            }
        }
    }

    fn follow_log(&mut self, now: Now) {
        let mut unrelayed = self.shared.unrelayed_records.lock();
        let (start, records) = (unrelayed.start.take(), std::mem::take(&mut unrelayed.records));
        if records.iter().any(|record| matches!(record, Record::Certificate(_))) {
            self.fed_at = now.at.micros();
        }
        unrelayed.wanted_at = self.relay.feeds_from_its_log().then_some(self.fed_at + FEED_EVERY_MICROS);
        drop(unrelayed);
        start.into_iter().for_each(|checkpoint| self.relay.start_log(now, checkpoint));
        records.into_iter().for_each(|record| self.relay.note_stored(now, record));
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
                // Only a shard is hashed here.
                self.shared.runtime.note(Work::Shard, if tidewater_relay::is_chunk(&bytes) { 0 } else { bytes.len() });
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
            Job::Page(read, page) => self.relay.read_done(now, read, page),
            Job::Announce(bulletin) => self.relay.announce(bulletin),
            Job::Schedule(schedule) => self.relay.set_schedule(schedule),
            Job::Seeds(seeds) => self.relay.set_seeds(&seeds),
        }
    }

    /// Passes shards and chunks on before it spends time on this node's own copy.
    fn flush(&mut self) {
        let (shared, mut bundles) = (&self.shared, Vec::new());
        for read in self.relay.take_reads().into_iter().filter(|read| !self.reader.request(*read)) {
            self.relay.read_done(shared.clocks.now(), read, None);
        }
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
                Output::Bulletin(bulletin) => _ = shared.bulletin.send_replace(Some(bulletin)),
                Output::Deliver(bundle) => bundles.push(bundle),
            }
        }
        read(shared, bundles);
    }

    /// Gives the relay the chunks that are sound, and returns them for the protocol.
    fn check(&mut self, now: Now, chunks: Vec<Chunk>) -> Vec<Input> {
        let (shared, mut decoded, mut messages) = (&self.shared, Vec::new(), Vec::new());
        for chunk in chunks {
            shared.runtime.note(Work::Decode, chunk.bytes.len());
            if let Some(segment) = (self.decode)(&chunk.bytes) {
                messages.push((shared.me, Message::Log(segment)));
                decoded.push(chunk);
            } else {
                shared.metrics.dropped("malformed");
                self.relay.reject_chunk(&chunk);
            }
        }
        let outcomes = decoded.iter().zip(check(&shared.schedule(), &shared.me, messages));
        let take = |(chunk, outcome): (&Chunk, Result<Checked, Invalid>)| match outcome {
            Ok(checked) => {
                let Message::Log(segment) = checked.message() else { unreachable!("it was made above") };
                self.relay.accept_chunk(now, chunk, segment);
                Some(Input::Message(checked))
            }
            Err(error) => {
                blame::note_invalid(shared, &chunk.from, &error);
                // This node may only lack the chunk's epoch.
                error.is_senders_fault().then(|| self.relay.reject_chunk(chunk));
                None
            }
        };
        outcomes.filter_map(take).collect()
    }
}

/// Decodes and checks bundles while they are still in this core's cache.
fn read(shared: &Shared, bundles: Vec<Vec<Bytes>>) {
    let (mut messages, mut bytes) = (Vec::new(), 0);
    for pieces in bundles {
        let length = pieces.iter().map(Bytes::len).sum();
        bytes += length;
        shared.runtime.note(Work::Decode, length);
        let nothing: Box<dyn io::Read> = Box::new(io::empty());
        let mut whole = pieces.iter().rfold(nothing, |rest, piece| Box::new(io::Read::chain(&piece[..], rest)));
        match borsh::from_reader(&mut whole) {
            Ok(segment) => messages.push((shared.me, Message::Log(segment))),
            Err(_) => shared.metrics.dropped("malformed"),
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
        }
        self.relay.set_read_delay(self.shared.read_delay.load(Relaxed));
        jobs.into_iter().for_each(|job| self.handle(now, job));
        let chunks = self.relay.take_chunks();
        let bytes = chunks.iter().map(|chunk| chunk.bytes.len()).sum();
        let inputs = if chunks.is_empty() { Vec::new() } else { self.check(now, chunks) };
        self.follow_log(now);
        self.relay.tick(now);
        self.flush();
        if !inputs.is_empty() {
            self.shared.offer(inputs, bytes);
        }
        *self.shared.assembling_since.lock() = self.relay.assembling_since();
        self.relay.deadline()
    }
}
