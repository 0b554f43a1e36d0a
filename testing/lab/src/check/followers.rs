//! A follower that is behind must gain on the log, unless its own processor or line forbids it.

use std::ops::Range;

use super::{Kind, Violations};
use crate::{
    faults::History,
    observe::{Effort, Sample},
    report::Findings,
    scenario::{Action, Scenario},
};

/// A follower that lags by so much is not merely waiting for a repair or a new parent.
const FAR_BEHIND_US: u64 = 2_000_000;
/// After this long it must have gained, since the start of that time or since its middle.
const PATIENCE_US: u64 = 5_000_000;
/// A processor has room while the follower's threads together run or wait for a core at most this share of the time.
const ROOMY_CORES: f64 = 0.6;
/// A line has room if it carries this many times the log: a follower passes on twice what it gets, and adds parity.
const ROOMY_LINE: f64 = 4.0;

/// Notes each follower that was far behind, and some seconds later lacked more, though it had the room to gain.
pub fn check_followers(sum: &Findings, scenario: &Scenario) -> Violations {
    let (mut violations, entry_bytes) = (Violations::default(), sum.entry_bytes(scenario));
    for (node, samples) in &sum.lags.0 {
        let (Some(effort), history) = (sum.efforts.get(node), sum.history.of(node)) else { continue };
        let fall = |first: &Sample| {
            let after = |us| samples.get(samples.partition_point(|later| later.at_us() < first.at_us() + us));
            let (middle, last) = (after(PATIENCE_US / 2)?, after(PATIENCE_US)?);
            let time = first.at_us()..last.at_us();
            let between = || samples.iter().filter(|sample| time.contains(&sample.at_us()));
            let bytes_per_s = sum.saving.growth(&time) as f64 * entry_bytes * 1e6 / (time.end - time.start) as f64;
            let falls = last.missing(&sum.saving) > first.missing(&sum.saving).max(middle.missing(&sum.saving))
                && between().chain([last]).all(|sample| sample.age_us(&sum.saving) >= FAR_BEHIND_US)
                // While the chain stands still, what it saved last may be only at witnesses that are down.
                && sum.saving.growth(&(time.start..time.end - FAR_BEHIND_US)) > 0
                && !history.is_hit(node, time.clone())
                && has_cores(effort, &time, scenario)
                && has_lines(bytes_per_s, &time, &sum.history, scenario);
            falls.then_some((*first, *last))
        };
        let mut far_behind = samples.iter().filter(|sample| sample.age_us(&sum.saving) >= FAR_BEHIND_US);
        if let Some((first, last)) = far_behind.find_map(fall) {
            let [first, last] = [first, last].map(|sample| {
                let second = sample.at_us() as f64 / 1e6 - scenario.warmup_s;
                format!("{:.1} MB at {second:.1} s", sample.missing(&sum.saving) as f64 * entry_bytes / 1e6)
            });
            let evidence = || format!("{node} lacked {first} and {last}, though its processor and line had room");
            violations.add(Kind::FollowerFallingBehind, evidence);
        }
    }
    violations
}

fn has_cores(effort: &Effort, time: &Range<u64>, scenario: &Scenario) -> bool {
    let second = |at_us: u64| (at_us.saturating_sub(scenario.measured().start) / 1_000_000) as usize;
    let wanted: Vec<f64> = (second(time.start)..=second(time.end)).filter_map(|at| Some(effort.cores(at)?.1)).collect();
    !wanted.is_empty() && wanted.iter().sum::<f64>() <= ROOMY_CORES * wanted.len() as f64
}

/// With every gateway throttled, the log has no way to the followers that has room.
fn has_lines(bytes_per_s: f64, time: &Range<u64>, history: &History, scenario: &Scenario) -> bool {
    let line_bytes_per_s = scenario.network.line_mbit_s * 1e6 / 8.0;
    let throttled =
        history.during(time).filter(|fired| fired.action == Action::Throttle).flat_map(|fired| &fired.nodes);
    (line_bytes_per_s == 0.0 || line_bytes_per_s >= ROOMY_LINE * bytes_per_s)
        && throttled.filter(|node| node.starts_with("gateway")).count() < scenario.cluster.gateways
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{faults::tests::fired, report::tests::one_follower};

    /// The log grows by 1,000 entries of 1,000 bytes a second. The follower is 3 s behind, and then takes in `pace` a second.
    fn falls(pace: u64, settings: &[&str], change: impl FnOnce(&mut Findings)) -> bool {
        let (mut findings, scenario) = one_follower(settings, |ms| ms.saturating_sub(3_000) * pace / 1_000);
        change(&mut findings);
        check_followers(&findings, &scenario).kinds() == [Kind::FollowerFallingBehind]
    }

    #[test]
    fn a_follower_with_room_must_gain_on_the_log() {
        assert_eq!([0, 900, 1_100, 5_000].map(|pace| falls(pace, &[], |_| {})), [true, true, false, false]);
    }

    #[test]
    fn a_follower_has_two_seconds_after_a_stalled_chain_resumes() {
        let falls_if_stuck_until = |stuck_ms| {
            let (mut findings, scenario) = one_follower(&[], |ms| if ms < stuck_ms { ms.min(2_990) } else { ms });
            let grows = (1..=3_000).chain(12_000..=20_000);
            findings.saving = crate::measure::Growth::new(grows.map(|ms| (ms * 1_000, ms)).collect(), 0);
            !check_followers(&findings, &scenario).kinds().is_empty()
        };
        assert_eq!([12_500, 13_900, 14_200].map(falls_if_stuck_until), [false, false, true]);
    }

    #[test]
    fn a_full_processor_a_thin_line_and_a_fault_are_excuses() {
        let starve = |findings: &mut Findings| {
            findings.efforts.values_mut().flat_map(|effort| &mut effort.0).for_each(|times| times.1 *= 9)
        };
        assert!(!falls(500, &[], starve));
        assert!(!falls(500, &["network.line_mbit_s=30"], |_| {}) && falls(500, &["network.line_mbit_s=40"], |_| {}));
        let hit = |node, ended_us| {
            move |findings: &mut Findings| findings.history.0.push(fired(Action::Stutter, &[node], 0, ended_us))
        };
        assert!(!falls(500, &[], hit("follower-0", None)));
        assert!(falls(500, &[], hit("follower-0", Some(4_000_000))) && falls(500, &[], hit("follower-1", None)));
    }
}
