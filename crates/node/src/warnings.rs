//! Says in the log when a fault around the node begins, and when it has ended.

use std::time::Duration;

use tidewater_ledger_client::ClockOffsets;
use tidewater_net::UsualLoss;
use tokio::time::sleep;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A fault that lasts is mentioned again after this many checks.
const REMIND_EVERY_CHECKS: u64 = 600;
/// The share of lost datagrams from which an operator should look for the cause.
const NOTABLE_LOSS: f32 = 0.1;

pub async fn of_clock(offsets: impl Fn() -> ClockOffsets) {
    watch(|| offsets().warning(), "this node's clock agrees with the others again").await
}

pub async fn of_loss(loss: impl Fn() -> UsualLoss) {
    watch(|| loss_warning(loss()), "this node's datagrams arrive again").await
}

fn loss_warning(loss: UsualLoss) -> Option<String> {
    let percent = 100.0 * loss.datagrams;
    (loss.datagrams >= NOTABLE_LOSS)
        .then(|| format!("peers miss {percent:.0}% of this node's datagrams; check its line"))
}

async fn watch(warning: impl Fn() -> Option<String>, all_clear: &str) {
    let mut checks_wrong = 0;
    loop {
        match warning() {
            Some(warning) => {
                if checks_wrong % REMIND_EVERY_CHECKS == 0 {
                    tracing::warn!("{warning}");
                }
                checks_wrong += 1;
            }
            None if checks_wrong > 0 => {
                tracing::info!("{all_clear}");
                checks_wrong = 0;
            }
            None => {}
        }
        sleep(CHECK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_heavy_loss_is_worth_a_warning() {
        let warning = |datagrams| loss_warning(UsualLoss { datagrams, run: 1.0 });
        assert!(warning(0.4).is_some_and(|text| text.contains("40%")));
        assert_eq!(warning(0.02), None);
    }
}
