//! Tries a gateway's line shortly before its turn.
//!
//! The transport learns a line's rate only by filling it, and a leader is the first to fill a thin one, at every user's cost.
//! So a coming leader sends its witnesses a burst, with a ping before and after. The second ping waits behind the burst.

use std::collections::BTreeMap;

use tidewater_rules::{GatewayId, MAX_LIARS, Slot};

use crate::{Delivery, Message, Moment, Span, context::Context};

/// A gateway tries its line in each of this many slots before its own, since those between may be skipped.
const SLOTS_BEFORE: u64 = 3;
/// It lets the handoff pass first.
const START_AFTER: Span = Span::from_ms(200);
/// The burst is what a leader sends in this time.
const BURST_MS: u64 = 6;
/// A line that holds a ping up this long, after a burst, carries half of what a leader needs at most.
const HELD_UP: Span = Span::from_ms(2 * BURST_MS);
/// On a quieter chain, any line will do.
const LEAST_BURST_BYTES: usize = 4_096;
/// The transport reorders what it is given together.
const STEP: Span = Span::from_ms(1);
const WAIT_FOR_ECHOES: Span = Span::from_ms(150);
/// A stall or a spell of loss looks like a thin line, but seldom twice in a row.
const FAILURES_TO_BE_SURE: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Burst,
    SecondPing,
    Verdict,
}

struct Trial {
    witnesses: Vec<GatewayId>,
    burst_bytes: usize,
    next: Step,
    next_at: Moment,
    /// When each of the two pings left, and its round trip to each witness that has answered.
    pings: Vec<(Moment, BTreeMap<GatewayId, Span>)>,
}

#[derive(Default)]
pub(super) struct Probe {
    /// The slot that was running at the last trial.
    tried_in: Slot,
    trial: Option<Trial>,
    /// How many trials in a row have found the line thin.
    failures: u32,
}

impl Probe {
    pub fn finds_line_thin(&self) -> bool {
        self.failures >= FAILURES_TO_BE_SURE
    }

    pub fn deadline(&self) -> Moment {
        self.trial.as_ref().map_or(Moment::NEVER, |trial| trial.next_at)
    }

    pub fn hear_echo(&mut self, ctx: &Context, from: GatewayId, sent_us: u64) {
        let pings =
            self.trial.iter_mut().filter(|trial| trial.witnesses.contains(&from)).flat_map(|trial| &mut trial.pings);
        for (sent_at, trips) in pings.filter(|(sent_at, _)| sent_at.micros() == sent_us) {
            trips.entry(from).or_insert(ctx.since(*sent_at));
        }
    }

    /// `age` is how long the running slot has run, and `needed_bytes_per_s` what a leader's line must carry.
    pub fn poll(&mut self, ctx: &mut Context, running: Slot, age: Span, needed_bytes_per_s: u64) {
        if self.trial.is_none() && self.tried_in < running && age >= START_AFTER {
            self.tried_in = running;
            let turn = (running + 1).through(running + SLOTS_BEFORE).find(|slot| ctx.leads(*slot));
            let burst_bytes = (needed_bytes_per_s * BURST_MS / 1_000) as usize;
            match turn
                .and_then(|slot| ctx.duty(slot))
                .filter(|_| burst_bytes >= LEAST_BURST_BYTES && !ctx.leads(running))
            {
                Some(duty) => self.trial = Some(Trial::begin(ctx, duty.witnesses.to_vec(), burst_bytes)),
                None => self.failures = 0,
            }
        }
        let Some(trial) = self.trial.as_mut().filter(|trial| ctx.now >= trial.next_at) else { return };
        match trial.next {
            Step::Burst => trial.send_burst(ctx),
            Step::SecondPing => trial.ping(ctx, Step::Verdict, WAIT_FOR_ECHOES),
            Step::Verdict => {
                self.failures = if trial.was_held_up() { self.failures.saturating_add(1) } else { 0 };
                let is_unsure = (1..FAILURES_TO_BE_SURE).contains(&self.failures);
                self.trial = is_unsure.then(|| Trial::begin(ctx, trial.witnesses.clone(), trial.burst_bytes));
            }
        }
    }
}

impl Trial {
    fn begin(ctx: &mut Context, witnesses: Vec<GatewayId>, burst_bytes: usize) -> Trial {
        let mut trial = Trial { witnesses, burst_bytes, next: Step::Burst, next_at: ctx.now, pings: Vec::new() };
        trial.ping(ctx, Step::Burst, STEP);
        trial
    }

    fn ping(&mut self, ctx: &mut Context, next: Step, after: Span) {
        ctx.send(self.witnesses.clone(), Delivery::Fleeting, Message::Ping { sent_us: ctx.now.micros() });
        self.pings.push((ctx.now, BTreeMap::new()));
        (self.next, self.next_at) = (next, ctx.now + after);
    }

    fn send_burst(&mut self, ctx: &mut Context) {
        let padding = vec![0; self.burst_bytes / self.witnesses.len()];
        ctx.send(self.witnesses.clone(), Delivery::Fleeting, Message::Padding(padding));
        (self.next, self.next_at) = (Step::SecondPing, ctx.now + STEP);
    }

    /// Its own line holds up every ping. So honest witnesses that were reached promptly clear it, whatever the others say.
    fn was_held_up(&self) -> bool {
        let [(_, before), (_, after)] = &self.pings[..] else { return false };
        let is_prompt = |(id, trip): (&GatewayId, &Span)| after.get(id).is_some_and(|later| *later < *trip + HELD_UP);
        before.len() > 2 * MAX_LIARS && before.iter().filter(|answer| is_prompt(*answer)).count() <= MAX_LIARS
    }
}
