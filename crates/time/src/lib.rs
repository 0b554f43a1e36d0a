//! Moments on a node's monotonic clock, and the spans between them. Both count microseconds.
//!
//! The wall clock is another matter: it is compared between machines and may be wrong. Its readings are plain numbers
//! with names that end in `unix_ms`, or in `_ms`.

mod every;
mod moving_average;
mod rate_limiter;
pub mod trial;

use std::ops::{Add, AddAssign, Div, Mul, Sub};

pub use every::Every;
pub use moving_average::MovingAverage;
pub use rate_limiter::RateLimiter;
use serde::Serialize;

/// One millisecond.
pub const MS: Span = Span::from_ms(1);

/// A reading of the clock that never goes back. It means nothing to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

/// A length of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Span(u64);

impl Moment {
    /// When the clock started.
    pub const START: Moment = Moment(0);
    /// The deadline of a timer that is not set.
    pub const NEVER: Moment = Moment(u64::MAX);

    pub const fn from_micros(since_start: u64) -> Moment {
        Moment(since_start)
    }

    pub const fn from_ms(since_start: u64) -> Moment {
        Moment(since_start * 1_000)
    }

    pub const fn micros(self) -> u64 {
        self.0
    }

    /// Whole milliseconds since the clock started.
    pub const fn ms(self) -> u64 {
        self.0 / 1_000
    }

    /// How long after `earlier` it is, or zero if it is not after it.
    pub const fn since(self, earlier: Moment) -> Span {
        Span(self.0.saturating_sub(earlier.0))
    }

    pub const fn saturating_sub(self, span: Span) -> Moment {
        Moment(self.0.saturating_sub(span.0))
    }
}

impl Span {
    pub const ZERO: Span = Span(0);
    /// The shortest span that is not zero.
    pub const INSTANT: Span = Span(1);
    pub const MAX: Span = Span(u64::MAX);

    pub const fn from_micros(micros: u64) -> Span {
        Span(micros)
    }

    pub const fn from_ms(ms: u64) -> Span {
        Span(ms * 1_000)
    }

    pub const fn micros(self) -> u64 {
        self.0
    }

    /// Rounded down.
    pub const fn ms(self) -> u64 {
        self.0 / 1_000
    }

    /// Doubled this many times, as a backoff is.
    pub const fn doubled(self, times: u32) -> Span {
        Span(self.0 << times)
    }

    pub const fn saturating_sub(self, other: Span) -> Span {
        Span(self.0.saturating_sub(other.0))
    }
}

/// Implements an operator on the numbers inside its operands.
macro_rules! operator {
    ($left:ty, $name:ident::$method:ident, $right:ty => $result:ident) => {
        impl $name<$right> for $left {
            type Output = $result;

            fn $method(self, other: $right) -> $result {
                $result(self.0.$method(other.0))
            }
        }
    };
}

operator!(Moment, Add::add, Span => Moment);
operator!(Moment, Sub::sub, Span => Moment);
operator!(Moment, Sub::sub, Moment => Span);
operator!(Span, Add::add, Span => Span);
operator!(Span, Sub::sub, Span => Span);

impl AddAssign<Span> for Moment {
    fn add_assign(&mut self, span: Span) {
        self.0 += span.0;
    }
}

impl AddAssign for Span {
    fn add_assign(&mut self, other: Span) {
        self.0 += other.0;
    }
}

impl Mul<u64> for Span {
    type Output = Span;

    fn mul(self, times: u64) -> Span {
        Span(self.0 * times)
    }
}

impl Mul<Span> for u64 {
    type Output = Span;

    fn mul(self, span: Span) -> Span {
        span * self
    }
}

impl Div<u64> for Span {
    type Output = Span;

    fn div(self, parts: u64) -> Span {
        Span(self.0 / parts)
    }
}

/// How many whole times the other span fits.
impl Div for Span {
    type Output = u64;

    fn div(self, other: Span) -> u64 {
        self.0 / other.0
    }
}
