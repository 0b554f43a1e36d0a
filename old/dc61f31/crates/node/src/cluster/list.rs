//! Reading a list of hosts, as people type it or copy it from a spreadsheet.

use anyhow::{Context, Error, Result, bail, ensure};
use clap::ValueEnum;
use tidewater_rules::naming::{check_host, check_label, zone_among};

use crate::Role;

/// What a header row calls the first column.
const HOST_TITLES: [&str; 9] = ["host", "hostname", "ip", "address", "addr", "name", "machine", "server", "node"];

pub struct Host {
    pub name: String,
    pub zone: Option<String>,
    pub roles: Vec<Role>,
}

/// Reads one host a line: `HOST [ZONE [ROLE[*COUNT]]...]`. `#` starts a comment, and a header row is skipped.
pub fn read(list: &str) -> Result<Vec<Host>> {
    let list = list.replace("\r\n", "\n");
    let mut rows: Vec<_> =
        list.split(['\n', '\r']).map(words).zip(1..).filter(|(words, _)| !words.is_empty()).collect();
    if rows.first().is_some_and(|(words, _)| is_header(words)) {
        let (titles, line) = rows.remove(0);
        ensure!(
            is_host_title(titles[0]),
            "line {line}: a header must be in the order host, zone, roles, and a title needs a # before it"
        );
    }
    ensure!(!rows.is_empty(), "it names no host");
    if let [(first, line), rest @ ..] = &rows[..]
        && is_bare_word(first[0])
        && rest.len() > 1
        && rest.iter().all(|(words, _)| !is_bare_word(words[0]) || is_header(words))
    {
        bail!("line {line}: `{}` looks like a title; put # before it, or if it is a host, list it later", first[0]);
    }
    let mut hosts: Vec<Host> = Vec::new();
    for (words, line) in rows {
        let mut host = parse_host(&words).with_context(|| format!("line {line}"))?;
        let zones = hosts.iter().filter_map(|earlier| earlier.zone.as_deref());
        host.zone = host.zone.as_deref().map(|zone| zone_among(zones, zone).into());
        hosts.push(host);
    }
    Ok(hosts)
}

fn words(line: &str) -> Vec<&str> {
    let is_separator = |c: char| c.is_whitespace() || ",;\"".contains(c);
    line.split('#').next().unwrap_or_default().split(is_separator).filter(|word| !word.is_empty()).collect()
}

fn is_host_title(word: &str) -> bool {
    let title = word.trim_end_matches(':').to_ascii_lowercase();
    HOST_TITLES.iter().any(|known| title == *known || title.strip_suffix('s') == Some(known))
}

fn is_header(words: &[&str]) -> bool {
    // `server east gateway` and `10.0.0.7 host` are hosts.
    let could_be_title = |word: &&str| is_bare_word(word.trim_end_matches(':')) && parse_roles(word).is_err();
    words.iter().any(|word| is_host_title(word)) && words.iter().all(could_be_title)
}

/// Nearly every host's name or address has a digit, a dot or a colon in it.
fn is_bare_word(word: &str) -> bool {
    word != "localhost" && !word.contains(|c: char| c.is_ascii_digit() || ".:".contains(c))
}

fn parse_host(words: &[&str]) -> Result<Host> {
    let (name, zone) = (words[0], words.get(1).copied());
    check_host(name).map_err(Error::msg)?;
    if let Some(zone) = zone {
        ensure!(parse_roles(zone).is_err(), "`{zone}` is a role, but the zone comes first");
        ensure!(zone.parse::<std::net::IpAddr>().is_err(), "`{zone}` is in the place of a zone; give each host a line");
        check_label("zone", zone).map_err(Error::msg)?;
    }
    let roles = words.iter().skip(2).map(|word| parse_roles(word)).collect::<Result<Vec<_>>>()?.concat();
    Ok(Host { name: name.to_ascii_lowercase(), zone: zone.map(Into::into), roles })
}

fn parse_roles(word: &str) -> Result<Vec<Role>> {
    let (role, count) = word.split_once('*').unwrap_or((word, "1"));
    let role =
        Role::from_str(role, true).ok().with_context(|| format!("`{role}` is not ledger, gateway or follower"))?;
    Ok(vec![role; count.parse::<u16>().with_context(|| format!("`{count}` is not a count"))?.into()])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(list: &str) -> Vec<String> {
        read(list).unwrap().into_iter().map(|host| format!("{} {}", host.name, host.zone.unwrap_or_default())).collect()
    }

    #[test]
    fn headers_separators_and_capitals_change_nothing() {
        for list in [
            "10.0.0.7 East\ngw.example East",
            "10.0.0.7 East\rgw.example East\r",
            "host zone roles\n10.0.0.7 East\ngw.example east",
            "# ours\n\nIP Address\tZone\n10.0.0.7\tEast\nGW.example\tEAST",
            "\"Hostname\",\"Zone\"\r\n\"10.0.0.7\",\"East\"\r\n,\r\ngw.example;east;;",
        ] {
            assert_eq!(summary(list), ["10.0.0.7 East", "gw.example East"], "{list}");
        }
        assert_eq!(summary("server east gateway"), ["server east"]);
        assert_eq!(summary("alpha\nbeta\ngamma").len(), 3);
    }

    #[test]
    fn what_cannot_be_a_host_is_named() {
        for (list, cause) in [
            ("10.0.0.1\n127.0.1.555", "line 2: `127.0.1.555` is not an IP address"),
            ("Production\nhost zone\n10.0.0.1\n10.0.0.2", "line 1: `Production` looks like a title"),
            ("10.0.0.1, 10.0.0.2", "give each host a line"),
            ("10.0.0.1 eu/west", "a zone is 1 to 64 letters"),
            ("zone host\neast a.example", "line 1: a header must be in the order"),
            ("host zone", "no host"),
        ] {
            let error = format!("{:#}", read(list).err().unwrap());
            assert!(error.contains(cause), "{error}");
        }
    }
}
