//! Codes the relay's parcels and sends them.
//!
//! A gateway's votes must not wait behind them, on its cores or on its line. So a thread sends them as the line has room.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_relay::{Datagrams, Parcel};
use tidewater_runtime::{Micros, Next, Priority, Thread};

use crate::shared::Shared;

const MAX_WAITING_BYTES: usize = 16 << 20;
/// The line is still sending what the budget has let ahead after this time.
const LOOK_AGAIN_MICROS: Micros = 900;
/// By then a parcel's shards have been asked of someone else, or fetched.
const PATIENCE_MICROS: Micros = 500_000;

/// Parcels with the time at which each came, oldest first.
#[derive(Default)]
struct Queue {
    parcels: VecDeque<(Micros, Parcel)>,
    /// What they take of memory, and what they will take of the line.
    bytes: usize,
    coded_bytes: usize,
}

pub struct ParcelSender {
    shared: Arc<Shared>,
    queue: Arc<Mutex<Queue>>,
    /// Only a gateway has one.
    thread: Option<Arc<dyn Thread>>,
}

impl ParcelSender {
    pub fn start(shared: Arc<Shared>) -> io::Result<ParcelSender> {
        let (queue, runtime) = (Arc::new(Mutex::default()), shared.runtime);
        let mut worker = Worker { shared: shared.clone(), queue: queue.clone(), coded: Default::default() };
        let thread = shared.gateway.then(|| runtime.spawn("parcels", Priority::Lengthy, move || worker.step()));
        Ok(ParcelSender { shared, queue, thread: thread.transpose()? })
    }

    /// Never waits. Returns whether there was room.
    #[must_use]
    pub fn send(&self, parcel: Parcel) -> bool {
        let Some(thread) = &self.thread else { return false };
        let mut queue = self.queue.lock();
        if queue.bytes >= MAX_WAITING_BYTES {
            return false;
        }
        queue.bytes += parcel.message.len();
        queue.coded_bytes += parcel.coded_bytes();
        queue.parcels.push_back((self.shared.runtime.micros(), parcel));
        drop(queue);
        thread.wake();
        true
    }
}

struct Worker {
    shared: Arc<Shared>,
    queue: Arc<Mutex<Queue>>,
    /// What is left of the parcel that was last taken from the queue, and when that came.
    coded: (Micros, VecDeque<Datagrams>),
}

impl Worker {
    fn step(&mut self) -> Next {
        let now = self.shared.runtime.micros();
        let has_any = self.refill(now);
        self.shared.unrelayed_bytes.store(self.queue.lock().coded_bytes, Relaxed);
        if !has_any {
            return Next::WhenWoken;
        }
        let (network, (came_at, coded)) = (self.shared.network(), &mut self.coded);
        // Without parcels the log would never become final, so they are assured of a share of the line.
        let waited = now.saturating_sub(*came_at);
        let has_room = |next: &mut Datagrams| network.has_room_for_plain(next.contents.len(), waited);
        let Some(Datagrams { to, contents, each_bytes }) = coded.pop_front_if(has_room) else {
            return Next::At(now + LOOK_AGAIN_MICROS);
        };
        network.send_plain(&to, &contents, each_bytes);
        Next::Now
    }

    /// Codes the next parcel if the last has left or waited too long, and says whether there is anything to send.
    fn refill(&mut self, now: Micros) -> bool {
        let is_fresh = |came_at: Micros| now < came_at + PATIENCE_MICROS;
        let (came_at, datagrams) = &mut self.coded;
        while datagrams.is_empty() || !is_fresh(*came_at) {
            datagrams.clear();
            let mut waiting = self.queue.lock();
            let Some((next_came_at, parcel)) = waiting.parcels.pop_front() else { return false };
            waiting.bytes -= parcel.message.len();
            waiting.coded_bytes -= parcel.coded_bytes();
            drop(waiting);
            if is_fresh(next_came_at) {
                (*came_at, *datagrams) = (next_came_at, parcel.code().into());
            }
        }
        true
    }
}
