//! What a gateway has seen of its peers' runs, which lets it bear out a folder that was moved.
//!
//! No run signs anything before [enough peers](super::rejoin) have answered its question, and a peer notes the question first.
//! So one that has heard a run, and since then only the present question, has helped no other run to begin.

use std::collections::BTreeMap;

use tidewater_rules::{GatewayId, Slot};

#[derive(Default)]
struct Peer {
    /// The first slot of the latest run that it has been heard in.
    run_from: Option<Slot>,
    nonce: Option<u64>,
    /// How many starts have asked since that run was first heard.
    starts: u8,
}

#[derive(Default)]
pub(super) struct Runs(BTreeMap<GatewayId, Peer>);

impl Runs {
    pub fn keep_only(&mut self, audience: &[GatewayId]) {
        self.0.retain(|id, _| audience.binary_search(id).is_ok());
    }

    /// Only a later run clears the count, since a presence of the same one may have been overtaken by a question.
    pub fn hear_run(&mut self, from: GatewayId, run_from: Slot) {
        let peer = self.0.entry(from).or_default();
        if Some(run_from) > peer.run_from {
            (peer.run_from, peer.starts) = (Some(run_from), 0);
        }
    }

    /// Gives the first slot of the asker's last run, if no other start has asked since.
    pub fn hear_question(&mut self, from: GatewayId, nonce: u64) -> Option<Slot> {
        let peer = self.0.entry(from).or_default();
        if peer.nonce.replace(nonce) != Some(nonce) {
            peer.starts = peer.starts.saturating_add(1);
        }
        peer.run_from.filter(|_| peer.starts == 1)
    }
}
