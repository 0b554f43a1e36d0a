//! How much memory and disk the nodes take, second by second.

use std::{collections::BTreeMap, path::Path};

use serde::{Deserialize, Serialize};

use crate::{
    clock::Clock,
    cluster::{Keepers, Layout},
    system,
};

/// How many nodes of each role are looked at.
const SAMPLE: usize = 16;

/// The largest of a role's nodes, by role.
pub type ByRole = BTreeMap<String, f64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizes {
    pub rss_mb: ByRole,
    pub disk_mb: ByRole,
}

fn raise(sizes: &mut ByRole, role: &str, mb: f64) {
    let largest = sizes.entry(role.into()).or_default();
    *largest = largest.max(mb.round());
}

fn bytes_in(dir: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => bytes_in(&entry.path()),
        other => other.map_or(0, |metadata| metadata.len()),
    };
    std::fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}

impl Sizes {
    /// One for each measured second. Returns when measured time is over.
    pub fn sample(layout: &Layout, keepers: &Keepers, clock: Clock) -> Vec<Sizes> {
        let look = |at_us| {
            clock.sleep_until(at_us);
            let (mut sizes, mut seen) = (Sizes::default(), BTreeMap::new());
            for (node, entry) in layout.nodes.iter().filter_map(|node| Some((node, node.entry.as_ref()?))) {
                if *seen.entry(node.role.name()).and_modify(|count| *count += 1).or_insert(1) <= SAMPLE {
                    let rss_mb = keepers.pid(&node.name).and_then(system::rss_mb).unwrap_or(0.0);
                    raise(&mut sizes.rss_mb, node.role.name(), rss_mb);
                    raise(&mut sizes.disk_mb, node.role.name(), bytes_in(&entry.data_dir) as f64 / f64::from(1 << 20));
                }
            }
            raise(&mut sizes.rss_mb, "lab", system::rss_mb(std::process::id()).unwrap_or(0.0));
            sizes
        };
        layout.scenario.measured().step_by(1_000_000).map(look).collect()
    }

    pub fn merge(&mut self, other: &Sizes) {
        other.rss_mb.iter().for_each(|(role, mb)| raise(&mut self.rss_mb, role, *mb));
        other.disk_mb.iter().for_each(|(role, mb)| raise(&mut self.disk_mb, role, *mb));
    }
}
