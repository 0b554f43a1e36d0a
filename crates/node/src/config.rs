//! A node's settings, as its TOML file has them.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::read_toml;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub role: Role,
    /// Shown in logs and in the status.
    pub name: String,
    /// Relative paths start at the folder of the configuration file.
    pub genesis: PathBuf,
    pub key: PathBuf,
    pub data_dir: PathBuf,
    pub network: NetworkConfig,
    pub api: ApiConfig,
    pub gateway: GatewayConfig,
    pub log: LogConfig,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// Where other nodes reach this one: UDP, or TCP on a ledger replica.
    pub listen: SocketAddr,
    /// The largest UDP payload to send.
    pub datagram_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Where clients, health checks and Prometheus reach this node.
    pub listen: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// Transactions are refused while more than this is saved but not settled.
    pub max_backlog_bytes: u64,
    /// How long a stop may wait for the gateway's duties to end.
    pub drain_timeout_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub format: LogFormat,
    /// A level, or levels by module, such as `warn,tidewater_node=debug`.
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
            log: LogConfig::default(),
        }
    }
}

impl Default for NetworkConfig {
    fn default() -> NetworkConfig {
        NetworkConfig { listen: ([0, 0, 0, 0], 7400).into(), datagram_bytes: 1200 }
    }
}

impl Default for ApiConfig {
    fn default() -> ApiConfig {
        ApiConfig { listen: ([127, 0, 0, 1], 7401).into() }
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
        ensure!((1200..=65_000).contains(&self.network.datagram_bytes), "network.datagram_bytes must be 1200 to 65000");
        ensure!(self.gateway.max_backlog_bytes > 0, "gateway.max_backlog_bytes must be above 0");
        Ok(())
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }
}
