//! Says in the log when the node's wall clock is off, and when it is right again.

use std::time::Duration;

use tidewater_ledger_client::ClockOffsets;
use tokio::time::sleep;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A clock that stays wrong is mentioned again after this many checks.
const REMIND_EVERY_CHECKS: u64 = 600;

pub async fn watch(offsets: impl Fn() -> ClockOffsets) {
    let mut checks_off = 0;
    loop {
        match offsets().warning() {
            Some(warning) => {
                if checks_off % REMIND_EVERY_CHECKS == 0 {
                    tracing::warn!("{warning}");
                }
                checks_off += 1;
            }
            None if checks_off > 0 => {
                tracing::info!("this node's clock agrees with the others again");
                checks_off = 0;
            }
            None => {}
        }
        sleep(CHECK_EVERY).await;
    }
}
