//! How hard each follower's processor works, second by second.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_node::Role;

use crate::{
    clock::Clock,
    cluster::{Keepers, Layout},
    system,
};

/// Microseconds, summed over a process's threads: how long they have run, and how long they have run or waited for a core.
pub type ThreadTimes = (u64, u64);

/// A follower's times at the start of each measured second, and at the end of the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Effort(#[serde(with = "crate::packed")] pub Vec<ThreadTimes>);

/// By follower.
pub type Efforts = BTreeMap<String, Effort>;

impl Effort {
    /// When to read the times, in microseconds of run time.
    pub fn moments(layout: &Layout) -> impl Iterator<Item = u64> + use<> {
        let measured = layout.scenario.measured();
        (measured.start..=measured.end).step_by(1_000_000)
    }

    /// Reads this host's followers until measured time is over.
    pub fn sample(layout: &Layout, keepers: &Keepers, clock: Clock) -> Efforts {
        let mut efforts = Efforts::new();
        for at_us in Effort::moments(layout) {
            clock.sleep_until(at_us);
            for node in layout.readers().filter(|node| node.role == Role::Follower) {
                let times = keepers.pid(&node.name).map(system::thread_times).unwrap_or_default();
                efforts.entry(node.name.clone()).or_default().0.push(times);
            }
        }
        efforts
    }

    /// In a measured second: the cores that it used, and those that it would have used if none had been taken. `None` if
    /// its process ended in that second.
    pub fn cores(&self, second: usize) -> Option<(f64, f64)> {
        let [(ran, wanted), (ran_by_end, wanted_by_end)] = *self.0.get(second..)?.first_chunk()?;
        Some((ran_by_end.checked_sub(ran)? as f64 / 1e6, wanted_by_end.checked_sub(wanted)? as f64 / 1e6))
    }
}
