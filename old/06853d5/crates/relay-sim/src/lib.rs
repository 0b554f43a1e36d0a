//! Runs the shipped relay, alone, on thousands of simulated nodes.
//!
//! The nodes join with only the genesis, the leaders publish every 25 ms, and some nodes then fail. There is no
//! protocol above the relay here, so a bundle that the relay misses stays missed.

mod links;
mod report;
mod world;

pub use report::{Lag, Report, Traffic};
use serde::Serialize;

/// Microseconds in a millisecond.
const MS: u64 = 1_000;

/// What the failing followers do. Until then they behave, so they hold places all over the trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    None,
    Dead,
    /// Everything that they send is 300 ms late.
    Slow,
    /// They corrupt every shard, and still answer and take on children.
    Junk,
    /// They drop every shard, and still answer and take on children.
    Withhold,
    /// Each does one of the four.
    Mixed,
}

impl Fault {
    pub const ALL: [Fault; 6] = [Fault::None, Fault::Dead, Fault::Slow, Fault::Junk, Fault::Withhold, Fault::Mixed];
}

#[derive(Clone, Debug, Serialize)]
pub struct Case {
    pub seed: u64,
    /// At least 8.
    pub gateways: usize,
    pub followers: usize,
    /// At least 600.
    pub bundle_bytes: usize,
    /// Whether a fifth of all datagrams are lost.
    pub lossy: bool,
    /// What a fifth of the followers do from the start of the measured time.
    pub fault: Fault,
    /// Gateways that die at that moment, none of them a leader in the run. The rest notice after half a second.
    pub dead_gateways: usize,
    /// How long after the nodes' start the measured time begins.
    pub join_ms: u64,
    pub measured_ms: u64,
}

impl Default for Case {
    fn default() -> Case {
        Case {
            seed: 1,
            gateways: 64,
            followers: 2_000,
            bundle_bytes: 12_000,
            lossy: true,
            fault: Fault::None,
            dead_gateways: 0,
            join_ms: 8_000,
            measured_ms: 5_000,
        }
    }
}

/// The same case always gives the same report.
pub fn run(case: &Case) -> Report {
    world::World::new(case).run()
}

/// Every fault at each size from 100 to 10,000 followers.
pub fn curve(base: &Case) -> Vec<Case> {
    let sizes = [100, 300, 1_000, 2_000, 5_000, 10_000].into_iter();
    sizes.flat_map(|followers| Fault::ALL.map(|fault| Case { followers, fault, ..base.clone() })).collect()
}
