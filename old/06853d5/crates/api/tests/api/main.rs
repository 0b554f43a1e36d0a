//! The server and the client together, over real sockets, a real store and the ledger's real state.

mod calls;
mod failover;
mod limits;
mod node;
mod reading;
mod streaming;
mod vectors;
mod world;
