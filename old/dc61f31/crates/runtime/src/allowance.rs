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
    /// Whether a job may start now. If it does, [`Allowance::pay`] must follow.
    pub fn admits(&self, now: Micros) -> bool {
        self.paid_at.load(Relaxed) <= now + BURST
    }

    pub fn pay(&self, started: Micros, ended: Micros) {
        // A thread that lost the processor meanwhile has not been busy for that long.
        let spent = ended.saturating_sub(started).min(4 * BURST);
        self.paid_at.store(self.paid_at.load(Relaxed).max(started) + 2 * spent, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_burst_is_done_at_once_and_a_steady_stream_for_half_of_the_time() {
        let (allowance, clock) = (Allowance::default(), Cell::new(1_000));
        let offer = || {
            let admitted = allowance.admits(clock.get());
            if admitted {
                allowance.pay(clock.replace(clock.get() + 50), clock.get());
            }
            admitted
        };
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
