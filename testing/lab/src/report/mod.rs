//! `report.json`: the figures of the hosts' parts together.

mod followers;
mod part;
mod plot;
mod sum;
mod summary;
mod trends;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, ensure};
#[cfg(test)]
pub use followers::tests;
use followers::{Fate, Group};
pub use part::{Findings, Part};
use serde::Serialize;
use sum::{add_up, judge};
use tidewater_rules::Slot;

use crate::{
    check::Violations,
    faults::History,
    measure::{Histogram, SecondTally, Turn, turns},
    observe::{HostLoad, Sizes, Stage, Traffic},
    scenario::{Action, Scenario},
    trace::Breakdown,
};

/// A gateway with fewer transactions has no p99 worth the name.
const GATEWAY_SAMPLE: u64 = 1_000;

#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl From<&Histogram> for Percentiles {
    fn from(histogram: &Histogram) -> Percentiles {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.quantile_ms(quantile));
        Percentiles { p50, p99, p999, max }
    }
}

#[derive(Debug, Serialize)]
pub struct Second {
    pub second: u64,
    pub offered: u64,
    pub saved: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
    pub ever_refused: u64,
    /// By how many entries the saved log grew in this second, whenever those were due.
    pub log_growth: u64,
    pub small_senders_p99: Option<f64>,
    pub settle_p99_s: Option<f64>,
    #[serde(flatten)]
    pub sizes: Sizes,
}

#[derive(Debug, Serialize)]
pub struct FaultFired {
    pub at_s: f64,
    pub ended_s: Option<f64>,
    pub action: Action,
    pub target: String,
    pub nodes: Vec<String>,
    pub slot: Slot,
}

#[derive(Debug, Serialize)]
pub struct Cost {
    pub nodes: usize,
    pub mean_cores: f64,
    pub max_cores: f64,
    pub max_rss_mb: f64,
}

#[derive(Debug, Serialize)]
pub struct SmallSenders {
    pub offered: u64,
    pub saved: u64,
    pub p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct FloorPercentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub before: Percentiles,
    pub beside: Percentiles,
}

/// One slot, and the waits of the transactions that it ordered.
#[derive(Debug, Serialize)]
pub struct SlotRow {
    pub slot: Slot,
    pub at_s: f64,
    pub leader: String,
    pub ordered: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub closed: bool,
    pub takeover: bool,
    pub duty_packets_per_s: Option<f64>,
}

/// Percentiles are rounded up by at most 0.4%. One that falls on an endless wait is `None`, as is a figure that does not apply.
///
/// A turn is *sound* if no fault has ever hit its leader, and enough witnesses to save had no fault in it or in the slot before.
#[derive(Debug, Serialize)]
pub struct Report {
    pub violations: Violations,
    /// The chain has stopped, and faults with no end explain that. It excuses no earlier gap and no lost promise.
    pub stalled: bool,
    /// Valid transactions due in measured time. The next four say how they ended.
    pub offered: u64,
    pub saved: u64,
    pub settled: u64,
    pub refused: u64,
    pub unanswered: u64,
    /// From the due time until the client has a saved preconfirmation that verifies.
    pub saved_ms: Percentiles,
    /// For those due within 50 ms of the last transaction that a slot saved.
    pub handoff_p99_ms: Option<f64>,
    /// The highest p99 among the gateways with a large enough sample.
    pub worst_gateway_p99_ms: Option<f64>,
    /// The longest time in which clients waited and none got a saved answer.
    pub longest_gap_ms: Option<u64>,
    /// From the due time until the lab held the block.
    pub settle_p99_s: Option<f64>,
    /// From the first saved answer until a running follower holds the entry, sampled.
    pub follower_lag_p99_ms: Option<f64>,
    /// From the second conflicting header until the last honest node in reach had a proof.
    pub proof_max_ms: Option<f64>,
    pub faults_fired: usize,
    /// Openings that rest on seals, after the settled log's first entry.
    pub takeovers: u64,
    pub slashed: BTreeSet<String>,
    /// Claims paid.
    pub compensated: u64,
    /// The baseline: bare probes along the shortest path of a save, before the traffic and beside it. The lower counts.
    pub floor_ms: FloorPercentiles,
    /// The longest run of quarter seconds, by due time, with a p99 over 100 ms.
    pub slow_spell_s: Option<f64>,
    /// Sound turns that ended on a closing, at most 250 ms early.
    pub turns_kept_percent: Option<f64>,
    /// Takeovers from a sound turn, or that passed over only sound turns.
    pub needless_takeovers: usize,
    /// Datagrams in and out of a slot's busiest leader or witness, between handoffs, in the median slot.
    pub duty_packets_per_s: Option<f64>,
    /// What the least served hog got saved while it sent.
    pub hog_saved_mbit_s: Option<f64>,
    /// The mean bytes sent to a follower for each saved byte, with the ledger's. Only wrapped nodes count lost ones.
    pub follower_wire_ratio: Option<f64>,
    /// The nodes' processor time for a million saved.
    pub cpu_s_per_million: Option<f64>,
    pub max_rss_mb: Option<f64>,
    pub warnings: Vec<String>,
    pub longest_gap_at_s: Option<f64>,
    /// For each gap of 50 ms or more, the p99 of those due in the second after it.
    pub recovery_p99_ms: Vec<Option<f64>>,
    pub retried: u64,
    /// Submissions whose signatures the gateways found good, for each saved transaction. Those of hogs count as checked only.
    pub checked_per_saved: Option<f64>,
    /// How many were ever refused, by reason.
    pub refusals: BTreeMap<String, u64>,
    /// The figures without the ten busiest senders.
    pub small_senders: SmallSenders,
    /// Saved promises that lost to their signer's rival fragment.
    pub saved_promises_lost: u64,
    /// The length of the settled log, and next how much of it all hosts together read from the ledger.
    pub entries_checked: u64,
    pub entries_from_ledger: u64,
    pub follower_lag_ms: Percentiles,
    pub followers: BTreeMap<Fate, Group>,
    /// This and the next are the mean follower's.
    pub follower_ledger_calls_per_s: Option<f64>,
    pub follower_ledger_mb: Option<f64>,
    /// How well the lab itself kept up. Lateness is part of every wait.
    pub send_lateness_ms: Percentiles,
    pub cost: BTreeMap<&'static str, Cost>,
    pub lab_cores: f64,
    /// This and the next are from the nodes' metrics.
    pub stages: BTreeMap<String, Stage>,
    pub network: BTreeMap<String, Traffic>,
    /// Datagrams that met a full queue on the scenario's lines.
    pub line_drops: u64,
    pub hosts: Vec<HostLoad>,
    /// Where the fifth of all waits around the median spent their time, and next the slowest 1%.
    pub typical: Breakdown,
    pub slowest: Breakdown,
    pub slots: Vec<SlotRow>,
    pub faults: Vec<FaultFired>,
    /// Each measured second, by due time. Its sizes are the largest among the first 16 nodes of each role.
    pub timeline: Vec<Second>,
    pub scenario: Scenario,
}

fn costs(sum: &Findings, seconds: f64) -> BTreeMap<&'static str, Cost> {
    let mut costs = BTreeMap::new();
    for node in &sum.usage {
        let none = Cost { nodes: 0, mean_cores: 0.0, max_cores: 0.0, max_rss_mb: 0.0 };
        let (cost, cores) = (costs.entry(node.role.name()).or_insert(none), node.cpu_s / seconds);
        cost.nodes += 1;
        cost.mean_cores += (cores - cost.mean_cores) / cost.nodes as f64;
        cost.max_cores = cost.max_cores.max(cores);
        cost.max_rss_mb = cost.max_rss_mb.max(node.max_rss_mb);
    }
    costs
}

fn slot_rows(sum: &Findings, scenario: &Scenario) -> Vec<SlotRow> {
    let row = |(slot, turn): (&Slot, &Turn)| {
        // The warm-up's last leader can still order the first measured transactions.
        let is_first = sum.turns.keys().next() == Some(slot);
        let mut waits = Histogram::default();
        sum.tally
            .by_slot
            .range(if is_first { Slot(0) } else { *slot }..=*slot)
            .for_each(|(_, of)| waits.merge(&of.waits));
        SlotRow {
            slot: *slot,
            at_s: turn.start_us as f64 / 1e6 - scenario.warmup_s,
            leader: turn.leader.clone(),
            ordered: waits.count(),
            p50: waits.quantile_ms(0.5),
            p99: waits.quantile_ms(0.99),
            closed: turn.closed,
            takeover: turn.takeover,
            duty_packets_per_s: sum.duty_packets_per_s.get(slot).map(|rate| rate.round()),
        }
    };
    sum.turns.iter().map(row).filter(|row| row.at_s < scenario.duration_s || row.ordered > 0).collect()
}

fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// The faults with their times in measured seconds.
pub fn faults_fired(history: &History, scenario: &Scenario) -> Vec<FaultFired> {
    let second = |run_us: u64| (run_us as f64 - scenario.measured().start as f64) / 1e6;
    let describe = |fired: &crate::faults::Fired| FaultFired {
        at_s: second(fired.at_us),
        ended_s: fired.ended_us.map(second),
        action: fired.action,
        target: fired.target.to_string(),
        nodes: fired.nodes.clone(),
        slot: fired.slot,
    };
    history.0.iter().map(describe).collect()
}

impl Report {
    pub fn new(parts: Vec<Part>) -> Result<Report> {
        let first = parts.first().context("there is no part to merge")?;
        ensure!(parts.iter().all(|part| part.version == Part::VERSION), "a part is of another version of the lab");
        ensure!(parts.iter().all(|part| part.chain == first.chain), "the parts are of different runs");
        let (scenario, cluster_size) = (first.scenario.clone(), first.cluster_size);
        let mut sum = add_up(parts);
        let distinct: BTreeSet<&String> = sum.usage.iter().map(|usage| &usage.node).collect();
        ensure!(distinct.len() == sum.usage.len(), "a part was given twice");
        let proof_us = judge(&mut sum, &scenario, cluster_size);
        let (tally, measured) = (&sum.tally, scenario.measured());
        let whole = tally.whole();
        let (offered, saved) = (whole.waits.count(), whole.waits.ended());

        let gateways = tally.by_gateway.values().filter(|waits| waits.count() >= GATEWAY_SAMPLE);
        let gateway_p99s: Option<Vec<f64>> = gateways.map(|waits| waits.quantile_ms(0.99)).collect();
        let gaps =
            tally.gaps().into_iter().filter(|gap| gap.end * 1000 > measured.start && gap.start * 1000 < measured.end);
        let gap = gaps.max_by_key(|gap| gap.end - gap.start);
        let lag = sum.lags.behind(&sum.saving);
        let settle_p99_s = |of: &SecondTally| of.settling.quantile_ms(0.99).map(|ms| ms / 1e3);
        let second = |second: u64| {
            let of = tally.by_second.get(&second).cloned().unwrap_or_default();
            let Percentiles { p50, p99, max, .. } = Percentiles::from(&of.waits);
            let start_us = measured.start + 1_000_000 * second;
            Second {
                second,
                offered: of.waits.count(),
                saved: of.waits.ended(),
                p50,
                p99,
                max,
                ever_refused: of.ever_refused,
                log_growth: sum.saving.growth(&(start_us..start_us + 1_000_000)),
                small_senders_p99: of.small_senders.quantile_ms(0.99),
                settle_p99_s: settle_p99_s(&of),
                sizes: sum.sizes.get(second as usize).cloned().unwrap_or_default(),
            }
        };
        let (small, cpu_s) = (&whole.small_senders, sum.usage.iter().map(|node| node.cpu_s).sum::<f64>());
        let owed_bytes = tally.saved_bytes * scenario.cluster.followers as u64;
        let per_follower = |all: f64| (scenario.cluster.followers > 0).then(|| all / scenario.cluster.followers as f64);
        Ok(Report {
            violations: sum.violations.clone(),
            stalled: sum.stalled.is_some(),
            offered,
            saved,
            settled: tally.settled,
            refused: tally.refused,
            unanswered: offered - saved - tally.refused,
            saved_ms: (&whole.waits).into(),
            handoff_p99_ms: tally.handoff.quantile_ms(0.99),
            worst_gateway_p99_ms: gateway_p99s.and_then(|p99s| p99s.into_iter().reduce(f64::max)),
            longest_gap_ms: (offered > 0).then(|| gap.as_ref().map_or(0, |gap| gap.end - gap.start)),
            settle_p99_s: settle_p99_s(&whole),
            follower_lag_p99_ms: lag.quantile_ms(0.99),
            proof_max_ms: proof_us.map(|micros| micros as f64 / 1e3),
            faults_fired: sum.history.0.len(),
            takeovers: sum.takeovers.len() as u64,
            slashed: sum.slashed.clone().unwrap_or_default(),
            compensated: sum.compensated,
            floor_ms: FloorPercentiles {
                p50: sum.floor.quantile_ms(0.5),
                p99: sum.floor.quantile_ms(0.99),
                before: (&sum.floor.before).into(),
                beside: (&sum.floor.beside).into(),
            },
            slow_spell_s: (offered > 0).then(|| tally.slow_spell_s()),
            turns_kept_percent: turns::kept_percent(&sum.turns, tally, &sum.history, &scenario),
            needless_takeovers: turns::needless_takeovers(&sum.turns, &sum.history),
            duty_packets_per_s: median(sum.duty_packets_per_s.values().map(|rate| rate.round())),
            hog_saved_mbit_s: tally.hog_saved_mbit_s(&scenario),
            follower_wire_ratio: (owed_bytes > 0).then(|| sum.follower_bytes as f64 / owed_bytes as f64),
            cpu_s_per_million: (saved > 0).then(|| cpu_s * 1e6 / saved as f64),
            max_rss_mb: sum.usage.iter().map(|node| node.max_rss_mb).reduce(f64::max).filter(|mb| *mb > 0.0),
            warnings: sum.stalled.iter().map(|why| format!("stalled: {why}")).chain(sum.warnings.clone()).collect(),
            longest_gap_at_s: gap.map(|gap| gap.start as f64 / 1e3 - scenario.warmup_s),
            recovery_p99_ms: tally.recoveries().map(|waits| waits.quantile_ms(0.99)).collect(),
            retried: tally.retried,
            checked_per_saved: (saved > 0).then(|| sum.metrics.submissions_checked() as f64 / saved as f64),
            refusals: tally.refusals.clone(),
            small_senders: SmallSenders {
                offered: small.count(),
                saved: small.ended(),
                p99_ms: small.quantile_ms(0.99),
            },
            saved_promises_lost: sum.saved_promises_lost,
            entries_checked: sum.entries_checked,
            entries_from_ledger: sum.entries_from_ledger,
            follower_lag_ms: (&lag).into(),
            followers: followers::groups(&sum, &scenario),
            follower_ledger_calls_per_s: per_follower(
                sum.metrics.followers_ledger_calls() as f64 / scenario.duration_s,
            ),
            follower_ledger_mb: per_follower(sum.metrics.bytes_followers_fetched() as f64 / 1e6),
            send_lateness_ms: (&sum.lateness).into(),
            cost: costs(&sum, scenario.duration_s),
            lab_cores: sum.lab_cpu_s / scenario.duration_s,
            stages: sum.metrics.stages(),
            network: sum.metrics.traffic(scenario.duration_s),
            line_drops: sum.line_drops,
            hosts: sum.hosts.clone(),
            typical: Breakdown::new(tally.samples.typical(), &sum.trace, &sum.turns),
            slowest: Breakdown::new(tally.samples.slowest_percent(), &sum.trace, &sum.turns),
            slots: slot_rows(&sum, &scenario),
            faults: faults_fired(&sum.history, &scenario),
            timeline: (0..scenario.duration_s.ceil() as u64).map(second).collect(),
            scenario,
        })
    }

    /// Writes `report.json`, `latency.svg`, `trends.svg` and `summary.txt`, and returns the summary.
    pub fn write(&self, dir: &Path) -> Result<String> {
        let summary = summary::summary(self);
        std::fs::create_dir_all(dir)?;
        std::fs::write(dir.join("latency.svg"), plot::plot(self))?;
        std::fs::write(dir.join("trends.svg"), trends::plot(self))?;
        std::fs::write(dir.join("summary.txt"), &summary)?;
        tidewater_node::write_json(&dir.join("report.json"), self)?;
        Ok(summary)
    }
}
