//! The ledger's state, driven through its public interface with real signatures.

mod adoption;
mod batches;
mod board;
mod charges;
mod consent;
mod decoding;
mod duties;
mod incarnations;
mod late;
mod lookahead;
mod membership;
mod orders;
mod owners;
mod proofs;
mod queries;
mod queue;
mod retiring;
mod slashing;
mod votes;
mod world;
mod zones;

const GENESIS_VERSION: u32 = tidewater_rules::LATEST_RULES;
