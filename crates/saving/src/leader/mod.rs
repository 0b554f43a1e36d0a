//! A slot's leader: it takes gateways' streams, signs fragments, and publishes what is saved.

pub mod compactor;
pub mod intake;
pub mod proposal_window;
pub mod propose;
pub mod publish;
