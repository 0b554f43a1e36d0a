//! How much of a thread's time may go to work that would otherwise cost another thread's wake-up.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Micros;

/// Lets a caller do small jobs itself for up to half of the time, and for `BURST` on end. A busier one should hand them
/// over, since one wake-up then serves many.
#[derive(Default)]
pub struct Allowance {
    /// When the time spent so far will have been paid for.
    paid_at: AtomicU64,
}

const BURST: Micros = 250;

impl Allowance {
    /// Does `job` and returns `None`, or gives it back undone.
    pub fn spend<T>(&self, now: impl Fn() -> Micros, job: T, work: impl FnOnce(T)) -> Option<T> {
        let (started, paid_at) = (now(), self.paid_at.load(Relaxed));
        if paid_at > started + BURST {
            return Some(job);
        }
        work(job);
        // A thread that lost the processor meanwhile has not been busy for that long.
        let spent = (now() - started).min(4 * BURST);
        self.paid_at.store(paid_at.max(started) + 2 * spent, Relaxed);
        None
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_burst_is_done_at_once_and_a_steady_stream_for_half_of_the_time() {
        let (allowance, clock) = (Allowance::default(), Cell::new(1_000));
        let offer = || allowance.spend(|| clock.get(), (), |()| clock.set(clock.get() + 50)).is_none();
        assert_eq!((0..100).filter(|_| offer()).count(), 6);
        let done = (0..1_000)
            .filter(|_| {
                offer() || {
                    clock.set(clock.get() + 50);
                    false
                }
            })
            .count();
        assert!((495..=505).contains(&done), "{done}");
    }
}
