//! Scenario files: a cluster, a network, traffic and faults.

mod fault;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
pub use fault::{Action, Fault, Firing, Target};
use serde::{Deserialize, Serialize};
use tidewater_rules::{MAX_GATEWAYS, MAX_PAYLOAD_BYTES, MIN_GATEWAYS};

/// All traffic is signed beforehand and kept in memory.
const MAX_TRAFFIC_BYTES: f64 = 64e9;
const MAX_SECONDS: f64 = 86_400.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default = "default_seed")]
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default = "default_warmup")]
    pub warmup_s: f64,
    #[serde(default)]
    pub cluster: Size,
    #[serde(default)]
    pub network: Network,
    pub traffic: Traffic,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub genesis: GenesisSettings,
    /// Laid over every node's configuration file.
    #[serde(default)]
    pub node: toml::Table,
}

fn default_seed() -> u64 {
    1
}

fn default_warmup() -> f64 {
    4.0
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Size {
    pub gateways: usize,
    pub followers: usize,
    pub ledger_replicas: usize,
    pub zones: usize,
    /// Gateways that run from the start, and are registered only by a `join`.
    pub spare_gateways: usize,
}

impl Default for Size {
    fn default() -> Size {
        Size { gateways: 64, followers: 0, ledger_replicas: 3, zones: 4, spare_gateways: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "zone_rtt_ms must be a number or a matrix of numbers")]
pub enum RoundTrips {
    /// Between any two zones. There is no delay inside a zone.
    Uniform(f64),
    Matrix(Vec<Vec<f64>>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub zone_rtt_ms: RoundTrips,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    pub loss_burst: f64,
    pub duplicate_percent: f64,
    pub reorder_percent: f64,
    pub datagram_bytes: usize,
    pub clock_skew_ms: f64,
}

impl Default for Network {
    fn default() -> Network {
        Network {
            zone_rtt_ms: RoundTrips::Uniform(0.0),
            jitter_ms: 0.0,
            loss_percent: 0.0,
            loss_burst: 1.0,
            duplicate_percent: 0.0,
            reorder_percent: 0.0,
            datagram_bytes: 1200,
            clock_skew_ms: 0.0,
        }
    }
}

impl Network {
    pub fn round_trip(&self, from_zone: usize, to_zone: usize) -> Duration {
        millis(match &self.zone_rtt_ms {
            RoundTrips::Uniform(_) if from_zone == to_zone => 0.0,
            RoundTrips::Uniform(ms) => *ms,
            RoundTrips::Matrix(rows) => rows[from_zone][to_zone],
        })
    }

    pub fn longest_round_trip(&self) -> Duration {
        millis(self.round_trips().into_iter().fold(0.0, f64::max) + self.jitter_ms)
    }

    fn round_trips(&self) -> Vec<f64> {
        match &self.zone_rtt_ms {
            RoundTrips::Uniform(ms) => vec![*ms],
            RoundTrips::Matrix(rows) => rows.concat(),
        }
    }

    fn is_perfect(&self) -> bool {
        let harms = [self.loss_percent, self.duplicate_percent, self.reorder_percent, self.clock_skew_ms];
        self.longest_round_trip().is_zero() && harms == [0.0; 4]
    }
}

pub fn millis(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

pub fn micros(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    /// From which measured second, and transactions a second.
    pub rate: Vec<(f64, f64)>,
    pub accounts: u32,
    pub sender_zipf: f64,
    pub gateway_zipf: f64,
    /// Size and share.
    pub payload_bytes: Vec<(usize, f64)>,
    pub resend_percent: f64,
    pub invalid_percent: f64,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic {
            rate: Vec::new(),
            accounts: 3_000_000,
            sender_zipf: 1.0,
            gateway_zipf: 0.8,
            payload_bytes: vec![(48, 0.6), (96, 0.35), (400, 0.05)],
            resend_percent: 0.0,
            invalid_percent: 0.0,
        }
    }
}

/// Settings of the genesis file that differ from its defaults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisSettings {
    pub block_ms: Option<u64>,
    pub epoch_slots: Option<u64>,
    pub lookahead_slots: Option<u64>,
    pub grace_ms: Option<u64>,
    pub claim_blocks: Option<u64>,
}

/// A stretch of run time, which starts with the warm-up, at one rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    pub from_us: u64,
    pub to_us: u64,
    pub rate: f64,
}

impl Scenario {
    /// Reads a file and applies overrides of the form `KEY=VALUE`.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Scenario> {
        let text = tidewater_node::read_text(path)?;
        Scenario::parse(&text, overrides).with_context(|| format!("bad scenario {}", path.display()))
    }

    pub fn parse(text: &str, overrides: &[String]) -> Result<Scenario> {
        let mut table: toml::Table = text.parse()?;
        for setting in overrides {
            overlay(&mut table, &parse_override(setting)?);
        }
        let scenario: Scenario = table.try_into()?;
        scenario.validate()?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        let (size, network, traffic) = (&self.cluster, &self.network, &self.traffic);
        within("duration_s", self.duration_s, 0.001, MAX_SECONDS)?;
        within("warmup_s", self.warmup_s, 0.0, MAX_SECONDS)?;
        within("cluster.gateways", size.gateways as f64, MIN_GATEWAYS as f64, MAX_GATEWAYS as f64)?;
        within("cluster.spare_gateways", size.spare_gateways as f64, 0.0, (MAX_GATEWAYS - size.gateways) as f64)?;
        within("cluster.followers", size.followers as f64, 0.0, 60_000.0)?;
        within("cluster.ledger_replicas", size.ledger_replicas as f64, 1.0, 9.0)?;
        within("cluster.zones", size.zones as f64, 1.0, MAX_GATEWAYS as f64)?;
        if let RoundTrips::Matrix(rows) = &network.zone_rtt_ms {
            let square = rows.len() == size.zones && rows.iter().all(|row| row.len() == size.zones);
            ensure!(square, "network.zone_rtt_ms must have a row and a column for each of the {} zones", size.zones);
        }
        network.round_trips().into_iter().try_for_each(|ms| within("network.zone_rtt_ms", ms, 0.0, 60_000.0))?;
        within("network.jitter_ms", network.jitter_ms, 0.0, 60_000.0)?;
        within("network.loss_percent", network.loss_percent, 0.0, 100.0)?;
        within("network.loss_burst", network.loss_burst, 1.0, 1e6)?;
        within("network.duplicate_percent", network.duplicate_percent, 0.0, 100.0)?;
        within("network.reorder_percent", network.reorder_percent, 0.0, 100.0)?;
        within("network.clock_skew_ms", network.clock_skew_ms, 0.0, MAX_SECONDS * 1e3)?;
        ensure!(!traffic.rate.is_empty(), "traffic.rate is required, with at least one step");
        ensure!(traffic.rate.is_sorted_by(|a, b| a.0 < b.0), "the steps of traffic.rate must be in order of time");
        for (from, rate) in &traffic.rate {
            within("a second in traffic.rate", *from, 0.0, MAX_SECONDS)?;
            within("a rate in traffic.rate", *rate, 0.0, 1e7)?;
        }
        ensure!(traffic.accounts > 0, "traffic.accounts must be above 0");
        within("traffic.sender_zipf", traffic.sender_zipf, 0.0, 100.0)?;
        within("traffic.gateway_zipf", traffic.gateway_zipf, 0.0, 100.0)?;
        for (bytes, share) in &traffic.payload_bytes {
            within("a size in traffic.payload_bytes", *bytes as f64, 0.0, MAX_PAYLOAD_BYTES as f64)?;
            within("a share in traffic.payload_bytes", *share, 0.0, 1e9)?;
        }
        let shares: f64 = traffic.payload_bytes.iter().map(|(_, share)| share).sum();
        ensure!(shares > 0.0, "traffic.payload_bytes needs a share above 0");
        within("traffic.resend_percent", traffic.resend_percent, 0.0, 100.0)?;
        within("traffic.invalid_percent", traffic.invalid_percent, 0.0, 10_000.0)?;
        let bytes = self.transactions() * (self.mean_payload_bytes() + 300.0);
        ensure!(bytes <= MAX_TRAFFIC_BYTES, "the traffic needs {:.0} GB of memory; the limit is 64", bytes / 1e9);
        for (n, fault) in self.faults.iter().enumerate() {
            fault.validate().with_context(|| format!("in fault {}", n + 1))?;
        }
        fault::spare_the_ledger(self)
    }

    pub fn mean_payload_bytes(&self) -> f64 {
        let sizes = &self.traffic.payload_bytes;
        sizes.iter().map(|(bytes, share)| *bytes as f64 * share).sum::<f64>() / sizes.iter().map(|s| s.1).sum::<f64>()
    }

    /// How many transactions to expect, the invalid ones included.
    pub fn transactions(&self) -> f64 {
        let valid: f64 = self.steps().iter().map(|step| (step.to_us - step.from_us) as f64 / 1e6 * step.rate).sum();
        valid * (1.0 + self.traffic.invalid_percent / 100.0)
    }

    /// Measured time, in microseconds of run time.
    pub fn measured(&self) -> std::ops::Range<u64> {
        micros(self.warmup_s)..micros(self.warmup_s + self.duration_s)
    }

    /// The warm-up at the first rate, and then the steps that fall in measured time.
    pub fn steps(&self) -> Vec<Step> {
        let (measured, rates) = (self.measured(), &self.traffic.rate);
        let start =
            |n: usize| rates.get(n).map_or(measured.end, |step| measured.end.min(measured.start + micros(step.0)));
        let warmup = Step { from_us: 0, to_us: measured.start, rate: rates[0].1 };
        let steps = (0..rates.len()).map(|n| Step { from_us: start(n), to_us: start(n + 1), rate: rates[n].1 });
        [warmup].into_iter().chain(steps).filter(|step| step.from_us < step.to_us).collect()
    }

    /// Whether the nodes have to be wrapped, or can be the `tidewater` program itself.
    pub fn needs_injection(&self) -> bool {
        !self.network.is_perfect() || self.faults.iter().any(|fault| fault.action.needs_injection())
    }

    pub fn has_liars(&self) -> bool {
        self.faults.iter().any(|fault| fault.action.is_lie())
    }

    pub fn has_action(&self, action: Action) -> bool {
        self.faults.iter().any(|fault| fault.action == action)
    }
}

fn within(key: &str, value: f64, least: f64, most: f64) -> Result<()> {
    ensure!((least..=most).contains(&value), "{key} must be from {least} to {most}, not {value}");
    Ok(())
}

/// `KEY` is a dotted path or one of a few short names.
fn parse_override(setting: &str) -> Result<toml::Table> {
    let Some((key, value)) = setting.split_once('=') else { bail!("--set {setting} is not of the form KEY=VALUE") };
    let (key, value) = match key.trim() {
        "rate" | "traffic.rate" if !value.contains('[') => ("traffic.rate", format!("[[0, {value}]]")),
        "rate" => ("traffic.rate", value.into()),
        "duration" => ("duration_s", value.into()),
        "gateways" => ("cluster.gateways", value.into()),
        "followers" => ("cluster.followers", value.into()),
        key => (key, value.into()),
    };
    format!("{key} = {value}").parse().with_context(|| format!("--set {setting} is not TOML"))
}

/// Replaces the values of `base` that `top` has too, table by table.
pub fn overlay(base: &mut toml::Table, top: &toml::Table) {
    for (key, value) in top {
        match (base.get_mut(key), value) {
            (Some(toml::Value::Table(below)), toml::Value::Table(above)) => overlay(below, above),
            _ => drop(base.insert(key.clone(), value.clone())),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Ten seconds at 100 a second on eight gateways, and whatever `rest` adds.
    pub fn small(rest: &str, overrides: &[&str]) -> Result<Scenario> {
        let text = format!("duration_s = 10\n[cluster]\ngateways = 8\n[traffic]\nrate = [[0, 100]]\n{rest}");
        Scenario::parse(&text, &overrides.iter().map(|setting| setting.to_string()).collect::<Vec<_>>())
    }

    #[test]
    fn every_shipped_scenario_loads() {
        let folder = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")).unwrap();
        let files = folder.map(|file| file.unwrap().path()).filter(|path| path.extension().unwrap() == "toml");
        let scenarios: Vec<Scenario> = files.map(|path| Scenario::load(&path, &[]).unwrap()).collect();
        assert!(scenarios.len() >= 10);
    }

    #[test]
    fn mistakes_are_named() {
        let mistakes = [
            ("sede=2", "sede"),
            ("network.los_percent=2", "los_percent"),
            ("network.loss_percent=101", "network.loss_percent"),
            ("network.jitter_ms=nan", "network.jitter_ms"),
            ("network.zone_rtt_ms=[[0, 1], [1, 0]]", "4 zones"),
            ("gateways=7", "cluster.gateways"),
            ("rate=[]", "traffic.rate"),
            ("fault=[{at_s=1, target='leader', action='maim'}]", "maim"),
            ("fault=[{at_s=1, action='kill'}]", "target"),
        ];
        for (setting, named) in mistakes {
            let error = format!("{:#}", small("", &[setting]).unwrap_err());
            assert!(error.contains(named), "{setting}: {error}");
        }
    }

    #[test]
    fn the_warm_up_has_the_first_rate_and_steps_end_with_the_run() {
        let steps = small("", &["rate=[[0, 5], [2.5, 0.5], [99, 7]]", "warmup_s=1"]).unwrap().steps();
        let steps: Vec<_> = steps.iter().map(|step| (step.from_us / 1000, step.to_us / 1000, step.rate)).collect();
        assert_eq!(steps, [(0, 1000, 5.0), (1000, 3500, 5.0), (3500, 11_000, 0.5)]);
    }

    #[test]
    fn only_delay_loss_and_inner_faults_need_injection() {
        let needs = |setting| small("", &[setting]).unwrap().needs_injection();
        assert!(!needs("fault=[{at_s=1, target='leader', action='kill'}]") && !needs("network.datagram_bytes=9000"));
        assert!(needs("fault=[{at_s=1, target='leader', action='power-loss'}]") && needs("network.zone_rtt_ms=0.5"));
    }
}
