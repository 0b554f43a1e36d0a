//! The protocol's units of time.

pub use tidewater_time::{Moment, Span};

/// One millisecond.
pub(crate) const MS: Span = Span::from_ms(1);
