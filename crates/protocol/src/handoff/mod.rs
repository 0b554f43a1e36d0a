//! Which slot runs, and when it ends: who is up, whether the leader has failed, and how the next one takes over.

pub mod ahead;
pub mod clock;
pub mod contest;
pub mod decline;
pub mod detector;
pub mod heartbeat;
pub mod isolation;
pub mod lagging;
pub mod listing;
pub mod liveness_round;
pub mod next_slot;
pub mod pacemaker;
pub mod peers;
pub mod probe;
pub mod tail_prefetch;
pub mod takeover;
pub mod voter;
pub mod witness_check;
