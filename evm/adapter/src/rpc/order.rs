//! Answers a wallet's requests in the order in which it made them, if they have reads that it needs before it can sign.
//!
//! Ethers batches all its calls, and a batch is answered whole. If one transaction's reads overtook another's, its send
//! could share a batch with a read for the earlier nonce, and each would wait for the other.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// What ethers reads for each transaction.
pub const READS_BEFORE_SIGNING: [&str; 5] =
    ["eth_chainId", "eth_estimateGas", "eth_gasPrice", "eth_getTransactionCount", "eth_maxPriorityFeePerGas"];
/// A wallet numbers its calls, and nothing else shows whose they are. Ids this close are taken for one wallet's.
const NEAR_IDS: u64 = 100;
/// How long a request can hold up the next, which may be a stranger's, or have the read that it waits for.
const MAX_HOLD: Duration = Duration::from_secs(1);

/// The requests under way, by their last id.
#[derive(Default)]
pub struct Order(Mutex<BTreeMap<u64, Hold>>);

#[derive(Clone)]
struct Hold {
    until: Instant,
    /// Closed when the request is answered.
    answered: watch::Receiver<()>,
}

/// A request's place, until it is answered.
pub struct Place<'a> {
    order: &'a Order,
    ids: RangeInclusive<u64>,
    _answered: watch::Sender<()>,
}

impl Order {
    pub fn join(&self, ids: RangeInclusive<u64>) -> Place<'_> {
        let (_answered, answered) = watch::channel(());
        self.0.lock().insert(*ids.end(), Hold { until: Instant::now() + MAX_HOLD, answered });
        Place { order: self, ids, _answered }
    }
}

impl Place<'_> {
    /// Waits for the request before this one, which may have come later on another connection.
    pub async fn leave(self) {
        let near = self.ids.start().saturating_sub(NEAR_IDS)..*self.ids.start();
        let before = self.order.0.lock().range(near).next_back().map(|(_, hold)| hold.clone());
        if let Some(Hold { until, mut answered }) = before {
            _ = timeout_at(until, answered.changed()).await;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.order.0.lock().remove(self.ids.end());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// When a request is answered whose own calls take `work_ms`.
    async fn answered_ms(order: &Order, ids: RangeInclusive<u64>, work_ms: u64) -> u128 {
        let (began, place) = (Instant::now(), order.join(ids));
        sleep(Duration::from_millis(work_ms)).await;
        place.leave().await;
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_request_waits_for_its_own_wallets_earlier_ones() {
        let order = Order::default();
        let request = |ids, work_ms| answered_ms(&order, ids, work_ms);
        let times =
            tokio::join!(request(201..=201, 1), request(1..=100, 50), request(101..=200, 9), request(900..=901, 2));
        assert_eq!(times, (50, 50, 50, 2));
        assert!(order.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_lacks_a_nonce_lets_the_next_pass() {
        let order = Order::default();
        assert_eq!(tokio::join!(answered_ms(&order, 1..=2, 8_000), answered_ms(&order, 3..=3, 1)), (8_000, 1_000));
    }
}
