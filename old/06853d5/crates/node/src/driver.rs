//! Drives the protocol: gives it inputs, and carries out what it asks for.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use tidewater_api::Answers;
use tidewater_protocol::{Config, Event, Input, Machine, Node, Now, Output};
use tidewater_rules::{Certificate, MAX_FRAGMENT_BYTES, Recovered};
use tidewater_settle::Settler;
use tidewater_store::Writer;

use crate::{
    environment::WrapMachine,
    lane::{Lane, Spec},
    pump::Turns,
    queue::Bounds,
    relaying::Job,
    serving::Server,
    shared::Shared,
    wire,
};

/// How often the protocol is told the size of the backlog.
const BACKLOG_MICROS: u64 = 50_000;
const MAX_UNPUBLISHED_BYTES: usize = 32 << 20;

/// Where the protocol's outputs go, apart from the network.
pub struct Outlets {
    pub writer: Writer,
    pub answers: Answers,
    pub server: Server,
    pub settler: Settler,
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
    pub wrap: WrapMachine,
}

impl Builder {
    fn build(&self, shared: &Shared, recovered: Recovered) -> Result<Box<dyn Machine>> {
        let (config, schedule) = (Config { seed: rand::random(), ..self.config.clone() }, shared.schedule());
        let node = Node::new(config.clone(), (*schedule).clone(), recovered, shared.clocks.now());
        let mut machine = (self.wrap)(node, &config, &schedule);
        if config.gateway {
            for fragment in shared.log.replay() {
                let fragment = fragment.context("cannot read the last minute of the log; restart the node")?;
                machine.handle(shared.clocks.now(), Input::Replay(fragment));
            }
        }
        Ok(machine)
    }
}

pub struct Driver {
    shared: Arc<Shared>,
    machine: Box<dyn Machine>,
    builder: Builder,
    outlets: Outlets,
    /// Each machine numbers its syncs anew, so the store's numbers are the machine's plus `sync_base`.
    sync_base: u64,
    last_sync: u64,
    /// Coding a bundle takes too long for a turn of the protocol.
    publisher: Arc<Lane<Job>>,
    backlog_at: u64,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, builder: Builder, recovered: Recovered, outlets: Outlets) -> Result<Driver> {
        let machine = builder.build(&shared, recovered)?;
        let bounds = Bounds { bytes: MAX_UNPUBLISHED_BYTES, sender_bytes: MAX_UNPUBLISHED_BYTES };
        let relay = shared.relay.clone();
        let publisher = Lane::new(Spec { name: "publish", threads: 1, bounds, batch_bytes: 0 }, move |jobs| {
            // Followers fetch what a full relay has missed.
            _ = relay.offer(jobs.into_iter().map(|(_, job)| job), MAX_FRAGMENT_BYTES);
        });
        Ok(Driver { shared, machine, builder, outlets, sync_base: 0, last_sync: 0, publisher, backlog_at: 0 })
    }

    pub fn machine(&self) -> &dyn Machine {
        &*self.machine
    }

    fn obey(&mut self, now: Now, command: Command) {
        match command {
            Command::Input(Input::Synced(number)) if number < self.sync_base => {}
            Command::Input(Input::Synced(number)) => self.machine.handle(now, Input::Synced(number - self.sync_base)),
            Command::Input(input) => self.machine.handle(now, input),
            Command::StartFrom(checkpoint) => {
                if let Err(error) = self.start_from(checkpoint) {
                    self.shared.fail(error.context("cannot start from a settled checkpoint"));
                }
            }
        }
    }

    fn start_from(&mut self, checkpoint: Arc<Certificate>) -> Result<()> {
        let (slot, index) = (checkpoint.header.slot, checkpoint.header.end_index());
        let recovered = match self.outlets.writer.start_from(checkpoint) {
            Err(tidewater_store::Error::NotAhead) => return Ok(()),
            outcome => outcome?,
        };
        tracing::info!(slot, index, "far behind, so going on from a settled checkpoint");
        self.machine = self.builder.build(&self.shared, recovered)?;
        self.sync_base = self.last_sync + 1;
        Ok(())
    }

    fn carry_out(&mut self, now: Now, output: Output) {
        let (shared, Outlets { writer, answers, server, settler }) = (&self.shared, &self.outlets);
        match output {
            Output::Send { to, delivery, message } => {
                shared.network().send(&to, wire::class(delivery), wire::encode(&message));
            }
            Output::Store(record) => writer.append(record),
            Output::Sync(number) => {
                self.last_sync = self.sync_base + number;
                writer.sync(self.last_sync);
            }
            Output::Serve { to, after } => server.request(to, after),
            Output::Publish { slot, segment, holders } => {
                let (bytes, alive) = (segment.size(), self.machine.alive(now));
                if !self.publisher.push(shared.me, Job::Publish { slot, segment, holders, alive }, bytes) {
                    shared.metrics.overflowed(self.publisher.name());
                }
            }
            Output::Offence(offence) => {
                tracing::warn!(offender = offence.offender(&shared.schedule()).ok(), "holding a proof of lying");
                shared.metrics.offences.inc();
                answers.offence(offence.clone());
                settler.report(offence);
            }
            Output::Event(event) => {
                answers.event(&event);
                shared.metrics.event(&event);
                self.announce(event);
            }
            Output::Saved { .. } | Output::Signed { .. } | Output::Found { .. } | Output::Refused { .. } => {
                answers.deliver(output);
            }
        }
    }

    fn announce(&self, event: Event) {
        match event {
            Event::Handoff { slot, leader, takeover: false, skipped, .. } => {
                tracing::debug!(slot, leader, skipped, "handoff");
            }
            Event::Handoff { slot, leader, skipped, adopted, .. } => {
                tracing::info!(slot, leader, skipped, adopted, "takeover");
            }
            Event::Opened { slot, takeover, late, adopted } => tracing::info!(slot, takeover, late, adopted, "leading"),
            Event::GaveUp { slot, reason } => tracing::info!(slot, reason, "gave up on the running slot"),
            Event::Sealed { slot } => tracing::info!(slot, "sealed the earlier slots"),
            Event::Rejected { position, reason } => {
                tracing::warn!(slot = position.slot, sequence = position.sequence, reason, "refused a fragment");
            }
            Event::Rejoined { from, blank, stale } => tracing::info!(from, blank, stale, "voting again"),
            Event::Rewound { index } => tracing::warn!(index, "a lying leader's saved entries were replaced"),
            Event::Diverged { position } => self.shared.fail(anyhow!(
                "a certified chain at slot {}, fragment {} does not extend the final log: more gateways have lied than \
                 the protocol can bear; keep the data folder as evidence",
                position.slot,
                position.sequence
            )),
            Event::Stage { .. } => {}
        }
    }
}

impl Turns for Driver {
    type Input = Command;

    fn turn(&mut self, commands: Vec<Command>) -> u64 {
        let started = self.shared.clocks.now();
        if self.shared.gateway && started.micros >= self.backlog_at {
            self.backlog_at = started.micros + BACKLOG_MICROS;
            self.machine.handle(started, Input::Backlog(self.shared.log.backlog_bytes()));
        }
        commands.into_iter().for_each(|command| self.obey(started, command));
        let now = self.shared.clocks.now();
        for output in self.machine.poll(now) {
            self.carry_out(now, output);
        }
        self.shared.metrics.turned(Duration::from_micros(self.shared.clocks.micros() - started.micros));
        self.machine.deadline()
    }
}
