//! The driver: threads and a clock around the core.
//!
//! One thread receives. One runs timers and sends `Bulk` and `Gossip`. The rest send `Urgent` messages: the first takes
//! the small ones, so that a vote never waits for a fragment to be coded. All sleep unless they have work.

use std::{
    cell::Cell,
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_rules::PublicKey;

use crate::{
    Class, Config, LinkStats, Micros, NEVER, Socket, Stats,
    endpoint::Endpoint,
    message::{Outgoing, SMALL_BYTES},
    output::Output,
};

/// A small message to this many peers is sent by the caller, which costs it no more than waking a thread.
const INLINE_RECEIVERS: usize = 2;
/// A message is shared out among threads in portions of at least this much work.
const PORTION_BYTES: usize = 192 << 10;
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

struct Driver {
    endpoint: Endpoint,
    socket: Arc<dyn Socket>,
    workers: Vec<Worker>,
    started: Instant,
    stopping: AtomicBool,
    warned: AtomicBool,
}

impl Driver {
    fn now(&self) -> Micros {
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
    fn inline(&self, step: impl FnOnce(&mut Output)) {
        thread_local!(static SPARE: Cell<Output> = Cell::default());
        let mut out = SPARE.take();
        step(&mut out);
        self.flush(&mut out);
        SPARE.set(out);
    }

    fn send_now(&self, message: &Arc<Outgoing>, to: &[PublicKey], out: &mut Output) {
        for key in to {
            self.endpoint.send(self.now(), key, message, out);
            self.flush(out);
        }
    }

    fn hand_over(&self, worker: usize, message: &Arc<Outgoing>, to: &[PublicKey]) {
        let (worker, job) = (&self.workers[worker], Job { message: message.clone(), to: to.to_vec() });
        if worker.backlog.load(Relaxed) > MAX_BACKLOG_BYTES {
            return self.endpoint.shared.counters.messages_dropped.add(to.len());
        }
        worker.backlog.fetch_add(job.weight(), Relaxed);
        worker.jobs.lock().push_back(job);
        worker.wake();
    }

    fn work(&self, index: usize) {
        let (worker, mut out) = (&self.workers[index], Output::default());
        while !self.stopping.load(Relaxed) {
            let job = worker.jobs.lock().pop_front();
            if let Some(job) = &job {
                self.send_now(&job.message, &job.to, &mut out);
                worker.backlog.fetch_sub(job.weight(), Relaxed);
            }
            let next = if index == BACKGROUND { self.endpoint.run_timer(self.now(), &mut out) } else { Some(NEVER) };
            self.flush(&mut out);
            match next.filter(|_| job.is_none()) {
                Some(NEVER) => thread::park(),
                Some(next) => thread::park_timeout(Duration::from_micros(next.saturating_sub(self.now()))),
                None => {}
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

/// A node's connection to its peers. Dropping it stops its threads and discards what it has not sent.
pub struct Network {
    driver: Arc<Driver>,
    threads: Vec<JoinHandle<()>>,
}

impl Network {
    /// Starts the threads. `handler` gets each message with its sender. It runs on the receiving thread, so it should
    /// only pass the message on; it may call [`Network::send`].
    pub fn start(
        config: Config,
        socket: Arc<dyn Socket>,
        handler: impl Fn(PublicKey, Bytes) + Send + 'static,
    ) -> io::Result<Self> {
        config.check()?;
        let driver = Arc::new(Driver {
            workers: (0..=config.send_threads).map(|_| Worker::default()).collect(),
            endpoint: Endpoint::new(config),
            socket,
            started: Instant::now(),
            stopping: AtomicBool::new(false),
            warned: AtomicBool::new(false),
        });
        let mut network = Self { driver: driver.clone(), threads: Vec::new() };
        for (index, worker) in driver.workers.iter().enumerate() {
            let name = if index == BACKGROUND { "net-timer".to_owned() } else { format!("net-send-{index}") };
            let driver = driver.clone();
            let handle = thread::Builder::new().name(name).spawn(move || driver.work(index))?;
            worker.thread.get_or_init(|| handle.thread().clone());
            network.threads.push(handle);
        }
        network.threads.push(thread::Builder::new().name("net-receive".into()).spawn(move || driver.receive(handler))?);
        Ok(network)
    }

    /// Says where a peer listens. It is dialled when there is something to send, and remembered until `forget`.
    pub fn set_address(&self, key: PublicKey, mut address: SocketAddr) {
        address.set_ip(address.ip().to_canonical());
        let driver = &self.driver;
        driver.inline(|out| driver.endpoint.configure(driver.now(), key, out, |peer| peer.address = Some(address)));
    }

    /// A peer with priority is dialled at once and kept warm, and does not compete with strangers for handshakes,
    /// memory or redundancy.
    pub fn set_priority(&self, key: PublicKey, priority: bool) {
        let driver = &self.driver;
        driver.inline(|out| driver.endpoint.configure(driver.now(), key, out, |peer| peer.path.priority = priority));
    }

    /// Drops a peer's address, priority, sessions and queued messages. It may dial in again as a stranger.
    pub fn forget(&self, key: &PublicKey) {
        self.driver.inline(|out| self.driver.endpoint.forget(self.driver.now(), key, out));
    }

    /// The configured address of a peer, or else the verified address that it dialled in from.
    pub fn address_of(&self, key: &PublicKey) -> Option<SocketAddr> {
        self.driver.endpoint.address_of(self.driver.now(), key)
    }

    /// Sends a message to each peer in `to` but this node, without blocking. A message that is empty, larger than
    /// [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES) or for an unknown peer counts in [`Stats::messages_dropped`].
    pub fn send(&self, to: &[PublicKey], class: Class, message: Bytes) {
        let (driver, bytes) = (&self.driver, message.len());
        let shared = &driver.endpoint.shared;
        if to.is_empty() {
            return;
        }
        let Some(message) = Outgoing::new(class, message, shared.config.datagram_bytes).map(Arc::new) else {
            tracing::error!(bytes, "dropped a message that is empty or too large");
            return shared.counters.messages_dropped.add(to.len());
        };
        let last = driver.workers.len() - 1;
        if class == Class::Urgent && bytes > SMALL_BYTES {
            let portions = (bytes * to.len() / PORTION_BYTES).clamp(1, (last - 1).max(1));
            for (portion, to) in to.chunks(to.len().div_ceil(portions)).enumerate() {
                driver.hand_over(last - portion, &message, to);
            }
            return;
        }
        let worker = if class == Class::Urgent { BACKGROUND + 1 } else { BACKGROUND };
        // Going through a busy worker keeps a stream of small messages in order, which spares the receiver work.
        let idle = driver.workers[worker].backlog.load(Relaxed) == 0;
        if idle && class != Class::Bulk && bytes <= SMALL_BYTES && to.len() <= INLINE_RECEIVERS {
            driver.inline(|out| driver.send_now(&message, to, out));
        } else {
            driver.hand_over(worker, &message, to);
        }
    }

    pub fn stats(&self) -> Stats {
        self.driver.endpoint.shared.counters.read()
    }

    /// `None` for a peer that is neither configured nor connected.
    pub fn link_stats(&self, key: &PublicKey) -> Option<LinkStats> {
        self.driver.endpoint.link_stats(self.driver.now(), key)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.driver.stopping.store(true, Relaxed);
        self.driver.socket.close();
        self.driver.workers.iter().for_each(Worker::wake);
        // The handler may hold the last reference, and a thread cannot wait for itself.
        for handle in self.threads.drain(..).filter(|handle| handle.thread().id() != thread::current().id()) {
            _ = handle.join();
        }
    }
}
