//! `report.json`: the hosts' parts added up, and the verdicts that need all of them.

mod part;
mod plot;
mod summary;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, ensure};
pub use part::{Findings, Part};
use serde::Serialize;
use tidewater_node::Role;

use crate::{
    check::{Kind, Violations, check_deeds, check_liars},
    faults::History,
    measure::{Growth, Histogram},
    observe::{Stage, Traffic},
    record::PATIENCE_US,
    scenario::{Action, Scenario},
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
}

#[derive(Debug, Serialize)]
pub struct FaultFired {
    pub at_s: f64,
    pub ended_s: Option<f64>,
    pub action: Action,
    pub target: String,
    pub nodes: Vec<String>,
    pub slot: u64,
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

/// docs/lab.md describes the fields.
#[derive(Debug, Serialize)]
pub struct Report {
    pub violations: Violations,
    pub stalled: bool,
    pub offered: u64,
    pub saved: u64,
    pub settled: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub saved_ms: Percentiles,
    pub handoff_p99_ms: Option<f64>,
    pub worst_gateway_p99_ms: Option<f64>,
    pub longest_gap_ms: Option<u64>,
    pub settle_p99_s: Option<f64>,
    pub follower_lag_p99_ms: Option<f64>,
    pub proof_max_ms: Option<f64>,
    pub faults_fired: usize,
    pub takeovers: u64,
    pub slashed: BTreeSet<String>,
    pub compensated: u64,
    pub cpu_s_per_million: Option<f64>,
    pub max_rss_mb: Option<f64>,
    pub warnings: Vec<String>,
    pub longest_gap_at_s: Option<f64>,
    pub retried: u64,
    pub refusals: BTreeMap<String, u64>,
    pub small_senders: SmallSenders,
    pub saved_promises_lost: u64,
    pub entries_checked: u64,
    pub follower_lag_ms: Percentiles,
    pub send_lateness_ms: Percentiles,
    pub cost: BTreeMap<&'static str, Cost>,
    pub lab_cores: f64,
    pub stages: BTreeMap<String, Stage>,
    pub network: BTreeMap<String, Traffic>,
    pub faults: Vec<FaultFired>,
    pub timeline: Vec<Second>,
    pub scenario: Scenario,
}

fn add_up(parts: Vec<Part>) -> Findings {
    let (mut sum, mut sightings) = (Findings::default(), Vec::new());
    for Part { findings: part, .. } in parts {
        sum.violations.merge(&part.violations);
        sum.warnings.extend(part.warnings);
        sum.stalled = sum.stalled.or(part.stalled);
        sum.history.merge(&part.history);
        sum.tally = sum.tally.merged(&part.tally);
        sum.lateness.merge(&part.lateness);
        sightings.extend(part.saving.0);
        sum.lags.0.extend(part.lags.0);
        sum.noted.merge(part.noted);
        for (height, hash) in part.blocks {
            if let Some(other) = sum.blocks.insert(height, hash).filter(|other| *other != hash) {
                sum.violations.add(Kind::ReadersDisagree, || format!("block {height} is both {other} and {hash}"));
            }
        }
        if let Some(slashed) = part.slashed {
            sum.slashed.get_or_insert_default().extend(slashed);
        }
        sum.compensated += part.compensated;
        sum.saved_promises_lost += part.saved_promises_lost;
        sum.takeovers = sum.takeovers.max(part.takeovers);
        sum.entries_checked = sum.entries_checked.max(part.entries_checked);
        sum.usage.extend(part.usage);
        sum.lab_cpu_s += part.lab_cpu_s;
        sum.metrics.merge(&part.metrics);
    }
    sum.saving = Growth::new(sightings, 0);
    sum
}

/// Applies the rules that span hosts, and returns the slowest proof's microseconds.
fn judge(sum: &mut Findings, cluster_size: usize) -> Option<u64> {
    let Findings { violations, warnings, history, noted, usage, tally, stalled, slashed, .. } = sum;
    if usage.len() < cluster_size {
        violations.add(Kind::HostMissing, || format!("the parts cover {} of {cluster_size} nodes", usage.len()));
    }
    warnings.extend(check_deeds(noted, history, violations));
    if let Some(healed_ms) = history.last_change_us().map(|at_us| at_us / 1000)
        && let Some(gap) = tally.gaps().iter().find(|gap| gap.end > gap.start.max(healed_ms) + PATIENCE_US / 1000)
    {
        let evidence = || format!("nothing was saved in {gap:?} ms of the run; the last fault ended at {healed_ms}");
        violations.add(Kind::SavingNotResumed, evidence);
    }
    let observers: Vec<&str> = usage.iter().filter(|node| node.role != Role::Ledger).map(|node| &*node.node).collect();
    let slowest = check_liars(&noted.conflicts, &noted.proofs, slashed.as_ref(), &observers, history, violations);
    if stalled.is_some() {
        let waits = [Kind::Unsettled, Kind::SavingNotResumed, Kind::ClaimNotPaid, Kind::EquivocatorNotSlashed];
        violations.0.retain(|violation| !waits.contains(&violation.kind));
    }
    slowest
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
        let proof_us = judge(&mut sum, cluster_size);
        let (tally, measured) = (&sum.tally, scenario.measured());
        let (offered, saved) = (tally.waits.count(), tally.waits.ended());

        let gateways = tally.by_gateway.values().filter(|waits| waits.count() >= GATEWAY_SAMPLE);
        let gateway_p99s: Option<Vec<f64>> = gateways.map(|waits| waits.quantile_ms(0.99)).collect();
        let gaps =
            tally.gaps().into_iter().filter(|gap| gap.end * 1000 > measured.start && gap.start * 1000 < measured.end);
        let gap = gaps.max_by_key(|gap| gap.end - gap.start);
        let lag = sum.lags.behind(&sum.saving);
        let second = |second: u64| {
            let waits = tally.by_second.get(&second).cloned().unwrap_or_default();
            let Percentiles { p50, p99, max, .. } = Percentiles::from(&waits);
            Second { second, offered: waits.count(), saved: waits.ended(), p50, p99, max }
        };
        let (small, cpu_s) = (&tally.small_senders, sum.usage.iter().map(|node| node.cpu_s).sum::<f64>());
        Ok(Report {
            violations: sum.violations.clone(),
            stalled: sum.stalled.is_some(),
            offered,
            saved,
            settled: tally.settled,
            refused: tally.refused,
            unanswered: offered - saved - tally.refused,
            saved_ms: (&tally.waits).into(),
            handoff_p99_ms: tally.handoff.quantile_ms(0.99),
            worst_gateway_p99_ms: gateway_p99s.and_then(|p99s| p99s.into_iter().reduce(f64::max)),
            longest_gap_ms: (offered > 0).then(|| gap.as_ref().map_or(0, |gap| gap.end - gap.start)),
            settle_p99_s: tally.settling.quantile_ms(0.99).map(|ms| ms / 1e3),
            follower_lag_p99_ms: lag.quantile_ms(0.99),
            proof_max_ms: proof_us.map(|micros| micros as f64 / 1e3),
            faults_fired: sum.history.0.len(),
            takeovers: sum.takeovers,
            slashed: sum.slashed.clone().unwrap_or_default(),
            compensated: sum.compensated,
            cpu_s_per_million: (saved > 0).then(|| cpu_s * 1e6 / saved as f64),
            max_rss_mb: sum.usage.iter().map(|node| node.max_rss_mb).reduce(f64::max),
            warnings: sum.stalled.iter().map(|why| format!("stalled: {why}")).chain(sum.warnings.clone()).collect(),
            longest_gap_at_s: gap.map(|gap| gap.start as f64 / 1e3 - scenario.warmup_s),
            retried: tally.retried,
            refusals: tally.refusals.clone(),
            small_senders: SmallSenders {
                offered: small.count(),
                saved: small.ended(),
                p99_ms: small.quantile_ms(0.99),
            },
            saved_promises_lost: sum.saved_promises_lost,
            entries_checked: sum.entries_checked,
            follower_lag_ms: (&lag).into(),
            send_lateness_ms: (&sum.lateness).into(),
            cost: costs(&sum, scenario.duration_s),
            lab_cores: sum.lab_cpu_s / scenario.duration_s,
            stages: sum.metrics.stages(),
            network: sum.metrics.traffic(scenario.duration_s),
            faults: faults_fired(&sum.history, &scenario),
            timeline: (0..scenario.duration_s.ceil() as u64).map(second).collect(),
            scenario,
        })
    }

    /// Writes `report.json`, `latency.svg` and `summary.txt`, and returns the summary.
    pub fn write(&self, dir: &Path) -> Result<String> {
        let summary = summary::summary(self);
        std::fs::create_dir_all(dir)?;
        std::fs::write(dir.join("latency.svg"), plot::plot(self))?;
        std::fs::write(dir.join("summary.txt"), &summary)?;
        tidewater_node::write_json(&dir.join("report.json"), self)?;
        Ok(summary)
    }
}
