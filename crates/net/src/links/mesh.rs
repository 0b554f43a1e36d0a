//! The core of the links: finds the link for each message, datagram and deadline. It does no I/O and reads no clock.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use tidewater_rules::PublicKey;

use super::{Effort, handover::Way, link::Link, stream::Scratch};
use crate::{
    Arrival, Bucket, MAX_MESSAGE_BYTES, MS, Micros, NEVER, SECOND,
    endpoint::{Endpoint, Shared},
    output::Output,
    wire::{self, Kind},
};

/// One flush sends no more acknowledgements that have found no ride.
const LONE_ACKNOWLEDGEMENTS: usize = 8;
/// The answers to datagrams of unknown sessions: in a second, and at once.
const RESETS: (u64, u64) = (1000, 256);
const SURVEY_EVERY: Micros = 100 * MS;
/// A tick lasts as long as the line takes for this much, four times what a node on duty sends in it whatever the load.
const TICK_BYTES: u64 = 20_000;
/// The tick once most messages have met a throttle. It lasts, since a node's next turn to lead would meet the limit again.
const LIMITED_TICK: Micros = 5 * MS;
const LIMITED_FOR: Micros = 60 * SECOND;
const LONGEST_TICK: Micros = 100 * MS;
/// In place of the deadline of a link that is in line to be flushed.
const IN_LINE: Micros = 0;

pub struct Mesh {
    links: Vec<Link>,
    /// For each link. They lie apart from the links, so that finding the earliest reads a few cache lines.
    deadlines: Vec<Micros>,
    by_key: HashMap<PublicKey, usize>,
    by_id: HashMap<u32, usize>,
    /// The links to flush, in the order in which they were first named.
    line: VecDeque<usize>,
    /// Messages for peers without a link, which the owner sends in blocks.
    pub unlinked: Vec<(Vec<PublicKey>, Effort, Bytes)>,
    pub usual_round_trip: Option<Micros>,
    pub shortest_tick: Micros,
    pub is_unheard: bool,
    limited_until: Micros,
    survey_at: Micros,
    resets: Bucket,
    scratch: Scratch,
}

impl Mesh {
    pub fn new() -> Self {
        let (links, deadlines, by_key, by_id, line, unlinked, scratch) = Default::default();
        let (usual_round_trip, resets) = (None, Bucket::new(RESETS.0, RESETS.1));
        Self {
            links,
            deadlines,
            by_key,
            by_id,
            line,
            unlinked,
            usual_round_trip,
            shortest_tick: 0,
            is_unheard: false,
            limited_until: 0,
            survey_at: 0,
            resets,
            scratch,
        }
    }

    /// Follows what has become of the sessions.
    fn catch_up(&mut self, now: Micros, shared: &Shared) {
        let Some(standings) = shared.handover.standings.take() else { return };
        let mut named: Vec<_> = self.line.drain(..).map(|at| self.links[at].key).collect();
        for (key, standing) in standings {
            let at = *self.by_key.entry(key).or_insert(self.links.len());
            if at == self.links.len() {
                self.links.push(Link::new(key, shared));
            }
            let link = &mut self.links[at];
            link.update(now, standing);
            while !link.takes_messages()
                && let Some((effort, message)) = link.backlog.pop()
            {
                self.unlinked.push((vec![key], effort, message));
            }
            named.push(key);
        }
        self.links.retain(|link| link.way != Way::Unwanted || link.ids().next().is_some());
        let places = || self.links.iter().enumerate();
        self.by_key = places().map(|(at, link)| (link.key, at)).collect();
        self.by_id = places().flat_map(|(at, link)| link.ids().map(move |id| (id, at))).collect();
        self.deadlines = self.links.iter().map(|link| link.deadline(now).max(IN_LINE + 1)).collect();
        for key in named {
            self.by_key.get(&key).copied().into_iter().for_each(|at| self.line_up(at));
        }
        self.survey_at = 0;
    }

    fn line_up(&mut self, at: usize) {
        if std::mem::replace(&mut self.deadlines[at], IN_LINE) != IN_LINE {
            self.line.push_back(at);
        }
    }

    fn linked(&self, key: &PublicKey) -> Option<usize> {
        self.by_key.get(key).copied().filter(|at| self.links[*at].takes_messages())
    }

    /// `None` for a peer without a link.
    pub fn is_backed_up(&self, now: Micros, key: &PublicKey) -> Option<bool> {
        self.linked(key).map(|at| self.links[at].is_backed_up(now))
    }

    pub fn least_round_trip(&self, key: &PublicKey) -> Option<Micros> {
        self.links[self.linked(key)?].least_round_trip()
    }

    pub fn send(&mut self, now: Micros, shared: &Shared, to: &[PublicKey], effort: Effort, message: Bytes) {
        if !(1..=MAX_MESSAGE_BYTES).contains(&message.len()) {
            tracing::error!(bytes = message.len(), "dropped a message that is empty or too large");
            return shared.counters.messages_dropped.add(to.len());
        }
        self.catch_up(now, shared);
        let mut unlinked = Vec::new();
        for key in to.iter().filter(|key| **key != shared.config.identity.key) {
            match self.linked(key) {
                Some(at) if self.links[at].push(now, effort, message.clone()) => self.line_up(at),
                Some(_) => shared.counters.messages_dropped.add(1),
                None => unlinked.push(*key),
            }
        }
        if !unlinked.is_empty() {
            self.unlinked.push((unlinked, effort, message));
        }
    }

    /// Lines up the links that are due behind those with new messages. Call `flush_next` until it returns false.
    pub fn begin_flush(&mut self, now: Micros, shared: &Shared) {
        self.catch_up(now, shared);
        self.scratch.lone_acknowledgements = LONE_ACKNOWLEDGEMENTS;
        for at in 0..self.deadlines.len() {
            if self.deadlines[at] <= now {
                self.line_up(at);
            }
        }
        if now >= self.survey_at {
            self.survey_at = now + SURVEY_EVERY;
            self.survey(now, shared);
        }
    }

    fn survey(&mut self, now: Micros, shared: &Shared) {
        let mut trips = Vec::from_iter(self.links.iter().filter_map(Link::least_round_trip));
        trips.sort_unstable();
        self.usual_round_trip = trips.get(trips.len().saturating_sub(1) * 2 / 3).copied();
        self.is_unheard = 4 * self.links.iter().filter(|link| link.is_unanswered(now)).count() > 3 * self.links.len();

        // A few throttled peers slow down no others.
        let mut messages = [0, 0];
        self.links.iter_mut().map(Link::take_load).for_each(|(was, count)| messages[usize::from(was)] += count);
        if messages[1] > messages[0] {
            self.limited_until = now + LIMITED_FOR;
        }
        let for_packets = if now < self.limited_until { LIMITED_TICK } else { 0 };
        let for_line = shared.pacer.lock().limit_bytes_per_s(now).map_or(0, |rate| TICK_BYTES * SECOND / rate.max(1));
        self.shortest_tick = for_packets.max(for_line).min(LONGEST_TICK);
    }

    /// Makes the send of the next link in line, if there is one.
    pub fn flush_next(&mut self, now: Micros, endpoint: &Endpoint, out: &mut Output) -> bool {
        let Some(at) = self.line.pop_front() else { return false };
        self.deadlines[at] = self.links[at].flush(now, endpoint, &mut self.scratch, out).max(IN_LINE + 1);
        true
    }

    pub fn deadline(&self) -> Micros {
        self.deadlines.iter().copied().fold(NEVER, Micros::min)
    }

    /// Takes the datagrams that the sessions' reader has left.
    pub fn receive_strays(&mut self, now: Micros, shared: &Shared, out: &mut Output) {
        if let Some(strays) = shared.handover.for_links.take() {
            strays.for_each(now, |arrival, batch, segment| self.receive(now, shared, arrival, batch, segment, out));
        }
    }

    pub fn receive(
        &mut self,
        now: Micros,
        shared: &Shared,
        arrival: Arrival,
        batch: &mut [u8],
        segment: usize,
        out: &mut Output,
    ) {
        self.catch_up(now, shared);
        let segment = segment.max(1);
        for (prefix, run) in wire::runs(batch, segment) {
            let Some((Kind::Prompt, id)) = prefix else {
                shared.handover.for_sessions.fill(|strays| strays.push(now, arrival, run, segment));
                out.wake = true;
                continue;
            };
            let datagrams = shared.counters.count_received(run, segment);
            let Some(&at) = self.by_id.get(&id) else {
                shared.counters.datagrams_rejected.add(datagrams);
                if self.resets.admit(now, 1) {
                    out.datagram(arrival.route, |wire| wire.extend_from_slice(&wire::prefix(Kind::Reset, id)));
                }
                continue;
            };
            if self.links[at].receive((now, arrival.waited), shared, id, run.chunks_mut(segment), out) {
                self.line_up(at);
            } else if self.deadlines[at] != IN_LINE {
                self.deadlines[at] = self.links[at].deadline(now).max(IN_LINE + 1);
            }
        }
    }
}
