//! A scenario's nodes on the machines of a list, and their ports.
//!
//! Hosts send each other no orders, so the ports follow from the start, which all of them know. Runs that start at different
//! seconds then use different ports, and a node of the last run that is slow to end takes none of this one's.

use std::{
    net::{IpAddr, Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use tidewater_node::{
    Role,
    cluster::{Deal, Placement},
};

use crate::scenario::Scenario;

/// Below those of clusters on loopback, and those that the kernel gives out.
const PORTS: Range<u16> = 7399..16_383;

/// The nodes of each host take the ports from `first_port` up, and the floor's probes the one below.
pub fn on_hosts(scenario: &Scenario, list: &str, first_port: Option<u16>, start_s: u64) -> Result<Vec<Placement>> {
    let size = &scenario.cluster;
    let counts = [size.ledger_replicas, size.gateways + size.spare_gateways, size.followers];
    let names_roles = list.lines().any(|line| line.split('#').next().unwrap_or(line).split_whitespace().count() > 2);
    let [ledger_replicas, gateways, followers] = counts.map(|count| Some(count as u16).filter(|_| !names_roles));
    let zones = Some(size.zones as u16);
    let place = |first| Deal { ledger_replicas, gateways, followers, zones, first_port: Some(first) }.place(list);
    let width = place(1)?.iter().map(|node| node.api_port + 1).max().unwrap_or(1);
    let block = start_s % (PORTS.len() as u64 / u64::from(width)).max(1);
    let mut placements = place(first_port.unwrap_or(PORTS.start + block as u16 * width + 1))?;
    for (role, count) in [Role::Ledger, Role::Gateway, Role::Follower].into_iter().zip(counts) {
        let listed = placements.iter().filter(|node| node.role == role).count();
        ensure!(listed == count, "the hosts have {listed} {} nodes, and the scenario has {count}", role.name());
    }
    let gateways = placements.iter_mut().filter(|node| node.role == Role::Gateway);
    gateways.skip(size.gateways).for_each(|spare| spare.spare = true);
    Ok(placements)
}

/// Makes sure that the ports of host `me` are free. Another lab is refused them for as long as the result is kept.
pub fn claim_ports(placements: &[Placement], me: &str) -> Result<TcpListener> {
    let own = || placements.iter().filter(|node| node.host == me);
    let first = own().map(|node| node.port).min().with_context(|| format!("the list puts no node on {me}"))?;
    let ip = me.parse().ok().filter(IpAddr::is_loopback).unwrap_or(Ipv4Addr::UNSPECIFIED.into());
    let try_port = |port| {
        let free = UdpSocket::bind((ip, port)).and_then(|_| TcpListener::bind((ip, port)));
        free.with_context(|| format!("cannot use port {port} of {me}; give all hosts another --start or --first-port"))
    };
    let claim = try_port(first - 1)?;
    own().flat_map(|node| [node.port, node.api_port]).try_for_each(|port| try_port(port).map(drop))?;
    Ok(claim)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::scenario::tests::small;

    fn place(host: &str, first_port: Option<u16>, start_s: u64) -> Vec<Placement> {
        on_hosts(&small("", &[]).unwrap(), &format!("{host} east ledger*3 gateway*8"), first_port, start_s).unwrap()
    }

    #[test]
    fn runs_that_start_minutes_apart_share_no_port() {
        let mut used = BTreeSet::new();
        for start_s in 1_800_000_000..1_800_000_360 {
            let placements = place("a", None, start_s);
            let mut ports =
                placements.iter().flat_map(|node| [node.port, node.api_port]).chain([placements[0].port - 1]);
            assert!(ports.all(|port| PORTS.contains(&port) && used.insert(port)), "{start_s}");
        }
        assert_eq!(place("a", Some(7400), 1_800_000_077)[0].port, 7400);
    }

    #[test]
    fn a_port_that_another_lab_or_program_has_is_named_before_any_node_starts() {
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let host = format!("127.{high}.{low}.9");
        let placements = place(&host, Some(9_100), 0);
        let refusal = || claim_ports(&placements, &host).unwrap_err().to_string();
        let claim = claim_ports(&placements, &host).unwrap();
        assert!(refusal().contains("port 9099"));
        drop(claim);
        let _other = UdpSocket::bind((&*host, 9_103)).unwrap();
        assert!(refusal().contains("port 9103"));
    }
}
