//! The threads around the core.
//!
//! One thread receives. One runs timers, and sends `Bulk` and `Gossip`. One sends the `Urgent` messages that are
//! too much for their caller.

use std::{
    cell::Cell,
    collections::{BTreeSet, VecDeque},
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_rules::PublicKey;
use tidewater_runtime::{Allowance, Next, Priority, Runtime, Thread};

use crate::{
    Arrival, Class, Config, Micros, NEVER, Socket, Stats,
    endpoint::Endpoint,
    gate::Hello,
    message::{Outgoing, SMALL_BYTES},
    output::Output,
    spacer::Spacer,
};

/// Small messages to this many peers or fewer are sent by their caller, which costs no more than waking a worker.
const INLINE_PEERS: usize = 8;
/// Nor does a caller send more messages than this itself.
const INLINE_MESSAGES: usize = 256;
/// A worker that has fallen behind takes this much at once, and sends each peer its share in one batch.
const ROUND_BYTES: usize = 128 << 10;
/// A longer message that is not `Urgent` waits its turn for each peer, where such sends are spaced.
const UNSPACED_BYTES: usize = 32 << 10;
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const MAX_WAITING_HELLOS: usize = 512;
/// A gigabit line brings one send's datagrams in this time.
const GATHER: Micros = 500;
/// A reading that finds this many batches may have left more.
const FULL_READING: usize = 32;
/// The worker that runs the timers, and the other.
const BACKGROUND: usize = 0;
const URGENT: usize = 1;

pub struct Job {
    pub message: Arc<Outgoing>,
    pub to: Vec<PublicKey>,
}

impl Job {
    fn worker(&self) -> usize {
        if self.message.class == Class::Urgent { URGENT } else { BACKGROUND }
    }

    fn weight(&self) -> usize {
        self.message.shape.message_bytes + 256 + self.to.len() * size_of::<PublicKey>()
    }
}

#[derive(Default)]
struct Worker {
    jobs: Mutex<VecDeque<Job>>,
    spaced: Mutex<Spacer<Job>>,
    /// The weight of the jobs that are not finished.
    backlog: AtomicUsize,
    thread: OnceLock<Arc<dyn Thread>>,
}

impl Worker {
    fn wake(&self) {
        if let Some(thread) = self.thread.get() {
            thread.wake();
        }
    }
}

/// A thread that answers hellos, so that no key exchange holds up the receiving thread.
struct Greeter {
    waiting: SyncSender<Box<Hello>>,
    thread: Arc<dyn Thread>,
}

/// Strangers can neither fill the queue of peers with priority, nor take processor time from the protocol.
struct Greeters {
    reserved: Greeter,
    strangers: Greeter,
}

type Handler = dyn Fn(Vec<(PublicKey, Bytes)>) + Send + Sync;

/// Where the threads that take datagrams pass on what those hold.
struct Reception {
    handler: Arc<Handler>,
    greeters: Option<Greeters>,
}

pub struct Driver {
    pub endpoint: Endpoint,
    pub socket: Arc<dyn Socket>,
    pub wake_links: OnceLock<Box<dyn Fn() + Send + Sync>>,
    workers: [Worker; 2],
    runtime: Runtime,
    stopping: AtomicBool,
    warned: AtomicBool,
    gathers_until: AtomicU64,
    allowance: Allowance,
}

impl Driver {
    pub fn new(config: Config, socket: Arc<dyn Socket>) -> Self {
        Self {
            workers: Default::default(),
            runtime: config.runtime,
            endpoint: Endpoint::new(config),
            socket,
            wake_links: OnceLock::new(),
            stopping: AtomicBool::new(false),
            warned: AtomicBool::new(false),
            gathers_until: AtomicU64::new(0),
            allowance: Allowance::default(),
        }
    }

    pub fn spawn(
        self: &Arc<Self>,
        handler: impl Fn(Vec<(PublicKey, Bytes)>) + Send + Sync + 'static,
        threads: &mut Vec<Arc<dyn Thread>>,
    ) -> io::Result<()> {
        let mut greeter = |name, priority| {
            let (waiting, hellos) = mpsc::sync_channel(MAX_WAITING_HELLOS);
            let thread = self.start(name, priority, move |driver| driver.greet(&hellos))?;
            threads.push(thread.clone());
            io::Result::Ok(Greeter { waiting, thread })
        };
        let mut greeters = None;
        if self.endpoint.shared.config.ration_bytes_per_s.is_some() {
            let reserved = greeter("net-greet-peer", Priority::Inherited)?;
            greeters = Some(Greeters { reserved, strangers: greeter("net-greet", Priority::Background)? });
        }
        let reception = Arc::new(Reception { handler: Arc::new(handler), greeters });
        for (index, worker) in self.workers.iter().enumerate() {
            let name = if index == BACKGROUND { "net-timer" } else { "net-send" };
            let (reception, mut out) = (reception.clone(), Output::default());
            let thread =
                self.start(name, Priority::Inherited, move |driver| driver.work(index, &reception, &mut out))?;
            threads.push(worker.thread.get_or_init(|| thread).clone());
        }
        let (mut out, mut batches) = (Output::default(), 0);
        let receive = move |driver: &Driver| driver.receive(&reception, &mut out, &mut batches);
        threads.push(self.start("net-receive", Priority::Inherited, receive)?);
        Ok(())
    }

    /// Starts a thread that takes steps until the network stops.
    fn start(
        self: &Arc<Self>,
        name: &str,
        priority: Priority,
        mut step: impl FnMut(&Driver) -> Next + Send + 'static,
    ) -> io::Result<Arc<dyn Thread>> {
        let driver = self.clone();
        let step = move || if driver.stopping.load(Relaxed) { Next::Never } else { step(&driver) };
        self.runtime.spawn(name, priority, step)
    }

    /// Each thread ends when it is next woken.
    pub fn stop(&self) {
        self.stopping.store(true, Relaxed);
        self.socket.close();
    }

    pub fn stats(&self) -> Stats {
        Stats { receive_overflows: self.socket.overflows().into(), ..self.endpoint.shared.counters.read() }
    }

    pub fn gather(&self) {
        self.gathers_until.store(self.now() + GATHER, Relaxed);
    }

    pub fn now(&self) -> Micros {
        self.runtime.micros()
    }

    /// Sends what the core produced. No lock is held here, so a thread that is preempted holds up no other.
    pub fn flush(&self, out: &mut Output) {
        let counters = &self.endpoint.shared.counters;
        out.drain_batches(|to, batch, segment| match self.socket.send(to, batch, segment) {
            Ok(()) => {
                counters.bytes_sent.add(batch.len());
                counters.datagrams_sent.add(batch.len().div_ceil(segment));
            }
            Err(error) => {
                counters.send_errors.add(1);
                // A name often has an address of an IP version that this host lacks. A node that hears nobody says so itself.
                let is_usual = matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NetworkUnreachable)
                    || error.raw_os_error() == Some(libc::EAFNOSUPPORT);
                if !is_usual && !self.warned.swap(true, Relaxed) {
                    tracing::warn!(to = %to.remote, %error, datagram_bytes = segment, "cannot send; later failures are only counted");
                }
            }
        });
        if std::mem::take(&mut out.wake) {
            self.workers[BACKGROUND].wake();
        }
        if std::mem::take(&mut out.wake_links)
            && let Some(wake) = self.wake_links.get()
        {
            wake();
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

    pub fn send_all(&self, messages: impl IntoIterator<Item = (Vec<PublicKey>, Class, Bytes)>) {
        let shared = &self.endpoint.shared;
        let mut jobs = Vec::new();
        for (to, class, message) in messages.into_iter().filter(|(to, ..)| !to.is_empty()) {
            let bytes = message.len();
            match Outgoing::new(class, message, shared.datagram_bytes(self.now(), bytes)) {
                Some(message) => jobs.push(Job { message: Arc::new(message), to }),
                None => {
                    tracing::error!(bytes, "dropped a message that is empty or too large");
                    shared.counters.messages_dropped.add(to.len());
                }
            }
        }
        if !jobs.is_empty() {
            self.send(jobs);
        }
    }

    /// Sends messages now or passes them to workers. The small ones for one peer leave together.
    fn send(&self, mut jobs: Vec<Job>) {
        let is_small =
            |job: &mut Job| job.message.class != Class::Bulk && job.message.shape.message_bytes <= SMALL_BYTES;
        let small: Vec<Job> = jobs.extract_if(.., is_small).collect();
        self.hand_over(jobs);

        let mut peers = BTreeSet::new();
        let mut sends = small.iter().flat_map(|job| job.to.iter().map(|key| (job.worker(), key)));
        let is_light = sends.all(|(worker, key)| {
            peers.insert(key);
            peers.len() <= INLINE_PEERS && self.workers[worker].backlog.load(Relaxed) == 0
        });
        let started = self.now();
        if is_light && small.len() <= INLINE_MESSAGES && !peers.is_empty() && self.allowance.admits(started) {
            self.inline(|out| self.send_by_peer(&small, out));
            return self.allowance.pay(started, self.now());
        }
        self.hand_over(small);
    }

    /// Gives each worker its share at once, so that one round sends all of it.
    fn hand_over(&self, mut all: Vec<Job>) {
        while let Some(index) = all.first().map(Job::worker) {
            let worker = &self.workers[index];
            let mut jobs = worker.jobs.lock();
            for job in all.extract_if(.., |job| job.worker() == index) {
                let is_large = index == BACKGROUND && job.message.shape.message_bytes > UNSPACED_BYTES;
                if worker.backlog.load(Relaxed) > MAX_BACKLOG_BYTES {
                    self.endpoint.shared.counters.messages_dropped.add(job.to.len());
                } else if is_large && self.endpoint.shared.config.spaced {
                    for key in job.to {
                        let job = Job { message: job.message.clone(), to: vec![key] };
                        worker.backlog.fetch_add(job.weight(), Relaxed);
                        worker.spaced.lock().push(self.now(), job);
                    }
                } else {
                    worker.backlog.fetch_add(job.weight(), Relaxed);
                    jobs.push_back(job);
                }
            }
            drop(jobs);
            worker.wake();
        }
    }

    fn send_by_peer(&self, jobs: &[Job], out: &mut Output) {
        // Peers are served in the order in which they were first named, since a sender names the most pressing first.
        let mut sends: Vec<_> =
            jobs.iter().flat_map(|job| job.to.iter().map(|key| (key, &job.message))).enumerate().collect();
        sends.sort_by_key(|(_, (key, _))| *key);
        let mut peers: Vec<_> = sends.chunk_by(|(_, one), (_, next)| one.0 == next.0).collect();
        peers.sort_by_key(|to_one_peer| to_one_peer[0].0);
        for to_one_peer in peers {
            let (_, (key, _)) = to_one_peer[0];
            let messages: Vec<_> = to_one_peer.iter().map(|(_, (_, message))| *message).collect();
            self.endpoint.send(self.now(), key, &messages, out);
            self.flush(out);
        }
    }

    /// Sends a round of a worker's jobs, and returns whether there were any.
    fn send_round(&self, worker: &Worker, out: &mut Output) -> bool {
        let (mut round, mut weight, mut jobs) = (Vec::new(), 0, worker.jobs.lock());
        while weight < ROUND_BYTES
            && let Some(job) = jobs.pop_front().or_else(|| worker.spaced.lock().pop(self.now()))
        {
            weight += job.weight();
            round.push(job);
        }
        drop(jobs);
        self.send_by_peer(&round, out);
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

    fn work(&self, index: usize, reception: &Reception, out: &mut Output) -> Next {
        if index == BACKGROUND
            && let Some(strays) = self.endpoint.shared.handover.for_sessions.take()
        {
            strays.for_each(self.now(), |arrival, batch, segment| self.take(reception, arrival, batch, segment, out));
            self.deliver(reception, out);
        }
        let worker = &self.workers[index];
        let busy = self.send_round(worker, out);
        let timer = if index == BACKGROUND { self.run_timers(out) } else { NEVER };
        match timer.min(worker.spaced.lock().deadline()) {
            _ if busy => Next::Now,
            NEVER => Next::WhenWoken,
            next => Next::At(next),
        }
    }

    fn greet(&self, hellos: &Receiver<Box<Hello>>) -> Next {
        let Ok(hello) = hellos.try_recv() else { return Next::WhenWoken };
        self.inline(|out| self.endpoint.greet(self.now(), &hello, out));
        Next::Now
    }

    /// Takes what has come, and hands its messages over together: a check of signatures and a turn of the protocol cost
    /// little more for twenty than for one.
    fn receive(&self, reception: &Reception, out: &mut Output, batches: &mut usize) -> Next {
        let gathers_until = self.gathers_until.swap(0, Relaxed);
        if std::mem::take(batches) < FULL_READING && self.now() < gathers_until {
            return Next::At(gathers_until);
        }
        let result = self.socket.receive(&mut |arrival, batch, segment| {
            *batches += 1;
            self.take(reception, arrival, batch, segment, out)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot receive");
            thread::sleep(Duration::from_millis(10));
        }
        self.deliver(reception, out);
        Next::Now
    }

    fn take(&self, reception: &Reception, arrival: Arrival, batch: &mut [u8], segment: usize, out: &mut Output) {
        self.endpoint.receive(self.now(), arrival, batch, segment, out);
        for hello in out.hellos.drain(..) {
            let greeters = reception.greeters.as_ref();
            let greeter = greeters.map(|both| if hello.reserved { &both.reserved } else { &both.strangers });
            match greeter.filter(|greeter| greeter.waiting.try_send(Box::new(hello)).is_ok()) {
                Some(greeter) => greeter.thread.wake(),
                None => self.endpoint.shared.counters.handshakes_refused.add(1),
            }
        }
        self.flush(out);
    }

    fn deliver(&self, reception: &Reception, out: &mut Output) {
        if !out.delivered.is_empty() {
            let (handler, messages) = (reception.handler.clone(), std::mem::take(&mut out.delivered));
            self.runtime.then(move || handler(messages));
        }
    }
}
