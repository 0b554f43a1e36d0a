//! A joining gateway's files. Each appears whole or not at all, and nothing that a person has written is replaced.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_node::{Config, Role, read_text, read_toml, write_atomically, write_json};
use tidewater_rules::{Genesis, SecretKey};
use tidewater_store::{DirLock, Disk, OsDisk, checksum};

use super::Args;
use crate::operator::check;

pub const API_PORT: u16 = 7401;
const CONFIG_FILE: &str = "config.toml";

pub struct Folder {
    dir: PathBuf,
    pub key_file: PathBuf,
    pub key: SecretKey,
    _lock: DirLock,
}

impl Folder {
    /// Gives the folder its genesis file and key, unless it has them.
    pub fn open(dir: &Path, genesis: &Genesis) -> Result<Folder> {
        OsDisk.create_dir(dir).context("cannot make the folder")?;
        let _lock = OsDisk.lock(dir).with_context(|| format!("another process is using {}", dir.display()))?;
        let (config_file, defaults) = (dir.join(CONFIG_FILE), Config::default());
        let (genesis_file, key_file) = match config_file.exists().then(|| Config::load(&config_file)).transpose()? {
            Some(config) => (config.genesis, config.key),
            None => (dir.join(defaults.genesis), dir.join(defaults.key)),
        };
        if !genesis_file.exists() {
            write_json(&genesis_file, genesis)?;
        }
        let is_same_chain = read_genesis(&genesis_file)?.chain().hash == genesis.chain().hash;
        ensure!(is_same_chain, "{} is of another chain; join with a new folder", genesis_file.display());
        if !key_file.exists() {
            keys::create(&key_file)?;
        }
        // Before anything is paid to the key.
        OsDisk.sync_dir(key_file.parent().unwrap_or(dir))?;
        Ok(Folder { dir: dir.into(), key: keys::load(&key_file)?, key_file, _lock })
    }

    pub fn config_file(&self) -> PathBuf {
        self.dir.join(CONFIG_FILE)
    }

    /// Writes the settings. Those of an earlier run are replaced, unless someone has edited them.
    pub fn configure(&self, args: &Args) -> Result<Config> {
        let file = self.config_file();
        let earlier: Option<Config> = file.exists().then(|| read_toml(&file)).transpose()?;
        let data_dir = args.data_dir.as_deref().map(std::path::absolute).transpose()?;
        if earlier.as_ref().is_none_or(|earlier| read_text(&file).is_ok_and(|text| text == render(earlier))) {
            let mut config = earlier.unwrap_or_default();
            // A folder that has been prepared is never left behind.
            let is_prepared =
                file.exists() && tidewater_node::FirstBoot::is_past(&Config::load(&file)?).unwrap_or(false);
            config.data_dir = data_dir.clone().filter(|_| !is_prepared).unwrap_or(config.data_dir);
            (config.network.listen, config.api.listen) = listeners(args)?;
            config.name = args.name.clone();
            write_atomically(&file, &render(&config))?;
        }
        let (config, shown) = (check::load(&file)?, file.display());
        ensure!(config.role == Role::Gateway, "the role in {shown} is not gateway");
        ensure!(config.name == args.name, "{shown} has the name {}; edit it, or pass that --name", config.name);
        let has_data_dir = data_dir.is_none_or(|dir| dir == config.data_dir);
        ensure!(has_data_dir, "{shown} has the data_dir {}; leave --data-dir out", config.data_dir.display());
        Ok(config)
    }
}

/// The checksum makes any edit show, also one that only changes a value.
fn render(Config { name, data_dir, network, api, .. }: &Config) -> String {
    let [name, data_dir] = [name.into(), data_dir.to_string_lossy()].map(|text| toml::Value::from(&*text));
    let settings = format!(
        "role = \"gateway\"\nname = {name}\ndata_dir = {data_dir}\n\n[network]\nlisten = \"{}\"\n\n[api]\nlisten = \"{}\"\n",
        network.listen, api.listen
    );
    let sum = checksum(0, settings.as_bytes());
    format!(
        "# From `tidewater join` ({sum:08x}). Edit freely: `tidewater config defaults` lists all settings.\n{settings}"
    )
}

/// Where the node listens for other nodes, and for clients.
fn listeners(args: &Args) -> Result<(SocketAddr, SocketAddr)> {
    let [address, api] = [args.address.clone(), args.api()].map(|text| text.parse::<hyper::Uri>());
    let (address, api) = (address?, api?);
    let is_proxied = api.scheme_str() == Some("https");
    Ok((listener(&address), if is_proxied { (Ipv4Addr::LOCALHOST, API_PORT).into() } else { listener(&api) }))
}

/// A public address may belong to a NAT, so the node listens on all of its own. One on loopback stays there.
fn listener(uri: &hyper::Uri) -> SocketAddr {
    let host = uri.host().unwrap_or_default();
    let ip = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, uri.port_u16().unwrap_or(80))
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    #[test]
    fn a_node_listens_where_its_addresses_lead() {
        for (flags, expected) in [
            ("--address gw.example:7500", "0.0.0.0:7500 0.0.0.0:7401"),
            ("--address [2001:db8::1]:7400", "[::]:7400 [::]:7401"),
            ("--address 192.0.2.1:7400 --api https://gw.example", "0.0.0.0:7400 127.0.0.1:7401"),
            ("--address 127.0.0.9:7400 --api http://localhost:8000", "127.0.0.9:7400 127.0.0.1:8000"),
        ] {
            let line = format!("join --genesis g --dir d --name n --zone z {flags}");
            let matches = Args::augment_args(clap::Command::new("join")).get_matches_from(line.split(' '));
            let (network, api) = listeners(&Args::from_arg_matches(&matches).unwrap()).unwrap();
            assert_eq!(format!("{network} {api}"), expected);
        }
    }
}
