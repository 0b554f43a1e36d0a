//! The network of a virtual machine whose datagrams travel in a tunnel, which runs on the machine's own cores.
//!
//! Each send that arrives wakes a forwarding thread. One more thread then takes all datagrams, in both directions, to and
//! from the socket. It hands them over one by one, and loses none that have arrived.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, OnceLock},
};

use tidewater_runtime::{Next, Thread};

use super::{
    costs::TunnelCosts,
    socket::Batch,
    step::{Effect, Outward, cause, spawn_outside, work},
};

/// A real machine has one for each peer, and seldom more than this many awake.
const FORWARDERS: usize = 16;
/// More than waits in any measured overload. It only bounds the simulator's memory.
const INCOMING_DATAGRAMS: usize = 32_768;
/// The socket gets a long send in parts of this many datagrams, which is what one read finds on average.
const PART_DATAGRAMS: usize = 8;

#[derive(Default)]
struct Queue {
    batches: VecDeque<Batch>,
    datagrams: usize,
}

impl Queue {
    fn push(&mut self, batch: Batch) {
        self.datagrams += batch.datagrams();
        self.batches.push_back(batch);
    }

    fn pop(&mut self) -> Option<Batch> {
        self.batches.pop_front().inspect(|batch| self.datagrams -= batch.datagrams())
    }
}

#[derive(Default)]
struct Queues {
    arrived: [Queue; FORWARDERS],
    incoming: Queue,
    outgoing: Queue,
}

struct Threads {
    forwarders: [Arc<dyn Thread>; FORWARDERS],
    carrier: Arc<dyn Thread>,
}

pub struct Tunnel {
    costs: &'static TunnelCosts,
    queues: Mutex<Queues>,
    threads: OnceLock<Threads>,
}

impl Tunnel {
    pub fn new(costs: &'static TunnelCosts) -> Arc<Tunnel> {
        Arc::new(Tunnel { costs, queues: Mutex::default(), threads: OnceLock::new() })
    }

    /// Starts its threads. Until then it drops everything.
    pub fn open(self: &Arc<Self>) {
        let forwarders = std::array::from_fn(|number| {
            let tunnel = self.clone();
            spawn_outside(move || tunnel.forward(number))
        });
        let tunnel = self.clone();
        self.threads.get_or_init(|| Threads { forwarders, carrier: spawn_outside(move || tunnel.carry()) });
    }

    /// Takes a send from the host with this number.
    pub fn receive(&self, from: usize, batch: Batch) {
        let queues = &mut *self.queues.lock().unwrap();
        let arrived = &mut queues.arrived[from % FORWARDERS];
        if let Some(threads) = self.threads.get()
            && FORWARDERS * arrived.datagrams + queues.incoming.datagrams < INCOMING_DATAGRAMS
        {
            arrived.push(batch);
            threads.forwarders[from % FORWARDERS].wake();
        }
    }

    /// Takes a send from the machine's socket.
    pub fn send(&self, batch: Batch) {
        let outgoing = &mut self.queues.lock().unwrap().outgoing;
        if let Some(threads) = self.threads.get()
            && outgoing.datagrams < self.costs.outgoing_datagrams
        {
            outgoing.push(batch);
            threads.carrier.wake();
        }
    }

    fn forward(self: &Arc<Self>, number: usize) -> Next {
        let Some(batch) = self.queues.lock().unwrap().arrived[number].pop() else { return Next::WhenWoken };
        work(self.costs.forwarding.time_for(&batch));
        let tunnel = self.clone();
        cause(Effect::Then(Box::new(move || {
            tunnel.queues.lock().unwrap().incoming.push(batch);
            tunnel.threads.wait().carrier.wake();
        })));
        Next::Now
    }

    /// Carries one send each way.
    fn carry(&self) -> Next {
        let queues = &mut *self.queues.lock().unwrap();
        let (outgoing, incoming) = (queues.outgoing.pop(), queues.incoming.pop());
        if outgoing.is_none() && incoming.is_none() {
            return Next::WhenWoken;
        }
        if let Some(batch) = outgoing {
            work(self.costs.outgoing.time_for(&batch));
            cause(Effect::Outward(Outward::ToTheLine(batch)));
        }
        if let Some(batch) = incoming {
            let (time, bytes) = (self.costs.incoming.time_for(&batch), batch.bytes.len() as u64);
            for part in batch.into_parts(PART_DATAGRAMS) {
                work(time * part.bytes.len() as u64 / bytes);
                cause(Effect::Outward(Outward::ToTheSocket(part)));
            }
        }
        Next::Now
    }
}
