//! The report as text.

use super::{FaultFired, Percentiles, Report};

/// About three digits, or `null`.
fn figure(value: Option<f64>) -> String {
    value.map_or("null".into(), |value| format!("{value:.*}", usize::from(value < 100.0) + usize::from(value < 10.0)))
}

fn percentiles(of: &Percentiles) -> String {
    format!("p50 {}  p99 {}  p99.9 {}  max {}", figure(of.p50), figure(of.p99), figure(of.p999), figure(of.max))
}

impl FaultFired {
    pub fn describe(&self) -> String {
        let nodes = if self.nodes.len() > 6 { format!("{} nodes", self.nodes.len()) } else { self.nodes.join(" ") };
        format!("{} {}: {nodes}", self.action, self.target)
    }
}

pub fn summary(report: &Report) -> String {
    let Report { offered, saved, settled, refused, unanswered, retried, takeovers, compensated, .. } = report;
    let mut lines = Vec::new();
    let mut row = |label: &str, text: String| lines.push(format!("{label:<15}{text}"));
    let outcomes = format!("{saved} saved, {settled} settled, {refused} refused, {unanswered} unanswered");
    row("transactions", format!("{offered} offered: {outcomes}; {retried} retried"));
    if !report.refusals.is_empty() {
        let small = &report.small_senders;
        row("refused once", report.refusals.iter().map(|(why, count)| format!("{why} {count}  ")).collect());
        row("small senders", format!("{} of {} saved, p99 {} ms", small.saved, small.offered, figure(small.p99_ms)));
    }
    row("saved, ms", percentiles(&report.saved_ms));
    let (handoff, worst) = (figure(report.handoff_p99_ms), figure(report.worst_gateway_p99_ms));
    row("", format!("p99 near a handoff {handoff}, at the worst gateway {worst}"));
    let gap = report.longest_gap_ms.map_or("null".into(), |ms| ms.to_string());
    row("longest gap", format!("{gap} ms, at {} s; {takeovers} takeovers", figure(report.longest_gap_at_s)));
    row("settled", format!("p99 {} s; {} entries checked", figure(report.settle_p99_s), report.entries_checked));
    if report.follower_lag_ms.p50.is_some() {
        row("lag, ms", percentiles(&report.follower_lag_ms));
    }
    if report.scenario.has_liars() {
        let (proof, lost) = (figure(report.proof_max_ms), report.saved_promises_lost);
        let claims = format!("{compensated} claims paid; {lost} saved promises lost to a rival");
        row("liars", format!("slashed {:?}; slowest proof {proof} ms; {claims}", report.slashed));
    }
    for (name, stage) in &report.stages {
        let (mean, p99) = (figure(Some(stage.mean_ms)), figure(stage.p99_under_ms));
        row(&format!("stage {name}"), format!("mean {mean} ms, p99 under {p99} ms, {} times", stage.count));
    }
    for (role, cost) in &report.cost {
        let (mean, max, rss) = (cost.mean_cores, cost.max_cores, cost.max_rss_mb);
        let mut text = format!("{} x {mean:.3} cores (most {max:.2}), at most {rss:.0} MB", cost.nodes);
        if let Some(traffic) = report.network.get(*role) {
            let (sent, ratio) = (traffic.sent_mbit_s / cost.nodes as f64, figure(traffic.sent_per_payload_byte));
            text += &format!("; each sends {sent:.1} Mbit/s, {ratio} bytes for a byte of payload");
        }
        row(role, text);
    }
    row("lab", format!("{:.2} cores; sends late by (ms) {}", report.lab_cores, percentiles(&report.send_lateness_ms)));
    for fault in &report.faults {
        let end = fault.ended_s.map_or("for good".into(), |end| format!("until {end:.2}"));
        row("fault", format!("{:.3} s {end}, in slot {}: {}", fault.at_s, fault.slot, fault.describe()));
    }
    report.warnings.iter().take(10).for_each(|warning| row("warning", warning.clone()));
    for violation in &report.violations.0 {
        row("VIOLATION", format!("{} ({} times)", violation.kind, violation.count));
        violation.evidence.iter().take(3).for_each(|evidence| row("", evidence.clone()));
    }
    let figures = [
        ("p50_ms", report.saved_ms.p50),
        ("p99_ms", report.saved_ms.p99),
        ("p999_ms", report.saved_ms.p999),
        ("handoff_p99_ms", report.handoff_p99_ms),
        ("settle_p99_s", report.settle_p99_s),
        ("lag_p99_ms", report.follower_lag_p99_ms),
        ("proof_max_ms", report.proof_max_ms),
        ("cpu_s_per_million", report.cpu_s_per_million),
        ("max_rss_mb", report.max_rss_mb),
    ];
    let figures = figures.map(|(name, value)| format!("{name}={}", figure(value))).join(" ");
    let verdict = format!("violations={} stalled={}", report.violations.0.len(), report.stalled);
    lines.push(format!("{verdict} offered={offered} saved={saved} refused={refused} gap_ms={gap} {figures}\n"));
    lines.join("\n")
}
