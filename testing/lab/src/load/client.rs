//! All senders of one gateway count as one client, as they share its connection. It has the shipped libraries' policy.

use rand::seq::SliceRandom;
use tidewater_client::retry::Retries;

use super::seeded;

/// A send tries each gateway that it cannot reach, so a longer list would swamp the lab while all are down.
const KNOWN_GATEWAYS: usize = 16;

pub struct Client {
    pub retries: Retries,
    /// The gateways that it knows, by preference: its own, those of that zone, and the rest.
    pub gateways: Vec<usize>,
}

impl Client {
    /// `zones` has each gateway's zone.
    pub fn new(own: usize, zones: &[usize]) -> Client {
        let mut gateways = Vec::from_iter(0..zones.len());
        gateways.swap(0, own);
        gateways[1..].shuffle(&mut seeded(0, "known gateways", own as u64));
        gateways.truncate(KNOWN_GATEWAYS);
        gateways.sort_by_key(|gateway| zones[*gateway] != zones[own]);
        Client { retries: Retries::new(gateways.len(), own as u64), gateways }
    }
}
