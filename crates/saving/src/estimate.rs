//! What a gateway's transport has measured of the network.

use tidewater_rules::GatewayId;
use tidewater_time::Span;

use crate::Context;

#[derive(Clone, Copy, Debug, Default)]
pub struct NetEstimate {
    /// The rate of this node's uplink, as its operator has stated it or as it was when it last ran full.
    pub bytes_per_s: Option<u64>,
    /// The rate to which windows are fitted: the stated one, or a measured one that loosens with age.
    pub limit_bytes_per_s: Option<u64>,
    /// The least round trip on a typical link to another gateway. With `None`, the last one stands.
    pub round_trip: Option<Span>,
    /// The uplink, or the processors under a fast log, bear no more than one send to each peer in this time.
    pub shortest_tick: Span,
    pub loss: Loss,
    /// How many bytes of the relay's for gateways wait for room on the uplink.
    pub unrelayed_bytes: usize,
    /// Nearly no peer acknowledges what this node sends.
    pub is_unheard: bool,
}

/// What a typical link between gateways loses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loss {
    /// The share of datagrams, and the mean number that are lost in a row: of sends, where those are lost whole.
    pub datagrams: f32,
    pub run: f32,
}

impl Loss {
    /// How much of `bytes` on the line is payload. Parity takes half at most.
    pub(crate) fn payload_of(&self, bytes: u64) -> u64 {
        (bytes as f32 / (1.0 + (50.0 * self.datagrams).min(1.0))) as u64
    }

    pub(crate) fn is_heavy(&self) -> bool {
        self.datagrams >= 0.05
    }

    pub(crate) fn is_heavy_in_runs(&self) -> bool {
        self.is_heavy() && self.run >= 2.0
    }
}

impl Context {
    /// Takes the least round trip to each gateway that it has a link with.
    pub fn follow_round_trips(&mut self, trips: Vec<(GatewayId, Span)>) {
        self.neighbours =
            trips.into_iter().filter(|(_, trip)| self.distance.is_near(*trip)).map(|(id, _)| id).collect();
    }

    /// Takes a new estimate, for a set of so many `gateways`.
    pub fn follow_network(&mut self, net: NetEstimate, gateways: usize) {
        let Context { uplink, distance, loss, .. } = self;
        (uplink.bytes_per_s, uplink.limit_bytes_per_s) = (net.bytes_per_s, net.limit_bytes_per_s);
        (uplink.unrelayed_bytes, distance.shortest_tick, *loss) = (net.unrelayed_bytes, net.shortest_tick, net.loss);
        uplink.is_unheard = net.is_unheard;
        distance.round_trip = net.round_trip.unwrap_or(distance.round_trip);
        (uplink.round_trip, uplink.gateways) = (distance.round_trip, gateways);
        (distance.loss, distance.gateways) = (net.loss, gateways);
    }
}
