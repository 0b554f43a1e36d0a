//! The ways to the witnesses besides a gateway's own copies.

pub mod coded;
pub mod inlining;
