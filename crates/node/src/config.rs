//! A node's settings, as its TOML file has them.

use std::{
    fmt::Display,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Hash, PublicKey, SecretKey};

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
    pub notes_dir: Option<PathBuf>,
    pub network: NetworkConfig,
    pub api: ApiConfig,
    pub gateway: GatewayConfig,
    pub admission: tidewater_api::admission::Settings,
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
    /// Zero leaves it to be found.
    pub line_mbit_s: usize,
    pub max_strangers: usize,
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
    /// Only there to tell an operator who still sets it what to do.
    #[serde(skip_serializing)]
    direct_bytes: Option<usize>,
    pub drain_timeout_ms: u64,
    /// Serves strangers beyond the free allowance, at the gateway's own cost. It is 0 by default, since anyone could then drain
    /// the balance. Raise it where the chain pays for its users: see journal/fees.md. Earlier releases would refuse the key.
    #[serde(skip_serializing_if = "is_zero")]
    pub sponsored_bytes_per_s: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub format: LogFormat,
    pub filter: String,
    /// With it, the marks of all gateways split a wait into stages. It is off since the file grows without end, and one
    /// gateway's marks say little. The lab turns it on for its runs: see journal/measuring-what-ships.md.
    pub marks_file: Option<PathBuf>,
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
            notes_dir: None,
            network: NetworkConfig::default(),
            api: ApiConfig::default(),
            gateway: GatewayConfig::default(),
            admission: Default::default(),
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
            line_mbit_s: 0,
            relay_fanout: 3,
            seeds: Vec::new(),
        }
    }
}

impl Default for ApiConfig {
    fn default() -> ApiConfig {
        ApiConfig { listen: ([127, 0, 0, 1], 7401).into(), threads: 4, limits: Default::default() }
    }
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Default for GatewayConfig {
    fn default() -> GatewayConfig {
        GatewayConfig {
            max_backlog_bytes: 4 << 30,
            direct_bytes: None,
            drain_timeout_ms: 10_000,
            sponsored_bytes_per_s: 0,
        }
    }
}

impl Default for LogConfig {
    fn default() -> LogConfig {
        LogConfig { format: LogFormat::Text, filter: "info,openraft=error".into(), marks_file: None }
    }
}

impl ApiConfig {
    /// Where a program on the node's machine reaches it.
    pub fn local_url(&self) -> String {
        let mut address = self.listen;
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        format!("http://{address}")
    }
}

/// Where a path setting leads. One that was written for a shell is refused, unless a node has been using it as it stands.
fn resolve(folder: &Path, path: &Path) -> Result<PathBuf> {
    let (text, resolved) = (path.to_string_lossy(), folder.join(path));
    // The name of a Windows share may end with a `$`, which no shell expands.
    let has_variable = text.split('$').skip(1).any(|rest| !rest.is_empty() && !rest.starts_with('/'));
    let is_for_shell = text.starts_with('~') || has_variable || path.iter().any(|part| part == "~");
    if (is_for_shell || text.trim() != text) && is_absent(resolved.clone(), |path| path.exists()) {
        ensure!(!is_for_shell, "`{text}` has a `~` or a `$`, which only a shell expands; write the path out");
        anyhow::bail!("`{text}` starts or ends with a space");
    }
    Ok(resolved)
}

/// An archive's volume can hang, which must stop no start. So a path that gives no answer soon counts as present.
fn is_absent(path: PathBuf, exists: fn(&Path) -> bool) -> bool {
    let (answer, answers) = std::sync::mpsc::channel();
    std::thread::spawn(move || answer.send(exists(&path)));
    answers.recv_timeout(std::time::Duration::from_secs(3)) == Ok(false)
}

impl Config {
    /// Reads and validates a file, and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Config> {
        let mut config: Config = read_toml(path)?;
        let shown = path.display();
        config.validate().with_context(|| format!("bad file {shown}"))?;
        let folder = std::path::absolute(path)?.with_file_name("");
        for (key, path) in config.paths() {
            *path = resolve(&folder, path).with_context(|| format!("bad {key} in {shown}"))?;
        }
        let is_lost_with_data = config.notes_dir.as_ref().is_some_and(|dir| dir.starts_with(&config.data_dir));
        ensure!(!is_lost_with_data, "bad notes_dir in {shown}: it must be outside data_dir, which it has to outlive");
        Ok(config)
    }

    /// Every setting that is a path, with its name.
    fn paths(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let archives = self.ledger.archives.iter_mut().flat_map(|archive| archive.paths());
        [("genesis", &mut self.genesis), ("key", &mut self.key), ("data_dir", &mut self.data_dir)]
            .into_iter()
            .chain(self.notes_dir.iter_mut().map(|path| ("notes_dir", path)))
            .chain(self.log.marks_file.iter_mut().map(|path| ("log.marks_file", path)))
            .chain(archives.map(|path| ("ledger.archives", path)))
    }

    /// Tells whether a node runs with these settings. Paths are left out, since one place has many spellings. The key keeps
    /// strangers from testing guesses, such as at a password in a URL.
    pub fn settings_hash(&self, key: &SecretKey) -> Result<Hash> {
        let mut settings = self.clone();
        settings.paths().for_each(|(_, path)| *path = PathBuf::new());
        Ok(Hash::of(&[key.to_pkcs8(), settings.to_toml()?.into_bytes()].concat()))
    }

    /// The file for one `kind` of note about the key's past, which must outlive the data folder.
    pub fn key_note(&self, kind: &str) -> PathBuf {
        let beside_key = self.key.with_added_extension(kind);
        self.notes_dir.as_ref().zip(beside_key.file_name()).map_or(beside_key.clone(), |(dir, name)| dir.join(name))
    }

    pub fn validate(&self) -> Result<()> {
        fn within<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
            ensure!(range.contains(&value), "{key} is {value}, but must be from {} to {}", range.start(), range.end());
            Ok(())
        }
        const MOST: u64 = i64::MAX as u64;
        ensure!(self.gateway.direct_bytes.is_none(), "gateway.direct_bytes is no longer a setting; delete that line");
        ensure!(!self.name.is_empty(), "name is empty");
        within("network.datagram_bytes", self.network.datagram_bytes, tidewater_net::DATAGRAM_BYTES)?;
        within("network.line_mbit_s", self.network.line_mbit_s, 0..=1_000_000)?;
        within("network.max_strangers", self.network.max_strangers, 1..=100_000)?;
        within("network.relay_fanout", self.network.relay_fanout, 1..=64)?;
        within("api.threads", self.api.threads, 1..=256)?;
        within("gateway.drain_timeout_ms", self.gateway.drain_timeout_ms, 0..=600_000)?;
        within("storage.segment_bytes", self.storage.segment_bytes, 1 << 16..=1 << 30)?;
        within("storage.max_unsynced_bytes", self.storage.max_unsynced_bytes as u64, 32 << 20..=MOST)?;
        let limits = &self.api.limits;
        for (key, value) in [
            ("api.limits.connections", limits.connections),
            ("api.limits.in_flight", limits.in_flight),
            ("api.limits.in_flight_bytes", limits.in_flight_bytes),
            ("api.limits.buffer_bytes", limits.buffer_bytes),
            ("api.limits.stall_ms", limits.stall_ms),
            ("api.limits.client_connections", limits.client_connections),
            ("api.limits.client_in_flight", limits.client_in_flight),
            ("api.limits.client_in_flight_bytes", limits.client_in_flight_bytes),
            ("api.limits.client_buffer_bytes", limits.client_buffer_bytes),
            ("api.limits.client_requests_per_s", limits.client_requests_per_s),
            ("api.limits.client_submit_bytes_per_s", limits.client_submit_bytes_per_s),
            ("api.limits.client_read_bytes_per_s", limits.client_read_bytes_per_s),
            ("api.limits.public_read_bytes_per_s", limits.public_read_bytes_per_s),
            ("gateway.max_backlog_bytes", self.gateway.max_backlog_bytes),
        ] {
            ensure!(value > 0, "{key} is 0, but must be at least 1");
        }
        self.admission.validate()?;
        ensure!(self.role == Role::Gateway || self.admission.url.is_empty(), "admission.url is for gateways only");
        self.ledger.validate()?;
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
        let mut actual: toml::Table = Config::default().to_toml().unwrap().parse().unwrap();
        // A written file leaves this one out while it has its default.
        let sponsored = i64::try_from(GatewayConfig::default().sponsored_bytes_per_s).unwrap();
        actual["gateway"].as_table_mut().unwrap().insert("sponsored_bytes_per_s".into(), sponsored.into());
        assert_eq!(DEFAULTS.parse::<toml::Table>().unwrap(), actual);
    }

    #[test]
    fn a_file_from_windows_is_read() {
        let config = load("\u{feff}role = \"gateway\"\r\nkey = \"/etc/a.key\"\r\n[api]\r\nthreads = 3\r\n").unwrap();
        assert_eq!((config.role, config.api.threads, &*config.key), (Role::Gateway, 3, Path::new("/etc/a.key")));
        assert!(config.data_dir.is_absolute() && config.data_dir.ends_with("data"));
    }

    #[test]
    fn no_path_is_taken_literally_that_was_meant_for_a_shell() {
        let bucket = "[[ledger.archives]]\nbucket = 'https://s3.example/old'\ncredentials";
        for key in ["genesis", "key", "data_dir", "notes_dir", "log.marks_file", "[[ledger.archives]]\nfolder", bucket]
        {
            for path in ["~", "~/x", "~me/x", "/srv/~/x", "$HOME/x", "/srv/${NAME}", " /srv/x", "x "] {
                let error = format!("{:#}", load(&format!("role = 'ledger'\n{key} = '{path}'")).unwrap_err());
                assert!(error.contains(&format!("`{path}`")), "{key}: {error}");
            }
        }
    }

    #[test]
    fn a_folder_with_such_a_name_that_is_in_use_still_opens() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(folder.path().join("~/data")).unwrap();
        assert_eq!(resolve(folder.path(), Path::new("~/data")).unwrap(), folder.path().join("~/data"));
    }

    #[test]
    fn a_volume_that_is_away_or_hangs_does_not_stop_the_loading() {
        load("role = 'ledger'\n[[ledger.archives]]\nfolder = '/mnt/away$/history'").unwrap();
        let hangs = |_: &Path| loop {
            std::thread::park();
        };
        assert!(!is_absent("/mnt/$hung".into(), hangs));
    }

    #[test]
    fn no_limit_of_the_api_may_be_zero() {
        let defaults: toml::Table = DEFAULTS.parse().unwrap();
        for (key, _) in defaults["api"]["limits"].as_table().unwrap().iter().filter(|(_, value)| value.is_integer()) {
            let error = load(&format!("[api.limits]\n{key} = 0")).expect_err(key);
            assert!(format!("{error:#}").contains(&format!("api.limits.{key} is 0")), "{error:#}");
        }
    }

    #[test]
    fn unknown_keys_and_bad_values_are_named() {
        for (text, named) in [
            ("rol = 'gateway'", "unknown field `rol`"),
            ("role = 'leader'", "unknown variant `leader`"),
            ("[api.limits]\nconections = 1", "unknown field `conections`"),
            ("[api]\nlisten = 'localhost'", "listen = 'localhost'"),
            ("[network]\ndatagram_bytes = 70000", "network.datagram_bytes is 70000"),
            ("[api.limits]\nconnections = 0", "api.limits.connections is 0"),
            ("[[ledger.archives]]\nbucket = \"http://127.0.0.1:1/old\"", "`bucket` with `credentials`"),
            ("[ledger]\nsnapshot_entries = 0", "ledger.snapshot_entries is 0"),
            ("[gateway]\ndirect_bytes = 400", "delete that line"),
            ("[admission]\nurl = 'localhost:9000'", "admission.url must be"),
            ("[admission]\nurl = 'http://127.0.0.1:9000'", "for gateways only"),
            ("[log]\nfilter = 'loud'", "`loud`"),
            ("[log]\nfilter = ''", "log.filter has an empty part"),
            ("[log]\nfilter = 'info,'", "log.filter has an empty part"),
            ("[log]\nfilter = 'openraft='", "log.filter has an empty part"),
            ("[api.limits]\ntrusted = ['10.0.0.7/8']", "10.0.0.0/8"),
            ("notes_dir = 'data/notes'", "outside data_dir"),
        ] {
            let error = format!("{:#}", load(text).unwrap_err());
            assert!(error.contains(named) && error.contains("config.toml"), "{error}");
        }
    }
}
