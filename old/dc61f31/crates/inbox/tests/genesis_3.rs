//! The tests that name no genesis version, on that of release 0.2.0.

#[path = "ledger/batches.rs"]
mod batches;
#[path = "ledger/board.rs"]
mod board;
#[path = "ledger/charges.rs"]
mod charges;
#[path = "ledger/decoding.rs"]
mod decoding;
#[path = "ledger/late.rs"]
mod late;
#[path = "ledger/membership.rs"]
mod membership;
#[path = "ledger/orders.rs"]
mod orders;
#[path = "ledger/proofs.rs"]
mod proofs;
#[path = "ledger/queries.rs"]
mod queries;
#[path = "ledger/slashing.rs"]
mod slashing;
#[path = "ledger/world.rs"]
mod world;

const GENESIS_VERSION: u32 = 3;
