//! What the nodes of a new chain must fulfil to run together. Files that exist already are not held to it.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr},
};

use anyhow::{Context, Result, bail, ensure};
use tidewater_rules::Genesis;

/// Refuses an address that reaches no single node, and two nodes with one address or one key.
pub fn check(genesis: &Genesis) -> Result<()> {
    let replicas = genesis.ledger.iter().map(|node| (&node.name, node.key, &node.address));
    let gateways = genesis.gateways.iter().map(|node| (&node.name, node.key, &node.address));
    let (mut keys, mut places) = (HashMap::new(), HashMap::new());
    for (name, key, address) in replicas.chain(gateways) {
        if let Some(other) = keys.insert(key, name) {
            bail!("{other} and {name} share a key; each node needs its own");
        }
        let (host, port) = address.rsplit_once(':').context("an address has no port")?;
        let host = one_machine(host).with_context(|| format!("nobody can reach {name} at {address}"))?;
        if let Some(other) = places.insert((host, port.parse::<u16>()?), name) {
            bail!("{other} and {name} share the address {address}; each node needs its own");
        }
    }
    for gateway in &genesis.gateways {
        check_published(&gateway.api).with_context(|| format!("nobody can use the API of {}", gateway.name))?;
    }
    Ok(())
}

/// Refuses a URL that clients cannot use, or must not learn. The ledger's own check is laxer, and is a rule.
pub fn check_published(api: &str) -> Result<()> {
    let api: hyper::Uri = api.parse().context("it is not a URL")?;
    let (host, port) = (api.host().unwrap_or_default(), api.port_u16().filter(|port| *port > 0));
    let plain = port.map_or(host.into(), |port| format!("{host}:{port}"));
    let is_plain = api.authority().is_some_and(|authority| authority.as_str() == plain);
    ensure!(is_plain, "it is published, so it takes no password, and its port must be from 1 to 65535");
    one_machine(host).map(drop)
}

/// The one spelling of a host, unless it stands for no machine or for many.
pub fn one_machine(host: &str) -> Result<String> {
    let Ok(ip) = host.trim_matches(['[', ']']).parse::<IpAddr>() else {
        return Ok(host.trim_end_matches('.').to_ascii_lowercase());
    };
    let ip = ip.to_canonical();
    ensure!(!ip.is_unspecified(), "{ip} is only for listening; give the address by which others reach the machine");
    ensure!(!ip.is_multicast() && ip != Ipv4Addr::BROADCAST, "{ip} is not the address of one machine");
    Ok(ip.to_string())
}
