//! Which gateways are near a follower.
//!
//! Every search for a parent starts at a near gateway, so the trees below it hold followers that are near each other.
//! Then only the way to the gateways crosses between cities, and no hop or top-up below them does.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use tidewater_rules::PublicKey;

use crate::{MS, io::Io, wire::Message};

/// A new follower waits at most this long for its first round trips before it looks for parents.
const FIRST_ANSWERS: u64 = 100 * MS;
/// How often it calls at zones of which it knows nothing, and at how many.
const SCOUT_EVERY: u64 = 10_000 * MS;
const MAX_SCOUTS: usize = 6;
/// A gateway that is at most this much further than the nearest is as good.
const NEARLY: u64 = 4 * MS;

#[derive(Default)]
pub(crate) struct Zones {
    of_gateway: BTreeMap<PublicKey, String>,
    round_trips: BTreeMap<String, u64>,
    /// Gateways that have been called and have not answered.
    called: Vec<PublicKey>,
    scout_at: u64,
    first_answers_by: Option<u64>,
}

impl Zones {
    pub fn set_gateways(&mut self, of_gateway: BTreeMap<PublicKey, String>) {
        self.round_trips.retain(|known, _| of_gateway.values().any(|zone| zone == known));
        self.of_gateway = of_gateway;
    }

    /// Calls one gateway in each zone whose distance is unknown, when that is due.
    pub fn scout(&mut self, io: &mut Io) {
        if io.now < self.scout_at {
            return;
        }
        self.scout_at = io.now + SCOUT_EVERY;
        self.first_answers_by.get_or_insert(io.now + FIRST_ANSWERS);
        let mut unknown =
            Vec::from_iter(self.of_gateway.iter().filter(|(_, zone)| !self.round_trips.contains_key(*zone)));
        unknown.shuffle(&mut io.rng);
        let mut zones = Vec::new();
        self.called.clear();
        for (key, zone) in unknown {
            if zones.len() < MAX_SCOUTS && !zones.contains(&zone) {
                zones.push(zone);
                self.called.push(*key);
                io.tell(*key, Message::Hello { introduce: false });
            }
        }
    }

    pub fn has_called(&self, gateway: &PublicKey) -> bool {
        self.called.contains(gateway)
    }

    pub fn answered(&mut self, gateway: &PublicKey, round_trip: u64) {
        self.called.retain(|called| called != gateway);
        self.round_trips.extend(self.of_gateway.get(gateway).map(|zone| (zone.clone(), round_trip)));
    }

    /// From when searches may start. None need wait once a gateway has turned out to be next door.
    pub fn ready_at(&self) -> u64 {
        let is_settled = self.called.is_empty() || self.round_trips.values().any(|round_trip| *round_trip <= NEARLY);
        self.first_answers_by.filter(|_| !is_settled).unwrap_or(0)
    }

    /// Keeps the nearest of some gateways.
    pub fn keep_nearest(&self, gateways: &mut Vec<PublicKey>) {
        let round_trip = |key: &PublicKey| self.round_trips.get(self.of_gateway.get(key)?).copied();
        if let Some(least) = gateways.iter().filter_map(round_trip).min() {
            gateways.retain(|key| round_trip(key).is_some_and(|round_trip| round_trip <= least + NEARLY));
        }
    }
}
