//! The forms of names, zones, addresses and times that the ledger and a new genesis take.
//!
//! No check of stored data uses these, so they can be made stricter without locking a chain out.

use std::net::{IpAddr, SocketAddr};

use crate::Genesis;

const MAX_LABEL_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 255;
/// 1973 and the year 5138 in Unix milliseconds. Any likely time in seconds or microseconds lies outside.
const TIMES_MS: std::ops::Range<u64> = 100_000_000_000..100_000_000_000_000;

fn is_plain(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

/// Quotes what someone typed, but not at any length.
fn refuse(text: &str, why: &str) -> Result<(), String> {
    Err(format!("`{text:.80}` {why}"))
}

/// `kind` is "name" or "zone".
pub fn check_label(kind: &str, text: &str) -> Result<(), String> {
    if is_plain(text) && text.len() <= MAX_LABEL_BYTES {
        return Ok(());
    }
    refuse(text, &format!("will not do: a {kind} is 1 to 64 letters, digits, dots, dashes and underscores"))
}

pub fn check_host(text: &str) -> Result<(), String> {
    if text.parse::<IpAddr>().is_ok() {
        return Ok(());
    }
    let labels = text.strip_suffix('.').unwrap_or(text);
    if !labels.split('.').all(is_plain) {
        return refuse(text, "is not a host name or an IP address without a port");
    }
    // No host name ends in a number. The resolver would read `010.1` as an address, and not the one that was meant.
    if labels.rsplit('.').next().is_some_and(|last| last.bytes().all(|byte| byte.is_ascii_digit())) {
        return refuse(text, "is not an IP address, which is four numbers from 0 to 255 without leading zeros");
    }
    Ok(())
}

pub fn check_address(text: &str) -> Result<(), String> {
    let has_port = |(_, port): &(&str, &str)| port.parse::<u16>().is_ok_and(|port| port > 0);
    match text.rsplit_once(':').filter(has_port).filter(|_| text.len() <= MAX_ADDRESS_BYTES) {
        Some(_) if text.parse::<SocketAddr>().is_ok() => Ok(()),
        Some((host, _)) if !host.contains(':') => check_host(host),
        _ => refuse(text, "will not do: the address must be HOST:PORT"),
    }
}

pub fn check_api(text: &str) -> Result<(), String> {
    let rest = text.strip_prefix("http://").or(text.strip_prefix("https://")).unwrap_or_default();
    if rest.is_empty() || text.len() > MAX_ADDRESS_BYTES || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return refuse(text, "will not do: the API must be an http or https URL");
    }
    let host = rest.split([':', '/']).next().unwrap_or_default();
    if host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') { check_host(host) } else { Ok(()) }
}

/// `zone` as it is first spelt among `known`. The draw would take `East` and `east` for zones that fail apart.
pub fn zone_among<'a>(known: impl IntoIterator<Item = &'a str>, zone: &'a str) -> &'a str {
    known.into_iter().find(|known| known.eq_ignore_ascii_case(zone)).unwrap_or(zone)
}

/// Holds the names, zones and URLs of a genesis to the forms that the ledger takes from a later gateway.
pub(crate) fn check_founders(genesis: &Genesis) -> Result<(), String> {
    let replicas = genesis.ledger.iter().map(|replica| &replica.name);
    replicas
        .chain(genesis.gateways.iter().map(|gateway| &gateway.name))
        .try_for_each(|name| check_label("name", name))?;
    genesis.gateways.iter().try_for_each(|gateway| check_label("zone", &gateway.zone).and(check_api(&gateway.api)))
}

/// A chain's start, in Unix milliseconds.
pub fn check_time(time_ms: u64) -> Result<(), String> {
    if time_ms < TIMES_MS.start {
        Err(format!("the time {time_ms} is in seconds, it seems, and must be in milliseconds, such as {time_ms}000"))
    } else if time_ms >= TIMES_MS.end {
        Err(format!("the time {time_ms} is in microseconds or nanoseconds, it seems, and must be in milliseconds"))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_genesis_with_a_stray_character_is_refused_and_an_old_one_still_opens() {
        let mut sound: Genesis = serde_json::from_str(include_str!("../../../vectors/genesis.json")).unwrap();
        (sound.version, sound.time_ms) = (5, TIMES_MS.start);
        sound.gateways.iter_mut().for_each(|gateway| gateway.zone.retain(|letter| letter.is_ascii()));
        let read = |genesis: &Genesis| Genesis::from_json(&serde_json::to_string(genesis).unwrap()).map(drop);
        assert_eq!(read(&sound), Ok(()));
        let fields: [fn(&mut Genesis) -> &mut String; 4] = [
            |genesis| &mut genesis.gateways[1].zone,
            |genesis| &mut genesis.gateways[1].name,
            |genesis| &mut genesis.gateways[1].api,
            |genesis| &mut genesis.ledger[0].name,
        ];
        for (field, stray) in fields.into_iter().flat_map(|field| [' ', '\r', '\u{a0}', '\u{200b}'].map(|c| (field, c)))
        {
            let mut edited = sound.clone();
            field(&mut edited).push(stray);
            assert!(read(&edited).is_err_and(|why| why.contains("will not do")), "{stray:?}");
            assert_eq!(read(&Genesis { version: 4, ..edited }), Ok(()));
        }
    }

    #[test]
    fn a_mistyped_address_is_not_taken_for_a_name() {
        for good in ["10.0.0.7:7400", "[fd00::1]:7400", "gw-1.example.net.:1", "3com.example:80", "gw_1:7400"] {
            assert_eq!(check_address(good), Ok(()));
        }
        for bad in ["127.0.1.555:1", "10.0.7:1", "010.0.0.7:1", "a..b:1", "fd00::1:7400", "a:0", "a:70000", "a", ":1"] {
            assert!(check_address(bad).is_err(), "{bad}");
        }
        assert_eq!(check_api("https://[fd00::1]:7401/rpc"), Ok(()));
        assert!(check_api("http://127.0.1.555:7401").unwrap_err().contains("0 to 255"));
    }
}
