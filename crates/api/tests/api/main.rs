//! The server and the client together, over real sockets, a real store and the ledger's real state.

mod calls;
mod damage;
mod failover;
mod limits;
mod losses;
mod node;
mod outcomes;
mod reading;
mod streaming;
mod vectors;
mod world;
