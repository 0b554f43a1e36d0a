//! How much the adapter may send into one block.
//!
//! All of it should fit, so that transactions run at their places, and the engine cannot fall far behind. As in a block,
//! each needs room for all the gas that it declares, and gives back what it has not used once it has run.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The room is counted in a block's bytes, and gas as the same share of them.
const ROOM: u64 = 8_000_000;
/// What a block adds to each transaction's bytes.
const FRAMING: u64 = 4;

pub struct Room(Arc<Semaphore>);

/// To be kept until its transaction's slot closes.
pub struct Share {
    permit: OwnedSemaphorePermit,
    bytes: u64,
    block_gas: u64,
}

fn needed(gas: u64, bytes: u64, block_gas: u64) -> usize {
    (gas * ROOM).div_ceil(block_gas).max(bytes + FRAMING) as usize
}

impl Default for Room {
    fn default() -> Room {
        Room(Arc::new(Semaphore::new(ROOM as usize)))
    }
}

impl Room {
    pub async fn take(&self, gas: u64, bytes: u64, block_gas: u64) -> Share {
        let permit = self.0.clone().acquire_many_owned(needed(gas, bytes, block_gas) as u32).await;
        Share { permit: permit.expect("it is never closed"), bytes, block_gas }
    }
}

impl Share {
    pub fn shrink(&mut self, gas_used: u64) {
        let spare = self.permit.num_permits().saturating_sub(needed(gas_used, self.bytes, self.block_gas));
        drop(self.permit.split(spare));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_transaction_needs_all_that_it_declares_until_it_has_run() {
        let room = Room::default();
        let take = |gas, bytes| room.take(gas, bytes, 100_000).now_or_never();
        let mut first = take(80_000, 100).unwrap();
        assert!(take(21_000, 100).is_none());
        first.shrink(21_000);
        assert_eq!([take(79_000, 100).is_some(), take(79_001, 100).is_some()], [true, false]);
        drop(first);

        let mut large = take(100_000, ROOM / 2).unwrap();
        large.shrink(21_000);
        assert_eq!([take(49_000, 100).is_some(), take(51_000, 100).is_some()], [true, false]);
    }
}
