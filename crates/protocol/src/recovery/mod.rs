//! What brings a gateway back after a restart, and a chain after a stall that no takeover ends.

pub mod board;
pub mod forgotten;
pub mod generations;
pub mod keeper;
pub mod rejoin;
pub mod stall;
pub mod void_slots;
