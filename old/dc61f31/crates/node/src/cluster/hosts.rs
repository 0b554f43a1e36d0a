//! Placing nodes on the machines of a plain list.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};

use super::{
    Placement,
    list::{self, Host},
    ports,
};
use crate::Role;

/// How nodes are dealt out over hosts.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct Deal {
    /// Where the list names no roles [default: 5 from 16 hosts on, or else 3]
    #[arg(long, value_name = "N")]
    pub ledger_replicas: Option<u16>,
    /// Where the list names no roles [default: one on each host that is left, at least 8 and at most 64]
    #[arg(long, value_name = "N")]
    pub gateways: Option<u16>,
    /// Where the list names no roles [default: one on each host that is left]
    #[arg(long, value_name = "N")]
    pub followers: Option<u16>,
    /// For hosts without a zone, which take turns [default: 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub zones: Option<u16>,
    /// Each node of a host takes the next two ports from here [default: 7400]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub first_port: Option<u16>,
}

/// Enough for five replicas beside the eleven gateways that give a slot ten witnesses.
const MANY_HOSTS: usize = 16;

impl Deal {
    /// Each node's role and its host's place in the list.
    fn roles(&self, hosts: &[Host]) -> Result<Vec<(Role, usize)>> {
        if hosts.iter().any(|host| !host.roles.is_empty()) {
            let counted = self.ledger_replicas.or(self.gateways).or(self.followers).is_some();
            ensure!(!counted, "the list names roles, so leave out --ledger-replicas, --gateways and --followers");
            if let Some(idle) = hosts.iter().find(|host| host.roles.is_empty()) {
                bail!("the list names roles, but none for {}", idle.name);
            }
            return Ok(hosts
                .iter()
                .zip(0..)
                .flat_map(|(host, n)| host.roles.iter().map(move |role| (*role, n)))
                .collect());
        }
        let replicas = self.ledger_replicas.map_or(if hosts.len() >= MANY_HOSTS { 5 } else { 3 }, usize::from);
        let gateways = self.gateways.map_or(hosts.len().saturating_sub(replicas).clamp(8, 64), usize::from);
        let followers = self.followers.map_or(hosts.len().saturating_sub(replicas + gateways), usize::from);
        let roles = [vec![Role::Ledger; replicas], vec![Role::Gateway; gateways], vec![Role::Follower; followers]];
        // Once each host has a node, followers keep away from the hosts that vote, if there are others.
        let voters = if replicas + gateways < hosts.len() { replicas + gateways } else { 0 };
        let turns = (0..hosts.len()).chain((voters..hosts.len()).cycle());
        Ok(roles.concat().into_iter().zip(turns).collect())
    }

    /// Reads a list with one host a line: `HOST [ZONE [ROLE[*COUNT]]...]`.
    pub fn place(&self, list: &str) -> Result<Vec<Placement>> {
        let hosts = list::read(list)?;
        let (mut ports, mut numbers) = (HashMap::new(), HashMap::new());
        let mut placements = Vec::new();
        for (role, n) in self.roles(&hosts)? {
            let host = &hosts[n];
            let port = ports.entry(&host.name).or_insert(usize::from(self.first_port.unwrap_or(7400)));
            ensure!(
                *port + 1 < usize::from(ports::FIRST),
                "the nodes of {} do not fit below port {}",
                host.name,
                ports::FIRST
            );
            let number = numbers.entry(role.name()).or_insert(0);
            placements.push(Placement {
                name: format!("{}-{number}", role.name()),
                role,
                zone: host.zone.clone().unwrap_or_else(|| format!("zone-{}", n % usize::from(self.zones.unwrap_or(4)))),
                host: host.name.clone(),
                port: *port as u16,
                api_port: *port as u16 + 1,
                spare: false,
            });
            *port += 2;
            *number += 1;
        }
        Ok(placements)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(placement: &Placement) -> String {
        let Placement { name, zone, host, port, api_port, .. } = placement;
        format!("{name} {zone} {host} {port} {api_port}")
    }

    #[test]
    fn a_list_may_name_zones_and_roles() {
        let list = "# comment\r\na east ledger gateway*2\r\n\r\nfd00::1\twest follower # last\r\n";
        let placed: Vec<_> = Deal::default().place(list).unwrap().iter().map(summary).collect();
        let expected = [
            "ledger-0 east a 7400 7401",
            "gateway-0 east a 7402 7403",
            "gateway-1 east a 7404 7405",
            "follower-0 west fd00::1 7400 7401",
        ];
        assert_eq!(placed, expected);
    }

    #[test]
    fn a_plain_list_keeps_extra_followers_off_the_voting_hosts() {
        let list: String = (0..1000).map(|n| format!("host{n}\n")).collect();
        let placed = Deal { followers: Some(2000), ..Deal::default() }.place(&list).unwrap();
        assert_eq!(placed.len(), 5 + 64 + 2000);
        for voter in placed.iter().filter(|node| node.role != Role::Follower) {
            assert_eq!(placed.iter().filter(|node| node.host == voter.host).count(), 1);
        }
        assert_eq!(placed.iter().filter(|node| node.role == Role::Gateway && node.zone == "zone-1").count(), 16);
        assert_eq!(placed.iter().map(|node| node.api_port).max(), Some(7405));
    }

    #[test]
    fn mistakes_are_named() {
        for (list, cause) in [
            ("a\nb:80", "line 2: `b:80` is not a host"),
            ("a gateway", "the zone comes first"),
            ("a east leader", "`leader` is not ledger"),
            ("a east gateway*x", "`x` is not a count"),
            ("a east gateway\nb", "none for b"),
            ("a east follower*5000", "do not fit"),
            ("# nothing", "no host"),
        ] {
            let error = format!("{:#}", Deal::default().place(list).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
