//! The event loop: time, the network, the clients, and the ledger's rounds.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
};

use bytes::Bytes;
use fastrand::Rng;
use foldhash::HashMap;
use tidewater_inbox::Request;
use tidewater_protocol::{Event, Input, Message, Output, check};
use tidewater_rules::{Genesis, Hash, Member, PublicKey, Replica, SecretKey, Transaction, encode};

use crate::{
    Action, Fault, Outcome, Plan,
    disk::Disk,
    host::{EPOCH_MS, Host},
    ledger::Ledger,
    oracle::{Answer, Oracle, Submission},
};

const SECOND: u64 = 1_000_000;
/// Saving must have resumed this long after the last fault ends.
const RESUME_WITHIN: u64 = 10 * SECOND;
/// And everything must have been answered, spread and settled within this much more.
const SETTLE_WITHIN: u64 = 30 * SECOND;
const ROUND: u64 = SECOND / 4;

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum Happening {
    /// From, to, and what.
    Message(usize, usize, Message),
    Relayed(usize, usize, Bytes),
    Input(usize, Input),
    /// The host, its life, the number of the sync, and how many records it covers.
    Synced(usize, u32, u64, usize),
    Wake(usize),
    Burst,
    Round,
    Fault(Fault),
    Undo(Vec<usize>, Action),
}

pub struct World<'a> {
    pub plan: &'a Plan,
    pub rng: Rng,
    pub time: u64,
    pub hosts: Vec<Host>,
    pub by_key: HashMap<PublicKey, usize>,
    pub ledger: Ledger,
    pub oracle: Oracle,
    pub joined: usize,
    agenda: BTreeMap<(u64, u64), Box<Happening>>,
    serial: u64,
    user: SecretKey,
    recent: VecDeque<Transaction>,
    /// Proofs that are on their way to the ledger.
    reports: Vec<Request>,
    trace: bool,
}

fn key(seed: u64, number: usize) -> SecretKey {
    SecretKey::from_seed(Hash::tagged("simulated key", &(seed, number as u64)).0)
}

fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([127, 1, (host >> 8) as u8, host as u8], 9_000))
}

pub fn member(host: usize, key: &SecretKey, plan: &Plan) -> Member {
    let (name, zone, address) = (format!("gateway-{host}"), format!("zone-{}", host % plan.zones), address(host));
    Member {
        id: host as u32,
        name,
        key: key.public(),
        zone,
        address: address.to_string(),
        api: format!("http://{address}"),
    }
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, trace: bool) -> World<'a> {
        let mut rng = Rng::with_seed(!plan.seed);
        let operators = plan.gateways + plan.spares;
        let keys: Vec<SecretKey> = (0..operators + plan.followers).map(|n| key(plan.seed, n)).collect();
        let members = keys[..plan.gateways].iter().enumerate().map(|(host, key)| member(host, key, plan)).collect();
        let replica =
            Replica { name: "ledger".into(), key: key(plan.seed, usize::MAX).public(), address: String::new() };
        let mut genesis = Genesis::new("simulated", EPOCH_MS, vec![replica], members);
        (genesis.block_ms, genesis.epoch_slots, genesis.lookahead_slots) =
            (1_000, plan.epoch_slots, plan.lookahead_slots);
        genesis.balances = keys[plan.gateways..operators].iter().map(|key| (key.public(), genesis.stake)).collect();
        let ledger = Ledger::new(genesis);
        let host = |(n, key): (usize, &SecretKey)| Host {
            key: key.clone(),
            gateway: n < operators,
            zone: n % plan.zones,
            disk: Disk::initialised(ledger.schedule.chain()),
            process: None,
            life: 0,
            skew_ms: rng.i64(-(plan.skew_ms as i64)..=plan.skew_ms as i64),
            faults: Vec::new(),
            held_up: Vec::new(),
            schedule: ledger.schedule.clone(),
        };
        let hosts = keys.iter().enumerate().map(host).collect();
        let by_key = keys.iter().enumerate().map(|(host, key)| (key.public(), host)).collect();
        let (oracle, agenda, recent, reports) = Default::default();
        let user = key(plan.seed, usize::MAX - 1);
        World {
            plan,
            rng,
            time: 0,
            hosts,
            by_key,
            ledger,
            oracle,
            joined: 0,
            agenda,
            serial: 0,
            user,
            recent,
            reports,
            trace,
        }
    }

    pub fn unix_ms(&self) -> u64 {
        EPOCH_MS + self.time / 1_000
    }

    pub fn trace(&self, text: std::fmt::Arguments) {
        if self.trace {
            println!("{:>10.3} {text}", self.time as f64 / 1_000.0);
        }
    }

    pub fn at(&mut self, time: u64, happening: Happening) {
        self.serial += 1;
        self.agenda.insert((time, self.serial), Box::new(happening));
    }

    /// Runs until `done` holds at a round, which it says, or until `deadline`.
    fn run_until(&mut self, deadline: u64, done: impl Fn(&World) -> bool) -> bool {
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= deadline) {
            self.time = next.key().0;
            let happening = *next.remove();
            let is_round = matches!(happening, Happening::Round);
            self.happen(happening);
            if is_round && done(self) {
                return true;
            }
        }
        false
    }

    pub fn run(mut self) -> Outcome {
        for host in 0..self.hosts.len() {
            self.hosts[host].start(0, self.rng.u64(..));
            let first = self.rng.u64(..10_000);
            self.at(first, Happening::Wake(host));
        }
        self.at(ROUND, Happening::Round);
        for fault in &self.plan.faults {
            self.at(fault.at_ms * 1_000, Happening::Fault(*fault));
            for _ in 0..12 {
                let near = (fault.at_ms * 1_000 + self.rng.u64(..40_000)).saturating_sub(35_000);
                self.at(near, Happening::Burst);
            }
        }
        let healed = self.plan.heal_ms * 1_000;
        self.run_until(healed, |_| false);

        let first = self.oracle.submissions.len();
        let is_saved = |submission: &Submission| matches!(submission.answer, Some(Answer::Saved(..)));
        if !self.run_until(healed + RESUME_WITHIN, |world| world.oracle.submissions[first..].iter().any(is_saved)) {
            self.oracle.violation("saving has not resumed 10 s after the last fault".into());
        }
        let (due, by) = (self.oracle.highest_saved, self.time);
        if !self.run_until(by + SETTLE_WITHIN, |world| world.unfinished(due, by).is_none()) {
            self.oracle.violation(self.unfinished(due, by).unwrap_or_default());
        }
        self.oracle.judge(&self.ledger.schedule, &self.ledger.log[..self.ledger.settled], due);
        self.oracle.outcome
    }

    /// What is still owed for the fragments up to `due` and the submissions up to the time `by`.
    fn unfinished(&self, due: tidewater_rules::Position, by: u64) -> Option<String> {
        let is_up = |host: &Host| host.process.is_some() && host.faults.is_empty();
        let behind = self.hosts.iter().position(|host| is_up(host) && host.disk.checkpoint().position() < due);
        let is_open =
            |s: &Submission| is_up(&self.hosts[s.connection.0]) && self.hosts[s.connection.0].life == s.connection.1;
        let unanswered = self.oracle.submissions.iter().position(|s| s.at <= by && s.answer.is_none() && is_open(s));
        let unsettled = self.ledger.state.block().is_none_or(|block| block.tip.position < due);
        let unsettled = unsettled.then(|| format!("{due:?} has not settled"));
        let behind = behind.map(|host| format!("node {host} has not caught up"));
        unsettled.or(behind).or(unanswered.map(|ticket| format!("submission {ticket} has no answer")))
    }

    fn happen(&mut self, happening: Happening) {
        let index = match happening {
            Happening::Message(_, host, _) | Happening::Relayed(_, host, _) | Happening::Input(host, _) => host,
            Happening::Synced(host, ..) | Happening::Wake(host) => host,
            Happening::Burst => return self.burst(),
            Happening::Round => return self.round(),
            Happening::Fault(fault) => return self.inflict(fault),
            Happening::Undo(hosts, action) => return self.undo(hosts, action),
        };
        let sender = match happening {
            Happening::Message(from, ..) | Happening::Relayed(from, ..) => from,
            _ => index,
        };
        let (from, host) = (self.hosts[sender].key.public(), &mut self.hosts[index]);
        if host.has(Action::Pause) || (host.has(Action::FullDisk) && matches!(happening, Happening::Synced(..))) {
            // A paused node's socket holds only so much.
            if host.process.is_some() && (host.held_up.len() < 300 || sender == index) {
                host.held_up.push(happening);
            }
            return;
        }
        let now = host.now(self.time);
        let Some(process) = &mut host.process else { return };
        match happening {
            Happening::Message(_, _, message) => {
                for checked in check(&host.schedule, &host.key.public(), vec![(from, message)]).into_iter().flatten() {
                    process.machine.handle(now, Input::Message(checked));
                }
            }
            Happening::Relayed(_, _, bytes) => process.relay.receive(now, from, bytes, || Some(address(sender))),
            Happening::Input(_, input) => process.machine.handle(now, input),
            Happening::Synced(_, life, sync, len) if life == host.life => {
                host.disk.sync_up_to(len);
                process.machine.handle(now, Input::Synced(sync));
            }
            Happening::Wake(_) if process.wake_at <= self.time || process.wake_at == u64::MAX => {
                process.wake_at = u64::MAX
            }
            _ => return,
        }
        self.step(index);
    }

    /// Lets a process act on what it has been given.
    fn step(&mut self, index: usize) {
        let now = self.hosts[index].now(self.time);
        let Some(mut process) = self.hosts[index].process.take() else { return };
        if self.time >= process.told_relay_at + ROUND {
            process.told_relay_at = self.time;
            process.relay.set_slot(process.machine.status(now).slot);
            process.relay.set_alive(&process.machine.alive(now));
        }
        for output in process.machine.poll(now) {
            if let Output::Publish { slot, segment, holders } = output {
                let _ = process.relay.publish(now, slot, encode(&segment).into(), &holders);
            } else {
                self.carry_out(index, output);
            }
        }
        if process.relay.deadline() <= self.time {
            process.relay.tick(now);
        }
        while let Some(output) = process.relay.poll() {
            match output {
                tidewater_relay::Output::Send { to, message, .. } => {
                    self.transmit(index, &to, |to| Happening::Relayed(index, to, message.clone()));
                }
                tidewater_relay::Output::Deliver(bytes) => {
                    if let Ok(segment) = borsh::from_slice(&bytes) {
                        self.at(self.time, Happening::Message(index, index, Message::Log(segment)));
                    }
                }
                tidewater_relay::Output::Peers(peers) => process.machine.handle(now, Input::Peers(peers)),
                tidewater_relay::Output::Address(..) => {}
            }
        }
        let deadline = process.machine.deadline().min(process.relay.deadline()).max(self.time + 1);
        if deadline < process.wake_at {
            process.wake_at = deadline;
            self.at(deadline, Happening::Wake(index));
        }
        self.hosts[index].process = Some(process);
    }

    fn carry_out(&mut self, index: usize, output: Output) {
        let host = &mut self.hosts[index];
        match output {
            Output::Send { to, message, .. } => {
                self.oracle.sent(self.time, &message);
                self.transmit(index, &to, |to| Happening::Message(index, to, message.clone()));
            }
            Output::Store(record) => {
                let before = host.disk.log.len();
                if let Err(broken) = host.disk.append(self.time, record) {
                    self.oracle.violation(format!("node {index}: {broken}"));
                }
                self.oracle.finalized(index, &host.disk.log, before);
            }
            Output::Sync(sync) => {
                let takes = if host.has(Action::SlowDisk) { 200_000 } else { self.rng.u64(200..3_000) };
                let synced = Happening::Synced(index, host.life, sync, host.disk.len());
                self.at(self.time + takes, synced);
            }
            Output::Serve { to, after } => {
                let message = Message::Log(host.disk.read_after(after, 3));
                self.oracle.count("fetch from disk");
                self.transmit(index, &[to], |to| Happening::Message(index, to, message.clone()));
            }
            Output::Saved { tickets, certificate, tree } => {
                let header = &certificate.header;
                for (ticket, offset) in tickets {
                    let (id, place) = (self.oracle.submissions[ticket as usize].id, offset as usize);
                    let path = tree.path(place..place + 1);
                    if !tidewater_rules::merkle::includes(
                        &header.entries_root,
                        header.count as usize,
                        place,
                        &id,
                        &path,
                    ) {
                        self.oracle.violation(format!("the evidence for submission {ticket} is wrong"));
                    }
                    self.oracle
                        .answer(ticket, Answer::Saved(header.first_index + u64::from(offset), Some(header.slot)));
                }
            }
            Output::Found { ticket, index } => {
                self.oracle.count("answer from the log");
                self.oracle.answer(ticket, Answer::Saved(index, None));
            }
            Output::Refused { ticket, refusal } => self.oracle.answer(ticket, Answer::Refused(refusal)),
            Output::Offence(offence) => {
                let (offender, reporter) = (offence.offender(&self.ledger.schedule), host.key.public());
                if !offender.as_ref().is_ok_and(|offender| self.oracle.liars.contains(offender)) {
                    self.oracle.violation(format!("honest gateway {offender:?} was convicted: {offence:?}"));
                }
                self.reports.push(Request::Report { offence, reporter });
            }
            Output::Event(event) => self.note(index, event),
            Output::Publish { .. } | Output::Signed { .. } => {}
        }
    }

    fn note(&mut self, index: usize, event: Event) {
        let paths = match event {
            Event::Stage { .. } => return,
            Event::Opened { takeover, late, adopted, .. } => {
                vec![(true, "slots opened"), (takeover, "takeover"), (late, "late seals"), (adopted, "adopted tail")]
            }
            Event::Handoff { skipped, leader, .. } => {
                vec![(skipped > 0 && self.host_of(leader) == index, "skipped slot")]
            }
            Event::Rejoined { blank, stale, .. } => vec![(stale, "stale disk"), (blank && !stale, "empty disk")],
            Event::Rewound { .. } => vec![(true, "rewind")],
            Event::Diverged { position } => {
                return self.oracle.violation(format!("node {index} diverged at {position:?}"));
            }
            _ => Vec::new(),
        };
        self.trace(format_args!("node {index}: {event:?}"));
        paths.into_iter().filter(|(ran, _)| *ran).for_each(|(_, path)| self.oracle.count(path));
    }

    fn transmit(&mut self, from: usize, to: &[PublicKey], happening: impl Fn(usize) -> Happening) {
        for key in to {
            let Some(&to) = self.by_key.get(key) else { continue };
            let (sender, receiver) = (&self.hosts[from], &self.hosts[to]);
            let cut = sender.has(Action::Mute)
                || receiver.has(Action::Deafen)
                || sender.has(Action::Isolate) != receiver.has(Action::Isolate);
            let flaky = sender.has(Action::Flaky) || receiver.has(Action::Flaky);
            if cut || self.rng.f64() < if flaky { 0.5 } else { self.plan.loss } {
                continue;
            }
            let distance = if sender.zone == receiver.zone { 50 } else { self.plan.delay_us };
            let delay = distance + self.rng.u64(..=if flaky { SECOND } else { self.plan.jitter_us / 2 });
            self.at(self.time + delay, happening(to));
        }
    }

    /// A few transactions on one gateway's connection, now and then with a repeat of an earlier one.
    fn burst(&mut self) {
        let index =
            self.rng.usize(..self.plan.gateways + self.plan.spares).min(self.rng.usize(..self.plan.gateways + 4));
        let host = &self.hosts[index];
        if host.process.is_none() {
            return;
        }
        let slot = self.ledger.schedule.genesis().slot_at(self.unix_ms());
        let mut submissions = Vec::new();
        for _ in 0..self.rng.usize(1..5) {
            let ticket = self.oracle.submissions.len() as u64;
            let repeat = self.rng.choice(&self.recent).filter(|_| self.rng.u32(..10) == 0).cloned();
            let transaction = repeat.unwrap_or_else(|| {
                let expiry = slot + if self.rng.u32(..10) == 0 { self.rng.u64(..2) } else { 20 };
                Transaction::sign(self.ledger.schedule.chain(), &self.user, ticket, expiry, b"")
                    .expect("the payload is small")
            });
            let (id, connection) = (transaction.id(), (index, host.life));
            self.oracle.submissions.push(Submission { id, connection, at: self.time, answer: None });
            self.recent.truncate(40);
            self.recent.push_front(transaction.clone());
            submissions.push((ticket, transaction));
        }
        self.happen(Happening::Input(index, Input::Submit(submissions)));
    }

    /// The traffic of the next quarter second, and all dealings with the ledger.
    fn round(&mut self) {
        self.at(self.time + ROUND, Happening::Round);
        for _ in 0..(self.plan.bursts_per_s * ROUND).div_ceil(SECOND) {
            let time = self.time + self.rng.u64(..ROUND);
            self.at(time, Happening::Burst);
        }
        if self.ledger.outages > 0 {
            return;
        }
        let unix_ms = self.unix_ms();
        if let Ok(duty) = self.ledger.schedule.duty(self.ledger.schedule.genesis().slot_at(unix_ms)) {
            let poster = &self.hosts[self.host_of(duty.leader)];
            let batch = poster.disk.read_after(self.ledger.state.tip().position(), usize::MAX);
            if poster.is_online()
                && let Err(rejection) = self.ledger.post(&poster.key, batch, unix_ms)
            {
                self.trace(format_args!("batch refused: {rejection}"));
            }
        }
        for report in std::mem::take(&mut self.reports) {
            if self.ledger.request(report, unix_ms).is_ok() {
                self.oracle.count("slashing");
            }
        }
        if self.ledger.seal(Hash::tagged("entropy", &self.rng.u64(..)), unix_ms) {
            self.oracle.count("set change");
        }
        for index in 0..self.hosts.len() {
            let (host, schedule) = (&mut self.hosts[index], &self.ledger.schedule);
            if host.is_online() && host.schedule.end_slot() < schedule.end_slot() && self.rng.bool() {
                host.schedule = schedule.clone();
                host.process.iter_mut().for_each(|process| process.relay.set_schedule(schedule.clone()));
                self.happen(Happening::Input(index, Input::Schedule(schedule.clone())));
            }
        }
    }
}
