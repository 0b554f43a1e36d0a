//! How many datagrams the nodes on duty handle.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tidewater_rules::{SLOT_MS, Slot};

use super::metrics::{Metrics, scrape};
use crate::{
    chain::Chain,
    clock::Clock,
    cluster::{Layout, Node},
};

/// The two readings of a slot are this far from its ends, so that they do not disturb a handoff.
pub const DUTY_MARGIN_US: u64 = 100_000;

/// For each measured slot, the datagrams a second, in and out, of the busiest of this host's nodes on duty in it.
pub async fn duty_packets_per_s(layout: &Layout, chain: &Chain, clock: Clock) -> BTreeMap<Slot, f64> {
    let (measured, mut rates) = (layout.scenario.measured(), BTreeMap::new());
    for start_us in measured.clone().step_by(SLOT_MS as usize * 1000) {
        let end_us = measured.end.min(start_us + SLOT_MS * 1000);
        let (slot, schedule) = (layout.genesis.slot_at(clock.unix_ms(start_us)), chain.verifier.schedule());
        let Ok(duty) = schedule.duty(slot) else { continue };
        let on_duty = |node: &&Node| schedule.id_of(&node.key.public()).is_some_and(|id| duty.involves(id));
        let rate = async |node| {
            let read_at = async |at_us| {
                tokio::time::sleep(clock.until(at_us)).await;
                Some((scrape([node]).await, clock.now_us())).filter(|(scrape, _)| !scrape.is_empty())
            };
            let (first, first_us) = read_at(start_us + DUTY_MARGIN_US).await?;
            let (last, last_us) = read_at(end_us.saturating_sub(DUTY_MARGIN_US)).await?;
            let seconds = (last_us - first_us) as f64 / 1e6;
            (last_us > first_us + DUTY_MARGIN_US)
                .then(|| Metrics::between(&first, &last).gateways_datagrams() as f64 / seconds)
        };
        let busiest = join_all(layout.readers().filter(on_duty).map(rate)).await.into_iter().flatten().reduce(f64::max);
        rates.extend(busiest.map(|rate| (slot, rate)));
    }
    rates
}
