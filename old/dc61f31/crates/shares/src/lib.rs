//! Sharing a port's room and work among the addresses that call it.
//!
//! No address has a fixed share, since a proxy or a crowd of followers may rightly use most of a port. Shares count once
//! something is short: a full [`Room`] takes from whoever holds most, and [`Turns`] go round by address.

mod room;
mod turns;

use std::net::{IpAddr, Ipv6Addr};

pub use room::{Occupant, Room, Seat};
pub use turns::{Turn, Turns};

/// Who is charged: one IPv4 address or one IPv6 /64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    network: IpAddr,
    /// One of the chain's own nodes has proved that it calls from there.
    pub is_member: bool,
}

impl Source {
    pub fn stranger(address: IpAddr) -> Source {
        let network = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        Source { network, is_member: false }
    }

    pub fn member(address: IpAddr) -> Source {
        Source { is_member: true, ..Source::stranger(address) }
    }
}
