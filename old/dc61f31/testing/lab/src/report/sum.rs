//! Adding up the hosts' parts, and the verdicts that need all of them.

use tidewater_node::Role;

use super::{Findings, Part};
use crate::{
    check::{Kind, check_deeds, check_liars, check_resumption},
    measure::Growth,
    observe::Sizes,
};

pub fn add_up(parts: Vec<Part>) -> Findings {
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
        sum.takeovers.extend(part.takeovers);
        sum.entries_from_ledger += part.entries_from_ledger;
        sum.entries_checked = sum.entries_checked.max(part.entries_checked);
        sum.usage.extend(part.usage);
        sum.sizes.resize_with(sum.sizes.len().max(part.sizes.len()), Sizes::default);
        sum.sizes.iter_mut().zip(&part.sizes).for_each(|(sum, part)| sum.merge(part));
        sum.lab_cpu_s += part.lab_cpu_s;
        sum.metrics.merge(&part.metrics);
        sum.floor.merge(&part.floor);
        // The host that read the log last knows the most.
        if part.turns.len() > sum.turns.len() {
            sum.turns = part.turns;
        }
        sum.trace.merge(part.trace);
        for (slot, rate) in part.duty_packets_per_s {
            sum.duty_packets_per_s.entry(slot).and_modify(|busiest| *busiest = busiest.max(rate)).or_insert(rate);
        }
        sum.follower_bytes += part.follower_bytes;
        sum.line_drops += part.line_drops;
        sum.hosts.extend(part.hosts);
    }
    sum.turns.iter_mut().for_each(|(slot, turn)| turn.takeover |= sum.takeovers.contains(slot));
    sum.saving = Growth::new(sightings, 0);
    sum
}

/// Applies the rules that span hosts, and returns the slowest proof's microseconds.
pub fn judge(sum: &mut Findings, cluster_size: usize) -> Option<u64> {
    let Findings { violations, warnings, history, noted, usage, tally, stalled, slashed, .. } = sum;
    if usage.len() < cluster_size {
        violations.add(Kind::HostMissing, || format!("the parts cover {} of {cluster_size} nodes", usage.len()));
    }
    warnings.extend(check_deeds(noted, history, violations));
    let observers: Vec<&str> = usage.iter().filter(|node| node.role != Role::Ledger).map(|node| &*node.node).collect();
    let slowest = check_liars(&noted.conflicts, &noted.proofs, slashed.as_ref(), &observers, history, violations);
    if stalled.is_some() {
        let waits = [
            Kind::Unsettled,
            Kind::SavingNotResumed,
            Kind::ClaimNotPaid,
            Kind::EquivocatorNotSlashed,
            Kind::FollowerBehind,
        ];
        violations.0.retain(|violation| !waits.contains(&violation.kind));
    }
    check_resumption(&tally.gaps(), history, stalled.is_some(), violations);
    slowest
}
