//! Getting what a node has missed: fragments, epochs, and the news that it is behind.

pub mod epochs;
pub mod recency;
pub mod repair;
