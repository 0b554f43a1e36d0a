//! Hands the links' sends to the kernel.
//!
//! A send takes a few microseconds, or ten times that where it runs a tunnel or a firewall on its caller's core. A gateway on
//! duty makes thousands a second, which would then fill its loop. So while sends are dear, a thread of their own makes them.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    mpsc::{self, Receiver, SyncSender},
};

use tidewater_runtime::{Next, Priority, Thread};

use crate::{driver::Driver, output::Output};

/// From this many nanoseconds for a send on, a few take longer than waking a thread.
const DEAR_NANOS: u64 = 20_000;
/// One send counts for no more than this, so that a thread which has lost its core once does not decide.
const LONGEST_NANOS: u64 = 10 * DEAR_NANOS;
/// What finds this many flushes waiting is lost, and repaired like any loss.
const MAX_FLUSHES: usize = 128;

#[derive(Default)]
pub struct Dispatch {
    sender: OnceLock<(SyncSender<Output>, Arc<dyn Thread>)>,
    unsent: AtomicUsize,
    /// A moving average of the time for a send.
    nanos: AtomicU64,
}

impl Dispatch {
    pub fn start(driver: &Arc<Driver>) -> std::io::Result<Arc<dyn Thread>> {
        let (queue, flushes) = mpsc::sync_channel(MAX_FLUSHES);
        let thread =
            driver.start("net-links", Priority::Inherited, move |driver| driver.dispatch.work(driver, &flushes))?;
        Ok(driver.dispatch.sender.get_or_init(|| (queue, thread)).1.clone())
    }

    /// Whether the caller should make the sends. They must not pass those that wait, or receivers would report holes.
    pub fn is_direct(&self) -> bool {
        self.nanos.load(Relaxed) < tidewater_rules::knob!("DEAR", DEAR_NANOS) && self.unsent.load(Relaxed) == 0
    }

    pub fn send(&self, driver: &Driver, out: &mut Output) {
        let (sends, started) = (out.sends() as u64, driver.now());
        driver.flush(out);
        let each = (1_000 * driver.now().saturating_sub(started) / sends.max(1)).min(LONGEST_NANOS);
        self.nanos.store((0..sends).fold(self.nanos.load(Relaxed), |mean, _| (255 * mean + each) / 256), Relaxed);
    }

    pub fn send_later(&self, out: &mut Output) {
        if let Some((queue, thread)) = self.sender.get().filter(|_| out.sends() > 0) {
            self.unsent.fetch_add(1, Relaxed);
            match queue.try_send(std::mem::take(out)) {
                Ok(()) => thread.wake(),
                Err(_) => _ = self.unsent.fetch_sub(1, Relaxed),
            }
        }
    }

    fn work(&self, driver: &Driver, flushes: &Receiver<Output>) -> Next {
        let Ok(mut out) = flushes.try_recv() else { return Next::WhenWoken };
        self.send(driver, &mut out);
        self.unsent.fetch_sub(1, Relaxed);
        Next::Now
    }
}
