//! One simulated machine: its line, its process, its clients, and the faults in force on it.
//!
//! A host touches no other. All that passes between two is a [`Parcel`], so hosts can run side by side.

use std::{collections::BTreeSet, sync::Arc};

use rand::{Rng, RngExt, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use rand_distr::Exp1;
use tidewater_node::{Core, Role};
use tidewater_rules::{ArmVote, Offence};
use tidewater_sim::Agenda;

use super::{
    MS, NEVER, Nanos,
    clients::{Answers, Clients, Submissions},
    costs::Unit,
    line::Lines,
    process::{Installation, Process},
    processor::Demand,
    socket::Batch,
    step::{Outward, charge},
};
use crate::{
    cluster::Wanted,
    faults::Stutter,
    load::seeded,
    scenario::Action,
    wrapped::{CLOCK_JUMP_MS, Switches},
};

/// Processes start up to this much later than they are asked to, so that their timers are not in step.
const START_SPREAD: Nanos = 20 * MS;
/// The mean time for which other guests take a machine.
const THEFT: Nanos = 4 * MS;

pub enum Event {
    /// They have reached this host's line, from another host.
    AtTheLine(usize, Batch),
    /// They are through that line.
    AtTheMachine(usize, Batch),
    Submissions(Submissions),
    Answers(Answers),
    Start,
    /// The end of a spell of the stutter that began at this time.
    SpellEnds(Nanos),
    /// Other guests, who have this share of the time, take the machine or give it back.
    Theft(f64),
    /// The lab asks how much the node holds.
    Poll,
}

pub struct Parcel {
    pub to: usize,
    pub at: Nanos,
    pub event: Event,
}

/// Totals since the simulation began.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub busy: Nanos,
    pub runnable: Nanos,
    pub ledger_calls: u64,
    pub bytes_from_ledger: u64,
    pub bytes_to_followers: u64,
    pub line_drops: u64,
    pub submissions_checked: u64,
}

impl Counts {
    fn add(&mut self, process: &Process) {
        self.submissions_checked += process.door.submissions_checked();
        self.busy += process.processor.busy;
        self.runnable += process.processor.runnable;
    }
}

pub struct Host {
    pub number: usize,
    pub installation: Installation,
    pub lines: Lines,
    pub clients: Clients,
    /// Proofs of lying that its node has come to hold, for the ledger.
    pub offences: Vec<Arc<Offence>>,
    /// The votes of a slot that its node wants the ledger to list.
    pub unlisted: Option<Vec<ArmVote>>,
    /// The totals that wait for their slots to settle.
    pub totals: tidewater_inbox::WaitingTotals,
    /// For each poll, its time and how many saved entries the node held.
    pub polls: Vec<(Nanos, u64)>,
    /// Counts its processes.
    pub life: u32,
    pub outbox: Vec<Parcel>,
    process: Option<Process>,
    /// It has been asked to stop, and does so when it has handed over or at this time.
    stopping_by: Option<Nanos>,
    agenda: Agenda<Event>,
    actions: BTreeSet<Action>,
    /// The hosts that it still reaches under `isolate`.
    fellows: BTreeSet<usize>,
    stutter: Stutter,
    stuttering_since: Option<Nanos>,
    in_frozen_spell: bool,
    is_stolen: bool,
    skew_ms: i64,
    /// Of the processes that are gone, and of the line.
    counts: Counts,
    outward: Vec<Outward>,
    rng: Xoshiro256PlusPlus,
}

impl Host {
    pub fn new(number: usize, installation: Installation) -> Host {
        let (surroundings, name) = (&installation.atlas.surroundings, &installation.config.name);
        let mut host = Host {
            number,
            lines: Lines::new(
                installation.hardware,
                &surroundings.network,
                seeded(surroundings.seed, "simulated links", number as u64),
            ),
            clients: Clients::default(),
            offences: Vec::new(),
            unlisted: None,
            totals: Default::default(),
            polls: Vec::new(),
            life: 0,
            outbox: Vec::new(),
            process: None,
            stopping_by: None,
            agenda: Agenda::default(),
            actions: BTreeSet::new(),
            fellows: BTreeSet::new(),
            stutter: Stutter::new(surroundings.seed, name),
            stuttering_since: None,
            in_frozen_spell: false,
            is_stolen: false,
            skew_ms: surroundings.skew_ms(name),
            counts: Counts::default(),
            outward: Vec::new(),
            rng: seeded(surroundings.seed, "simulated host", number as u64),
            installation,
        };
        if let Some(share) = host.installation.hardware.costs.stolen.choose(&mut host.rng) {
            host.schedule(0, Event::Theft(*share));
        }
        host
    }

    pub fn role(&self) -> Role {
        self.installation.config.role
    }

    pub fn has(&self, action: Action) -> bool {
        self.actions.contains(&action)
    }

    fn clock_error_ms(&self) -> i64 {
        self.skew_ms + if self.has(Action::ClockJump) { CLOCK_JUMP_MS as i64 } else { 0 }
    }

    pub fn counts(&self) -> Counts {
        let mut counts = Counts { line_drops: self.lines.dropped(), ..self.counts };
        self.process.iter().for_each(|process| counts.add(process));
        counts
    }

    pub fn note_ledger_call(&mut self, bytes_read: usize) {
        self.counts.ledger_calls += 1;
        self.counts.bytes_from_ledger += bytes_read as u64;
    }

    fn is_meant_to_run(&self) -> bool {
        !self.actions.iter().any(|action| action.ends_process())
    }

    /// Whether it would answer a client. A ledger's replica has no process here, and counts as running when it should.
    pub fn is_responsive(&self) -> bool {
        let runs = match &self.process {
            Some(process) => process.core().is_some(),
            None => self.role() == Role::Ledger && self.is_meant_to_run(),
        };
        runs && !self.has(Action::Pause)
    }

    /// Whether a partition, as far as this host knows of it, leaves the way to another open.
    pub fn is_open_to(&self, other: usize) -> bool {
        !self.has(Action::Isolate) || self.fellows.contains(&other)
    }

    /// Looks at the node from outside, which takes none of its time.
    pub fn inspect<R>(&mut self, now: Nanos, look: impl FnOnce(&Core) -> R) -> Option<R> {
        let process = self.process.as_mut()?;
        let core = process.core()?.clone();
        Some(process.processor.interrupt(now, || look(&core)))
    }

    /// Has one of the node's threads do something, if the node is up.
    pub fn tell(&mut self, now: Nanos, job: impl FnOnce(&Core) + Send + 'static) {
        if let Some(process) = &mut self.process
            && let Some(core) = process.core().cloned()
        {
            process.processor.delegate(now, Box::new(move || job(&core)));
        }
    }

    pub fn schedule(&mut self, at: Nanos, event: Event) {
        self.agenda.add(at, event);
    }

    pub fn start_soon(&mut self, now: Nanos) {
        let at = now + self.rng.random_range(0..START_SPREAD);
        self.schedule(at, Event::Start);
    }

    pub fn end_process(&mut self, now: Nanos) {
        self.lines.abandon_streams();
        self.stopping_by = None;
        let Some(process) = self.process.take() else { return };
        process.door.callers().into_iter().for_each(|caller| self.answer(now, Answers::reset(caller)));
        self.counts.add(&process);
        self.installation.storage.lock().unwrap().end_process(self.has(Action::PowerLoss));
        process.end();
    }

    /// Brings the machine into the state that the faults in force ask for.
    pub fn set(&mut self, now: Nanos, Wanted { actions, isolated }: Wanted) {
        let before = std::mem::replace(&mut self.actions, actions.clone());
        let atlas = self.installation.atlas.clone();
        self.fellows = isolated.iter().map(|name| atlas.host_named(name)).collect();
        self.lines.throttle(&atlas.surroundings.network, self.has(Action::Throttle));
        {
            let mut storage = self.installation.storage.lock().unwrap();
            storage.slow = self.has(Action::SlowDisk);
            storage.full = self.has(Action::FullDisk);
        }
        if actions.iter().any(|action| action.ends_process() && *action != Action::Stop) {
            self.end_process(now);
        } else if self.has(Action::Stop) && !before.contains(&Action::Stop) && self.process.is_some() {
            self.tell(now, Core::drain);
            self.stopping_by = Some(now + self.installation.config.gateway.drain_timeout_ms * MS);
        } else if before.iter().any(|action| action.ends_process()) {
            self.start_soon(now);
        }
        if !self.has(Action::Stutter) {
            (self.stuttering_since, self.in_frozen_spell) = (None, false);
        } else if self.stuttering_since.is_none() {
            self.stuttering_since = Some(now);
            self.schedule(now, Event::SpellEnds(now));
        }
        self.installation.switches.send_replace(Switches { actions, isolated, write_through: false });
        self.adjust_process(now);
    }

    fn adjust_process(&mut self, now: Nanos) {
        let frozen = self.has(Action::Pause) || self.in_frozen_spell || self.is_stolen;
        let clock_error_ms = self.clock_error_ms();
        if let Some(process) = &mut self.process {
            process.processor.set_frozen(now, frozen);
            process.processor.clock_error_ms = clock_error_ms;
        }
    }

    /// Ends a process that has handed over or has failed, and returns the failure.
    pub fn tend(&mut self, now: Nanos) -> Option<anyhow::Error> {
        if let Some(deadline) = self.stopping_by
            && (now >= deadline || self.inspect(now, |core| core.status().safe_to_stop).unwrap_or(true))
        {
            self.end_process(now);
            self.start_soon(now);
        }
        let failure = self.process.as_mut()?.failure()?;
        self.end_process(now);
        Some(failure)
    }

    pub fn demand(&self) -> Demand {
        self.process.as_ref().map(|process| process.processor.demand()).unwrap_or_default()
    }

    /// From `now` on, the threads of all hosts together want this much of the cores that they share.
    pub fn share_cores(&mut self, now: Nanos, all: Demand) {
        if let Some(Process { processor, .. }) = &mut self.process {
            processor.share_with(now, all - processor.demand());
        }
    }

    pub fn due_at(&self) -> Nanos {
        let process = self.process.as_ref().map_or(NEVER, |process| process.processor.due_at());
        process.min(self.agenda.next_time().unwrap_or(NEVER)).min(self.clients.due_at()).min(self.lines.next_piece_at())
    }

    /// Does all that is due before `end`, and returns when more is.
    pub fn run_until(&mut self, end: Nanos) -> Nanos {
        loop {
            let now = self.due_at();
            if now >= end {
                return now;
            }
            if let Some((_, event)) = self.agenda.next_by(now) {
                self.handle(now, event);
            } else if self.clients.due_at() == now {
                self.clients.act(now).into_iter().for_each(|submissions| self.submit(now, submissions));
            } else if self.lines.next_piece_at() == now {
                let bytes = self.lines.carry_pieces(now);
                self.tell(now, move |_| {
                    charge(Unit::StreamCall, 1);
                    charge(Unit::StreamByte, bytes);
                    charge(Unit::StoredByte, bytes);
                });
            } else {
                self.run_process(now);
            }
        }
    }

    fn run_process(&mut self, now: Nanos) {
        let Some(Process { processor, socket, .. }) = &mut self.process else { return };
        let mut outward = std::mem::take(&mut self.outward);
        processor.act(now, || socket.has_datagrams(), &mut outward);
        for effect in outward.drain(..) {
            match effect {
                Outward::Datagrams(batch) => match &mut self.process {
                    Some(Process { processor, tunnel: Some(tunnel), .. }) => {
                        processor.interrupt(now, || tunnel.send(batch))
                    }
                    _ => self.send(now, batch),
                },
                Outward::ToTheLine(batch) => self.send(now, batch),
                Outward::ToTheSocket(batch) => self.deliver(now, batch),
                Outward::Answers(answers) => self.answer(now, answers),
                Outward::Offence(offence) => self.offences.push(offence),
                Outward::Total(total) => self.totals.add(total),
                Outward::List(votes) => self.unlisted = Some(votes),
            }
        }
        self.outward = outward;
    }

    fn handle(&mut self, now: Nanos, event: Event) {
        match event {
            Event::AtTheLine(from, _) if !self.is_open_to(from) => {}
            Event::AtTheLine(from, mut batch) => {
                if let Some(wait) = self.lines.receive(now, from, &mut batch) {
                    self.schedule(now + wait, Event::AtTheMachine(from, batch));
                }
            }
            Event::AtTheMachine(from, batch) => match &mut self.process {
                Some(Process { processor, tunnel: Some(tunnel), .. }) => {
                    processor.interrupt(now, || tunnel.receive(from, batch))
                }
                _ => self.deliver(now, batch),
            },
            Event::Submissions(submissions) => {
                let caller = submissions.caller;
                let receive =
                    |process: &mut Process| process.processor.interrupt(now, || process.door.receive(submissions));
                if !self.process.as_mut().is_some_and(receive) {
                    self.answer(now, Answers::reset(caller));
                }
            }
            Event::Answers(answers) => self.clients.hear(now, answers),
            Event::Start if self.process.is_none() && self.is_meant_to_run() && self.role() != Role::Ledger => {
                self.life += 1;
                self.process = Some(Process::start(&self.installation, now, self.rng.next_u64()));
                self.adjust_process(now);
            }
            Event::SpellEnds(since) if self.stuttering_since == Some(since) => {
                let spell = self.stutter.next_spell();
                self.in_frozen_spell = spell.frozen;
                self.adjust_process(now);
                self.schedule(now + spell.length.as_nanos() as Nanos, event);
            }
            Event::Theft(share) => {
                self.is_stolen ^= true;
                self.adjust_process(now);
                let mean = THEFT as f64 * if self.is_stolen { 1.0 } else { (1.0 - share) / share };
                let length = mean * self.rng.sample::<f64, _>(Exp1);
                if let Some(process) = self.process.as_mut().filter(|_| self.is_stolen) {
                    process.processor.stolen += length as Nanos;
                }
                self.schedule(now + length as Nanos, event);
            }
            Event::Start | Event::SpellEnds(_) => {}
            Event::Poll => self.polls.push((now, self.installation.storage.lock().unwrap().saved_entries())),
        }
    }

    fn deliver(&mut self, now: Nanos, batch: Batch) {
        if let Some(process) = self.process.as_mut().filter(|process| process.core().is_some()) {
            if let Some(waker) = process.socket.deliver(now, batch) {
                process.processor.interrupt(now, || waker.wake());
            } else if process.socket.has_datagrams() {
                process.processor.datagrams_have_come(now);
            }
        }
    }

    fn send(&mut self, now: Nanos, batch: Batch) {
        let atlas = &self.installation.atlas;
        let Some(to) = atlas.host_at(batch.peer) else { return };
        if atlas.surroundings.peers[atlas.node_of(to)].role == Role::Follower {
            self.counts.bytes_to_followers += batch.bytes.len() as u64;
        }
        if self.has(Action::Mute) || !self.is_open_to(to) {
            return;
        }
        let (from, segment, arrives_at) = (self.number, batch.segment, now + atlas.delay(self.number, to));
        self.lines.send(now, to, batch, |delay, bytes| {
            let event = Event::AtTheLine(from, Batch { peer: atlas.address(from), bytes, segment });
            self.outbox.push(Parcel { to, at: arrives_at + delay, event });
        });
    }

    fn submit(&mut self, now: Nanos, submissions: Submissions) {
        let to = self.installation.atlas.gateways[submissions.caller.gateway];
        self.pass_on_stream(now, to, Event::Submissions(submissions));
    }

    fn answer(&mut self, now: Nanos, answers: Answers) {
        self.pass_on_stream(now, answers.caller.host, Event::Answers(answers));
    }

    /// A client's stream meets the distance between two hosts, and none of the network's faults.
    fn pass_on_stream(&mut self, now: Nanos, to: usize, event: Event) {
        if to == self.number {
            self.schedule(now + self.installation.hardware.wake_delay(), event);
        } else {
            self.outbox.push(Parcel { to, at: now + self.installation.atlas.delay(self.number, to), event });
        }
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.process.take().into_iter().for_each(Process::end);
    }
}
