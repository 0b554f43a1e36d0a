//! The sending half of a stream: which symbols and how much parity the next send has.

use std::{iter::repeat_n, ops::Range};

use super::{
    backlog::{Backlog, Cut},
    format::{Acknowledgement, Content, OVERHEAD_BYTES, PART_HEADER_BYTES, decode_holes},
    protection::{Protection, aim, most_light_parity, parity_beside},
    receiver::MAX_ACKNOWLEDGEMENT_DELAY,
    window::Window,
};
use crate::{
    Class, MS, Micros, NEVER,
    budget::Tier,
    code::sliding::{MAX_SPAN, WINDOW_BYTES, WINDOW_SYMBOLS},
    message::SMALL_BYTES,
    session::Step,
    wire::UDP_IP_HEADER_BYTES,
};

/// The most new symbols and the most repairs in one send, and the bytes of each. More would make the caller's turn long.
const SEND_SYMBOLS: usize = 48;
const SEND_BYTES: usize = 128 << 10;
/// How soon what the budget has held up tries again.
const BUDGET_WAIT: Micros = MS;
/// While the budget holds up repairs, symbols are given up after this long and two round trips. What flooded a line before its
/// rate was known would else be sent again for seconds, ahead of everything new.
const STALE_AFTER: Micros = 400 * MS;
/// On the slowest lines an opening itself takes longer, so they get the time for this much.
const STALE_AFTER_BYTES: usize = 300_000;
const MAX_TIMEOUT: Micros = 400 * MS;

pub struct Sender {
    pub window: Window,
    protection: Protection,
    /// When more of what waits may leave.
    resume_at: Micros,
    /// When symbols last left, and how many timeouts have passed since the peer last acknowledged any.
    sent_at: Micros,
    pub timeouts: u32,
    are_repairs_held_up: bool,
}

/// What the next send has.
#[derive(Default)]
pub struct Plan {
    pub contents: Vec<Content>,
    /// The length of the longest payload, to which all are padded.
    pub payload_bytes: usize,
    pub granted_bytes: usize,
    pub redundant: usize,
    pub ask: bool,
    pub cut: Cut,
}

impl Plan {
    pub fn clear(&mut self) {
        self.contents.clear();
        *self = Self { contents: std::mem::take(&mut self.contents), ..Self::default() };
    }

    pub fn add(&mut self, contents: impl IntoIterator<Item = Content>, payload_bytes: usize) {
        for content in contents {
            self.contents.push(content);
            self.payload_bytes = self.payload_bytes.max(payload_bytes);
        }
    }

    /// Asks the budget for `count` datagrams, and returns how many it allows.
    fn pay(&mut self, step: &Step, tier: Tier, waited: Micros, count: usize, payload_bytes: usize) -> usize {
        if count == 0 {
            return 0;
        }
        let line_bytes = payload_bytes + OVERHEAD_BYTES + UDP_IP_HEADER_BYTES;
        let granted = step.shared.budget.lock().grant(step.now, tier, waited, count, line_bytes);
        self.granted_bytes += granted * line_bytes;
        granted
    }
}

impl Sender {
    pub fn new() -> Self {
        let (window, protection) = Default::default();
        Self { window, protection, resume_at: NEVER, sent_at: 0, timeouts: 0, are_repairs_held_up: false }
    }

    /// Plans repairs, then new symbols from the `backlog` if this stream is the one to take them, then what is due.
    pub fn plan(&mut self, step: &mut Step, mut backlog: Option<&mut Backlog>, plan: &mut Plan) {
        let now = step.now;
        self.resume_at = NEVER;
        let is_unaffordable = std::mem::take(&mut self.are_repairs_held_up);
        if self.window.expire(now, is_unaffordable.then(|| stale_after(step))) {
            step.shared.counters.blocks_abandoned.add(1);
            backlog.iter_mut().for_each(|backlog| backlog.rewind(self.window.span().start));
        }
        let repairs = self.plan_repairs(step, plan);
        let new = backlog.map_or(0, |backlog| self.plan_news(step, backlog, plan));
        if new > 0 || now >= self.protection.top_up_at(self.window.span().start) {
            let loss = step.path.loss(now, step.shared);
            let (span, mut count) = self.protection.plan(now, loss, aim(plan.cut.is_sure), self.window.span(), new);
            if loss.is_by_datagram && !plan.cut.is_sure {
                count = count.min(most_light_parity(new, plan.payload_bytes));
            }
            // Where the throttle holds up data, parity would only take its place.
            let is_displacing = self.resume_at == now && step.path.throttle.spacing(now).is_some();
            self.plan_parity(step, span, if is_displacing { 0 } else { count }, plan);
        }
        if repairs + new > 0 {
            self.sent_at = now;
        } else if now >= self.timeout_at(step.path.loss_delay()) {
            self.plan_probe(step, plan);
        }
    }

    fn plan_repairs(&mut self, step: &mut Step, plan: &mut Plan) -> usize {
        let mut repairs = 0;
        while let Some(&first) = self.window.lost.first() {
            let near = first..(first + MAX_SPAN).min(self.window.span().end);
            let bytes = self.window.longest(near.clone());
            let most = most_symbols(step).min(SEND_BYTES / bytes).saturating_sub(repairs);
            let wanted = self.window.lost.range(near).count().min(most);
            let tier = if self.window.lost.len() * bytes <= SMALL_BYTES { Tier::Small } else { Tier::Urgent };
            let count = plan.pay(step, tier, step.now.saturating_sub(self.sent_at), wanted, bytes);
            if count == 0 {
                self.are_repairs_held_up = wanted > 0;
                self.resume_at = step.now + if wanted == 0 { 0 } else { BUDGET_WAIT };
                break;
            }
            let mut span = first..first;
            for _ in 0..count {
                let index = self.window.lost.pop_first().expect("these were counted");
                span.end = index + 1;
                plan.add([Content::Symbol(index)], self.window.longest(index..span.end));
            }
            let parity = parity_beside(step.path.loss(step.now, step.shared), aim(true), count);
            self.plan_parity(step, span, parity, plan);
            step.shared.counters.repairs.add(1);
            repairs += count;
        }
        repairs
    }

    /// Cuts as much into symbols of even size as the window and the budget allow, and returns how many.
    fn plan_news(&mut self, step: &mut Step, backlog: &mut Backlog, plan: &mut Plan) -> usize {
        let Some(since) = backlog.since() else { return 0 };
        let (now, first) = (step.now, self.window.span().end);
        let [small, medium, long] = self.admissible(step, backlog.frame_bytes());
        let waiting = small + medium + long;
        let room = step.shared.datagram_bytes(now, waiting) - OVERHEAD_BYTES - PART_HEADER_BYTES;
        let most = SEND_BYTES.min(most_symbols(step) * room + PART_HEADER_BYTES);
        let (free, wanted) = (small.min(most), waiting.min(most));
        let units = (wanted - free).div_ceil(room);
        let unit_bytes = (wanted - free).div_ceil(units.max(1));
        let bytes =
            wanted.min(free + unit_bytes * plan.pay(step, Tier::Urgent, now.saturating_sub(since), units, unit_bytes));

        // Each boundary between symbols costs one more frame.
        let count = bytes.saturating_sub(PART_HEADER_BYTES).div_ceil(room);
        let size = bytes.saturating_sub(PART_HEADER_BYTES).div_ceil(count.max(1)) + PART_HEADER_BYTES;
        for index in first..first + count as u32 {
            let mut symbol = self.window.spares.take(size);
            backlog.cut(now, index, size, &mut symbol, &mut plan.cut);
            if symbol.is_empty() {
                break;
            }
            plan.add([Content::Symbol(index)], symbol.len());
            self.window.push(now, symbol);
        }
        if bytes < waiting {
            self.resume_at = self.resume_at.min(now + if bytes < wanted { BUDGET_WAIT } else { 0 });
        }
        (self.window.span().end - first) as usize
    }

    /// Leaves out the lanes for which the window has no room. Each keeps some from the longer ones.
    fn admissible(&self, step: &Step, lane_bytes: [usize; 3]) -> [usize; 3] {
        let (window, symbols) = (step.path.window(Class::Urgent), WINDOW_SYMBOLS as usize - SEND_SYMBOLS);
        let limits =
            [(WINDOW_BYTES - 2 * SEND_BYTES, symbols), (window, symbols * 3 / 4), (window * 3 / 4, symbols / 2)];
        let has_room = limits.map(|(bytes, symbols)| self.window.bytes() < bytes && self.window.span().len() < symbols);
        std::array::from_fn(|lane| if has_room[lane] { lane_bytes[lane] } else { 0 })
    }

    fn plan_parity(&mut self, step: &Step, span: Range<u32>, wanted: usize, plan: &mut Plan) {
        if wanted > 0 {
            let bytes = self.window.longest(span.clone());
            let is_small = plan.granted_bytes == 0 && wanted * bytes <= SMALL_BYTES;
            let tier = if is_small && !step.shared.budget.lock().is_scarce() { Tier::Small } else { Tier::Redundancy };
            let count = plan.pay(step, tier, 0, step.path.thin(wanted, is_small), bytes);
            step.shared.counters.blocks_capped.add(usize::from(count < wanted));
            plan.add(repeat_n(Content::Parity(span), count), bytes);
            plan.redundant += count;
        }
    }

    /// The newest symbol shows the peer all that it lacks. Only its answer brings repairs, so a slow peer is never sent
    /// everything twice.
    fn plan_probe(&mut self, step: &Step, plan: &mut Plan) {
        let end = self.window.span().end;
        let bytes = self.window.longest(end - 1..end);
        let copies = step.persistence(self.timeouts).min(2 * SMALL_BYTES / bytes).max(1);
        plan.add(repeat_n(Content::Symbol(end - 1), copies), bytes);
        (plan.ask, self.sent_at, self.timeouts) = (true, step.now, self.timeouts + 1);
        step.shared.counters.probes.add(1);
    }

    /// Takes an acknowledgement, and the list of holes that came with it.
    pub fn on_acknowledgement(&mut self, step: &mut Step, acknowledgement: &Acknowledgement, holes: &[u8]) {
        let Acknowledgement { known, seen, .. } = *acknowledgement;
        let freed = self.window.advance(known);
        decode_holes(known, holes).for_each(|hole| self.window.on_hole(hole, seen));
        let has_lost = !holes.is_empty() && !self.window.lost.is_empty();
        if freed > 0 || has_lost {
            self.timeouts = 0;
            step.path.on_report(step.now, Class::Urgent, freed, self.window.bytes(), has_lost);
        }
        if has_lost {
            self.resume_at = step.now;
        }
    }

    /// While symbols keep leaving, each shows the peer its holes as well as a probe would.
    fn timeout_at(&self, loss_delay: Micros) -> Micros {
        let first = loss_delay + MAX_ACKNOWLEDGEMENT_DELAY + 5 * MS;
        let timeout = (first << self.timeouts.saturating_sub(1).min(8)).min(MAX_TIMEOUT.max(first));
        if self.window.span().is_empty() { NEVER } else { self.sent_at + timeout }
    }

    pub fn deadline(&self, loss_delay: Micros) -> Micros {
        self.resume_at.min(self.protection.top_up_at(self.window.span().start)).min(self.timeout_at(loss_delay))
    }
}

fn stale_after(step: &Step) -> Micros {
    STALE_AFTER.max(step.shared.budget.lock().micros_for(STALE_AFTER_BYTES) as Micros) + 2 * step.path.round_trip
}

fn most_symbols(step: &Step) -> usize {
    step.path.throttle.burst(step.now).map_or(SEND_SYMBOLS, |burst| burst.min(SEND_SYMBOLS))
}
