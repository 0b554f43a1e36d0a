//! `tidewater-lab costs`: measures what the simulator charges, on the machine that runs it.
//!
//! Calls to the kernel, the disk and signatures are timed one by one. The node's own code is timed as it runs in the
//! simulator, and that time is shared out over the units of work that it counted. No figure depends on a run's waits.

mod disk;
mod logic;
mod network;
mod signatures;
mod threads;

use std::{
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
pub use network::echo;
use rustix::time::{ClockId, clock_gettime};

use super::costs::{Costs, Unit};

/// Between two timed calls, so that each finds the cores as idle as a node's call would.
const PAUSE: Duration = Duration::from_micros(200);

/// Returns the text of a file of costs. `peer` is another machine's [`echo`], and `dir` lies on the disk to be measured.
pub fn measure(peer: SocketAddr, dir: &Path) -> Result<String> {
    let mut costs = Costs::default();
    signatures::measure(&mut costs);
    threads::measure(&mut costs)?;
    network::measure(&mut costs, peer)?;
    disk::measure(&mut costs, dir)?;
    logic::measure(&mut costs)?;
    let delays = &mut costs.delays;
    let others = [&mut delays.wire_us, &mut delays.wake_us, &mut delays.alarm_late_us, &mut delays.sleep_late_us];
    let figures = others.into_iter().chain([&mut delays.sync_us_per_mib]).chain(&mut delays.sync_us);
    for figure in figures.chain(costs.processor_ns.values_mut()) {
        *figure = format!("{:.2e}", figure.max(0.0)).parse()?;
    }
    Ok(toml::to_string(&costs)?)
}

impl Costs {
    fn add(&mut self, unit: Unit, nanos: f64) {
        *self.processor_ns.entry(unit).or_default() += nanos;
    }

    fn of(&self, unit: Unit) -> f64 {
        self.processor_ns[&unit]
    }
}

fn nanos_for(work: impl FnOnce()) -> f64 {
    let started = Instant::now();
    work();
    started.elapsed().as_nanos() as f64
}

fn processor_nanos(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Other guests of a host stretch a few calls, which a median leaves out.
fn median(samples: impl IntoIterator<Item = f64>) -> f64 {
    let mut samples: Vec<f64> = samples.into_iter().collect();
    samples.sort_by(f64::total_cmp);
    samples.get(samples.len() / 2).copied().unwrap_or(0.0)
}

/// A time that grows with a size.
struct Linear {
    fixed: f64,
    each: f64,
}

impl Linear {
    /// From the times of a small and a large size.
    fn through(sizes: [usize; 2], [small, large]: [f64; 2]) -> Linear {
        let each = ((large - small) / (sizes[1] - sizes[0]) as f64).max(0.0);
        Linear { fixed: small - each * sizes[0] as f64, each }
    }
}
