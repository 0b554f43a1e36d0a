//! A slot's witness: it rebuilds the leader's fragments, and gives receipts for them.

pub mod batches;
pub mod rebuild;
pub mod receipt;
pub mod waiting;
