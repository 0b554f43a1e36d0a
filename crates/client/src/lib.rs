//! A Tidewater client that trusts the genesis file and no node.

mod address;
mod files;
pub mod keys;
pub mod stream;
mod verifier;

pub use files::read_genesis;
pub use verifier::Verifier;
