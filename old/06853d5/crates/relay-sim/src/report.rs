//! What a run measured, over the nodes that did not fail.

use std::fmt;

use serde::Serialize;

use crate::{Case, MS};

/// From publishing to delivery. A percentile that falls on a missed bundle is infinite.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Lag {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub missed_percent: f64,
}

impl Lag {
    pub(crate) fn new(mut micros: Vec<u64>, expected: usize) -> Lag {
        if expected == 0 {
            return Lag { p50_ms: 0.0, p99_ms: 0.0, missed_percent: 0.0 };
        }
        micros.sort_unstable();
        let at =
            |percent: usize| micros.get(expected * percent / 100).map_or(f64::INFINITY, |at| *at as f64 / MS as f64);
        let missed_percent = 100.0 * expected.saturating_sub(micros.len()) as f64 / expected as f64;
        Lag { p50_ms: at(50), p99_ms: at(99), missed_percent }
    }
}

/// A node's bytes, control messages included, as a multiple of the bytes published. The transport's coding is extra.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Traffic {
    pub mean: f64,
    pub max: f64,
}

impl Traffic {
    pub(crate) fn new(each: impl Iterator<Item = u64>, stream: usize) -> Traffic {
        let each: Vec<f64> = each.map(|bytes| bytes as f64 / stream as f64).collect();
        Traffic {
            mean: each.iter().fold(0.0, |sum, one| sum + one) / each.len().max(1) as f64,
            max: each.into_iter().fold(0.0, f64::max),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub case: Case,
    pub follower_lag: Lag,
    pub gateway_lag: Lag,
    /// Deliveries that were repeats, or not what was published.
    pub wrong_deliveries: usize,
    pub follower_sent: Traffic,
    pub follower_received: Traffic,
    /// Messages that a follower receives for each bundle, on average.
    pub follower_messages: f64,
    /// What a gateway sends, without what it sends in publishing.
    pub gateway_sent: Traffic,
    /// What publishing makes the leader send, to its own followers too.
    pub leader_sent: f64,
    /// The most followers between a gateway and a follower at the end.
    pub depth: usize,
    /// The fewest samples of sound nodes that any follower is in at the end.
    pub least_sampled: usize,
    /// The hops that a flood over the last peer samples takes, and the sound nodes that it never reaches.
    pub flood_hops: usize,
    pub flood_unreached: usize,
}

impl Report {
    /// The head of a Markdown table whose rows are reports.
    pub const HEAD: &str = "| Followers | Fault | Lag p50 ms | Lag p99 ms | Missed % | Sent mean | Sent max | Received | \
        Messages | Depth | Gateway p99 ms | Gateway missed % | Gateway sent max | Leader sent | Least sampled | \
        Flood hops | Unreached |\n|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|";
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { case, follower_lag: lag, follower_sent: sent, gateway_lag, .. } = self;
        write!(f, "| {} | {:?} | {:.0} | {:.0} ", case.followers, case.fault, lag.p50_ms, lag.p99_ms)?;
        write!(f, "| {:.3} | {:.2} | {:.2} ", lag.missed_percent, sent.mean, sent.max)?;
        write!(f, "| {:.2} | {:.1} | {} ", self.follower_received.mean, self.follower_messages, self.depth)?;
        write!(f, "| {:.0} | {:.3} | {:.2} ", gateway_lag.p99_ms, gateway_lag.missed_percent, self.gateway_sent.max)?;
        write!(
            f,
            "| {:.2} | {} | {} | {} |",
            self.leader_sent, self.least_sampled, self.flood_hops, self.flood_unreached
        )
    }
}
