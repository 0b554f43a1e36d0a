//! Reads the log from the disk for peers that are catching up. The protocol limits how often.

use std::sync::Arc;

use tidewater_net::Class;
use tidewater_protocol::Message;
use tidewater_rules::{Hash, Position, PublicKey, Segment};
use tidewater_runtime::Priority;

use crate::{
    lane::{Lane, Spec},
    queue::Bounds,
    shared::Shared,
    wire,
};

/// What a request weighs in its queue. A peer has one waiting at most, so peers take turns.
const REQUEST_BYTES: usize = 1 << 10;

/// See [`tidewater_protocol::Output::Serve`].
pub struct Page {
    pub after: Position,
    pub tip: Option<Hash>,
    pub bytes: usize,
}

pub struct Server {
    shared: Arc<Shared>,
    gateways: Arc<Lane<Page>>,
    strangers: Arc<Lane<Page>>,
}

impl Server {
    pub fn new(shared: &Arc<Shared>) -> Server {
        let lane = |name| {
            let (bounds, shared) = (Bounds { bytes: 64 * REQUEST_BYTES, sender_bytes: REQUEST_BYTES }, shared.clone());
            let priority = if shared.gateway { Priority::Background } else { Priority::Lengthy };
            Lane::new(shared.runtime, Spec { name, threads: 1, bounds, batch_bytes: 0, priority }, move |requests| {
                requests.into_iter().for_each(|(to, page)| serve(&shared, to, page));
            })
        };
        let (gateways, strangers) = (lane("serve-gateways"), lane("serve-strangers"));
        Server { shared: shared.clone(), gateways, strangers }
    }

    pub fn request(&self, to: PublicKey, page: Page) {
        let lane = if self.shared.peers.is_gateway(&to) { &self.gateways } else { &self.strangers };
        if !lane.push(to, page, REQUEST_BYTES) {
            self.shared.metrics.overflowed(lane.name());
        }
    }
}

/// A peer that gets nothing asks another, or the ledger.
fn serve(shared: &Shared, to: PublicKey, Page { after, tip, bytes }: Page) {
    let Ok(segment) = shared.log.read_after(after, bytes) else { return };
    let message = wire::encode(&Message::Log(up_to(segment, tip)));
    shared.metrics.served_bytes.inc_by(message.len() as u64);
    shared.network().send(&[to], Class::Bulk, message);
}

fn up_to(mut segment: Segment, tip: Option<Hash>) -> Segment {
    if let Some(end) = segment.fragments.iter().map(|fragment| fragment.id()).find(|id| Some(id.hash) == tip) {
        segment.fragments.retain(|fragment| fragment.id().position <= end.position);
        segment.certificates.retain(|certificate| certificate.position() <= end.position);
    }
    segment
}
