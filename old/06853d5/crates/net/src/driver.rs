//! The threads and the clock around the core.
//!
//! One thread receives. One runs timers and sends `Bulk` and `Gossip`. The rest send `Urgent` messages: small ones on
//! the first half of them, large ones from the other end, so that a vote seldom waits for a fragment to be coded.

use std::{
    cell::Cell,
    collections::VecDeque,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_rules::PublicKey;

use crate::{
    Class, Config, Micros, NEVER, Socket,
    endpoint::Endpoint,
    message::{Outgoing, SMALL_BYTES},
    output::Output,
};

/// A lone small message is sent by its caller, which costs no more than waking a worker. One that follows within this
/// time goes to a worker, so that a caller with many to send pays for one wake-up, not for each system call.
const INLINE_EVERY: Micros = 250;
/// A large message is shared out among workers in portions of at least this much work.
const PORTION_BYTES: usize = 256 << 10;
/// A system call and the receiver's wake-up take as long as sealing this many bytes.
const RECEIVER_BYTES: usize = 48 << 10;
/// A worker that has fallen behind takes this much at once, and sends each peer its share in one batch.
const ROUND_BYTES: usize = 128 << 10;
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// The worker that runs the timers. The `Urgent` workers follow it.
const BACKGROUND: usize = 0;

struct Job {
    message: Arc<Outgoing>,
    to: Vec<PublicKey>,
}

impl Job {
    fn weight(&self) -> usize {
        self.message.shape.message_bytes + 256 + self.to.len() * size_of::<PublicKey>()
    }
}

#[derive(Default)]
struct Worker {
    jobs: Mutex<VecDeque<Job>>,
    /// The weight of the jobs that are not finished.
    backlog: AtomicUsize,
    thread: OnceLock<Thread>,
}

impl Worker {
    fn wake(&self) {
        if let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }
}

pub struct Driver {
    pub endpoint: Endpoint,
    socket: Arc<dyn Socket>,
    workers: Vec<Worker>,
    started: Instant,
    stopping: AtomicBool,
    warned: AtomicBool,
    inline_at: AtomicU64,
}

impl Driver {
    pub fn new(config: Config, socket: Arc<dyn Socket>) -> Self {
        Self {
            workers: (0..=config.send_threads).map(|_| Worker::default()).collect(),
            endpoint: Endpoint::new(config),
            socket,
            started: Instant::now(),
            stopping: AtomicBool::new(false),
            warned: AtomicBool::new(false),
            inline_at: AtomicU64::new(0),
        }
    }

    pub fn spawn(
        self: &Arc<Self>,
        handler: impl Fn(PublicKey, Bytes) + Send + 'static,
        threads: &mut Vec<JoinHandle<()>>,
    ) -> io::Result<()> {
        for (index, worker) in self.workers.iter().enumerate() {
            let name = if index == BACKGROUND { "net-timer".to_owned() } else { format!("net-send-{index}") };
            let driver = self.clone();
            let handle = thread::Builder::new().name(name).spawn(move || driver.work(index))?;
            worker.thread.get_or_init(|| handle.thread().clone());
            threads.push(handle);
        }
        let driver = self.clone();
        threads.push(thread::Builder::new().name("net-receive".into()).spawn(move || driver.receive(handler))?);
        Ok(())
    }

    pub fn stop(&self) {
        self.stopping.store(true, Relaxed);
        self.socket.close();
        self.workers.iter().for_each(Worker::wake);
    }

    pub fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    /// Sends what the core produced. No lock is held here, so a thread that is preempted holds up no other.
    fn flush(&self, out: &mut Output) {
        let counters = &self.endpoint.shared.counters;
        out.drain_batches(|to, batch, segment| match self.socket.send(to, batch, segment) {
            Ok(()) => {
                counters.bytes_sent.add(batch.len());
                counters.datagrams_sent.add(batch.len().div_ceil(segment));
            }
            Err(error) => {
                counters.send_errors.add(1);
                if error.kind() != io::ErrorKind::WouldBlock && !self.warned.swap(true, Relaxed) {
                    tracing::warn!(%to, %error, datagram_bytes = segment, "cannot send; later failures are only counted");
                }
            }
        });
        if std::mem::take(&mut out.wake) {
            self.workers[BACKGROUND].wake();
        }
    }

    /// Runs a step of the core on the caller's thread.
    pub fn inline(&self, step: impl FnOnce(&mut Output)) {
        thread_local!(static SPARE: Cell<Output> = Cell::default());
        let mut out = SPARE.take();
        step(&mut out);
        self.flush(&mut out);
        SPARE.set(out);
    }

    /// Sends a message now or passes it to workers.
    pub fn send(&self, message: &Arc<Outgoing>, to: &[PublicKey]) {
        let (class, bytes, urgent_workers) = (message.class, message.shape.message_bytes, self.workers.len() - 1);
        if class == Class::Urgent && bytes > SMALL_BYTES {
            let portions = ((bytes + RECEIVER_BYTES) * to.len() / PORTION_BYTES).clamp(1, (urgent_workers - 1).max(1));
            for (portion, to) in to.chunks(to.len().div_ceil(portions).max(1)).enumerate() {
                self.hand_over(urgent_workers - portion, message, to.to_vec());
            }
            return;
        }
        // A peer's small messages all go through one worker, and so seldom pass each other.
        let workers = if class == Class::Urgent { 1..1 + urgent_workers.div_ceil(2) } else { BACKGROUND..1 };
        let worker_of = |key: &PublicKey| workers.start + usize::from(key.0[0]) % workers.len();
        if let [key] = to
            && class != Class::Bulk
            && bytes <= SMALL_BYTES
            && self.workers[worker_of(key)].backlog.load(Relaxed) == 0
            && self.now() >= self.inline_at.load(Relaxed)
        {
            self.inline(|out| self.endpoint.send(self.now(), key, message, out));
            return self.inline_at.store(self.now() + INLINE_EVERY, Relaxed);
        }
        for worker in workers.clone() {
            self.hand_over(worker, message, to.iter().copied().filter(|key| worker_of(key) == worker).collect());
        }
    }

    fn hand_over(&self, worker: usize, message: &Arc<Outgoing>, to: Vec<PublicKey>) {
        let worker = &self.workers[worker];
        if to.is_empty() || worker.backlog.load(Relaxed) > MAX_BACKLOG_BYTES {
            return self.endpoint.shared.counters.messages_dropped.add(to.len());
        }
        let job = Job { message: message.clone(), to };
        worker.backlog.fetch_add(job.weight(), Relaxed);
        worker.jobs.lock().push_back(job);
        worker.wake();
    }

    /// Sends a round of a worker's jobs, and returns whether there were any.
    fn send_round(&self, worker: &Worker, out: &mut Output) -> bool {
        let (mut round, mut weight, mut jobs) = (Vec::new(), 0, worker.jobs.lock());
        while weight < ROUND_BYTES
            && let Some(job) = jobs.pop_front()
        {
            weight += job.weight();
            round.push(job);
        }
        drop(jobs);
        let mut sends: Vec<_> = round.iter().flat_map(|job| job.to.iter().map(|key| (key, &job.message))).collect();
        if round.len() > 1 {
            sends.sort_by_key(|(key, _)| *key);
        }
        for to_one_peer in sends.chunk_by(|one, next| one.0 == next.0) {
            to_one_peer.iter().for_each(|(key, message)| self.endpoint.send(self.now(), key, message, out));
            self.flush(out);
        }
        worker.backlog.fetch_sub(weight, Relaxed);
        weight > 0
    }

    /// Runs the timers that are due, and returns when the next is.
    fn run_timers(&self, out: &mut Output) -> Micros {
        let due = self.now();
        loop {
            let next = self.endpoint.run_timer(due, self.now(), out);
            self.flush(out);
            if let Some(next) = next {
                return next;
            }
        }
    }

    fn work(&self, index: usize) {
        let mut out = Output::default();
        while !self.stopping.load(Relaxed) {
            let busy = self.send_round(&self.workers[index], &mut out);
            match if index == BACKGROUND { self.run_timers(&mut out) } else { NEVER } {
                _ if busy => {}
                NEVER => thread::park(),
                next => thread::park_timeout(Duration::from_micros(next.saturating_sub(self.now()))),
            }
        }
    }

    fn receive(&self, handler: impl Fn(PublicKey, Bytes)) {
        let mut out = Output::default();
        while !self.stopping.load(Relaxed) {
            let result = self.socket.receive(&mut |from, batch, segment| {
                self.endpoint.receive(self.now(), from, batch, segment, &mut out);
                out.delivered.drain(..).for_each(|(sender, message)| handler(sender, message));
                self.flush(&mut out);
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot receive");
                thread::sleep(Duration::from_millis(10));
            }
        }
    }
}
