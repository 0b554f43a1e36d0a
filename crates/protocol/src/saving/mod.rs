//! The path that users wait for, from a gateway's admission to the witnesses' receipts and back.

pub mod aggregate;
pub mod distance;
pub mod ingress;
pub mod leader;
pub mod route;
pub mod slots;
pub mod uplink;
pub mod window;
pub mod witness;
