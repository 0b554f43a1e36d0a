//! Watching the nodes during measured time, lightly enough not to disturb them.

mod duty;
mod lag;
mod machine;
mod metrics;
mod sizes;

pub use duty::{DUTY_MARGIN_US, duty_packets_per_s};
pub use lag::Lags;
pub use machine::{HostLoad, busy_time};
pub use metrics::{Metrics, Scrape, Stage, Traffic, parse_metrics};
pub use sizes::Sizes;

use crate::{
    chain::Chain,
    clock::Clock,
    cluster::{Keepers, Layout, Usage},
    system,
};

/// The first reading of the metrics comes this long before measured time, so that it costs the run nothing.
const SCRAPE_LEAD_US: u64 = 300_000;

pub struct Cost {
    pub usage: Vec<Usage>,
    pub lab_cpu_s: f64,
    pub metrics: Metrics,
}

/// What this host's nodes and the lab itself use in measured time. Returns when that is over.
pub fn measure_cost(layout: &Layout, keepers: &Keepers, chain: &Chain, clock: Clock) -> Cost {
    let measured = layout.scenario.measured();
    let lab_cpu_s = || system::usage(std::process::id()).map_or(0.0, |(cpu_s, _)| cpu_s);
    clock.sleep_until(measured.start.saturating_sub(SCRAPE_LEAD_US));
    let first_metrics = chain.runtime.block_on(metrics::scrape(layout.readers()));
    clock.sleep_until(measured.start);
    let (first_usage, first_lab_cpu_s) = (keepers.usage(), lab_cpu_s());
    clock.sleep_until(measured.end);
    let (mut usage, lab_cpu_s) = (keepers.usage(), lab_cpu_s() - first_lab_cpu_s);
    usage.iter_mut().zip(first_usage).for_each(|(last, first)| last.cpu_s -= first.cpu_s);
    let metrics = Metrics::between(&first_metrics, &chain.runtime.block_on(metrics::scrape(layout.readers())));
    Cost { usage, lab_cpu_s, metrics }
}
