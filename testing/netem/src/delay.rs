//! A thread that sends batches when they are due.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    os::fd::OwnedFd,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tidewater_net::Socket;

/// Like a router's buffer: what does not fit is lost.
pub const MAX_HELD_BYTES: usize = 256 << 20;
/// Waking takes about this long, so a batch that is due within it is sent without another sleep.
pub const WAKE_TIME: Duration = Duration::from_micros(50);

struct Batch {
    to: SocketAddr,
    datagrams: Vec<u8>,
    segment: usize,
}

#[derive(Default)]
struct Held {
    /// By time due, then by order of arrival.
    batches: BTreeMap<(Instant, u64), Batch>,
    arrivals: u64,
    bytes: usize,
    stopping: bool,
}

/// A sender sets the timer itself, so the thread wakes only when a batch is due.
struct Shared {
    held: Mutex<Held>,
    timer: OwnedFd,
}

impl Shared {
    /// Only under the lock.
    fn wake_for(&self, due: Instant) {
        // A time of zero would switch the timer off.
        let wait = due.saturating_duration_since(Instant::now() + WAKE_TIME / 2).max(Duration::from_nanos(1));
        let it_value = wait.try_into().expect("a delay is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("the timer and its time are valid");
    }
}

pub struct DelayLine(Arc<Shared>);

impl DelayLine {
    pub fn start(socket: Weak<dyn Socket>) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared { held: Mutex::default(), timer });
        let line = Self(shared.clone());
        thread::Builder::new().name("netem".into()).spawn(move || run(&shared, socket))?;
        Ok(line)
    }

    pub fn send_at(&self, due: Instant, to: SocketAddr, datagrams: Vec<u8>, segment: usize) {
        let mut held = self.0.held.lock();
        if held.bytes > MAX_HELD_BYTES {
            return;
        }
        if held.batches.first_key_value().is_none_or(|((first, _), _)| due + WAKE_TIME < *first) {
            self.0.wake_for(due);
        }
        held.bytes += datagrams.capacity();
        held.arrivals += 1;
        let order = held.arrivals;
        held.batches.insert((due, order), Batch { to, datagrams, segment });
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        let mut held = self.0.held.lock();
        held.stopping = true;
        self.0.wake_for(Instant::now());
    }
}

/// The socket is held weakly, so that its port is free as soon as its owner drops it.
fn run(shared: &Shared, socket: Weak<dyn Socket>) {
    loop {
        let mut held = shared.held.lock();
        if held.stopping {
            return;
        }
        let first = held.batches.first_entry().filter(|first| first.key().0 <= Instant::now() + WAKE_TIME);
        if let Some(batch) = first.map(|first| first.remove()) {
            held.bytes -= batch.datagrams.capacity();
            drop(held);
            // A datagram that the socket refuses is one more lost on the way.
            _ = socket.upgrade().map(|to| to.send(batch.to.into(), &batch.datagrams, batch.segment));
        } else {
            held.batches.first_key_value().inspect(|((due, _), _)| shared.wake_for(*due));
            drop(held);
            _ = rustix::io::read(&shared.timer, &mut [0; 8]);
        }
    }
}
