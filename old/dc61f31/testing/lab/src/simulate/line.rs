//! A simulated machine's line, and the links from it to the others.

use std::time::Duration;

use foldhash::HashMap;
use rand::{Rng, rngs::Xoshiro256PlusPlus};
use tidewater_ledger_client::Direction;
use tidewater_netem::model::{Conditions, Line, Link};

use super::{
    MS, NEVER, Nanos,
    costs::{Hardware, Unit},
    socket::Batch,
};
use crate::{scenario::Network, wrapped::STREAM_LEAD};

const STREAM_PIECE_BYTES: u64 = 64 << 10;
/// Where the line sets no limit, TCP carries about this much: 2 Gbit/s.
const STREAM_NANOS_PER_BYTE: u64 = 4;

/// What would wait longer for the machine's network stack is dropped.
const STACK_QUEUE: Nanos = 50 * MS;

/// The network stack's work in one direction, which is done in order, on a core that the node is not using.
#[derive(Clone, Copy, Default)]
struct Stack {
    idle_at: Nanos,
}

impl Stack {
    /// How long until a batch is through.
    fn pass(&mut self, hardware: Hardware, now: Nanos, batch: &Batch) -> Option<Nanos> {
        if self.idle_at > now + STACK_QUEUE {
            return None;
        }
        let work =
            hardware.time_for(Unit::StackBatch, batch.calls()) + hardware.time_for(Unit::StackByte, batch.bytes.len());
        self.idle_at = self.idle_at.max(now) + work;
        Some(self.idle_at - now)
    }
}

/// The ledger's TCP traffic in one direction, as one stream.
#[derive(Clone, Copy, Default)]
struct Flow {
    offered: u64,
    carried: u64,
    next_piece_at: Nanos,
}

pub struct Lines {
    hardware: Hardware,
    outgoing: Line,
    incoming: Line,
    conditions: Conditions,
    /// By the host at the other end.
    links: HashMap<usize, Link>,
    /// When the last send from each host is off the wire. None passes it.
    wires: HashMap<usize, Nanos>,
    rng: Xoshiro256PlusPlus,
    /// By direction.
    flows: [Flow; 2],
    stacks: [Stack; 2],
}

fn time(now: Nanos) -> Duration {
    Duration::from_nanos(now)
}

impl Lines {
    pub fn new(hardware: Hardware, network: &Network, rng: Xoshiro256PlusPlus) -> Lines {
        Lines {
            hardware,
            outgoing: Line::new(network.line()),
            incoming: Line::new(network.line()),
            conditions: network.conditions(0),
            links: HashMap::default(),
            wires: HashMap::default(),
            rng,
            flows: Default::default(),
            stacks: Default::default(),
        }
    }

    pub fn throttle(&mut self, network: &Network, throttled: bool) {
        self.outgoing.set_capacity(network.outgoing_line(throttled));
    }

    /// Datagrams that have met a full queue.
    pub fn dropped(&self) -> u64 {
        self.outgoing.dropped() + self.incoming.dropped()
    }

    /// Gives `arrives` what reaches the line of host `to`, with its delay beyond the distance.
    pub fn send(&mut self, now: Nanos, to: usize, batch: Batch, mut arrives: impl FnMut(Nanos, Vec<u8>)) {
        let Some(in_stack) = self.stacks[Direction::Out as usize].pass(self.hardware, now, &batch) else { return };
        let Batch { mut bytes, segment, .. } = batch;
        let carried = self.outgoing.send(time(now + in_stack), bytes.len(), segment);
        bytes.truncate(carried.bytes);
        let wait = time(in_stack) + carried.wait;
        let link = self.links.entry(to).or_insert_with(|| Link::new(self.rng.next_u64()));
        for (delay, part) in link.carry(time(now) + wait, &self.conditions, &bytes, segment) {
            arrives((wait + delay).as_nanos() as Nanos, part);
        }
    }

    /// Cuts a batch down to what the queue takes, and returns how long until that reaches the socket, if any does.
    pub fn receive(&mut self, now: Nanos, from: usize, batch: &mut Batch) -> Option<Nanos> {
        let carried = self.incoming.receive(time(now), batch.bytes.len(), batch.segment);
        batch.bytes.truncate(carried.bytes);
        let on_line = Some(carried.wait.as_nanos() as Nanos).filter(|_| carried.bytes > 0)?;
        let at = self.off_the_wire(now + on_line, from);
        Some(at - now + self.stacks[Direction::In as usize].pass(self.hardware, at, batch)?)
    }

    /// When a send is through that would be at `soonest` if the wire's delay did not vary.
    fn off_the_wire(&mut self, soonest: Nanos, from: usize) -> Nanos {
        let delays = &self.hardware.costs.delays;
        if delays.wire_extra_us.is_empty() {
            return soonest;
        }
        let last = self.wires.entry(from).or_default();
        if *last <= soonest {
            *last = soonest + delays.wire_extra(&mut self.rng);
        }
        *last
    }

    /// Adds to a stream, and returns what [`Lines::streamed`] will be when those bytes are through.
    pub fn stream(&mut self, now: Nanos, direction: Direction, bytes: u64) -> u64 {
        let flow = &mut self.flows[direction as usize];
        flow.offered += bytes;
        flow.next_piece_at = flow.next_piece_at.max(now);
        flow.offered
    }

    pub fn streamed(&self, direction: Direction) -> u64 {
        self.flows[direction as usize].carried
    }

    pub fn abandon_streams(&mut self) {
        self.flows.iter_mut().for_each(|flow| flow.carried = flow.offered);
    }

    pub fn next_piece_at(&self) -> Nanos {
        let active = self.flows.iter().filter(|flow| flow.carried < flow.offered);
        active.map(|flow| flow.next_piece_at).min().unwrap_or(NEVER)
    }

    /// Puts the pieces that are due on the line, and returns their size.
    pub fn carry_pieces(&mut self, now: Nanos) -> usize {
        let mut total = 0;
        for (direction, line) in [(Direction::In, &mut self.incoming), (Direction::Out, &mut self.outgoing)] {
            let flow = &mut self.flows[direction as usize];
            let bytes = (flow.offered - flow.carried).min(STREAM_PIECE_BYTES);
            if bytes > 0 && flow.next_piece_at <= now {
                let wait = line.stream(time(now), bytes as usize).saturating_sub(STREAM_LEAD).as_nanos() as Nanos;
                flow.carried += bytes;
                flow.next_piece_at = now + wait.max(bytes * STREAM_NANOS_PER_BYTE);
                total += bytes as usize;
            }
        }
        total
    }
}
