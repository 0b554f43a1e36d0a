//! A node's settings, as its TOML file has them.

use std::{
    fmt::Display,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_rules::PublicKey;

use crate::read_toml;

/// A configuration file with every setting, its meaning and its default.
pub const DEFAULTS: &str = include_str!("defaults.toml");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Ledger,
    Gateway,
    Follower,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Role::Ledger => "ledger",
            Role::Gateway => "gateway",
            Role::Follower => "follower",
        }
    }
}

/// [`DEFAULTS`] explains each setting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub role: Role,
    pub name: String,
    pub genesis: PathBuf,
    pub key: PathBuf,
    pub data_dir: PathBuf,
    pub network: NetworkConfig,
    pub api: ApiConfig,
    pub gateway: GatewayConfig,
    pub storage: tidewater_store::Options,
    pub settlement: tidewater_settle::Settings,
    pub ledger: tidewater_ledger::Settings,
    pub log: LogConfig,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen: SocketAddr,
    pub datagram_bytes: usize,
    pub max_strangers: usize,
    pub serve_bytes_per_s: u64,
    pub relay_fanout: usize,
    pub seeds: Vec<Seed>,
}

/// A follower to ask for a place in the relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seed {
    pub key: PublicKey,
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: SocketAddr,
    pub threads: usize,
    pub limits: tidewater_api::Limits,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    pub max_backlog_bytes: u64,
    pub drain_timeout_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub format: LogFormat,
    pub filter: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            role: Role::Follower,
            name: "node".into(),
            genesis: "genesis.json".into(),
            key: "node.key".into(),
            data_dir: "data".into(),
            network: NetworkConfig::default(),
            api: ApiConfig::default(),
            gateway: GatewayConfig::default(),
            storage: Default::default(),
            settlement: Default::default(),
            ledger: Default::default(),
            log: LogConfig::default(),
        }
    }
}

impl Default for NetworkConfig {
    fn default() -> NetworkConfig {
        NetworkConfig {
            listen: ([0, 0, 0, 0], 7400).into(),
            datagram_bytes: 1200,
            max_strangers: 1024,
            serve_bytes_per_s: 200_000_000,
            relay_fanout: 3,
            seeds: Vec::new(),
        }
    }
}

impl Default for ApiConfig {
    fn default() -> ApiConfig {
        ApiConfig { listen: ([127, 0, 0, 1], 7401).into(), threads: 2, limits: Default::default() }
    }
}

impl Default for GatewayConfig {
    fn default() -> GatewayConfig {
        GatewayConfig { max_backlog_bytes: 4 << 30, drain_timeout_ms: 10_000 }
    }
}

impl Default for LogConfig {
    fn default() -> LogConfig {
        LogConfig { format: LogFormat::Text, filter: "info,openraft=error".into() }
    }
}

impl Config {
    /// Reads and validates a file, and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Config> {
        let mut config: Config = read_toml(path)?;
        config.validate().with_context(|| format!("bad file {}", path.display()))?;
        let folder = std::path::absolute(path)?.with_file_name("");
        for path in [&mut config.genesis, &mut config.key, &mut config.data_dir] {
            *path = folder.join(&*path);
        }
        Ok(config)
    }

    pub fn validate(&self) -> Result<()> {
        fn within<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
            ensure!(range.contains(&value), "{key} is {value}, but must be from {} to {}", range.start(), range.end());
            Ok(())
        }
        const MOST: u64 = i64::MAX as u64;
        within("network.datagram_bytes", self.network.datagram_bytes, tidewater_net::DATAGRAM_BYTES)?;
        within("network.max_strangers", self.network.max_strangers, 1..=100_000)?;
        within("network.serve_bytes_per_s", self.network.serve_bytes_per_s, 1_000_000..=MOST)?;
        within("network.relay_fanout", self.network.relay_fanout, 1..=64)?;
        within("api.threads", self.api.threads, 1..=256)?;
        within("gateway.max_backlog_bytes", self.gateway.max_backlog_bytes, 1..=MOST)?;
        within("gateway.drain_timeout_ms", self.gateway.drain_timeout_ms, 0..=600_000)?;
        within("storage.segment_bytes", self.storage.segment_bytes, 1 << 16..=1 << 30)?;
        within("storage.max_unsynced_bytes", self.storage.max_unsynced_bytes as u64, 32 << 20..=MOST)?;
        self.log.targets()?;
        Ok(())
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> Result<Config> {
        let folder = tempfile::tempdir()?;
        std::fs::write(folder.path().join("config.toml"), text)?;
        Config::load(&folder.path().join("config.toml"))
    }

    #[test]
    fn the_printed_defaults_are_complete_and_true() {
        let actual: toml::Table = Config::default().to_toml().unwrap().parse().unwrap();
        assert_eq!(DEFAULTS.parse::<toml::Table>().unwrap(), actual);
    }

    #[test]
    fn a_file_from_windows_is_read() {
        let config = load("\u{feff}role = \"gateway\"\r\nkey = \"/etc/a.key\"\r\n[api]\r\nthreads = 3\r\n").unwrap();
        assert_eq!((config.role, config.api.threads, &*config.key), (Role::Gateway, 3, Path::new("/etc/a.key")));
        assert!(config.data_dir.is_absolute() && config.data_dir.ends_with("data"));
    }

    #[test]
    fn unknown_keys_and_bad_values_are_named() {
        for (text, named) in [
            ("rol = 'gateway'", "unknown field `rol`"),
            ("role = 'leader'", "unknown variant `leader`"),
            ("[api.limits]\nconections = 1", "unknown field `conections`"),
            ("[api]\nlisten = 'localhost'", "listen = 'localhost'"),
            ("[network]\ndatagram_bytes = 70000", "network.datagram_bytes is 70000"),
            ("[log]\nfilter = 'loud'", "`loud`"),
        ] {
            let error = format!("{:#}", load(text).unwrap_err());
            assert!(error.contains(named) && error.contains("config.toml"), "{error}");
        }
    }
}
