//! Codes the relay's parcels and sends them.
//!
//! A gateway's votes must not wait behind them, on its cores or on its line. So a thread sends them as the line has room,
//! and those for followers only once none for a gateway is left. A follower has nothing more urgent, and sends them at once.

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
/// A gigabit line sends what the budget lets ahead in twice this time.
const LOOK_AGAIN_MICROS: Micros = 500;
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

/// For gateways, and for followers.
type Queues = [Mutex<Queue>; 2];
const FOR_GATEWAYS: usize = 0;

pub struct ParcelSender {
    shared: Arc<Shared>,
    queues: Arc<Queues>,
    /// Only a gateway has one.
    thread: Option<Arc<dyn Thread>>,
}

impl ParcelSender {
    pub fn start(shared: Arc<Shared>) -> io::Result<ParcelSender> {
        let (queues, runtime) = (Arc::new(Queues::default()), shared.runtime);
        let mut worker = Worker { shared: shared.clone(), queues: queues.clone(), coded: Default::default() };
        let thread = shared.gateway.then(|| runtime.spawn("parcels", Priority::Lengthy, move || worker.step()));
        Ok(ParcelSender { shared, queues, thread: thread.transpose()? })
    }

    /// Never waits. Returns whether there was room.
    #[must_use]
    pub fn send(&self, parcel: Parcel) -> bool {
        let Some(thread) = &self.thread else {
            for Datagrams { to, contents, each_bytes } in parcel.code() {
                self.shared.network().send_plain(&to, &contents, each_bytes);
            }
            return true;
        };
        let mut queue = self.queues[usize::from(!parcel.for_gateways)].lock();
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
    queues: Arc<Queues>,
    /// What is left of the parcel that was last taken from each queue, and when that came.
    coded: [(Micros, VecDeque<Datagrams>); 2],
}

impl Worker {
    fn step(&mut self) -> Next {
        let now = self.shared.runtime.micros();
        let next = (0..self.queues.len()).find(|queue| self.refill(*queue, now));
        self.shared.unrelayed_bytes.store(self.queues[FOR_GATEWAYS].lock().coded_bytes, Relaxed);
        let Some(queue) = next else { return Next::WhenWoken };
        let (network, (came_at, coded)) = (self.shared.network(), &mut self.coded[queue]);
        // Without the gateways' parcels the log would never become final. Only they are assured of a share of the line.
        let waited = if queue == FOR_GATEWAYS { now.saturating_sub(*came_at) } else { 0 };
        let has_room = |next: &mut Datagrams| network.has_room_for_plain(next.contents.len(), waited);
        let Some(Datagrams { to, contents, each_bytes }) = coded.pop_front_if(has_room) else {
            return Next::At(now + LOOK_AGAIN_MICROS);
        };
        network.send_plain(&to, &contents, each_bytes);
        Next::Now
    }

    /// Codes a queue's next parcel if the last has left or waited too long, and says whether there is anything to send.
    fn refill(&mut self, queue: usize, now: Micros) -> bool {
        let is_fresh = |came_at: Micros| now < came_at + PATIENCE_MICROS;
        let (came_at, datagrams) = &mut self.coded[queue];
        while datagrams.is_empty() || !is_fresh(*came_at) {
            datagrams.clear();
            let mut waiting = self.queues[queue].lock();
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
