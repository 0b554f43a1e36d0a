//! When a message arrives. This stands in for the transport, whose coding and repair turn loss into delay.

use std::collections::{HashMap, HashSet};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_protocol::Delivery;

use crate::MS;

/// Round trips between four cities, in milliseconds.
const ROUND_TRIPS: [[u64; 4]; 4] = [[1, 10, 16, 12], [10, 1, 10, 14], [16, 10, 1, 12], [12, 14, 12, 1]];
/// Each node's uplink, 1 Gbit/s.
const BYTES_PER_MICRO: u64 = 125;
const LOSS: f64 = 0.2;
/// The transport codes each bulk message so that at most this share needs a repair.
const BULK_FAILURE: f64 = 0.05;
/// The wait before a repair or another handshake, on top of the round trip.
const RETRY: u64 = 20 * MS;

pub struct Links {
    rng: Xoshiro256PlusPlus,
    lossy: bool,
    uplink_free_at: Vec<u64>,
    /// Who has been told whose address.
    addresses: HashSet<(usize, usize)>,
    /// When the handshake of each pair ended.
    ready_at: HashMap<(usize, usize), u64>,
}

impl Links {
    pub fn new(seed: u64, nodes: usize, lossy: bool) -> Links {
        let rng = SeedableRng::seed_from_u64(seed);
        Links { rng, lossy, uplink_free_at: vec![0; nodes], addresses: HashSet::new(), ready_at: HashMap::new() }
    }

    pub fn learn(&mut self, node: usize, peer: usize) {
        self.addresses.insert((node, peer));
    }

    /// Links that are kept warm from the start.
    pub fn connect(&mut self, a: usize, b: usize) {
        self.ready_at.insert((a.min(b), a.max(b)), 0);
    }

    /// The time lost to an exchange that fails with chance `first`, and then whenever either direction is lost.
    fn retries(&mut self, first: f64, round_trip: u64) -> u64 {
        let (mut chance, mut lost) = (first, 0);
        while self.lossy && self.rng.random_bool(chance) {
            (chance, lost) = (LOSS * (2.0 - LOSS), lost + round_trip + RETRY);
        }
        lost
    }

    /// `None` if the sender has no link to the receiver and does not know its address.
    pub fn arrival(
        &mut self,
        now: u64,
        ends: (usize, usize),
        listed: bool,
        class: Delivery,
        bytes: usize,
    ) -> Option<u64> {
        let (from, to) = ends;
        let (pair, round_trip) = ((from.min(to), from.max(to)), ROUND_TRIPS[from % 4][to % 4] * MS);
        let ready_at = match self.ready_at.get(&pair) {
            Some(at) => *at,
            None if listed || self.addresses.contains(&ends) => {
                let at = now + round_trip + self.retries(LOSS * (2.0 - LOSS), 0);
                *self.ready_at.entry(pair).or_insert(at)
            }
            None => return None,
        };
        // Coding for this loss adds about half.
        let on_wire = if self.lossy { bytes * 3 / 2 } else { bytes } as u64;
        let sent = self.uplink_free_at[from].max(now) + on_wire / BYTES_PER_MICRO;
        self.uplink_free_at[from] = sent;
        let repair = self.retries(if class == Delivery::Urgent { 0.001 } else { BULK_FAILURE }, round_trip);
        Some(sent.max(ready_at) + round_trip / 2 + self.rng.random_range(0..MS) + repair)
    }
}
