//! The two ends of a flow of datagrams. NATs and firewalls keep their state for each such flow.

use std::net::{IpAddr, SocketAddr};

use crate::Micros;

/// This node's end of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Local {
    /// The listening port, at the address that the kernel picks.
    Any,
    /// The listening port at the address that the peer has called. Its firewall drops answers from any other.
    Ip(IpAddr),
    /// A port that the socket opens when it first sees this number. It is for calling out.
    Spare(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub remote: SocketAddr,
    pub local: Local,
}

impl Route {
    pub fn is_spare(&self) -> bool {
        matches!(self.local, Local::Spare(_))
    }
}

impl From<SocketAddr> for Route {
    fn from(remote: SocketAddr) -> Route {
        Route { remote, local: Local::Any }
    }
}

/// How a batch of datagrams has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The route for an answer.
    pub route: Route,
    /// Microseconds from the kernel's time of arrival until the batch was read. Zero if that is not known.
    pub waited: Micros,
}

impl From<SocketAddr> for Arrival {
    fn from(remote: SocketAddr) -> Arrival {
        Arrival { route: remote.into(), waited: 0 }
    }
}
