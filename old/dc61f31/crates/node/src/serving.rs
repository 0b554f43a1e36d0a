//! Reads the log from the disk for peers that are catching up. The protocol limits how often.

use std::sync::Arc;

use tidewater_net::{Class, MAX_MESSAGE_BYTES};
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

/// A peer that gets an empty answer asks another, or the ledger.
fn serve(shared: &Shared, to: PublicKey, Page { after, tip, bytes }: Page) {
    let segment = shared.log.read_after(after, bytes).unwrap_or_default();
    let message = wire::encode(&Message::Log(up_to(segment, tip)));
    shared.metrics.served_bytes.inc_by(message.len() as u64);
    shared.network().send(&[to], Class::Bulk, message);
}

/// Ends a page at `tip`, and within one message: the store reads on in search of a certificate.
fn up_to(mut segment: Segment, tip: Option<Hash>) -> Segment {
    let above_tip = segment.fragments.iter().rev().position(|fragment| Some(fragment.id().hash) == tip);
    let wanted = segment.fragments.len() - above_tip.unwrap_or(0);
    while (segment.fragments.len() > wanted || segment.size() > MAX_MESSAGE_BYTES / 8 * 7)
        && let Some(last) = segment.fragments.pop()
    {
        segment.certificates.retain(|certificate| certificate.position() < last.id().position);
    }
    segment
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Certificate, ChainId, Fragment, SecretKey, Slot, Transaction};

    use super::*;

    #[test]
    fn a_page_from_the_disk_ends_at_the_gap_and_fits_a_message() {
        let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
        let entries = [Transaction::sign(&chain, &key, 0, Slot(9), &[0; 100_000]).unwrap()];
        let (mut parent, mut page) = (Certificate::genesis(&chain).header.header, Segment::default());
        for _ in 0..60 {
            let fragment = Fragment::sign(&chain, &key, &parent, None, entries.iter().collect(), false);
            parent = fragment.header().header;
            page.fragments.push(Arc::new(fragment));
        }
        assert_eq!(up_to(page.clone(), Some(page.fragments[2].id().hash)).fragments.len(), 3);
        let bytes = wire::encode(&Message::Log(up_to(page, None))).len();
        assert!((3 << 20..=MAX_MESSAGE_BYTES).contains(&bytes), "{bytes}");
    }
}
