//! Notes when each fragment passes four moments on its way to being saved. The marks of all gateways together split a wait
//! into stages, which is how the lab says where time went. They are read off the protocol's inputs and outputs alone.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    fs::File,
    io::Write,
    path::Path,
    sync::mpsc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use tidewater_protocol::{Client, Input, LedgerWord, Machine, Now, Output, Span, Status, Ticket};
use tidewater_rules::{
    ArmVote, Board, GatewayId, Holdings, Position, Predecessor, PublicKey, Record, Refusal, Schedule, Slot, Transaction,
};

use crate::WrapMachine;

/// Submissions that never get an answer are forgotten when there are this many.
const MAX_OPEN: usize = 1 << 20;
/// Marks wait for the file's thread up to this many, and a kill loses those of this long.
const MAX_UNWRITTEN: usize = 1 << 14;
const WRITE_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The gateway's protocol was given the first of the gateway's own transactions that the fragment saved.
    Submitted,
    /// The leader made it.
    Signed,
    /// A witness had all of it.
    Stored,
    /// A witness's disk had it.
    Synced,
}

impl Moment {
    pub const ALL: [Moment; 4] = [Moment::Submitted, Moment::Signed, Moment::Stored, Moment::Synced];

    fn name(self) -> &'static str {
        ["submitted", "signed", "stored", "synced"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub fragment: Position,
    pub moment: Moment,
    pub at_us: u64,
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {} {}", self.at_us, self.fragment.slot, self.fragment.sequence, self.moment.name())
    }
}

impl Mark {
    /// Reads a line of the file.
    pub fn parse(line: &str) -> Option<Mark> {
        let [at_us, slot, sequence, moment] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
        Some(Mark {
            fragment: Position { slot: Slot(slot.parse().ok()?), sequence: sequence.parse().ok()? },
            moment: Moment::ALL.into_iter().find(|known| known.name() == moment)?,
            at_us: at_us.parse().ok()?,
        })
    }
}

/// Makes each state machine that `wrap` gives leave marks.
pub fn marking(
    wrap: WrapMachine,
    unix_us: fn() -> u64,
    sink: impl Fn(Mark) + Clone + Send + Sync + 'static,
) -> WrapMachine {
    Box::new(move |node, config, schedule| {
        let (inner, marker) = (wrap(node, config, schedule), Marker::new(unix_us, sink.clone()));
        Box::new(Marked { inner, marker, key: config.key.public(), schedule: schedule.clone() })
    })
}

/// The marks are appended to a file, by a thread that none of them wakes. What it cannot write in time is dropped.
pub(crate) fn marking_in_file(wrap: WrapMachine, path: &Path) -> Result<WrapMachine> {
    let file = File::options().create(true).append(true).open(path);
    let mut file = file.with_context(|| format!("cannot open log.marks_file {}", path.display()))?;
    let (queue, marks) = mpsc::sync_channel::<Mark>(MAX_UNWRITTEN);
    std::thread::Builder::new().name("marks".into()).spawn(move || {
        loop {
            std::thread::sleep(WRITE_EVERY);
            _ = file.write_all(String::from_iter(marks.try_iter().map(|mark| format!("{mark}\n"))).as_bytes());
        }
    })?;
    let unix_us = || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
    Ok(marking(wrap, unix_us, move |mark| _ = queue.try_send(mark)))
}

struct Marker {
    unix_us: fn() -> u64,
    sink: Box<dyn FnMut(Mark) + Send>,
    submitted_us: HashMap<Ticket, u64>,
    /// Fragments that it has witnessed, each with the number of the sync that covers it, once there is one.
    unsynced: VecDeque<(Position, Option<u64>)>,
}

impl Marker {
    fn new(unix_us: fn() -> u64, sink: impl FnMut(Mark) + Send + 'static) -> Marker {
        Marker { unix_us, sink: Box::new(sink), submitted_us: HashMap::new(), unsynced: VecDeque::new() }
    }

    fn mark(&mut self, fragment: Position, moment: Moment) {
        (self.sink)(Mark { fragment, moment, at_us: (self.unix_us)() });
    }

    fn input(&mut self, input: &Input) {
        match input {
            Input::Submit(submissions) => {
                if self.submitted_us.len() > MAX_OPEN {
                    self.submitted_us.clear();
                }
                let now_us = (self.unix_us)();
                self.submitted_us.extend(submissions.iter().map(|submission| (submission.ticket, now_us)));
            }
            Input::Synced(number) => {
                while let Some((fragment, _)) =
                    self.unsynced.pop_front_if(|(_, sync)| sync.is_some_and(|sync| sync <= *number))
                {
                    self.mark(fragment, Moment::Synced);
                }
            }
            _ => {}
        }
    }

    fn output(&mut self, output: &Output, leads: impl Fn(Slot) -> bool) {
        match output {
            Output::Store(Record::Fragment(fragment)) if leads(fragment.header().slot) => {
                self.mark(fragment.header().position(), Moment::Signed);
            }
            Output::Store(Record::Witnessed(fragment)) => {
                self.mark(fragment.position, Moment::Stored);
                self.unsynced.push_back((fragment.position, None));
            }
            Output::Sync(number) => {
                let uncovered = self.unsynced.iter_mut().rev().take_while(|(_, sync)| sync.is_none());
                uncovered.for_each(|(_, sync)| *sync = Some(*number));
            }
            Output::Saved { tickets, header, .. } => {
                if let Some(at_us) = tickets.iter().filter_map(|(ticket, _)| self.submitted_us.remove(ticket)).min() {
                    (self.sink)(Mark { fragment: header.position(), moment: Moment::Submitted, at_us });
                }
            }
            Output::Found { ticket, .. } | Output::Refused { ticket, .. } => _ = self.submitted_us.remove(ticket),
            Output::NoRoom { tickets, .. } => tickets.iter().for_each(|ticket| _ = self.submitted_us.remove(ticket)),
            _ => {}
        }
    }
}

/// Does what the machine inside it does.
struct Marked {
    inner: Box<dyn Machine>,
    marker: Marker,
    key: PublicKey,
    schedule: Schedule,
}

impl Machine for Marked {
    fn handle(&mut self, now: Now, input: Input) {
        if let Input::Schedule(schedule) = &input {
            self.schedule = schedule.clone();
        }
        self.marker.input(&input);
        self.inner.handle(now, input);
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        let outputs = self.inner.poll(now);
        let leads = |slot| self.schedule.duty(slot).and_then(|duty| self.schedule.key(duty.leader)) == Ok(self.key);
        outputs.iter().for_each(|output| self.marker.output(output, leads));
        outputs
    }

    fn deadline(&self) -> tidewater_protocol::Moment {
        self.inner.deadline()
    }

    fn status(&self, now: Now) -> Status {
        self.inner.status(now)
    }

    fn alive(&self, now: Now) -> Vec<GatewayId> {
        self.inner.alive(now)
    }

    fn screen(&mut self, now: Now, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        self.inner.screen(now, client, transactions)
    }

    fn knows(&self, transactions: &[Transaction]) -> Vec<bool> {
        self.inner.knows(transactions)
    }

    fn holds(&self, name: Predecessor) -> bool {
        self.inner.holds(name)
    }

    fn gather_period(&self) -> Span {
        self.inner.gather_period()
    }

    fn hear_ledger(&mut self, now: Now, word: LedgerWord) {
        self.inner.hear_ledger(now, word);
    }

    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.inner.dropped_arms(slot)
    }

    fn holdings(&self, now: Now, board: &Board) -> Holdings {
        self.inner.holdings(now, board)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{FragmentId, Hash};

    use super::*;

    #[test]
    fn a_fragment_is_synced_by_the_first_sync_that_is_asked_for_after_it() {
        let (sink, marks) = mpsc::channel();
        let mut marker = Marker::new(|| 7, move |mark| sink.send(mark).unwrap());
        for sequence in [0, 1] {
            let id = FragmentId { position: Position { slot: Slot(3), sequence }, hash: Hash::ZERO };
            marker.output(&Output::Store(Record::Witnessed(id)), |_| false);
            marker.output(&Output::Sync(sequence.into()), |_| false);
        }
        marker.input(&Input::Synced(0));
        let marks: Vec<Mark> = marks.try_iter().collect();
        assert_eq!(Vec::from_iter(marks.iter().map(Mark::to_string)), ["7 3 0 stored", "7 3 1 stored", "7 3 0 synced"]);
        assert!(marks.iter().all(|mark| Mark::parse(&mark.to_string()) == Some(*mark)));
        assert_eq!(Mark::parse("7 3 0 sy"), None);
    }
}
