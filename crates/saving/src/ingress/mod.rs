//! The user's gateway: which transactions it takes, in which order, and how they reach a leader.

pub mod admit;
pub mod allowance;
pub mod deadline;
pub mod fair_queue;
pub mod order;
pub mod pending;
pub mod submission;
