//! Scenario files: a cluster, a network, traffic and faults.

mod fault;
mod hog;
mod network;
mod overrides;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
pub use fault::{Action, Fault, Firing, Target};
pub use hog::Hog;
pub use network::Network;
pub use overrides::overlay;
use serde::{Deserialize, Serialize};
use tidewater_node::cluster::Shape;
use tidewater_rules::{MAX_GATEWAYS, MAX_PAYLOAD_BYTES, MIN_GATEWAYS};

/// Traffic is signed beforehand and kept in memory.
const MAX_TRAFFIC_BYTES: f64 = 64e9;
/// Each has a thread and a loopback address of its own.
const MAX_HOGS: usize = 250;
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
    #[serde(default, rename = "hog")]
    pub hogs: Vec<Hog>,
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
    /// How many gateways each provider has. They are dealt out in order of id, and so across the zones.
    pub providers: Vec<usize>,
    /// Gateways that run from the start, and are registered only by a `join`.
    pub spare_gateways: usize,
    pub machines: Machines,
    /// What `simulate` gives each follower.
    pub follower_cores: f64,
    /// What `simulate` gives all gateways and followers together, in place of cores of their own.
    pub shared_cores: Option<f64>,
}

/// Whose costs `simulate` charges. A real run has the machines that it has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Machines {
    /// Four cores that the node has to itself.
    #[default]
    Quiet,
    /// Four virtual cores that also carry the machine's network.
    Tunnelled,
    /// The same on busy hosts, whose other guests take time and caches.
    Rented,
}

impl Size {
    pub fn shape(&self) -> Shape {
        let Size { gateways, followers, ledger_replicas, zones, spare_gateways, .. } = *self;
        Shape { gateways, spare_gateways, followers, ledger_replicas, zones }
    }
}

impl Default for Size {
    fn default() -> Size {
        Size {
            gateways: 64,
            followers: 0,
            ledger_replicas: 3,
            zones: 4,
            providers: Vec::new(),
            spare_gateways: 0,
            machines: Machines::Quiet,
            follower_cores: 4.0,
            shared_cores: None,
        }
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
    /// Clients hedge and rank gateways as the shipped libraries do. It is off so that figures show the chain's own tail, and compare
    /// with earlier releases'. Report both: journal/hedging.md.
    pub hedging: bool,
    /// Sign and check this much at a time while the run goes on, instead of all before and after it.
    pub stretch_s: Option<f64>,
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
            hedging: false,
            stretch_s: None,
        }
    }
}

/// Settings of the genesis file that differ from its defaults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisSettings {
    pub version: Option<u32>,
    pub block_ms: Option<u64>,
    pub epoch_slots: Option<u64>,
    pub lookahead_slots: Option<u64>,
    pub grace_ms: Option<u64>,
    pub claim_blocks: Option<u64>,
    /// Whether a key has a balance on the ledger, for deposits.
    #[serde(default)]
    pub funded: bool,
}

/// A stretch of run time, which starts with the warm-up, at one rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    pub from_us: u64,
    pub to_us: u64,
    pub rate: f64,
}

impl Step {
    pub fn seconds(self) -> f64 {
        (self.to_us - self.from_us) as f64 / 1e6
    }

    fn transactions(self) -> f64 {
        self.seconds() * self.rate
    }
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
            overrides::apply(&mut table, setting).with_context(|| format!("bad --set {setting}"))?;
        }
        let scenario: Scenario = table.try_into()?;
        scenario.validate()?;
        Ok(scenario)
    }

    pub fn validate(&self) -> Result<()> {
        let (size, traffic) = (&self.cluster, &self.traffic);
        within("duration_s", self.duration_s, 0.001, MAX_SECONDS)?;
        within("warmup_s", self.warmup_s, 0.0, MAX_SECONDS)?;
        within("cluster.gateways", size.gateways as f64, MIN_GATEWAYS as f64, MAX_GATEWAYS as f64)?;
        within("cluster.spare_gateways", size.spare_gateways as f64, 0.0, (MAX_GATEWAYS - size.gateways) as f64)?;
        within("cluster.followers", size.followers as f64, 0.0, 60_000.0)?;
        within("cluster.follower_cores", size.follower_cores, 0.01, 4.0)?;
        size.shared_cores.map_or(Ok(()), |cores| within("cluster.shared_cores", cores, 0.1, 1_024.0))?;
        within("cluster.ledger_replicas", size.ledger_replicas as f64, 1.0, 9.0)?;
        within("cluster.zones", size.zones as f64, 1.0, MAX_GATEWAYS as f64)?;
        let hosted = size.providers.iter().fold(0usize, |sum, count| sum.saturating_add(*count));
        ensure!(hosted <= size.gateways, "cluster.providers has more gateways than the cluster");
        self.network.validate(size.zones)?;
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
        traffic.stretch_s.map_or(Ok(()), |seconds| within("traffic.stretch_s", seconds, 2.0, MAX_SECONDS))?;
        ensure!(self.hogs.len() <= MAX_HOGS, "a scenario can have at most {MAX_HOGS} hogs");
        let mut bytes = 0.0;
        for (n, hog) in self.hogs.iter().enumerate() {
            hog.validate().with_context(|| format!("in hog {}", n + 1))?;
            bytes += hog.step(self).transactions() * (hog.payload_bytes as f64 + 300.0);
        }
        let at_once = traffic.stretch_s.map_or(f64::MAX, |seconds| 3.0 * seconds * self.peak_rate());
        bytes += self.transactions().min(at_once) * (self.mean_payload_bytes() + 300.0);
        ensure!(
            bytes <= MAX_TRAFFIC_BYTES,
            "the traffic needs {:.0} GB of memory; the limit is 64; see traffic.stretch_s",
            bytes / 1e9
        );
        for (n, fault) in self.faults.iter().enumerate() {
            fault.validate().with_context(|| format!("in fault {}", n + 1))?;
        }
        fault::spare_the_ledger(self)
    }

    fn mean_payload_bytes(&self) -> f64 {
        let sizes = &self.traffic.payload_bytes;
        sizes.iter().map(|(bytes, share)| *bytes as f64 * share).sum::<f64>() / sizes.iter().map(|s| s.1).sum::<f64>()
    }

    /// How many transactions to expect, the invalid ones included.
    pub fn transactions(&self) -> f64 {
        let valid: f64 = self.steps().iter().map(|step| step.transactions()).sum();
        valid * (1.0 + self.traffic.invalid_percent / 100.0)
    }

    pub fn peak_rate(&self) -> f64 {
        self.steps().iter().map(|step| step.rate).fold(0.0, f64::max)
    }

    /// Measured time, in microseconds of run time.
    pub fn measured(&self) -> std::ops::Range<u64> {
        micros(self.warmup_s)..micros(self.warmup_s + self.duration_s)
    }

    /// Run time, cut into the stretches that are signed and checked together. The first has the warm-up too.
    pub fn stretches(&self) -> Vec<std::ops::Range<u64>> {
        let (measured, length) = (self.measured(), micros(self.traffic.stretch_s.unwrap_or(MAX_SECONDS)));
        let from = |start: u64| if start == measured.start { 0 } else { start };
        let stretch = |start: u64| from(start)..measured.end.min(start + length);
        measured.clone().step_by(length as usize).map(stretch).collect()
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
            ("network.line_mbit_s=-1", "network.line_mbit_s"),
            ("hog=[{payload_bytes=9999999}]", "in hog 1"),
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
        assert!(needs("network.line_mbit_s=1000"));
    }
}
