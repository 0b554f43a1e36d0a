//! The ledger's state, driven through its public interface with real signatures.

mod batches;
mod decoding;
mod membership;
mod proofs;
mod queries;
mod slashing;
mod world;
