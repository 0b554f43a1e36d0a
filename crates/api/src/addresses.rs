//! The lists of addresses in the API's settings.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The bits that stand before an IPv4 address in its IPv6 form, `::ffff:192.0.2.1`.
const MAPPED_PREFIX_BITS: u8 = 96;

/// One address, or a range such as `10.0.0.0/8`. An IPv4 address is the same in its IPv6 form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressRange(IpNet);

pub(crate) fn is_listed(list: &[AddressRange], address: IpAddr) -> bool {
    list.iter().any(|range| range.0.contains(&address.to_canonical()))
}

impl From<IpAddr> for AddressRange {
    fn from(address: IpAddr) -> AddressRange {
        AddressRange(address.to_canonical().into())
    }
}

impl FromStr for AddressRange {
    type Err = String;

    fn from_str(text: &str) -> Result<AddressRange, String> {
        let refusal = || format!("`{text}` is neither an IP address nor a range such as 10.0.0.0/8");
        let (address, bits) = text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        let written: IpAddr = address.parse().map_err(|_| refusal())?;
        let (Some(bits), address) = (bits, written.to_canonical()) else { return Ok(written.into()) };
        let skipped = if address == written { 0 } else { MAPPED_PREFIX_BITS };
        let bits = bits.parse::<u8>().ok().and_then(|bits| bits.checked_sub(skipped));
        let range = bits.and_then(|bits| IpNet::new(address, bits).ok()).ok_or_else(refusal)?;
        // Copied from `ip address`, it means one machine, and would let in its whole network.
        if range != range.trunc() {
            return Err(format!("`{text}` is unclear: write {address} for one address, or {}", range.trunc()));
        }
        Ok(AddressRange(range))
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let AddressRange(range) = self;
        if range.prefix_len() == range.max_prefix_len() { range.addr().fmt(formatter) } else { range.fmt(formatter) }
    }
}

impl TryFrom<String> for AddressRange {
    type Error = String;

    fn try_from(text: String) -> Result<AddressRange, String> {
        text.parse()
    }
}

impl From<AddressRange> for String {
    fn from(range: AddressRange) -> String {
        range.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_its_addresses_in_both_forms_and_no_others() {
        for (range, inside, outside) in [
            ("10.1.0.0/16", "::ffff:10.1.255.3", "10.2.0.0"),
            ("::ffff:10.1.0.7", "10.1.0.7", "10.1.0.8"),
            ("::ffff:10.1.0.0/112", "10.1.9.9", "10.0.255.255"),
            ("2001:db8::/32", "2001:db8:1::1", "2001:db9::"),
            ("::/0", "::1", "::ffff:10.0.0.1"),
        ] {
            let list = [range.parse::<AddressRange>().unwrap()];
            assert!(
                is_listed(&list, inside.parse().unwrap()) && !is_listed(&list, outside.parse().unwrap()),
                "{range}"
            );
            assert_eq!(list[0].to_string().parse(), Ok(list[0]));
        }
    }

    #[test]
    fn what_is_unclear_is_refused() {
        for text in [
            "",
            "localhost",
            "10.0.0.1:80",
            "10.0.0.0/33",
            "10.0.0.0/",
            "10.0.0.7/8",
            "010.0.0.0/8",
            "::ffff:10.0.0.0/8",
        ] {
            assert!(text.parse::<AddressRange>().unwrap_err().contains(&format!("`{text}`")));
        }
    }
}
