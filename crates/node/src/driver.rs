//! Drives the protocol: gives it inputs, and carries out what it asks for.

mod fetching;
mod load;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use tidewater_net::{Entropy, UsualLoss};
use tidewater_protocol::{
    Config, Delivery, Event, Input, LedgerWord, Loss, Machine, Message, Moment, NetEstimate, Node, Now, Output, Span,
    Status,
};
use tidewater_rules::{
    Certificate, Errand, GatewayId, Generations, MAX_FRAGMENT_BYTES, Notes, Record, Recovered, Slot,
};
use tidewater_runtime::{Priority, Work};

use self::{fetching::Fetching, load::Load};
use crate::{
    coding::Coder,
    environment::WrapMachine,
    event_loop::Turns,
    lasting::Lasting,
    outlets::{Audience, Journal},
    queue::Bounds,
    relaying::Job,
    serving::{Page, Server},
    shared::Shared,
    wire,
    worker_queue::{Spec, WorkerQueue},
};

/// How often the protocol is told the size of the backlog and the rate of the line.
const BACKLOG_MICROS: u64 = 50_000;
/// And of the round trips to its peers.
const SURVEY_MICROS: u64 = 500_000;
const MAX_UNPUBLISHED_BYTES: usize = 32 << 20;

/// Where the protocol's outputs go, apart from the network.
pub struct Outlets {
    pub journal: Box<dyn Journal>,
    pub audience: Box<dyn Audience>,
    pub server: Server,
}

#[expect(clippy::large_enum_variant, reason = "nearly every command is of the large kind")]
pub enum Command {
    Input(Input),
    /// Drop the log, and go on from this settled checkpoint.
    StartFrom(Arc<Certificate>),
}

/// Makes state machines.
pub struct Builder {
    pub config: Config,
    pub sponsored_bytes_per_s: u64,
    pub entropy: Entropy,
    pub wrap: WrapMachine,
}

impl Builder {
    fn build(&self, shared: &Shared, recovered: Recovered) -> Box<dyn Machine> {
        let (config, schedule) = (Config { seed: self.entropy.u64(), ..self.config.clone() }, shared.schedule());
        let mut node = Node::new(config.clone(), (*schedule).clone(), recovered, shared.clocks.now());
        node.hear_ledger(shared.clocks.now(), LedgerWord { is_asking: true, ..LedgerWord::default() });
        node.handle(shared.clocks.now(), Input::Sponsored(self.sponsored_bytes_per_s));
        (self.wrap)(node, &config, &schedule)
    }
}

pub struct Driver {
    shared: Arc<Shared>,
    machine: Box<dyn Machine>,
    builder: Builder,
    outlets: Outlets,
    lasting: Lasting,
    /// The latest, for a machine that begins after a skip ahead.
    notes: Notes,
    /// How many it has given out to keep.
    notes_given: u64,
    /// The next that the machine will be told of, with their number. To wait for the latest could take for ever on a slow disk.
    awaited_notes: Option<(u64, Generations)>,
    /// Each machine numbers its syncs anew, so the store's numbers are the machine's plus `sync_base`.
    sync_base: u64,
    last_sync: u64,
    /// The last slot that it has opened as a leader.
    opened: Option<Slot>,
    /// Coding a bundle takes too long for a turn of the protocol.
    publisher: Arc<WorkerQueue<Job>>,
    coder: Coder,
    fetching: Fetching,
    load: Load,
    backlog_at: u64,
    survey_at: u64,
    net: NetEstimate,
    /// When the links next have something to send.
    flush_at: u64,
}

fn estimate_network(shared: &Shared) -> NetEstimate {
    let (network, links) = (shared.network(), shared.links());
    let UsualLoss { datagrams, run, .. } = network.usual_loss();
    NetEstimate {
        bytes_per_s: network.line_bytes_per_s(),
        limit_bytes_per_s: network.limit_bytes_per_s(),
        round_trip: links.usual_round_trip().map(Span::from_micros),
        shortest_tick: Span::from_micros(links.shortest_tick()),
        loss: Loss { datagrams, run },
        unrelayed_bytes: 0,
        is_unheard: links.is_unheard(),
    }
}

fn round_trips(shared: &Shared) -> Vec<(GatewayId, Span)> {
    let schedule = shared.schedule();
    let measure = |key| Some((schedule.id_of(&key)?, Span::from_micros(shared.links().least_round_trip(&key)?)));
    shared.peers.gateways().into_iter().filter_map(measure).collect()
}

impl Driver {
    pub fn new(shared: Arc<Shared>, builder: Builder, recovered: Recovered, outlets: Outlets) -> Result<Driver> {
        let notes = recovered.notes.clone();
        let machine = builder.build(&shared, recovered);
        let bounds = Bounds { bytes: MAX_UNPUBLISHED_BYTES, sender_bytes: MAX_UNPUBLISHED_BYTES };
        let (relay, overflows) = (shared.relay.clone(), shared.metrics.overflows_of("relay"));
        let publisher = WorkerQueue::new(
            shared.runtime,
            Spec { name: "publish", threads: 1, bounds, batch_bytes: 0, priority: Priority::Lengthy },
            move |jobs| {
                // Followers fetch what a full relay has missed.
                if !relay.offer(jobs.into_iter().map(|(_, job)| job).collect(), MAX_FRAGMENT_BYTES) {
                    overflows.inc();
                }
            },
        );
        let coder = Coder::new(&shared);
        Ok(Driver {
            coder,
            fetching: Fetching::new(),
            load: Load::default(),
            shared,
            machine,
            builder,
            outlets,
            lasting: Lasting::default(),
            notes_given: 0,
            awaited_notes: Some((0, notes.generations.clone())),
            notes,
            sync_base: 0,
            last_sync: 0,
            opened: None,
            publisher,
            backlog_at: 0,
            survey_at: 0,
            net: NetEstimate::default(),
            flush_at: u64::MAX,
        })
    }

    pub fn machine(&mut self) -> &mut dyn Machine {
        &mut *self.machine
    }

    pub fn ledger_needs_the_line(&self) -> bool {
        self.outlets.audience.ledger_needs_the_line()
    }

    pub fn status(&self, now: Now) -> Status {
        self.machine.status(now)
    }

    fn obey(&mut self, now: Now, command: Command) {
        match command {
            Command::Input(Input::Synced(number)) if number < self.sync_base => {}
            Command::Input(Input::Synced(number)) => self.machine.handle(now, Input::Synced(number - self.sync_base)),
            Command::Input(input) => {
                if let Input::Message(checked) = &input
                    && let Message::Log(answer) = checked.message()
                {
                    self.fetching.answered(now.at, &checked.sender(), answer.fragments.is_empty());
                }
                self.lasting.note(&input);
                self.machine.handle(now, input);
            }
            Command::StartFrom(checkpoint) => {
                if let Err(error) = self.start_from(checkpoint) {
                    self.shared.fail(error.context("cannot start from a settled checkpoint"));
                }
            }
        }
    }

    fn start_from(&mut self, checkpoint: Arc<Certificate>) -> Result<()> {
        let (slot, index) = (checkpoint.header.slot, checkpoint.header.end_index());
        let recovered = match self.outlets.journal.start_from(checkpoint) {
            Err(tidewater_store::Error::NotAhead) => return Ok(()),
            outcome => outcome?,
        };
        tracing::info!(slot = slot.0, index, "far behind, so going on from a settled checkpoint");
        self.machine = self.builder.build(&self.shared, Recovered { notes: self.notes.clone(), ..recovered });
        self.lasting.inputs().for_each(|input| self.machine.handle(self.shared.clocks.now(), input));
        self.sync_base = self.last_sync + 1;
        self.outlets.audience.start_anew();
        Ok(())
    }

    /// Hands a turn's messages over together, so that those for one peer share datagrams. Returns the other outputs.
    fn send_messages(&mut self, outputs: Vec<Output>) -> Vec<Output> {
        let (network, mut links, mut others) = (self.shared.network(), self.shared.links(), Vec::new());
        network.send_all(outputs.into_iter().filter_map(|output| match output {
            Output::Send { mut to, delivery, message } if delivery != Delivery::Coded => {
                let (is_repeat, wanted) = (delivery == Delivery::Repeat, to.len());
                if matches!(message, Message::Fetch { .. }) {
                    let now = self.shared.clocks.now().at;
                    let has_begun = |asked: &_, at: Moment| network.has_sent_since(asked, at.micros());
                    to.retain(|_| !self.outlets.audience.ledger_needs_the_line());
                    to.retain(|peer| self.fetching.admits(now, *peer, is_repeat, has_begun));
                } else if is_repeat {
                    to.retain(|peer| !links.is_backed_up(peer));
                }
                let bytes = wire::encode(&message);
                self.shared.metrics.repairs.count(&message, is_repeat, to.len() * bytes.len(), wanted - to.len());
                let Some(effort) = wire::effort(delivery, &message).filter(|_| self.shared.gateway) else {
                    return Some((to, wire::class(delivery), bytes));
                };
                links.send(&to, effort, bytes);
                None
            }
            other => {
                others.push(other);
                None
            }
        }));
        self.flush_at = links.flush();
        others
    }

    fn carry_out(&mut self, now: Now, output: Output) {
        if let Output::Errand(Errand::Keep(notes)) = &output {
            (self.notes, self.notes_given) = (notes.clone(), self.notes_given + 1);
            self.awaited_notes.get_or_insert_with(|| (self.notes_given, notes.generations.clone()));
        }
        if let Output::Store(Record::Fragment(fragment)) = &output {
            self.load.add(fragment.entries().len());
        }
        if let Output::Store(Record::Certificate(certificate)) = &output {
            self.shared.held_slot.fetch_max(certificate.header.slot.0, Relaxed);
        }
        let (shared, Outlets { journal, audience, server }) = (&self.shared, &self.outlets);
        match output {
            // A turn's other messages are sent first.
            Output::Send { message, .. } => self.coder.code(message),
            Output::Reassembled { from, message } => self.coder.check(from, message),
            // Nothing waits for this write. But if the witnesses are lost, the leader has the only copy of what they saved.
            Output::Store(Record::Fragment(own)) if Some(own.header().slot) == self.opened => {
                journal.append(Record::Fragment(own));
                journal.write_out();
            }
            Output::Store(record) => journal.append(record),
            Output::Sync(number) => {
                self.last_sync = self.sync_base + number;
                journal.sync(self.last_sync);
            }
            Output::Serve { to, after, tip, bytes } => server.request(to, Page { after, tip, bytes }),
            Output::ServeEpoch { to, slot } => {
                let send =
                    |epoch| Output::Send { to: vec![to], delivery: Delivery::Bulk, message: Message::Epoch(epoch) };
                self.send_messages(Vec::from_iter(audience.signed_epoch(slot).map(send)));
            }
            Output::Epoch(epoch) => audience.epoch(epoch),
            Output::Publish { slot, segment, holders } => {
                let (bytes, alive) = (segment.size(), self.machine.alive(now));
                if !self.publisher.push(shared.me, Job::Publish { slot, segment, holders, alive }, bytes) {
                    shared.metrics.overflowed(self.publisher.name());
                }
            }
            Output::Offence(offence) => {
                tracing::warn!(offender = offence.offender(&shared.schedule()).ok(), "holding a proof of lying");
                shared.metrics.offences.inc();
                audience.offence(offence);
            }
            Output::Event(event) => {
                if let Event::Opened { slot, .. } = event {
                    self.opened = Some(slot);
                }
                audience.event(&event);
                shared.metrics.event(&event);
                self.announce(event);
            }
            Output::Saved { .. }
            | Output::Signed { .. }
            | Output::Found { .. }
            | Output::Refused { .. }
            | Output::NoRoom { .. }
            | Output::Promised(_)
            | Output::Errand(_)
            | Output::Total(_)
            | Output::Arms(_)
            | Output::Dropped(_)
            | Output::Receipts(_) => {
                audience.deliver(output);
            }
        }
    }

    fn announce(&self, event: Event) {
        match event {
            Event::Handoff { slot, leader, takeover: false, skipped, .. } => {
                tracing::debug!(slot = slot.0, leader, skipped, "handoff");
            }
            Event::Handoff { slot, leader, skipped, adopted, .. } => {
                tracing::info!(slot = slot.0, leader, skipped, adopted, "takeover");
            }
            Event::Opened { slot, takeover, signed_off, adopted } => {
                tracing::info!(slot = slot.0, takeover, signed_off, adopted, "leading");
            }
            Event::GaveUp { slot, reason } => tracing::info!(slot = slot.0, reason, "gave up on the running slot"),
            Event::CutOff => tracing::warn!("cut off from the chain; sending users elsewhere"),
            Event::Declining { reason } => tracing::warn!(reason, "declining to lead"),
            Event::Recovered => tracing::info!("willing to lead again"),
            Event::LostTurn { slot, reason, .. } => tracing::warn!(slot = slot.0, reason, "lost a turn"),
            Event::Sealed { slot } => tracing::info!(slot = slot.0, "sealed the earlier slots"),
            Event::SignedOff { slot } => tracing::warn!(slot = slot.0, "the ledger has signed a slot off"),
            Event::SetAside { slot, signer, reason } => {
                tracing::warn!(slot = slot.0, signer, reason, "set a seal aside")
            }
            Event::Rejected { position, reason } => {
                tracing::warn!(slot = position.slot.0, sequence = position.sequence, reason, "refused a fragment");
            }
            Event::Rejoined { from, blank, stale } => tracing::info!(from = from.0, blank, stale, "voting again"),
            Event::Renumbered { former, id } => tracing::info!(former, id, "going on under a new id"),
            Event::Rewound { index } => tracing::warn!(index, "saved entries were replaced"),
            Event::Diverged { position } => self.shared.fail(crate::exit::Diverged(position).into()),
            Event::Stage { .. } => {}
        }
    }
}

impl Turns for Driver {
    type Input = Command;
    const URGENT: bool = true;

    fn turn(&mut self, commands: Vec<Command>) -> u64 {
        let started = self.shared.clocks.now();
        if self.shared.gateway && started.at.micros() >= self.backlog_at {
            self.backlog_at = started.at.micros() + BACKLOG_MICROS;
            let written = self.outlets.audience.notes_written();
            if let Some((number, kept)) = self.awaited_notes.take_if(|(number, _)| *number <= written) {
                self.awaited_notes =
                    (number < self.notes_given).then(|| (self.notes_given, self.notes.generations.clone()));
                self.machine.handle(started, Input::Kept(kept));
            }
            self.machine.handle(started, Input::Backlog(self.shared.log.backlog_bytes()));
            self.machine.handle(started, Input::Stalled(Span::from_micros(self.shared.protocol.take_stalled())));
            self.net = estimate_network(&self.shared);
            let for_load = self.load.shortest_tick(started.at, self.shared.schedule().chain().checks_per_ms());
            self.net.shortest_tick = self.net.shortest_tick.max(for_load);
        }
        if self.shared.gateway {
            let unrelayed_bytes = self.shared.unrelayed_bytes.load(Relaxed);
            self.machine.handle(started, Input::Net(NetEstimate { unrelayed_bytes, ..self.net }));
        } else {
            self.machine.handle(started, Input::ReadDelay(Span::from_micros(self.shared.read_delay.load(Relaxed))));
        }
        if self.shared.gateway && started.at.micros() >= self.survey_at {
            self.survey_at = started.at.micros() + SURVEY_MICROS;
            self.machine.handle(started, Input::RoundTrips(round_trips(&self.shared)));
        }
        self.machine.handle(started, Input::Assembling(*self.shared.assembling_since.lock()));
        if commands.iter().any(|command| matches!(command, Command::Input(Input::Submit(_)))) {
            self.machine.handle(started, Input::WantSigned(self.outlets.audience.wants_signed()));
            self.outlets.audience.gather_for(self.machine.gather_period().micros());
        }
        self.shared.runtime.note(Work::Turn, commands.len());
        commands.into_iter().for_each(|command| self.obey(started, command));
        let now = self.shared.clocks.now();
        let mut outputs = self.machine.poll(now);
        // A sync takes longer than any send, so it starts first.
        if outputs.iter().any(|output| matches!(output, Output::Sync(_))) {
            outputs
                .extract_if(.., |output| !matches!(output, Output::Send { .. }))
                .for_each(|output| self.carry_out(now, output));
        }
        for output in self.send_messages(outputs) {
            self.carry_out(now, output);
        }
        self.shared.metrics.turned(Duration::from_micros(self.shared.clocks.micros() - started.at.micros()));
        self.machine.deadline().micros().min(self.flush_at)
    }
}
