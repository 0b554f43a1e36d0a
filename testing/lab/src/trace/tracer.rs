//! Reads the marks off a gateway's inputs and outputs.

use std::collections::{HashMap, VecDeque};

use tidewater_protocol::{Client, Config, Input, LedgerWord, Machine, Now, Output, Span, Status, Ticket};
use tidewater_rules::{ArmVote, GatewayId, Position, PublicKey, Record, Refusal, Schedule, Slot, Transaction};

use super::{Mark, Moment};

/// Submissions that never get an answer are forgotten when there are this many.
const MAX_OPEN: usize = 1 << 20;

/// A state machine that does what the one inside it does, and leaves marks.
pub struct Traced {
    inner: Box<dyn Machine>,
    key: PublicKey,
    schedule: Schedule,
    clock_us: Box<dyn Fn() -> u64 + Send>,
    sink: Box<dyn FnMut(Mark) + Send>,
    submitted_us: HashMap<Ticket, u64>,
    /// Fragments that it has witnessed, each with the number of the sync that covers it, once there is one.
    unsynced: VecDeque<(Position, Option<u64>)>,
}

impl Traced {
    /// `clock_us` is the true time, which the node's own may not be.
    pub fn new(
        inner: Box<dyn Machine>,
        config: &Config,
        schedule: &Schedule,
        clock_us: impl Fn() -> u64 + Send + 'static,
        sink: impl FnMut(Mark) + Send + 'static,
    ) -> Traced {
        Traced {
            inner,
            key: config.key.public(),
            schedule: schedule.clone(),
            clock_us: Box::new(clock_us),
            sink: Box::new(sink),
            submitted_us: HashMap::new(),
            unsynced: VecDeque::new(),
        }
    }

    fn mark(&mut self, fragment: Position, moment: Moment) {
        (self.sink)(Mark { fragment, moment, at_us: (self.clock_us)() });
    }

    fn leads(&self, slot: Slot) -> bool {
        let leader = self.schedule.duty(slot).ok().and_then(|duty| self.schedule.member(duty.leader));
        leader.is_some_and(|leader| leader.key == self.key)
    }

    fn note_input(&mut self, input: &Input) {
        match input {
            Input::Submit(transactions) => {
                if self.submitted_us.len() > MAX_OPEN {
                    self.submitted_us.clear();
                }
                let now_us = (self.clock_us)();
                self.submitted_us.extend(transactions.iter().map(|submission| (submission.ticket, now_us)));
            }
            Input::Synced(number) => {
                while let Some((fragment, _)) =
                    self.unsynced.pop_front_if(|(_, sync)| sync.is_some_and(|sync| sync <= *number))
                {
                    self.mark(fragment, Moment::Synced);
                }
            }
            Input::Schedule(schedule) => self.schedule = schedule.clone(),
            _ => {}
        }
    }

    fn note_output(&mut self, output: &Output) {
        match output {
            Output::Store(Record::Fragment(fragment)) if self.leads(fragment.header().slot) => {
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
            _ => {}
        }
    }
}

impl Machine for Traced {
    fn handle(&mut self, now: Now, input: Input) {
        self.note_input(&input);
        self.inner.handle(now, input);
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        let outputs = self.inner.poll(now);
        outputs.iter().for_each(|output| self.note_output(output));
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

    fn gather_period(&self) -> Span {
        self.inner.gather_period()
    }

    fn hear_ledger(&mut self, now: Now, word: LedgerWord) {
        self.inner.hear_ledger(now, word);
    }

    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.inner.dropped_arms(slot)
    }
}
