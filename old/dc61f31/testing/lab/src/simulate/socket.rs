//! A simulated process's UDP socket, with the kernel's receive buffer.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Mutex, task::Waker, time::Duration};

use tidewater_net::{Arrival, PROMPT_KIND};
use tidewater_runtime::Watch;

use super::{
    Nanos,
    costs::Unit,
    step::{Effect, Outward, cause, charge, circumstances},
};

/// The kernel doubles the 4 MiB that a node asks for, and counts its own bookkeeping for each batch against that.
const BUFFER_BYTES: usize = 8 << 20;
const BOOKKEEPING_BYTES: usize = 768;
/// What one system call sends, and how many such batches one receives.
const CALL_BYTES: usize = 64 << 10;
const BATCHES_PER_CALL: usize = 32;
const PROMPT_CALLS: usize = 8;

/// Datagrams of `segment` bytes, laid end to end.
pub struct Batch {
    /// Where they go, or came from.
    pub peer: SocketAddr,
    pub bytes: Vec<u8>,
    pub segment: usize,
}

impl Batch {
    pub fn calls(&self) -> usize {
        self.bytes.len().div_ceil(CALL_BYTES)
    }

    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.segment)
    }

    pub fn into_parts(self, datagrams_each: usize) -> Vec<Batch> {
        if self.datagrams() <= datagrams_each {
            return vec![self];
        }
        self.bytes.chunks(datagrams_each * self.segment).map(|part| Batch { bytes: part.to_vec(), ..self }).collect()
    }
}

#[derive(Default)]
struct Buffer {
    /// Each with its time of arrival.
    batches: VecDeque<(Nanos, Batch)>,
    bytes: usize,
    overflows: u32,
    watcher: Option<Waker>,
}

pub struct Socket {
    buffer: Mutex<Buffer>,
    prompt: Mutex<Buffer>,
    /// The kernel keeps a batch whole. Otherwise each datagram is a batch of its own.
    offloads: bool,
}

impl Socket {
    pub fn new(offloads: bool) -> Socket {
        Socket { buffer: Mutex::default(), prompt: Mutex::default(), offloads }
    }

    /// How many batches the kernel makes of one.
    fn pieces(&self, batch: &Batch) -> usize {
        if self.offloads { batch.calls() } else { batch.datagrams() }
    }

    fn buffer_bytes(&self, batch: &Batch) -> usize {
        batch.bytes.len() + self.pieces(batch) * BOOKKEEPING_BYTES
    }

    /// Returns whom it wakes, if that is the reader of prompt datagrams.
    pub fn deliver(&self, now: Nanos, batch: Batch) -> Option<Waker> {
        let is_prompt = batch.bytes.first() == Some(&PROMPT_KIND);
        let mut buffer = if is_prompt { &self.prompt } else { &self.buffer }.lock().unwrap();
        if buffer.bytes < BUFFER_BYTES {
            buffer.bytes += self.buffer_bytes(&batch);
            buffer.batches.push_back((now, batch));
        } else {
            buffer.overflows = buffer.overflows.wrapping_add(1);
        }
        buffer.watcher.take()
    }

    pub fn has_datagrams(&self) -> bool {
        !self.buffer.lock().unwrap().batches.is_empty()
    }

    /// Returns how many batches it has found.
    fn read(&self, buffer: &Mutex<Buffer>, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> usize {
        let mut taken = 0;
        while taken < BATCHES_PER_CALL
            && let Some((arrived_at, mut batch)) = self.take(buffer)
        {
            charge(Unit::ReceiveCall, usize::from(taken == 0));
            charge(Unit::ReceivedBatch, self.pieces(&batch));
            charge(Unit::ReceivedByte, batch.bytes.len());
            charge(Unit::OpenedDatagram, batch.datagrams());
            charge(Unit::OpenedByte, batch.bytes.len());
            taken += self.pieces(&batch);
            let waited = circumstances().now.saturating_sub(arrived_at) / 1_000;
            each(Arrival { route: batch.peer.into(), waited }, &mut batch.bytes, batch.segment);
        }
        taken
    }

    fn take(&self, buffer: &Mutex<Buffer>) -> Option<(Nanos, Batch)> {
        let mut buffer = buffer.lock().unwrap();
        let (arrived_at, batch) = buffer.batches.pop_front()?;
        buffer.bytes -= self.buffer_bytes(&batch);
        Some((arrived_at, batch))
    }
}

/// The transport's own work is charged here too, since all of it passes through.
impl tidewater_net::Socket for Socket {
    fn send(&self, to: tidewater_net::Route, batch: &[u8], segment: usize) -> io::Result<()> {
        let batch = Batch { peer: to.remote, bytes: batch.to_vec(), segment: segment.max(1) };
        charge(Unit::SealedDatagram, batch.datagrams());
        charge(Unit::SealedByte, batch.bytes.len());
        charge(Unit::SendCall, batch.calls());
        charge(Unit::SentByte, batch.bytes.len());
        cause(Effect::Outward(Outward::Datagrams(batch)));
        Ok(())
    }

    fn receive(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        if self.read(&self.buffer, each) == 0 {
            cause(Effect::AwaitDatagrams);
        }
        Ok(())
    }

    fn receive_prompt(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        self.prompt.lock().unwrap().watcher = None;
        _ = (0..PROMPT_CALLS).any(|_| self.read(&self.prompt, each) < BATCHES_PER_CALL);
        Ok(())
    }

    fn watch_prompt(&self, watch: &mut Watch) {
        let mut buffer = self.prompt.lock().unwrap();
        if buffer.batches.is_empty() {
            buffer.watcher = Some(watch.waker().clone())
        } else {
            watch.at_most(Duration::ZERO)
        }
    }

    fn overflows(&self) -> u32 {
        self.buffer.lock().unwrap().overflows.wrapping_add(self.prompt.lock().unwrap().overflows)
    }

    fn close(&self) {}
}
