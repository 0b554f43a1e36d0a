//! Tries a gateway's line shortly before its turn.
//!
//! The transport is sure of a line's rate only after filling it, and a leader is the first to fill a thin one, at every
//! user's cost. So a coming leader sends its witnesses an empty ping and then two long ones. On a thin line the last takes
//! much longer than the first.

use std::collections::BTreeMap;

use tidewater_rules::{GatewayId, MAX_LIARS, Slot};

use super::roster::Roster;
use crate::{Delivery, Message, Moment, Span, context::Context};

/// A gateway tries its line in each of this many slots before its own, since those between may be skipped.
const SLOTS_BEFORE: u64 = 3;
/// It lets the handoff pass first.
const START_AFTER: Span = Span::from_ms(200);
const PINGS: usize = 3;
/// The transport would merge pings that it was given together.
const BETWEEN_PINGS: Span = Span::from_ms(1);
/// Each long ping, to all witnesses together, is what a leader sends in this time.
const LONG_PING_MS: u64 = 7;
/// A line that holds the last one up this long carries about two thirds of what a leader needs, or less.
const HELD_UP: Span = Span::from_ms(12);
/// On a quieter chain, any line will do.
const LEAST_BYTES_PER_S: u64 = 1_000_000;
/// How long it waits for echoes, on top of the time that saving takes.
const ECHO_MARGIN: Span = Span::from_ms(100);
/// That time is not known at a gateway without users, so it waits up to this long for the empty ping's echoes to show it.
const LONGEST_WAIT: Span = Span::from_ms(600);
/// A stall or a spell of loss looks like a thin line, but seldom twice in a row.
const FAILURES_TO_BE_SURE: u32 = 2;

/// What the rest of the gateway knows.
pub(super) struct Outlook<'a> {
    pub roster: &'a Roster,
    pub running: Slot,
    /// How long that slot has run.
    pub age: Span,
    /// How long its transactions take to be saved at best, which is longer than a trip to most witnesses and back.
    pub base_trip: Span,
}

struct Ping {
    sent_at: Moment,
    /// The round trip to each witness that has answered.
    trips: BTreeMap<GatewayId, Span>,
}

struct Trial {
    witnesses: Vec<GatewayId>,
    padding_bytes: usize,
    pings: Vec<Ping>,
    /// When the next ping is due, or else the verdict.
    next_at: Moment,
}

#[derive(Default)]
pub(super) struct Probe {
    /// The last slot in which it has looked whether a trial is due.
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
        if let Some(trial) = self.trial.as_mut().filter(|trial| trial.witnesses.contains(&from))
            && let Some(ping) = trial.pings.iter_mut().find(|ping| ping.sent_at.micros() == sent_us)
        {
            ping.trips.entry(from).or_insert(ctx.since(ping.sent_at));
        }
    }

    /// `needed_bytes_per_s` is what a leader's line must carry.
    pub fn poll(&mut self, ctx: &mut Context, outlook: &Outlook, needed_bytes_per_s: u64) {
        if self.trial.is_none() && self.tried_in < outlook.running && outlook.age >= START_AFTER {
            self.tried_in = outlook.running;
            self.trial = Trial::before_turn(ctx, outlook, needed_bytes_per_s);
            if self.trial.is_none() {
                self.failures = 0;
            }
        }
        let Some(trial) = self.trial.as_mut().filter(|trial| ctx.now >= trial.next_at) else { return };
        if trial.pings.len() < PINGS {
            return trial.ping(ctx, outlook.base_trip + ECHO_MARGIN);
        }
        if let Some(later) = trial.echoes_due_at().filter(|due_at| ctx.now < *due_at && trial.was_held_up()) {
            trial.next_at = later.min(ctx.now + ECHO_MARGIN / 4);
            return;
        }
        // A transport that has cut its rate holds the pings up itself, and serves some links first.
        let is_paced = ctx.line.limit_bytes_per_s.is_some_and(|limit| limit < needed_bytes_per_s);
        let has_failed = trial.was_held_up() || (is_paced && 2 * trial.prompt_echoes() <= trial.witnesses.len());
        self.failures = if has_failed { self.failures.saturating_add(1) } else { 0 };
        if (1..FAILURES_TO_BE_SURE).contains(&self.failures) {
            trial.pings.clear();
        } else {
            self.trial = None;
        }
    }
}

impl Trial {
    fn before_turn(ctx: &Context, outlook: &Outlook, needed_bytes_per_s: u64) -> Option<Trial> {
        let Outlook { roster, running, .. } = *outlook;
        let turn = running.through(running + SLOTS_BEFORE).find(|slot| ctx.leads(*slot))?;
        let duty = ctx.duty(turn)?;
        let witnesses =
            Vec::from_iter(roster.alive(ctx.now).map(|(id, _)| id).filter(|id| duty.witnesses.contains(id)));
        let padding_bytes = (needed_bytes_per_s * LONG_PING_MS / 1_000) as usize / witnesses.len().max(1);
        let is_due = turn > running && needed_bytes_per_s >= LEAST_BYTES_PER_S && witnesses.len() >= duty.rule.receipts;
        is_due.then_some(Trial { witnesses, padding_bytes, pings: Vec::new(), next_at: ctx.now })
    }

    fn ping(&mut self, ctx: &mut Context, wait_for_echoes: Span) {
        let padding = vec![0; if self.pings.is_empty() { 0 } else { self.padding_bytes }];
        ctx.send(self.witnesses.clone(), Delivery::Fleeting, Message::Ping { sent_us: ctx.now.micros(), padding });
        self.pings.push(Ping { sent_at: ctx.now, trips: BTreeMap::new() });
        self.next_at = ctx.now + if self.pings.len() < PINGS { BETWEEN_PINGS } else { wait_for_echoes };
    }

    /// By when a sound line has brought enough echoes, going by the empty ping's. Liars' echoes may be among the quickest.
    fn echoes_due_at(&self) -> Option<Moment> {
        let first = self.pings.first()?;
        let mut trips = Vec::from_iter(first.trips.values().copied());
        trips.sort_unstable();
        Some(
            first.sent_at
                + trips.get(2 * MAX_LIARS).map_or(LONGEST_WAIT, |trip| (*trip + ECHO_MARGIN).min(LONGEST_WAIT)),
        )
    }

    /// Its own line holds up or drops the pings to all. So prompt echoes clear it, whatever the other witnesses do.
    fn was_held_up(&self) -> bool {
        self.prompt_echoes() <= MAX_LIARS
    }

    fn prompt_echoes(&self) -> usize {
        let [first, .., last] = &self.pings[..] else { return self.witnesses.len() };
        let is_prompt =
            |(id, trip): &(&GatewayId, &Span)| last.trips.get(id).is_some_and(|long| *long < **trip + HELD_UP);
        first.trips.iter().filter(is_prompt).count()
    }
}
