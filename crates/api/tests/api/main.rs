//! The server and the client together, over real sockets, a real store and the ledger's real state.

mod benches;
mod calls;
mod chains;
mod charges;
mod crowding;
mod damage;
mod expiry;
mod failover;
mod feed;
mod hearsay;
mod hiding;
mod hoarding;
mod limits;
mod losses;
mod node;
mod outcomes;
mod pipelines;
mod proofs;
mod raw;
mod reading;
mod streaming;
mod upgrades;
mod vectors;
mod verdicts;
mod witness_vectors;
mod world;
