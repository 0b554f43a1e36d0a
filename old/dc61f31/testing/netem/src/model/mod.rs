//! What a network does to datagrams, with no I/O and no clock.
//!
//! A batch crosses the sender's [`Line`], then the [`Link`] between the two nodes, then the receiver's [`Line`]. Times
//! are durations since any fixed moment, so real sockets and a simulator share this model.

mod line;
mod link;

pub use line::{Capacity, Carried, Line};
pub use link::{Conditions, Fate, Link};
