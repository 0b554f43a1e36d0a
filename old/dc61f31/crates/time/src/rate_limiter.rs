//! The rate limiter, which is the generic cell rate algorithm: a token bucket kept as one moment.

use crate::{Moment, Span};

const NANOS_PER_MICRO: u64 = 1_000;
const NANOS_PER_S: u128 = 1_000_000_000;

/// Counts what has been spent as the time that it takes to earn.
///
/// The caller chooses the burst, by how much [`debt`](RateLimiter::debt) it allows. It may charge afterwards, when the size
/// of the work is known, and at a different rate each time.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimiter {
    /// When all that was spent will have been earned. A byte on a fast line takes far less than a microsecond.
    paid_at_nanos: u64,
}

impl RateLimiter {
    /// Spends `amount` of something that is earned at `per_s` a second.
    pub fn charge(&mut self, now: Moment, amount: u64, per_s: u64) {
        let nanos = u128::from(amount) * NANOS_PER_S / u128::from(per_s.max(1));
        self.charge_nanos(now, u64::try_from(nanos).unwrap_or(u64::MAX));
    }

    pub fn charge_time(&mut self, now: Moment, cost: Span) {
        self.charge_nanos(now, cost.micros().saturating_mul(NANOS_PER_MICRO));
    }

    fn charge_nanos(&mut self, now: Moment, nanos: u64) {
        let now_nanos = now.micros().saturating_mul(NANOS_PER_MICRO);
        self.paid_at_nanos = self.paid_at_nanos.max(now_nanos).saturating_add(nanos);
    }

    /// How long it will take to earn what has been spent.
    pub fn debt(&self, now: Moment) -> Span {
        self.paid_at().since(now)
    }

    pub fn paid_at(&self) -> Moment {
        Moment::from_micros(self.paid_at_nanos / NANOS_PER_MICRO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_charges_add_up_and_idle_time_is_not_saved() {
        let mut limiter = RateLimiter::default();
        let later = Moment::from_ms(60_000);
        (0..10_000).for_each(|_| limiter.charge(later, 100, 1_000_000_000));
        assert_eq!(limiter.debt(later), Span::from_ms(1));
        assert_eq!(limiter.debt(later + Span::from_ms(2)), Span::ZERO);
    }

    #[test]
    fn no_amount_or_rate_overflows() {
        let mut limiter = RateLimiter::default();
        limiter.charge(Moment::START, u64::MAX, u64::MAX);
        assert_eq!(limiter.debt(Moment::START), Span::from_ms(1_000));
        limiter.charge(Moment::START, u64::MAX, 0);
        assert!(limiter.debt(Moment::START) > Span::from_ms(1 << 40));
    }
}
