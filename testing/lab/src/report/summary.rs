//! The report as text.

use super::{FaultFired, Group, Percentiles, Report, SlotRow, median};
use crate::{observe::HostLoad, trace::Breakdown};

/// How many of the worst slots, and of the nodes at fault, are named.
const WORST: usize = 3;
/// At how many moments of a run the followers' missing bytes are shown.
const MOMENTS: usize = 20;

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

fn worst_slots(slots: &[SlotRow]) -> String {
    let mut slots: Vec<&SlotRow> = slots.iter().filter(|slot| slot.ordered > 0).collect();
    slots.sort_by(|a, b| b.p99.unwrap_or(f64::MAX).total_cmp(&a.p99.unwrap_or(f64::MAX)));
    let describe = |slot: &&SlotRow| format!("{} in slot {} of {}", figure(slot.p99), slot.slot, slot.leader);
    format!("p99 {}", slots.iter().take(WORST).map(describe).collect::<Vec<_>>().join(", "))
}

/// A line for the stages, and one for the nodes at fault.
fn breakdown(of: &Breakdown) -> [String; 2] {
    let stages = of.stage_percent.iter().map(|(stage, percent)| format!("{stage} {percent:.0}%  "));
    let nodes = of.at_fault.iter().take(WORST);
    [stages.collect(), nodes.map(|node| format!("{} ({}) {:.0}%  ", node.node, node.stage, node.percent)).collect()]
}

/// Nothing if none of the group fell behind.
fn catching_up(group: &Group) -> Vec<String> {
    let (rate, after, at) = (figure(group.catch_up_mb_s), figure(group.level_after_s), figure(group.level_at_s));
    let end = match (group.fell_behind, group.never_level) {
        (0, _) => return Vec::new(),
        (_, 0) => format!("level within {after} s, the last at {at} s"),
        (_, never) => format!("{never} were never level"),
    };
    let step = group.timeline.len().div_ceil(MOMENTS);
    let missing = group.timeline.iter().step_by(step).map(|second| second.missing_p50_mb);
    let missing = missing.map(|mb| mb.map_or(" -".into(), |mb| format!(" {mb:.0}")));
    vec![
        format!("{} fell behind, and took in {rate} MB/s; {end}", group.fell_behind),
        format!("MB that the median one lacked, every {step} s:{}", missing.collect::<String>()),
    ]
}

fn hosts(hosts: &[HostLoad]) -> String {
    let spread = |percent: fn(&HostLoad) -> f64| {
        let (median, most) = (median(hosts.iter().map(percent)), hosts.iter().map(percent).reduce(f64::max));
        format!("{}% (most {}%)", figure(median), figure(most))
    };
    let drops: u64 = hosts.iter().map(|host| host.socket_drops + host.interface_drops).sum();
    let (busy, stolen) = (spread(|host| host.busy_percent), spread(|host| host.stolen_percent));
    format!("{} x busy {busy}, stolen {stolen}; {drops} packets dropped", hosts.len())
}

pub fn summary(report: &Report) -> String {
    let Report { offered, saved, settled, refused, unanswered, retried, takeovers, compensated, .. } = report;
    let mut lines = Vec::new();
    let mut row = |label: &str, text: String| lines.push(format!("{label:<15}{text}"));
    let outcomes = format!("{saved} saved, {settled} settled, {refused} refused, {unanswered} unanswered");
    let checked = figure(report.checked_per_saved);
    row("transactions", format!("{offered} offered: {outcomes}; {retried} retried; {checked} checked for each saved"));
    if !report.refusals.is_empty() {
        let small = &report.small_senders;
        row("refused once", report.refusals.iter().map(|(why, count)| format!("{why} {count}  ")).collect());
        row("small senders", format!("{} of {} saved, p99 {} ms", small.saved, small.offered, figure(small.p99_ms)));
    }
    row("saved, ms", percentiles(&report.saved_ms));
    let (handoff, worst) = (figure(report.handoff_p99_ms), figure(report.worst_gateway_p99_ms));
    row("", format!("p99 near a handoff {handoff}, at the worst gateway {worst}"));
    let (floor, spell) = (&report.floor_ms, figure(report.slow_spell_s));
    row("floor, ms", format!("p50 {}  p99 {}", figure(floor.p50), figure(floor.p99)));
    row("worst slots", format!("{}; longest slow spell {spell} s", worst_slots(&report.slots)));
    row("typical, ms", report.typical.stage_ms.iter().map(|(stage, ms)| format!("{stage} {ms:.1}  ")).collect());
    let [stages, at_fault] = breakdown(&report.slowest);
    row("slowest 1%", stages);
    row("at fault", at_fault);
    let (kept, packets) = (figure(report.turns_kept_percent), figure(report.duty_packets_per_s));
    row("turns", format!("{kept}% kept; {packets} datagrams a second on duty; {} dropped by lines", report.line_drops));
    if report.hog_saved_mbit_s.is_some() {
        row("hogs", format!("the least served got {} Mbit/s saved", figure(report.hog_saved_mbit_s)));
    }
    let gap = report.longest_gap_ms.map_or("null".into(), |ms| ms.to_string());
    let (gap_at, needless) = (figure(report.longest_gap_at_s), report.needless_takeovers);
    row("longest gap", format!("{gap} ms, at {gap_at} s; {takeovers} takeovers, {needless} needless"));
    if !report.recovery_p99_ms.is_empty() {
        let p99s: Vec<String> = report.recovery_p99_ms.iter().map(|p99| figure(*p99)).collect();
        row("", format!("p99 in the second after each recovery {}", p99s.join(" ")));
    }
    row("settled", format!("p99 {} s; {} entries checked", figure(report.settle_p99_s), report.entries_checked));
    if report.follower_lag_ms.p50.is_some() {
        let (lag, ratio) = (percentiles(&report.follower_lag_ms), figure(report.follower_wire_ratio));
        row("lag, ms", format!("{lag}; a follower is sent {ratio} times the log"));
        let (calls, mb) = (figure(report.follower_ledger_calls_per_s), figure(report.follower_ledger_mb));
        row("", format!("each calls the ledger {calls} times a second, and has read {mb} MB there"));
    }
    for (fate, group) in report.followers.iter().filter(|(_, of)| of.fell_behind > 0 || report.followers.len() > 1) {
        row(
            &format!("{fate:?}").to_lowercase(),
            format!("{} followers: lag {}", group.nodes, percentiles(&group.lag_ms)),
        );
        catching_up(group).into_iter().for_each(|line| row("", line));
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
        let mut text = format!("{} x {mean:.3} cores (most {max:.2})", cost.nodes);
        if rss > 0.0 {
            text += &format!(", at most {rss:.0} MB");
        }
        if let Some(traffic) = report.network.get(*role) {
            let (sent, ratio) = (traffic.sent_mbit_s / cost.nodes as f64, figure(traffic.sent_per_payload_byte));
            text += &format!("; each sends {sent:.1} Mbit/s, {ratio} bytes for a byte of payload");
        }
        row(role, text);
    }
    if !report.hosts.is_empty() {
        row("hosts", hosts(&report.hosts));
    }
    row("lab", format!("{:.2} cores; sends late by (ms) {}", report.lab_cores, percentiles(&report.send_lateness_ms)));
    super::trends::lines(report).into_iter().for_each(|line| row("by tenths", line));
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
        ("floor_p99_ms", report.floor_ms.p99),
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
