//! A gateway's metrics of each of its peers, and of its own stake and standing.

use prometheus::{GaugeVec, Opts, core::Collector};
use tidewater_client::wire::{PeerStatus, Registration};
use tidewater_inbox::Standing;

use super::{Sheet, WELL_NAMED};

impl Sheet {
    pub fn peers(&mut self, peers: &[PeerStatus]) {
        let mut add = |name: &str, help: &str, read: fn(&PeerStatus) -> Option<f64>| {
            // Two gateways may share a name.
            let family = family(name, help, &["peer", "peer_id"]);
            for peer in peers {
                family.with_label_values(&[&peer.name, &peer.id.to_string()]).set(read(peer).unwrap_or(f64::NAN));
            }
            self.0.extend(family.collect().into_iter().filter(|_| !peers.is_empty()));
        };
        add("peer_silent_seconds", "Time since a gateway's last sign of life", |peer| {
            Some(peer.silent_ms as f64 / 1e3)
        });
        add("peer_missing", "1 while the chain has stopped and waits for a gateway", |peer| Some(peer.missing.into()));
        add("peer_round_trip_seconds", "The round trip to a gateway", |peer| Some(peer.round_trip_ms? / 1e3));
        add("peer_loss_ratio", "The share of datagrams lost on the way to a gateway", |peer| peer.loss);
    }

    pub fn registration(&mut self, registration: Option<Registration>) {
        let stake = registration.map_or(f64::NAN, |registration| registration.stake as f64);
        self.level("tidewater_stake", "This gateway's stake on the ledger", stake);
        let owner_named = registration.is_some_and(|registration| registration.next_owner.is_some());
        self.gauge("owned", "1 if this gateway has an owner", registration.is_some_and(|own| own.owner.is_some()));
        self.gauge(
            "owner_named",
            "1 while this node's key can still take back an owner that it has named",
            owner_named,
        );
        let last = registration.and_then(|own| {
            own.last_order.map(|last| (last.kind.name(), own.height.saturating_sub(last.height) as f64))
        });
        let (order, blocks) = last.unwrap_or(("none", f64::NAN));
        let since = family("blocks_since_order", "The age of the last order about this gateway", &["order"]);
        since.with_label_values(&[order]).set(blocks);
        self.0.extend(since.collect());
        let family = family("standing", "1 for this gateway's standing on the ledger", &["standing"]);
        for standing in Standing::ALL {
            let holds = registration.is_some_and(|registration| registration.standing == standing);
            family.with_label_values(&[standing.name()]).set(holds.into());
        }
        self.0.extend(family.collect());
    }
}

pub fn family(name: &str, help: &str, labels: &[&str]) -> GaugeVec {
    GaugeVec::new(Opts::new(format!("tidewater_{name}"), help), labels).expect(WELL_NAMED)
}
