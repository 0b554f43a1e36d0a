//! A thread that sends batches when they are due.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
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

pub struct DelayLine {
    held: Arc<Mutex<Held>>,
    thread: JoinHandle<()>,
}

impl DelayLine {
    pub fn start(socket: Weak<dyn Socket>) -> io::Result<Self> {
        let held = Arc::<Mutex<Held>>::default();
        let shared = held.clone();
        Ok(Self { held, thread: thread::Builder::new().name("netem".into()).spawn(move || run(&shared, socket))? })
    }

    pub fn send_at(&self, due: Instant, to: SocketAddr, datagrams: Vec<u8>, segment: usize) {
        let mut held = self.held.lock();
        if held.bytes > MAX_HELD_BYTES {
            return;
        }
        let earliest = held.batches.first_key_value().is_none_or(|((first, _), _)| due + WAKE_TIME < *first);
        held.bytes += datagrams.capacity();
        held.arrivals += 1;
        let order = held.arrivals;
        held.batches.insert((due, order), Batch { to, datagrams, segment });
        drop(held);
        if earliest {
            self.thread.thread().unpark();
        }
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        self.held.lock().stopping = true;
        self.thread.thread().unpark();
    }
}

/// The socket is held weakly, so that its port is free as soon as its owner drops it.
fn run(held: &Mutex<Held>, socket: Weak<dyn Socket>) {
    // Linux otherwise lets each sleep run 50 µs over. Without this the line is only that much later.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1000));
    loop {
        let mut guard = held.lock();
        if guard.stopping {
            return;
        }
        let wait = guard.batches.first_key_value().map(|((due, _), _)| due.saturating_duration_since(Instant::now()));
        let due = wait.filter(|wait| *wait <= WAKE_TIME).and_then(|_| guard.batches.pop_first());
        guard.bytes -= due.as_ref().map_or(0, |(_, batch)| batch.datagrams.capacity());
        drop(guard);
        match (due, wait) {
            // A datagram that the socket refuses is one more lost on the way.
            (Some((_, batch)), _) => {
                _ = socket.upgrade().map(|to| to.send(batch.to.into(), &batch.datagrams, batch.segment))
            }
            (None, Some(wait)) => thread::park_timeout(wait - WAKE_TIME / 2),
            (None, None) => thread::park(),
        }
    }
}
