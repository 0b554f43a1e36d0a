//! A leader that dawdles or censors: the honest node gets transactions late, or not at all.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use tidewater_protocol::{Checked, Input, Message, Moment, Span, check};
use tidewater_rules::{Entries, PublicKey, Transaction};

use crate::{Lie, stage::Stage};

const DAWDLE: Span = Span::from_ms(500);
const CENSORED_SENDERS: usize = 10;
const RANK_EVERY: Span = Span::from_ms(100);
const MAX_SENDERS: usize = 20_000;
const MAX_HELD: usize = 100_000;

#[derive(Default)]
pub struct Intake {
    /// Each with the time at which it is let through.
    dawdled: VecDeque<(Moment, Input)>,
    /// Its own users' submissions from the first censored one on, which wait until it no longer leads. If later ones
    /// overtook it, the next leader would get a connection's transactions out of order.
    censored: Vec<Input>,
    counts: BTreeMap<PublicKey, u64>,
    busiest: Vec<PublicKey>,
    rank_at: Moment,
    /// The first gateway that forwarded to it under [`Lie::CensorOneGateway`].
    victim: Option<PublicKey>,
}

impl Intake {
    /// What is left of `input` for the honest node to have now.
    pub fn admit(&mut self, stage: &mut Stage, mut input: Input) -> Option<Input> {
        if matches!(input, Input::Submit(_)) && !self.censored.is_empty() {
            self.censored.push(input);
            return None;
        }
        if stage.is_on(Lie::OldHeights) {
            if stage.leads(stage.running) {
                stage.report(Lie::OldHeights, stage.running, Vec::new());
            }
            input = Some(input).filter(|input| !matches!(input, Input::Block(_)))?;
        }
        crate::misorder::forward_alone(stage, &input);
        if stage.is_on(Lie::Overtake)
            && let Input::Message(checked) = &input
            && let Message::Forward { slot, entries, copied: true, .. } = checked.message()
            && let Some(last) = entries.transactions().last().filter(|_| !stage.leads(*slot))
        {
            stage.report(Lie::Overtake, *slot, Vec::new());
            // Its node takes up an appeal without a user to answer.
            let appeal = Message::Appeal { slot: *slot, entries: [&last].into_iter().collect() };
            return check(&stage.schedule, &stage.key.public(), vec![(checked.sender(), appeal)])
                .pop()?
                .ok()
                .map(Input::Message);
        }
        if stage.is_on(Lie::Censor) {
            input = self.censor(stage, input)?;
        }
        if stage.is_on(Lie::CensorOneGateway)
            && let Input::Message(checked) = &input
            && let Message::Forward { slot, .. } = *checked.message()
            && stage.leads(slot)
            && *self.victim.get_or_insert(checked.sender()) == checked.sender()
        {
            stage.report(Lie::CensorOneGateway, slot, Vec::new());
            return forwarding_only(stage, checked, Entries::default());
        }
        let slot = match &input {
            Input::Submit(_) => stage.running,
            Input::Message(checked)
                if let Message::Forward { slot, .. } = checked.message()
                    && stage.leads(*slot) =>
            {
                *slot
            }
            _ => return Some(input),
        };
        if stage.is_on(Lie::Dawdle) && stage.leads(slot) {
            stage.report(Lie::Dawdle, slot, Vec::new());
        } else if self.dawdled.is_empty() {
            return Some(input);
        }
        self.dawdled.push_back((stage.now.at + DAWDLE, input));
        let full = self.dawdled.len() > MAX_HELD;
        self.dawdled.pop_front_if(|_| full).map(|(_, oldest)| oldest)
    }

    /// The inputs that have waited long enough.
    pub fn release(&mut self, stage: &Stage) -> Vec<Input> {
        let leading = stage.leads(stage.running);
        let holds = leading && stage.is_on(Lie::Censor) && self.censored.len() < MAX_HELD;
        let mut due = if holds { Vec::new() } else { std::mem::take(&mut self.censored) };
        if let Some(&(at, _)) = self.dawdled.back() {
            self.dawdled.extend(due.drain(..).map(|input| (at, input)));
        }
        let dawdles = stage.is_on(Lie::Dawdle) && (leading || stage.leads(stage.running + 1));
        while let Some((_, input)) = self.dawdled.pop_front_if(|(at, _)| !dawdles || *at <= stage.now.at) {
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
        if stage.now.at >= self.rank_at || self.busiest.len() < CENSORED_SENDERS {
            let mut ranked: Vec<_> = self.counts.iter().collect();
            ranked.sort_by_key(|(_, count)| Reverse(**count));
            self.busiest = ranked.into_iter().take(CENSORED_SENDERS).map(|(sender, _)| *sender).collect();
            self.rank_at = stage.now.at + RANK_EVERY;
        }
    }

    fn passes(&self, transaction: &Transaction) -> bool {
        !self.busiest.contains(&transaction.fields().sender())
    }

    fn censor(&mut self, stage: &mut Stage, input: Input) -> Option<Input> {
        let checked = match input {
            Input::Submit(mut passed) if stage.leads(stage.running) => {
                let held = passed.split_off(passed.iter().take_while(|own| self.passes(&own.transaction)).count());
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
            // The honest node would forward these to itself.
            Message::Appeal { .. } if stage.leads(stage.running) => return None,
            &Message::Forward { slot, ref entries, .. } => {
                self.count(stage, senders(entries));
                let passed: Vec<_> = entries.transactions().filter(|transaction| self.passes(transaction)).collect();
                if passed.len() < entries.len() {
                    stage.report(Lie::Censor, slot, Vec::new());
                    return forwarding_only(stage, &checked, passed.iter().collect());
                }
            }
            _ => {}
        }
        Some(Input::Message(checked))
    }
}

/// The same piece of a gateway's stream, with these entries in place of its own.
fn forwarding_only(stage: &Stage, piece: &Checked, entries: Entries) -> Option<Input> {
    let mut message = piece.message().clone();
    if let Message::Forward { entries: all, .. } = &mut message {
        *all = entries;
    }
    let checked = check(&stage.schedule, &stage.key.public(), vec![(piece.sender(), message)]);
    checked.into_iter().flatten().next().map(Input::Message)
}

fn senders(entries: &Entries) -> impl Iterator<Item = PublicKey> {
    entries.iter().map(|(_, transaction)| transaction.sender())
}
