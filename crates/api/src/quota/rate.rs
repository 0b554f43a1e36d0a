//! How fast a client may ask.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use tidewater_client::wire::{Cause, RpcError};
use tidewater_time::{Moment, RateLimiter};

pub(super) const BURST: Duration = Duration::from_secs(1);

/// A rate with a [`BURST`]. Spending may overdraw it, since a read's size is known only afterwards.
pub(crate) struct Rate {
    per_s: Option<u64>,
    made_at: Instant,
    limiter: Mutex<RateLimiter>,
}

impl Rate {
    pub(super) fn new(per_s: Option<u64>) -> Rate {
        Rate { per_s, made_at: Instant::now(), limiter: Mutex::default() }
    }

    fn now(&self) -> Moment {
        Moment::from_micros(self.made_at.elapsed().as_micros() as u64)
    }

    fn debt(&self) -> Duration {
        Duration::from_micros(self.limiter.lock().unwrap().debt(self.now()).micros())
    }

    pub fn spend(&self, amount: u64) {
        if let Some(per_s) = self.per_s {
            self.limiter.lock().unwrap().charge(self.now(), amount, per_s);
        }
    }

    /// How long the client must wait, if it has overdrawn.
    pub fn delay(&self) -> Option<Duration> {
        self.delay_beyond(BURST)
    }

    pub(super) fn delay_beyond(&self, burst: Duration) -> Option<Duration> {
        self.per_s?;
        self.debt().checked_sub(burst)
    }

    /// Spends `amount` unless it is overdrawn by more than `credit`. `setting` names it in the error.
    pub(super) fn admit(&self, amount: u64, credit: u32, setting: &str) -> Result<(), RpcError> {
        let credit = Duration::from_micros(u64::from(credit) * 1_000_000 / self.per_s.unwrap_or(1).max(1));
        if let Some(delay) = self.delay().and_then(|delay| delay.checked_sub(credit)) {
            let mut error = RpcError::new(Cause::RateLimited, format!("this client is over its {setting}"));
            error.data.retry_after_ms = Some(delay.as_millis() as u64 + 1);
            return Err(error);
        }
        self.spend(amount);
        Ok(())
    }

    pub(super) fn is_paid(&self) -> bool {
        self.debt().is_zero()
    }
}
