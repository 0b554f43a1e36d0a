//! All senders of one gateway count as one client, as they share its connection. It has the shipped libraries' policy.

use tidewater_client::retry::Retries;

pub struct Client {
    pub retries: Retries,
    /// Its gateways by preference: its own, those of that zone, and the rest.
    pub gateways: Vec<usize>,
}

impl Client {
    /// `zones` has each gateway's zone.
    pub fn new(own: usize, zones: &[usize]) -> Client {
        let mut gateways = Vec::from_iter((own..zones.len()).chain(0..own));
        gateways.sort_by_key(|gateway| zones[*gateway] != zones[own]);
        Client { retries: Retries::new(zones.len(), own as u64), gateways }
    }
}
