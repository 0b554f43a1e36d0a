//! The nodes' own account of stages and bytes, from `/metrics`. It explains figures; no verdict rests on it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Empty};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use serde::{Deserialize, Serialize};
use tidewater_node::Role;

use crate::cluster::Node;

const STAGES: &str = "tidewater_stage_seconds";
const SENT: &str = "tidewater_net_bytes_sent_total";
const PAYLOAD: &str = "tidewater_net_payload_bytes_sent_total";
const RECEIVED: &str = "tidewater_net_bytes_received_total";
const FROM_PEERS: &str = "tidewater_fetched_bytes_total";
const FETCHED: &str = "tidewater_ledger_fetched_bytes_total";
const LEDGER_CALLS: &str = "tidewater_ledger_calls_total";
const HOME_DEPTH: &str = "tidewater_relay_home_depth";
const CHECKED: &str = "tidewater_api_submitted_total";
const DATAGRAMS: [&str; 2] = ["tidewater_net_datagrams_sent_total", "tidewater_net_datagrams_received_total"];

/// Values by series, such as `name{label="value"}`.
type Series = BTreeMap<String, f64>;
/// By node: its role and its counters.
pub type Scrape = BTreeMap<String, (&'static str, Series)>;

/// How much the counters grew, summed by role.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Metrics(BTreeMap<String, Series>);

#[derive(Debug, PartialEq, Serialize)]
pub struct Stage {
    pub count: u64,
    pub mean_ms: f64,
    /// The upper bound of the bucket that holds it.
    pub p99_under_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Traffic {
    pub sent_mbit_s: f64,
    pub sent_per_payload_byte: Option<f64>,
    /// Answers to fetches.
    pub fetched_mbit_s: f64,
}

pub fn parse_metrics(text: &str) -> Series {
    let names = [
        STAGES,
        SENT,
        PAYLOAD,
        RECEIVED,
        FROM_PEERS,
        FETCHED,
        LEDGER_CALLS,
        HOME_DEPTH,
        CHECKED,
        DATAGRAMS[0],
        DATAGRAMS[1],
    ];
    let lines = text.lines().filter(|line| names.iter().any(|name| line.starts_with(name)));
    let series = lines.filter_map(|line| line.rsplit_once(' '));
    series.filter_map(|(series, value)| Some((series.to_owned(), value.parse().ok()?))).collect()
}

/// Whether a gateway feeds this follower in the stripe that it relays.
pub fn heads_a_tree(metrics: &Series) -> bool {
    metrics.get(HOME_DEPTH) == Some(&1.0)
}

fn label<'a>(series: &'a str, name: &str) -> Option<&'a str> {
    series.split_once(&format!("{name}=\""))?.1.split('"').next()
}

pub async fn scrape(nodes: impl IntoIterator<Item = &Node>) -> Scrape {
    let http = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let fetch = async |node: &Node| {
        let response = http.get(format!("http://{}/metrics", node.api).parse().ok()?).await.ok()?;
        Some(response.into_body().collect().await.ok()?.to_bytes())
    };
    let scrape = async |node: &Node| {
        let text = tokio::time::timeout(Duration::from_secs(1), fetch(node)).await.ok()??;
        Some((node.name.clone(), (node.role.name(), parse_metrics(&String::from_utf8_lossy(&text)))))
    };
    join_all(nodes.into_iter().map(scrape)).await.into_iter().flatten().collect()
}

impl Metrics {
    /// A node whose counters have gone back has restarted, and counts from then.
    pub fn between(first: &Scrape, last: &Scrape) -> Metrics {
        let mut metrics = Metrics::default();
        for (node, (role, after)) in last {
            let before = first.get(node).map(|(_, before)| before);
            let has_grown = |(series, value): (&String, _)| series == HOME_DEPTH || after.get(series) >= Some(value);
            let before = before.filter(|before| before.iter().all(has_grown));
            for (series, value) in after.iter().filter(|(series, _)| *series != HOME_DEPTH) {
                metrics.add(role, series, value - before.and_then(|before| before.get(series)).unwrap_or(&0.0));
            }
        }
        metrics
    }

    fn add(&mut self, role: &str, series: &str, growth: f64) {
        *self.0.entry(role.into()).or_default().entry(series.into()).or_default() += growth;
    }

    pub fn merge(&mut self, other: &Metrics) {
        for (role, counters) in &other.0 {
            counters.iter().for_each(|(series, growth)| self.add(role, series, *growth));
        }
    }

    fn sum(&self, role: Role, series: &str) -> u64 {
        self.0.get(role.name()).and_then(|counters| counters.get(series)).map_or(0, |growth| *growth as u64)
    }

    /// In and out.
    pub fn gateways_datagrams(&self) -> u64 {
        DATAGRAMS.iter().map(|series| self.sum(Role::Gateway, series)).sum()
    }

    /// Those whose signatures the gateways have checked and found good, repeats included.
    pub fn submissions_checked(&self) -> u64 {
        self.sum(Role::Gateway, CHECKED)
    }

    /// Stands in for the API's counter, which `simulate` does not run.
    pub fn add_submissions_checked(&mut self, count: u64) {
        self.add(Role::Gateway.name(), CHECKED, count as f64);
    }

    /// In datagrams.
    pub fn bytes_followers_received(&self) -> u64 {
        self.sum(Role::Follower, RECEIVED)
    }

    /// From the ledger.
    pub fn bytes_followers_fetched(&self) -> u64 {
        self.sum(Role::Follower, FETCHED)
    }

    pub fn followers_ledger_calls(&self) -> u64 {
        self.sum(Role::Follower, LEDGER_CALLS)
    }

    /// Stands in for the counters of the followers' links to the ledger, which `simulate` does not run.
    pub fn add_followers_use_of_ledger(&mut self, calls: u64, bytes: u64) {
        self.add(Role::Follower.name(), LEDGER_CALLS, calls as f64);
        self.add(Role::Follower.name(), FETCHED, bytes as f64);
    }

    /// Of the gateways.
    pub fn stages(&self) -> BTreeMap<String, Stage> {
        let part = |suffix: &'static str| {
            let all = self.0.get("gateway").into_iter().flatten();
            let matching =
                all.filter(move |(series, _)| series.strip_prefix(STAGES).is_some_and(|rest| rest.starts_with(suffix)));
            matching.filter_map(|(series, value)| Some((label(series, "stage")?, label(series, "le"), *value)))
        };
        let stage = |(name, _, count): (&str, _, f64)| {
            let seconds = part("_sum").find(|sum| sum.0 == name)?.2;
            let enough = part("_bucket").filter(|bucket| bucket.0 == name && bucket.2 >= 0.99 * count);
            let bounds = enough.filter_map(|bucket| bucket.1?.parse::<f64>().ok()).filter(|bound| bound.is_finite());
            let p99_under_ms = bounds.reduce(f64::min).map(|bound| bound * 1e3);
            Some((name.to_owned(), Stage { count: count as u64, mean_ms: seconds * 1e3 / count, p99_under_ms }))
        };
        part("_count").filter(|count| count.2 > 0.0).filter_map(stage).collect()
    }

    /// By role, for all its nodes together.
    pub fn traffic(&self, seconds: f64) -> BTreeMap<String, Traffic> {
        let traffic = |(role, counters): (&String, &Series)| {
            let (sent, payload) = (counters.get(SENT)?, counters.get(PAYLOAD).filter(|bytes| **bytes > 0.0));
            let sent_per_payload_byte = payload.map(|payload| sent / payload);
            let [sent_mbit_s, fetched_mbit_s] =
                [sent, counters.get(FROM_PEERS).unwrap_or(&0.0)].map(|bytes| bytes * 8.0 / 1e6 / seconds);
            Some((role.clone(), Traffic { sent_mbit_s, sent_per_payload_byte, fetched_mbit_s }))
        };
        self.0.iter().filter_map(traffic).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_count_only_what_happened_between_two_scrapes() {
        let scrape = |fast: u32, all: u32, seconds: f64| {
            let buckets = [("0.001", fast), ("0.004", all), ("+Inf", all)];
            let buckets = buckets.map(|(le, count)| format!("{STAGES}_bucket{{le=\"{le}\",stage=\"save\"}} {count}\n"));
            let totals = format!("{STAGES}_sum{{stage=\"save\"}} {seconds}\n{STAGES}_count{{stage=\"save\"}} {all}\n");
            Scrape::from([("g".into(), ("gateway", parse_metrics(&(totals + &buckets.concat()))))])
        };
        let stages = Metrics::between(&scrape(9000, 9000, 4.0), &scrape(9200, 9250, 4.5)).stages();
        assert_eq!(stages["save"], Stage { count: 250, mean_ms: 2.0, p99_under_ms: Some(4.0) });
    }
}
