//! Both directions of a link under one session's keys: makes its sends, and opens its datagrams.

use std::{iter::repeat_n, sync::atomic::Ordering::Relaxed};

use super::{
    backlog::Backlog,
    format::{Acknowledgement, Content, Header, OVERHEAD_BYTES, TIME_STEP},
    handover::Lease,
    protection::{needs_echoes, parity_beside},
    receiver::Receiver,
    sender::{Plan, Sender},
};
use crate::{
    MS, Micros,
    cipher::{LAST_NUMBER, number_of},
    estimator::Estimator,
    redundancy::{Aim, MAX_FACTOR},
    session::Step,
    wire::{Kind, Report, Stamp, UDP_IP_HEADER_BYTES},
};

/// The path and the budget hear of one acknowledgement in this time.
const MEASURE_EVERY: Micros = 8 * MS;
/// Acknowledgements that would make a flush long wait this much more.
const PUT_OFF: Micros = MS / 2;

/// Buffers that all streams share, and what one flush has left to spend.
#[derive(Default)]
pub struct Scratch {
    plan: Plan,
    holes: Vec<u8>,
    loose: Vec<u8>,
    pub lone_acknowledgements: usize,
}

pub struct Stream {
    pub lease: Lease,
    pub sender: Sender,
    receiver: Receiver,
    pub next_number: u32,
    estimator: Estimator,
    measure_at: Micros,
    /// In either direction, since this was last cleared.
    pub was_throttled: bool,
    /// The next send answers a probe.
    is_asked: bool,
}

impl Stream {
    pub fn new(now: Micros, lease: Lease) -> Self {
        let (sender, receiver) = (Sender::new(), Receiver::new(now));
        Self {
            lease,
            sender,
            receiver,
            next_number: 0,
            estimator: Estimator::default(),
            measure_at: 0,
            was_throttled: false,
            is_asked: false,
        }
    }

    pub fn deadline(&self, loss_delay: Micros) -> Micros {
        self.sender.deadline(loss_delay).min(self.receiver.holes_due_at()).min(self.receiver.acknowledge_at())
    }

    /// Makes one send of all that is due, and of what it may take from the `backlog`. Returns its datagrams.
    pub fn flush(&mut self, step: &mut Step, mut backlog: Option<&mut Backlog>, scratch: &mut Scratch) -> usize {
        let Scratch { plan, holes, loose, lone_acknowledgements } = scratch;
        let (now, room) = (step.now, step.shared.config.datagram_bytes - OVERHEAD_BYTES);
        let loss = step.path.loss(now, step.shared);
        let copies = || 1 + parity_beside(loss, Aim::LightFirstSend, 1);
        plan.clear();
        if let Some(backlog) = backlog.take_if(|backlog| !needs_echoes(loss) && backlog.is_loose(room)) {
            loose.clear();
            backlog.cut(now, 0, room, loose, &mut plan.cut);
            plan.redundant = step.path.thin(parity_beside(loss, Aim::Sure, 1).min(tidewater_time::trial::get("once", MAX_FACTOR as u64) as usize - 1), true);
            let copies = 1 + plan.redundant as u8;
            plan.add((0..copies).map(|copy| Content::Loose { copy, copies }), loose.len());
        }
        self.sender.plan(step, backlog, plan);
        holes.clear();
        self.receiver.report_holes(now, holes);
        if !holes.is_empty() {
            let least = if step.path.throttle.spacing(now).is_some() { 1 } else { 2 };
            plan.add(repeat_n(Content::Holes, copies().max(least)), holes.len());
        } else if plan.contents.is_empty() && now >= self.receiver.acknowledge_at() {
            let Some(left) = lone_acknowledgements.checked_sub(1) else {
                self.receiver.put_off_acknowledging((now + 1).next_multiple_of(PUT_OFF));
                return 0;
            };
            *lone_acknowledgements = left;
            plan.add(repeat_n(Content::Holes, copies()), 0);
        }
        if plan.contents.is_empty() || self.next_number >= LAST_NUMBER {
            return 0;
        }
        self.send(step, scratch);
        scratch.plan.contents.len()
    }

    fn send(&mut self, step: &mut Step, Scratch { plan, holes, loose, .. }: &Scratch) {
        let (now, window, Lease { id, route, cipher, .. }) = (step.now, &mut self.sender.window, &self.lease);
        let (acknowledgement, floor, stamp) = (self.receiver.acknowledge(now), window.span().start, Stamp::at(now));
        let (ask, calls_for_lull) = (plan.ask, step.shared.call_for_lull.is_out(now));
        let is_throttled = step.path.throttle.is_tight(now);
        self.was_throttled |= is_throttled;
        let mut riders = step.path.offload.begin_send(now, ask | std::mem::take(&mut self.is_asked));
        for (number, content) in (self.next_number..).zip(&plan.contents) {
            let follows = number > self.next_number;
            let write = |body: &mut Vec<u8>| {
                Header {
                    ask,
                    follows,
                    calls_for_lull,
                    is_throttled,
                    stamp,
                    acknowledgement,
                    floor,
                    content: content.clone(),
                }
                .encode(body);
                let start = body.len();
                body.extend_from_slice(match content {
                    Content::Holes => holes,
                    Content::Loose { .. } => loose,
                    Content::Symbol(index) => window.carry(*index, number),
                    Content::Parity(_) => &[],
                });
                body.resize(start + plan.payload_bytes, 0);
                if let Content::Parity(span) = content {
                    window.add_parity(number, span.clone(), &mut body[start..]);
                }
            };
            riders.add(step.out, *route, number, |wire| cipher.seal(Kind::Prompt, *id, number, wire, write));
        }
        let (count, datagram_bytes) = (plan.contents.len(), plan.payload_bytes + OVERHEAD_BYTES);
        let line_bytes = count * (datagram_bytes + UDP_IP_HEADER_BYTES);
        self.estimator.on_send(now, self.next_number, count, line_bytes, riders);
        self.next_number += count as u32;
        step.shared.pacer.lock().settle(now, line_bytes, plan.granted_bytes, true);
        let counters = &step.shared.counters;
        counters.redundant_bytes.add(plan.redundant * datagram_bytes);
        counters.messages_sent.add(plan.cut.messages);
        counters.payload_bytes_sent.add(plan.cut.payload_bytes);
    }

    /// Takes datagrams that have come together from `peer`, and have `waited` in the socket.
    pub fn receive<'a>(
        &mut self,
        step: &mut Step,
        peer: tidewater_rules::PublicKey,
        datagrams: impl Iterator<Item = &'a mut [u8]>,
        waited: Micros,
    ) {
        let (now, counters) = (step.now, &step.shared.counters);
        let (mut has_symbols, mut is_asked) = (false, false);
        for datagram in datagrams {
            let Some((number, header, payload)) = self.open(datagram) else {
                counters.datagrams_rejected.add(1);
                continue;
            };
            if now >= self.measure_at && self.receiver.is_newest(number) {
                self.measure_at = now + MEASURE_EVERY;
                let report = self.report(&header.acknowledgement);
                if self.estimator.on_report(step, peer, &report, waited).is_some() {
                    self.lease.answered_at.store(now, Relaxed);
                }
            }
            let holes = if header.content == Content::Holes { payload } else { &[] };
            self.sender.on_acknowledgement(step, &header.acknowledgement, holes);
            self.receiver.take((now, waited), number, &header, payload, &mut |message| {
                counters.messages_received.add(1);
                counters.payload_bytes_received.add(message.len());
                step.out.delivered.push((peer, message));
            });
            has_symbols |= matches!(header.content, Content::Symbol(_) | Content::Parity(_));
            is_asked |= header.ask;
            self.was_throttled |= header.is_throttled;
            if header.calls_for_lull {
                step.shared.call_for_lull.raise(now);
            }
        }
        self.is_asked |= is_asked;
        if has_symbols {
            self.receiver.after_symbols(now, is_asked, step.path.round_trip);
        }
    }

    /// `None` unless the datagram is new, authentic and well-formed.
    fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<(u32, Header, &'a [u8])> {
        let number = number_of(datagram).filter(|number| self.receiver.is_new(*number))?;
        let mut body = self.lease.cipher.open(Kind::Prompt, datagram)?;
        let header = Header::decode(&mut body)?;
        let Acknowledgement { known, seen, .. } = header.acknowledgement;
        (seen <= self.next_number && known <= self.sender.window.span().end).then_some((number, header, body))
    }

    fn report(&self, acknowledgement: &Acknowledgement) -> Report {
        let Acknowledgement { seen, held, queueing, bytes, counts, .. } = *acknowledgement;
        let micros = |steps: u16| u32::from(steps) * TIME_STEP as u32;
        let held = if held == u16::MAX { u32::MAX } else { micros(held) };
        Report {
            seen,
            held,
            queueing: micros(queueing),
            bytes,
            counts: self.estimator.widen(counts),
            ..Report::default()
        }
    }
}
