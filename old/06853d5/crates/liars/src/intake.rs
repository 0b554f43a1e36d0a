//! A leader that dawdles or censors: the honest node gets transactions late, or not at all.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use tidewater_protocol::{Input, Message, check};
use tidewater_rules::{Entries, PublicKey, Transaction};

use crate::{
    Lie,
    stage::{MS, Stage},
};

const DAWDLE: u64 = 500 * MS;
const CENSORED_SENDERS: usize = 10;
const RANK_EVERY: u64 = 100 * MS;
const MAX_SENDERS: usize = 20_000;
const MAX_HELD: usize = 100_000;

#[derive(Default)]
pub struct Intake {
    /// Each with the time at which it is let through.
    dawdled: VecDeque<(u64, Input)>,
    /// Its own users' submissions, which wait until it no longer leads.
    censored: Vec<Input>,
    counts: BTreeMap<PublicKey, u64>,
    busiest: Vec<PublicKey>,
    rank_at: u64,
}

impl Intake {
    /// What is left of `input` for the honest node to have now.
    pub fn admit(&mut self, stage: &mut Stage, mut input: Input) -> Option<Input> {
        if stage.is_on(Lie::Censor) {
            input = self.censor(stage, input)?;
        }
        let slot = match &input {
            Input::Submit(_) => stage.running,
            Input::Message(checked) if let Message::Forward { slot, .. } = checked.message() => *slot,
            _ => return Some(input),
        };
        if stage.is_on(Lie::Dawdle) && stage.leads(slot) {
            stage.report(Lie::Dawdle, slot, Vec::new());
        } else if self.dawdled.is_empty() {
            return Some(input);
        }
        self.dawdled.push_back((stage.now.micros + DAWDLE, input));
        let full = self.dawdled.len() > MAX_HELD;
        self.dawdled.pop_front_if(|_| full).map(|(_, oldest)| oldest)
    }

    /// The inputs that have waited long enough.
    pub fn release(&mut self, stage: &Stage) -> Vec<Input> {
        let leading = stage.leads(stage.running);
        let holds = leading && stage.is_on(Lie::Censor) && self.censored.len() < MAX_HELD;
        let mut due = if holds { Vec::new() } else { std::mem::take(&mut self.censored) };
        let dawdles = stage.is_on(Lie::Dawdle) && (leading || stage.leads(stage.running + 1));
        while let Some((_, input)) = self.dawdled.pop_front_if(|(at, _)| !dawdles || *at <= stage.now.micros) {
            due.push(input);
        }
        due
    }

    fn count(&mut self, stage: &Stage, senders: impl Iterator<Item = PublicKey>) {
        for sender in senders {
            if self.counts.len() < MAX_SENDERS || self.counts.contains_key(&sender) {
                *self.counts.entry(sender).or_default() += 1;
            }
        }
        if stage.now.micros >= self.rank_at || self.busiest.len() < CENSORED_SENDERS {
            let mut ranked: Vec<_> = self.counts.iter().collect();
            ranked.sort_by_key(|(_, count)| Reverse(**count));
            self.busiest = ranked.into_iter().take(CENSORED_SENDERS).map(|(sender, _)| *sender).collect();
            self.rank_at = stage.now.micros + RANK_EVERY;
        }
    }

    fn passes(&self, transaction: &Transaction) -> bool {
        !self.busiest.contains(&transaction.fields().sender())
    }

    fn censor(&mut self, stage: &mut Stage, input: Input) -> Option<Input> {
        let checked = match input {
            Input::Submit(submissions) if stage.leads(stage.running) => {
                let (passed, held): (Vec<_>, Vec<_>) = submissions.into_iter().partition(|(_, t)| self.passes(t));
                if !held.is_empty() {
                    stage.report(Lie::Censor, stage.running, Vec::new());
                    self.censored.push(Input::Submit(held));
                }
                return Some(Input::Submit(passed));
            }
            Input::Message(checked) => checked,
            other => return Some(other),
        };
        match checked.message() {
            Message::Log(segment) => {
                self.count(stage, segment.fragments.iter().flat_map(|fragment| senders(fragment.entries())));
            }
            &Message::Forward { slot, stream, from, to, ref entries } => {
                self.count(stage, senders(entries));
                let passed: Vec<_> = entries.transactions().filter(|transaction| self.passes(transaction)).collect();
                if passed.len() < entries.len() {
                    stage.report(Lie::Censor, slot, Vec::new());
                    let message = Message::Forward { slot, stream, from, to, entries: passed.iter().collect() };
                    let checked = check(&stage.schedule, &stage.key.public(), vec![(checked.sender(), message)]);
                    return checked.into_iter().flatten().next().map(Input::Message);
                }
            }
            _ => {}
        }
        Some(Input::Message(checked))
    }
}

fn senders(entries: &Entries) -> impl Iterator<Item = PublicKey> {
    entries.iter().map(|(_, transaction)| transaction.sender())
}
