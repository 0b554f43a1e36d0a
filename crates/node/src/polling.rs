//! Whether the threads that users wait for poll for work, in place of sleeping.
//!
//! A transaction passes about eight threads, and waking each takes a tenth of a millisecond, or several if the kernel puts it
//! on a core that is in use. Between nearby gateways that is most of the wait. So a busy gateway there keeps its threads
//! awake, for as long as the machine has cores to spare. See `journal/the-loop-only-decides.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewater_net::Bucket;
use tidewater_runtime::{Micros, Runtime};

/// Up to this rate of messages, about 10,000 transactions a second, the threads sleep. So they do in a burst of this size.
const QUIET_BYTES_PER_S: u64 = 2_000_000;
const BURST_BYTES: u64 = 200_000;
/// Polling ends this long after the last sign that it should go on.
const LASTS: Micros = 20_000;
/// The machine's load is looked at this often.
const LOOK_EVERY: Micros = 1_000;
/// The time between two looks for work, which leaves the locks to those who bring some.
const PAUSE: Micros = 8;
/// A virtual machine's idle cores may be busy with its neighbours' work, and polling then makes the waits longer. So it stops
/// for a while once the polling threads together have been kept off their cores for this much of a second, or this long at once.
const LOST_PER_S: Micros = 150_000;
const LOST_AT_ONCE: Micros = 50_000;
const BACKOFF: Micros = 2_000_000;
/// An interrupt takes less.
const LEAST_LOSS: Micros = 100;

struct Signs {
    /// What may still come at a quiet rate, and the time that may still be lost.
    quiet: Bucket,
    bearable_loss: Bucket,
    next_look: Micros,
}

pub struct Polling {
    runtime: Runtime,
    cores: usize,
    until: AtomicU64,
    signs: Mutex<Signs>,
}

impl Polling {
    pub fn new(runtime: Runtime) -> Polling {
        let (quiet, bearable_loss) =
            (Bucket::new(QUIET_BYTES_PER_S, BURST_BYTES), Bucket::new(LOST_PER_S, LOST_AT_ONCE));
        let signs = Mutex::new(Signs { quiet, bearable_loss, next_look: 0 });
        Polling { runtime, cores: runtime.cores(), until: AtomicU64::new(0), signs }
    }

    /// Messages have come from nearby gateways.
    pub fn follow_load(&self, now: Micros, bytes: usize) {
        let Signs { quiet, next_look, .. } = &mut *self.signs.lock();
        if !quiet.admit(now, bytes) && now >= *next_look {
            *next_look = now + LOOK_EVERY;
            self.follow_machine(now, self.runtime.runnable_threads());
        }
    }

    /// `runnable` counts the threads of the whole machine, so a node that may use only some of its cores errs towards sleep.
    fn follow_machine(&self, now: Micros, runnable: Option<usize>) {
        match runnable {
            Some(runnable) if 4 * runnable <= 3 * self.cores => self.until.store(now + LASTS, Relaxed),
            Some(runnable) if runnable <= self.cores => {}
            _ => self.until.store(0, Relaxed),
        }
    }

    fn note_loss(&self, now: Micros, lost: Micros) {
        let Signs { bearable_loss, next_look, .. } = &mut *self.signs.lock();
        if !bearable_loss.admit(now, lost.min(LOST_AT_ONCE) as usize) {
            *next_look = now + BACKOFF;
            self.until.store(0, Relaxed);
        }
    }

    pub fn is_on(&self) -> bool {
        self.runtime.micros() < self.until.load(Relaxed)
    }

    /// Keeps the core until the next look is due, and says when that was.
    pub fn pause(&self) -> Micros {
        let mut now = self.runtime.micros();
        let until = now + PAUSE;
        while now < until {
            (0..16).for_each(|_| std::hint::spin_loop());
            now = self.runtime.micros();
        }
        if now - until >= LEAST_LOSS {
            self.note_loss(now, now - until);
        }
        until
    }
}

#[cfg(test)]
impl Polling {
    pub fn always(runtime: Runtime) -> std::sync::Arc<Polling> {
        let polling = Polling { until: AtomicU64::new(u64::MAX), ..Polling::new(runtime) };
        polling.signs.lock().bearable_loss = Bucket::new(1 << 30, 1 << 30);
        polling.into()
    }

    pub fn end(&self) {
        self.until.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_goes_on_only_while_a_quarter_of_the_cores_is_idle_and_ends_at_once_when_none_is() {
        let polling = Polling { cores: 16, ..Polling::new(Runtime::system()) };
        let until = |(now, runnable)| {
            polling.follow_machine(now, runnable);
            polling.until.load(Relaxed)
        };
        let looks = [(0, Some(13)), (1, Some(12)), (2, Some(16)), (3, Some(17)), (4, Some(1)), (5, None)];
        assert_eq!(looks.map(until), [0, 1 + LASTS, 1 + LASTS, 0, 4 + LASTS, 0]);
    }

    #[test]
    fn it_backs_off_while_its_threads_lose_their_cores() {
        let polled_ms = |lost_each_ms: Micros| {
            let polling = Polling { cores: 1 << 20, ..Polling::new(Runtime::system()) };
            let polls = |now: &Micros| {
                polling.follow_load(*now, QUIET_BYTES_PER_S as usize / 10);
                let is_on = *now < polling.until.load(Relaxed);
                if is_on {
                    polling.note_loss(*now, lost_each_ms);
                }
                is_on
            };
            (0..10_000).map(|ms| 1_000 * ms).filter(polls).count()
        };
        assert!(polled_ms(100) > 9_800);
        assert!((400..800).contains(&polled_ms(600)));
    }

    #[test]
    fn only_a_load_beyond_the_quiet_rate_starts_it() {
        let is_started = |percent: u64| {
            let polling = Polling { cores: 1 << 20, ..Polling::new(Runtime::system()) };
            (0..5_000).for_each(|ms| polling.follow_load(1_000 * ms, (QUIET_BYTES_PER_S * percent / 100_000) as usize));
            polling.until.load(Relaxed) > 0
        };
        assert_eq!([90, 110].map(is_started), [false, true]);
    }
}
