//! The nodes' own code, timed step by step while it runs in the simulator.

use anyhow::Result;

use super::{Costs, Unit};
use crate::{
    scenario::Scenario,
    simulate::{
        simulate,
        step::{Lap, with_stopwatch},
    },
};

/// Peak traffic on few gateways, so that a node finds about as much in the caches as on a machine of its own.
const SCENARIO: &str = "
    duration_s = 2
    warmup_s = 0
    cluster = { gateways = 12, followers = 2 }
    network = { zone_rtt_ms = 12, jitter_ms = 2 }
    traffic = { rate = [[0, 40000]] }
    genesis = { block_ms = 1000 }
";
const LOSSES: [&str; 2] = ["network.loss_percent=0", "network.loss_percent=20"];
/// What the time is shared out over. A send and a received batch also have a cost in the kernel.
const UNITS: [Unit; 15] = [
    Unit::Step,
    Unit::Turn,
    Unit::Input,
    Unit::Submission,
    Unit::Entry,
    Unit::DecodedByte,
    Unit::ShardByte,
    Unit::PublishedByte,
    Unit::SealedDatagram,
    Unit::SealedByte,
    Unit::OpenedDatagram,
    Unit::OpenedByte,
    Unit::Handshake,
    Unit::SendCall,
    Unit::ReceivedBatch,
];
const ITERATIONS: usize = 300;

pub fn measure(costs: &mut Costs) -> Result<()> {
    let (one_thread, mut laps) = (rayon::ThreadPoolBuilder::new().num_threads(1).build()?, Vec::new());
    for loss in LOSSES {
        let scenario = Scenario::parse(SCENARIO, &[loss.into()])?;
        let (outcome, timed) = one_thread.install(|| with_stopwatch(|| simulate(&scenario)));
        outcome?;
        laps.extend(
            timed.into_iter().map(|Lap { counts, nanos }| (UNITS.map(|unit| counts[unit as usize] as f32), nanos)),
        );
    }
    UNITS.into_iter().zip(share_out(&laps)).for_each(|(unit, nanos)| costs.add(unit, nanos));
    Ok(())
}

/// The cost of each unit that best explains the steps' times, by Poisson regression. No cost is negative, and together
/// they add up to the whole time.
fn share_out<const N: usize>(laps: &[([f32; N], f64)]) -> [f64; N] {
    let totals: [f64; N] = std::array::from_fn(|unit| laps.iter().map(|(counts, _)| f64::from(counts[unit])).sum());
    let mut costs = totals.map(|total| 1.0 / total.max(1.0));
    for _ in 0..ITERATIONS {
        let mut shares = [0.0; N];
        for (counts, nanos) in laps {
            let expected: f64 = counts.iter().zip(costs).map(|(count, cost)| f64::from(*count) * cost).sum();
            let ratio = nanos / expected;
            shares.iter_mut().zip(counts).for_each(|(share, count)| *share += f64::from(*count) * ratio);
        }
        costs = std::array::from_fn(|unit| costs[unit] * shares[unit] / totals[unit].max(1.0));
    }
    costs
}

#[cfg(test)]
mod tests {
    #[test]
    fn costs_are_found_again_from_their_sums() {
        let counts = (0..200u16).map(|n| [1.0, f32::from(n % 7), f32::from(n % 5 * 1_000)]);
        let laps: Vec<_> = counts.map(|n| (n, f64::from(300.0 * n[0] + 2_000.0 * n[1] + 0.5 * n[2]))).collect();
        for (found, cost) in super::share_out(&laps).into_iter().zip([300.0, 2_000.0, 0.5]) {
            assert!((found / cost - 1.0).abs() < 0.01, "{found} for {cost}");
        }
    }
}
