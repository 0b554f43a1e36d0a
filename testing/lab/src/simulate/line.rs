//! A simulated machine's line, and the links from it to the others.

use std::time::Duration;

use foldhash::HashMap;
use rand::{Rng, rngs::Xoshiro256PlusPlus};
use tidewater_ledger_client::Direction;
use tidewater_netem::model::{Conditions, Line, Link};

use super::{MS, NEVER, Nanos, costs::Unit, socket::Batch};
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
    fn pass(&mut self, now: Nanos, batch: &Batch) -> Option<Nanos> {
        if self.idle_at > now + STACK_QUEUE {
            return None;
        }
        let work = Unit::StackBatch.time_for(batch.calls()) + Unit::StackByte.time_for(batch.bytes.len());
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
    outgoing: Line,
    incoming: Line,
    conditions: Conditions,
    /// By the host at the other end.
    links: HashMap<usize, Link>,
    link_seeds: Xoshiro256PlusPlus,
    /// By direction.
    flows: [Flow; 2],
    stacks: [Stack; 2],
}

fn time(now: Nanos) -> Duration {
    Duration::from_nanos(now)
}

impl Lines {
    pub fn new(network: &Network, link_seeds: Xoshiro256PlusPlus) -> Lines {
        Lines {
            outgoing: Line::new(network.line()),
            incoming: Line::new(network.line()),
            conditions: network.conditions(0),
            links: HashMap::default(),
            link_seeds,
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
        let Some(in_stack) = self.stacks[Direction::Out as usize].pass(now, &batch) else { return };
        let Batch { mut bytes, segment, .. } = batch;
        let carried = self.outgoing.send(time(now + in_stack), bytes.len(), segment);
        bytes.truncate(carried.bytes);
        let wait = time(in_stack) + carried.wait;
        let link = self.links.entry(to).or_insert_with(|| Link::new(self.link_seeds.next_u64()));
        for (delay, part) in link.carry(time(now) + wait, &self.conditions, &bytes, segment) {
            arrives((wait + delay).as_nanos() as Nanos, part);
        }
    }

    /// Cuts a batch down to what the queue takes, and returns how long until that reaches the socket, if any does.
    pub fn receive(&mut self, now: Nanos, batch: &mut Batch) -> Option<Nanos> {
        let carried = self.incoming.receive(time(now), batch.bytes.len(), batch.segment);
        batch.bytes.truncate(carried.bytes);
        let on_line = Some(carried.wait.as_nanos() as Nanos).filter(|_| carried.bytes > 0)?;
        Some(on_line + self.stacks[Direction::In as usize].pass(now + on_line, batch)?)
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
